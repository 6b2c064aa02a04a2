"""`crank call --json` and `crank lookup --json` print a failed call's answer without its `kernel`, `batch` and `hash`, which the node sent.
One such true answer in a day's file makes `crank replay --receipts` fail with "missing field `kernel`", and check none of the others.
Users of the Rust client have no receipt for a failure or a stall either, which are the answers that get disputed.

Promise: D95, "every true answer passes, be it a result, a failure, a stall"; the tutorial, "--json  # the whole answer".
Takes: plain use, and one call that fails.
Cause: `Problem` in crates/client/src/api.rs has no such fields, and `Report::failure` in crates/cli/src/report.rs prints that."""

from kit import *

c = Live("failed-receipt", APP, nodes=3, kernels=2)


def printed(*words):
    return subprocess.run(
        [BIN, *words, "--json", "--url", c.url()], capture_output=True, text=True
    ).stdout


good = printed("call", "firm/ada", "open", '{"cash": 1}')
failed = printed("call", "firm/ada", "open", '{"cash": 1}', "--key", "again")
print(failed, end="")
looked_up = printed("lookup", "firm/ada", "again")
status, over_http = c.call("firm/ada/open", {"cash": 1}, headers={"Idempotency-Key": "again"})
assert (
    status == 422
    and json.loads(failed)["outcome"] == "failed"
    and c.crank("history", "export", f"{c.dir}/history")[0] == 0
)


def audit(label, text):
    open(f"{c.dir}/answers.ndjson", "w").write(good + text)
    r = subprocess.run(
        [BIN, "replay", f"{c.dir}/history", "--receipts", f"{c.dir}/answers.ndjson", "--json"],
        capture_output=True,
        text=True,
    )
    seen = r.returncode, json.loads(r.stdout).get("receipts")
    print(f"{label}: status and receipts {seen} {r.stderr.strip()}")
    return seen


if audit("control, the same failure as HTTP gave it", json.dumps(over_http)) != (0, 2):
    end(2, "the control failed")
seen = audit("crank call --json", failed), audit("crank lookup --json", looked_up)
end(0, "a failure that crank printed is a receipt") if seen == ((0, 2), (0, 2)) else end(
    1, "a true failure, as crank printed it, has no receipt and fails the audit"
)
