# Under `ulimit -d`, the allocator's reserve left no room for threads

**Fixed.** The set-up of `no-memory-for-a-stack-halts-for-good` showed it, and so did an independent check of the core. A node that used 70 MiB exited with "os error 11" under a limit of about 1 GiB.

- **The cause.** mimalloc reserves 1 GiB at a time, which that limit counts in full.
- **The fix.** It begins with steps of 256 MiB. Above a limit of 850 MiB, a node so refuses growth before one step can take all that is left.
- **The test.** `a_node_serves_under_a_limit_that_is_just_over_a_gigabyte`.
