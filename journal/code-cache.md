# A cache of machine code

**The problem.** Compiling modules was [97% of a restart's CPU](restarts-and-builds.md#why-a-restart-takes-seconds-of-cpu) and [over 60% of the tests'](test-time.md).
Machine code cannot be checked, so a stale or planted entry would be a wrong answer or worse. The least that a start can cost is reading the code, which is 5.4 MB for Tidewater.

## Options

Only the last was built, so the others are arguments.

| Option | Verdict |
|---|---|
| wasmtime's own cache | It is not used by `precompile_module`, which we call so that the compiler's memory is freed. It is keyed by the rewritten module, so every start would still rewrite. And it does its own I/O inside a pure crate |
| In the data folder | Whoever can write to a backup could then run native code |
| Keyed by the rewritten module and the engine's version | Entries would survive a rebuild. But a version number is not a build: the tests' compiler has assertions that a release's lacks |
| **Keyed by the module, the settings, the processor and the hash of the program's file** | Nothing has to be remembered when code changes, and a hit skips the rewriting too. The price is one compilation after each upgrade, and one for each program of tests |

## Figures

One node with four kernels and Tidewater deployed, in a release build, on eight cores of a busy machine. Three starts each way, in turn.

| | Until `/readyz` | CPU |
|---|---|---|
| The cache deleted | 1.25, 1.36, 1.53 s | 3.3, 3.6, 4.1 s |
| With it | 0.19, 0.31, 0.17 s | 0.15, 0.17, 0.14 s |

## What was not obvious

- **A plain lock would let a paused node stop all others on its machine.** So the holder touches the file as it compiles, and the others wait only while it does. A fixed limit would be too short on a busy machine, or too long after a pause.
- **No write needs to be atomic.** The checksum is keyed by the entry's name, so a torn or renamed file is a miss. The entry can then be its own lock, and there are no temporary files to clean up.
- **A service's user often has no home.** The folder for temporary files is the second choice. That is safe because the folder and each file are checked after they are opened, and reached through no link.

The trial of a new module neither reads nor fills the cache. So a deploy still compiles twice on the node that takes it.
