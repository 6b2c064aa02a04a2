# A close succeeds with cash that a forced recovery has made

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/close-ignores-raised-cash.py) is expected to fail.

Tidewater. A forced recovery raises a split firm's cash from -300 to 0, and lists that as a dead letter. While it is still listed,
`crank snapshot --close` succeeds, says "No trade was open", and has 3,000,300 cash where there were 3,000,000.

Promises: D139 (at a close every asset adds up, or the close fails) and N173.
Takes: a forced recovery that loses a sale at a firm's branch, whose proceeds the firm has spent on another kernel.
Cause: the kernel lists the correction by failing a `#escrow` message of its own, `Corrected`. crates/kernel/src/crank/unwind.rs, `report`, gives
that dead letter the message's `has_changed_escrow`, which is not set. So inspect/in_flight.rs does not count it.
Control: the same recovery, with both trades made before the lost batches.
