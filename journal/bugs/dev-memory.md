# An idle node kept the compiler's threads and their memory

Reproduction: `dev-memory`

Found by the review of `72f2b53`.

## How it showed

After one deploy, each idle node held 480 MiB, so `crank dev --nodes 320` exhausted 128 GiB.

## Cause

The compiler had a pool with a thread for each core, for the life of the process. Each thread kept the memory that it had used.

It followed that a replica with many cores compiled far more functions at once than the two threads of the module's trial, and could take much more memory than the trial allowed. That was found by reading, and not measured.

## Fix

Each compilation has four threads, which end with it. The trial has the same four. The reproduction now finds 177 MiB and 14 threads in a node.

## Test

`sandbox`, `cache::tests::few_threads_compile_a_module_and_they_end_with_it`. It fails with a pool as large as the machine.

## Cost

On a machine with many cores, a module takes longer to compile, at a deploy and at each start.

## Independent check

The code was read, and nothing was found. Nothing new was run.

## It came back

With a module that was a tenth larger, the reproduction found 239 MiB in a node. The threads had ended and freed their memory, but mimalloc returns free memory to the system only while more is being freed,
which an idle node does not do. The node's memory thread now has it do so every second (`allocator/src/fresh.rs`), and the reproduction finds 184 MiB.

`a_process_that_falls_idle_gives_back_what_it_has_freed` in `allocator/tests/idle.rs` was seen to fail without that. It costs one wake-up a second. Nobody else has tried to break this.

## It came back again

With Tidewater's module grown from 1.38 to 1.55 MB, the reproduction found 211 MiB in a node, and 26 MiB in one with no app. The engine keeps its compiler's working memory for as long as it lives,
so part of every compilation was never freed. Each module is now compiled by an engine of its own, which then ends, and the lasting engine takes the result (`sandbox/src/imports.rs`). The reproduction now finds 120 MiB.

`the_compilers_working_memory_is_not_kept` in `sandbox/tests/kept.rs` was seen to fail without that, with 9 MB kept for one function. It costs one more copy of the compiled code while a module loads, and one `unsafe` call.

An independent check saw that test fail in its final form when the lasting engine compiles (76 MB against 67 MB), and pass 50 times of 50 on a very busy machine. It counts the bytes that are asked for, so no allocator changes its result.
By reading, the `unsafe` call is given only what an engine with the same settings has just made, and fuel and limits are in the rewritten module, which is unchanged.
