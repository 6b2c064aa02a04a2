# A transfer is taken back after `point_of_no_return`

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k21-final-transfer-taken-back.py) is expected to fail.

K21. A handler passes `point_of_no_return`, makes a transfer, and fails in the crank that hears of it. The request is `stalled`, yet the transfer is taken back.

Promise: N26 (docs/guide/sdk.md: it "drops its undos, including later ones"). docs/guide/transfers.md has a qualifier. Takes: plain use.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. A final task keeps the undo of a change that no committed crank has heard of.
