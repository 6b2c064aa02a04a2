//! Refuses in the client most of what an overloaded actor or kernel would refuse anyway.
//!
//! A refusal costs a node little, but it is the node that does the work, so twice as many refusals as answers slow
//! that down. A target that keeps refusing is therefore sent only nine attempts for each eight that it answers.
//! That is enough to keep it busy, and nobody else is affected.

use std::hash::BuildHasher;
use std::time::Duration;

use crank_abi::Address;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

/// What an attempt is told that is beyond its ration.
pub(crate) const HELD_BACK: &str = "this actor or its kernel is sent far more than it can do";

/// Actors that can be rationed at once, and as many kernels. One whose place another takes starts over.
const PLACES: usize = 512;
/// A target is rationed after so many refusals...
const REFUSALS_MIN: u32 = 50;
/// ...until it has given none for this long.
const COOLING: Duration = Duration::from_millis(250);
const ATTEMPT_COST: u32 = 8;
const ANSWER_CREDIT: u32 = 9;
/// Answers come in batches, and what they earn is spent until the next batch.
const CREDIT_MAX: u32 = 1_024 * ATTEMPT_COST;

#[derive(Debug)]
pub(crate) struct Rations(Box<[Mutex<Option<Ration>>]>);

/// Whom a refusal holds for.
#[derive(Clone, Copy)]
pub(crate) enum Target<'a> {
    Actor(Address<'a>),
    /// All actors of a type on a kernel. A leader serves the types in turn, so another may have room.
    Kernel(u32, &'a str),
}

#[derive(Debug)]
struct Ration {
    hash: u64,
    refusals: u32,
    refused_at: Instant,
    credit: u32,
}

impl Rations {
    pub fn new() -> Self {
        Self((0..2 * PLACES).map(|_| Mutex::default()).collect())
    }

    /// Whether an attempt may be sent. If so, it is paid for.
    pub fn admit(&self, target: Target<'_>, now: Instant) -> bool {
        self.with(target, now, |ration| match ration {
            Some(ration) if ration.refusals >= REFUSALS_MIN => {
                ration.credit.checked_sub(ATTEMPT_COST).map(|left| ration.credit = left).is_some()
            }
            _ => true,
        })
    }

    pub fn note_answer(&self, target: Target<'_>, now: Instant) {
        self.with(target, now, |ration| {
            if let Some(ration) = ration {
                ration.credit = CREDIT_MAX.min(ration.credit + ANSWER_CREDIT);
            }
        });
    }

    pub fn note_refusal(&self, target: Target<'_>, now: Instant) {
        let (hash, place) = self.place(target);
        let mut place = place.lock();
        place.take_if(|ration| !ration.is_current(hash, now));
        let ration = place.get_or_insert(Ration { hash, refusals: 0, refused_at: now, credit: 0 });
        (ration.refusals, ration.refused_at) = (ration.refusals.saturating_add(1), now);
    }

    fn with<T>(
        &self,
        target: Target<'_>,
        now: Instant,
        work: impl FnOnce(Option<&mut Ration>) -> T,
    ) -> T {
        let (hash, place) = self.place(target);
        work(place.lock().as_mut().filter(|ration| ration.is_current(hash, now)))
    }

    fn place(&self, target: Target<'_>) -> (u64, &Mutex<Option<Ration>>) {
        let (first, hash) = match target {
            Target::Actor(Address { actor_type, id }) => {
                (0, FxBuildHasher.hash_one((actor_type, id)))
            }
            // One type's kernels then take no places from each other.
            Target::Kernel(kernel, actor_type) => {
                (PLACES, FxBuildHasher.hash_one(actor_type).wrapping_add(kernel.into()))
            }
        };
        (hash, &self.0[first + hash as usize % PLACES])
    }
}

impl Ration {
    fn is_current(&self, hash: u64, now: Instant) -> bool {
        self.hash == hash && now < self.refused_at + COOLING
    }
}

#[test]
fn a_target_that_keeps_refusing_is_sent_little_more_than_it_answers() {
    let actors = ["hot", "other"].map(|id| Target::Actor(Address { actor_type: "contract", id }));
    let kernels = [3, 4].map(|kernel| Target::Kernel(kernel, "contract"));
    let types = ["contract", "firm"].map(|actor_type| Target::Kernel(3, actor_type));
    for [hot, other] in [actors, kernels, types] {
        let (rations, now) = (Rations::new(), Instant::now());
        let admitted = |target, now| (0..1_000).filter(|_| rations.admit(target, now)).count();
        (1..REFUSALS_MIN).for_each(|_| rations.note_refusal(hot, now));
        assert_eq!(admitted(hot, now), 1_000);

        rations.note_refusal(hot, now);
        (0..100).for_each(|_| rations.note_answer(hot, now));
        assert_eq!([admitted(hot, now), admitted(other, now)], [112, 1_000]);
        assert_eq!(admitted(hot, now + COOLING), 1_000);
    }
}
