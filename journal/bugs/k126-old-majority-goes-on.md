# A kernel goes on without confirmed batches, in silence, although the shared store and another kernel both know of them

**Fixed.** Found by an independent check of the core.

## How it showed

A kernel came back on two old copies and an empty disk. It served without 40 confirmed calls, though another kernel and the shared store knew of them, and its next messages were dropped as repeats.

## Cause

A group that had restarted heard only its own members.

## Fix

Its first replicas to join now [ask all nodes and the shared store](../asking-the-cluster.md) how far the kernel had got. If that is beyond every log, the kernel is shut until an operator vouches.
This also stops an old copy from when the kernel had one replica (K127).

## Test

The three tests of `old_disks.rs`, and `a_kernel_shuts_when_word_of_lost_batches_comes_late_and_a_vouch_reopens_it`.

## Cost

Such a group waits up to 3 s for a node that is down, and 10 s for a store that hangs. Proof that is out of reach for so long shuts the kernel later, unless that has used those batch numbers again by then.
