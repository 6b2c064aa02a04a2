"""A node that gets SIGTERM hangs up, with no answer, on every call that needs more than about a second longer.

The calls are saved, and the node knows it: had their time limit come, it would have answered 202 with their ids. Instead the client sees a broken connection, which
means `unknown`. A caller without a key (plain curl) can neither poll nor repeat, and behind a proxy each is a 502. Every rolling restart does this to calls that wait.

Promise: N148, "On SIGTERM a node hands over its leaderships, answers open requests and takes a checkpoint" (docs/operations/running.md).
Takes: one SIGTERM, and a call that runs for a few seconds.
Cause: `live` in crates/server/src/server.rs waits FAREWELL_LIMIT (1 s) for clients and then goes on. Nothing tells the door to end what is open, as `Door::make_room` and a deadline do."""

from kit import *
from _app import RUST

c = Live("clean-stop", built("corereg", RUST), nodes=3, kernels=1)


def calls(stop):
    seen = []
    ts = [
        threading.Thread(target=lambda: seen.append(c.call("reg/a/nap", 6000, n=2)))
        for _ in range(10)
    ]
    [t.start() for t in ts]
    time.sleep(2)
    assert not seen, seen
    if stop:
        c.stop(2, sig=signal.SIGTERM)
    [t.join() for t in ts]
    print("SIGTERM:" if stop else "control:", [r[0] or r[1] for r in seen], flush=True)
    return [r[0] for r in seen]


if calls(False) != [200] * 10:
    end(2, "the control's calls did not end")
unanswered = calls(True).count(0)
assert until(lambda: c.read("reg/a/n") == 20, 15), "the calls were not saved"
end(
    1,
    f"{unanswered} of 10 saved calls got no answer from a node that stopped cleanly, and all took effect",
) if unanswered else end(0, "every open call was answered")
