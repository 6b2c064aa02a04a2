# In the manual's example of settlement instructions, one firm without cash stops a whole batch

**Fixed.** An independent check of the manual found it.

In the manual's example of settlement instructions, one firm without cash stops a whole batch. A fully funded instruction between two
other firms neither settles nor expires, and cannot be cancelled. It then settles long after its deadline, once that firm's entries have run out.

Promise: N232; examples/instructions/src/lib.rs, "One that has not settled by its deadline ends as `expired`"; batch.rs, "The first cycle
to end after this is its last". Takes: plain use, with 500 entries of a firm that is short.
Cause: `Batch::net` in examples/instructions/src/batch.rs takes the same first `TRADES_MAX` entries in every cycle, and looks at a
deadline only after it has tried that entry.

**Fix.** A cycle now tries every entry, 500 to a transfer, so each is settled or expired by the first cycle that ends after its deadline.

**Test.** `entries_behind_500_that_are_short_settle_or_expire_in_time`.

**Cost.** Trades are netted only against the others of their 500.

A cycle still tries one transfer for each entry that is short, so it can be long. The reproduction's one run after the fix gave no verdict for that reason:
its control, behind 499 such entries, took 38 s on a busy machine. That of [the same cause](instructions-outlive-deadline.md) no longer shows.
