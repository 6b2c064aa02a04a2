//! Timers that fall due at a branch after it has closed.
//!
//! The actor may have been destroyed since the merge, and only its home knows that for certain. So such a timer runs at the
//! home. It travels in the same lane as the branch's answer to the news of a `destroy`, so it comes first if it is the old actor's.

use crank_abi::{Address, Caller, Envelope, home_id, parse_branch_id};

use crate::Fault;
use crate::crank::Crank;
use crate::message::{Manner, Start};

impl Crank<'_> {
    /// Whether an actor of this crank's vat is a branch that is not open.
    pub fn is_closed_branch(&self, actor: Address<'_>) -> Result<bool, Fault> {
        Ok(parse_branch_id(actor.id).is_some() && self.state.escrow_status(actor)?.is_none())
    }

    pub fn pass_timer_home(&mut self, start: Start<'_>) -> Result<(), Fault> {
        let branch = start.envelope.to;
        let to = Address { id: home_id(branch.id), ..branch };
        let (caller, envelope) = (Caller::Actor(branch), Envelope { to, ..start.envelope });
        let message =
            self.address(Start { caller, envelope, manner: Manner::BranchTimer, ..start });
        self.post(message)
    }

    /// At the home: whether such a timer was set before a `destroy`. A branch that the merge under way has closed has heard of any.
    pub fn is_predecessors(&self, timer: &Start<'_>) -> Result<bool, Fault> {
        let Some(home) = self.state.escrow_status(timer.envelope.to)? else { return Ok(false) };
        let Caller::Actor(branch) = timer.caller else { return Ok(false) };
        let number = parse_branch_id(branch.id).map_or(0, |(_, number)| number);
        Ok(home.uncleared > 0 && !(1..=number).contains(&home.branches))
    }
}
