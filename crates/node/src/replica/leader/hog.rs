//! Who has filled a leader's queue.
//!
//! Allowances are for each node, so one principal can send a kernel far more than its queue holds by going
//! through many. A full queue must then refuse that principal, and not whoever comes next. Counts for each
//! principal would cost every request something, so a sample is taken instead, and only once the queue is full.

use std::hash::BuildHasher;

use crank_kernel::{Query, Request};
use rustc_hash::FxBuildHasher;

use crate::Operation;

/// Stands for a principal, an actor or a method. Only an admin names principals, so nobody can aim for a collision of those.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

    /// Stand for the actor and the method that are called. All other operations have the default.
    pub fn of_callee(operation: &Operation) -> [Self; 2] {
        let Operation::Call(Request { actor, method, .. }, _) = operation else {
            return Default::default();
        };
        [&actor.id, method]
            .map(|name| Self(FxBuildHasher.hash_one((&actor.actor_type, name)) as u32))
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

#[test]
fn a_hog_has_more_than_all_others_together() {
    let hog = |all: &[(u32, usize)]| majority(all.iter().map(|&(id, weight)| (Sender(id), weight)));
    assert_eq!(hog(&[(1, 2), (2, 3), (3, 1), (1, 3)]), Some(Sender(1)));
    assert_eq!(hog(&[(1, 2), (2, 3), (3, 1), (1, 2)]), None);
    assert_eq!(hog(&[]), None);
}
