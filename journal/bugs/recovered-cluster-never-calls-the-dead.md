# A recovered cluster does not call the nodes that it gave up

**Open.** An independent check of the upgrade found it. With no store, a whole group that was named as dead comes back and confirms requests, if the survivors have been replaced or upgraded meanwhile.

- **The cause.** `call_on_predecessors` calls only after a restore. After a recovery the dead must find a peer of their own format, at an address in their own old map.
- **A way to fix it.** Note the dead nodes' addresses in the new generation's map, and call those too.
