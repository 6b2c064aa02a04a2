# A repair that was copied from the list was not known for the listed call, and paid twice

Reproduction: `repair-by-json-pays-twice`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

After a vouch, an operator made a lost call again, exactly as listed, and what it had passed on was paid twice. With no vouch, an undo that was made by hand stayed listed as failed, and `retry` refunded it again (`undo-by-hand-stays-failed`).

## Cause

The kernel compared the bytes of arguments. An SDK writes a struct's members in the order of their declaration, and a door sorts them. The tests of [repair-repeats-lost-work](repair-repeats-lost-work.md) had handed the kernel the same bytes.

## Fix

A repair is compared with what each listed call becomes as it is printed and sent again. If it is one of them, that call is made, with its own bytes and for its own module.

## Test

`lost_tasks::nor_does_one_who_copies_that_call_as_json` and `remedies::an_undo_that_was_made_by_hand_is_not_made_again_by_a_retry`.
Each of these tests was seen to fail without the fix.

## Cost

The kernel depends on the crate `json`, so a change to its conversions can change a result.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
