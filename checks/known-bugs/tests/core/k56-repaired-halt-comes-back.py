"""K56 on real processes: a replica halts for a divergence that was repaired long before.

The recorded cause is wrong. The repair does delete the file `halt`, and a damaged checkpoint alone does no harm. It takes a log that has lost its end, back to between
the halt and the repair, together with a damaged manifest. A second `crank repair` does end it.

Promise: D75, D79. Takes: a repaired divergence, and later two damaged files on that one disk.
Cause: the shortened log's label has the halt again. `recall_halt` in crates/node/src/replica/upkeep.rs asks only the replica's own manifest whether it still stands,
though its history goes far beyond, and then writes `halt` anew."""

from kit import *
from _app import RUST
import glob

APP = built("corereg", RUST)


def comes_back(cuts_log, flips_manifest):
    c = Live(
        "k56", APP, nodes=3, kernels=1, extra=["--allow-faults", "--checkpoint-bytes", "20000"]
    )
    folder = f"{c.dir}/n3"
    own = lambda: next(r for r in c.kernel()["replicas"] if r["node"] == 3)
    work = lambda n: [c.must("reg/a/add", 1) for _ in range(n)]
    work(50)
    assert c.crank("fault", "diverge", "--node", "3", "--kernel", "0")[0] == 0
    work(20)
    assert until(lambda: own()["state"] == "halted", 20)
    work(20)
    time.sleep(1)
    [log] = glob.glob(f"{folder}/log/*.raftlog")
    length = len(open(log, "rb").read().rstrip(b"\0"))
    assert c.crank("repair", "--node", "3", "--kernel", "0")[0] == 0 and c.ready()
    work(600)
    time.sleep(1)
    assert own()["state"] == "serving" and not os.path.exists(f"{folder}/kernels/0/halt")
    c.stop(3)
    if cuts_log:
        os.truncate(log, length)
    if flips_manifest:
        with open(f"{folder}/kernels/0/checkpoint", "r+b") as f:
            f.seek(40)
            b = f.read(1)
            f.seek(40)
            f.write(bytes([b[0] ^ 1]))
    c.start(3)
    assert until(lambda: own()["state"] == "serving", 12) or own()["state"] == "halted", own()
    seen = own()
    print(
        f"log cut: {cuts_log}, manifest flipped: {flips_manifest}:",
        seen["state"],
        seen.get("reason"),
        flush=True,
    )
    if seen["state"] == "halted":
        print("a second repair:", c.crank("repair", "--node", "3", "--kernel", "0"))
    c.stop()
    return seen["state"] == "halted"


if comes_back(False, True) or comes_back(True, False):
    end(2, "one damaged file was enough")
end(1, "a repaired halt came back") if comes_back(True, True) else end(
    0, "the replica mended itself"
)
