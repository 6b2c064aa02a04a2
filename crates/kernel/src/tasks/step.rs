//! Whether a step has changed anything, and so needs its undo.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::actors::{Actors, Place, Written};
use crate::parts::rows::is_escrows;

/// The writes of the step under way: their places in the crank's journal, each with the number of waivers around it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct StepWrites(SmallVec<[(Range<usize>, u32); 2]>);

impl StepWrites {
    #[inline]
    pub fn add(&mut self, writes: Range<usize>, waivers: u32) {
        match self.0.last_mut() {
            Some((last, around)) if last.end == writes.start && *around == waivers => {
                last.end = writes.end
            }
            _ => self.0.push((writes, waivers)),
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Numbers them for a journal that lacks so many earlier writes.
    pub fn skip(&mut self, count: usize) {
        self.0.iter_mut().for_each(|(it, _)| *it = it.start - count..it.end - count);
    }

    /// Whether any of them needs an undo.
    pub fn has_unwaived(&self) -> bool {
        self.0.iter().any(|(_, waivers)| *waivers == 0)
    }

    /// Whether all of those are to rows. An SDK stores the fields only to tell of a change.
    pub fn has_only_rows(&self, actors: &Actors) -> bool {
        let mut writes = self.0.iter().filter(|it| it.1 == 0).flat_map(|it| it.0.clone()).rev();
        writes.all(|nth| matches!(actors.nth_write(nth).place, Place::Row(_)))
    }

    /// One write for each of the app's values that they leave with other bytes. Those inside more waivers than these are kept
    /// on failure, and do not count. If one comes between two others to the same row, that row is given for each side of it.
    pub fn net<'a>(
        &self,
        actors: &'a Actors,
        waivers: u32,
    ) -> impl Iterator<Item = Written<'a>> + use<'a> {
        let mut net = BTreeMap::<Place, SmallVec<[Written<'a>; 1]>>::new();
        for nth in self.0.iter().filter(|it| it.1 <= waivers).flat_map(|it| it.0.clone()) {
            let write = actors.nth_write(nth);
            if !matches!(&write.place, Place::Row(row) if is_escrows(row.map())) {
                let is_row = matches!(write.place, Place::Row(_));
                let stretches = net.entry(write.place.clone()).or_default();
                match stretches.last_mut() {
                    Some(last) if !is_row || last.after == write.before => last.after = write.after,
                    _ => stretches.push(write),
                }
            }
        }
        net.into_values().flatten().filter(|it| it.before != it.after)
    }
}
