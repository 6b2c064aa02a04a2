# A Rust step whose only change is a field inside `keep_on_failure` sends its undo

**Fixed in part.** An independent check of [the fix for rows](kept-row-sends-undo.md) found it.

A firm with 30 refused a charge of 100, counted the attempt in a field, and then had 130. The fields are stored together as their step ends, so the SDK cannot see which change was inside the waiver.

**Fix.** `#[actor]` refuses a step that names an undo and assigns to a field inside `keep_on_failure`, and says what to write instead. TypeScript was right already.

**Test.** `only_an_assignment_to_a_field_of_a_step_with_an_undo_is_refused`.

**What remains.** The build does not see a field that is changed by a method, such as `push`, or in a function outside the actor's block.

**A second fix was undone.** It had `#[actor]` show the fields to the SDK before and after each such closure. That [refused correct apps](kept-event-no-longer-builds.md), [dropped a refund after a rebuild](kept-helper-loses-refund.md), and [still missed cases](kept-field-still-sends-undo.md).
