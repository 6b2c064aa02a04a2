//! The rule for a change whose deadline has come: **it is paid if the funds covered it and all older places then, and still do.**
//!
//! How things stood then is the present less the [history](super::history) since. So it does not matter when anybody was woken.
//! If that history does not reach back to the deadline, the change is neither paid nor called short: it is late.

use super::history::{Gains, History};
use super::line::{Birth, Line, Turn};
use super::store::Store;

/// A last try examines so many places whose deadlines came before its own. Any further ones keep their claims until they leave.
const OVERDUE_MAX: usize = 256;

/// What a change needs of an asset, and by when.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub birth: Birth,
    pub need: u64,
    pub deadline_ms: u64,
}

/// Why a last try cannot have an asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shortage {
    /// There was too little for it even alone.
    Certain,
    /// Older places are in its way, whose requests may have ended.
    BehindOthers,
    /// It is covered if the debits of open transactions fail.
    BehindDebits,
    /// Branches have rights, and the home has enough only with what came late, or without the older places.
    BehindRecall,
}

/// That rule for one asset, for the length of one step.
pub(super) struct CutOff<'a, S> {
    store: &'a mut S,
    asset: &'a str,
    /// What the home has that is not set aside.
    free: i64,
}

impl<'a, S: Store> CutOff<'a, S> {
    pub fn new(store: &'a mut S, asset: &'a str, free: i64) -> Self {
        Self { store, asset, free }
    }

    /// Decides a last try, at a home that has all rights. Unless it `looks_back`, only the present counts.
    pub fn shortage(&mut self, claim: Claim, looks_back: bool) -> Option<Shortage> {
        let is_paid = |it: &mut Self, amount| it.pays(claim, amount, looks_back);
        let free = self.free.into();
        if is_paid(self, free) {
            return None;
        }
        self.store.note_refusal(self.asset);
        let committed = self.committed();
        let late = if looks_back { self.gains(claim).funds.max(0) } else { 0 };
        if committed - late < claim.need.into() {
            return Some(Shortage::Certain);
        }
        let lapsed = self.lapsed_before(claim, committed);
        if lapsed > 0 && is_paid(self, free + lapsed) {
            None
        } else if committed > free && is_paid(self, committed + lapsed) {
            Some(Shortage::BehindDebits)
        } else {
            Some(Shortage::BehindOthers)
        }
    }

    /// The same while rights are on their way back. Nobody can tell yet whether an older place was short.
    pub fn shortage_during_recall(&mut self, claim: Claim, looks_back: bool) -> Option<Shortage> {
        (!self.pays(claim, self.free.into(), looks_back)).then_some(Shortage::BehindRecall)
    }

    /// When the claim of a place has ended whose transaction has done so at this time. If it was short at its deadline, or has not been
    /// made, that was then.
    pub fn end_of_claim(&mut self, birth: Birth, need: u64, ended_ms: u64) -> u64 {
        let ended_ms = self.history().latest_commit(birth).map_or(ended_ms, |it| it.min(ended_ms));
        let deadline = self.history().last_deadline(birth).filter(|it| *it < ended_ms);
        let Some(deadline_ms) = deadline else { return ended_ms };
        let (claim, committed) = (Claim { birth, need, deadline_ms }, self.committed());
        let was_covered = self.covered(claim, committed)
            || committed - self.gains(claim).funds >= need.into() && {
                let lapsed = self.lapsed_before(claim, committed);
                self.covered(claim, committed + lapsed)
            };
        if was_covered { ended_ms } else { deadline_ms }
    }

    /// What the older places need that were short at an earlier deadline, and have yet to leave.
    fn lapsed_before(&mut self, claim: Claim, amount: i128) -> i128 {
        let before_ms = claim.deadline_ms.saturating_sub(1).min(self.store.now_ms());
        let mut older = Vec::from_iter(self.history().overdue(before_ms).take(OVERDUE_MAX));
        older.retain(|it| it.1 < claim.birth && self.history().last_deadline(it.1) == Some(it.0));
        older.sort_unstable_by_key(|it| it.1);
        let mut lapsed = Vec::<Claim>::new();
        for (deadline_ms, birth) in older {
            let place = Line::new(self.store, self.asset).find(birth);
            let Some((Turn::Asleep | Turn::Due, need)) = place else { continue };
            let earlier = lapsed.iter().filter(|it| it.deadline_ms < deadline_ms);
            let other = Claim { birth, need, deadline_ms };
            if !self.covered(other, amount + total_of(earlier)) {
                lapsed.push(other);
            }
        }
        total_of(&lapsed)
    }

    fn pays(&mut self, claim: Claim, amount: i128, looks_back: bool) -> bool {
        self.covers(claim, amount) && (!looks_back || self.covered(claim, amount))
    }

    fn covers(&mut self, claim: Claim, amount: i128) -> bool {
        Line::new(self.store, self.asset).covers(claim.birth, claim.need, amount)
    }

    /// Whether what has become this amount covered a claim at its deadline.
    fn covered(&mut self, claim: Claim, amount: i128) -> bool {
        let Gains { funds, departed } = self.gains(claim);
        let then = amount - funds;
        self.covers(claim, then - departed)
            || departed > 0 && self.covers(claim, then) && {
                let limit = then - i128::from(claim.need);
                let older = self.history().departed_since(claim.deadline_ms, claim.birth, limit);
                self.covers(claim, then - older)
            }
    }

    fn committed(&mut self) -> i128 {
        i128::from(self.free) + i128::from(self.store.reserved(self.asset))
    }

    fn gains(&mut self, claim: Claim) -> Gains {
        self.history().gains_since(claim.deadline_ms)
    }

    fn history(&mut self) -> History<'_, S> {
        History::new(self.store, self.asset)
    }
}

fn total_of<'a>(claims: impl IntoIterator<Item = &'a Claim>) -> i128 {
    claims.into_iter().map(|it| i128::from(it.need)).sum()
}
