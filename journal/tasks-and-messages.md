# Less work for each delivery: tasks, messages and queues

**Aims:** a kernel about 1.6 times as fast, and twice the rate for one hot actor and for replay.
**Reached:** the changes here take 6 to 8% off a delivery. With [the rows](finding-rows.md) and [the guest](guest-side.md), a warm kernel is 1.2 times as fast
for five deliveries and 1.1 times for nine, and a hot actor and replay are each about 1.2 times as fast. **All three aims are missed.**

All figures are ratios from a shared and very busy machine. Those of `bench-kernel` are paired: the rivals ran on one core at the same time, with the same
guest, and each figure is one such pair. Pairs repeat to about 2%, so a smaller difference means little.

## What was kept

CPU time as a share of that before this work. The last two rows also hold two small changes to memory and prefetching that were made meanwhile.

| Up to and including | `small` | `streams` | `streams`, nine deliveries | `flood` |
|---|---|---|---|---|
| Steps 1 to 3 | 0.93, 0.91 | 0.94, 0.93 | 0.95, 0.94 | 0.95, 0.97 |
| Steps 4 to 6 | 0.92, 0.91 | 0.92, 0.94 | 0.94, 0.93 | 0.95, 0.95 |
| Step 7 | 0.92, 0.93 | 0.92, 0.94 | 0.92, 0.94 | 0.91, 0.94 |

`node`, with 100,000 contracts and batches of 3 ms, ends at 0.95 and 0.94. The steps within a row were not measured one by one.

1. **An image is checksummed twice, not four times.** The sandbox and the kernel each had a checksum of their own. A waiting task also keeps its actor's name,
   so that a reply need not check and decode the first message again. Together they add about 35 bytes to a task in a checkpoint.
2. **The run queue searches less.** A vat's only lane has no entry in the table of lanes. Newcomers nearly always come last, so they join a plain line, and only the others a heap.
   The order of deliveries is the same as before.
3. **A crank's effects stay where they are.** They were moved out of the batch and back twice in every crank.
4. **So does a task.** It was taken out of its allocation, passed by value through four functions, and put into a new one. Against the row before, steps 4 to 6 gave 0.95 to 0.99
   on settlements in one series, and about nothing in the one above.
5. **A transcript is padded to four chunks**, and names a crank's actor once. BLAKE3 hashes four chunks side by side in about the time of one, and the remainder one by one. Its share
   of `streams` fell from 5.3% to 3.2%. Padding alone gave 0.98 there and 0.99 in `node`; padding to eight chunks was no better. A transcript takes up to 4 KiB more while it waits at the gate.
6. **Marks are gathered into bits by a multiplication**, with no branch for each word. That code's share fell from 2.3% to 1.9%.
7. **A long lane lies in chunks, and a run queue of up to 20,000 messages is tracked only at a checkpoint.** Such a checkpoint stops the kernel for longer, by an estimated half a millisecond. That was not measured.

Replay also no longer sorts the records of a checkpoint that it only wants the root of.

## What was not

The first three were quick experiments, and were never committed.

| Tried | Share of the time without it | |
|---|---|---|
| Images of whole lines, with no search for the words that differ | 0.98 to 1.00 | Images would be larger in every checkpoint |
| The same, and no checksum at all | 0.97 to 0.99 | This is all that keeping raw lines within a batch could gain, before paying for a second form of image |
| A hot actor's writes simply dropped, which gives wrong answers | 0.82, 0.81 in `flood` | This is the most that the kernel could gain by not storing an actor between messages |
| Copying short names without `memcpy` | 0.96 to 1.00 | About 1% on average, for unsafe code in the encoder |
| A stream window of 16,384 messages, for the hot actor | 275,000 and 315,000 a second, against 322,000 and 311,000 | The window is not the limit |

Only reasoned about, from the profile:

- *A live instance for a task that resumes within its batch.* Comparing, writing, checking and restoring images are about 5% of `streams` together. Each waiting task would need
  an instance of its own, and fuel, the limit on an image's size and the dead part of the stack would all need rules that give the same result whether or not it was kept.
- *Messages that borrow from their batch.* Making, checking and counting all stored bytes is 1.4%, and the allocator 2.5% for all its users. A task keeps its first message, and the chain needs each message's checksum in any case.
- *Delivering a reply at once.* All of a batch's tasks and messages fit the second-level cache, and it would change who waits for whom.
- *Letting the cranks' steps enter the chain by a 128-bit checksum.* That is under 2% now, and an auditor is told that the chain covers writes in full.

## The hot actor and replay

Against the build from before this work, the rows' and the guest's:

| | Before | After | |
|---|---|---|---|
| `hot-actor`, thousands a second | 257, 229 | 280, 320 | Alternating runs |
| `replay --count 3000000 --rate 40000`, thousands of deliveries a second of CPU | 131, 125 | 161, 145 | Side by side, on four threads each |

A notice takes about 2 us in a warm kernel, of which the guest has 30%. In a cluster the rate is 300,000 a second while the sender still sends, and 350,000 after that. The sender's outbox meanwhile
goes into its checkpoints, a record for each message.

That history is short, and two fifths of its deliveries open a contract. So roots take about 13% of its replay, fresh pages 6%, and decompressing 2%. Every
segment's root is checked, and the newest checkpoint is restored once more to prove that it loads. Nothing outside the kernel is large enough to give a factor of two.

## Wrong guesses

- **That saving tasks was the largest cost.** It is a twentieth.
- **That the hot actor is limited by storing it.** That is a fifth.

## What stands in the way

The profile of `streams` by source file: the guest has 26%, `memmove` and `memcmp` 6%, the actors' store about 11%, encoding and decoding 7%, images 4%, BLAKE3 3%, and no other file over 2.5%.
Apart from hashing, hardly a line has over 0.5%. What is left is many small calls and moves, which suits a build guided by profiles better than work by hand.
