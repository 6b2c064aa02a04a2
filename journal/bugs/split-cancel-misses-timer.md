# At a split actor, `cancel` missed its timer, or stopped another's

Reproduction: `split-cancel-misses-timer`

Found by an independent tester of the core.

## How it showed

A fan reserved a seat through `nearest`, which set a timer to give it back, and confirmed through `nearest`, which cancelled that. If the concert split or merged in between, the cancel said no, and the timer fired later.
Of 40 such cancels 13 said yes, and had stopped the timers of another fan.

## Cause

A timer is kept by the part that set it, and `cancel` looked only at the running part. Its number came from one kernel's count, so at another part it could name another timer.

## Fix

A timer's number names its part (`kernel/src/escrow/branch_timers.rs`). A home's are even, as are those of an actor whose type may only come to split later. The branches share the odd ones by their remainder.
To cancel another part's timer fails the crank, with advice. The fix is in the kernel, so it serves both languages.

To make such a cancel work was considered. It answers at once, and the timer may be firing on another kernel at that moment, so no yes could be true.
To put the kernel in the number's high bits was dropped too: reopenings leave only two of them free.

## Test

`kernel/split_timers`: `a_timer_is_cancelled_at_the_part_that_set_it_and_every_other_part_fails` and `no_two_parts_give_their_timers_the_same_number`. Both were seen to fail without the fix.
The reproduction was run again, changed to take that failure as an answer. No cancel missed in silence, and none stopped another's timer.

The refusal has since [given way to a call](k82-timer-cancel-fails-after-split.md).

## Cost

A timer that was set at a branch cannot be cancelled while the actor is whole. An app must set such a timer at the home or in the caller.

A timer may skip one of its kernel's numbers, and one at a branch up to four for each kernel, which count towards [the 2^30 of an era](task-numbers-reused-after-vouch.md). So the numbers of timers, tasks and incidents changed, within format 5.

## Independent check

An independent tester tried both SDKs with real nodes, also across an upgrade and a rollback. No cancel missed in silence, and none stopped another's timer. The reproduction's set-up meets the new refusal, so that tester ran a copy which accepts it.
