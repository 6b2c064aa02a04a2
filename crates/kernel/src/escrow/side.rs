//! One escrow's side of a [transfer](super::transfer), at its home: a hold, and its places in [lines](super::line).

use super::home::{Decision, Home, Request};
use super::line::{Birth, Line, Turn};
use super::message::{Action, Change, Refusal};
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

    /// Holds its changes, unless that would take what older ones wait for.
    pub fn attempt(&mut self, waited_ms: u64) -> Decision<'n> {
        let changes = self.changes;
        if let Some(asset) = self.is_behind_others() {
            return Decision::Refused(Refusal::Short(asset));
        }
        let decision =
            self.home().attempt(Request { action: Action::Hold, changes, wants: None, waited_ms });
        if decision == Decision::Done {
            self.move_places(Some(Turn::Held));
        }
        decision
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

    /// Takes a place for each asset that it lacks, and says whether there is any. Rights that branches have are recalled.
    pub fn join_lines(&mut self) -> bool {
        let (changes, is_behind) = (self.changes, self.is_behind_others());
        let lacks = |change: &&Change<'n>| self.home().probe(**change, 0) != Decision::Done;
        let Some(asset) = is_behind.or_else(|| Some(changes.iter().find(lacks)?.0)) else {
            return false;
        };
        self.reserve_others(asset, 0);
        self.join_line(asset);
        true
    }

    /// Being short of one asset, takes a place for each other one that it lacks. It is as good as woken there, so younger changes
    /// must leave it enough, and it sleeps in only one line at a time. After a `Wait` it must ask again, for what was not known yet.
    pub fn reserve_others(&mut self, short: &str, waited_ms: u64) -> Decision<'n> {
        let (mut decision, changes) = (Decision::Done, self.changes);
        let Some(birth) = self.birth else { return decision };
        for &(asset, change) in changes.iter().filter(|it| it.1 < 0 && it.0 != short) {
            let need = change.unsigned_abs();
            let lacks = match self.home().free_for_line(asset) {
                Some(free) => !Line::new(self.store, asset).allows(birth, need, free),
                None => match self.home().probe((asset, change), waited_ms) {
                    wait @ Decision::Wait(_) => {
                        decision = wait;
                        continue;
                    }
                    other => other != Decision::Done,
                },
            };
            if lacks {
                Line::new(self.store, asset).set(birth, need, Some(Turn::Due));
                self.home().review_line(asset);
            }
        }
        decision
    }

    /// The asset in whose line it sleeps, unless its turn has come.
    pub fn sleeps_for(&mut self) -> Option<&'n str> {
        let (birth, mut assets) = (self.birth?, self.changes.iter().map(|it| it.0));
        assets.find(|asset| Line::new(self.store, asset).find(birth) == Some(Turn::Asleep))
    }

    /// Sleeps in the line for the asset that it has just been short of.
    pub fn join_line(&mut self, asset: &str) {
        let change = self.changes.iter().find(|it| it.0 == asset);
        if let (Some(birth), Some(&(_, change))) = (self.birth, change) {
            Line::new(self.store, asset).set(birth, change.unsigned_abs(), Some(Turn::Asleep));
            self.home().review_line(asset);
        }
    }

    /// It was woken, and passes that on.
    pub fn wake_others(&mut self) {
        for &(asset, _) in self.changes {
            if self.store.account(asset).has_line() {
                self.home().review_line(asset);
            }
        }
    }

    /// Frees what it holds under this recovery, and keeps its places.
    pub fn release(&mut self, recovery: u64) {
        let changes = self.changes;
        self.move_places(Some(Turn::Due));
        self.home().end_hold(changes, false, recovery);
    }

    pub fn leave_lines(&mut self) {
        self.move_places(None);
    }

    fn move_places(&mut self, turn: Option<Turn>) {
        let Some(birth) = self.birth else { return };
        for &(asset, change) in self.changes.iter().filter(|it| it.1 < 0) {
            if self.store.account(asset).has_line() && Line::new(self.store, asset).has_place(birth)
            {
                Line::new(self.store, asset).set(birth, change.unsigned_abs(), turn);
                self.home().review_line(asset);
            }
        }
    }

    fn home(&mut self) -> Home<'_, S> {
        Home::load(self.store, self.split_above)
    }
}
