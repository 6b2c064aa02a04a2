# A message failed only because its rows had to be converted

Reproduction: `migration-fails-a-message`

Found by the review of `72f2b53`.

## How it showed

A scan that ran on rows of the new shape ran out of fuel on the same rows in the old shape, and its message became a dead letter.

## Cause

A page of rows was cut by its size before conversion, so far more was converted than the handler read. And the handler paid for every conversion from its own fuel.

## Fix

A page ends at the same size after conversion (`kernel/src/crank/reader.rs`). Migrations have a budget of their own, four times a crank's, and the batch pays for them.
A delivery that needs more is held back, as when a migration fails, and a client's request is refused with its key unspent.

Rows that a migration shrinks still come in more pages than they would in the new shape. Each further page costs the handler one ask.

## Test

`in_flight::no_message_fails_for_the_fuel_that_its_rows_take_to_convert`. It failed with the fix taken out.

## Cost

Results differ in apps that have migrations. A crank or view that converts can last five times as long as one that does not.

## Independent check

The budget of conversions was read. A start, a view, a timer and a resume that exceed it are all held back, and no fault was found.
