# An earlier close cannot be restored without the lost cluster

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/earlier-close-needs-dead-cluster.py) is expected to fail.

Each day is closed with `--history PLACE`. The cluster is lost, and the operator wants Monday's close back. The manual's one way,
`crank history export DEST --snapshot ID`, asks the dead cluster, and `--from` is refused beside `--snapshot`. A cluster that is restored
from PLACE has forgotten the list, so it says "there is no such snapshot". All of Monday's batches are in PLACE.

Promise: N179, and docs/operations/closing.md, "Using a snapshot".
Takes: two closes with `--history`, and the loss of the cluster, which is when one restores.
Cause: crates/cli/src/export.rs finds a snapshot only by `snapshot::find`, in the control plane's map, which no export holds.
Nothing but `--check` reads the folder's `snapshot.json`.
Control: the same command while the cluster lives.
