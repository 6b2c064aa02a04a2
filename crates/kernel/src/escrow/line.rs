//! The changes that wait for one asset, at its home.
//!
//! A change that may wait takes a place once it has lacked the asset, and keeps that until it is made or gives up. It may
//! take only what is left after all older places. While there is a line, all rights to the asset stay at the home, so
//! whatever frees some of it passes through [`Line::wake`].

use serde::{Deserialize, Serialize};

use super::store::Store;

/// One step wakes or sweeps at most so many, and leaves the rest to a later one. So no deposit pays for a long line.
pub(super) const STEP_ROWS_MAX: usize = 64;
/// A step that has had to read so many pairs of places leaves a new [`Subtotal`].
const LONG_SEARCH: usize = 32;

/// When a change was asked for. No two have the same, so all lines agree on which of them goes first.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Birth {
    pub at_ms: u64,
    /// The number of its transaction.
    pub task: u64,
    pub vat: u64,
}

/// How far a place has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Turn {
    Asleep,
    /// There was enough for it, so it was woken. Younger changes must leave it that much. One that needs nothing only keeps the history.
    Due,
    /// Branches have rights, so nobody knows yet whether it lacks this asset. It keeps nothing from others.
    Unsure,
}

/// What the places that are due need, of those before a birth. It is kept where the funds run out, if a change with no deadline has
/// taken some that were due. Each try would otherwise read much of the line.
pub(crate) type Subtotal = (Birth, u128);

/// One asset's line, for the length of one step.
pub(super) struct Line<'a, S> {
    store: &'a mut S,
    asset: &'a str,
}

impl<'a, S: Store> Line<'a, S> {
    pub fn new(store: &'a mut S, asset: &'a str) -> Self {
        Self { store, asset }
    }

    pub fn is_empty(&self) -> bool {
        Turn::ALL.into_iter().all(|turn| self.first(turn).is_none())
    }

    pub fn has_place(&self, birth: Birth) -> bool {
        self.find(birth).is_some()
    }

    /// Whether a change may take so much, out of what is free.
    pub fn allows(&mut self, birth: Birth, need: u64, free: i64) -> bool {
        self.first(Turn::Asleep).is_none_or(|(first, _)| first >= birth)
            && self.leaves_enough(birth, need, free)
    }

    /// Whether this amount is enough for a change and all older places, whether those have been woken or not.
    pub fn covers(&mut self, birth: Birth, need: u64, amount: i128) -> bool {
        let asleep = self.store.places(self.asset, Turn::Asleep, Birth::default());
        let mut needs =
            [need].into_iter().chain(asleep.take_while(|it| it.0 < birth).map(|it| it.1));
        let left =
            needs.try_fold(amount, |left, it| Some(left - i128::from(it)).filter(|it| *it >= 0));
        drop(needs);
        left.is_some_and(|left| self.leaves_enough(birth, 0, left.try_into().unwrap_or(i64::MAX)))
    }

    /// Whether this amount is enough for the oldest place that is due and needs anything, or there is none.
    pub fn covers_oldest(&self, free: i64) -> bool {
        let due = self.store.places(self.asset, Turn::Due, Birth::default());
        let oldest = due.take(STEP_ROWS_MAX).find(|it| it.1 > 0);
        oldest.is_none_or(|it| i128::from(it.1) <= free.into())
    }

    /// The places that `allows` goes by: the older ones that are due, and the first that is asleep if that is older.
    pub fn places_before(&self, birth: Birth) -> Vec<Birth> {
        let due = self.store.places(self.asset, Turn::Due, Birth::default());
        let due = due.take_while(|it| it.0 < birth).filter(|it| it.1 > 0);
        due.chain(self.first(Turn::Asleep).filter(|it| it.0 < birth)).map(|it| it.0).collect()
    }

    /// Gives a change its place, moves that on or, with no turn, removes it.
    pub fn set(&mut self, birth: Birth, need: u64, turn: Option<Turn>) {
        let before = self.find(birth);
        if let Some((old, _)) = before.filter(|it| Some(it.0) != turn) {
            self.store.set_place(self.asset, old, birth, None);
        }
        turn.inspect(|&turn| self.store.set_place(self.asset, turn, birth, Some(need)));
        let due = |place| if let Some((Turn::Due, need)) = place { u128::from(need) } else { 0 };
        let (before, after) = (due(before), due(turn.map(|turn| (turn, need))));
        if before != after {
            let changed = |sum: u128| (sum + after).saturating_sub(before);
            let total = changed(self.store.total_due(self.asset));
            self.store.set_total_due(self.asset, total);
            match self.store.subtotal(self.asset) {
                Some(_) if total == 0 => self.store.set_subtotal(self.asset, None),
                Some((end, sum)) if birth < end => {
                    self.store.set_subtotal(self.asset, Some((end, changed(sum))))
                }
                _ => {}
            }
        }
    }

    /// Now that all rights are here, reserves for the places that were unsure and do lack the asset, and leaves the others no claim.
    pub fn settle_doubts(&mut self, free: i64) {
        let unsure = Vec::from_iter(self.store.places(self.asset, Turn::Unsure, Birth::default()));
        for &(birth, need) in &unsure {
            let lacks = !self.allows(birth, need, free);
            self.set(birth, if lacks { need } else { 0 }, Some(Turn::Due));
        }
    }

    /// Wakes the oldest changes, for as long as what is free suffices.
    pub fn wake(&mut self, free: i64) {
        for _ in 0..STEP_ROWS_MAX {
            let first = self.first(Turn::Asleep);
            let Some((birth, need)) = first.filter(|it| self.leaves_enough(it.0, it.1, free))
            else {
                return;
            };
            self.store.wake_place(self.asset, birth);
            self.set(birth, need, Some(Turn::Due));
        }
        self.store.review_later(self.asset);
    }

    /// Whether the older changes that are due would still get theirs.
    fn leaves_enough(&mut self, birth: Birth, need: u64, free: i64) -> bool {
        let Some(left) = free.max(0).cast_unsigned().checked_sub(need).map(u128::from) else {
            return false;
        };
        let subtotal = self.store.subtotal(self.asset);
        let (is_enough, pairs) = self.older_ones_fit(birth, left, subtotal);
        if pairs >= LONG_SEARCH {
            self.find_end_of_funds(left + u128::from(need), subtotal);
        }
        is_enough
    }

    /// Whether they need no more than is left, and how many pairs of places were read to learn that.
    fn older_ones_fit(
        &self,
        birth: Birth,
        left: u128,
        subtotal: Option<Subtotal>,
    ) -> (bool, usize) {
        let total = self.store.total_due(self.asset);
        let ((start, mut least), (end, mut most)) = match subtotal {
            Some((end, sum)) if birth < end => (Subtotal::default(), (Some(end), sum)),
            subtotal => (subtotal.unwrap_or_default(), (None, total)),
        };
        // Their sum is closed in on from both ends, so neither the first of a long line nor the last reads all of it.
        let mut older = self.store.places(self.asset, Turn::Due, start);
        let others = self.store.places(self.asset, Turn::Due, birth);
        let (mut others, mut pairs) = (others.take_while(|it| end.is_none_or(|end| it.0 < end)), 0);
        while least <= left && left < most {
            pairs += 1;
            match (older.next().filter(|it| it.0 < birth), others.next()) {
                (None, _) => most = least,
                (_, None) => least = most,
                (Some((_, older)), Some((_, other))) => {
                    (least, most) = (least + u128::from(older), most.saturating_sub(other.into()));
                }
            }
        }
        (most <= left, pairs)
    }

    fn find_end_of_funds(&mut self, free: u128, known: Option<Subtotal>) {
        let (start, mut sum) = known.filter(|it| it.1 <= free).unwrap_or_default();
        let subtotal = self.store.places(self.asset, Turn::Due, start).find_map(|(birth, need)| {
            let before = sum;
            sum += u128::from(need);
            (sum > free).then_some((birth, before))
        });
        self.store.set_subtotal(self.asset, subtotal);
    }

    fn first(&self, turn: Turn) -> Option<(Birth, u64)> {
        self.store.places(self.asset, turn, Birth::default()).next()
    }

    /// A change's place, with what it needs. A transaction may have asked for another amount since.
    pub fn find(&self, birth: Birth) -> Option<(Turn, u64)> {
        let own =
            |turn| self.store.places(self.asset, turn, birth).next().filter(|it| it.0 == birth);
        Turn::ALL.into_iter().find_map(|turn| Some((turn, own(turn)?.1)))
    }
}

impl Turn {
    const ALL: [Self; 3] = [Self::Asleep, Self::Due, Self::Unsure];
}
