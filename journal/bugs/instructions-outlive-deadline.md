# In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then

**Fixed.** An independent check of earlier leads found it.

In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then.

Promise: the example's own: "One that has not settled by its deadline ends as `expired`", and "The first cycle to end after this is its last".
Takes: plain use: 500 earlier entries of its batch that lack funds. The control has 3.
Cause: examples/instructions/src/batch.rs, `net`, looks only at the first TRADES_MAX entries, and checks the deadline only of those that it leaves out.

**Fix.** A cycle now tries every entry, 500 to a transfer, so each is settled or expired by the first cycle that ends after its deadline.

**Test.** `entries_behind_500_that_are_short_settle_or_expire_in_time`.

**Cost.** Trades are netted only against the others of their 500.
