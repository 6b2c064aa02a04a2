# An old task that passes a row to a view pauses its actor

**Fixed.** An independent check of apps that follow the earlier manual found it. [The fix for K2](k2-copy-drops-new-field.md) had caused it.

**How it showed.** New code set an optional field in a row. An old task passed that row to a view, and its vat was paused. After a rollback, `has(sponsor)` and then `set("bob", { cash: 0 })` got 503 if the sponsor's cash was 0.

**Cause.** Every message counted as a place for a copy. TypeScript's `has` was the same ask as `get`, so the kernel took the row to have been seen.

**Fix.** A view's argument is no copy, since a view stores nothing. If the view returns the row, its caller still cannot store it.
`has` writes the number of its ask in two bytes (`crank_abi::HAS`). Earlier hosts take that for a `get`, and this one notes no row for a method.

**Test.** `a_row_that_was_only_asked_about_or_shown_to_a_view_is_not_copied`.

**Cost.** `has` takes a little more fuel. It is still a read in a module that an earlier SDK built, where it is the same bytes as `get`. A value that happens to equal a row that was read still counts as a copy, and so does one for a method that would not store it.
The changelog and the guide to upgrades give the step for those.
