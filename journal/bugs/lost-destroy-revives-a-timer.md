# After lost batches, a destroyed actor's timer changed its successor

Reproduction: `kernel/lost_timers::a_timer_does_not_change_a_successor_though_its_kernel_has_lost_the_news_of_the_destroy`

Found by an independent check of [branch-timer-fires-after-destroy](branch-timer-fires-after-destroy.md).

## How it showed

It was found by trying to break [branch-timer-fires-after-destroy](branch-timer-fires-after-destroy.md). A shop set a timer at a branch to add 2 seats, merged, and was destroyed. A new shop of that name opened with 10.
After a forced recovery it had 12. The lost batch did not even have to concern the shop.

## Cause

The home knew the old actor's timers by a stand-in: they came while former branches had yet to confirm the `destroy`. A recovery resets that count, since the confirmations may be lost.
And a branch that loses the news after it has confirmed it has its timers back.

## Fix

A timer names the split in which its branch set it, and the home remembers the last split before a `destroy` (`kernel/src/escrow/branch_timers.rs`, `escrow/ending.rs` and `ending.ts`). It drops the timers of that split and of earlier ones.
A branch runs a timer itself only in the split that set it, and only until it hears of a loss. The count still serves for a timer that is set at a branch which has already closed.

To keep the count through a recovery was considered. That would have dropped a successor's timers, and not helped a branch that has lost the news.

## Test

`kernel/lost_timers`, in both languages. The two tests that count a successor's seats were seen to fail without the fix. The third demands that a successor's own timers still fire.

## Cost

A timer that outlives its split runs at the home, even if the actor has split again. Format and protocol: the manners `Timer` and `BranchTimer` have a split's number, and the escrow's status has `ended`.

## Independent check

The fix held for the timers that it covered. It missed [those of a closed branch](timer-of-a-closed-branch.md), and it dropped a successor's own at a branch that had lost its merge.
The same faults also gave a successor [its predecessor's amounts](successor-inherits-lost-changes.md). All three were reproduced and are fixed, and the count of confirmations is gone.
