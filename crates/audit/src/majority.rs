//! Compares what a kernel's replicas say of the end of its history, before any of it is believed.
//!
//! A majority voted on each checkpoint, but a tail comes from one replica's memory. So where two replicas of one
//! era give different digests for a batch, the digest that more replicas give counts.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Era, Hash, KernelId};
use crank_node::NodeId;
use crank_storage::Inventory;
use crank_storage::segment::Segment;

use crate::ExportError;
use crate::sweep::side_by_side;

/// One replica's digests, from its checkpoint to the end of its tail, and the era in which they end.
struct Account {
    era: Era,
    digests: BTreeMap<BatchIndex, Hash>,
}

impl Account {
    fn of(kernel: KernelId, inventory: &Inventory) -> Self {
        let mut summary = inventory.manifest.clone().map(|it| it.summary).unwrap_or_default();
        let mut digests = BTreeMap::from([(summary.batch, summary.digest)]);
        let tail = inventory.tail.as_ref().and_then(|file| Segment::decode(kernel, file).ok());
        if let Some(tail) = tail.filter(|tail| tail.span().last > summary.batch) {
            summary = tail.before().clone();
            for recorded in tail.batches().unwrap_or_default() {
                summary.advance(&recorded);
                digests.insert(summary.batch, summary.digest);
            }
        }
        Self { era: summary.era, digests }
    }
}

/// Leaves out the replicas that are outvoted. Fails if as many give one digest as another.
pub(crate) fn without_outvoted(
    kernel: KernelId,
    mut inventories: Vec<(NodeId, Inventory)>,
) -> Result<Vec<(NodeId, Inventory)>, ExportError> {
    if inventories.len() < 2 {
        return Ok(inventories);
    }
    let mut accounts = side_by_side(&inventories, |(_, it)| Account::of(kernel, it));
    while let Some((era, batch)) = first_dispute(&accounts) {
        let says = |it: &Account| it.digests.get(&batch).copied().filter(|_| it.era == era);
        let said: Vec<_> = accounts.iter().map(says).collect();
        let votes = |digest: &Hash| said.iter().flatten().filter(|it| *it == digest).count();
        let voters = said.iter().flatten().count();
        let agreed = said.iter().flatten().find(|digest| votes(digest) > voters / 2);
        let agreed = *agreed.ok_or(ExportError::Disputed(kernel, batch))?;
        let pairs = inventories.into_iter().zip(accounts);
        let kept = pairs.filter(|(_, account)| says(account).is_none_or(|it| it == agreed));
        (inventories, accounts) = kept.unzip();
    }
    Ok(inventories)
}

/// A forced recovery uses batch numbers again, so replicas of different eras may rightly differ.
fn first_dispute(accounts: &[Account]) -> Option<(Era, BatchIndex)> {
    let pairs = accounts.iter().flat_map(|one| accounts.iter().map(move |other| (one, other)));
    let disputes = pairs.filter(|(one, other)| one.era == other.era).filter_map(|(one, other)| {
        let differs = |(batch, digest): &(&BatchIndex, &Hash)| {
            other.digests.get(*batch).is_some_and(|theirs| theirs != *digest)
        };
        one.digests.iter().find(differs).map(|(&batch, _)| (one.era, batch))
    });
    disputes.min()
}
