# A signed close succeeds, says "No trade was open", passes `--check`, and its `balances` lack 100 cash

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/k20-credit-before-debit.py) is expected to fail.

K20. A signed close succeeds, says "No trade was open", passes `--check`, and its `balances` lack 100 cash.

Promise: D139.
Takes: no fault. In one crank, a handler arranges the credit and then debits. It shows in three ways: by a timer, by a message whose
handler waits, and by a message that has become a dead letter. The last is listed as an incident while the close succeeds.
Cause: crates/kernel/src/crank/writer.rs, `start`, stamps a message with what the crank has changed so far, and not with what it has
changed when it ends. inspect/in_flight.rs, `may_carry_amounts`, makes up for that only while a message is queued.
Control: the same two steps in the other order, for which each close is refused.
