# An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k77-retry-of-chained-undos.py) is expected to fail.

K77. An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there.

a pays b, b pays c, and c spends the money. The request fails, and both undos are refused. c is given 100, and the incident is retried once.
Promise: D49 and D22. Takes: an operator's retry. Cause: crates/kernel/src/commands/remedy.rs, `resolve`. It sends all failed undos at once.
