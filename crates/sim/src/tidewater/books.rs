//! What one firm can have owned at each moment, worked out only from the trades and their outcomes.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{Reading, Times};

/// A read is matched against every subset of the trades that were open, if there are no more than so many.
/// Beyond that it need only lie between the least and the most that they allow.
const OPEN_TRADES_MAX: usize = 12;

/// The place of cash in [`Amounts`].
pub const CASH: usize = 0;
/// The place of shares.
pub const SHARES: usize = 1;

/// Cash and shares.
pub type Amounts = [i128; 2];

/// One firm's part in all trades.
pub struct Books {
    pub firm: String,
    pub opening: Amounts,
    pub legs: Vec<Leg>,
}

/// Its part in one.
#[derive(Debug)]
pub struct Leg {
    /// What it must be able to afford.
    pub needs: Amounts,
    /// What it gained or lost in the end.
    pub made: Amounts,
    pub verdict: Verdict,
    pub times: Times,
}

/// What became of a trade, as one of its firms sees it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Verdict {
    Settled,
    /// This firm had too little of an asset, or too much.
    Refused(usize),
    /// The other firm said no, so this one may have held its leg for a while.
    RefusedByOther,
}

impl Books {
    /// What the firm must end with.
    pub fn closing(&self) -> Amounts {
        self.sum(self.legs.iter())
    }

    /// Checks that the firm refused only what it may have been unable to afford as a whole, counting every trade
    /// that was open meanwhile against it. It must also have been able to afford whatever settled.
    pub fn check_verdicts(&self) {
        for (place, leg) in self.legs.iter().enumerate() {
            let has_ended = |other: &&Leg| other.times.ended < leg.times.began;
            let before = self.sum(self.legs.iter().filter(has_ended));
            let others = self.legs.iter().enumerate().filter(|(at, _)| *at != place);
            // Even a trade that this firm refused may have held its leg here, in an earlier attempt.
            let open = others
                .map(|(_, other)| other)
                .filter(|other| !has_ended(other) && other.times.began <= leg.times.ended);
            for asset in [CASH, SHARES] {
                let (after, firm) = (before[asset] + leg.needs[asset], &self.firm);
                let changes = |other: &Leg| match other.verdict {
                    // A hold only ever stands in the way, so it explains no trade that settled.
                    Verdict::Refused(_) if leg.verdict == Verdict::Settled => 0,
                    _ => other.needs[asset],
                };
                let (least, most) = range(after, open.clone().map(changes));
                let (may_lack, may_have) = match leg.needs[asset] < 0 {
                    true => (least < 0, most >= 0),
                    false => (most > i64::MAX.into(), least <= i64::MAX.into()),
                };
                assert!(
                    may_lack || leg.verdict != Verdict::Refused(asset),
                    "firm/{firm} rejects a trade that would have left it {least} to {most}: {leg:?}"
                );
                assert!(
                    may_have || leg.verdict != Verdict::Settled,
                    "firm/{firm} settles a trade that leaves it {least} to {most}: {leg:?}"
                );
            }
        }
    }

    /// Checks that a read shows every trade that was confirmed before it was sent, none that began after it was
    /// answered, and each of the others once and whole, or not at all. `shown` is the cash, and perhaps the shares.
    pub fn check_reading(&self, reading: &Reading, shown: &[i128]) {
        let sent = if reading.is_linearizable { reading.sent } else { Duration::ZERO };
        let is_due = |leg: &&Leg| leg.times.confirmed.is_some_and(|at| at < sent);
        let due = self.sum(self.legs.iter().filter(is_due));
        let open = self.legs.iter().filter(|leg| {
            !is_due(leg) && leg.times.began <= reading.answered && leg.made != [0, 0]
        });
        let open: Vec<Amounts> = open.map(|leg| leg.made).collect();
        let is_within = shown.iter().enumerate().all(|(asset, amount)| {
            let (least, most) = range(due[asset], open.iter().map(|made| made[asset]));
            (least.max(0)..=most).contains(amount)
        });
        let is_whole = || {
            let mut sums = BTreeSet::from([due]);
            for made in &open {
                sums.extend(sums.iter().map(|sum| add(*sum, *made)).collect::<Vec<_>>());
            }
            sums.iter().any(|sum| sum.starts_with(shown))
        };
        assert!(
            is_within && (open.len() > OPEN_TRADES_MAX || is_whole()),
            "promise 4: firm/{} shows {shown:?}, but has {due:?} and some of {open:?}: {reading:?}",
            self.firm,
        );
    }

    fn sum<'a>(&self, legs: impl Iterator<Item = &'a Leg>) -> Amounts {
        legs.fold(self.opening, |sum, leg| add(sum, leg.made))
    }
}

fn add(left: Amounts, right: Amounts) -> Amounts {
    [CASH, SHARES].map(|asset| left[asset] + right[asset])
}

/// The least and the most that some of the changes can make of an amount.
fn range(amount: i128, changes: impl Iterator<Item = i128>) -> (i128, i128) {
    changes.fold((amount, amount), |(least, most), it| (least + it.min(0), most + it.max(0)))
}
