# A transfer is made after its deadline

**Fixed.** An independent check saw it with a party down, and another suspected it of a coordinator that is paused.

A coordinator that stood still for a cancel heard of funds that had come after the deadline before it heard of the deadline. A pause alone did not show it.

**Fix.** Under rules 3 it ignores funds that came after its deadline.

**Test.** `a_transfer_that_has_stood_still_takes_no_funds_that_came_after_its_deadline`.

**The rest, in format 7.** A transfer that was not known to be short waited for a party that was down or paused. This file once argued that no fix was possible, since a refusal needed a party that is absent or short, and since a party may stop between its vote and the commit.
The first was a promise that could change, and `Late` changes it. The second mistook the commit's arrival for the moment of the transfer: that is the root's decision, and every read goes by it. See [transfers](../transfers.md#as-a-transaction).

**Test.** `a_transfer_is_not_made_after_its_deadline_while_a_party_is_away`.
