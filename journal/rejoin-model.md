# The model check of rejoining

The scenarios that check [the rules for a restarted replica](../docs/internals/rejoin.md), and what they came to.

[`rejoin/model`](../crates/node/src/rejoin/model/mod.rs) runs the production module under stateright, over a
bare Raft. Disks are kept, wiped, damaged or swapped for any log that ever existed. In every state: a term
has one leader, no commit is lost or changed, and no leader overrates a follower that heeds it. Where marked
*live*, also from every state: if faults stop, all catch up, commit and fall silent even though the furthest
replica is halted; unless members change, a majority that has caught up goes on alone; and once a demotion is committed, the other voters do, unless most of them have yet to catch up.
Some scenarios spoil any number of disks while one good one holds every commit and the latest term. A group that demotes nobody survives that, and so must one that does.

    cargo test -p crank-node rejoin -- --nocapture             # about two minutes of CPU
    cargo test -p crank-node wide_ -- --nocapture --ignored    # the wide bounds

| Members, and what may happen (a restart may spoil the disk) | Live | States, all sound |
|---|---|---|
| 1: new; 2 elections, 2 proposals, 3 restarts | yes | 49 |
| 3: an election, a proposal, a restart | yes | 133,884 |
| 3: two elections, a restart | yes | 115,878 |
| 3: a proposal, two restarts | yes | 48,121 |
| 3: a proposal, a restart, a delayed message | yes | 37,982 |
| 3: an election, a proposal, a restart of all | yes | 35,710 |
| 3: a restart of all, then of the only holder of an entry | yes | 2,934 |
| 3: new; an election, a restart | yes | 22,623 |
| 3: two disks lost; it may stay shut until vouched for | yes | 54,335 |
| 5: five scripted openings, then an election, with some links cut | no | 33,325 |
| 3: one is replaced; an election, a restart | yes | 481,572 |
| 1 becomes 3; an election, a restart | yes | 75,003 |
| 3 become 1; an election, a restart | yes | 42,985 |
| 3: two are replaced, the leader forgets it; an election | yes | 1,176 |
| 3: a change is overtaken and a voter forgets that; two elections | no | 177,145 |
| 3: one is demoted; an election, a restart | yes | 48,994 |
| 3: it is promoted again; an election, a restart | yes | 254,621 |
| 3: it is dead; an election, a proposal, two restarts, a restart of all | yes | 39,852 |
| 3: one is demoted, and a voter's floor is an entry that the other alone holds; a restart | yes | 3,904 |
| 5: one is demoted, and two are old; an election | no | 28,384 |
| 3: all disks but one are old; an election | yes | 12,398 |
| 3: the same, during a demotion | yes | 13,275 |
| 3: the same, after a promotion | yes | 29,117 |
| 3: the same, with a copy from the step that replaces the demoted member | yes | 32 |
| 5: three are copies from during a demotion, and a fourth has missed the promotion; an election | no | 27,831 |
| wide, 3: all disks but one may be old; an election, a proposal, two restarts | yes | 756,761 |
| wide, 3: the same without the proposal, through a demotion and a promotion | yes | 9,017,139 |
| wide, 3: new; an election, two restarts | yes | 319,727 |
| wide, 3: an election, a proposal, a restart, a restart of all | yes | 2,919,317 |
| wide, 3: an election, a proposal, two restarts | yes | 4,898,974 |
| wide, 3: two elections, a proposal, a restart | yes | 5,322,140 |
| wide, 3: an election, a proposal, a restart, a delayed message | yes | 16,207,955 |
| wide, 5: a proposal, a restart | yes | 3,787,487 |

Random walks of 200 steps, in groups of three and five, new and running, allow 8 elections, 6 proposals, 6
restarts, a restart of all and 4 delayed messages. Three more go through two changes of members each, and four through a demotion and a promotion. Two of those spare only one disk.

Each rule is also broken in turn, from the model's side, and the search must then find the harm. Lengths are
in steps, where a step is a fault, a timeout or a whole exchange between two replicas; "3 +" is a scripted
opening. They are the first found, not always the shortest.

| Without | Group | Harm | Steps | States |
|---|---|---|---|---|
| abstaining (plain Raft) | 3 | commit lost | 5 | 10,045 |
| hearing more than a bare majority | 3 | commit lost | 7 | 36,982 |
| adopting the highest term | 3 | commit lost | 8 | 43,499 |
| counting as having voted in it | 5 | two leaders | 6 + 13 | 545 |
| the floor on votes | 3 | commit lost | 8 | 47,176 |
| the floor on campaigns | 3 | commit lost | 8 | 47,324 |
| checking stamps | 3 | follower overrated | 6 | 9,433 |
| forgetting a peer on meeting its new boot | 3 | follower overrated | 5 | 11,785 |
| forgetting a peer on another's word | 5 | commit lost | 3 + 14 | 1,646 |
| counting only witnesses that have joined | 5 | commit lost | 5 + 9 | 108,446 |
| taking on their floors | 5 | commit lost | 11 + 9 | 7,439 |
| asking afresh after meeting a new boot | 5 | commit lost | 16 + 9 | 1,819 |
| staying shut | 3 | commit lost | 3 + 6 | 5,600 |
| lowering a floor | 3 | stuck for ever | 2 + 5 | 2,552 |
| marking every disk before a new group starts | 3 | shut by one bad disk | 8 | 7,070 |
| the caretaker | 3 | stuck for ever | 6 | 3,497 |
| hearing the members of the furthest log | 3, changing | commit lost | 19 + 11 | 1,641 |
| hearing a joint step's new voters | 3, changing | commit lost | 19 + 8 | 2,211 |
| hearing its old voters | 3, changing | commit lost | 17 + 5 | 5,100 |
| the joint step of a demotion | 3 | commit lost | 9 + 8 | 84 |
| keeping the size of a majority | 5, one demoted | commit lost | 38 + 8 | 612 |
| hearing a demoted member | 3, two disks old | commit lost | 23 + 6 | 2,775 |

**What the model leaves out.** Groups of five are searched in full only from scripted openings or without
elections; beyond that there are random walks, which are too weak to find two of the five-member counterexamples
above. Only a few messages a run are delayed. Unsynced writes, checkpoints, pre-votes, raft-rs itself and
the losses that vouching accepts are for the simulator and the tests with real processes. So are dismissal, and
changes that are given up. The wide figures date from before members could change, and [some were checked again](bugs/k110-wide-model-checks-not-run.md).
