//! Tells a step's own changes to the fields from those that it keeps on failure.
//!
//! The fields are lent out, so the SDK cannot look at them until the step ends. So `#[actor]` has them shown before and after each
//! `keep_on_failure` that names the state. Any other must be [unable to change them](Keepable).

use std::cell::RefCell;
use std::panic::UnwindSafe;

use crate::Actor;

/// A closure that holds no `&mut`.
#[diagnostic::on_unimplemented(
    message = "this closure could change the actor's fields unseen, and that change would not be kept",
    label = "it holds a `&mut` or a cell",
    note = "inside the `#[actor]` block, name the state in the closure, without `move`: `ctx.keep_on_failure(|| self.tries += 1)`",
    note = "elsewhere, keep a whole step: `ctx.keep_on_failure(|| ctx.with(..))`",
    note = "if it changes no field but a map, wrap it in `std::panic::AssertUnwindSafe`"
)]
pub trait Keepable {}

#[diagnostic::do_not_recommend]
impl<T: UnwindSafe> Keepable for T {}

/// What the step under way has kept.
struct Step {
    /// The fields before its first kept change, and after its last.
    around: Option<(Vec<u8>, Vec<u8>)>,
    /// Whether it has made a change of its own between those.
    has_own_change: bool,
    is_keeping: bool,
}

const NEW_STEP: Step = Step { around: None, has_own_change: false, is_keeping: false };

thread_local! {
    static STEP: RefCell<Step> = const { RefCell::new(NEW_STEP) };
}

/// The fields as a `keep_on_failure` begins, unless it uses only maps or is inside another.
pub struct FieldsBefore(Option<Vec<u8>>);

impl FieldsBefore {
    /// `used` are the fields that its closure names, if its text shows that.
    pub fn of<A: Actor>(state: &A, used: Option<&[&str]>) -> Self {
        let uses_fields = used.is_none_or(|all| all.iter().any(|it| !A::MAP_NAMES.contains(it)));
        let begins =
            uses_fields && !STEP.with_borrow_mut(|it| std::mem::replace(&mut it.is_keeping, true));
        Self(begins.then(|| A::CODEC.encode(state).bytes().into()))
    }
}

/// The result of its closure.
pub struct Kept<R>(pub(crate) FieldsBefore, pub(crate) R);

impl<R> Kept<R> {
    /// Notes what the closure has changed.
    pub fn end<A: Actor>(self, state: &A) -> R {
        let Self(FieldsBefore(Some(before)), result) = self else { return self.1 };
        let after = A::CODEC.encode(state).bytes().to_vec();
        STEP.with_borrow_mut(|step| {
            step.is_keeping = false;
            if before != after {
                step.has_own_change |= step.around.as_ref().is_some_and(|it| it.1 != before);
                step.around = Some((step.around.take().map_or(before, |it| it.0), after));
            }
        });
        result
    }
}

/// A change that names an undo is not kept, wherever it is made.
pub fn note_undo() {
    STEP.with_borrow_mut(|step| step.has_own_change |= step.is_keeping);
}

/// Ends a step. If it has kept a change, this says whether it has made one of its own too.
#[inline]
pub fn end_step(was_at_first: impl FnOnce(&[u8]) -> bool, now: &[u8]) -> Option<bool> {
    let Step { around, has_own_change, .. } = STEP.replace(NEW_STEP);
    around.map(|(first, last)| has_own_change || !was_at_first(&first) || last != now)
}
