# After a vouch, a new trade took the reply of a lost one

Reproduction: `task-numbers-reused-after-vouch`

Found by the review of `72f2b53`.

## How it showed

On a kernel that had used more than 2^30 task numbers, a trade that began after a reopening got the number of a lost task. The reply to that task settled it without shares.

## Cause

A reopening raised the last number to `era << 30`. That does nothing on a kernel that is past the mark. Eras count seconds, so the first vouch of a real cluster is far ahead. But a later one
by a node whose clock is behind moves on by one era only.

## Fix

A reopening adds 2^30 to the last number for each era that it moves on, so the kernel's age no longer matters. Two pasts of different eras stay apart, even if each has forgotten the other.

A fixed leap was considered and dropped: two reopenings from the same surviving disk would then give out the same numbers.

It still takes for granted that the lost batches used fewer than 2^30 numbers for each era in between. To break that, two days of batches at Tidewater's peak must be lost, and the vouching
node's clock must show a time before the previous vouch.

## Test

`kernel`, `lost_batches::a_reply_to_a_lost_task_decides_no_new_trade_however_old_the_kernel_is`. It is the reproduction, and failed without the fix.

## Cost

Task, timer and incident numbers after a reopening differ from before, so results changed.

## Independent check

The code was read. The greatest era leaves three quarters of the numbers unused, and nothing was found. Nothing new was run.
