# After a cancel that is refused, an actor hears another's newer price before its older one

**Fixed.** An independent check of [the fix for long tasks](k64-cancel-of-two-callees.md) found it.

A cancel kept a reply from its handler in an alarm, and the rest of that lane went on. So the sender's next message overtook the reply, against promise B7.

**Fix.** The reply is set aside, and the later messages of its lane wait behind it. All go back to the front of the lane when the cancel is decided or off (`crank/cancel/kept_replies.rs`).

Every undo is let past, since two cancels could otherwise wait for each other. A second fix let past only those for which a cancel said that it waited. It [had cancels deadlock](cancels-deadlock-behind-kept-replies.md), and was undone.

**Tests.** `a_later_message_waits_for_the_cancel_and_is_then_delivered_once`.

**Cost.** While such a cancel waits for a kernel that is down, so do that one sender's messages to that vat.

**The second fix.** Three kinds of message still passed: undos, those of a request that was itself being cancelled, and any for which there was no room. The first two passed because a cancel might wait for their delivery.
Now no cancel does, so nothing passes.

| A cancel waited for | Now |
|---|---|
| Its own steps, in the app's lanes | They have their own |
| A call, until it had a task to ask | A queued call agrees where it lies, and so does an open transaction |
| A reply | It is read where it lies, and its handler hears of it later |
| A callee's undos | A task that undoes agrees too |
| The failure of the callee that had decided | That callee says at once that it has |

Without room, the lane stands still in the queue, where it counts towards every limit. If that fills the vat, so that a call or a reply which the cancel needs stays in an outbox, the cancel is refused.

To withdraw an agreement whenever a message must pass would also keep the order. But two busy callees could then undo each other's agreement for ever, which is [K64](k64-cancel-of-two-callees.md) again.

**Cost.** A request whose undo lies behind another cancel's reply ends only once that cancel is decided.

**Tests.** `so_does_another_requests_undo`, `later_messages_wait_even_if_there_is_no_room_to_set_them_aside`, `cancels_are_decided_whatever_lies_behind_the_replies_that_they_keep` and `callees_that_are_open_transactions_or_still_queued_agree`.
