//! Tells the kernel which changes have an undo.
//!
//! A *step* is one loan of the actor's state: a method with `self`, a constructor, or the closure of a `with`. The kernel
//! must know where a step ends only if a crank has several that write, so the usual crank says nothing.

use std::cell::Cell;
use std::mem::ManuallyDrop;

use crate::call::Message;
use crate::question::{Question, Tag};
use crate::root;

thread_local! {
    /// Whether the kernel's current step has a write.
    static IS_STEP_USED: Cell<bool> = const { Cell::new(false) };
    /// The undos that the step under way has named.
    static NAMED: Cell<ManuallyDrop<Vec<Message>>> = const { Cell::new(ManuallyDrop::new(Vec::new())) };
}

/// The bound of the forms of undo that were removed. Nothing implements it, so a use of one fails to build with this advice.
#[diagnostic::on_unimplemented(
    message = "`ctx.undo` and `undo_with` have been replaced by `undo_by`",
    label = "whoever makes a change now registers its undo",
    note = "for fields and rows, write `ctx.undo_by(ctx.me().refund(amount))` inside the `&mut self` method or the `ctx.with` closure that changes them",
    note = "for a call to another actor, write nothing here: have that actor's method register its undo, which is sent if this handler fails",
    note = "for the escrow, use `apply_undoable` or `commit_undoable`; for a request to the outside, `fetch(..).undo_by(..)`",
    note = "a one-way message, a timer or an event has no undo: await a call instead, or wrap it in `ctx.keep_on_failure(|| ..)`"
)]
pub trait RemovedUndo {}

/// Notes a write to the actor's fields or rows.
#[inline(always)]
pub fn note_write() {
    IS_STEP_USED.set(true);
}

#[inline(always)]
pub fn begin_step() {
    if IS_STEP_USED.get() {
        IS_STEP_USED.set(false);
        Question::new(Tag::Step).tell();
    }
}

/// Registers the step's undos, if its fields differ or it has written a row. The kernel drops them if only rows were written,
/// and those outside `keep_on_failure` are as the step found them.
#[inline(always)]
pub fn end_step() {
    let named = NAMED.take();
    if !named.is_empty() {
        tell_if_used(ManuallyDrop::into_inner(named));
    }
}

#[inline(never)]
fn tell_if_used(named: Vec<Message>) {
    if IS_STEP_USED.get() {
        named.into_iter().for_each(|undo| undo.tell(Tag::UndoIfChanged));
    }
}

/// The next crank begins with a new step.
pub fn end_crank() {
    IS_STEP_USED.set(false);
}

/// Names an undo of the step under way.
pub fn register(undo: Message) {
    assert!(
        root::is_lent(),
        "`undo_by` belongs with its change: inside a method that has `&mut self`, a constructor, \
         or the closure of `ctx.with`"
    );
    let mut named = NAMED.take();
    named.push(undo);
    NAMED.set(named);
}

/// Makes changes that need no undo, or that register one for themselves alone.
#[inline(always)]
pub fn waive<R>(change: impl FnOnce() -> R) -> R {
    waive_if(true, change)
}

#[inline(always)]
pub fn waive_if<R>(is_waived: bool, change: impl FnOnce() -> R) -> R {
    if is_waived {
        tell_waiver(true);
    }
    let result = change();
    if is_waived {
        tell_waiver(false);
    }
    result
}

fn tell_waiver(begins: bool) {
    let mut question = Question::new(Tag::Waive);
    question.flag(begins);
    question.tell();
}
