//! The [reservations](super) that this kernel's roots have asked for, in their present attempts.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use super::notes::Answer;
use super::{Changes, Ticket};
use crate::actors::ActorName;
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::lookup::Lookup;
use crate::messages::txn::TxnId;
use crate::txn::locks::{Item, Lock};
use crate::{Fault, KernelId};

/// Invariant: an attempt has at most one at each branch.
pub(crate) struct Asked {
    by_root: HashedTable<TxnId, Vec<Entry>>,
    /// The rest follows from those.
    roots: Lookup<Ticket, TxnId>,
    /// The assets to which one of them wants rights. Each of a burst of changes would otherwise draw a grant.
    wanted_assets: Lookup<Lock, ()>,
    /// How many each kernel has yet to answer, by its number.
    unanswered: Vec<u64>,
}

/// What a root waits for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub branch: ActorName,
    pub home: VatId,
    /// The home's.
    pub kernel: KernelId,
    pub changes: Changes,
    /// A bit for each of the changes to whose asset the branch wants rights.
    pub wants: u8,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub ticket: Ticket,
    pub wanted: Box<Wanted>,
    pub answer: Option<Answer>,
}

impl Wanted {
    /// The assets to which it wants rights, each with its bit.
    fn assets(&self) -> impl Iterator<Item = (u8, Lock)> {
        let assets = self.changes.list().into_iter().enumerate().map(|(at, it)| (1 << at, it.0));
        let wanted = assets.filter(|it| self.wants & it.0 != 0);
        wanted.map(|(bit, asset)| (bit, Lock::of(&self.branch, Item::Asset(asset))))
    }
}

impl Entry {
    /// Whether the home must yet hear of its end.
    pub fn is_open(&self) -> bool {
        matches!(self.answer, None | Some(Answer::Reserved))
    }
}

impl Asked {
    pub fn restore(saved: &mut Saved, kernels: u32) -> Result<Self, Fault> {
        let by_root = HashedTable::<_, Vec<Entry>>::restore(Section::AskedReservations, saved)?;
        let tickets =
            by_root.sorted().flat_map(|(txn, all)| all.iter().map(|it| (it.ticket, *txn)));
        let assets = by_root.values().flatten().flat_map(|it| it.wanted.assets());
        let (roots, wanted_assets) = (tickets.collect(), assets.map(|it| (it.1, ())).collect());
        let mut unanswered = vec![0; kernels as usize];
        for entry in by_root.values().flatten().filter(|it| it.answer.is_none()) {
            unanswered[entry.wanted.kernel.0 as usize] += 1;
        }
        Ok(Self { by_root, roots, wanted_assets, unanswered })
    }

    pub fn unanswered_by(&self, kernel: KernelId) -> u64 {
        self.unanswered[kernel.0 as usize]
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.roots.len() == 0
    }

    pub fn of(&self, root: TxnId) -> &[Entry] {
        self.by_root.get(&root).map_or(&[], |it| it)
    }

    /// Gives the bits of the assets to which it wants rights, and no other does.
    pub fn add(&mut self, root: TxnId, ticket: Ticket, wanted: &Wanted) -> u8 {
        let mut wants = 0;
        for (bit, asset) in wanted.assets() {
            if self.wanted_assets.get(&asset).is_none() {
                self.wanted_assets.add(asset, ());
                wants |= bit;
            }
        }
        self.unanswered[wanted.kernel.0 as usize] += 1;
        let wanted = Box::new(Wanted { wants, ..wanted.clone() });
        let mut all = self.by_root.remove(&root).unwrap_or_default();
        all.push(Entry { ticket, wanted, answer: None });
        self.by_root.add(&root, all);
        self.roots.add(ticket, root);
        wants
    }

    /// Notes an answer from this kernel, unless the reservation has ended. Gives its root, and the answer that it had before.
    pub fn answer(
        &mut self,
        (home, ticket): (KernelId, Ticket),
        answer: Answer,
    ) -> Option<(TxnId, Option<Answer>)> {
        let root = *self.roots.get(&ticket)?;
        let mut all = self.by_root.remove(&root).expect("it has this ticket");
        let entry = all.iter_mut().find(|it| it.ticket == ticket && it.wanted.kernel == home);
        let before = entry.filter(|it| it.is_open()).map(|it| it.answer.replace(answer));
        self.by_root.add(&root, all);
        self.unanswered[home.0 as usize] -= u64::from(before == Some(None));
        Some((root, before?))
    }

    pub fn remove(&mut self, root: TxnId) -> Vec<Entry> {
        let all = self.by_root.remove(&root).unwrap_or_default();
        for Entry { ticket, wanted, answer } in &all {
            self.unanswered[wanted.kernel.0 as usize] -= u64::from(answer.is_none());
            self.roots.remove(ticket);
            wanted.assets().for_each(|it| _ = self.wanted_assets.remove(&it.1));
        }
        all
    }
}

impl Part for Asked {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.by_root.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { by_root, roots, wanted_assets, unanswered } = self;
        by_root.list(listing);
        listing.unsaved("Asked::unanswered", || unanswered);
        listing.unsaved("Asked::roots", || BTreeMap::from_iter(roots.unordered(0).copied()));
        listing.unsaved("Asked::wanted_assets", || BTreeSet::from_iter(wanted_assets.unordered(0)));
    }
}
