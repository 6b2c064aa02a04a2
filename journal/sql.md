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

The *debug* build, on a machine with a load of over 70 on 32 cores: 2,000,000 contracts and 30,000 firms on 64 kernels, just opened, and then 110,000 trades. The kernel that we looked at had taken no checkpoint since, so every opening was replayed.

| Query | CPU | Wall |
|---|---|---|
| The manual's top ten, three times | 54, 55, 55 s | 19, 21, 29 s |
| The largest balance | 42 s | 18 s |

Nearly all of it is the replay, and kernels run side by side. So 32 idle cores should take about 2 s, and 8 would miss the target. **Neither was measured,** nor was a release build.
Under load most kernels hold such parts, and were replayed twice. They are now kept in between, if all fit in `--memory-mib`.
