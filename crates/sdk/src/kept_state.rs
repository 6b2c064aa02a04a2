//! The state that a transaction has just read. Most go on to write it, and need not decode it again.
//!
//! Invariant: it is what the root value decodes to, so whatever replaces that must [`forget`] it.

use std::any::Any;
use std::cell::Cell;
use std::mem::ManuallyDrop;

thread_local! {
    static KEPT: Cell<ManuallyDrop<Option<Box<dyn Any>>>> = const { Cell::new(ManuallyDrop::new(None)) };
}

#[inline(always)]
pub fn keep<A: 'static>(state: A) {
    drop(replace(Some(Box::new(state))));
}

#[inline(always)]
pub fn take<A: 'static>() -> Option<A> {
    replace(None)?.downcast().ok().map(|state| *state)
}

#[inline(always)]
pub fn forget() {
    drop(replace(None));
}

#[inline(always)]
fn replace(state: Option<Box<dyn Any>>) -> Option<Box<dyn Any>> {
    ManuallyDrop::into_inner(KEPT.replace(ManuallyDrop::new(state)))
}
