# A node goes on refusing growth after a burst has ended

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/memory-stays-short-after-a-burst.py) is expected to fail.

A burst of short sleeps takes a node to 70% of its memory, and further ones are rightly refused. All of them then end, and nothing is stored.
The node still refuses every new contract with 429 "short of memory", idle or busy, for the 75 s that were watched. A restart frees three quarters of its memory.

Promise: N215 (a node refuses requests that grow the state "until there is room"), and crates/kernel/src/crank/admit/memory.rs (the end of tasks
"is what frees memory").
Takes: Tidewater, a limit on memory, and one burst of handlers that wait. No fault. The control is a burst of as many that do not wait for long.
Cause, in part: `Changes::remove` (crates/kernel/src/checkpoint/changes.rs) keeps each ended task that a checkpoint held until the next checkpoint, and
`Keeper::is_due` (crates/node/src/replica/keeper.rs) asks for none for lack of memory. But four more checkpoints of each kernel freed only about 110 MiB
of 733, and the refusals went on. The rest was not traced. It may be the allocator's, since crates/server/src/memory.rs goes by the resident size.

## What was tried

A leader ordered a checkpoint every ten seconds while memory was short, and the allocator counted its live bytes. Those fell from 430 to 148 MiB after the burst, but the resident size stayed at 661 MiB, and so did the refusals.
So the rest is free memory that the allocator keeps. The next thing to try is to have each thread collect its own heap while memory is short.
