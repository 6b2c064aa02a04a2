# Each deploy left memory behind

A node that took one small TypeScript app again and again grew by 16 MiB a deploy, with no end, although its cache of modules is bounded.

## What was found

The machine code stays at about eleven modules. The heap grows, and about half of it is pages of zeros, scattered over the allocator's arenas. That fits the compiler's threads, which are new for each module and each begin somewhere else.

| Tried, one run each on a busy machine | MiB a deploy |
|---|---|
| No huge page is mapped ahead for a thread that is under ten seconds old, and the cache keeps 16 MiB of idle code instead of 48. This was kept | 7 to 13 |
| That, with `MIMALLOC_ARENA_PURGE_MIN_SIZE=64` | 1, over 36 deploys |
| That size only for one collection after each compilation | 6 |
| That size for a minute after each deploy has begun | 13 over the first 24, but in another run 1 from the 12th to the 48th |

So the last may end the growth, but at 400 MiB where the variable stayed under 270. It was taken out, as those runs do not settle that. The variable splits huge pages, and its cost was not measured.

Compiler threads that outlive a module were tried too, and taken out. In one run of 64 deploys each, side by side, they held 378 MiB after 40, against 696. But both then moved between 500 and 700, and rested at 474 and 435. So the growth may level off by itself. One collection in small pieces after each compilation did not help those threads either.

## The causes, and their fix

| Cause | Fix |
|---|---|
| The compiler's small blocks were scattered over the node's heap | A child process compiles, and hands the code back through a pipe |
| Each module had 64 MiB of zeros to compare with, which the allocator may have to write | The pristine memory ends with the module's data, and counts towards the cache's bound |
| A thread freed its instances of forgotten modules only when it next made one. So each of 36 threads could keep a module | Whichever thread makes an instance frees those of all |

One node took the TypeScript Tidewater again and again, in one run each. Before, a release build had 243 MiB after the first deploy, and 504 after the 20th. With the first two fixes, a development build went from 139 to 363 in 18 deploys,
and had ten modules in memory. With all three it went from 142 to 264 in 11, and then stayed between 259 and 302 up to the 36th.

At first the child wrote to the cache on disk, and only a deploy started it. So a node that had no usable cache, or got a module only from its log, still compiled by itself (L61).
The sandbox now hands every miss to the child. A node compiles in its own heap only if the child fails.

**Tests.** `a_thread_that_is_idle_does_not_keep_a_module_that_is_forgotten` and `a_module_that_no_cache_has_is_compiled_by_the_delegate_unless_that_fails`, in `sandbox/src/sandbox.rs`. None measures a node's memory.
