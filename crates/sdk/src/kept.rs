//! Refuses a step that has an undo, and may have changed a field inside `keep_on_failure`.
//!
//! While a step has the state, nobody else may look at it. So the SDK sees only that the fields differ at the step's end. If that is
//! a kept change, to send the undo would make money. If it is the step's own, to drop the undo would lose some.
//!
//! A closure's type shows whether it can change anything that it has borrowed. One that can puts its step in doubt, and such a
//! step fails if it has both an undo and other fields than it found. `#[actor]` clears two usual kinds of closure: one that has
//! [only maps](LentField) to change, and one that has the whole state, which can then be [compared](Watch).

use std::cell::Cell;
use std::iter::FusedIterator;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, UnwindSafe};

use serde::{Serialize, Serializer};

use crate::encoding::Encoded;
use crate::{Actor, Map, root, undo};

/// A step that has named no undo makes no further comparison once it has compared so much, lest it run out of fuel.
const WATCHED_BYTES_MAX: usize = 1 << 20;

/// What the kept closures of a step may have changed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
enum Reach {
    Nothing,
    /// Atomics and locks, which change behind any reference.
    Shared,
    Anything,
}

thread_local! {
    static REACH: Cell<Reach> = const { Cell::new(Reach::Nothing) };
    /// Whether one of the step's kept closures is running. Those inside it can reach no more than it can.
    static IS_KEEPING: Cell<bool> = const { Cell::new(false) };
    /// Whether an atomic or a lock has been encoded.
    static HAS_SHARED: Cell<bool> = const { Cell::new(false) };
    static WATCHED_BYTES: Cell<usize> = const { Cell::new(0) };
    /// Where the lent state is. It only tells that from other values of its type, and is never followed.
    static STATE_ADDRESS: Cell<usize> = const { Cell::new(0) };
}

#[inline(always)]
pub fn begin_step<A>(state: &A) {
    STATE_ADDRESS.set(std::ptr::from_ref(state).addr());
    REACH.set(Reach::Nothing);
    WATCHED_BYTES.set(0);
}

/// Makes changes that stay if the request fails.
pub fn keep<R, F: FnOnce() -> R>(change: F) -> R {
    let is_outermost = root::is_lent() && !IS_KEEPING.replace(true);
    let result = undo::waive(change);
    if is_outermost {
        IS_KEEPING.set(false);
        Reach::of::<F>().note();
    }
    result
}

/// Hears that the step under way has changed its fields.
#[inline(always)]
pub fn check_change() {
    if REACH.get() != Reach::Nothing {
        refuse_doubt();
    }
}

#[cold]
fn refuse_doubt() {
    assert!(
        !(undo::is_named() && (REACH.get() == Reach::Anything || HAS_SHARED.get())),
        "a step that has an undo cannot keep a field, and its `keep_on_failure` may have changed one. Keep it in a row, or in \
         a step of its own: `ctx.keep_on_failure(|| ctx.with(..))`. If the undo is for every change to the fields, wrap the \
         closure in `std::panic::AssertUnwindSafe`"
    );
}

/// How `#[data]` and `#[state]` encode a field that has an atomic or a lock.
pub fn write_shared<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    HAS_SHARED.set(true);
    value.serialize(to)
}

impl Reach {
    /// A closure is [`UnwindSafe`] unless it holds a `&mut`, or a reference to a cell. Generic code cannot ask for a trait, but
    /// `fuse` does nothing to an iterator that says it is fused. Were that to change, every closure would be in doubt.
    fn of<F>() -> Self {
        let mut probe = Probe::<F> { has_ended: false, closure: PhantomData }.fuse();
        match probe.next().or(probe.next()) {
            _ if size_of::<F>() == 0 => Self::Nothing,
            Some(()) => Self::Shared,
            None => Self::Anything,
        }
    }

    fn note(self) {
        REACH.set(REACH.get().max(self));
    }
}

/// An iterator that goes on after its end.
struct Probe<F> {
    has_ended: bool,
    closure: PhantomData<F>,
}

impl<F> Iterator for Probe<F> {
    type Item = ();

    fn next(&mut self) -> Option<()> {
        std::mem::replace(&mut self.has_ended, true).then_some(())
    }
}

impl<F: UnwindSafe> FusedIterator for Probe<F> {}

/// A field that a kept closure inserts into or removes from. It raises no doubt if it is a map, since the kernel sees those rows.
pub struct LentField<'a, T>(pub &'a mut T);

impl<K, V, N> UnwindSafe for LentField<'_, Map<K, V, N>> {}

impl<'a, T> LentField<'a, T> {
    /// The field. This takes `self`, so that the closure holds the whole of it.
    pub fn into_inner(self) -> &'a mut T {
        self.0
    }
}

/// Compares the state before and after a kept closure of type `F`, which has borrowed all of it.
pub struct Watch<A, F> {
    before: Option<Encoded<A>>,
    closure: PhantomData<F>,
}

impl<A: Actor, F> Watch<A, F> {
    /// Precedes the closure's making.
    pub fn begin(state: &A) -> Self {
        let compares = Reach::of::<F>() == Reach::Anything
            && root::is_lent()
            && std::ptr::from_ref(state).addr() == STATE_ADDRESS.get()
            && (WATCHED_BYTES.get() < WATCHED_BYTES_MAX || undo::is_named());
        Self { before: compares.then(|| root::encode(state)), closure: PhantomData }
    }

    /// Runs it. What is left to compare no longer has the closure's borrows in its type.
    pub fn run<R>(self, change: F) -> (R, Watch<A, ()>)
    where
        F: FnOnce() -> R,
    {
        if self.before.is_none() {
            Reach::of::<F>().note();
        }
        (change(), Watch { before: self.before, closure: PhantomData })
    }

    /// Follows it.
    pub fn end(self, state: &A) {
        let Some(before) = self.before else { return };
        WATCHED_BYTES.set(WATCHED_BYTES.get() + before.bytes().len());
        if before.bytes() != root::encode(state).bytes() {
            Reach::Anything.note();
        }
    }
}

/// A closure that has a [`Watch`] of its own.
pub fn watched<R, F: FnOnce() -> R>(change: F) -> AssertUnwindSafe<F> {
    AssertUnwindSafe(change)
}

#[test]
fn the_type_of_a_closure_shows_what_it_can_change() {
    fn reach<R, F: FnOnce() -> R>(_: F) -> Reach {
        Reach::of::<F>()
    }
    let (mut list, cell) = (vec![1], Cell::new(0));
    assert_eq!(reach(|| 1), Reach::Nothing);
    assert_eq!(reach(|| list.len()), Reach::Shared);
    assert_eq!(reach(|| list.push(2)), Reach::Anything);
    assert_eq!(reach(|| cell.set(1)), Reach::Anything);
    let lent = LentField(&mut list);
    assert_eq!(reach(|| lent.into_inner().remove(0)), Reach::Anything);
    assert_eq!(Reach::of::<(crate::Call<()>, &Map<u8, u8, ()>, &crate::Error)>(), Reach::Shared);
}
