#!/usr/bin/env python3
"""`crank upgrade cluster --check` passes without looking at anything if its exchange was used by an earlier upgrade.

An upgrade is made, and the operator takes the way back. The old cluster then gets something that stands in the way. A rehearsal with the
same exchange says at once "Nothing stands in the way of the upgrade", and exits with 0, though no node has taken part.

Promises: N184, D141.
Takes: an exchange that was not deleted afterwards, as the manual says it should be. Other leftovers there are refused.
Cause: `direct` in crates/cli/src/upgrade/cluster.rs returns early on `Phase::Converted`, and `is_result_of` ignores `job.check`.
Control: the same rehearsal with an empty exchange names the missing history.
"""

import glob
import os
import signal

from _nodes import OLD, OLD_APP, Nodes, end, finish, place

old = Nodes("old", OLD, nodes=1, extra=["--replicas", "1", "--checkpoint-bytes", "2000"]).up(
    OLD_APP
)
for number in range(200):
    old.open_firm(f"f{number}")
old.stop(sig=signal.SIGTERM)
ended = old.upgrade(old.successor("new"), place("exchange"))
assert not any(code for code, _ in ended), ended
old.up().open_firm("later")
old.stop(sig=signal.SIGTERM)
os.remove(min(glob.glob(f"{old.dir}/n1/kernels/0/history/*")))
control = old.upgrade(old.successor("check"), place("empty"), "--check", "--timeout-ms", 10000)[0]
print(f"with an empty exchange: {control}")
if control[0] != 1:
    end(2, "nothing stands in the way")
code, said = finish(old.cluster_step(place("exchange"), "--check"), 10)
end(1, f"with no node's step running, the rehearsal says: {said}") if code == 0 else end(
    0, "the rehearsal does not pass"
)
