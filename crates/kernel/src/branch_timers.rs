//! Timers that fall due at a branch after the split in which they were set.
//!
//! The actor may have been destroyed since, and only its home knows that for certain. So such a timer runs at the home, and
//! names its split. The home remembers the last split before a `destroy`, which holds even if the branch has lost that news.
//!
//! One that was set at a closed branch can name none. But it travels in the same lane as the branch's answer to the news of a
//! `destroy`, so it comes first if it is the old actor's.

use crank_abi::{Address, Caller, Envelope, home_id, parse_branch_id};

use crate::Fault;
use crate::crank::Crank;
use crate::message::{Manner, Start};

impl Crank<'_> {
    /// The split that an actor is a branch of, or 0 if it is no branch or a closed one.
    pub fn split_of(&self, actor: Address<'_>) -> Result<u64, Fault> {
        if parse_branch_id(actor.id).is_none() {
            return Ok(0);
        }
        Ok(self.state.escrow_status(actor)?.map_or(0, |status| status.generation))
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

    /// At the home: whether such a timer was set before a `destroy`. A branch that the merge under way has closed has heard of any.
    pub fn is_predecessors(&self, timer: &Start<'_>, split: u64) -> Result<bool, Fault> {
        let Some(home) = self.state.escrow_status(timer.envelope.to)? else { return Ok(false) };
        let Caller::Actor(branch) = timer.caller else { return Ok(false) };
        let number = parse_branch_id(branch.id).map_or(0, |(_, number)| number);
        let may_not_have_heard = home.uncleared > 0 && !(1..=number).contains(&home.branches);
        Ok((1..=home.ended).contains(&split) || may_not_have_heard)
    }
}
