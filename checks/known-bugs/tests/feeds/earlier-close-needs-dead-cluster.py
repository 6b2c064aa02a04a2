"""Each day is closed with `--history PLACE`. The cluster is lost, and the operator wants Monday's close back. The manual's one way,
`crank history export DEST --snapshot ID`, asks the dead cluster, and `--from` is refused beside `--snapshot`. A cluster that is restored
from PLACE has forgotten the list, so it says "there is no such snapshot". All of Monday's batches are in PLACE.

Promise: N179, and docs/operations/closing.md, "Using a snapshot".
Takes: two closes with `--history`, and the loss of the cluster, which is when one restores.
Cause: crates/cli/src/export.rs finds a snapshot only by `snapshot::find`, in the control plane's map, which no export holds.
Nothing but `--check` reads the folder's `snapshot.json`.
Control: the same command while the cluster lives."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

c = Live("earlier", app(), nodes=3, kernels=2, extra=FEW_THREADS)
D = c.dir
for day in "monday", "tuesday":
    assert (
        run(c, "ada", [O("deposit", n=100)])[0] == 200
        and c.crank("snapshot", f"{D}/{day}", "--close", "--history", f"{D}/place")[0] == 0
    )
monday = json.load(open(f"{D}/monday/snapshot.json"))["id"]


def exports(name, *more):
    r = subprocess.run(
        [
            BIN,
            "history",
            "export",
            f"{D}/{name}",
            "--snapshot",
            monday,
            "--timeout-ms",
            "5000",
            *more,
        ],
        capture_output=True,
        text=True,
    )
    print(f"{name}:", (r.stdout + r.stderr).splitlines()[0])
    return r.returncode == 0


if not exports("control", "--url", c.url()):
    end(2, "the control failed")
c.stop()
for n in 1, 2, 3:
    shutil.rmtree(f"{D}/n{n}")
if exports("dead", "--url", c.url()) or exports("from-place", "--from", f"{D}/place"):
    end(0, "Monday's close was exported with no cluster")
c.extra += ["--restore", f"{D}/place"]
c.start()
assert c.ready() and c.read("acct/ada/cash") == 200
end(0, "the restored cluster knows Monday's close") if exports(
    "restored", "--url", c.url()
) else end(1, "once the cluster is lost, no command restores an earlier close")
