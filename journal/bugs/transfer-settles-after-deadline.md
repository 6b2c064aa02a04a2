# A transfer is made after its deadline

**Fixed in part.** An independent check saw it with a party down, and another suspected it of a coordinator that is paused.

A coordinator that stood still for a cancel heard of funds that had come after the deadline before it heard of the deadline. A pause alone did not show it.

**Fix.** Under rules 3 it ignores funds that came after its deadline.

**Test.** `a_transfer_that_has_stood_still_takes_no_funds_that_came_after_its_deadline`.

**What remains, and why no fix is possible.** A transfer that is not known to be short at its deadline waits for a party that is down or paused, and is made if that then has the funds.

- To refuse it breaks promise D132, that a transfer is refused only if a party is absent or cannot pay. The check `transfers` demands just that under faults, and [a fix that came near it](timely-funds-refused-as-short.md) was itself a bug.
- No rule could keep every leg before the deadline anyway. A party may stop between its vote and the order to commit, when the other legs are made already.

`a_transfer_is_not_made_after_its_deadline_while_a_party_is_away` is expected to fail.
