//! Timers that fall due at a branch after the split in which they were set.
//!
//! The actor may have been destroyed since, and only its home knows that for certain. So such a timer runs at the home, and
//! names its split. The home remembers the last split before a `destroy`, which holds even if the branch has lost that news.
//!
//! A branch remembers its last split after it has closed, since a handler may still run there. News of a `destroy` gives it
//! a number that comes after all of the old actor's.

use crank_abi::{Address, Caller, Envelope, home_id, parse_branch_id};

use crate::Fault;
use crate::actors::ActorName;
use crate::books::member;
use crate::branches::STATUS_BYTES_MAX;
use crate::crank::Crank;
use crate::message::{Manner, Start};
use crate::shape::unmark;

/// The map and key of the row in which the escrow library keeps what a branch has last heard from its home.
const HEARD: (&str, &[u8]) = ("escrow_heard", &[0]);

impl Crank<'_> {
    /// The last split that the running actor was a branch of, or 0 if it is no branch.
    pub fn split_of(&self, actor: Address<'_>) -> Result<u64, Fault> {
        if parse_branch_id(actor.id).is_none() {
            return Ok(0);
        }
        let heard = self.state.actors.row(&ActorName::new(self.vat, actor), HEARD.0, HEARD.1)?;
        let heard = heard.filter(|row| row.len() <= STATUS_BYTES_MAX);
        Ok(heard.and_then(|row| member(unmark(row).1, "split")?.u64().ok()).unwrap_or(0))
    }

    /// Whether an actor is a branch that is not open in the given split, or that has heard of lost batches.
    pub fn is_former_branch(&self, actor: Address<'_>, split: u64) -> Result<bool, Fault> {
        if parse_branch_id(actor.id).is_none() {
            return Ok(false);
        }
        let status = self.state.escrow_status(actor)?;
        Ok(status.is_none_or(|status| status.generation != split || status.is_recovering))
    }

    pub fn pass_timer_home(&mut self, start: Start<'_>, split: u64) -> Result<(), Fault> {
        let branch = start.envelope.to;
        let to = Address { id: home_id(branch.id), ..branch };
        let (caller, envelope) = (Caller::Actor(branch), Envelope { to, ..start.envelope });
        let manner = Manner::BranchTimer(split);
        let message = self.address(Start { caller, envelope, manner, ..start });
        self.post(message)
    }

    /// At the home: whether such a timer was set before a `destroy`.
    pub fn is_predecessors(&self, timer: &Start<'_>, split: u64) -> Result<bool, Fault> {
        let home = self.state.escrow_status(timer.envelope.to)?;
        Ok(home.is_some_and(|home| (1..=home.ended).contains(&split)))
    }
}
