# In Rust, a deposit that failed made its handler's later failure a stall

Reproduction: none but its test. It was left by [deposit-half-made](deposit-half-made.md).

Found by an independent check of [deposit-half-made](deposit-half-made.md).

## How it showed

A handler deposited seats and an asset that was full, went on, slept and failed. Nothing had changed. In TypeScript the request ended as `failed`, but in Rust as `stalled`.

## Cause

Rust wrote each account and then put it back. The kernel counts any write as an effect.

## Fix

Every write but the last is declared to be bookkeeping, as are those that take them back. So a deposit has an effect exactly if it succeeds.

To look at all the amounts first, as TypeScript does, was tried. It needs a map for assets that are named twice, and a firm with 20,000 symbols then ran out of fuel.

## Test

`shops::nor_does_it_make_a_later_failure_of_that_handler_a_stall`, in both languages. It was seen to fail without the fix.

## Cost

A deposit of several assets makes two more asks in both languages, since they must make the same ones.

## Independent check

Both libraries were read for a failure at each place, for an asset that is named twice and for an account that passes through zero. The amounts and the effect are right in each.
But the writes that are taken back still counted in one place, and [that made money](failed-deposit-sends-an-undo.md).
