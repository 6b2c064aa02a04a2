//! Which steps of a redo may run, and which wait for that.

use serde::{Deserialize, Serialize};

use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::Message;
use crate::messages::txn::TxnId;
use crate::{Fault, Recalled, Turn};

/// Invariant: it is empty unless a redo is under way.
pub(crate) struct Turns {
    /// By the names of the steps that have been given them, and have not ended.
    given: Table<u64, Turn>,
    /// By its step's name, and then by a number that grows with time.
    waiting: Table<(u64, u64), Waiter>,
    recalled: Table<u64, Recalled>,
}

/// A step that has come before its turn.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Waiter {
    /// It has left its lane.
    Message(Message),
    /// An open transaction that holds nothing.
    Root(TxnId),
}

impl Turns {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            given: Table::restore(Section::GivenTurns, saved)?,
            waiting: Table::restore(Section::AwaitedTurns, saved)?,
            recalled: Table::restore(Section::Recalled, saved)?,
        })
    }

    pub fn of(&self, step: u64) -> Option<&Turn> {
        self.given.get(&step)
    }

    /// Adds what has waited for it to a list.
    pub fn give(&mut self, turn: &Turn, due: &mut Vec<Waiter>) {
        let step = turn.step;
        self.given.insert(step, turn.clone());
        let keys = Vec::from_iter(self.waiting.range((step, 0)..=(step, u64::MAX)).map(|it| *it.0));
        due.extend(keys.iter().filter_map(|key| self.waiting.remove(key)));
    }

    /// A step has ended.
    pub fn spend(&mut self, step: u64) {
        self.given.remove(&step);
    }

    pub fn add_waiter(&mut self, (step, number): (u64, u64), waiter: Waiter) {
        self.waiting.insert((step, number), waiter);
    }

    /// The oldest that waits for a step's turn.
    pub fn waiter(&self, step: u64) -> Option<&Waiter> {
        self.waiting.range((step, 0)..=(step, u64::MAX)).next().map(|it| it.1)
    }

    pub fn recall(&mut self, name: u64, choice: Recalled) {
        self.recalled.insert(name, choice);
    }

    pub fn recalled(&self, name: u64) -> Option<&Recalled> {
        self.recalled.get(&name)
    }

    /// The same, for a choice that must not be made twice.
    pub fn take_recalled(&mut self, name: u64) -> Option<Recalled> {
        self.recalled.remove(&name)
    }

    /// Forgets everything. Gives all that still waits, oldest first.
    pub fn end(&mut self) -> Vec<Waiter> {
        self.given.remove_if(|_| true);
        self.recalled.remove_if(|_| true);
        let mut keys = Vec::from_iter(self.waiting.range(..).map(|it| *it.0));
        keys.sort_by_key(|&(_, number)| number);
        keys.iter().filter_map(|key| self.waiting.remove(key)).collect()
    }
}

impl Part for Turns {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.given.checkpoint(delta);
        self.waiting.checkpoint(delta);
        self.recalled.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { given, waiting, recalled } = self;
        given.list(listing);
        waiting.list(listing);
        recalled.list(listing);
    }
}
