# After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/paused-firm-takes-new-trades.py) is expected to fail.

After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted.
Each holds its healthy counterparty's cash, so that firm's trades with others are rejected as "short of cash". None can be cancelled, and
the day cannot be closed. The only way out is to resume the firm in default, and then all those trades settle.

Promise: docs/operations/incidents.md, "New requests that need it are refused"; `crank vat pause --help`; D46.
Takes: plain use of Tidewater, with a contract on another kernel than the paused firm: 63 of 64 at the brief's size, unless it lies beside it.
Cause: only the paused vat's own kernel knows of the pause (crates/kernel/src/admin/pauses.rs). A call that arrives from another kernel
is never refused for it, though it belongs to a request that began after the pause: it waits, and so do its callers' holds.
