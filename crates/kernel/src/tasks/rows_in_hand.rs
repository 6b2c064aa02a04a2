//! The rows that waiting [old code](crate::crank::old_writes) has read, so that it cannot copy one unseen after an await.

use crate::actors::Place;
use crate::api::id::{InVat, TaskId};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::tasks::shown::Shown;
use crate::{Fault, Hash};

/// What a note weighs besides the name of its row.
const NOTE_BYTES: u64 = 128;
/// A task may read on for ever, so its notes begin anew once they weigh more than its memory can.
const WEIGHT_MAX: u64 = 4 << 20;

type Name = InVat<TaskId>;

/// Invariant: a task's notes change only while it is out of the table of tasks, since they count towards its weight.
pub(crate) struct RowsInHand {
    /// Each row is here with no fingerprint, and also with one if the code may have seen only a part of it.
    notes: Table<(Name, Option<Hash>, Place), ()>,
    weights: Table<Name, u64>,
}

impl RowsInHand {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            notes: Table::restore(Section::RowsInHand, saved)?,
            weights: Table::restore(Section::RowsInHandWeights, saved)?,
        })
    }

    #[inline]
    pub fn weight(&self, task: Name) -> u64 {
        self.weights.get(&task).copied().unwrap_or(0)
    }

    pub fn has_read(&self, task: Name, place: &Place) -> bool {
        self.notes.contains(&(task, None, place.clone()))
    }

    /// The rows that had this fingerprint when the task read them.
    pub fn sources(&self, task: Name, fingerprint: Hash) -> impl Iterator<Item = &Place> {
        let notes = self.notes.range((task, Some(fingerprint), Place::Root)..).map(|(it, ())| it);
        notes.take_while(move |it| (it.0, it.1) == (task, Some(fingerprint))).map(|it| &it.2)
    }

    /// Takes over from a crank that is being committed, and whose handler waits.
    #[cold]
    pub fn commit(&mut self, task: Name, shown: &Shown) {
        if self.weight(task) > WEIGHT_MAX {
            self.forget(task);
        }
        let mut weight = self.weight(task);
        if weight == 0 && shown.rows.is_empty() {
            return;
        }
        let rows = shown.rows.iter().flat_map(|(it, at)| at.iter().map(|at| (Some(*it), at)));
        for (fingerprint, place) in rows.chain(shown.places.iter().map(|at| (None, at))) {
            if let Place::Row(row) = place
                && self.notes.insert((task, fingerprint, place.clone()), ()).is_none()
            {
                let (map, key) = row.map_and_key();
                weight += NOTE_BYTES + (map.len() + key.len()) as u64;
            }
        }
        self.weights.insert(task, weight);
    }

    #[inline]
    pub fn forget(&mut self, task: Name) {
        if self.weight(task) > 0 {
            self.remove(task);
        }
    }

    #[cold]
    fn remove(&mut self, task: Name) {
        self.weights.remove(&task);
        let notes = self.notes.range((task, None, Place::Root)..).map(|(it, ())| it);
        for note in Vec::from_iter(notes.take_while(|it| it.0 == task).cloned()) {
            self.notes.remove(&note);
        }
    }
}

impl Part for RowsInHand {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.notes.checkpoint(delta);
        self.weights.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { notes, weights } = self;
        notes.list(listing);
        weights.list(listing);
    }
}
