//! Refuses in the client most of what one overloaded actor would refuse anyway.
//!
//! A refusal costs a node little, but it is the node that runs the actor, so twice as many refusals as answers slow
//! the actor down. An actor that keeps refusing is therefore sent only nine attempts for each eight that it answers.
//! That is enough to keep it busy, and no other actor is affected.

use std::hash::BuildHasher;
use std::time::Duration;

use crank_abi::Address;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

/// Actors that can be hot at once. One whose place another takes starts over.
const PLACES: usize = 256;
/// An actor is hot after so many refusals...
const REFUSALS_MIN: u32 = 50;
/// ...until it has given none for this long.
const COOLING: Duration = Duration::from_millis(250);
const ATTEMPT_COST: u32 = 8;
const ANSWER_CREDIT: u32 = 9;
/// Answers come in batches, and what they earn is spent until the next batch.
const CREDIT_MAX: u32 = 1_024 * ATTEMPT_COST;

#[derive(Debug)]
pub(crate) struct HotActors(Box<[Mutex<Option<Actor>>]>);

#[derive(Debug)]
struct Actor {
    hash: u64,
    refusals: u32,
    refused_at: Instant,
    credit: u32,
}

impl HotActors {
    pub fn new() -> Self {
        Self((0..PLACES).map(|_| Mutex::default()).collect())
    }

    /// Whether an attempt may be sent. If so, it is paid for.
    pub fn admit(&self, address: Address<'_>, now: Instant) -> bool {
        self.with(address, now, |actor| match actor {
            Some(actor) if actor.refusals >= REFUSALS_MIN => {
                actor.credit.checked_sub(ATTEMPT_COST).map(|left| actor.credit = left).is_some()
            }
            _ => true,
        })
    }

    pub fn note_answer(&self, address: Address<'_>, now: Instant) {
        self.with(address, now, |actor| {
            if let Some(actor) = actor {
                actor.credit = CREDIT_MAX.min(actor.credit + ANSWER_CREDIT);
            }
        });
    }

    pub fn note_refusal(&self, address: Address<'_>, now: Instant) {
        let (hash, place) = self.place(address);
        let mut place = place.lock();
        place.take_if(|actor| !actor.is_current(hash, now));
        let actor = place.get_or_insert(Actor { hash, refusals: 0, refused_at: now, credit: 0 });
        (actor.refusals, actor.refused_at) = (actor.refusals.saturating_add(1), now);
    }

    fn with<T>(
        &self,
        address: Address<'_>,
        now: Instant,
        work: impl FnOnce(Option<&mut Actor>) -> T,
    ) -> T {
        let (hash, place) = self.place(address);
        work(place.lock().as_mut().filter(|actor| actor.is_current(hash, now)))
    }

    fn place(&self, Address { actor_type, id }: Address<'_>) -> (u64, &Mutex<Option<Actor>>) {
        let hash = FxBuildHasher.hash_one((actor_type, id));
        (hash, &self.0[hash as usize % PLACES])
    }
}

impl Actor {
    fn is_current(&self, hash: u64, now: Instant) -> bool {
        self.hash == hash && now < self.refused_at + COOLING
    }
}

#[test]
fn an_actor_that_keeps_refusing_is_sent_little_more_than_it_answers() {
    let (actors, now) = (HotActors::new(), Instant::now());
    let [hot, other] = ["hot", "other"].map(|id| Address { actor_type: "contract", id });
    let admitted = |actor, now| (0..1_000).filter(|_| actors.admit(actor, now)).count();
    (1..REFUSALS_MIN).for_each(|_| actors.note_refusal(hot, now));
    assert_eq!(admitted(hot, now), 1_000);

    actors.note_refusal(hot, now);
    (0..100).for_each(|_| actors.note_answer(hot, now));
    assert_eq!([admitted(hot, now), admitted(other, now)], [112, 1_000]);
    assert_eq!(admitted(hot, now + COOLING), 1_000);
}
