# An earlier close cannot be written out once most of one kernel's replicas have moved to other nodes

**Open.** An independent check of clients' records found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/record/close-unwritable-after-moves.py) is expected to fail.

An earlier close cannot be written out once most of one kernel's replicas have moved to other nodes. In a healthy cluster,
`crank snapshot DEST --id ID` exits with 1 and writes no tables: "is taken, but not written; run this again with --id ..: no
majority of kernel 0 has signed it". Running it again gives the same. The close is still listed and can be read, and
`crank history export --snapshot ID` still gives an export, though an unsigned one.

Promise: N179 (an earlier snapshot can be written out by its id), N176 and D70.
It takes: no fault. A close, and then two of a kernel's three replicas move, as when two machines are replaced. To grow a cluster
from three nodes to six is enough too, since it rebalances by itself.
Cause: `Source::endorsements` in crates/audit/src/source.rs asks only today's replicas for signatures, while `export_until` in
crates/audit/src/export.rs demands a majority of those that the kernel had at the snapshot's batch. A node that has left a kernel
has deleted its history, so it cannot sign. `Options::write` in crates/cli/src/snapshot.rs then gives up.
