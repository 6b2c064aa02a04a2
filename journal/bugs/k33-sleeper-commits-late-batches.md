# A leader that was suspended and then restarted committed batches with a late time

**Fixed wherever a clock shows the sleep. That one does is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).** This is K33, which a review found by reading.

## How it showed

Beside a dead replica, a leader slept for a minute, took a call as it woke, and restarted before it had heard its follower. It won again, and committed that batch a minute late.

## Cause

Its readings of the other clocks still looked fresh. It would have let the batch go once it was told, but only in memory.

## Fix

It no longer cuts that batch. When the wall clock leaps ahead of the steady one, a replica counts only readings that answer a message which it has sent since.

## What no fix can reach

If neither of its clocks shows the sleep, the leader cannot tell the moment after it from the moment before. After the restart nobody can tell that batch from one that was confirmed before the sleep, with a follower whose disk is now an old copy.
Only a round trip before every batch would prevent it, and that would double the latency of every hop.
A follower that has not restarted does know that it never had the batch. To use that, the shorter log would have to win the election, which was not tried.

Neither would end the wrong answer. [K120](k120-late-time-looks-like-a-fast-clock.md) proves that the same sleep makes batches late even after a round trip, as soon as the follower has restarted. So the assumption is needed in any design.

## Test

`a_sleeper_that_restarts_has_no_late_batch_to_commit`. `nor_has_one_whose_clocks_both_stood_still` is expected to fail.

## Cost

A leader whose wall clock is set forward cuts no batch for one round trip.
