//! Who has filled a leader's queue.
//!
//! Allowances are for each node, so one principal can send a kernel far more than its queue holds by going
//! through many. A full queue must then refuse that principal, and not whoever comes next. Counts for each
//! principal would cost every request something, so a sample is taken instead, and only once the queue is full.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::Operation;

/// Stands for a principal. Only an admin chooses their names, so nobody can aim for a collision.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sender(u32);

impl Sender {
    pub fn of(operation: &Operation) -> Self {
        let principal = match operation {
            Operation::Call(request, _) => &request.principal,
            Operation::Directive(directive) => &directive.principal,
            Operation::Command(_) | Operation::Read(..) => "",
        };
        Self(FxBuildHasher.hash_one(principal) as u32)
    }
}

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
