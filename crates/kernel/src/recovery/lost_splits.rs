//! Telling the parts of split actors that batches were lost, so that each actor can work out its books anew.
//!
//! A home on the reopened kernel may have forgotten that it had split. So the peers name its branches in their tallies,
//! and it hears of them before it runs anything else. Until then a read of that actor [recounts](crate::crank::parts::books).

use std::collections::BTreeSet;
use std::mem;

use crank_abi::{Address, Envelope, home_id};

use crate::actors::ActorName;
use crate::crank::work::Work;
use crate::escrow::Message;
use crate::messages::message::{Body, Lane, Sender, Start};
use crate::parts::ESCROW;
use crate::parts::rows::status_row;
use crate::state::State;
use crate::tasks::task::open_start;
use crate::{ActorId, Attempt, Fault, KernelId};

/// The most actors that one tally names. If it names so many, the reopened kernel asks for those after the last.
pub(crate) const BRANCHED_MAX: usize = 2000;

impl State {
    /// Tells every part on this kernel, unless its actor has never begun to split.
    pub fn tell_parts_of_loss(&mut self, at: Attempt, work: &mut Work) -> Result<(), Fault> {
        self.repeat_pauses()?;
        // The recovery replaces these messages. One that came after it could open a branch that the home does not know.
        self.incidents.drop_arguments(|call| call.method == ESCROW);
        let mut parts = self.branches()?;
        for name in self.actors.with_row(status_row()) {
            let status = name.address().map(|part| self.escrow_status(part)).transpose()?.flatten();
            if status.is_some_and(|status| status.has_split() || status.is_about_to_split()) {
                parts.insert(name);
            }
        }
        let parts = parts.iter().filter_map(ActorName::address);
        parts.for_each(|part| self.tell_part(part, &Message::Lost, at, work));
        Ok(())
    }

    /// The first actors of a peer that have a branch here, or the next after the given one.
    pub fn branched_on(
        &self,
        peer: KernelId,
        after: Option<ActorId>,
    ) -> Result<Vec<ActorId>, Fault> {
        let branches = self.branches()?;
        let branches = branches.iter().filter_map(ActorName::address);
        let homes = branches.map(|branch| ActorId::new(branch.actor_type, home_id(branch.id)));
        let is_due =
            |home: &ActorId| Some(home) > after.as_ref() && self.kernel_of(home) == Some(peer);
        Ok(BTreeSet::from_iter(homes.filter(is_due)).into_iter().take(BRANCHED_MAX).collect())
    }

    /// Tells the homes that peers have named in that way. One whose app was lost is told when that is deployed again.
    pub fn remind_homes(&mut self, at: Attempt, work: &mut Work) {
        if self.eras.branched.is_empty() || self.eras.is_reconciling() {
            return;
        }
        for home in mem::take(&mut self.eras.branched) {
            match self.kernel_of(&home) {
                Some(kernel) if kernel == self.id => {
                    self.tell_part(home.address(), &Message::Recover, at, work)
                }
                Some(_) => {}
                None => _ = self.eras.branched.insert(home),
            }
        }
    }

    /// Whether news of a loss waits for an actor, as it does for as long as that is paused.
    pub fn has_yet_to_hear_of_loss(&self, actor: Address<'_>) -> Result<bool, Fault> {
        let Some(to) = self.apps.vat_of(actor) else { return Ok(false) };
        for message in self.mail.queued_in(Lane { to, from: Sender::Kernel }) {
            if open_start(message)?.envelope.to == actor {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The branches here, open or not. One that has nothing stored, but a message or a task waiting, may be about to open.
    fn branches(&self) -> Result<BTreeSet<ActorName>, Fault> {
        let mut branches = BTreeSet::from_iter(self.actors.branches());
        for message in self.mail.queued().chain(self.tasks.sorted().map(|(_, task)| &task.start)) {
            if let Body::Start(Start { envelope: Envelope { to, .. }, .. }) = message.open()?.body
                && home_id(to.id) != to.id
                && self.has_escrow(to)
            {
                branches.insert(ActorName::new(message.lane.to, to));
            }
        }
        Ok(branches)
    }

    fn kernel_of(&self, actor: &ActorId) -> Option<KernelId> {
        let is_name = actor.actor_type.len().max(actor.id.len()) <= crate::NAME_BYTES_MAX;
        Some(self.mail.slots.owner(self.apps.vat_of(actor.address()).filter(|_| is_name)?))
    }
}
