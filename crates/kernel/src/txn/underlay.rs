//! Shows a run of [a long transaction](crate::crank::txn::long) what its earlier runs have written.
//!
//! Between cranks the store holds only what is committed. To put all those writes back for each run would again cost the square of
//! their number. So a value is put back only when the run is about to use it, in a journal of its own beneath the run's.

use std::collections::{BTreeMap, BTreeSet};

use crate::Fault;
use crate::actors::{ActorName, Actors, Journal, Place};
use crate::parts::rows::is_escrows;
use crate::txn::prepared::{SavedWrite, make_write};

/// Finds the writes to each place. It follows from the first so many of a list.
#[derive(Debug, Clone, Default)]
pub(crate) struct WriteIndex {
    by_place: BTreeMap<Key, Vec<usize>>,
    covered: usize,
}

/// The flag is set for the places of which an actor may have many, so that those come last.
type Key = (ActorName, bool, Place);

/// How much of an actor is about to be used.
pub(crate) enum Extent {
    /// Its fields, its escrow, and whether it exists.
    Core,
    Place(Place),
    Whole,
}

/// Invariant: the run has written no place since it was lifted, unless the earlier writes to that had been laid.
#[derive(Default)]
pub(crate) struct Underlay {
    journal: Journal,
    /// The numbers of the writes that it has laid, and the actors of which it has laid all.
    laid: BTreeSet<usize>,
    whole: BTreeSet<ActorName>,
}

impl WriteIndex {
    /// Catches up with the list.
    pub fn cover(&mut self, writes: &[SavedWrite]) {
        for (nth, (actor, place, _)) in writes.iter().enumerate().skip(self.covered) {
            self.by_place.entry(key(actor, place)).or_default().push(nth);
        }
        self.covered = writes.len();
    }

    /// Keeps only the first so many of the list.
    pub fn truncate(&mut self, writes: &mut Vec<SavedWrite>, count: usize) {
        for (actor, place, _) in writes.iter().take(self.covered).skip(count) {
            self.by_place.get_mut(&key(actor, place)).and_then(Vec::pop);
        }
        writes.truncate(count);
        self.covered = self.covered.min(count);
    }

    /// The last write to each of these places, among the first so many.
    fn latest(&self, actor: &ActorName, extent: &Extent, count: usize) -> Vec<usize> {
        let first =
            key(actor, if let Extent::Place(place) = extent { place } else { &Place::Root });
        let places = self.by_place.range(&first..).take_while(|(key, _)| match extent {
            Extent::Core => key.0 == *actor && !key.1,
            Extent::Place(_) => **key == first,
            Extent::Whole => key.0 == *actor,
        });
        places
            .filter_map(|(_, all)| all[..all.partition_point(|it| *it < count)].last().copied())
            .collect()
    }
}

impl Underlay {
    /// Puts back what these writes have left of an actor, and gives the fuel for that.
    pub fn lay(
        &mut self,
        actors: &mut Actors,
        (writes, index): (&[SavedWrite], &WriteIndex),
        (actor, extent): (&ActorName, Extent),
    ) -> Result<u64, Fault> {
        if self.whole.contains(actor) {
            return Ok(0);
        }
        let mut latest = index.latest(actor, &extent, writes.len());
        latest.retain(|nth| self.laid.insert(*nth));
        actors.set_journal_aside(&mut self.journal);
        let fuel: Result<u64, _> =
            latest.into_iter().map(|nth| make_write(actors, &writes[nth])).sum();
        actors.set_journal_aside(&mut self.journal);
        match extent {
            // Any row or timer would then make it exist.
            Extent::Core if actors.root(actor)?.is_none() => {
                return Ok(fuel? + self.lay(actors, (writes, index), (actor, Extent::Whole))?);
            }
            Extent::Whole => _ = self.whole.insert(actor.clone()),
            Extent::Core | Extent::Place(_) => {}
        }
        fuel
    }

    /// Takes back the run's writes, and all that was laid beneath them.
    pub fn lift(&mut self, actors: &mut Actors) {
        actors.roll_back();
        actors.swap_journal(&mut self.journal);
        actors.roll_back();
        actors.swap_journal(&mut self.journal);
        self.laid.clear();
        self.whole.clear();
    }
}

fn key(actor: &ActorName, place: &Place) -> Key {
    let is_one_of_many = match place {
        Place::Root => false,
        Place::Row(row) => !is_escrows(row.map()),
        Place::Timer(_) => true,
    };
    (actor.clone(), is_one_of_many, place.clone())
}
