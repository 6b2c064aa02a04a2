//! The work that a kernel has begun and not ended, and which of it keeps the books from balancing.
//!
//! Once a handler has changed or held an amount, itself or through its calls, **it and all that it causes from then on are a
//! trade, which is open until all of that has ended**: calls and their replies, messages, timers, undos, and the incidents and
//! repairs of any that fail. Any of them may be the one that puts the amount back.
//!
//! A one-way message from an actor that has an escrow to another actor counts too while it is on its way, since its sender may
//! have made the change just after sending it.

use crank_abi::Caller;

use crate::api::id::{Due, InVat};
use crate::api::in_flight::{InFlight, InFlightKind};
use crate::crank::parts::holds::abandoned_task;
use crate::messages::message::{Body, Handle, Manner, Message, Start, Verdict, Waiter};
use crate::state::State;
use crate::tasks::task::{Task, open_start};
use crate::{Fault, KernelId, RequestId, Source};

/// Which work to list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    All,
    OpenTrades,
}

impl State {
    /// Shows each piece of work, in an order that is the same on every replica.
    pub fn visit_in_flight(
        &self,
        wanted: Wanted,
        visit: &mut dyn FnMut(InFlight),
    ) -> Result<(), Fault> {
        let is_wanted = |is_open_trade| is_open_trade || wanted == Wanted::All;
        let mut tasks = Vec::from_iter(self.tasks.values().filter(|it| is_wanted(is_trading(it))));
        tasks.sort_unstable_by_key(|task| task.id);
        for task in tasks {
            visit(InFlight {
                kind: InFlightKind::Task,
                invocation: Some(open_start(&task.start)?.envelope.into()),
                source: task.start.open()?.source,
                request: self.request_answered_by(task),
                time: Some(task.began),
                sent: None,
                is_open_trade: is_trading(task),
            });
        }
        let stalled = self
            .incidents
            .all_stalled()
            .map(|it| (InFlightKind::Stalled, it, it.may_have_changed_escrow()));
        let dead_letters = self
            .incidents
            .all_dead_letters()
            .map(|it| (InFlightKind::DeadLetter, it, it.has_changed_escrow));
        for (kind, incident, is_open_trade) in stalled.chain(dead_letters) {
            if is_wanted(is_open_trade) {
                visit(InFlight {
                    kind,
                    invocation: incident.invocation.clone(),
                    source: Source::Delivery(incident.delivery),
                    request: incident.request,
                    time: Some(incident.time),
                    sent: None,
                    is_open_trade,
                });
            }
        }
        let mut show = |message: &Message, time, sent| {
            let work = self.describe_message(message, wanted)?;
            work.into_iter().for_each(|work| visit(InFlight { time, sent, ..work }));
            Ok::<_, Fault>(())
        };
        self.visit_messages(&mut |message, sent| show(message, None, sent))?;
        let show = |(due, alarm): (&InVat<Due>, _)| show(alarm, Some(due.0.0), None);
        match wanted {
            Wanted::All => self.alarms.range(..).try_for_each(show),
            Wanted::OpenTrades => self.alarms.in_trades().try_for_each(show),
        }
    }

    /// Shows each message that waits here, and each that was sent and not acknowledged, with its kernel and number.
    pub(super) fn visit_messages(
        &self,
        visit: &mut impl FnMut(&Message, Option<(KernelId, u64)>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.mail.waiting().try_for_each(|message| visit(message, None))?;
        for stream in self.mail.streams.positions() {
            for (number, message) in self.mail.streams.unacknowledged_messages(stream.peer)? {
                visit(&message, Some((stream.peer, number)))?;
            }
        }
        Ok(())
    }

    pub(super) fn request_answered_by(&self, task: &Task) -> Option<RequestId> {
        let Some(Handle { waiter: Waiter::Client(key), .. }) = task.handle else { return None };
        self.keys.admitted_if_running(key).map(|batch| self.request_id(key, batch))
    }

    /// Nothing for the kernel's own housekeeping.
    fn describe_message(
        &self,
        message: &Message,
        wanted: Wanted,
    ) -> Result<Option<InFlight>, Fault> {
        let letter = message.open()?;
        let (kind, envelope, is_open_trade) = match letter.body {
            Body::Wake(..) | Body::Cancel(_) => return Ok(None),
            Body::Start(start) if start.is_between_parts() && abandoned_task(start).is_none() => {
                return Ok(None);
            }
            Body::Start(start) if start.is_escrows() && start.manner.is_timer() => return Ok(None),
            Body::Start(start) => {
                let kind = match start.manner {
                    Manner::Request(..) => InFlightKind::Request,
                    Manner::Call(_) => InFlightKind::Call,
                    Manner::OneWay => InFlightKind::Message,
                    Manner::Timer(..) | Manner::BranchTimer(_) => InFlightKind::Timer,
                };
                let is_open_trade = start.handover.has_changed_escrow
                    || (kind == InFlightKind::Message && self.may_carry_amounts(&start));
                (kind, Some(start.envelope), is_open_trade)
            }
            Body::Reply(_, Verdict::Returned { handover, .. }) => {
                (InFlightKind::Reply, None, handover.has_changed_escrow)
            }
            Body::Reply(Waiter::Task(_, call), _) => {
                (InFlightKind::Reply, None, call.stamp.is_in_trade())
            }
            Body::Reply(..) => (InFlightKind::Reply, None, false),
        };
        Ok((is_open_trade || wanted == Wanted::All).then(|| {
            let (invocation, source) = (envelope.map(Into::into), letter.source);
            let (request, time, sent) = Default::default();
            InFlight { kind, invocation, source, request, time, sent, is_open_trade }
        }))
    }

    fn may_carry_amounts(&self, one_way: &Start<'_>) -> bool {
        one_way.is_escrows()
            || matches!(one_way.caller, Caller::Actor(from) if one_way.is_for_another_actor() && self.has_escrow(from))
    }
}

/// A change that a branch has asked its home for counts from the moment of asking. A transfer's side counts while it holds.
fn is_trading(task: &Task) -> bool {
    task.undos.has_changed_escrow()
        || task.claims.has_holds()
        || task.calls.iter().any(|call| call.purpose.is_escrows())
}
