# After a cancel that is refused, an actor hears another's newer price before its older one

**Fixed in part.** An independent check of [the fix for long tasks](k64-cancel-of-two-callees.md) found it.

A cancel kept a reply from its handler in an alarm, and the rest of that lane went on. So the sender's next message overtook the reply, against promise B7.

**Fix.** The reply is set aside, and the later messages of its lane wait behind it. All go back to the front of the lane when the cancel is decided or off (`crank/cancel/kept_replies.rs`).

**Test.** `a_later_message_waits_for_the_cancel_and_is_then_delivered_once`.

**Cost.** While such a cancel waits for a kernel that is down, so do that one sender's messages to that vat.

**What remains.** A message still overtakes the reply if a cancel may be waiting for it: an undo, or one of a request that is itself being cancelled. To hold those back could leave the cancel undecided for ever.
So does any once a vat's backlog of messages has been set aside on the kernel.
