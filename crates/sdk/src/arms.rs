//! Isolates the arms of a join from each other, in an `#[isolated]` method.
//!
//! The kernel sees one task, whose own writes are no conflict. But two of its arms can each read, wait and write, and the second
//! would then overwrite the first. Any combinator may run the arms, so they are told apart by their waits: a read belongs to the
//! next wait that begins, and to the code that runs when that wait ends. Such code may not write if code with another read has
//! changed the actor since.

use std::cell::Cell;

use crank_abi::FailureKind;

use crate::host;

/// When an arm last read its actor, counted in the task's reads and writes. The default is never.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u32);

const NEVER: Moment = Moment(0);

#[derive(Clone, Copy)]
struct Arms {
    now: Moment,
    /// A read that no wait has taken yet.
    fresh: Moment,
    /// What the running arm had read before its wait.
    running: Moment,
    /// The same, until it reads again. Its further waits take this.
    inherited: Moment,
    /// The last change by an arm that had read before its wait, and that read.
    changed: (Moment, Moment),
}

thread_local! {
    static ARMS: Cell<Arms> = const {
        Cell::new(Arms { now: NEVER, fresh: NEVER, running: NEVER, inherited: NEVER, changed: (NEVER, NEVER) })
    };
}

/// Does nothing in a task that has made no isolated read.
#[inline(always)]
fn update<R: Default>(change: fn(&mut Arms) -> R) -> R {
    if ARMS.get().now == NEVER { R::default() } else { apply(change) }
}

#[cold]
#[inline(never)]
fn apply<R>(change: impl FnOnce(&mut Arms) -> R) -> R {
    let mut arms = ARMS.get();
    let result = change(&mut arms);
    ARMS.set(arms);
    result
}

impl Arms {
    fn read(&mut self) {
        self.now = Moment(self.now.0.saturating_add(1));
        (self.fresh, self.inherited) = (self.now, NEVER);
    }
}

pub fn note_read() {
    apply(Arms::read);
}

/// Gives the read that belongs to a wait.
#[inline(always)]
pub fn begin_wait() -> Moment {
    update(|arms| std::mem::take(&mut arms.fresh).max(arms.inherited))
}

#[inline(always)]
pub fn end_wait(read: Moment) {
    if read != NEVER {
        apply(|arms| (arms.running, arms.inherited) = (read, read));
    }
}

/// Ends the crank if the running arm may not write.
#[inline(always)]
pub fn check_write() {
    update(|&mut Arms { running, changed: (at, by), .. }| {
        if running != NEVER && at > running && by != running {
            host::fail(
                FailureKind::Conflict,
                "conflict: two arms of a join in this isolated method each read the actor, waited and \
                 wrote it; await them in turn, or read before the join",
            );
        }
    });
}

#[inline(always)]
pub fn note_write() {
    update(|arms| {
        arms.read();
        if arms.running != NEVER {
            arms.changed = (arms.now, arms.running);
        }
    });
}

#[inline(always)]
pub fn end_crank() {
    update(|arms| (arms.fresh, arms.running, arms.inherited) = (NEVER, NEVER, NEVER));
}
