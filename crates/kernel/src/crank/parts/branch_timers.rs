//! The timers of an actor that has branches.
//!
//! A timer stays with the part that set it, and no other part can tell at once whether it has fired. So its number names
//! that part, and a cancel at another [calls it](crate::crank::txn::timers).
//!
//! One may fall due at a branch after the split in which it was set. The actor may have been destroyed since, and only its home knows that for certain. So such a timer runs at the home, and
//! names its split. The home remembers the last split before a `destroy`, which holds even if the branch has lost that news.
//!
//! A branch remembers its last split after it has closed, since a handler may still run there. News of a `destroy` leaves it
//! with a number of the old actor's, since no handler of a successor runs there until it is opened again.

use crank_abi::{Address, Caller, Envelope, TimerId, home_id, parse_branch_id};

use crate::Fault;
use crate::actors::ActorName;
use crate::crank::Crank;
use crate::messages::message::{Manner, Start};
use crate::parts::rows::Rows;
use crate::tasks::task::{Phase, Task};

fn branch_of(part: Address<'_>) -> Option<u32> {
    parse_branch_id(part.id).map(|(_, branch)| branch)
}

impl Crank<'_> {
    /// Takes a new number that names this part.
    pub fn new_timer(&mut self, part: Address<'_>) -> TimerId {
        if let Some(pinned) = self.work.scope.run.timer.take() {
            return pinned;
        }
        let head = &mut self.state.head;
        let Some(branch) = branch_of(part) else {
            head.number = head.next_number().next_multiple_of(2);
            return TimerId(head.number);
        };
        head.branch_timers.next(branch)
    }

    /// Whether a task that waits could go on to cancel another part's timer, which is a call and may have to wait.
    pub fn may_call_other_part(&self, task: &Task) -> bool {
        let Phase::Waiting { actor, image: None, .. } = &task.phase else { return false };
        actor.address().is_some_and(|it| self.may_have_other_parts(it))
    }

    /// False only if no other part of this actor can have a timer.
    pub fn may_have_other_parts(&self, part: Address<'_>) -> bool {
        let has_branch = || branch_of(part).is_some() || self.state.actors.may_have_branch(part);
        (self.state.mail.slots.kernels > 1 || has_branch()) && self.state.has_escrow(part)
    }

    /// The last split that the running actor was a branch of, or 0 if it is no branch.
    pub fn split_of(&self, actor: Address<'_>) -> Result<u64, Fault> {
        if parse_branch_id(actor.id).is_none() {
            return Ok(0);
        }
        Ok(Rows::new(&self.state.actors, &ActorName::new(self.vat, actor)).heard()?.split)
    }

    /// Whether an actor is a branch that is not open in the given split, or that has heard of lost batches.
    pub fn is_former_branch(&self, actor: Address<'_>, split: u64) -> Result<bool, Fault> {
        if parse_branch_id(actor.id).is_none() {
            return Ok(false);
        }
        let status = self.state.escrow_status(actor)?;
        Ok(status.is_none_or(|status| status.split().generation != split))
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
        Ok(home.is_some_and(|home| (1..=home.ended()).contains(&split)))
    }
}
