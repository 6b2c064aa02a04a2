//! Adding up what the parts of a split actor own.
//!
//! The node reads all parts as they were at one moment. Every part shows whole changes, and no change is at two
//! parts. A branch that closes keeps a copy of each page of accounts until the home has taken it over, so what is on its
//! way is counted too, even if it waits for a home that is paused.
//!
//! All parts are read again if they cannot be of one moment: the home has pages that the branch had not sent, or a sum
//! is negative.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What one branch owns. Its names can be borrowed from its result.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Part<Name = String> {
    /// The split that it belongs to, or 0 for a branch that is not open.
    pub generation: u64,
    /// How many pages of accounts it has sent to the home, while it has more.
    pub pages: u32,
    /// Those of them that the home may not have yet.
    pub sent: Vec<Page<Name>>,
    /// Holds that were taken there, less those that were ended there.
    pub holds: i64,
    pub owned: Vec<(Name, i64)>,
}

/// What a closing branch has sent to the home in one message.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Page<Name = String> {
    /// The split that it belongs to.
    pub generation: u64,
    /// Its place among the branch's pages, from 0.
    pub number: u32,
    /// The branch's holds if it is the last, and otherwise 0.
    pub holds: i64,
    pub owned: Vec<(Name, i64)>,
}

/// How far the home has got with its split.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Split {
    pub generation: u64,
    /// The branches on the kernels below this number are not merged.
    pub branches: u32,
    /// How many pages of the highest branch have come.
    pub pages: u32,
}

/// The parts that have been added so far. The sums wrap around.
#[derive(Debug, Clone, Default)]
pub(crate) struct Sums {
    pub holds: i64,
    pub amounts: BTreeMap<String, i64>,
}

impl Sums {
    pub fn add(&mut self, holds: i64, owned: &[(impl AsRef<str>, i64)]) {
        self.holds = self.holds.wrapping_add(holds);
        // Parts are sorted and have mostly the same assets, so one walk finds nearly all. Every kernel waits for this.
        let (mut sums, mut others) = (self.amounts.iter_mut().peekable(), Vec::new());
        for (asset, amount) in owned.iter().map(|(asset, amount)| (asset.as_ref(), *amount)) {
            let is_same = loop {
                match sums.peek().map(|(known, _)| known.as_str().cmp(asset)) {
                    Some(Ordering::Less) => _ = sums.next(),
                    order => break order == Some(Ordering::Equal),
                }
            };
            match sums.next_if(|_| is_same) {
                Some((_, sum)) => *sum = sum.wrapping_add(amount),
                None => others.push((asset, amount)),
            }
        }
        for (asset, amount) in others {
            let sum = self.amounts.entry(asset.into()).or_default();
            *sum = sum.wrapping_add(amount);
        }
    }

    /// Adds a branch. Gives nothing if it cannot be of the same moment as the home.
    pub fn add_branch(
        &mut self,
        home: Split,
        number: u32,
        part: &Part<impl AsRef<str>>,
    ) -> Option<()> {
        let taken = if number + 1 == home.branches { home.pages } else { 0 };
        let mut pages = 0;
        // Otherwise it has closed, or has yet to open. Whatever an earlier branch there owned has reached the home.
        if part.generation == home.generation {
            pages = part.pages;
            self.add(part.holds, &part.owned);
        }
        for page in part.sent.iter().filter(|page| page.generation == home.generation) {
            pages = pages.max(page.number.saturating_add(1));
            if page.number >= taken {
                self.add(page.holds, &page.owned);
            }
        }
        (pages >= taken).then_some(())
    }

    /// Whether these sums of all parts can be of one moment.
    pub fn is_possible(&self) -> bool {
        self.amounts.values().all(|sum| *sum >= 0)
    }
}
