//! When a request is refused, or its handler fails, for the room that [large results](crate::keys) take.

use crank_abi::{Ask, Failure, FailureKind};

use crate::commit::Run;
use crate::crank::Crank;
use crate::encoding::decode_own;
use crate::message::{Handle, Waiter};
use crate::rules::SMALL_OUTCOME_BYTES;
use crate::task::Task;
use crate::{Code, Fault, Problem};

impl Crank<'_> {
    /// Whether a request whose first run has just ended may add to the large results of which keys keep too many.
    pub fn over_result_quota(&self, task: &Task, run: &Run<'_>) -> Option<Problem> {
        let effects = &self.work.effects;
        let is_small = match &run.end {
            Err(failure) => failure.message.len() <= SMALL_OUTCOME_BYTES,
            Ok(_) if effects.forwarded_to.is_some() => false,
            Ok(_) => (1..=SMALL_OUTCOME_BYTES).contains(&effects.answer.len()),
        };
        let quota = self.state.mail.quotas().result_bytes;
        let detail = "this principal's keys keep too many large results, of this method too; try again \
                      once some have expired, and read large values with views";
        (!is_small && self.state.keys.are_full_for(task.origin.account, quota))
            .then(|| Problem::new(Code::Overloaded, detail))
    }

    /// Finds room for the result of a run that has ended well, if it has a large one for a client.
    pub fn take_room_for_answer(&mut self, task: &Task) -> Result<Result<(), Failure>, Fault> {
        let answer = &self.work.effects.answer;
        let is_large = answer.len() > SMALL_OUTCOME_BYTES;
        Ok(match is_large.then(|| decode_own(answer)).transpose()? {
            Some(Ask::Return(result)) => self.take_room_for_result(task, result.len()),
            _ => Ok(()),
        })
    }

    /// Requests that were admitted together can all end with large results. Far beyond the quota, such a result
    /// fails its handler, as one over the size limit does.
    pub fn take_room_for_result(&mut self, task: &Task, bytes: usize) -> Result<(), Failure> {
        let (Some(Handle { vat, waiter: Waiter::Client(_) }), true) =
            (task.handle, bytes > SMALL_OUTCOME_BYTES)
        else {
            return Ok(());
        };
        let (state, account, bytes) = (&mut *self.state, task.origin.account, bytes as u64);
        let has_room = match state.mail.slots.owner(vat) {
            home if home == state.id => {
                state.keys.have_room_for(account, bytes, state.mail.quotas().result_bytes)
            }
            home => {
                state.keys.may_send(account.on_kernel(home), bytes, state.limits.result_bytes(home))
            }
        };
        let message = "this principal's keys keep twice their quota of large results";
        if has_room { Ok(()) } else { Err(Failure::new(FailureKind::Violation, message)) }
    }
}
