# A Rust step whose only change is a field inside `keep_on_failure` sends its undo

**Fixed.** An independent check of [the fix for rows](kept-row-sends-undo.md) found it.

A firm with 30 refused a charge of 100, counted the attempt in a field, and then had 130. The fields are stored together as their step ends, so the SDK cannot see which change was inside the waiver.

**Fix.** Such a step is [refused](../kept-fields.md), with advice. `#[actor]` refuses a plain assignment at the build. Any other way to change a field fails at the call, by the type of the closure. Apps must be built again.

**Tests.** `a_rust_step_with_an_undo_is_refused_if_it_may_have_kept_a_field` tries methods, functions, nesting, cells and atomics. Without the fix its purse of 30 had 130.
`one_that_keeps_only_events_and_rows_is_undone_exactly` guards the other side.

**An earlier fix was undone.** It had `#[actor]` show the fields to the SDK before and after each such closure. That [refused correct apps](kept-event-no-longer-builds.md), [dropped a refund after a rebuild](kept-helper-loses-refund.md), and [still missed cases](kept-field-still-sends-undo.md).
