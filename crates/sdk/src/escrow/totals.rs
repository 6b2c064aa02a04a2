//! Adding up what the parts of an actor own, for a combined read.
//!
//! The node reads all parts as they were at one moment. Every part shows whole changes, and no change is at two
//! parts. A branch that closes keeps a copy of each page of accounts until the home has taken it over, so what is on its
//! way is counted too, even if it waits for a home that is paused.
//!
//! All parts are read again if they cannot be of one moment: the home has pages that the branch had not sent, or a sum
//! is negative.
//!
//! After lost batches, the parts may disagree on what was moved. So until the actor has recovered, a read *recounts*: it adds
//! up the changes that were made at each part, on every kernel. No step of a recovery alters those sums.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::recovery::in_range;
use super::status::{Stage, Status};
use super::store::Store;
use super::sums::Sums;

/// What one part owns. A branch's names are borrowed from its result, since copies would cost too much fuel.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Part")]
pub struct Part<Name = String> {
    /// The split that it belongs to, or 0 for a branch that is not open.
    pub generation: u64,
    /// How many pages of accounts it has sent to the home, while it has more.
    pub pages: u32,
    /// Those of them that the home may not have yet.
    pub sent: Vec<Page<Name>>,
    /// Holds that were taken there, less those that were ended there.
    pub holds: i64,
    /// In the order of the names.
    pub owned: Vec<(Name, i64)>,
}

/// What a closing branch has sent to the home in one message. Only reads use it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Page")]
pub struct Page<Name = String> {
    /// The split that it belongs to.
    pub generation: u64,
    /// Its place among the branch's pages, from 0.
    pub number: u32,
    /// The branch's holds if it is the last, and otherwise 0.
    pub holds: i64,
    /// In the order of the names.
    pub owned: Vec<(Name, i64)>,
}

impl<Name: AsRef<str>> Part<Name> {
    /// Leaves out all other assets, if one is named.
    pub fn narrow(mut self, only: Option<&str>) -> Self {
        let Some(only) = only else { return self };
        let lists = self.sent.iter_mut().map(|page| &mut page.owned).chain([&mut self.owned]);
        lists.for_each(|owned| owned.retain(|(asset, _)| asset.as_ref() == only));
        self
    }
}

impl Part {
    /// Reads one asset of a part, or all.
    pub fn read(store: &impl Store, status: &Status, only: Option<&str>) -> Self {
        let mut owned: Vec<_> = match only {
            Some(asset) => vec![(asset.to_owned(), store.account(asset).owned)],
            None => store.accounts().map(|(asset, account)| (asset, account.owned)).collect(),
        };
        owned.retain(|(_, amount)| *amount != 0);
        let Status { generation, holds, pages, .. } = *status;
        Self { generation, pages, sent: store.pages().collect(), holds, owned }.narrow(only)
    }

    /// The same for a recount: what the changes that were made at a part add up to, and the holds of its own tasks.
    pub fn made(store: &impl Store, is_home: bool, only: Option<&str>) -> Self {
        let mut sums = BTreeMap::from_iter(Self::read(store, &Status::default(), only).owned);
        let moved = store.moved_from(only.unwrap_or_default());
        for (asset, moved) in moved.take_while(|(asset, _)| only.is_none_or(|only| only == asset)) {
            let sum = sums.entry(asset).or_default();
            *sum = if is_home { sum.wrapping_sub(moved) } else { sum.wrapping_add(moved) };
        }
        let owned = sums.into_iter().filter(|(_, amount)| *amount != 0).collect();
        Self { holds: store.holds_from("").count() as i64, owned, ..Self::default() }
    }

    /// Has each branch added to the home's own part, in turn, so that only one is in memory. Gives nothing if they must be read again.
    pub fn combine(
        mut self,
        home: &Status,
        mut add: impl FnMut(u32, &mut Combined<'_>) -> Option<()>,
    ) -> Option<Self> {
        let mut combined = Combined { home, holds: self.holds, sums: Sums::new(self.owned) };
        (0..home.branches).try_for_each(|number| add(number, &mut combined))?;
        (self.holds, self.owned) = (combined.holds, combined.sums.into_sorted());
        if home.stage == Stage::Recovering {
            self.owned.iter_mut().for_each(|(_, amount)| *amount = in_range(*amount));
        }
        self.owned.iter().all(|(_, amount)| *amount >= 0).then_some(self)
    }
}

/// The home's part, and the branches that have been added to it so far.
pub struct Combined<'a> {
    home: &'a Status,
    holds: i64,
    sums: Sums,
}

impl Combined<'_> {
    /// Adds a branch. Gives nothing if it cannot be of the same moment as the home.
    pub fn add(&mut self, number: u32, part: &Part<impl AsRef<str>>) -> Option<()> {
        let home = self.home;
        let taken = if number + 1 == home.branches { home.pages } else { 0 };
        let mut pages = 0;
        // Otherwise it has closed, or has yet to open. Whatever an earlier branch there owned has reached the home.
        if part.generation == home.generation {
            (pages, self.holds) = (part.pages, self.holds + part.holds);
            self.sums.add(&part.owned);
        }
        for page in part.sent.iter().filter(|page| page.generation == home.generation) {
            pages = pages.max(page.number + 1);
            if page.number >= taken {
                self.holds += page.holds;
                self.sums.add(&page.owned);
            }
        }
        (pages >= taken).then_some(())
    }
}
