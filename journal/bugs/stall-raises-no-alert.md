# A request stalls, so the books do not balance, and no metric changes: `CrankRequestStalled` never fires, no node logs anything, and `crank status` is green

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/stall-raises-no-alert.py) is expected to fail.

A request stalls, so the books do not balance, and no metric changes: `CrankRequestStalled` never fires, no node logs anything, and
`crank status` is green. That is so whenever no client is waiting at that moment: after `--async`, `submit`, a 202 or a broken connection.

Promise: N151, "every listed alert fires for its fault". The alert says "A request has failed midway, and waits for an operator".
Takes: plain use. Cause: deploy/prometheus/alerts.yml watches `crank_requests_total{outcome="stalled"}`, which counts answers at the
door (crates/server/src/metrics/mod.rs), not stalls. Nothing that a kernel does is counted.
