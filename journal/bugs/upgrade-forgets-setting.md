# In TypeScript, an upgrade forgot a setting that equalled the first value

Reproduction: `upgrade-forgets-setting`

Found by the review of `72f2b53`.

## How it showed

A client set its limit to 0, which was the first value. After an upgrade, its limit was 1,000.

## Cause

That of [first-value-forgotten](first-value-forgotten.md).

## Fix

The same: any method that is neither static nor a view stores a new actor.

## Test

`first_values::a_new_typescript_actor_is_stored_as_it_began_and_that_needs_no_undo`, and `deliveries::a_new_actor_is_stored_by_any_method_but_a_view`.
Both were seen to fail without the fix. The second used to require that `clock.now` stores nothing, which was this bug. It now requires that of a view.

## Cost

An actor that a method has only read now takes room.

## Independent check

See [first-value-forgotten](first-value-forgotten.md#independent-check). The changed test is [as strict](../replaced-tests-first-fixes.md#new-actors-the-end-of-events-and-the-guides-planted-bug).
