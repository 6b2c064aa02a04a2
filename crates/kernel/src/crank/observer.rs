//! Watching a batch as it runs. A kernel that nobody watches builds none of what is shown here.

use bytes::Bytes;
use crank_abi::{Failure, VatId};

use crate::actors::ActorName;
use crate::actors::shape::bare;
use crate::api::id::{Due, InVat};
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::Message;
use crate::messages::txn::Call;
use crate::state::State;
use crate::tasks::Tasks;
use crate::txn::record::Record;
use crate::{
    Cancelled, Content, Delivery, DeliveryId, Fault, NestedCall, Outcome, Packet, Sent, Source,
};

/// Is told what a batch does. It cannot change that.
///
/// A closure that takes a [`Delivery`] is an observer that wants them all.
pub trait Observer {
    /// Whether to describe the crank that is about to run, which costs about half as much again.
    fn wants(&mut self, _crank: &Glimpse<'_>) -> bool {
        true
    }

    /// A crank that was wanted has ended.
    fn delivery(&mut self, _delivery: Delivery) {}

    /// The kernel has taken in those of a packet's frames whose numbers come after the given one.
    fn taken(&mut self, _packet: &Packet, _after: u64) {}

    /// An operator's remedy for the incident with this number has sent a message.
    fn remedy(&mut self, _incident: u64, _sent: Sent) {}
}

impl<F: FnMut(Delivery)> Observer for F {
    fn delivery(&mut self, delivery: Delivery) {
        self(delivery);
    }
}

/// What is known of a crank before it runs.
pub struct Glimpse<'a> {
    /// Its name.
    pub id: DeliveryId,
    /// The vat whose turn it is.
    pub vat: VatId,
    pub(crate) message: &'a Message,
    pub(crate) tasks: &'a Tasks,
}

impl Glimpse<'_> {
    /// The request for which it would run a handler, if any.
    pub fn request_tag(&self) -> Option<crate::RequestTag> {
        Some(self.tasks.account_of(self.message))
            .filter(|it| *it != Default::default())
            .map(|it| it.tag())
    }

    /// What caused it. Nothing if the message is damaged, which the crank is about to find.
    pub fn source(&self) -> Option<Source> {
        self.message.open().ok().map(|letter| letter.source)
    }
}

impl State {
    /// Takes in a packet, and tells the observer how much of it was new.
    #[cold]
    pub fn take_observed(&mut self, packet: &Packet, work: &mut Work, observer: &mut dyn Observer) {
        let before = self.mail.streams.position_with(packet.from).received;
        self.take_packet(packet, work);
        if self.mail.streams.position_with(packet.from).received > before {
            observer.taken(packet, before);
        }
    }
}

impl Crank<'_> {
    /// Tells the observer what state the handler finds.
    #[cold]
    pub fn note_root(&mut self, actor: &ActorName) -> Result<(), Fault> {
        let root = self.state.actors.root(actor)?.map(bare);
        self.observe(|trace| trace.root = root);
        Ok(())
    }

    /// Tells the observer of an alarm that is about to be removed.
    pub fn note_cancelled(&mut self, alarm @ InVat(due, _): InVat<Due>) {
        if let Some(trace) = &mut self.trace {
            let has_rung = !self.state.alarms.contains(&alarm);
            trace.cancelled.push(Cancelled { number: due.1, has_rung });
        }
    }

    /// Tells the observer of the wakes that will end the crank's waits for the escrow, whichever crank then posts them.
    #[cold]
    pub fn note_escrow_waits(&mut self) {
        let waits = self.work.effects.calls.iter().filter(|call| call.is_ended_by_escrow());
        let wake = Sent { vat: self.vat, kernel: self.state.id, content: Content::Wake };
        if let Some(trace) = &mut self.trace {
            trace.sends.extend(waits.map(|_| wake.clone()));
        }
    }

    /// Tells it of the timers that the handler has cancelled, unless it has only just set them.
    #[cold]
    pub fn note_cancelled_timers(&mut self) {
        let alarms = self.work.effects.alarms.iter();
        let (cancelled, set): (Vec<_>, Vec<_>) =
            alarms.map(|(due, message)| (*due, message.is_none())).partition(|it| it.1);
        for (due, _) in cancelled.into_iter().filter(|(due, _)| !set.contains(&(*due, false))) {
            self.note_cancelled(due);
        }
    }

    /// Tells it which transaction the crank goes on with.
    #[inline]
    pub fn note_resumed(&mut self, record: &Record) {
        self.observe(|trace| {
            trace.attempt = record.terms.id.attempt;
            if record.root.is_some() {
                trace.handlers_vat = record.id().vat;
            }
            trace.resumed.extend(record.last_crank);
        });
    }

    /// Tells it of a call inside a transaction, as that begins.
    #[inline]
    pub fn note_callee(&mut self, call: &Call<'_>, callee: &ActorName) -> Result<(), Fault> {
        if let Some(trace) = &mut self.trace {
            let (handler, root) = (call.envelope.into(), self.state.actors.root(callee)?.map(bare));
            trace.calls.push(NestedCall { handler, depth: call.depth, root, outcome: None });
        }
        Ok(())
    }

    /// And as the innermost ends.
    #[inline]
    pub fn note_callee_end(&mut self, end: Result<&[u8], &Failure>) {
        if !self.work.scope.is_interrupted()
            && let Some(trace) = &mut self.trace
            && let Some(call) = trace.calls.iter_mut().rfind(|it| it.outcome.is_none())
        {
            let returned = |it| Outcome::Returned(Bytes::copy_from_slice(it));
            call.outcome = Some(end.map_or_else(|it| Outcome::Failed(it.clone()), returned));
        }
    }
}
