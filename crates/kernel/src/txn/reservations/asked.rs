//! The [reservations](super) that this kernel's roots have asked for, in their present attempts.

use std::collections::BTreeMap;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use super::notes::Answer;
use super::{Changes, Ticket};
use crate::actors::ActorName;
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::lookup::Lookup;
use crate::messages::txn::TxnId;
use crate::{Fault, KernelId};

/// Invariant: an attempt has at most one at each branch.
pub(crate) struct Asked {
    by_root: HashedTable<TxnId, Vec<Entry>>,
    /// It follows from those.
    roots: Lookup<Ticket, TxnId>,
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

impl Entry {
    /// Whether the home must yet hear of its end.
    pub fn is_open(&self) -> bool {
        matches!(self.answer, None | Some(Answer::Reserved))
    }
}

impl Asked {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let by_root = HashedTable::<_, Vec<Entry>>::restore(Section::AskedReservations, saved)?;
        let tickets = by_root.sorted().flat_map(|(txn, all)| all.iter().map(|it| (it.ticket, *txn)));
        Ok(Self { roots: tickets.collect(), by_root })
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.roots.len() == 0
    }

    pub fn of(&self, root: TxnId) -> &[Entry] {
        self.by_root.get(&root).map_or(&[], |it| it)
    }

    pub fn add(&mut self, root: TxnId, ticket: Ticket, wanted: Box<Wanted>) {
        let mut all = self.by_root.remove(&root).unwrap_or_default();
        all.push(Entry { ticket, wanted, answer: None });
        self.by_root.add(&root, all);
        self.roots.add(ticket, root);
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
        Some((root, before?))
    }

    pub fn remove(&mut self, root: TxnId) -> Vec<Entry> {
        let all = self.by_root.remove(&root).unwrap_or_default();
        all.iter().for_each(|it| _ = self.roots.remove(&it.ticket));
        all
    }
}

impl Part for Asked {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.by_root.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { by_root, roots } = self;
        by_root.list(listing);
        listing.unsaved("Asked::roots", || BTreeMap::from_iter(roots.unordered(0).copied()));
    }
}
