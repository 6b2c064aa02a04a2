# A transfer is made after its deadline

**Fixed in part.** An independent check saw it with a party down, and another suspected it of a coordinator that is paused.

A coordinator that stood still for a cancel heard of funds that had come after the deadline before it heard of the deadline. A pause alone did not show it.

**Fix.** Under rules 3 it ignores news of funds once its deadline has passed.

**Test.** `a_transfer_that_has_stood_still_takes_no_funds_that_came_after_its_deadline`.

**What remains.** A transfer that is not known to be short at its deadline still waits for a party that is down or paused, and is made if that then has the funds.
To refuse it would call a firm short that may never have been, and a transfer is promised to be refused only if a party is absent or cannot pay.
