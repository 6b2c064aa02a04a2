//! The work that a kernel has begun and not ended, and which of it keeps the books from balancing.
//!
//! The kernel cannot tell an amount in a field from any other value. So it goes by what may still follow a change:
//!
//! - **A workflow is an open trade** while it has undos or holds, while it has changed anything and waits for another actor, and once it
//!   has stalled. If it has changed or held an amount in an escrow, so is all that it causes from then on, until that has ended.
//! - **Any other message between actors is undelivered,** be it one-way, a call or a reply, and so is every dead letter. Its sender may have
//!   made one half of a trade, and ended.
//! - **All else is suspect.** Nothing in a timer says whether it is a reminder or a credit. So it stands in the way of a close only if the
//!   [imbalance](crate::Imbalance) has changed since the last.
//!
//! A transaction is whole at every cut, since its parts count by their root's decision. Until that decision, it is the message that began it,
//! and has sent nothing. Its commits on their way are no work to list, but a close waits for them.

use std::collections::BTreeSet;

use crank_abi::{Caller, FailureKind};

use crate::api::id::{Due, InVat};
use crate::api::in_flight::{Bearing, InFlight, InFlightKind};
use crate::crank::parts::holds::abandoned_task;
use crate::messages::message::{
    Body, Handle, Handover, Manner, Message, Sender, Start, Verdict, Waiter,
};
use crate::messages::txn::{Commit, Placing, TxnMessage};
use crate::outside::restores::Withholding;
use crate::parts::ESCROW;
use crate::state::State;
use crate::tasks::task::{OpenCall, Task, open_start};
use crate::txn::record::Record;
use crate::{Fault, Incident, KernelId, RequestId, Source, Time};

/// How much of each bearing a cut names on one kernel.
pub(super) const NAMED_MAX: usize = 16;

/// The start of the year 9999. Programs that read tables fail on much later times.
const LATEST_SHOWN: Time = Time(253_370_764_800_000);

/// Which work to list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    All,
    /// All but the suspects, and some of those if there are any.
    ForClose,
}

impl State {
    /// Shows each piece of work. If all is wanted, the order is the same on every replica.
    pub fn visit_in_flight(
        &self,
        wanted: Wanted,
        visit: &mut dyn FnMut(InFlight),
    ) -> Result<(), Fault> {
        let mut tasks = Vec::from_iter(
            self.tasks.values().filter(|it| is_trading(it) || wanted == Wanted::All),
        );
        tasks.sort_unstable_by_key(|task| task.id);
        if wanted == Wanted::ForClose {
            tasks.extend(self.tasks.values().filter(|it| is_suspect(it)).take(NAMED_MAX));
        }
        for task in tasks {
            visit(InFlight {
                kind: InFlightKind::Task,
                invocation: Some(open_start(&task.start)?.envelope.into()),
                source: task.start.open()?.source,
                request: self.request_answered_by(task),
                time: Some(task.began),
                sent: None,
                bearing: if is_trading(task) { Bearing::OpenTrade } else { Bearing::Suspect },
            });
        }
        let stalled = self
            .incidents
            .all_stalled()
            // That notice stands for no work. Each call that is withheld has an incident of its own.
            .filter(|it| self.restores.withholding != Withholding::Noticed(it.number))
            .map(|it| (InFlightKind::Stalled, it, true));
        let dead_letters = self
            .incidents
            .all_dead_letters()
            .map(|it| (InFlightKind::DeadLetter, it, it.has_changed_escrow));
        for (kind, incident, is_open_trade) in stalled.chain(dead_letters) {
            visit(InFlight {
                kind,
                invocation: incident.invocation.clone(),
                source: Source::Delivery(incident.delivery),
                request: incident.request,
                time: Some(incident.time),
                sent: None,
                bearing: match is_open_trade || is_of_a_loss(incident) {
                    true => Bearing::OpenTrade,
                    false => Bearing::Undelivered,
                },
            });
        }
        let roots = self.txns.unordered().filter_map(|it| it.root.as_ref());
        let short_of_funds = roots.filter(|it| !it.needs.is_empty());
        let short_of_funds = BTreeSet::from_iter(short_of_funds.filter_map(|it| it.handle));
        let mut show = |message: &Message, time, sent| {
            let work = match commit_in(message)? {
                Some(commit) => (wanted == Wanted::ForClose).then_some(commit),
                None => self.describe_message(message, &short_of_funds)?,
            };
            work.into_iter().for_each(|work| visit(InFlight { time, sent, ..work }));
            Ok::<_, Fault>(())
        };
        self.visit_messages(&mut |message, sent| show(message, None, sent))?;

        let show =
            |(due, alarm): (&InVat<Due>, _)| show(alarm, Some(due.0.0.min(LATEST_SHOWN)), None);
        match wanted {
            Wanted::All => self.alarms.range(..).try_for_each(show),
            Wanted::ForClose => {
                // A recovery lists its corrections by timers that are due at once.
                let is_due = |it: &(&InVat<Due>, _)| it.0.0.0 <= self.head.time;
                let later = self.alarms.range(..).skip_while(is_due).filter(|it| is_apps(it.1));
                let due = self.alarms.range(..).take_while(is_due);
                due.chain(later.take(NAMED_MAX)).try_for_each(show)
            }
        }
    }

    /// Shows each message that waits here, and each that was sent and not acknowledged, with its kernel and number.
    fn visit_messages(
        &self,
        visit: &mut impl FnMut(&Message, Option<(KernelId, u64)>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.mail.waiting().try_for_each(|message| visit(message, None))?;
        // An open transaction has not taken in its own message yet. A request that has moved is shown by its own kernel.
        for Record { root, terms, .. } in self.txns.sorted() {
            if let (Some(root), false) = (root, matches!(terms.placing, Placing::MovedFrom(_))) {
                visit(&root.message, None)?;
            }
        }
        for stream in self.mail.streams.positions() {
            for (number, message) in self.mail.streams.unacknowledged_messages(stream.peer)? {
                visit(&message, Some((stream.peer, number)))?;
            }
        }
        Ok(())
    }

    pub(super) fn request_answered_by(&self, task: &Task) -> Option<RequestId> {
        self.request_of(task.handle)
    }

    pub(super) fn request_of(&self, handle: Option<Handle>) -> Option<RequestId> {
        let Some(Handle { waiter: Waiter::Client(key), .. }) = handle else { return None };
        self.keys.admitted_if_running(key).map(|batch| self.request_id(key, batch))
    }

    /// Nothing for the kernel's own housekeeping. A call whose transaction waits for funds has been delivered, and has done nothing.
    fn describe_message(
        &self,
        message: &Message,
        short_of_funds: &BTreeSet<Handle>,
    ) -> Result<Option<InFlight>, Fault> {
        let (letter, mut request) = (message.open()?, None);
        let (kind, envelope, is_open_trade, is_undelivered) = match letter.body {
            Body::Wake(..) | Body::Cancel(_) | Body::Txn(..) => return Ok(None),
            Body::Start(start) if start.is_between_parts() && abandoned_task(start).is_none() => {
                return Ok(None);
            }
            Body::Start(start) if start.is_escrows() && start.manner.is_timer() => return Ok(None),
            Body::Start(start) => {
                let kind = match start.manner {
                    Manner::Request(_, claim, _) => {
                        let waiter = Waiter::Client(claim.digest);
                        request = self.request_of(Some(Handle { vat: message.lane.to, waiter }));
                        InFlightKind::Request
                    }
                    Manner::Call(_) => InFlightKind::Call,
                    Manner::OneWay => InFlightKind::Message,
                    Manner::Timer(..) | Manner::BranchTimer(_) => InFlightKind::Timer,
                };
                let Handover { has_effects, has_changed_escrow, .. } = start.handover;
                let is_open_trade = match kind {
                    InFlightKind::Timer => false,
                    InFlightKind::Message => has_changed_escrow || self.may_carry_amounts(&start),
                    // A call has effects if a handler has made them, and then forwarded its own.
                    _ => has_changed_escrow || has_effects,
                };
                let is_undelivered = match start.manner {
                    Manner::Call(caller) => {
                        !start.is_escrows() && !short_of_funds.contains(&caller)
                    }
                    manner => matches!(manner, Manner::OneWay),
                };
                (kind, Some(start.envelope), is_open_trade, is_undelivered)
            }
            Body::Reply(waiter, verdict) => {
                let is_open_trade = match (waiter, &verdict) {
                    (_, Verdict::Returned { handover, .. }) => {
                        handover.has_changed_escrow || handover.has_effects
                    }
                    (Waiter::Task(_, call), _) => call.stamp.is_in_trade() || verdict.has_stalled(),
                    _ => false,
                };
                (
                    InFlightKind::Reply,
                    None,
                    is_open_trade,
                    matches!(message.lane.from, Sender::Vat(_)),
                )
            }
        };
        let bearing = match (is_open_trade, is_undelivered) {
            (true, _) => Bearing::OpenTrade,
            (false, true) => Bearing::Undelivered,
            (false, false) => Bearing::Suspect,
        };
        let (invocation, source) = (envelope.map(Into::into), letter.source);
        let (time, sent) = Default::default();
        Ok(Some(InFlight { kind, invocation, source, request, time, sent, bearing }))
    }

    fn may_carry_amounts(&self, one_way: &Start<'_>) -> bool {
        one_way.is_escrows()
            || matches!(one_way.caller, Caller::Actor(from) if one_way.is_for_another_actor() && self.has_escrow(from))
    }
}

/// What a message means for a close, if it is a transaction's commit.
fn commit_in(message: &Message) -> Result<Option<InFlight>, Fault> {
    let letter = message.open()?;
    let Body::Txn(_, bytes) = letter.body else { return Ok(None) };
    let Some(TxnMessage::Commit(Commit { is_leg, .. })) = TxnMessage::read(bytes) else {
        return Ok(None);
    };
    // A leg's part has yet to count its amounts towards the imbalance.
    let bearing = if is_leg { Bearing::OpenTrade } else { Bearing::Committing };
    let (kind, source) = (InFlightKind::Message, letter.source);
    let (invocation, request, time, sent) = Default::default();
    Ok(Some(InFlight { kind, invocation, source, request, time, sent, bearing }))
}

/// A change that a branch has asked its home for counts from the moment of asking.
fn is_trading(task: &Task) -> bool {
    let is_to_an_actor = |call: &OpenCall| call.wait.is_for_call() && call.callee.is_some();
    task.undos.has_changed_escrow()
        || !task.undos.list().is_empty()
        || (task.undos.has_effects() && task.calls.iter().any(is_to_an_actor))
        || task.claims.has_holds()
        || task.calls.iter().any(|call| call.purpose.is_escrows())
}

/// Even a handler that has had no effect may have been woken by a debit. The escrow's own tasks act for a handler.
fn is_suspect(task: &Task) -> bool {
    !is_trading(task) && is_apps(&task.start)
}

/// Whether a message runs one of an app's methods. Damage is reported by its delivery or the scrub.
fn is_apps(message: &Message) -> bool {
    message.open().is_ok_and(|it| matches!(it.body, Body::Start(start) if !start.is_escrows()))
}

/// Nobody knows what lost batches have done. An amount that a recovery has raised is a dead letter of the escrow's.
fn is_of_a_loss(incident: &Incident) -> bool {
    incident.failure.kind == FailureKind::Stalled
        || incident.invocation.as_ref().is_some_and(|it| it.method == ESCROW)
}
