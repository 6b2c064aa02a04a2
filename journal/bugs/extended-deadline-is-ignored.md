# A wait ended at a deadline that had been extended

Reproduction: `extended-deadline-is-ignored`

Found by an independent check of the kernel.

## How it showed

A contract's due time was extended while `settle` waited. Its last run read the new time, and was refused at the old one.

## Cause

A wait kept its first deadline, since that may be `now + X`.

## Fix

It does so only if a handler has read the time by then. The end of the day also moves later, and would never come, so the two deadlines alone cannot show an extension.

When such a deadline has come, the root therefore makes one more attempt, on the present state but with the first attempt's time and random values (`txn/extensions.rs`). That ends at the wait. If it asks for a later deadline, only the state can have moved it.

## Tests

`kernel/places::it_lasts_until_a_deadline_that_has_been_extended`, and in `open_endings`, `a_deadline_can_be_extended_for_a_transaction_that_has_read_the_time` and `a_period_counts_from_the_first_attempt_however_often_it_is_extended_on_another_kernel`.

## Cost

One more attempt, up to its wait, for a transaction that is still waiting at its deadline and may have read the time. A recovery's redo makes none, so a transaction that was open at the cut keeps the deadline that it had then.
