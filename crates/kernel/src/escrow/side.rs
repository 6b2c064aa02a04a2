//! One escrow's side of a [transfer](super::transfer), at its home: its places in [lines](super::line).

use super::home::{Decision, Home};
use super::line::{Birth, Line, Turn};
use super::message::Change;
use super::store::Store;

/// A side, for the length of one step.
pub(crate) struct Side<'a, 'n, S> {
    store: &'a mut S,
    split_above: u64,
    changes: &'a [Change<'n>],
    /// Nothing if it has no deadline, and so passes all lines.
    birth: Option<Birth>,
}

impl<'a, 'n, S: Store> Side<'a, 'n, S> {
    pub fn new(
        store: &'a mut S,
        split_above: u64,
        changes: &'a [Change<'n>],
        birth: Option<Birth>,
    ) -> Self {
        Self { store, split_above, changes, birth }
    }

    /// An asset whose line does not leave it enough.
    pub fn is_behind_others(&mut self) -> Option<&'n str> {
        let (birth, changes) = (self.birth?, self.changes);
        for &(asset, change) in changes.iter().filter(|it| it.1 < 0) {
            if let Some(free) = self.home().free_for_line(asset)
                && !Line::new(self.store, asset).allows(birth, change.unsigned_abs(), free)
            {
                self.store.note_refusal(asset);
                return Some(asset);
            }
        }
        None
    }

    /// The older places but for which it could have such an asset.
    pub fn places_in_the_way(&mut self, asset: &str) -> Vec<Birth> {
        let free = self.home().free_for_line(asset).unwrap_or(0);
        let fits = self.changes.iter().any(|it| it.0 == asset && it.1 >= -free);
        let birth = self.birth.filter(|_| fits);
        birth.map(|it| Line::new(self.store, asset).places_before(it)).unwrap_or_default()
    }

    /// Takes a place for each asset that it lacks, and says whether there is any. Rights that branches have are recalled.
    pub fn join_lines(&mut self) -> bool {
        let (changes, is_behind) = (self.changes, self.is_behind_others());
        let lacks = |change: &&Change<'n>| self.home().probe(**change, 0) != Decision::Done;
        let Some(asset) = is_behind.or_else(|| Some(changes.iter().find(lacks)?.0)) else {
            return false;
        };
        self.reserve_others(asset);
        self.join_line(asset);
        true
    }

    /// Being short of one asset, takes a place for each other one that it lacks. It is as good as woken there, so
    /// younger changes must leave it enough, and it sleeps in only one line at a time.
    fn reserve_others(&mut self, short: &str) {
        let (Some(birth), changes) = (self.birth, self.changes) else { return };
        for &(asset, change) in changes.iter().filter(|it| it.1 < 0 && it.0 != short) {
            let need = change.unsigned_abs();
            let turn = match self.home().free_for_line(asset) {
                Some(free) if Line::new(self.store, asset).allows(birth, need, free) => None,
                Some(_) => Some(Turn::Due),
                None => match self.home().probe((asset, change), 0) {
                    Decision::Done => None,
                    Decision::Refused(_) => Some(Turn::Due),
                    Decision::Wait(_) => Some(Turn::Unsure),
                },
            };
            if turn.is_some() {
                Line::new(self.store, asset).set(birth, need, turn);
                self.home().review_line(asset);
            }
        }
    }

    /// Sleeps in the line for the asset that it has just been short of.
    pub fn join_line(&mut self, asset: &str) {
        let change = self.changes.iter().find(|it| it.0 == asset);
        if let (Some(birth), Some(&(_, change))) = (self.birth, change) {
            Line::new(self.store, asset).set(birth, change.unsigned_abs(), Some(Turn::Asleep));
            self.home().review_line(asset);
        }
    }

    /// Gives up its claims, since this deadline has come. Its places stay with a need of nothing, to say whether it was short then.
    pub fn end_wait(&mut self, deadline_ms: u64) {
        let Some(birth) = self.birth else { return };
        for &(asset, _) in self.changes.iter().filter(|it| it.1 < 0) {
            let Some((turn, _)) = Line::new(self.store, asset).find(birth) else { continue };
            let funded_ms = self.store.funded_ms(asset, birth);
            Line::new(self.store, asset).set(birth, 0, Some(Turn::Due));
            if turn == Turn::Asleep || funded_ms >= Some(deadline_ms) {
                self.store.note_funded(asset, birth, 0);
            }
            self.home().review_line(asset);
        }
    }

    pub fn leave_lines(&mut self) {
        let Some(birth) = self.birth else { return };
        for &(asset, change) in self.changes.iter().filter(|it| it.1 < 0) {
            if self.store.account(asset).has_line() && Line::new(self.store, asset).has_place(birth)
            {
                Line::new(self.store, asset).set(birth, change.unsigned_abs(), None);
                self.home().review_line(asset);
            }
        }
    }

    fn home(&mut self) -> Home<'_, S> {
        Home::load(self.store, self.split_above)
    }
}
