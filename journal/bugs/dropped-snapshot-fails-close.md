# A close or an export failed if an old snapshot was dropped meanwhile

**Fixed.** An independent check of [the fix for restored closes](restore-forgets-all-closes.md) found it, and that fix caused it.

**Cause.** The command listed the snapshots, asked for each, and took a 404 for a failure.

**Fix.** One that is no longer listed is passed over.

**Test.** None but its reproduction.
