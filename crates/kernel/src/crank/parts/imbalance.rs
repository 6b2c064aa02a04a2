//! Keeps a kernel's [`Imbalance`](crate::Imbalance), by which [a close](crate::inspect::in_flight) knows that the books add up.
//!
//! It is taken from the rows that a crank has written, so no way of changing an amount can be forgotten. It leaves out
//! what cannot be half of a trade: payments in and out, and what the parts of one actor hand to each other.

use crate::Fault;
use crate::actors::{Place, Value};
use crate::crank::Crank;
use crate::crank::parts::holds::abandoned_task;
use crate::messages::message::{Manner, Sender};
use crate::parts::rows::{ACCOUNTS, read_account};
use crate::tasks::task::{Phase, Task, open_start};

impl Crank<'_> {
    /// Counts the changes of a crank that is about to be committed. It `is_alone` if it is a request's first step and its last, and wakes no task.
    pub fn count_imbalance(&mut self, task: &Task, is_alone: bool) -> Result<(), Fault> {
        if !self.may_be_a_leg(task, is_alone)? {
            return Ok(());
        }
        self.add_to_imbalance()
    }

    /// Counts them in any case.
    pub fn add_to_imbalance(&mut self) -> Result<(), Fault> {
        for written in self.state.actors.written_in(ACCOUNTS) {
            let Place::Row(row) = &written.place else { continue };
            let change = owned(written.after)?.wrapping_sub(owned(written.before)?);
            self.state.imbalance.add(row.map_and_key().1, change);
        }
        Ok(())
    }

    fn may_be_a_leg(&self, task: &Task, is_alone: bool) -> Result<bool, Fault> {
        let effects = &self.work.effects;
        if effects.has_no_guest {
            let start = open_start(&task.start)?;
            return Ok(matches!(start.manner, Manner::Call(_)) || abandoned_task(start).is_some());
        }
        // A request that is over after one crank has no other leg.
        Ok(!is_alone
            || !effects.calls.is_empty()
            || effects.forwarded_to.is_some()
            || effects.offspring.has_messages())
    }

    /// Whether a client's request has done nothing before this crank, except to wait for its change to the escrow.
    pub fn is_first_step(&self, task: &Task) -> bool {
        let has_only_waited = || {
            task.claims.len() > 0
                && !task.undos.has_effects()
                && !task.offspring.has_messages()
                && task.calls.iter().next().is_none()
        };
        matches!(task.start.lane.from, Sender::Client(_))
            && (matches!(task.phase, Phase::New) || has_only_waited())
    }
}

fn owned(row: Option<Value<'_>>) -> Result<i64, Fault> {
    row.map_or(Ok(0), |row| Ok(read_account(row.read()?)?.owned()))
}
