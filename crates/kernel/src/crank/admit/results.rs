//! When a request is refused, or its handler cannot end, for the room that [large results](crate::admission::keys) take.

use crank_abi::{Ask, Failure, FailureKind};

use crate::api::fault::decode_own;
use crate::api::origin::Account;
use crate::api::rules::SMALL_OUTCOME_BYTES;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::messages::message::{Handle, Waiter};
use crate::tasks::task::Task;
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
        (!is_small && self.state.keys.charges().are_full_for(task.origin.account, quota))
            .then(|| Problem::new(Code::Overloaded, detail))
    }

    /// Finds room for the result of a run that has ended well, if it has a large one for a client.
    pub fn take_room_for_answer(&mut self, task: &Task) -> Result<Result<(), Failure>, Fault> {
        Ok(self.take_room_for_result(task, self.large_result_bytes()?))
    }

    /// Why that would find none. There will be room once keys have expired.
    pub fn shortage_for_answer(&self, task: &Task) -> Result<Option<Failure>, Fault> {
        Ok(self.find_room(task, self.large_result_bytes()?).err())
    }

    /// Requests that were admitted together can all end with large results. Far beyond the quota, there is
    /// [no room](crate::crank::admit::room) for one.
    pub fn take_room_for_result(&mut self, task: &Task, bytes: usize) -> Result<(), Failure> {
        if let Some(account) = self.find_room(task, bytes)? {
            self.state.keys.count_sent(account, bytes as u64);
        }
        Ok(())
    }

    /// Returns the account to charge, if the result is to go to another kernel.
    fn find_room(&self, task: &Task, bytes: usize) -> Result<Option<Account>, Failure> {
        let (Some(Handle { vat, waiter: Waiter::Client(_) }), true) =
            (task.handle, bytes > SMALL_OUTCOME_BYTES)
        else {
            return Ok(None);
        };
        let (state, account, bytes) = (&*self.state, task.origin.account, bytes as u64);
        let home = state.mail.slots.owner(vat);
        let abroad = (home != state.id).then(|| account.on_kernel(home));
        let has_room = match abroad {
            None => {
                state.keys.charges().have_room_for(account, bytes, state.mail.quotas().result_bytes)
            }
            Some(account) => {
                state.keys.charges().may_send(account, bytes, state.limits.result_bytes(home))
            }
        };
        let message = "this principal's keys keep twice their quota of large results";
        if has_room { Ok(abroad) } else { Err(Failure::new(FailureKind::Violation, message)) }
    }

    /// The size of the result of the run that has just ended, or 0 if it has no large one.
    fn large_result_bytes(&self) -> Result<usize, Fault> {
        let answer = &self.work.effects.answer;
        let is_large = answer.len() > SMALL_OUTCOME_BYTES;
        Ok(match is_large.then(|| decode_own(answer)).transpose()? {
            Some(Ask::Return(result)) => result.len(),
            _ => 0,
        })
    }
}
