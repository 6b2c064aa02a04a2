//! The guest's half of the rule for `#[isolated]` methods.
//!
//! The kernel finds conflicts, but there are two things that it cannot see. Every crank is given the root value, so it
//! does not know whether the handler has read that. And a write that leaves the value as it was is never sent to it.
//!
//! To the kernel a task's own writes are no conflict, so two arms of a join could lose each other's updates. An isolated method
//! therefore cannot write its actor while another of its awaits is open.
//!
//! A transaction is isolated by the kernel alone, but it too says when it first reads its root value.

use std::cell::Cell;

use crank_abi::{Ask, FailureKind};

use crate::call::Message;
use crate::question::{Question, Tag};
use crate::{crank, host, task, transaction};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Overlapping,
    Unread,
    Watching,
}

thread_local! {
    static STAGE: Cell<Stage> = const { Cell::new(Stage::Overlapping) };
    static IS_OVERTAKEN: Cell<bool> = const { Cell::new(false) };
    static OPEN_JOINS: Cell<u32> = const { Cell::new(0) };
}

/// Counts a workflow's join as an open await until its last arm has ended. So whether an arm may write does not depend on the
/// order of the replies.
pub(crate) struct OpenJoin(());

impl OpenJoin {
    pub fn new() -> Self {
        OPEN_JOINS.set(OPEN_JOINS.get() + 1);
        Self(())
    }
}

impl Drop for OpenJoin {
    fn drop(&mut self) {
        OPEN_JOINS.set(OPEN_JOINS.get() - 1);
    }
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
        watch_first_read();
    }
}

/// Has the kernel told before the handler first reads its actor.
#[inline(always)]
pub(crate) fn watch_first_read() {
    STAGE.set(Stage::Unread);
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
    if STAGE.get() == Stage::Unread && !transaction::is_open() && is_for_own_actor(message) {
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

/// The handler is about to write its fields or rows.
#[inline(always)]
pub(crate) fn check_no_open_await() {
    if STAGE.get() != Stage::Overlapping && !transaction::is_open() {
        refuse_if_await_is_open();
    }
}

#[inline(never)]
fn refuse_if_await_is_open() {
    if OPEN_JOINS.get() > 0 || task::expects_reply() {
        let advice = "an `#[isolated]` method cannot write its actor inside a join, or while another of its awaits is open: \
                      have the arms return values and write after the join, or remove the mark to make it a transaction";
        host::fail(FailureKind::Violation, advice);
    }
}

#[inline(never)]
fn watch() {
    STAGE.set(Stage::Watching);
    Question::new(Tag::Watch).tell();
}

#[cold]
#[inline(never)]
fn ask_for_check() {
    host::tell(&Ask::CheckConflict);
}
