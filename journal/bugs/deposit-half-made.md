# In Rust, a deposit that failed had added some of its amounts

Reproduction: `kernel/shops::a_deposit_that_fails_adds_nothing_though_its_handler_goes_on`

Who found it is not recorded.

## How it showed

A handler deposited seats and an asset that was full. It was told that the deposit had failed, and went on. The shop had gained the seats.

## Cause

Rust added each amount before it looked at the next, and relied on the handler's failing. TypeScript looked at all of them first.

## Fix

Rust takes back the amounts that it has added when one does not fit.

## Test

That test, in both languages. It was seen to fail without the fix, in Rust.

## Cost

None.

## Independent check

By reading, the amounts are taken back exactly, also if an asset is named twice or had only rights before. But those writes [counted as effects](failed-deposit-stalls.md), which is fixed.
