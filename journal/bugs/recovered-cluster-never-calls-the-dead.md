# A recovered cluster does not call the nodes that it gave up

**Fixed,** but for nodes of format 7. An independent check of the upgrade found it. With no store, a whole group that was named as dead comes back and confirms requests, if the survivors have been replaced or upgraded meanwhile.

- **The cause.** `call_on_predecessors` calls only after a restore. After a recovery the dead must find a peer of their own format, at an address in their own old map.
- **The fix.** The next generation's map notes the dead nodes' addresses, which are called for 30 days, also after a further recovery or a restore. The call names its generation, so it seals no node of the caller's own. In an open cluster the control kernel's voters call too, since the seeds may be dead. Nodes that a recovery of format 7 gave up [wait for no call](upgraded-export-stops-no-old-cluster-without-a-store.md), so an upgraded cluster cannot stop them.
- **The test.** `nodes_that_were_named_as_dead_are_sealed_by_a_call_once_the_survivor_is_replaced`.
