# A recovery fails at the seal if a node has missed one probe

Found in a run on 320 machines.

**How it showed.** `crank recover` made its trial, sealed the other nodes, and ended with "node 136; run this again: send this to node 136 at its own address". The cluster stood still until the command was run again.

**Cause.** The command chose its endpoints as an export does: a node that takes over a second to answer a probe is reached through another. Reads are relayed, so every check passed. Orders are not.

**Fix.** A recovery uses each node's own address from its first question on. A node that stays silent there fails the command before anything is sealed. So does another node at its address, which an independent check found next. That case has no test.

**Test.** `a_node_that_misses_a_probe_is_relayed_to_only_where_a_relay_will_do`.
