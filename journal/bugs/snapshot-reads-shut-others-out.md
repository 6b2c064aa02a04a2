# One firm that reads many things at the day's close at once has every other firm's read of that close refused with 429

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/snapshot-reads-shut-others-out.py) is expected to fail.

One firm that reads many things at the day's close at once has every other firm's read of that close refused with 429.

Promise: D105 (if a principal has filled a queue, only it is refused).
Takes: Tidewater, default limits, and one firm with 2,000 reads of a snapshot open, at about half of its rate. No fault.
Cause: crates/server/src/past_reads/parent.rs. `PastReads::read` has one queue of 256 places for the node, which knows no principal, and a principal may
have 5,000 requests open. One child serves that queue in order, so costly views also make everybody wait behind them.
