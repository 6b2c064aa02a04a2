//! Keeps an undo from taking back a change that is lost already.
//!
//! A task on any kernel may hold the undo of a change that lost batches made. But that undo comes back to the kernel that has lost
//! the change. So a reopened kernel notes the requests that its lost batches worked for, and refuses their undos. The failed task
//! then stalls and lists them, and an operator's retry gets through.

use crank_abi::{Caller, Failure, FailureKind};

use crate::Fault;
use crate::api::origin::{Account, Origin};
use crate::crank::Crank;
use crate::escrow::{Aim, Message};
use crate::messages::message::{Manner, Start, Verdict, Waiter};
use crate::parts::wire;
use crate::state::State;
use crate::streams::era::Tally;
use crate::streams::evidence::Sign;

const MAY_BE_LOST: &str = "this undo was not made, since its change may have been in batches that are lost; \
    retry it only if that change stands";

impl State {
    /// Notes the requests of a peer's messages that only lost batches took in. Those that were not acknowledged come again.
    pub fn note_lost_messages(&mut self, tally: &Tally) {
        let lost = tally.testimony.lost.iter().filter(|(number, _)| *number <= tally.acked);
        lost.filter_map(|(_, sign)| *sign).for_each(|request| self.note_lost_changes(request));
    }

    pub fn note_lost_changes(&mut self, request: Sign) {
        if self.repeats_need_consent() && request != Sign::of_request(Account::default()) {
            self.traces.note([lost_changes_of(request)], self.head.time);
        }
    }
}

impl Crank<'_> {
    /// Fails an undo whose change may be lost, and says whether the message was one.
    #[cold]
    pub fn refuse_stale_undo(&mut self, start: &Start<'_>) -> Result<bool, Fault> {
        let (state, Origin { account, mark, is_undo, .. }) = (&*self.state, start.origin);
        let Manner::Call(handle) = start.manner else { return Ok(false) };
        let is_refused = is_undo
            && matches!(handle.waiter, Waiter::Task(..))
            && state.traces.has(lost_changes_of(Sign::of_request(account)))
            && !state.has_consent(mark)
            && takes_back_a_change(start);
        if is_refused {
            let failure = Failure::new(FailureKind::Error, MAY_BE_LOST);
            self.reply(Some(handle), Verdict::Failed(failure))?;
        }
        Ok(is_refused)
    }
}

fn lost_changes_of(request: Sign) -> Sign {
    Sign::of(&("lost changes", request))
}

/// An app's undo is a call from an actor to itself. Votes and the releases of holds must get through.
fn takes_back_a_change(start: &Start<'_>) -> bool {
    if !start.is_escrows() {
        return start.caller == Caller::Actor(start.envelope.to);
    }
    match wire::read(start.envelope.argument) {
        Some(Message::Side(proposal)) => proposal.aim == Aim::Undo,
        message => matches!(message, Some(Message::Revert { .. })),
    }
}
