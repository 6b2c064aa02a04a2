# Optimised guests whose fuel still bounds their time

**The problem.** [One fix](bugs/slow-instructions-outlast-fuel.md) turned the compiler's optimiser off, and made every straight run of instructions update a second account for its loads.
Together they added about 44,000 instructions to a settlement's 222,000. The bug must stay fixed, and no fuel or hash may depend on a clock or on what is cached.

## What the optimiser moves

Cranelift computes a pure value where it is used, and not where the guest paid for it. Reading its placement pass showed four ways to get unpaid work. Each is now a test in `sandbox/tests/sandbox/slow.rs`
that takes a few seconds, and that had not ended after 90 s with its remedy taken out.

| Way | Remedy |
|---|---|
| Code in a loop's untaken branch is lifted out of the loop | Cranelift's flag `enable_licm` is off. wasmtime does the same for its own fuel |
| A long chain of arithmetic is computed again at each use | The chain's result is *pinned*: stored, and loaded back through an address that the optimiser cannot know |
| Thousands of small values are computed before a branch that would carry them, though it is never taken | The limit is on the sum of all values that leave a straight run, and not on each |
| The low half of a chain is rebuilt as a second chain, through stores and loads | A load inherits the weight of the last store. This is also why a store alone is no pin |

`pins.rs` pins the heaviest values until the rest weigh at most 64 instructions. So a straight run does at most that much unpaid work. Pins cost no fuel.

| Not built | Why |
|---|---|
| Watch the clock, and run an overlong crank again unoptimised | It needs a clock in the sandbox, a second compilation, and a record of every answer to replay. Its merit is that it assumes nothing about the optimiser |
| Run only a crank's first million units optimised | Many short cranks are slowed by the same factor as one long one |
| Leave a module unoptimised if it would need pins | Tidewater needs 5,900 and QuickJS 2,000 |

## Loads

The plan was to count loads only in large memories. But a small memory can grow in the middle of a run, so that needs two compilations and a second run. It would also do nothing for TypeScript, whose memory is large.
Instead the count of loads now lives in the upper half of the word that holds the fuel. The subtraction that was there anyway pays both, at any size of memory, and every price is as it was.
A run can now have at most 2^31 units. The largest, a split actor's view, has 2,000,000,000.

## Figures

Instructions of guest code, by callgrind. The settlement is `bench-kernel small`, whose fuel and hash were the same in every row. TypeScript is the mean of the eight deliveries of its benchmark, of which two are large.
Time is the kernel's CPU time for a settlement: the median ratio over 250 alternating turns on one core of a busy machine, in two processes each. The host was a development build, so a release build should gain a larger share.

| | A settlement | Time | A TypeScript delivery |
|---|---|---|---|
| Before | 106,600 | 1 | 4,880,000 |
| Loads in the fuel's word, alone | 83,000 | 0.91, 0.92 | 3,735,000 |
| The optimiser with pins, alone | 74,100 | 0.85, 0.84 | 3,569,000 |
| **Both** | **65,000** | **0.84, 0.83** | **3,071,000** |
| The optimiser alone, unbounded | 72,400 | | 3,412,000 |
| The same without lifting from loops | 72,600 | | 3,421,000 |
| The same with pins at a limit of 128; of 32 | 73,200; 76,000 | | 3,603,000; 3,642,000 |

These were taken before arithmetic on floats was always pinned. Starting `bench-kernel`, which is mostly compiling Tidewater, took 6.8 s of CPU both before and after.

With the optimiser on, the new count of loads saves 9,100 instructions, where not counting at all saved 9,600 in an earlier trial. But it saves only about 1% of the time, which is within the noise. Cranelift reads the 64-bit constants
from a pool, and simulated misses of the first data cache rose from 2,200 to 3,100 a settlement. An engine that put them in the code would remove that.

Pins cost 2% of a Rust guest's instructions and 4% of QuickJS's. Many are probably of dead locals, which an analysis of liveness would spare. It was not built.

## What the worst guest now gets

Seconds of CPU for one crank's 500,000,000 units:

| A loop that | Unoptimised | Optimised |
|---|---|---|
| Is empty | 0.5 | 0.6 |
| Pays for products of denormal floats | 1.8 | 1.8 |
| Stores a value of weight 64 | 0.3 | 4.0 |
| Has one such value, or 21 small ones, on an untaken branch | 0.2 | 3.2; 2.0 |
| Uses a chain of 9,600 operations in 300 branches | 0.2 | 0.2 |
| Stores four products of denormal floats | 0.3 | 0.2 |

A chase of pointers through 64 MiB, at up to 20 s, is still the worst known case.

**A wrong guess.** Arithmetic on floats first weighed 16, like its price in fuel. The last row then took 32 s, since that price is itself several times too low and the two factors multiply. Such a result is now always pinned if it leaves its run.

The bound rests on how this version of Cranelift places values, so read that pass again when wasmtime is upgraded. A mistake there costs time, and never changes a result: 10,000 generated modules ran alike with and without the optimiser.
