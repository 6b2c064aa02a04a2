# A restore of one kernel never ended

Reproduction: `restore-hangs`

Found by the review of `72f2b53`.

## How it showed

With `--restore`, a node that had one kernel to restore spun for good after a few dozen segments.

## Cause

With one kernel, rayon does the work on the calling thread, which was running a task of tokio's. The store blocks on each operation. Tokio lets a task wait
128 times before it must yield, and from then on answers every wait with "not yet". A task that blocks never yields.

## Fix

The store waits outside that budget (`storage/src/store/object.rs`), so it may be called from any thread, for a folder or a bucket.

## Test

`a_task_of_a_runtime_may_use_the_store_any_number_of_times`, which hung without the fix.

## Cost

None.

## Independent check

A restore could not be stopped: see [restore-ignores-sigterm](restore-ignores-sigterm.md).
