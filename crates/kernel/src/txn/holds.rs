//! The amounts that a part has set aside.
//!
//! A later failure may drop any tail of a part's changes, and its `Commit` cannot be refused. So for each asset it holds the
//! lowest point of its running sum, and room for the highest. Holds never conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Time;
use crate::actors::ActorName;
use crate::collections::format_7;
use crate::collections::name::Name;
use crate::collections::prefetch::prefetch;

/// Up to so many are searched one by one.
const FEW: usize = 8;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    /// In the order in which they were made.
    all: Vec<(ActorName, Name, Hold)>,
    /// The places of the first of those, once there are more than a few.
    #[serde(skip)]
    places: BTreeMap<(ActorName, Name), usize>,
    /// How many numbers it has given out.
    count: u32,
    /// The actors whose escrows it has locked for itself, and so changes in place.
    locked: Vec<ActorName>,
    /// The home at which they all count as one open hold. A commit leaves that to the workflow which has asked for it.
    left_at: Option<ActorName>,
    /// The debits with a deadline that have been let through, in rising order.
    #[serde(deserialize_with = "format_7::added")]
    grants: Vec<Grant>,
}

/// A hold's number, the running sum to which a debit has brought it, and that debit's deadline.
pub(crate) type Grant = (u32, i64, Time);

/// Invariant: `lowest <= 0 <= highest`.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// What a [`Sums`] knows it by.
    pub number: u32,
    pub lowest: i64,
    pub highest: i64,
}

/// The changes of one run, in order, and what they come to for each hold.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sums {
    changes: SmallVec<[(u32, i64); 2]>,
    sums: SmallVec<[i64; 2]>,
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.left_at.is_none()
    }

    pub fn prefetch(&self) {
        prefetch(&self.all[..]);
    }

    pub fn left_at(&self) -> Option<&ActorName> {
        self.left_at.as_ref()
    }

    pub fn leave_at(&mut self, home: &ActorName) {
        self.left_at = Some(home.clone());
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Forgets everything, but keeps its room.
    pub fn clear(&mut self) {
        self.all.clear();
        self.locked.clear();
        self.grants.clear();
        (self.count, self.left_at) = (0, None);
        if !self.places.is_empty() {
            *self = Self::default();
        }
    }

    /// The place of a hold, which is made if it is not there. That is good until an escrow is locked.
    pub fn find(&mut self, actor: &ActorName, asset: &str) -> usize {
        let found = match self.all.len() <= FEW {
            true => {
                self.all.iter().position(|it| it.1.bytes() == asset.as_bytes() && it.0 == *actor)
            }
            false => self.find_among_many(actor, asset),
        };
        found.unwrap_or_else(|| {
            let hold = Hold { number: self.count, ..Hold::default() };
            self.all.push((actor.clone(), Name::of([asset.as_bytes()]), hold));
            self.count += 1;
            self.all.len() - 1
        })
    }

    #[cold]
    fn find_among_many(&mut self, actor: &ActorName, asset: &str) -> Option<usize> {
        for (place, (actor, asset, _)) in self.all.iter().enumerate().skip(self.places.len()) {
            self.places.insert((actor.clone(), asset.clone()), place);
        }
        self.places.get(&(actor.clone(), Name::of([asset.as_bytes()]))).copied()
    }

    pub fn at(&mut self, place: usize) -> &mut Hold {
        &mut self.all[place].2
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ActorName, &str, Hold)> {
        let text = |name| str::from_utf8(Name::bytes(name)).unwrap_or_default();
        self.all.iter().map(move |(actor, asset, hold)| (actor, text(asset), *hold))
    }

    pub fn has_grant(&self, grant: Grant) -> bool {
        self.grants.binary_search(&grant).is_ok()
    }

    pub fn add_grant(&mut self, grant: Grant) {
        if let Err(place) = self.grants.binary_search(&grant) {
            self.grants.insert(place, grant);
        }
    }

    pub fn is_locked(&self, actor: &ActorName) -> bool {
        self.locked.contains(actor)
    }

    /// Notes that an escrow is locked, and gives the holds there, which are no longer needed.
    pub fn lock(&mut self, actor: &ActorName) -> Self {
        self.locked.push(actor.clone());
        let all = Vec::from_iter(self.all.extract_if(.., |it| it.0 == *actor));
        if !all.is_empty() {
            self.places.clear();
        }
        Self { all, ..Self::default() }
    }
}

impl Hold {
    /// What must be set aside besides, for the running sum to come to this. It is negative for the asset, and positive for room.
    pub fn shortfall(self, sum: i64) -> i64 {
        sum - sum.clamp(self.lowest, self.highest)
    }

    pub fn reach(&mut self, sum: i64) {
        (self.lowest, self.highest) = (self.lowest.min(sum), self.highest.max(sum));
    }
}

impl Sums {
    /// How many changes it has.
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    /// Each change, with its hold's number.
    pub fn changes(&self) -> &[(u32, i64)] {
        &self.changes
    }

    pub fn of(&self, hold: Hold) -> i64 {
        self.sums.get(hold.number as usize).copied().unwrap_or(0)
    }

    /// The sum must stay within the hold.
    pub fn add(&mut self, hold: Hold, change: i64) {
        let place = hold.number as usize;
        self.sums.resize(self.sums.len().max(place + 1), 0);
        self.sums[place] += change;
        self.changes.push((hold.number, change));
    }

    /// Keeps only the first so many changes.
    pub fn truncate(&mut self, count: usize) {
        for (number, change) in self.changes.drain(count.min(self.changes.len())..).rev() {
            self.sums[number as usize] -= change;
        }
    }

    pub fn clear(&mut self) {
        self.changes.clear();
        self.sums.clear();
    }
}
