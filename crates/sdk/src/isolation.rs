//! The guest's half of the rule for `#[isolated]` methods.
//!
//! The kernel finds conflicts, but there are two things that it cannot see. Every crank is given the root value, so it
//! does not know whether the handler has read that. And a write that leaves the value as it was is never sent to it.

use std::cell::Cell;

use crank_abi::Ask;

use crate::call::Message;
use crate::{crank, host};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Overlapping,
    Unread,
    Watching,
}

thread_local! {
    static STAGE: Cell<Stage> = const { Cell::new(Stage::Overlapping) };
    static IS_OVERTAKEN: Cell<bool> = const { Cell::new(false) };
}

/// Hears from a delivery's entry whether the task is overtaken, under its own watch or its caller's.
#[inline(always)]
pub(crate) fn begin_crank(entry: &[u8]) {
    IS_OVERTAKEN.set(entry.last() == Some(&1));
}

/// Isolates the rest of the task. It is the first statement of an `#[isolated]` method, so that the mark also holds
/// where another method calls that one as a plain function.
pub fn isolate() {
    if STAGE.get() == Stage::Overlapping {
        STAGE.set(Stage::Unread);
    }
}

/// The handler is about to read its actor.
#[inline(always)]
pub fn note_read() {
    if STAGE.get() == Stage::Unread {
        watch();
    }
}

/// Reads the actor, in a way that does not count unless [`note_read`] follows.
pub(crate) fn peek<R>(look: impl FnOnce() -> R) -> R {
    let stage = STAGE.replace(Stage::Overlapping);
    let seen = look();
    STAGE.set(stage);
    seen
}

/// The handler is about to make a call. One to its own actor is a read, since the reply may tell of the state.
#[inline(always)]
pub(crate) fn note_call(message: &Message) {
    if STAGE.get() == Stage::Unread && is_for_own_actor(message) {
        watch();
    }
}

/// The handler is about to change something. This ends the crank if that is a conflict.
#[inline(always)]
pub fn check_conflict() {
    if IS_OVERTAKEN.get() {
        ask_for_check();
    }
}

#[cold]
#[inline(never)]
fn is_for_own_actor(message: &Message) -> bool {
    let to = message.envelope().to;
    crank::with(|crank| crank.is_running(to))
}

#[inline(always)]
pub(crate) fn is_isolated() -> bool {
    STAGE.get() != Stage::Overlapping
}

#[cold]
#[inline(never)]
fn watch() {
    STAGE.set(Stage::Watching);
    host::tell(&Ask::Watch);
}

#[cold]
#[inline(never)]
fn ask_for_check() {
    host::tell(&Ask::CheckConflict);
}
