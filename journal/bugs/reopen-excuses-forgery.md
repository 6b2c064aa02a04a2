# A reopening excused any forgery on its kernel's streams

Reproduction: `reopen-excuses-forgery`

Found by the review of `72f2b53`.

## How it showed

A sender's history was rewritten, and a reopening was appended to it. The replay passed, although a receipt pinned the receiver.

## Cause

Once either kernel had a recovery that concerned the other, every difference between them was listed as unproved, whenever it arose. So a true loss also excused forgeries before and after it, for ever.

## Fix

A difference is excused message by message (`audit/src/streams.rs`). What a receiver took in must be what was sent, unless it came in a packet from an era that the sender has since ended, and the sender had not
seen it acknowledged by then. A receiver's loss excuses only messages that it never took in. An acknowledgement of what never arrived is excused only until the receiver has compared accounts.

A forger can still cut a sender's history off before a message, or before its acknowledgement, and say that the rest was lost. A true loss leaves the same files, so that stays `unproved`.

## Test

`a_reopening_at_the_end_does_not_excuse_a_sender_that_was_rewritten_long_before` and `a_true_loss_at_either_end_excuses_no_forgery_before_it_or_after_it`. Both failed without the fix.
`honest_histories_pass_whichever_kernels_lose_batches_and_wherever_they_end` guards the other side.

## Cost

For each stream that has a loss, the replay runs the batches at the edges of that loss a second time.

## Independent check

By reading only. The shortcut for a whole block is sound, since it tests the block's lowest number and latest era. No forgery was found that is excused and that a true loss would not also leave.
Whether a forged tally can hide a message was not tried.
