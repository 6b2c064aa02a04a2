//! The actors, tasks and transactions that a batch's messages are for, which it [fetches ahead](crate::crank::lookahead).

use crank_abi::{Address, VatId};

use crate::NAME_BYTES_MAX;
use crate::actors::ActorName;
use crate::api::id::{InVat, TaskId};
use crate::collections::index::Tag;
use crate::messages::txn::TxnId;

/// A batch runs about this many ordinary cranks. What waits behind them would be cold again by its turn.
pub(crate) const NEEDS_MAX: usize = 320;

/// What the messages that a batch has taken in are for.
#[derive(Default)]
pub(crate) struct Needs {
    actors: Vec<ActorName>,
    tasks: Vec<InVat<TaskId>>,
    transactions: Vec<TxnId>,
    /// Actors, as the store's index knows them. A request's is here from the start.
    pub tags: Vec<Tag>,
}

impl Needs {
    pub fn note_actor(&mut self, vat: VatId, actor: Address<'_>) {
        if self.has_room() && actor.actor_type.len() <= NAME_BYTES_MAX {
            self.actors.push(ActorName::new(vat, actor));
        }
    }

    pub fn note_task(&mut self, task: InVat<TaskId>) {
        if self.has_room() {
            self.tasks.push(task);
        }
    }

    pub fn note_transaction(&mut self, txn: TxnId) {
        if self.has_room() {
            self.transactions.push(txn);
        }
    }

    pub fn transactions(&self) -> &[TxnId] {
        &self.transactions
    }

    pub fn actors(&self) -> &[ActorName] {
        &self.actors
    }

    pub fn tasks(&self) -> &[InVat<TaskId>] {
        &self.tasks
    }

    pub fn clear(&mut self) {
        self.actors.clear();
        self.tasks.clear();
        self.transactions.clear();
        self.tags.clear();
    }

    fn has_room(&self) -> bool {
        self.actors.len() + self.tasks.len() + self.transactions.len() < NEEDS_MAX
    }
}
