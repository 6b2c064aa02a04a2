# With no store, the restore of an upgraded export does not stop the old nodes

**Open.** An independent check of the fixes to restores found it.

- **The cause.** The successor calls in today's protocol, which nodes of format 7 do not understand.
