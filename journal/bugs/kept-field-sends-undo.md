# A Rust step whose only change is a field inside `keep_on_failure` sends its undo

**Fixed in part.** An independent check of [the fix for rows](kept-row-sends-undo.md) found it.

A firm with 30 refused a charge of 100, counted the attempt in a field, and then had 130. The fields are stored together as their step ends, so the SDK cannot see which change was inside the waiver.

**Fix.** `#[actor]` has the fields shown to the SDK before and after each `keep_on_failure` whose closure names the state (`sdk/src/kept.rs`). The step's undo is then registered exactly if it has changed something else.
Where the macro cannot see the state, as in a function outside its block, the closure must hold no `&mut`, or it does not build. TypeScript was right already.

A first fix refused assignments at the build, and missed `push` and helpers. To read the fields behind the step's back would be undefined behaviour.

**Tests.** `a_field_that_is_kept_neither_gets_an_undo_sent_nor_hides_a_charge`, and `hidden_kept_field` among the SDK's mistakes.

**Cost.** The fields are encoded twice for each such closure, unless it names only maps. Outside the actor's block, a harmless closure with a `&mut` needs `AssertUnwindSafe`.

**What remains.** [Three variants](kept-field-still-sends-undo.md). The fix also [refuses some correct apps](kept-event-no-longer-builds.md).
