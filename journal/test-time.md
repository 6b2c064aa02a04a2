# The time that the tests take

## The problem

`cargo xtask test` took 33 minutes on 32 cores at `c45a34cd`. It now takes 23 with most dependencies and the apps already built, so an estimated 27 to 30 from nothing.
The aim is 20, and **it is missed**. All figures here are single runs on a shared machine, most of them beside other builds.

## What was tried

| Change | Result |
|---|---|
| Clippy, the tests' build, the apps and the installs run side by side | Kept. Not timed by itself |
| The apps are built in four folders, and not one after another | Kept. With the machine busy both times, they took about 9 minutes in place of 15 |
| A test does not ask Cargo again for an app that was just built | Kept. Each test process took a turn at one lock for that. Not timed by itself |
| Tests without real nodes run beside those with them, at the lowest priority | Kept. The machine is then full from start to end, so the tests are bound by CPU |
| Ten clusters at once, and 32 other tests | Undone. The host took back a third of the cores, and a request for history ran out of time |
| Cranelift and its register allocator without their assertions | Undone, since [that checks less](replaced-tests.md#a-successor-a-deadline-and-a-faster-test-run). All tests took 20 minutes after the build both with and without it, though the run with it shared the machine for a while |

## What remains

In two samples of the whole machine, `perf` found 62% and 65% of the CPU on the threads that compile modules. Every node of every test compiles Tidewater again at each start, for about 6 s of CPU.
So does every test of the kernel, since each is a process. The sandbox's optimiser adds to that.

No arrangement of the tests removes this work. Two things could, and neither has been tried:

- A cache of machine code. It would also make [a restart](restarts-and-builds.md#why-a-restart-takes-seconds-of-cpu) quick. It must not lie in the data folder, and the trial of a new module must not use it.
- Smaller modules. Tidewater has 1.6 MB, and even the counter has 0.55 MB.
