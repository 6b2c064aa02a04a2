//! Keeps the arms of a join from losing each other's updates, in an `#[isolated]` method.
//!
//! The kernel sees one task, whose own writes are no conflict. So the SDK has a rule of its own. An arm may not *overwrite* a field
//! or a row that it has read, and that another arm has written since. To overwrite is to write without having looked since the
//! last wait, as `cash = old + 100` does and `cash += 100` does not.
//!
//! The SDK sees each use of a row. The fields are lent out together, so `#[actor]` has each `ctx.with` closure [say](uses_fields)
//! which it uses. One that does not say is taken to overwrite all of them.

use std::cell::{Cell, RefCell};

use crank_abi::FailureKind;

use crate::{WriteKey, host, isolation, key};

/// A join remembers no more of an arm's reads, and of all its arms' writes, so that it does not grow with every row.
const READS_MAX: usize = 256;
const WRITES_MAX: usize = 1024;

/// A hash for a row, and one bit for a field. Two that collide may only have a needless conflict.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Fields(u64),
    Row { map: u64, key: u64 },
    Rows { map: u64 },
}

const ALL_FIELDS: Place = Place::Fields(u64::MAX);

#[derive(Default)]
struct Arm {
    reads: Vec<Place>,
    /// What others have written of those.
    stale: Vec<Place>,
    /// The task's count of writes when the arm last ran.
    seen: u64,
}

struct Joins {
    /// The arm that runs, after those that it is part of.
    running: Vec<Arm>,
    /// The stale rows that it has read since its last wait.
    fresh: Vec<Place>,
    /// Each with the count of writes at its last one.
    written: Vec<(Place, u64)>,
    writes: u64,
    /// The fields that the closure under way uses, and those that it overwrites.
    loan: (Place, Place),
}

thread_local! {
    static IS_IN_ARM: Cell<bool> = const { Cell::new(false) };
    static JOINS: RefCell<Joins> = const {
        let loan = (ALL_FIELDS, ALL_FIELDS);
        RefCell::new(Joins { running: Vec::new(), fresh: Vec::new(), written: Vec::new(), writes: 0, loan })
    };
}

impl Place {
    fn row(map: &str, key: &(impl WriteKey + ?Sized)) -> Self {
        Self::Row { map: hash(map.as_bytes()), key: hash(&key::encode(key)) }
    }

    fn covers(self, other: Self) -> bool {
        match (self, other) {
            (Self::Fields(these), Self::Fields(those)) => these & those != 0,
            (Self::Rows { map }, Self::Row { map: its, .. }) => map == its,
            _ => self == other,
        }
    }
}

impl Joins {
    fn enter(&mut self, mut arm: Arm) {
        let written = if arm.reads.is_empty() { &[] } else { &self.written[..] };
        for &(place, _) in written.iter().filter(|it| it.1 > arm.seen) {
            if arm.reads.iter().any(|it| it.covers(place)) && !arm.stale.contains(&place) {
                arm.stale.push(place);
            }
        }
        self.fresh.clear();
        self.running.push(arm);
        IS_IN_ARM.set(true);
    }

    fn leave(&mut self) -> Arm {
        IS_IN_ARM.set(self.running.len() > 1);
        Arm { seen: self.writes, ..self.running.pop().unwrap_or_default() }
    }

    fn read(&mut self, place: Place) {
        for Arm { reads, stale, .. } in &mut self.running {
            if reads.len() < READS_MAX && !reads.contains(&place) {
                reads.push(place);
            }
            self.fresh.extend(stale.iter().filter(|it| place != ALL_FIELDS && place.covers(**it)));
        }
    }

    fn check_overwrite(&self, place: Place) {
        let mut stale = self.running.iter().flat_map(|arm| &arm.stale);
        if stale.any(|it| place.covers(*it)) && !self.fresh.contains(&place) {
            host::fail(
                FailureKind::Conflict,
                "conflict: an arm of a join in this isolated method may overwrite what another has written \
                 since it read the actor; await them in turn, or change the value in place, as in \
                 `ctx.with(|it| it.cash += 100)`",
            );
        }
    }

    fn write(&mut self, place: Place) {
        self.writes += 1;
        if let Some(earlier) = self.written.iter_mut().find(|it| it.0 == place) {
            earlier.1 = self.writes;
        } else if self.written.len() < WRITES_MAX || matches!(place, Place::Fields(_)) {
            self.written.push((place, self.writes));
        }
    }
}

/// FNV-1a.
fn hash(bytes: &[u8]) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, step)
}

/// What a join keeps of one arm, once that has read the actor in an isolated method.
#[derive(Default)]
pub struct ArmState(Option<Box<Arm>>);

impl ArmState {
    /// Lets the arm run until its next wait.
    #[inline]
    pub fn run<R>(&mut self, poll: impl FnOnce() -> R) -> R {
        let is_watched = isolation::is_isolated();
        is_watched.then(|| self.enter());
        let end = poll();
        is_watched.then(|| self.leave());
        end
    }

    #[cold]
    fn enter(&mut self) {
        let arm = self.0.take().map(|it| *it).unwrap_or_default();
        JOINS.with_borrow_mut(|joins| joins.enter(arm));
    }

    #[cold]
    fn leave(&mut self) {
        let arm = JOINS.with_borrow_mut(Joins::leave);
        self.0 = (!arm.reads.is_empty()).then(|| Box::new(arm));
    }
}

#[inline(always)]
fn in_arm(note: impl FnOnce(&mut Joins)) {
    if IS_IN_ARM.get() {
        JOINS.with_borrow_mut(note);
    }
}

/// The state is about to be lent out.
#[inline(always)]
pub fn begin_loan() {
    in_arm(|joins| {
        joins.read(ALL_FIELDS);
        joins.loan = (ALL_FIELDS, ALL_FIELDS);
    });
}

/// Says which fields the closure under way uses, and which of those it only assigns to.
#[inline(always)]
pub fn uses_fields(used: u64, overwritten: u64) {
    in_arm(|joins| joins.loan = (Place::Fields(used), Place::Fields(overwritten)));
}

/// A closure that could write has ended. It has lost an update even if it wrote the value that was there.
#[inline(always)]
pub fn end_loan(has_changed: bool) {
    in_arm(|joins| {
        joins.check_overwrite(joins.loan.1);
        has_changed.then(|| joins.write(joins.loan.0));
    });
}

#[inline(always)]
pub fn read_row(map: &str, key: &(impl WriteKey + ?Sized)) {
    in_arm(|joins| joins.read(Place::row(map, key)));
}

#[inline(always)]
pub fn read_rows(map: &str) {
    in_arm(|joins| joins.read(Place::Rows { map: hash(map.as_bytes()) }));
}

#[inline(always)]
pub fn write_row(map: &str, key: &(impl WriteKey + ?Sized)) {
    in_arm(|joins| {
        let row = Place::row(map, key);
        joins.check_overwrite(row);
        joins.write(row);
    });
}
