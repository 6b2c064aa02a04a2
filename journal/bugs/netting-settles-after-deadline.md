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

The reproduction's control, behind 499 entries that are short, then still took 38 s on a busy machine. A cycle left out one entry for each refusal, so it made 499 transfers in turn, of up to 1,000 legs each.
That is still so. The test above has the same entries, and demands the same endings.
To ask the firm for its balance, and leave out all that it cannot afford at once, was tried. That cannot work, since only a client may read an escrow's total.
