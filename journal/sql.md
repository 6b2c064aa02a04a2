# Questions in SQL

**Problem.** A question about all actors took an admin's snapshot, a copy of the whole history, and DuckDB by hand. The target is the top ten of 2,000,000 actors in under 5 s, also for auditors.

| Engine | |
|---|---|
| DataFusion, or DuckDB's library, linked in | Minutes more in every build, and a far larger program on each node. Not built |
| **DuckDB's own command line, as a child** | Nothing to compile. It is on the path, or is installed once with pip |

| Cut | |
|---|---|
| Take a snapshot | It needs an operator, fills the list of snapshots, and one that overtakes a close makes that fail. Not built |
| **The latest consistent cut of the histories,** as an export ends at | The cluster is only read, and the same code serves an export |

Only the tables whose names are words of the query are written. A kernel that holds a part of a transaction which its root has committed is given that commit, as in a snapshot.
Such a commit emits events, which no batch of the cut has. They are added to `events` with no `delivery`, or the events would disagree with the state.

A close's assertions run after it is taken, so traders do not wait for them. One that fails leaves the close in place, since it is the evidence.

## Speed

SPEED
