# The time that the tests take

## The problem

`cargo xtask test` took 33 minutes on 32 cores at `c45a34cd`. Before [the last changes below](#compiling-modules) it took 23 with most dependencies and the apps already built, so an estimated 27 to 30 from nothing.
The aim is 20. With those changes it took 16.6 minutes, with the dependencies already built and eight other builds beside it. That run had failures, and one test that hung was ended after 99 s. On a quiet machine with everything built, it takes 9.
All figures here are single runs on a shared machine, most of them beside other builds.

## What was tried

| Change | Result |
|---|---|
| Clippy, the tests' build, the apps and the installs run side by side | Kept. Not timed by itself |
| The apps are built in four folders, and not one after another | Kept. With the machine busy both times, they took about 9 minutes in place of 15 |
| A test does not ask Cargo again for an app that was just built | Kept. Each test process took a turn at one lock for that. Not timed by itself |
| Tests without real nodes run beside those with them, at the lowest priority | Kept. The machine is then full from start to end, so the tests are bound by CPU |
| Ten clusters at once, and 32 other tests | Undone. The host took back a third of the cores, and a request for history ran out of time |
| Cranelift and its register allocator without their assertions | Undone, since [that checks less](replaced-tests.md#a-successor-a-deadline-and-a-faster-test-run). All tests took 20 minutes after the build both with and without it, though the run with it shared the machine for a while |

## Compiling modules

In two samples of the whole machine, `perf` found 62% and 65% of the CPU on the threads that compile modules. Every node of every test compiled Tidewater again at each start, for about 6 s of CPU.
So did every test of the kernel, since each is a process. No arrangement of the tests could remove that work.

| Change | Result |
|---|---|
| [A cache of machine code](code-cache.md) | Each program of tests compiles a module once. The trial of a new module still compiles at every deploy |
| Apps are described when they are built | The kernel's slowest test, in `lost_batches`, took over 360 s, two thirds of it in guests that described themselves at each restore. It now takes about 9 s |
| The apps start before the console, and the other builds give way to them | An app builds on one core, six to a folder, and had to share that core with two builds of 32 jobs each. From nothing, beside other builds, the apps were then done after 322 s, the tests' build after 354 and Clippy after 405 |
| The tests do not wait for Clippy | Not timed. It would have saved 51 s in that run |
| The tutorial and the testing guide start before the other clusters | Not timed. They build projects from nothing, and by their names came last |

A quicker start also showed a race in one test: a first deploy can now end before its kernel has logged its first placement.
