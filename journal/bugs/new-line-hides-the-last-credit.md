# A funded change failed as late, though no credit had come

- **Found by** an independent check of the waiting rules, with no fault.
- **It showed** as "the escrow cannot tell", for a change that came between two waits of its transaction, of which the second was for the same asset.
- **Cause.** That wait began the asset's line after the change's deadline, and a line's beginning counted as a credit.
- **Fix.** A new line takes the time of the latest credit from the account.
- **What is left.** An actor that has ever split, since a merge brings credits with no date, and an asset with no credit since format 7.
- **Test.** `a_place_that_is_taken_after_a_deadline_does_not_hide_that_nothing_has_come_since`. The same at a split firm is expected to fail.
