# In TypeScript, a write was lost inside an object that its author had frozen

Reproduction: none but its test.

Found by an independent check of [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

## How it showed

A handler put `Object.freeze({ names })` in a field, waited, and pushed on `names`. It was answered 200, and the name was not stored. The guide says that such a write throws.

## Cause

The state's objects are frozen as a task starts to wait. That stopped at any object which was frozen already, so as not to go round a cycle. But `Object.freeze` freezes only the top.

## Fix

It looks into frozen objects too, and remembers those.

## Test

`stale::a_write_into_an_old_object_fails_though_its_author_froze_the_top_of_it`, with a cycle. It was seen to fail without the fix.

## Cost

None for state that has no frozen or shared object.

## Independent check

A member that the object inherits, as from `Object.create`, was stored but not frozen, so a write to it was lost. And an object with a `Uint8Array` beside its stored members failed the handler at its await, since bytes cannot
be frozen. Both are fixed, and `stale::all_that_is_stored_is_frozen_and_what_is_not_does_no_harm` was seen to fail for both. What lies [behind a getter](ts-change-behind-a-getter.md) is compared instead.
