//! An event for an actor that the same transaction destroys.
//!
//! Feeds tell [whose an event is](crate::crank::last_state) by whether it was published before that actor's end. Each kernel publishes
//! at its own commit, so only two on one kernel are in the order of the program. A root that finds an event and an end for the same
//! name on different kernels therefore starts again. In that attempt, a call with no guest takes each such event to its recipient's kernel.

use crank_abi::{Address, Envelope};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::collections::encoding::{decode, encode};
use crate::crank::Crank;
use crate::crank::emit::emit;
use crate::crank::txn::amounts::{Asker, HomeChange, Lines, Ruling};
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::names::{EventNames, Names};
use crate::messages::txn::Setback;
use crate::parts::ESCROW;
use crate::{ActorId, EventLog};

/// What such a call asks for.
#[derive(Serialize, Deserialize)]
pub(in crate::crank) struct Publication {
    topic: String,
    data: ByteBuf,
    recipients: Vec<ActorId>,
}

impl Writer<'_, '_> {
    /// Has another kernel publish an event, if the transaction destroys a recipient there. Says whether it has.
    #[cold]
    pub(in crate::crank) fn publish_at_recipient(
        &mut self,
        (topic, data): (&str, &[u8]),
        recipients: &[Address<'_>],
    ) -> Result<bool, Halt> {
        let (names, state) =
            (self.crank.work.scope.run.thread.events.redirected, &self.crank.state);
        let is_far = |it: &Address<'_>| {
            state.apps.vat_of(*it).is_some_and(|vat| state.mail.slots.owner(vat) != state.id)
        };
        let Some(to) = recipients.iter().copied().find(|it| names.may_have(*it)).filter(is_far)
        else {
            return Ok(false);
        };
        let recipients = recipients.iter().map(|it| ActorId::new(it.actor_type, it.id)).collect();
        let event = Publication { topic: topic.into(), data: ByteBuf::from(data), recipients };
        let asker = Asker::Publish(Box::new(event));
        let ask =
            HomeChange { changes: Vec::new(), asker, lines: Lines::Passes, is_undoable: false };
        let mut argument = Vec::new();
        let call = Envelope { to, method: ESCROW, argument: encode(&mut argument, &ask) };
        self.call_all(&[call])?.remove(0).map_err(Halt::failure)?;
        self.crank.work.effects.undos.note_event();
        Ok(true)
    }

    /// Serves such a call.
    pub(super) fn publish_for(
        &mut self,
        emitter: Address<'_>,
        Publication { topic, data, recipients }: &Publication,
    ) -> Result<Ruling, Halt> {
        let recipients = Vec::from_iter(recipients.iter().map(ActorId::address));
        let effects = &mut self.crank.work.effects;
        emit(effects, (self.crank.id, emitter), (topic, data), &recipients)?;
        // It is the emitter's effect, which may have waived it.
        effects.undos.clear();
        Ok(Ruling::Done)
    }
}

impl Crank<'_> {
    /// Adds a part's events to the thread of control, as that leaves.
    #[inline]
    pub(super) fn report_events(&mut self) {
        let (events, scope) = (&self.work.effects.events, &self.work.scope);
        if !events.is_empty() && self.kernel_of(scope.record.id().vat) != self.state.id {
            let own = names_in(events);
            self.work.scope.run.thread.events.add(own);
        }
    }

    /// Interrupts a root that is about to commit, if an event and its recipient's end may be on different kernels.
    #[inline]
    pub(super) fn check_events(&mut self) {
        let parts = self.work.scope.run.thread.events;
        if parts.ended.is_empty() && parts.addressed.is_empty() {
            return;
        }
        let own = names_in(&self.work.effects.events);
        let names = parts.ended & (parts.addressed | own.addressed) | own.ended & parts.addressed;
        if names | parts.redirected != parts.redirected {
            self.set_back(Setback::Destroys(names));
        }
    }
}

/// Whether a call with no guest is of this kind, and so may go to an actor that has no escrow.
pub(super) fn is_publication(argument: &[u8]) -> bool {
    matches!(decode(argument), Some(HomeChange { asker: Asker::Publish(_), .. }))
}

fn names_in(events: &EventLog) -> EventNames {
    let mut names = EventNames::default();
    for event in events.iter().filter(|it| it.is_addressed()) {
        let list = if event.is_end() { &mut names.ended } else { &mut names.addressed };
        *list = event.feeds().map(Names::of).fold(*list, |all, it| all | it);
    }
    names
}
