# In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then

**Open.** An independent check of earlier leads found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/leads/instructions-outlive-deadline.py) is expected to fail.

In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then.

Promise: the example's own: "One that has not settled by its deadline ends as `expired`", and "The first cycle to end after this is its last".
Takes: plain use: 500 earlier entries of its batch that lack funds. The control has 3.
Cause: examples/instructions/src/batch.rs, `net`, looks only at the first TRADES_MAX entries, and checks the deadline only of those that it leaves out.
