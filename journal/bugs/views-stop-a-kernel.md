# One burst of costly reads stopped a kernel

Reproduction: `views-stop-a-kernel`

Found by the review of `72f2b53`.

## How it showed

A thousand views that each ran out of fuel stopped a kernel for over a minute, long after they had timed out. The token could not be revoked meanwhile.

## Cause

All waiting views went into one run, with no budget and no deadline. Such runs took every thread, also those that the control kernel needed.

## Fix

- A run gives each reader a turn of fuel, and puts off the views that do not fit (`node/src/views.rs`). Readers take turns.
- A reader whose view went far beyond its turn rests for as long as that took, by its fuel.
- A try says how long its door waits for it. A view that was put off beyond that is dropped.
- A full queue of reads has room in reserve for everybody but the reader that filled it.
- The control kernel has a thread to itself (`server/src/runtime/runs.rs`).

A reader is a principal. For a branch's view, and in a cluster without tokens, it is the actor that is read.

A rest for all of a node's kernels was considered. It would stretch the pass over a large split actor beyond its lease.

## Test

`node/views`: `calls_and_other_readers_do_not_wait_for_a_burst_of_costly_views`, `views_are_not_run_once_nobody_waits_for_them` and
`a_full_queue_of_reads_refuses_only_whoever_filled_it`. Each failed with its rule switched off. The control kernel's thread has no test of its own.

## Cost

One reader's views of over 10 ms get half of a kernel's time at most. One more thread. Peer protocol: `Forward` has `wait`.

A view is not interrupted, so a batch can wait for one view's fuel, about 100 ms, and longer where more kernels run such views than there are threads.

## Independent check

The fix was read, and the reproduction says gone.
