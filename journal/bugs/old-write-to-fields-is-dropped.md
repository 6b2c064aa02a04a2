# Old code's write to a field was dropped if it equalled what that code was shown

**Fixed.** An independent check of apps found it.

## How it showed

Version 2 showed a trial to old code as `enabled: false`. After a rollback, `disable` got 200, and the trial stayed. `merge` was never asked.

## Cause

An SDK stores nothing if the fields have the bytes that it was given.

## Fix

Before old code runs, the kernel works out whether writing back what it shows would change or lose anything (`crank/old_writes/ambiguous.rs`). If so, it gives the fields a longer encoding, which any SDK then stores again, also one that is deployed already.
TypeScript sees assignments to the actor's fields, so those go to `merge`. Rust cannot see an assignment, and neither can TypeScript inside an object. Such a crank is refused, since to merge would [turn 537 cents into 500](../old-code-and-new-rows.md#an-independent-check) for a method that assigned nothing.
A method that takes `&self`, or whose text uses only maps, goes on. So does all code if the migration only adds fields and has no `merge`, or if its `merge` returns `stored` for what `down` shows.

## Test

`old_writes::an_assignment_of_the_value_that_was_shown_is_merged_or_refused`, in both languages. It also requires the old behaviour under rules 2.

## Independent check

It found the write still dropped for a state with a flattened field, and under the `merge` of a migration that only adds fields. Both are now judged like any other. It also found a TypeScript task held back that only read an array. The kernel now says when no object is ambiguous, and the test reads one.

## Cost

It needs rules 3. Old code pays for one more `merge` or `up` in each crank on newer fields. A TypeScript module from an earlier SDK is refused on such fields even if it only reads them in a method.
