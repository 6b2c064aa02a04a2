# After a forced recovery has cut a transfer in two, `crank snapshot --close` succeeds and says "No trade was open", while the incident of that transfer is still listed and the `balances` table holds 300 more cash than there ever was

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/close-ignores-half-trade-after-vouch.py) is expected to fail.

After a forced recovery has cut a transfer in two, `crank snapshot --close` succeeds and says "No trade was open", while the
incident of that transfer is still listed and the `balances` table holds 300 more cash than there ever was.

Promises: D139 (at a close every asset adds up, or the close fails), N173 (a trade is open until its incidents have ended), and
docs/guide/transfers.md (a close never sees one escrow before a transfer and another after it).
Takes: one `ctx.transfer` between two kernels, and a forced recovery that loses it on one of them. The same goes for a handler that
calls one actor to debit and another to credit, if the first of those calls is the one that crosses to the other kernel.
Cause: crates/kernel/src/recovery/lost_work.rs, `incident_of`. It makes the incident from a new task, which has changed nothing, and
then sets `has_delivery: true`. That switches off the guard in `Incident::may_have_changed_escrow` (admin/incident.rs, "Nobody knows
what lost batches have done"), so inspect/in_flight.rs does not count it. The reply's `has_changed_escrow` is never looked at.
Control: the same recovery, with the transfer made before the lost batches.
