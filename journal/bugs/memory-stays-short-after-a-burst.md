# A node went on refusing growth after a burst had ended

**Fixed.** An independent check of the guards found it.

## How it showed

276,000 sleeps took a node to 70% of its memory, and all ended. It then refused every new contract for the 75 s that were watched, until a restart.

## Cause

There were two. Ended tasks stay in memory until the next checkpoint, which a kernel that refuses work never earns. And the allocator gave back only whole huge pages, so one live block kept 2 MiB.

## Fix

While memory is short, a kernel that has done any work to speak of takes a checkpoint every ten seconds. A node that has once been short gives memory back in pieces of 64 KiB.

| Single runs | MiB, half a minute after the last task |
|---|---|
| Neither | 760, and refusing |
| The checkpoints alone | 692, and refusing |
| The small pieces alone | 716, and refusing |
| Both | 426, and serving after 6 s |

An earlier guess was that each thread must collect its own heap. That was not needed.

## Test

`while_memory_is_short_a_little_work_earns_a_checkpoint_but_not_often`, and `a_few_live_blocks_do_not_keep_what_a_burst_has_freed` in the allocator.

## Cost

More checkpoints while memory is short, and fewer huge pages from then until a restart. Neither was timed.
