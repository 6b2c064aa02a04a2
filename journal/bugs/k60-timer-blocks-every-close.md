# The books balance and no amount is on its way, yet every close fails with `trades_open`, also after a restart

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/k60-timer-blocks-every-close.py) is expected to fail.

K60. The books balance and no amount is on its way, yet every close fails with `trades_open`, also after a restart.

Promise: D139 and N172 (the day can be closed).
Takes: no fault. One handler makes a transfer, and then sets a timer that moves nothing: a reminder in 30 days.
`crank tasks` and `crank incidents`, to which the error points, list nothing. A cancel gives `already_ended`.
Cause: crates/kernel/src/inspect/in_flight.rs counts all that follows a change as an open trade, even after a transfer, whose legs add up to 0.
Control: the timer is set before the transfer.
