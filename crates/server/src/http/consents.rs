//! The actors whose last word to the client of a stream was yes.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use crank_kernel::ActorId;

/// At least so many of the latest are remembered. That takes up to 300 KB.
const REMEMBERED: usize = 14_000;

/// Each actor is kept as a digest of its name. The key is secret, so nobody can choose a name that passes for another.
#[derive(Default)]
pub struct Consents {
    key: RandomState,
    newer: HashSet<u64>,
    older: HashSet<u64>,
}

impl Consents {
    pub fn contains(&self, actor: &ActorId) -> bool {
        let digest = self.key.hash_one(actor);
        self.newer.contains(&digest) || self.older.contains(&digest)
    }

    pub fn set(&mut self, actor: &ActorId, consents: bool) {
        let digest = self.key.hash_one(actor);
        if !consents {
            self.newer.remove(&digest);
            self.older.remove(&digest);
        } else if self.newer.insert(digest) && self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
    }
}

#[test]
fn the_latest_consents_are_kept_until_they_are_withdrawn() {
    let actor = |id: usize| ActorId::new("deal", id.to_string().as_str());
    let mut consents = Consents::default();
    (0..=2 * REMEMBERED).for_each(|id| consents.set(&actor(id), true));
    consents.set(&actor(REMEMBERED + 1), false);
    let ids = [REMEMBERED - 1, REMEMBERED, REMEMBERED + 1, 2 * REMEMBERED];
    assert_eq!(ids.map(|id| consents.contains(&actor(id))), [false, true, false, true]);
}
