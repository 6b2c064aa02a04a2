# An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there

**Fixed.** An independent check of the rules for money found it.

K77. An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there.

a pays b, b pays c, and c spends the money. The request fails, and both undos are refused. c is given 100, and the incident is retried once.
Promise: D49 and D22. Takes: an operator's retry. Cause: crates/kernel/src/commands/remedy.rs, `resolve`. It sends all failed undos at once.

**Fix.** Under rules 3 a retry sends its undos in turn, with the queue that a failed task uses. It stops if batches are lost meanwhile, since the operator has not consented to that repeat. See [the design](../order-of-undos.md).

**Test.** `one_retry_takes_a_whole_chain_of_transfers_back`.
