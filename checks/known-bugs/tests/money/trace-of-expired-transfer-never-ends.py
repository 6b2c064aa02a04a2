"""The trace of a transfer that expired, or was cancelled while it waited for funds, ends for ever with "still on its way ...: the end of a sleep or wait".

The request has ended, the cluster has no task, and nothing is on its way. A transfer that waited and then got its funds has no such line.

Promise: D96 (a trace shows what really happened). Takes: plain use. Any change with `until` that is refused at its deadline.
Cause: crates/kernel/src/crank/observer.rs, `note_escrow_waits`, shows a side's sleep in a line as a message that was sent. When the side is
aborted, `cancel_alarm` in crank/commit.rs notes nothing, since that sleep has no alarm.
"""

from _money import *

c = Money("trace-of-expired-transfer")
for firm in "ab":
    c.must(f"firm/{firm}/open", {})
legs = [["a", "b", "cash", 10]]
made = c.begin("deal/d/transfer", [legs, 60000], "funds")
c.must("firm/a/deposit", {"cash": 10})
assert c.outcome(made)[0] == "ok"
expired = c.begin("deal/d/transfer", [legs, 3000], "funds")
assert c.outcome(expired)[0] == "failed"
cancelled = c.begin("deal/d/transfer", [legs, 60000], "funds")
assert c.cancel(cancelled)[0] == 200
assert until(lambda: not c.req("GET", "/v1/tasks")[1]["tasks"], 10)
time.sleep(2)
export = f"{c.dir}/export"
done = c.crank("history", "export", export)
assert done[0] == 0, done


def pending(label, request):
    r = subprocess.run([BIN, "trace", export, request], capture_output=True, text=True)
    assert r.returncode == 0 and "#escrow" in r.stdout, r
    lines = [it for it in r.stdout.split("\n") if "on its way" in it]
    print(f"{label}: {lines}")
    return lines


if pending("made", made):
    end(2, "the control failed")
lines = pending("expired", expired) + pending("cancelled", cancelled)
end(1, f"{len(lines)} traces of ended requests say: {lines[0]}") if lines else end(
    0, "the traces are complete"
)
