//! The actors whose last word to the client of a stream was yes.
//!
//! One that is destroyed cannot be asked again, so its consent covers what it has emitted until then, and nothing later.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use crank_kernel::{ActorId, BatchIndex};

/// At least so many of the latest are remembered. That takes up to 300 KB.
const REMEMBERED: usize = 7_000;
/// The end of a consent whose actor is not known to be gone.
const NO_END: BatchIndex = BatchIndex(u64::MAX);

/// Each actor is kept as a digest of its name. The key is secret, so nobody can choose a name that passes for another.
#[derive(Default)]
pub struct Consents {
    key: RandomState,
    newer: HashMap<u64, BatchIndex>,
    older: HashMap<u64, BatchIndex>,
}

/// Whether an actor has anything stored.
#[derive(Clone, Copy)]
pub enum Presence {
    Stored,
    /// The batch is one of the stream's kernel.
    AbsentAt(BatchIndex),
}

impl Consents {
    /// Whether it has said yes, and is not known to be gone. Only an answer that differs needs to be [noted](Self::note).
    pub fn stands(&self, actor: &ActorId) -> bool {
        self.end(actor) == Some(NO_END)
    }

    /// Whether an event of this batch is from an actor that had said yes, and has been destroyed since.
    pub fn covers(&self, actor: &ActorId, batch: BatchIndex) -> bool {
        self.end(actor).is_some_and(|end| end != NO_END && batch <= end)
    }

    pub fn note(&mut self, actor: &ActorId, says_yes: bool, presence: Presence) {
        let end = match (says_yes, presence) {
            (true, Presence::Stored) => Some(NO_END),
            // It may have been destroyed just after its yes.
            (true, Presence::AbsentAt(batch)) => Some(batch),
            (false, Presence::AbsentAt(batch)) if self.stands(actor) => Some(batch),
            _ => None,
        };
        let digest = self.key.hash_one(actor);
        self.older.remove(&digest);
        self.newer.remove(&digest);
        self.newer.extend(end.map(|end| (digest, end)));
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
    }

    fn end(&self, actor: &ActorId) -> Option<BatchIndex> {
        let digest = self.key.hash_one(actor);
        self.newer.get(&digest).or(self.older.get(&digest)).copied()
    }
}

#[test]
fn the_latest_consents_are_kept_until_they_are_withdrawn() {
    let actor = |id: usize| ActorId::new("deal", id.to_string().as_str());
    let mut consents = Consents::default();
    (0..=2 * REMEMBERED).for_each(|id| consents.note(&actor(id), true, Presence::Stored));
    consents.note(&actor(REMEMBERED + 1), false, Presence::Stored);
    let ids = [REMEMBERED - 1, REMEMBERED, REMEMBERED + 1, 2 * REMEMBERED];
    assert_eq!(ids.map(|id| consents.stands(&actor(id))), [false, true, false, true]);
}

#[test]
fn only_an_actor_that_was_stored_leaves_a_consent_and_only_for_its_own_time() {
    let (actor, gone) = (ActorId::new("deal", "d"), Presence::AbsentAt(BatchIndex(5)));
    let covered = |at_first| {
        let mut consents = Consents::default();
        consents.note(&actor, true, at_first);
        consents.note(&actor, false, gone);
        [5, 6].map(|batch| consents.covers(&actor, BatchIndex(batch)))
    };
    assert_eq!([Presence::Stored, gone].map(covered), [[true, false], [false, false]]);
}

#[test]
fn an_actor_that_is_gone_just_after_its_yes_is_heard_up_to_then_and_no_further() {
    let (actor, mut consents) = (ActorId::new("deal", "d"), Consents::default());
    consents.note(&actor, true, Presence::AbsentAt(BatchIndex(5)));
    assert_eq!([5, 6].map(|batch| consents.covers(&actor, BatchIndex(batch))), [true, false]);
    assert!(!consents.stands(&actor), "a later refusal would move the end");
}
