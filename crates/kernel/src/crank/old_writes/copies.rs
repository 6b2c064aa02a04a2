//! Rows that old code puts in another place.
//!
//! A copy lacks what its writer could not see, and a `merge` at its new key would give it another row's. So old code may copy a
//! row only if it might also remove it. The kernel cannot follow a value through a guest, and knows a copy by its looks: an object
//! or array that equals a row which this handler has read or [heard of](super::replies), in a message, or in a place that had fewer such before.
//! A row that was read and overwritten has merely been updated, unless such rows have exchanged their values.

use std::collections::{BTreeMap, BTreeSet};

use super::replies::heard_from;
use super::{Check, OUTLINE_BYTE_FUEL, map_of, outline_of};
use crate::Hash;
use crate::actors::shape::unmark;
use crate::actors::{Place, RowName, Value};
use crate::api::id::{InVat, TaskId};
use crate::api::rules::ASK_FUEL;
use crate::apps::fingerprints;
use crate::crank::lens::Lens;
use crate::guest::Halt;
use crate::tasks::rows_in_hand::RowsInHand;
use crate::tasks::shown::{ReadRows, Shown};

/// What each place held before the crank wrote to it.
type Before<'a> = BTreeMap<Place, Option<Value<'a>>>;

/// Notes a row that the code has just been shown, and returns the fuel for that.
pub(super) fn note_row(
    read: &mut ReadRows,
    lens: Lens<'_>,
    (map, key): (&str, &[u8]),
    shown: &[u8],
) -> Result<u64, Halt> {
    let Some(stored) = lens.state.actors.row(lens.name, map, key)? else { return Ok(0) };
    let (is_newer, outline) =
        (unmark(stored).0 > lens.own_shape(Some(map)), outline_of(lens, Some(map)));
    if !is_newer && outline.is_none() {
        return Ok(0);
    }
    if (is_newer || outline.is_some_and(|it| !it.unknown_in(shown).is_empty()))
        && let Some(own) = seen_parts(lens, Some(map), shown).pop()
    {
        read.entry(own).or_default().insert(Place::Row(RowName::new(map, key)));
    }
    Ok(OUTLINE_BYTE_FUEL * stored.len() as u64)
}

/// The rows that a handler has read.
#[derive(Clone, Copy)]
pub(super) struct Read<'a> {
    pub in_crank: &'a Shown,
    pub earlier: &'a RowsInHand,
    pub task: InVat<TaskId>,
}

impl<'a> Read<'a> {
    pub fn is_empty(self) -> bool {
        self.in_crank.rows.is_empty() && self.earlier.weight(self.task) == 0
    }

    fn has(self, place: &Place) -> bool {
        self.in_crank.places.contains(place) || self.earlier.has_read(self.task, place)
    }

    /// Those of which it may have seen only a part, if that part had this fingerprint.
    pub fn sources(self, fingerprint: Hash) -> impl Iterator<Item = &'a Place> {
        let in_crank = self.in_crank.rows.get(&fingerprint).into_iter().flatten();
        in_crank.chain(self.earlier.sources(self.task, fingerprint))
    }
}

impl<'a> Check<'a, '_> {
    /// Fails if the crank has copied a row, and would so leave behind what a newer version has stored in it.
    pub(super) fn copies(&mut self, read: Read<'a>, sent: &[&[u8]]) -> Result<(), Halt> {
        if read.is_empty() {
            return Ok(());
        }
        let (before, mut copied) = (self.before_writes(), BTreeSet::new());
        for (fingerprint, targets) in self.targets(read, sent)? {
            let sources = read.sources(fingerprint);
            copied.extend(sources.filter(|it| targets.iter().any(|to| to.as_ref() != Some(it))));
        }
        copied.into_iter().try_for_each(|place| self.copy(place, &before))
    }

    pub(super) fn before_writes(&self) -> Before<'a> {
        let mut before = Before::new();
        self.lens
            .state
            .actors
            .written()
            .for_each(|it| _ = before.entry(it.place).or_insert(it.before));
        before
    }

    /// Fails unless the code may copy this row.
    pub(super) fn copy(&mut self, place: &'a Place, before: &Before<'_>) -> Result<(), Halt> {
        let Place::Row(row) = place else { return Ok(()) };
        *self.fuel += ASK_FUEL;
        if let Some(map) = heard_from(row) {
            return self.copy_heard(map);
        }
        let stored = match before.get(place) {
            Some(before) => before.map(|it| it.read()).transpose()?,
            None => self.lens.state.actors.row(self.lens.name, row.map(), row.map_and_key().1)?,
        };
        let (Some(stored), map) = (stored, Some(row.map())) else { return Ok(()) };
        self.remove(map, outline_of(self.lens, map), unmark(stored), "copies or moves")
    }

    /// For each row's fingerprint, the places that have gained it. A message is no place.
    fn targets(
        &mut self,
        read: Read<'_>,
        sent: &[&[u8]],
    ) -> Result<BTreeMap<Hash, Vec<Option<Place>>>, Halt> {
        let (lens, mut changes, mut targets) =
            (self.lens, BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let count = |all: Vec<Hash>| {
            let mut counts = BTreeMap::<_, usize>::new();
            let known = all.into_iter().filter(|it| read.sources(*it).next().is_some());
            known.for_each(|it| *counts.entry(it).or_default() += 1);
            counts
        };
        for write in lens.state.actors.written().filter(|it| !matches!(it.place, Place::Timer(_))) {
            changes.entry(write.place).or_insert((write.before, None)).1 = write.after;
        }
        let mut updates = Vec::new();
        for (place, (before, after)) in changes {
            let Some(after) = after.map(|it| it.read()).transpose()? else { continue };
            *self.fuel += OUTLINE_BYTE_FUEL * after.len() as u64;
            let (has, map) = (count(fingerprints(unmark(after).1)), map_of(&place));
            if let Some(before) = before.filter(|_| read.has(&place)) {
                let was = seen_parts(lens, map, &self.as_given(map, unmark(before.read()?))?).pop();
                let change =
                    was.zip(fingerprints(unmark(after).1).pop()).filter(|(was, is)| was != is);
                updates.extend(change.map(|(was, is)| (was, is, place)));
                continue;
            }
            let had = match before.filter(|_| !has.is_empty()) {
                Some(it) => count(seen_parts(lens, map, &self.as_given(map, unmark(it.read()?))?)),
                None => BTreeMap::new(),
            };
            for (fingerprint, _) in has.iter().filter(|(it, count)| had.get(it) < Some(count)) {
                targets.entry(*fingerprint).or_default().push(Some(place.clone()));
            }
        }
        for (fingerprint, place) in exchanged(updates) {
            targets.entry(fingerprint).or_default().push(Some(place));
        }
        for value in sent {
            *self.fuel += OUTLINE_BYTE_FUEL * value.len() as u64;
            for fingerprint in count(fingerprints(value)).into_keys() {
                targets.entry(fingerprint).or_default().push(None);
            }
        }
        Ok(targets)
    }
}

/// The fingerprints of a value that the code was given, without the members that it passes over.
fn seen_parts(lens: Lens<'_>, map: Option<&str>, given: &[u8]) -> Vec<Hash> {
    let known = outline_of(lens, map).and_then(|it| it.without_unknown(given));
    fingerprints(known.as_deref().unwrap_or(given))
}

/// Of changes from one value to another, those that are on a cycle or follow from one, each with its new value.
fn exchanged(updates: Vec<(Hash, Hash, Place)>) -> impl Iterator<Item = (Hash, Place)> {
    let (mut from, mut arrivals) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for (was, is, place) in updates {
        from.entry(was).or_default().push((is, place));
        *arrivals.entry(is).or_default() += 1;
    }
    let mut ends = Vec::from_iter(from.keys().copied().filter(|it| !arrivals.contains_key(it)));
    while let Some(end) = ends.pop() {
        for (is, _) in from.remove(&end).unwrap_or_default() {
            let left = arrivals.entry(is).or_default();
            *left -= 1;
            ends.extend((*left == 0).then_some(is));
        }
    }
    from.into_values().flatten()
}

#[test]
fn to_add_one_to_each_row_exchanges_nothing() {
    let count = |changes: [[u8; 2]; 3]| {
        exchanged(changes.map(|[was, is]| (Hash::of(&[was]), Hash::of(&[is]), Place::Root)).into())
            .count()
    };
    assert_eq!(
        [[[1, 2], [2, 3], [3, 4]], [[1, 2], [2, 3], [3, 1]], [[1, 2], [2, 1], [3, 4]]].map(count),
        [0, 3, 2]
    );
}
