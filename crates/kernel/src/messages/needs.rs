//! The actors and tasks that a batch's messages are for, which it [fetches ahead](crate::crank::lookahead).

use crank_abi::{Address, VatId};

use crate::NAME_BYTES_MAX;
use crate::actors::ActorName;
use crate::api::id::{InVat, TaskId};

/// A batch runs about this many ordinary cranks. What waits behind them would be cold again by its turn.
pub(crate) const NEEDS_MAX: usize = 320;

/// What the messages that a batch has taken in are for.
#[derive(Default)]
pub(crate) struct Needs {
    actors: Vec<ActorName>,
    tasks: Vec<InVat<TaskId>>,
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

    pub fn actors(&self) -> &[ActorName] {
        &self.actors
    }

    pub fn tasks(&self) -> &[InVat<TaskId>] {
        &self.tasks
    }

    pub fn clear(&mut self) {
        self.actors.clear();
        self.tasks.clear();
    }

    fn has_room(&self) -> bool {
        self.actors.len() + self.tasks.len() < NEEDS_MAX
    }
}
