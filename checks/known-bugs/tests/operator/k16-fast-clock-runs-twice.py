#!/usr/bin/env python3
"""K16. A client's clock is five minutes fast. Its request pays 5 to an actor on another kernel, and a forced recovery then loses the request. The operator sees that the payment
stands, and discards its incident. The client repeats its UUIDv7, which runs again, and the payee has 10. With a right clock, the control, the repeat gets `key_expired`.
Promise: D6 and D8. Takes: a forced recovery, and a clock that is fast by more than the outage lasted.
Cause: crates/kernel/src/crank/admit/door.rs, `look_up_key`: `made < keys_lost_until` makes no allowance, though keys up to 15 minutes ahead are admitted."""

from _clusters import *

c = Nodes("k16", nodes=6, kernels=2, extra=["--replicas", "3"]).up(PROBE)
cases = {
    name: (c.on("puppet", 0, name), c.on("puppet", 1, name + "-payee"), uuid7(ahead))
    for name, ahead in (("control", 0), ("fast", 300))
}


def pay(name):
    payer, payee, key = cases[name]
    return c.call(
        f"puppet/{payer}/perform",
        [{"Call": [payee, [{"Add": 5}]]}],
        headers={"Idempotency-Key": key},
    )


count = lambda name: int(c.read(f"puppet/{cases[name][1]}/peek?args=%5B%22Count%22%5D")[0])


def work():
    assert [pay(name)[0] for name in cases] == [200, 200]


lose_batches(c, work)
listed = lambda: c.req("GET", "/v1/kernels/1/stalled")[1]["stalled"]
assert until(lambda: len(listed()) >= 2, 40) and [count(name) for name in cases] == [5, 5]
for it in listed():
    c.do("incidents", "discard", f"1:{it['number']}")


def repeat(name):
    r = pay(name)
    assert r[0] not in (0, 503, 504), r
    time.sleep(1)
    print(f"{name}: the repeat got {r[0]} {r[1].get('code', '')}; the payee has {count(name)}")
    return count(name)


if repeat("control") != 5:
    end(2, "the request ran twice with a right clock too")
end(0, "the payment was made once") if repeat("fast") == 5 else end(
    1,
    f"one key paid 5 twice: the payee has {count('fast')}, and {c.incidents()} incidents are listed",
)
