# The end of an export that lay exactly at an upgrade failed as a receipt

**Fixed.** An independent check of the operator's tools suspected it from the code.

- **How it showed.** `crank replay --receipts` called a true receipt false, if it named the end of an export that `crank upgrade` had just converted.
- **The cause.** The last batch of format 5 has two hashes: its own, and that from after the conversion. Every receipt of that batch went to the old program, which knows only the first.
- **The fix.** A receipt with the second is checked by converting again. Where no old program is at hand, as in `crank snapshot --check`, an earlier receipt is an error that says which command to use.
- **The test.** `the_end_of_an_export_is_a_receipt_even_if_it_lies_at_the_upgrade`. Without the fix, the replay said that the receipt had another hash.
- **The cost.** One conversion for each such receipt.
