# After a cancel that is refused, an actor hears another's newer price before its older one

**Fixed in part.** An independent check of [the fix for long tasks](k64-cancel-of-two-callees.md) found it.

A cancel kept a reply from its handler in an alarm, and the rest of that lane went on. So the sender's next message overtook the reply, against promise B7.

**Fix.** The reply is set aside, and the later messages of its lane wait behind it. All go back to the front of the lane when the cancel is decided or off (`crank/cancel/kept_replies.rs`).

Every undo is let past, since two cancels could otherwise wait for each other. A second fix let past only those for which a cancel said that it waited. It [had cancels deadlock](cancels-deadlock-behind-kept-replies.md), and was undone.

**Tests.** `a_later_message_waits_for_the_cancel_and_is_then_delivered_once` and `one_cancel_does_not_wait_for_another`.
The last showed that a message which was let through was at once set aside again, so that its cancel stayed undecided.

**Cost.** While such a cancel waits for a kernel that is down, so do that one sender's messages to that vat.

**What remains.** A message still overtakes the reply in three cases.

- It is an undo. `so_does_another_requests_undo` is expected to fail.
- It belongs to a request that is itself being cancelled. The task that has agreed must not hear its reply, or it could pass its point of no return (D125). The cancel is not decided until the message behind that reply has run,
  and it must be decided in a healthy cluster (N58). With this protocol one of those gives way to B7, or B7 to them. To withdraw the agreement and ask again keeps the order, but two busy callees can then undo each other's agreement for ever, which is [K64](k64-cancel-of-two-callees.md) again.
- The kernel has already set aside as many messages as a vat's backlog may have. A kernel may be down for any time, and memory is bounded (D34).
