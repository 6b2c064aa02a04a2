# The sandbox's share of a settlement

**The problem.** Of a settlement's 218,000 instructions, 69,000 were the guest's and 29,000 the sandbox's own. A task with many calls also paid for its whole image at every reply.

**Method.** Instructions and cache misses are cachegrind's, for `bench-kernel small` with the SDK of `98b8e31a`: the difference between 1,000 and 3,000 settlements. The sandbox's own count includes wasmtime's, but not `memcpy` or checksums.
TypeScript is callgrind's count for the six small deliveries of its benchmark, with the host in a development build. Times are the best of three runs of `benches/costs.rs`, with the system's allocator, on a busy machine where runs differ by half.

## The limit in guest code

Each part of the instrumentation was switched off by itself, with the switches of the commit "Try leaving out each part of the instrumentation". Instructions:

| | A Rust settlement's guest code | A TypeScript delivery |
|---|---|---|
| As it was | 69,200 | 673,000 |
| No count of loads | 69,800 | 679,000 |
| No depth | 67,600 | 639,000 |
| No fuel | 59,600 | 534,000 |
| Neither | 57,700 | |
| No pins | | 662,000 |
| Copies of constant length without their test for a long one | 69,200 | 673,000 |
| **The meter's constants added, and not subtracted** | **68,700** | **664,000** |

So a Rust guest with no fuel or depth at all would save a twentieth of a settlement. What counts is the guest's own code.

**A wrong guess** was that small memories should not count their loads. That saves no instruction, since [one subtraction pays both accounts](the-optimiser.md#loads). It did save misses of the data cache, 510 down to 135, because Cranelift reads
a subtracted 64-bit constant from a pool. It puts an added one in the code, which gives 210 with no new rule, for 70 more misses of the instruction cache.

Depth could be left out in functions that cannot recurse. But anything that can panic makes an indirect call, and so may recurse as far as a simple analysis can tell. That was not built.

## What each change gained

| Change | By itself |
|---|---|
| Marks become a set of bits that outlives a run, so that a task can keep its instance | With an image at every wait it costs 1,600 instructions more. A resumed run that dirties ten cards takes 65 ns in place of 770 |
| AVX2 for comparing lines and gathering marks, and no `Vec::push` in images | The sandbox's own 31,000 instructions fall to 21,200 |
| `ask_into` | Five asks take 138 ns in place of 149, and 500 less fuel |
| No pin for a local that is dead | The guest's 69,200 fall to 68,100. Pins are then 2.6% of the instructions of `tidewater-nine` |

| A run that | Before, ns | After |
|---|---|---|
| Does nothing | 78 | 54 |
| Does nothing, in 16 MiB | 670 | 470 |
| Dirties ten scattered cards | 280 | 126 |
| Resumes from an image, dirties them and waits | 770 | 520 |
| The same, on its own instance | | 65 |
| Resumes from an image of 1 MiB | 1,010,000 | 294,000 |
| The same, on its own instance | | 82 |

At `861b692b` the kernel keeps local callers live, and the SDK asks less. The sandbox's own share is then 8,100 of 112,000 instructions, and the guest's 25,500.
What is left is about 1,100 for each of five runs, and 2,300 for all host calls.

The compiler's own vectorising was tried first. It took 35 instructions for a line's mask and 71 for 64 marks.

## Who decides that a task stays live

The first design let the sandbox decide, with exactly the same fuel either way. That needs a flat price for an image, so only small tasks could stay live. But the large ones gain most: a task with 10,000 calls would still have paid
for its image 10,000 times. So the kernel decides, from the log alone, and the fuel that a run *reports* includes an image only if one was restored. The guest cannot tell:

- Its own meter never pays for an image.
- Its dead stack is wiped when it waits, as an image would have left it out.
- It fails in the same run for holding too much. Where the cheap bound on its image is over the limit, the image is written at once.

Writing an image needs no price. Every card in it was paid for when it was marked or restored.
