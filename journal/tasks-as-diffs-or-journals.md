# Waiting tasks: memory diffs, or journals

## The problem

A handler that awaits must survive a checkpoint, and resume alike on every replica. It can be kept as the words of guest memory that
differ from the pristine image, or as a journal of what it was told, to be run again from the start at each resume. Journals are what
Temporal and Restate use. They are smaller, can be read, and need not be tied to one build's memory layout. A prototype had found them
cheaper too for a settlement (7 us against 9.4), and a settlement is what we are measured by. So both were built in the product.

## What was built

Diffs are what `crates/sandbox/src/image.rs` does. Journals are commit **e43166d**, which the next commit, 52cca68, removes.

The journal was given every advantage that we could think of. It holds each crank's time as a difference, the root value only where
that has changed, the reply, and only those answers that say something. It does not repeat the first message, which the task has
anyway. Earlier cranks run in the same instance with no reset between them. The SDK is told that they have run before, so it neither
encodes their effects nor calls the host for them. No image is made or restored, and the allocator no longer zeroes what it frees.

## The figures

All from `bench-kernel`. Fuel and bytes are exact. Instructions are counted by Cachegrind over the whole process, driver and sealing
included, as the difference between runs of 2,700 and 16,200 settlements. Times are CPU time on a busy machine, the median and range of
alternating runs. They were taken a few commits earlier than the rest, in the calmest series; later ones agreed in direction but
spread by half or more.

| A settlement, which waits four times | Diffs | Journals | |
|---|---|---|---|
| Instructions, 64 kernels (`node`) | 368,000 | 446,000 | +21% |
| Fuel a delivery, likewise | 23,750 | 32,820 | +38% |
| us, one warm kernel (`small`, 7 runs) | 38.8 (38.4 to 39.9) | 52.7 (50.9 to 57.6) | +36% |
| Bytes in a checkpoint at its first wait, with its hold and messages | 811 | 496 | -39% |
| Bytes on streams | 610 | 610 | tasks never travel, and are not logged |

| A task of so many calls in a row (`long-task`, 3 runs) | Diffs, us | Journals, us | Diffs, B | Journals, B |
|---|---|---|---|---|
| 2 | 12 | 14 | 553 | 313 |
| 10 | 49 | 79 | 572 | 428 |
| 50 | 233 | 838 | 574 | 937 |
| 500 | 2,320 | 59,500 | 580 | 7,781 |

The times include the callee's cranks. The bytes are what the last wait adds to a checkpoint.

A flood of 500,000 notices is one task that yields 2,000 times. Under journals it cost 50 to 59 us to send a notice, against 0.5 to 0.7,
and its longest batch took 30 to 70 ms, against 1 to 6. Everyone else on the kernel waits for that batch. One of the kernel's 61 tests
failed for this reason: the sender became too slow to build up the queue that a test of fairness needs.

## What we chose

Diffs. They were faster at every length, and their cost does not depend on a task's past. Journals are smaller only up to some twenty
waits, and the 315 B matter little: at 135,000 settlements a second and 50 ms each, they come to 2 MB for each copy of the whole cluster.

The price is that a task is tied to the module that began it, so an upgrade must keep the old module until its tasks end. A journal
would survive a rebuild, but not a change to the order of a handler's asks, so an upgrade would have needed that rule anyway. That was
reasoned, not tried.

## Wrong guesses

- **That journals win on short tasks.** They lost even at two calls. A settlement's five cranks on the contract become fifteen, and the
  first, which decodes the trade and the terms and writes four messages, runs five times.
- **That the square only matters for odd programs.** Our own flood drill is an ordinary loop. Replay has to be charged as fuel, or a
  crank's time has no bound, so a long enough loop would end by running out of it. Authors would have to restart their tasks by hand.

## Not built

A journal with a cached image, so that only a restored kernel replays. It would pay for both on every crank, to save bytes that do not
matter, and a kernel that replays would have to be charged the same fuel as one that does not.
