//! A kernel's tail in the shared store: the batches since its last segment.
//!
//! The tail lies in a few numbered slots, `tail`, `tails/1`, `tails/2` and so on, so that it can grow without being
//! written again. Each slot holds a [`Segment`] that goes on from the slots below it, and may overlap them. A slot
//! that ends no later than those below it is left over from earlier, and means nothing.
//!
//! Slots are the only files there that are ever replaced, and a deposed leader's write may arrive at any time. Two
//! rules keep the tail whole without a lock:
//!
//! 1. A slot is replaced only by a part of the same history that ends later, or that ends there too and begins earlier.
//! 2. A part is written only once the segments and the slots below it reach its first batch.
//!
//! A slot is made blank before it is needed and is never deleted, so one that is missing has been lost. Above the first slot,
//! the highest part has a blank slot over it. The file `has-tails` shows that there are such slots, should their whole folder be lost.

use std::cell::Cell;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::archive::Recorded;

use crate::envelope::{self, Kind};
use crate::segment::Segment;
use crate::{Damage, Moment, Store, StoreError, Summary};

const FIRST: &str = "tail";
const FOLDER: &str = "tails";
const SIGN: &str = "has-tails";
const BLANK: Kind = *b"CWBT";

/// What a slot holds.
pub(crate) enum Slot {
    Blank,
    /// It is damaged or missing.
    Lost,
    Part(Box<Segment>),
}

/// The batches that the slots hold between them.
#[derive(Default)]
pub(crate) struct Tail {
    before: Summary,
    batches: Vec<Recorded>,
    end: Summary,
    has_lost_part: bool,
}

impl Tail {
    /// Reads and joins the slots.
    pub fn read(store: &dyn Store, kernel: KernelId) -> Result<Self, StoreError> {
        let mut tail = Self::default();
        for slot in read_slots(store, kernel)? {
            tail.has_lost_part |= match slot {
                Slot::Blank => false,
                Slot::Lost => true,
                Slot::Part(part) => tail.join(&part).is_err(),
            };
        }
        Ok(tail)
    }

    /// Whether the store may once have had later batches.
    pub fn has_lost_part(&self) -> bool {
        self.has_lost_part
    }

    /// All of it as one segment, unless it is empty.
    pub fn into_segment(mut self, kernel: KernelId) -> Option<Segment> {
        Segment::new(kernel, &mut self.before, &self.batches)
    }

    /// Adds a part that goes on from those before it, or ends within them.
    pub fn join(&mut self, part: &Segment) -> Result<(), Damage> {
        let batches = part.batches()?;
        let end = part.before().after(&batches);
        if end.moment() <= self.end.moment() {
            return Ok(());
        }
        let kept = self.batches.partition_point(|it| it.index < part.span().first);
        if kept == 0 {
            self.before = part.before().clone();
        } else if self.end != *part.before() {
            let follows = self.before.after(&self.batches[..kept]) == *part.before();
            Damage::unless(follows, "it does not follow from the slots below it")?;
        }
        self.batches.splice(kept.., batches);
        self.end = end;
        Ok(())
    }
}

/// Every slot, lowest first.
pub(crate) fn read_slots(store: &dyn Store, kernel: KernelId) -> Result<Vec<Slot>, StoreError> {
    let number = |name: &String| name.strip_prefix(FOLDER)?.strip_prefix('/')?.parse::<u8>().ok();
    let least = if store.get(SIGN)?.is_some() { 2 } else { 0 };
    let mut highest =
        usize::from(store.list(FOLDER)?.iter().filter_map(number).fold(least, u8::max));
    loop {
        let slots = read_up_to(store, kernel, highest)?;
        if highest == 0 || !matches!(slots[highest], Slot::Part(_)) {
            return Ok(slots);
        }
        highest += 1;
    }
}

/// Leaves the sign that there are slots above the first. Two of them must exist.
pub(crate) fn note_growth(store: &dyn Store) -> Result<(), StoreError> {
    store.put_new(SIGN, blank()).map(drop)
}

fn read_up_to(
    store: &dyn Store,
    kernel: KernelId,
    highest: usize,
) -> Result<Vec<Slot>, StoreError> {
    // The highest is read first, since those below it only ever reach further.
    let names: Vec<_> = (0..=highest).rev().map(name).collect();
    let decode = |file: Option<Bytes>| match file.unwrap_or_default() {
        file if file == blank() => Slot::Blank,
        file => Segment::decode(kernel, &file).map_or(Slot::Lost, |it| Slot::Part(Box::new(it))),
    };
    Ok(store.get_each(&names)?.into_iter().rev().map(decode).collect())
}

/// Makes a blank slot, unless the slot exists.
pub(crate) fn create(store: &dyn Store, slot: usize) -> Result<(), StoreError> {
    store.put_new(&name(slot), blank()).map(drop)
}

/// Makes a slot blank, unless it holds an intact part.
pub(crate) fn repair(store: &dyn Store, kernel: KernelId, slot: usize) -> Result<(), StoreError> {
    store.replace_if(&name(slot), blank(), &|file| Segment::decode(kernel, file).is_err())
}

/// How a slot stands after [`advance`].
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Advance {
    /// It is intact, and ends no earlier than the part.
    Done,
    /// It begins after the part's end, so nothing tells whose it is.
    Later,
    /// It holds another history.
    Rival,
}

/// Has a slot take a part that extends what it holds. `ours` are the batches since the store's last segment.
/// `earlier` is a digest that is known to be of the same history and no later, which spares unpacking the slot's file.
pub(crate) fn advance(
    store: &dyn Store,
    (kernel, slot): (KernelId, usize),
    (part, ours): (&Segment, &[Recorded]),
    earlier: Option<Hash>,
) -> Result<Advance, StoreError> {
    let outcome = Cell::new(Advance::Done);
    let is_outdated = |file: &[u8]| {
        outcome.set(Advance::Done);
        let Ok(theirs) = Segment::decode(kernel, file) else { return true };
        if theirs.digest() == part.digest() {
            return part.span().first < theirs.span().first;
        } else if Some(theirs.digest()) == earlier {
            return true;
        }
        let is_behind = end_of(&theirs) < end_of(part);
        let last_shared = ours.iter().rfind(|it| theirs.span().contains(it.index));
        if last_shared.is_some_and(|it| is_rival(&theirs, part, (it.index, it.hash))) {
            outcome.set(Advance::Rival);
        } else if last_shared.is_none() && !is_behind {
            outcome.set(Advance::Later);
        }
        is_behind && outcome.get() == Advance::Done
    };
    store.replace_if(&name(slot), part.encode(), &is_outdated)?;
    Ok(outcome.get())
}

/// Whether any slot holds another history than this segment.
pub(crate) fn has_rival(
    store: &dyn Store,
    kernel: KernelId,
    ours: &Segment,
) -> Result<bool, StoreError> {
    Ok(read_slots(store, kernel)?.iter().any(|slot| {
        let Slot::Part(theirs) = slot else { return false };
        let index = theirs.span().last.min(ours.span().last);
        let hash = ours.hash(index).ok().flatten();
        hash.is_some_and(|hash| is_rival(theirs, ours, (index, hash)))
    }))
}

/// Whether a part gives one of our batches another hash, and no recovery explains that.
fn is_rival(theirs: &Segment, ours: &Segment, (index, hash): (BatchIndex, Hash)) -> bool {
    let era = |part| end_of(part).map(|end| end.0);
    matches!(theirs.hash(index), Ok(Some(other)) if other != hash) && era(theirs) == era(ours)
}

fn end_of(part: &Segment) -> Option<Moment> {
    Some(part.summary(part.span().last).ok()?.moment())
}

fn name(slot: usize) -> String {
    if slot == 0 { FIRST.to_owned() } else { format!("{FOLDER}/{slot}") }
}

fn blank() -> Bytes {
    envelope::wrap(BLANK, &())
}
