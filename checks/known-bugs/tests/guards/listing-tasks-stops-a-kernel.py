"""One firm that asks for its own list of tasks, which is empty, stops a kernel for everybody. Others' calls take ten seconds or get 503 and 504, and
one leader after another steps down as stuck. The kernel stays down for a while after the firm has stopped.

Promises: D105 (a principal gets no more than its allowance, and only it is refused), B14, and docs/operations/security.md ("Kernels serve principals in turn").
Takes: Tidewater, default limits, any token, and 100,000 waiting handlers of anybody on the kernel (sleeps here, or orders that wait for funds or approval).
The firm stays within its 100 such requests a second at each of three nodes. No fault.
Cause: `Sender::of_view` (crates/node/src/replica/leader/sender.rs) knows `Query::Actors`, but not `Query::Tasks` or `Query::Callees`. So `views::answer` runs
all of them at once on the kernel's thread, with no turn and no fuel, even after their askers have timed out. `list_tasks`
(crates/kernel/src/inspect/task_list.rs) decodes every task of the kernel for each, which takes about 60 ms."""

from _secure import *

c = Secure("listing-tasks", APP, nodes=3, kernels=1)
c.guard_memory(2500)
for firm in ("f1", "f2"):
    c.must(f"firm/{firm}/open", {"cash": 10**12, "holdings": {"ACME": 10**12}})
c.must("contract/c1/open", {"buyer": "f1", "seller": "f2", "symbol": "ACME"})
token = c.token("firm/f9", "firm/f9/*")
SETTLE = ("contract/c1/settle", {"qty": 1, "price": 1})


def stepped_down():
    return sum(open(f"{c.dir}/n{n}.log").read().count("steps down") for n in c.p)


def beside(path, seconds):
    before, askers = stepped_down(), [Asker(c, token, path, 60, n=n, rate=90) for n in c.p]
    victim = Victim(c, *SETTLE)
    time.sleep(seconds)
    for it in askers:
        it.goes_on = False
    ended = time.time()
    words = victim.stop()

    def is_quick():
        began = time.time()
        return c.call(*SETTLE)[0] == 200 and time.time() - began < 0.5

    until(is_quick, 90)
    victim.down, victim.steps = time.time() - ended, stepped_down() - before
    print(
        f"{seconds} s of {path} {statuses(askers)}: {words}; {victim.steps} leaders stepped down; well again {victim.down:.0f} s after the last was sent",
        flush=True,
    )
    assert statuses(askers)
    return victim


c.all_of(
    {
        "type": "drill",
        "id": f"d{i % 5000}",
        "method": "nap",
        "args": {"ms": 3_600_000},
        "async": True,
    }
    for i in range(100_000)
)
time.sleep(3)
control = beside("/v1/actors/firm", 8)
if control.failed or control.slowest > 2:
    end(2, "the control failed")
seen = beside("/v1/tasks", 40)
end(
    int(seen.failed > 0 or seen.slowest > 3),
    f"beside one firm's lists of tasks, {seen.failed} of {len(seen.seen)} settlements failed, the slowest took {seen.slowest:.1f} s, and {seen.steps} leaders stepped down",
)
