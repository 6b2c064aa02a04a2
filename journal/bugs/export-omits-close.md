# An export lacked a confirmed close, because a node that was cut off gave the list

**Fixed.** An independent check of [the fix for restored closes](restore-forgets-all-closes.md) found it.

**Cause.** The list came from any of the given nodes.

**Fix.** It comes from the node that the export has chosen for its survey.

**Test.** None but its reproduction.
