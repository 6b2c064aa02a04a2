# With no store, the restore of an upgraded export does not stop the old nodes

**Fixed** by a refusal. An independent check of the fixes to restores found it.

- **The cause.** The successor calls in today's protocol, which nodes of format 7 do not understand.
- **The fix.** No call can be right: a node of format 7 with no store waits for nothing as it starts, so it may confirm requests before any call arrives. The restore is refused, unless it is a drill or takes over every old address. The operator moves the old folders away, and deletes `whereabouts.json`. Posing as a peer of format 7, with news of a later start of that node, would only have shortened the time.
- **The test.** `a_restore_is_refused_if_nothing_could_tell_the_old_nodes`.
