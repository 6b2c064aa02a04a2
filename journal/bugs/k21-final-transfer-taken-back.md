# A transfer is taken back after `point_of_no_return`

**Fixed.** An independent check of the rules for money found it.

K21. A handler passes `point_of_no_return`, makes a transfer, and fails in the crank that hears of it. The request is `stalled`, yet the transfer is taken back.

Promise: N26 (docs/guide/sdk.md: it "drops its undos, including later ones"). docs/guide/transfers.md has a qualifier. Takes: plain use.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. A final task keeps the undo of a change that no committed crank has heard of.

**Fix.** Under rules 3 a task that is past its point of no return sends no undo of a transfer, whether or not its handler has heard of that. A `point_of_no_return` in the failing crank itself is taken back with that crank, like all else that it did.

**Test.** `a_transfer_after_the_point_of_no_return_stands_though_the_crank_that_hears_of_it_fails`.
