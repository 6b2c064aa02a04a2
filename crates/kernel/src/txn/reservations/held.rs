//! The [reservations](super) at this kernel's homes, and the asks that wait there.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::{Changes, Ticket};
use crate::actors::ActorName;
use crate::api::slots::Slots;
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::escrow::Change;
use crate::messages::txn::{LogicalTime, TxnId};
use crate::txn::locks::{Age, Item, Lock, Locks, Mode};
use crate::txn::record::Kernels;
use crate::{BatchIndex, DeliveryId, Fault, KernelId, Time};

/// Each goes by [the name](holder_of) under which it holds its locks.
pub(crate) struct Held {
    all: HashedTable<TxnId, Entry>,
    /// Those that are short, by when they are declined. It follows from `all`.
    short: BTreeSet<(Time, TxnId)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub home: ActorName,
    pub changes: Changes,
    pub stage: Stage,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It has its locks, with this age. Its branch may have been asked to give it up.
    Reserved { since: LogicalTime, is_revoked: bool },
    /// It holds nothing, and is tried again in every batch.
    Short(Box<Shortage>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Shortage {
    /// The place of the change that it lacks the asset for.
    pub place: u8,
    pub proof: Proof,
    pub until: Time,
    /// The crank that has taken it in.
    pub source: DeliveryId,
}

/// How far the home has got in showing that a refusal stands.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Proof {
    NotBegun,
    /// These kernels may have decided on credits before this batch.
    Flushing {
        batch: BatchIndex,
        kernels: Kernels,
    },
    /// Without the open debits it would have so much to spare.
    InDoubt {
        slack: u64,
    },
}

/// The name of a reservation among the holders of locks. It is that of no transaction, but leads to the kernel that decides on it.
pub(crate) fn holder_of(slots: Slots, branch: KernelId, Ticket(number): Ticket) -> TxnId {
    TxnId { vat: slots.vat_on(branch), number }
}

/// The locks that a part would take for these changes: the escrow's, and then each asset's.
pub(crate) fn locks_of(home: &ActorName, changes: &[Change<'_>]) -> SmallVec<[(Lock, Mode); 3]> {
    let mut locks: SmallVec<_> = smallvec![(Lock::of(home, Item::Escrow), Mode::Shared)];
    changes.iter().for_each(|it| locks.push((Lock::of(home, Item::Asset(it.0)), Mode::Partial)));
    locks
}

impl Held {
    pub fn restore(saved: &mut Saved, locks: &mut Locks) -> Result<Self, Fault> {
        let all = HashedTable::<_, Entry>::restore(Section::HeldReservations, saved)?;
        let mut short = BTreeSet::new();
        for (&txn, entry) in all.sorted() {
            match &entry.stage {
                &Stage::Reserved { since: began, .. } => {
                    for (lock, mode) in locks_of(&entry.home, &entry.changes.list()) {
                        locks.add(lock, mode, Age { began, txn });
                    }
                }
                Stage::Short(shortage) => _ = short.insert((shortage.until, txn)),
            }
        }
        Ok(Self { all, short })
    }

    pub fn count(&self) -> usize {
        self.all.values().count()
    }

    pub fn get(&self, holder: TxnId) -> Option<&Entry> {
        self.all.get(&holder)
    }

    /// Takes one out. It keeps its locks.
    pub fn take(&mut self, holder: TxnId) -> Option<Entry> {
        let entry = self.all.remove(&holder)?;
        if let Stage::Short(shortage) = &entry.stage {
            self.short.remove(&(shortage.until, holder));
        }
        Some(entry)
    }

    pub fn put(&mut self, holder: TxnId, entry: Entry) {
        if let Stage::Short(shortage) = &entry.stage {
            self.short.insert((shortage.until, holder));
        }
        self.all.add(&holder, entry);
    }

    /// When the oldest of those that are short is declined.
    #[inline]
    pub fn next_due(&self) -> Option<Time> {
        self.short.first().map(|it| it.0)
    }

    /// Those that are short, oldest first.
    pub fn short(&self) -> impl Iterator<Item = (TxnId, &Entry, &Shortage)> {
        self.short.iter().map(|&(_, holder)| match self.get(holder) {
            Some(entry @ Entry { stage: Stage::Short(it), .. }) => (holder, entry, &**it),
            _ => unreachable!("it is listed as short"),
        })
    }
}

impl Part for Held {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.all.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { all, short } = self;
        all.list(listing);
        listing.unsaved("Held::short", || short);
    }
}
