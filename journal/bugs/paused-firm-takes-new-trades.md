# After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted

**Fixed.** An independent check of the manual found it.

After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted.
Each holds its healthy counterparty's cash, so that firm's trades with others are rejected as "short of cash". None can be cancelled, and
the day cannot be closed. The only way out is to resume the firm in default, and then all those trades settle.

Promise: docs/operations/incidents.md, "New requests that need it are refused"; `crank vat pause --help`; D46.
Takes: plain use of Tidewater, with a contract on another kernel than the paused firm: 63 of 64 at the brief's size, unless it lies beside it.
Cause: only the paused vat's own kernel knows of the pause (crates/kernel/src/admin/pauses.rs). A call that arrives from another kernel
is never refused for it, though it belongs to a request that began after the pause: it waits, and so do its callers' holds.

**Fix.** Under rules 3 the vat's kernel tells all others at once if it pauses an actor with an escrow, as it does of a full queue. It used to tell each only when a message from it arrived.
They refuse, with 429, every request whose first step calls the vat, looks for it with `nearest`, or names it in a transfer.

**Test.** `no_kernel_admits_a_trade_with_a_paused_firm_whether_that_would_go_first_or_second`.

A request that names the vat only in a later step cannot be known to need it. It is admitted and waits, as do those that come before the news.
Of the pause of an actor with no escrow, a kernel still hears only when its first message arrives.
