//! Messages keep their order when an actor splits or merges.
//!
//! A branch is a vat of its own, with lanes of its own. So a one-way message uses no branch: it goes from its sender's home
//! to its receiver's, in the lane that it would have if both were whole.
//!
//! - One that is addressed to a branch goes to the home.
//! - A handler that would send one at a branch is taken back, and runs at the home.
//! - A call goes to the home too, while such a message from its caller may wait there.
//! - Whatever is for the home first waits for its sender's earlier calls at the branch. That is always on the sender's kernel.

use crank_abi::{Address, Envelope, VatId, branch_id, home_id};

use crate::Fault;
use crate::crank::Crank;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::message::{Body, Lane, Letter, Manner, Message, Sender, Start};
use crate::messages::txn::Setback;
use crate::tasks::task::{Phase, open_start};
use crate::txn::locks::Lock;

fn home_of(part: Address<'_>) -> Address<'_> {
    Address { id: home_id(part.id), ..part }
}

fn is_branch(part: Address<'_>) -> bool {
    home_id(part.id).len() != part.id.len()
}

/// The same message, for the home of the part that it names.
#[inline]
pub(in crate::crank) fn for_home(message: Envelope<'_>) -> Envelope<'_> {
    Envelope { to: home_of(message.to), ..message }
}

impl Writer<'_, '_> {
    /// Precedes the sending of a one-way message.
    #[inline]
    pub(in crate::crank) fn prepare_to_send(&mut self, to: Address<'_>) -> Result<(), Halt> {
        if is_branch(self.actor) && self.can_run_again() && !self.crank.avoids_branches() {
            return Err(self.crank.set_back(Setback::AtBranch));
        }
        self.follow_calls_at_branch(to)
    }

    /// Precedes a message or a call.
    #[inline]
    pub(in crate::crank) fn follow_calls_at_branch(&mut self, to: Address<'_>) -> Result<(), Halt> {
        let state = &self.crank.state;
        if is_branch(to) || !state.actors.may_have_branch(to) || to == home_of(self.actor) {
            return Ok(());
        }
        let branch = state.apps.vat_of(Address { id: &branch_id(to.id, state.id.0), ..to });
        match branch.filter(|_| self.can_run_again() && self.crank.is_past_tape()) {
            Some(to) => {
                self.crank.follow_messages(Lane { to, from: Sender::Vat(self.name.vat()) }, None)
            }
            None => Ok(()),
        }
    }

    /// A workflow cannot go back to its beginning once it has waited.
    fn can_run_again(&self) -> bool {
        matches!(self.task.phase, Phase::New) && !self.crank.work.scope.run.is_rehearsal
    }
}

impl Crank<'_> {
    /// Whether this attempt is to leave all to actors' homes.
    pub(in crate::crank) fn avoids_branches(&self) -> bool {
        self.work.scope.record.terms.lessons.avoids_branches
    }

    /// Whether a call from one vat to a branch would pass none of its messages in the home's vat.
    #[inline]
    pub(in crate::crank) fn may_call_branch(&self, from: VatId, home: VatId) -> bool {
        let (lane, locks) = (Lane { to: home, from: Sender::Vat(from) }, &self.state.txns.locks);
        // A part that has voted keeps its messages, and their lanes' locks, until its commit.
        let is_unsent = || locks.unordered_holders(Lock::of_lane(lane)).next().is_some();
        !self.avoids_branches()
            && !self.state.mail.may_wait_for_home(lane)
            && (locks.is_empty() || !is_unsent())
    }

    /// Where a workflow's call goes. It may have found the branch before it sent a message.
    #[inline]
    pub(in crate::crank) fn route_call<'m>(&self, call: Envelope<'m>) -> Envelope<'m> {
        let home = is_branch(call.to).then(|| self.state.apps.vat_of(home_of(call.to))).flatten();
        let is_in_this_crank =
            |home| self.work.effects.messages.iter().any(|it| it.lane.to == home && is_one_way(it));
        match home {
            Some(home) if !self.may_call_branch(self.vat, home) || is_in_this_crank(home) => {
                for_home(call)
            }
            _ => call,
        }
    }

    /// Follows the posting of any message.
    #[inline]
    pub(in crate::crank) fn note_posted(&mut self, message: &Message) -> Result<(), Fault> {
        if Letter::is_start(message.letter.unchecked()) {
            let start = open_start(message)?;
            if matches!(start.manner, Manner::OneWay)
                && start.is_for_another_actor()
                && self.state.has_escrow(start.envelope.to)
            {
                self.state.mail.note_send_to_home(message.lane, self.id.batch);
            }
        }
        Ok(())
    }

    /// Passes a call on to the home, if its last attempt has found that the branch cannot serve it. Says whether it has.
    #[cold]
    pub(in crate::crank) fn pass_call_home(
        &mut self,
        message: &Message,
        start: &Start<'_>,
    ) -> Result<bool, Fault> {
        let (from, envelope) = (message.lane.from, for_home(start.envelope));
        let may_move = is_branch(start.envelope.to)
            && matches!(start.manner, Manner::Call(_))
            && start.premise.is_none()
            && !start.is_escrows()
            && from.kernel(self.state.mail.slots) == Some(self.state.id)
            && self.work.scope.record.root.as_ref().is_some_and(|root| root.doom.is_none());
        let Some(home) = self.state.apps.vat_of(envelope.to).filter(|_| may_move) else {
            return Ok(false);
        };
        let passed = self.message(home, from, Body::Start(Start { envelope, ..*start }));
        self.post(passed).map(|()| true)
    }
}

fn is_one_way(message: &Message) -> bool {
    open_start(message).is_ok_and(|start| matches!(start.manner, Manner::OneWay))
}
