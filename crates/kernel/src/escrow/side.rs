//! One escrow's side of a [transfer](super::transfer), at its home: its places in [lines](super::line).

use super::cut_off::{Claim, CutOff, Shortage};
use super::history::History;
use super::home::{ALL_RIGHTS, Decision, Home};
use super::line::{Birth, Line, Turn};
use super::message::{Change, Refusal};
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

    /// Decides a try before its deadline, unless the lines let it through.
    pub fn yield_to_others(&mut self) -> Option<Decision<'n>> {
        match self.find_others_ahead()? {
            (asset, true) => Some(Decision::Refused(Refusal::Short(asset))),
            (asset, false) => self.lacks_nothing().then(|| self.await_rights(asset)),
        }
    }

    /// An asset whose line does not leave it enough of what the home has, and whether that is all there is.
    fn find_others_ahead(&mut self) -> Option<(&'n str, bool)> {
        let (birth, mut in_recall) = (self.birth?, None);
        for (asset, need) in self.debits() {
            if let Some((free, is_all)) = self.home().funds_of_line(asset)
                && !Line::new(self.store, asset).allows(birth, need, free)
            {
                if is_all {
                    self.store.note_refusal(asset);
                    return Some((asset, true));
                }
                in_recall.get_or_insert((asset, false));
            }
        }
        in_recall
    }

    /// An asset that it cannot have now that this deadline has come, and why. Unless it `looks_back`, only the present counts.
    pub fn shortage_at(
        &mut self,
        deadline_ms: u64,
        looks_back: bool,
    ) -> Option<(&'n str, Shortage)> {
        let birth = self.birth?;
        self.debits().find_map(|(asset, need)| {
            self.store.account(asset).has_line().then_some(())?;
            let looks_back = looks_back && self.knows_funds(asset, deadline_ms) == Some(true);
            if looks_back && self.store.funded_ms(asset, birth) >= Some(deadline_ms) {
                self.store.note_refusal(asset);
                return Some((asset, Shortage::Certain));
            }
            let claim = Claim { birth, need, deadline_ms };
            let shortage = match self.home().free_for_line(asset) {
                Some(free) => CutOff::new(self.store, asset, free).shortage(claim, looks_back),
                // What the home lacks it will wait for, or be refused, in any case.
                None if !self.lacks_nothing() => None,
                None => self.cut_off(asset).shortage_during_recall(claim, looks_back),
            };
            Some((asset, shortage?))
        })
    }

    /// Whether the home has all that it needs, and cannot show that this was there by the deadline. Unless it `needs_places`,
    /// the time of the latest credit will do for an asset where it has none.
    pub fn is_late(&mut self, deadline_ms: u64, needs_places: bool) -> bool {
        let mut debits = self.debits();
        let is_unknown = |(asset, _)| match self.knows_funds(asset, deadline_ms) {
            Some(is_known) => !is_known,
            None => needs_places || self.store.account(asset).credited_ms() >= deadline_ms,
        };
        debits.any(is_unknown) && self.lacks_nothing()
    }

    /// Whether the home has the rights to all its changes, if no place counts.
    fn lacks_nothing(&mut self) -> bool {
        self.changes.iter().all(|it| self.home().lack(*it).is_none())
    }

    /// Whether it has a place for an asset, from which the home knows of this deadline.
    pub fn is_expected(&mut self, asset: &str, deadline_ms: u64) -> bool {
        let Some(birth) = self.birth.filter(|_| self.has_place(asset)) else { return false };
        let history = History::new(self.store, asset);
        history.has_deadline(birth, deadline_ms) || history.last_deadline(birth).is_none()
    }

    /// Follows the home's consent to its changes, which may commit until this time.
    pub fn note_grant(&mut self, until_ms: u64) {
        let Some(birth) = self.birth else { return };
        for (asset, _) in self.debits() {
            if self.store.account(asset).has_line() {
                History::new(self.store, asset).note_grant(birth, until_ms);
            }
        }
    }

    /// Has it wait until the home has all rights to an asset, or the line may have moved.
    pub fn await_rights(&mut self, asset: &'n str) -> Decision<'n> {
        let free = self.home().free_here(asset);
        match self.home().probe((asset, -free.saturating_add(1)), 0) {
            Decision::Wait(Some(_)) => Decision::Wait(Some((asset, ALL_RIGHTS))),
            decision => decision,
        }
    }

    /// The older places that keep it from an asset.
    pub fn places_in_the_way(&mut self, asset: &str) -> Vec<Birth> {
        self.birth.map(|it| Line::new(self.store, asset).places_before(it)).unwrap_or_default()
    }

    /// Claims each asset that it lacks, and says whether there is any. A root of format 7 names no deadline.
    pub fn join_lines(&mut self, deadline_ms: Option<u64>) -> bool {
        deadline_ms.inspect(|it| self.keep_history(*it));
        let changes = self.changes;
        let is_behind = self.find_others_ahead().filter(|it| it.1).map(|it| it.0);
        let lacks = |change: &&Change<'n>| self.home().probe(**change, 0) != Decision::Done;
        let short = is_behind.or_else(|| Some(changes.iter().find(lacks)?.0));
        if let Some(asset) = short {
            self.reserve_others(asset);
            self.join_line(asset);
        }
        short.is_some()
    }

    /// Precedes a wait for a recall. It claims what the home lacks for it and the older places, and needs no wake.
    pub fn announce(&mut self, deadline_ms: u64) {
        let Some(birth) = self.birth else { return };
        self.keep_history(deadline_ms);
        for (asset, need) in self.debits() {
            let free = self.home().free_here(asset);
            if !Line::new(self.store, asset).allows(birth, need, free) {
                Line::new(self.store, asset).set(birth, need, Some(Turn::Due));
                self.home().review_line(asset);
            }
        }
    }

    /// Has the history of each asset that it needs kept from this deadline on, by a place that claims nothing.
    /// Rights that branches have are recalled, since the home does not see their credits.
    pub fn keep_history(&mut self, deadline_ms: u64) {
        let Some(birth) = self.birth else { return };
        for (asset, _) in self.debits() {
            if self.has_place(asset) {
                let mut history = History::new(self.store, asset);
                // The history knows of places of format 7 by the oldest, so each stays one.
                if history.last_deadline(birth).is_some() {
                    history.add_deadline(birth, deadline_ms);
                }
                continue;
            }
            if !self.store.account(asset).has_line() {
                History::new(self.store, asset).note_line(true);
            }
            History::new(self.store, asset).add_deadline(birth, deadline_ms);
            Line::new(self.store, asset).set(birth, 0, Some(Turn::Due));
            self.home().review_line(asset);
            if self.home().free_for_line(asset).is_none() {
                self.await_rights(asset);
            }
        }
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

    /// Gives up its claims, since this deadline has come. Its places stay with a need of nothing, so that their history is kept.
    pub fn end_wait(&mut self, deadline_ms: u64) {
        let Some(birth) = self.birth else { return };
        for (asset, _) in self.debits() {
            self.end_claim(asset, birth, deadline_ms, Some(Turn::Due));
        }
    }

    /// Gives up its places, since its transaction has ended at this time.
    pub fn leave_lines(&mut self, ended_ms: u64) {
        let Some(birth) = self.birth else { return };
        for (asset, _) in self.debits() {
            self.end_claim(asset, birth, ended_ms, None);
            let mut history = History::new(self.store, asset);
            history.forget(birth);
            history.sweep();
        }
    }

    fn end_claim(&mut self, asset: &str, birth: Birth, ended_ms: u64, next: Option<Turn>) {
        let has_line = self.store.account(asset).has_line();
        let place = has_line.then(|| Line::new(self.store, asset).find(birth));
        let Some((turn, need)) = place.flatten() else { return };
        if turn != Turn::Unsure && need > 0 {
            // The root's clock may be ahead.
            let ended_ms = ended_ms.min(self.store.now_ms());
            let at_ms = self.cut_off(asset).end_of_claim(birth, need, ended_ms);
            History::new(self.store, asset).note_departure(birth, need, at_ms);
        }
        Line::new(self.store, asset).set(birth, 0, next);
        self.home().review_line(asset);
    }

    fn has_place(&mut self, asset: &str) -> bool {
        self.store.account(asset).has_line()
            && self.birth.is_some_and(|it| Line::new(self.store, asset).has_place(it))
    }

    /// Whether the home can tell what it had of an asset at this deadline. Gives nothing if this side has no place there.
    fn knows_funds(&mut self, asset: &str, deadline_ms: u64) -> Option<bool> {
        self.has_place(asset).then(|| History::new(self.store, asset).reaches(deadline_ms))
    }

    /// What it needs of each asset.
    fn debits(&self) -> impl Iterator<Item = (&'n str, u64)> + use<'a, 'n, S> {
        self.changes.iter().filter(|it| it.1 < 0).map(|it| (it.0, it.1.unsigned_abs()))
    }

    fn cut_off<'s>(&'s mut self, asset: &'s str) -> CutOff<'s, S> {
        let free = self.home().free_here(asset);
        CutOff::new(self.store, asset, free)
    }

    fn home(&mut self) -> Home<'_, S> {
        Home::load(self.store, self.split_above)
    }
}
