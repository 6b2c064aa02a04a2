//! Keeps the arms of a join from losing each other's updates, in an `#[isolated]` method.
//!
//! The kernel sees one task, whose own writes are no conflict. So the SDK has a rule of its own. An arm may not overwrite a field
//! or a row that another arm has written since this one last read it. `cash = old + 100` may do that, but `cash += 100` reads anew.
//!
//! The SDK sees each use of a row. The fields are lent out together, so `#[actor]` has each closure [say](uses_fields) which it
//! uses. Only what is known to have been read, written and overwritten makes a conflict, since a needless one stalls a sound join.

use std::cell::{Cell, RefCell};

use crank_abi::FailureKind;

use crate::{WriteKey, host, isolation, key};

/// A join remembers no more of an arm's reads, and of all its arms' writes, so that it does not grow with every row.
const READS_MAX: usize = 256;
const WRITES_MAX: usize = 1024;

/// A row goes by hashes, and a field by its path, such as `lid.coins.`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Field(&'static str),
    Row { map: u64, key: u64 },
    Rows { map: u64 },
}

#[derive(Default)]
struct Arm {
    /// Sorted.
    reads: Vec<Place>,
    /// What others have written of those, since the arm last read it.
    stale: Vec<Place>,
    /// The task's count of writes when the arm last ran.
    seen: u64,
}

struct Joins {
    /// The arm that runs, after those that it is part of.
    running: Vec<Arm>,
    /// Sorted, and each with the count of writes at its last one.
    written: Vec<(Place, u64)>,
    writes: u64,
    /// The fields that the closure under way has written, should the state have changed. Nothing if it does not say.
    loan: Option<Vec<&'static str>>,
}

thread_local! {
    static IS_IN_ARM: Cell<bool> = const { Cell::new(false) };
    static JOINS: RefCell<Joins> = const {
        RefCell::new(Joins { running: Vec::new(), written: Vec::new(), writes: 0, loan: None })
    };
}

impl Place {
    fn row(map: &str, key: &(impl WriteKey + ?Sized)) -> Self {
        Self::Row { map: hash(map.as_bytes()), key: hash(&key::encode(key)) }
    }

    fn covers(self, other: Self) -> bool {
        match (self, other) {
            (Self::Field(whole), Self::Field(part)) => part.starts_with(whole),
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
        self.running.push(arm);
        IS_IN_ARM.set(true);
    }

    fn leave(&mut self) -> Arm {
        IS_IN_ARM.set(self.running.len() > 1);
        Arm { seen: self.writes, ..self.running.pop().unwrap_or_default() }
    }

    fn read(&mut self, place: Place) {
        for Arm { reads, stale, .. } in &mut self.running {
            if reads.len() < READS_MAX
                && let Err(nth) = reads.binary_search(&place)
            {
                reads.insert(nth, place);
            }
            stale.retain(|it| !place.covers(*it) && !it.covers(place));
        }
    }

    fn check_overwrite(&self, place: Place) {
        let mut stale = self.running.iter().flat_map(|arm| &arm.stale);
        if stale.any(|it| place.covers(*it)) {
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
        match self.written.binary_search_by_key(&place, |it| it.0) {
            Ok(nth) => self.written[nth].1 = self.writes,
            Err(nth) if self.written.len() < WRITES_MAX || matches!(place, Place::Field(_)) => {
                self.written.insert(nth, (place, self.writes));
            }
            Err(_) => {}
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
        with_joins(note);
    }
}

#[cold]
#[inline(never)]
fn with_joins(note: impl FnOnce(&mut Joins)) {
    JOINS.with_borrow_mut(note);
}

/// The state is about to be lent out.
#[inline(always)]
pub fn begin_loan() {
    in_arm(|joins| joins.loan = None);
}

/// Says which fields the closure under way reads. If it names one field alone, any change is to that one.
#[inline(always)]
pub fn uses_fields(read: &[&'static str], is_alone: bool) {
    in_arm(|joins| {
        read.iter().for_each(|it| joins.read(Place::Field(it)));
        joins.loan = Some(if is_alone { read.to_vec() } else { Vec::new() });
    });
}

/// Says that it has just assigned to a field, or to a part of one.
#[inline(always)]
pub fn assigns_field(path: &'static str, overwrites: bool) {
    in_arm(|joins| {
        overwrites.then(|| joins.check_overwrite(Place::Field(path)));
        if let Some(written) = joins.loan.as_mut().filter(|it| !it.contains(&path)) {
            written.push(path);
        }
    });
}

/// The closure has ended. One that has named no fields may have read any of them anew.
#[inline(always)]
pub fn end_loan() {
    in_arm(|joins| {
        for arm in joins.running.iter_mut().filter(|_| joins.loan.is_none()) {
            arm.stale.retain(|it| !matches!(it, Place::Field(_)));
        }
    });
}

/// That closure has changed the state.
#[inline(always)]
pub fn change_fields() {
    in_arm(|joins| {
        joins.loan.take().into_iter().flatten().for_each(|it| joins.write(Place::Field(it)));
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
