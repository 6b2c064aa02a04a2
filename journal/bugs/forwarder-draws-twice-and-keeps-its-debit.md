# A method with no mark that forwards to a workflow draws its random values twice

**Open.** An independent check of [the fix for forwards](../forwards-with-no-mark.md) found it. A router that chose fairly between a workflow and a transaction gave 27 to 73. If its second run forwards to a transaction that refuses, its change stays, as all such changes did before that fix.

- **The cause.** The run as a workflow's first step has the batch's time and seed, and not the first run's.
- **A way to fix it.** Hand those on in `prepare_next_run`.
