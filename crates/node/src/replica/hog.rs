//! Who has filled a leader's queue.
//!
//! Allowances are for each node, so one principal can send a kernel far more than its queue holds by going
//! through many. A full queue must then refuse that principal, and not whoever comes next. Counts for each
//! principal would cost every request something, so a sample is taken instead, and only once the queue is full.
//!
//! In the same way, calls that wait for a few slow actors must not keep out those to their neighbours.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use crank_kernel::{Query, Request};
use rustc_hash::FxBuildHasher;

use crate::Operation;

/// Stands for a principal. Only an admin chooses their names, so nobody can aim for a collision.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender(u32);

impl Sender {
    pub fn of(operation: &Operation) -> Self {
        let principal = match operation {
            Operation::Read(query, _) => return Self::of_view(query).unwrap_or_default(),
            Operation::Call(request, _) => &request.principal,
            Operation::Directive(directive) => &directive.principal,
            Operation::Command(_) => "",
        };
        Self(FxBuildHasher.hash_one(principal) as u32)
    }

    /// Stands for the actor that is called. All other operations have the default.
    pub fn of_actor(operation: &Operation) -> Self {
        let Operation::Call(Request { actor, .. }, _) = operation else { return Self::default() };
        Self(FxBuildHasher.hash_one((&actor.actor_type, &actor.id)) as u32)
    }

    /// The reader of a query that runs an actor's code. Where that names no principal, the actor stands in.
    pub fn of_view(query: &Query) -> Option<Self> {
        let hash = match query {
            Query::View { principal, .. } | Query::Combine { principal, .. }
                if !principal.is_empty() =>
            {
                FxBuildHasher.hash_one(principal)
            }
            Query::View { actor, .. }
            | Query::Combine { actor, .. }
            | Query::Branch { actor, .. } => FxBuildHasher.hash_one((&actor.actor_type, &actor.id)),
            _ => return None,
        };
        Some(Self(hash as u32))
    }
}

/// So many of those that wait in one place are looked at to find a hog.
pub const SAMPLE: usize = 16;

/// Whoever has more than half of all the weight, by Boyer and Moore's vote.
pub fn majority(weights: impl Iterator<Item = (Sender, usize)> + Clone) -> Option<Sender> {
    let lead_of = |suspect, (sender, weight): (Sender, usize)| {
        if sender == suspect { weight as i64 } else { -(weight as i64) }
    };
    let (suspect, _) = weights.clone().fold((Sender::default(), 0), |(suspect, lead), vote| {
        let lead = lead + lead_of(suspect, vote);
        if lead < 0 { (vote.0, -lead) } else { (suspect, lead) }
    });
    (weights.map(|vote| lead_of(suspect, vote)).sum::<i64>() > 0).then_some(suspect)
}

/// Whether a few others have more than half of all the weight. Each of them has more than one part of a sample.
pub fn is_outweighed(one: Sender, weights: impl Iterator<Item = (Sender, usize)>) -> bool {
    let mut sums = BTreeMap::<Sender, usize>::new();
    weights.for_each(|(sender, weight)| *sums.entry(sender).or_default() += weight);
    let total: usize = sums.values().sum();
    sums.retain(|_, sum| *sum * SAMPLE * 2 > total * 3);
    !sums.contains_key(&one) && sums.values().sum::<usize>() * 2 > total
}

#[test]
fn a_hog_has_more_than_all_others_together() {
    let hog = |all: &[(u32, usize)]| majority(all.iter().map(|&(id, weight)| (Sender(id), weight)));
    assert_eq!(hog(&[(1, 2), (2, 3), (3, 1), (1, 3)]), Some(Sender(1)));
    assert_eq!(hog(&[(1, 2), (2, 3), (3, 1), (1, 2)]), None);
    assert_eq!(hog(&[]), None);
}
