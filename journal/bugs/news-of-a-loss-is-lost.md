# After vouches for two kernels, a call took effect twice and nothing was listed

Reproduction: none with real nodes. The tests below show it. An independent check of [lost-trade-has-no-incident](lost-trade-has-no-incident.md) found it.

## How it showed

One kernel lost the batches that had passed a call on, and the receiver listed that. Then the receiver lost the batches in which it had heard of the loss, but not the one that had
run the call. The call came again and ran again: a count of 5 became 10, with no incident on any kernel. Work that did not come again stayed half done and unlisted.

## Cause

A loss was told once, in a frame of the stream. Once that was acknowledged, only the peer's incidents said anything of it.

## Fix

A kernel remembers each loss that it has told of, with the frame's number, and names them in its tallies (`kernel/src/recovery.rs`). A reopened kernel lists the work of those that
only its lost batches had heard of, before it takes in any message.

To send the frame again was rejected: the second run of a call could be ahead of it in the stream.

## Test

In `kernel/lost_work`: `a_call_is_not_run_again_by_a_kernel_that_has_lost_the_news_of_a_loss` and `work_is_listed_again_by_a_kernel_that_has_lost_the_news_of_a_loss`. Both were seen to fail
without the fix. `every_trade_is_whole_or_listed_after_two_kernels_have_lost_batches` tries random trades.

## Cost

The record of eras has two more fields, and the answer to a reopened kernel has one. Each vouch adds some tens of bytes for each peer, for good.
An incident that an operator had closed in the lost batches is listed again.

## Independent check

The other orders were read: the second loss before the news is acknowledged, during the first kernel's reconciling, at both kernels at once, and at the teller again. No way was found to have a call run twice unlisted.
`lost_work::no_leg_is_made_twice_unlisted_through_three_losses_at_any_moment` tries such orders at random, and compares each kernel with a restored one as it goes. It passed for 89 seeds, and six are kept. A restore from an export in the middle was not tried.
