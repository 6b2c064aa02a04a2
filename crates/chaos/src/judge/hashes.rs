//! A batch has one hash, whoever is asked: a client's receipt, a replica, or an offline replay.

use std::collections::{BTreeMap, BTreeSet};

use super::{Check, Verdict};
use crate::record::Entry;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Receipt,
    Replica(u64),
    Replay,
}

/// By kernel and batch: who says which hash.
type Claims<'a> = BTreeMap<(u32, u64), BTreeSet<(Witness, &'a str)>>;

pub fn check(record: &[Entry], groups: &[Vec<u64>], is_closed: bool, verdict: &mut Verdict) {
    let mut claims = Claims::new();
    for entry in record {
        let (kernel, batch, witness, hash) = match entry {
            Entry::Hash { node, kernel, batch, hash } => {
                (*kernel, *batch, Witness::Replica(*node), hash)
            }
            Entry::Replayed { kernel, batch, hash } => (*kernel, *batch, Witness::Replay, hash),
            Entry::Attempt(attempt) => match attempt.reply.receipt() {
                Some(receipt) => (receipt.kernel, receipt.batch, Witness::Receipt, &receipt.hash),
                None => continue,
            },
            _ => continue,
        };
        claims.entry((kernel, batch)).or_default().insert((witness, hash));
    }
    for ((kernel, batch), claims) in &claims {
        let is_unanimous = claims.iter().map(|(_, hash)| hash).collect::<BTreeSet<_>>().len() == 1;
        // A comparison that could not be made has not passed.
        let is_compared = claims.iter().any(|(witness, _)| matches!(witness, Witness::Replica(_)));
        let is_replayed = claims.iter().any(|(witness, _)| *witness == Witness::Replay);
        let check = if is_replayed { Check::Replay } else { Check::Hashes };
        verdict.demand(check, is_unanimous && (is_compared || !is_closed), || {
            format!("kernel {kernel}, batch {batch}: {claims:?}")
        });
    }
    if is_closed {
        (0..).zip(groups).for_each(|(kernel, group)| check_reach(&claims, kernel, group, verdict));
    }
}

/// The replay has reached a kernel's last receipt and its last batch, and every replica was asked.
fn check_reach(claims: &Claims, kernel: u32, group: &[u64], verdict: &mut Verdict) {
    let mut batches = claims
        .range((kernel, 0)..=(kernel, u64::MAX))
        .rev()
        .map(|(_, claims)| claims.iter().map(|(witness, _)| *witness).collect::<BTreeSet<_>>());
    let last = batches.clone().next().unwrap_or_default();
    let last_receipt = batches.find(|witnesses| witnesses.contains(&Witness::Receipt));
    for witnesses in last_receipt.into_iter().chain([last]) {
        let mut needed = group.iter().copied().map(Witness::Replica).chain([Witness::Replay]);
        verdict.demand(Check::Replay, needed.all(|it| witnesses.contains(&it)), || {
            format!("the end of kernel {kernel} is vouched for only by {witnesses:?}")
        });
    }
}
