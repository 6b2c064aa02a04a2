"""A leader that may run only a twentieth of the time never gives way, and every call of its kernel crawls.

Promise: D66, "A leader that is stuck, slow or out of disk gives way, and says why".
It takes: a leader whose process is held up again and again, each time for less than an election timeout, as
`cpulimit` does with signals. Both followers are well and have no other kernel of the app.
With `control`, a follower is held up instead, and calls stay quick.
Cause: crates/node/src/speed.rs does not count time in which the process may not run, so `choose_successor` in
crates/node/src/replica/leader/transfer.rs finds no quicker follower.
"""

import statistics

from kit import *

c = Live("throttled-leader-keeps-the-lead", APP, nodes=3, kernels=1)
process = {
    it["id"]: int(it["url"].rsplit(":", 1)[1]) - c.base
    for it in c.req("GET", "/v1/cluster")[1]["nodes"]
}
time.sleep(3)
leader = process[c.kernel()["leader"]]
door, follower = (n for n in c.p if n != leader)
slow = follower if "control" in sys.argv else leader
names = itertools.count()


def median_call(seconds: float) -> float:
    took, stop = [], time.time() + seconds
    while (began := time.time()) < stop:
        c.call(f"firm/f{next(names)}/open", {"cash": 1}, n=door)
        took.append(time.time() - began)
        time.sleep(0.03)
    return statistics.median(took)


def throttle() -> None:
    node = c.p[slow]
    while node.poll() is None:
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.19)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.01)


before = median_call(3)
threading.Thread(target=throttle, daemon=True).start()
rounds = [(median_call(5), process.get(c.kernel(n=door)["leader"])) for _ in range(8)]
print(
    f"node {slow} is slow; calls took {before:.3f} s, and then",
    [(round(took, 3), n) for took, n in rounds],
)
if all(n == slow and took > 0.1 for took, n in rounds[-4:]):
    end(
        1,
        f"the slow node still leads after 40 s, and calls take {rounds[-1][0] / before:.0f} times as long",
    )
end(0, "the slow node does not hold its kernel up")
