# After a vouch for two kernels, new messages between them were given up

Reproduction: `double-vouch-stalls-new-work.py`. An independent check of the promises found it, in a random run with large losses.

## How it showed

In batches that both lost, kernel B had sent A 3,000 notices, and A had then sent a third kernel more than that keeps. Forty seconds after the vouch, 20 of 20 new trades stalled with their holds open,
and none of 500 new notices arrived.

## Cause

The third kernel told A how far its lost batches had taken in B's stream, and A gave up B's frames up to that number. B had lost those frames too, and gave their numbers to new ones.

## Fix

A kernel that has lost batches together with a peer ignores those numbers, and [goes by request](double-vouch-repeats-work.md). That file has the cost.

To cap the number at what B says that it has sent was weighed, and not built. B may have sent new frames by then, and a frame that it makes anew would always pass, so that its step is made twice.

## Test

`kernel/lost_together::new_messages_arrive_though_they_have_the_numbers_of_lost_ones`, and `a_sender_that_loses_its_unacknowledged_messages_later_repeats_no_step` for a later loss at B. Both were seen to fail without the fix.
The reproduction then settled 20 of 20 trades, and 500 of 500 notices arrived.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
