//! An event for an actor that a transaction destroys.
//!
//! Feeds tell [whose an event is](crate::crank::last_state) by whether it was published before that actor's end. Each kernel publishes
//! at its own commit, so only two on one kernel are in the order of the program. A root that finds that an event and an end for the
//! same name may be on different kernels therefore starts again. That attempt makes its calls in turn, and gives each end and each such
//! event a [stamp](EventStamp), by which readers order the two. No event moves, so an emitter's events keep their order.
//!
//! A part publishes when its `Commit` comes, and by then a later transaction may have destroyed the recipient, or have addressed the
//! successor. So what it publishes is [backdated](Backdate) to the root's decision.

use crank_abi::Address;

use crate::api::name_set::Names;
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::Message;
use crate::messages::names::EventNames;
use crate::messages::txn::Setback;
use crate::{Backdate, EncodedEvent, EventLog, EventStamp, Fault, Source, Time};

impl Crank<'_> {
    /// The stamp of an event that is emitted now, if it needs one.
    #[inline]
    pub(in crate::crank) fn stamp_for_event(
        &self,
        recipients: &[Address<'_>],
    ) -> Option<EventStamp> {
        let stamp = self.work.scope.run.thread.events.stamp.as_deref()?;
        recipients.iter().any(|it| stamp.may_destroy(*it)).then_some(*stamp)
    }

    /// The same for an end. The attempt starts again if its stamps would not lead readers to that.
    pub(in crate::crank) fn stamp_for_end(
        &mut self,
        actor: Address<'_>,
    ) -> Result<Option<EventStamp>, Halt> {
        let Some(stamp) = &mut self.work.scope.run.thread.events.stamp else { return Ok(None) };
        if !stamp.may_destroy(actor) {
            // Each attempt might destroy another actor.
            Err(self.start_stamping(Names::ALL))
        } else if self.state.head.time < stamp.since() {
            Err(self.start_stamping(Names::of(actor)))
        } else {
            Ok(Some(stamp.pass_end()))
        }
    }

    /// Adds a part's events to the thread of control, as that leaves.
    #[inline]
    pub(super) fn report_events(&mut self) {
        let (events, scope) = (&self.work.effects.events, &self.work.scope);
        if !events.is_empty() && self.kernel_of(scope.record.id().vat) != self.state.id {
            let own = names_in(events);
            self.work.scope.run.thread.events.add(&own);
        }
    }

    /// Interrupts a root that is about to commit with no stamps, if an event and its recipient's end may be on different kernels.
    #[inline]
    pub(super) fn check_events(&mut self) {
        let parts = &self.work.scope.run.thread.events;
        if parts.ended.is_empty() && parts.addressed.is_empty() || parts.stamp.is_some() {
            return;
        }
        let own = names_in(&self.work.effects.events);
        let both = parts.ended & (parts.addressed | own.addressed) | own.ended & parts.addressed;
        if !both.is_empty() {
            self.start_stamping(parts.ended | own.ended);
        }
    }

    /// Has the events of the part that this message commits count at the time of its decision.
    #[inline(never)]
    pub(super) fn backdate_events(&mut self, commit: &Message, decided: Time) -> Result<(), Fault> {
        // A commit of format 7 has no time.
        let (Source::Delivery(crank), true) = (commit.open()?.source, decided != Time(u64::MAX))
        else {
            return Ok(());
        };
        let (events, decision) = (&mut self.work.effects.events, Some(crank));
        if events.iter().any(EncodedEvent::is_end) {
            // An end must keep its order with all that its own kernel publishes for that name, whatever the root's clock says.
            let time = decided.max(self.work.scope.record.locked_at).min(self.state.head.time);
            events.backdate(|_| Some(Backdate { time, position: None, decision }));
        } else {
            let position = Some((crank.kernel, crank.batch, 0));
            events.backdate(|it| {
                it.is_addressed().then_some(Backdate { time: decided, position, decision })
            });
        }
        Ok(())
    }

    #[cold]
    fn start_stamping(&mut self, destroyed: Names) -> Halt {
        let txn = self.work.scope.record.id();
        let stamp = EventStamp::first((txn.vat, txn.number), self.state.head.time, destroyed);
        self.set_back(Setback::Destroys(Box::new(stamp)))
    }
}

fn names_in(events: &EventLog) -> EventNames {
    let mut names = EventNames::default();
    for event in events.iter().filter(|it| it.is_addressed()) {
        let list = if event.is_end() { &mut names.ended } else { &mut names.addressed };
        *list = event.feeds().map(Names::of).fold(*list, |all, it| all | it);
    }
    names
}
