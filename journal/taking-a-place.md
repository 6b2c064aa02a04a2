# When a process takes a node's place

[A later design](identity.md) has replaced this one.

**The problem.** A process gave itself its rank: it started at a new address, saved that, and from then on outranked its original wherever the news arrived.
Three patches each filtered one way in which that news travels, and independent checks found [another](bugs/abandoned-move-displaces-node.md) [each time](bugs/witness-of-abandoned-move-displaces-nodes.md).

Only the last option was built, so the others are arguments.

| Option | |
|---|---|
| Ignore a move that is older than the original's latest start, also when a member passes it on | Nodes would no longer agree on one order, and a folder that a real move left behind would win by booting |
| A running node gives way only to a successor that answers | The same: the left folder wins while the moved node is down |
| The control kernel decides | It has no majority just when a whole cluster moves |
| A flag that consents to a move | It breaks the documented procedure, and an abandoned move had consent too |
| A majority of all nodes must answer | Three copies and one witness are a majority of six, and so are their originals and the two others |
| **A place is taken only once others have looked for its holder in vain** | Chosen |

The rule has two sides. A folder at a new address saves and announces nothing until half of the nodes that stay have answered, or most of the cluster has moved (`join/roll_call.rs`).
So a move that is given up sooner leaves no trace anywhere. And a member that is called by an unknown process first calls the holder's address (`peer/reception.rs`).
So a copy that started where nobody could answer gains nothing when its network is mended.

**What is left.** Half of the others [cannot tell](bugs/k7-copy-counts-as-a-move.md) a frozen node from a dead one, and nobody can bar [a majority that hears nobody else](bugs/k11-two-machines-as-one-node.md).
