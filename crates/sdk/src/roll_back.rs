//! Who has asked for a handler to be rolled back, and whether its answer can still be true.
//!
//! The host can drop only all that a handler has done. That is what a method means by its own `ctx.roll_back`. But a function
//! that it runs may mean only its own part, and the method may go on as if the rest stood. So a helper's roll-back counts only
//! if the method answers with that very value, and calls nothing in between. Any other fails the handler.

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;

use crank_abi::FailureKind;
use serde::Serialize;

use crate::encoding::encode;
use crate::{Answer, Error, host};

/// The CBOR of `()` and of `None`, which any method might answer with.
const NOTHING: [u8; 1] = [0xf6];

#[derive(Clone, Copy)]
enum Asker {
    Nobody,
    /// A method, by its path, in its own body.
    Method(&'static str),
    /// Any other code. Its value is in [`VALUE`].
    Helper,
}

thread_local! {
    static ASKER: Cell<Asker> = const { Cell::new(Asker::Nobody) };
    // With nothing to drop this is a plain static.
    static VALUE: RefCell<ManuallyDrop<Vec<u8>>> = const { RefCell::new(ManuallyDrop::new(Vec::new())) };
}

/// What a helper can roll back with: a method's result, or that inside a `Result` or an [`Answer`]. `Form` only keeps those apart.
#[diagnostic::on_unimplemented(
    message = "a method cannot answer with a `{Self}`",
    note = "give `roll_back` the value that the method answers with"
)]
pub trait Declined<Form> {
    /// What the caller would be told, encoded.
    fn told(&self) -> Option<Vec<u8>>;
}

impl<T: Serialize> Declined<()> for T {
    fn told(&self) -> Option<Vec<u8>> {
        Some(encode(self))
    }
}

impl<T: Declined<Form>, Form> Declined<(Error, Form)> for Result<T, Error> {
    fn told(&self) -> Option<Vec<u8>> {
        self.as_ref().ok()?.told()
    }
}

impl<T: Serialize> Declined<Answer<()>> for Answer<T> {
    fn told(&self) -> Option<Vec<u8>> {
        if let Self::Value(value) = self { value.told() } else { None }
    }
}

pub(crate) fn ask_as_method(path: &'static str) {
    ask(Asker::Method(path));
}

pub(crate) fn ask_as_helper(value: Option<Vec<u8>>) {
    ask(Asker::Helper);
    VALUE.with_borrow_mut(|kept| **kept = value.unwrap_or_default());
}

fn ask(asker: Asker) {
    if crate::task::is_spawned() {
        let advice = "a workflow cannot roll back, since each of its cranks commits by itself: \
                      move this work into a transaction, and call that";
        host::fail(FailureKind::Violation, advice);
    }
    ASKER.set(asker);
}

#[inline(always)]
pub(crate) fn is_asked() -> bool {
    !matches!(ASKER.get(), Asker::Nobody)
}

/// The handler is about to make a call.
#[inline(always)]
pub(crate) fn check_call() {
    if matches!(ASKER.get(), Asker::Helper) {
        refuse_helper();
    }
}

/// The method at this path is about to answer, and be rolled back.
#[inline(never)]
pub(crate) fn check_answer(path: &str, answer: &impl Serialize) {
    let is_answer = |value: &[u8]| value != NOTHING && value == encode(answer);
    match ASKER.get() {
        Asker::Method(asker) if asker != path => refuse_inlining(asker),
        Asker::Helper if !VALUE.with_borrow(|value| is_answer(value)) => refuse_helper(),
        _ => {}
    }
}

#[cold]
#[inline(never)]
fn refuse_inlining(path: &str) -> ! {
    let method = path.rsplit(':').next().unwrap_or(path);
    let advice = format!(
        "`{method}` has rolled back, which as a plain function it cannot do by itself: call it, as `ctx.me().{method}(..).await`"
    );
    host::fail(FailureKind::Violation, advice)
}

#[cold]
#[inline(never)]
fn refuse_helper() -> ! {
    let advice = "a helper's `ctx.roll_back(value)` drops all that the method has done, so the method must answer with that value at once, \
                  and it cannot be `()` or `None`: to drop only the helper's part, make it a method, and call it through `ctx.me()`";
    host::fail(FailureKind::Violation, advice)
}
