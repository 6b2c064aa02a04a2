# A redo refused a request at a paused vat

- **Found by** an independent check of the design.
- **It showed** when a transaction was saved, and a party was paused while it waited.
- **Cause.** An undecided transaction was redone last, and passed the door a second time.
- **Fix.** A redone request is admitted with no check, and waits as it did.
- **Test.** `redo_steps::a_transaction_that_waits_at_a_paused_vat_goes_on_waiting` in `kernel/tests/kernel`.
- **Cost.** None.
