//! Lets a stream repeat a leader's refusal by itself, for a moment.
//!
//! Most of what a refusal costs is the way to the node's thread and back. Once a leader has said that it takes no call to
//! *any* actor of a type, it has far more waiting than it can run in [`REFUSAL_LASTS`], so nothing is lost by not asking.

use std::hash::BuildHasher;

use crank_kernel::KernelId;
use crank_node::{Overload, Reply};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

use crate::timeouts::http_stream::REFUSAL_LASTS;

/// Until when each kernel refuses one stream's principal, by the [hash](hash_type) of the actor's type.
#[derive(Default)]
pub struct FullKernels(FxHashMap<(KernelId, u64), Instant>);

pub fn hash_type(actor_type: &str) -> u64 {
    FxBuildHasher.hash_one(actor_type)
}

impl FullKernels {
    pub fn note(&mut self, target: (KernelId, u64), reply: &Reply, now: Instant) {
        if matches!(reply, Reply::Refused(problem) if Overload::Kernel.is(problem))
            && self.0.insert(target, now + REFUSAL_LASTS).is_none()
        {
            self.0.retain(|_, until| now < *until);
        }
    }

    pub fn refuses(&self, target: (KernelId, u64), now: Instant) -> bool {
        self.0.get(&target).is_some_and(|until| now < *until)
    }
}

#[test]
fn only_a_refusal_of_all_actors_is_repeated_for_that_kernel_and_type_and_not_for_long() {
    let (mut full, now) = (FullKernels::default(), Instant::now());
    let targets = [(0, "firm"), (0, "contract"), (1, "firm")];
    let targets = targets.map(|(kernel, name)| (KernelId(kernel), hash_type(name)));
    full.note(targets[0], &Reply::Refused(Overload::Kernel.into()), now);
    full.note(targets[1], &Reply::Refused(Overload::Sender.into()), now);
    assert_eq!(targets.map(|it| full.refuses(it, now)), [true, false, false]);
    assert!(!full.refuses(targets[0], now + REFUSAL_LASTS));
}
