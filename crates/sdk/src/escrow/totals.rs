//! Adding up what the parts of an actor own, for a combined read.
//!
//! The node reads all parts as they were at one moment. Every part shows whole changes, and no change is at two
//! parts. Two things have all parts read again:
//!
//! - A branch was closing, so its accounts may be on their way to the home.
//! - A sum is negative. No state of the actor has one, so the node will find that its parts did not stand still.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::status::{Stage, Status};
use super::store::Store;
use crate::bytes::equal;

/// What one part owns. A branch's names are borrowed from its result, since copies would cost too much fuel.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Part")]
pub struct Part<Name = String> {
    /// The split that it belongs to, or 0 for a branch that is not open.
    pub generation: u64,
    /// Whether some of its accounts are on their way to the home.
    pub is_moving: bool,
    /// Holds that were taken there, less those that were ended there.
    pub holds: i64,
    /// In the order of the names.
    pub owned: Vec<(Name, i64)>,
}

impl Part {
    /// Reads one asset of a part, or all.
    pub fn read(store: &impl Store, status: &Status, only: Option<&str>) -> Self {
        let mut owned: Vec<_> = match only {
            Some(asset) => vec![(asset.to_owned(), store.account(asset).owned)],
            None => store.accounts().map(|(asset, account)| (asset, account.owned)).collect(),
        };
        owned.retain(|(_, amount)| *amount != 0);
        let Status { generation, holds, stage, .. } = *status;
        Self { generation, is_moving: stage == Stage::Moving, holds, owned }
    }

    /// Adds the branches to the home's own part. Gives nothing if they must be read again.
    pub fn combine<Name: AsRef<str>>(
        mut self,
        home: &Status,
        mut branch: impl FnMut(u32) -> Part<Name>,
    ) -> Option<Self> {
        if home.stage == Stage::Recovering {
            return None;
        }
        for number in 0..home.branches {
            let part = branch(number);
            let is_closing = home.stage != Stage::Steady && number + 1 == home.branches;
            if part.generation != home.generation && !is_closing {
                // It had yet to open. Whatever an earlier branch there owned has reached the home.
                continue;
            }
            if part.generation != home.generation || part.is_moving || self.is_moving {
                return None;
            }
            self.holds += part.holds;
            self.add(&part.owned);
        }
        self.owned.iter().all(|(_, amount)| *amount >= 0).then_some(self)
    }

    /// Walks both lists once, since a large actor has thousands of assets at each of its branches.
    fn add(&mut self, other: &[(impl AsRef<str>, i64)]) {
        let (known, mut place) = (self.owned.len(), 0);
        for (asset, amount) in other {
            let asset = asset.as_ref();
            loop {
                // Equality comes first, since it is the usual case and the cheaper test.
                match self.owned[..known].get_mut(place) {
                    Some((name, sum)) if equal(name.as_bytes(), asset.as_bytes()) => {
                        (*sum, place) = (sum.wrapping_add(*amount), place + 1);
                        break;
                    }
                    Some((name, _)) if name.as_str() < asset => place += 1,
                    _ => break self.owned.push((asset.to_owned(), *amount)),
                }
            }
        }
        if self.owned.len() > known {
            self.owned.sort_by(|left, right| left.0.cmp(&right.0));
        }
    }
}
