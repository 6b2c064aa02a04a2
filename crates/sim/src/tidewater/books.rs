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

    /// Checks that the firm could afford whatever settled, and refused only what it may have been unable to afford as a whole.
    ///
    /// A trade that this firm refused may have held its leg here in an earlier attempt, but no longer did at its own refusal.
    /// So the last of some refusals is explained by none of the others, and no two can excuse each other.
    pub fn check_verdicts(&self) {
        let (firm, places) = (&self.firm, 0..self.legs.len());
        let is_refused = |&place: &usize| matches!(self.legs[place].verdict, Verdict::Refused(_));
        let mut unexplained = BTreeSet::from_iter(places.filter(is_refused));
        for (place, leg) in self.legs.iter().enumerate() {
            for asset in [CASH, SHARES].into_iter().filter(|_| leg.verdict == Verdict::Settled) {
                let (least, most) = self.range_after(place, asset, &unexplained);
                let may_have =
                    if leg.needs[asset] < 0 { most >= 0 } else { least <= i64::MAX.into() };
                assert!(
                    may_have,
                    "firm/{firm} settles a trade that leaves it {least} to {most}: {leg:?}"
                );
            }
        }
        while let Some(&first) = unexplained.first() {
            let (before, leg) = (unexplained.clone(), &self.legs[first]);
            unexplained.retain(|&place| !self.may_lack(place, &before));
            assert!(
                unexplained.len() < before.len(),
                "firm/{firm} rejects a trade that it could afford, as it does {} more: {leg:?}",
                before.len() - 1
            );
        }
    }

    /// Whether a refusal can have been true, if these legs held nothing at that moment.
    fn may_lack(&self, place: usize, idle: &BTreeSet<usize>) -> bool {
        let leg = &self.legs[place];
        let Verdict::Refused(asset) = leg.verdict else { return true };
        let (least, most) = self.range_after(place, asset, idle);
        if leg.needs[asset] < 0 { least < 0 } else { most > i64::MAX.into() }
    }

    /// What a leg can have left of an asset, with or without each trade that was open meanwhile and is not idle.
    fn range_after(&self, place: usize, asset: usize, idle: &BTreeSet<usize>) -> (i128, i128) {
        let leg = &self.legs[place];
        let has_ended = |other: &&Leg| other.times.ended < leg.times.began;
        let before = self.sum(self.legs.iter().filter(has_ended));
        let others =
            self.legs.iter().enumerate().filter(|(at, _)| *at != place && !idle.contains(at));
        let open = others
            .map(|(_, other)| other)
            .filter(|other| !has_ended(other) && other.times.began <= leg.times.ended);
        range(before[asset] + leg.needs[asset], open.map(|other| other.needs[asset]))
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

#[test]
#[should_panic(expected = "rejects a trade that it could afford")]
fn two_wrong_refusals_do_not_excuse_each_other() {
    let (began, ended) = (Duration::ZERO, Duration::from_secs(1));
    let times = Times { began, ended, crank: Default::default(), confirmed: None };
    let leg = || Leg { needs: [-60, 1], made: [0, 0], verdict: Verdict::Refused(CASH), times };
    Books { firm: "a".into(), opening: [100, 0], legs: vec![leg(), leg()] }.check_verdicts();
}
