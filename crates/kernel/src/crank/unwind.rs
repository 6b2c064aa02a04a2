//! Seeing a failed task to its end, so that failure is never half.
//!
//! The task first waits for its open calls, timed-out ones too, since their replies may bring
//! [undos](crate::tasks::undo), and then for any call to the outside that may still be under way. Its undos then go out [all or none](crate::tasks::unwinding).
//! Only when they have all answered does its caller hear of the failure: as
//! `failed` if nothing is left of it, and otherwise as `stalled`. No guest code of the task runs
//! meanwhile. A handler that fails in its first crank passes through all of this at once.

use std::mem;

use crank_abi::{CallId, Caller, Failure, VatId};

use crate::admin::incident::Kind;
use crate::api::rules::EFFECT_FUEL;
use crate::checkpoint::chain::Link;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::crank::cancel::is_withdrawal;
use crate::messages::lineage::{Lineage, Offspring};
use crate::messages::message::{
    Body, CallName, Handle, Manner, Message, Premise, Stamp, Start, Verdict, Waiter,
};
use crate::parts::ESCROW;
use crate::state::State;
use crate::tasks::format_6;
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait, open_start};
use crate::tasks::undo::{Status, Undo, hand_over_overdue};
use crate::tasks::unwinding::Unwinding;
use crate::{ActorId, Attempt, DeliveryId, Fault, Incident, Invocation};

const UNDOS_UNSENT: &str =
    "; its undos were not sent, since its module is from before `crank upgrade`";

impl Crank<'_> {
    /// Fails a task whose crank has been rolled back.
    pub fn fail(&mut self, task: &mut Task, failure: Failure) -> Result<(), Fault> {
        self.work.chain.add(Link::Failure, &failure);
        self.observe(|trace| trace.failure = Some(failure.clone()));
        if self.state.handler_log.is_some() {
            self.log_if_cancelled(task, &failure);
        }
        for &call in mem::take(&mut task.calls).iter() {
            // A call to an actor keeps its timeout, at which it is withdrawn.
            let is_to_actor = call.purpose == Purpose::Plain && call.callee.is_some();
            let alarm = call.alarm.filter(|_| is_to_actor);
            self.cancel_alarm(call.alarm.filter(|_| !is_to_actor));
            if call.wait != Wait::Sleep {
                task.calls.push(OpenCall { wait: Wait::LateReply, alarm, ..call });
            }
        }
        task.early.clear();
        self.leave_transfers(task)?;
        task.phase = Phase::Draining(failure);
        self.unwind(task)
    }

    /// Whether a task has answered with success, and ends like a failed one only to have a hold released.
    pub fn has_succeeded(&self, task: &Task) -> bool {
        task.answered && task.undos.is_final()
    }

    /// Goes on with a failed task, one of whose calls has ended.
    pub fn unwind_after(
        &mut self,
        task: &mut Task,
        call: CallId,
        verdict: &Verdict<'_>,
    ) -> Result<(), Fault> {
        format_6::resume_undoing(task, call, verdict)?;
        if let Phase::Unwinding(unwinding) = &mut task.phase {
            unwinding.hear(verdict, &task.undos)?;
        }
        self.unwind(task)
    }

    /// Takes the next step of a failed task.
    pub(super) fn unwind(&mut self, task: &mut Task) -> Result<(), Fault> {
        if !task.calls.is_empty() {
            return Ok(());
        }
        if let Phase::Draining(failure) = &task.phase {
            task.undos.convert_old();
            task.undos.drop_final(self.has_succeeded(task))?;
            let unwinding =
                Unwinding::new(failure.clone(), &task.undos, task.claims.has_own_holds())?;
            task.phase = Phase::Unwinding(unwinding.into());
        }
        let Phase::Unwinding(unwinding) = &mut task.phase else { return Ok(()) };
        // A failure carries no note of an overdue call, and the caller may answer it with a refund.
        let could_be_refunded = task.undos.overdue().is_open(self.state.head.time)
            && matches!(task.handle, Some(Handle { waiter: Waiter::Task(..), .. }));
        if (unwinding.has_more() || could_be_refunded)
            && let Some(grace_ms) = task.undos.take_grace_ms()
        {
            let id = next_call(task);
            let alarm = Some(self.set_own_alarm(Body::Wake(task.id, id), grace_ms)?);
            task.calls.push(OpenCall { alarm, ..OpenCall::plain(id.into(), Wait::Sleep) });
            return Ok(());
        }
        if let Some(undo) = unwinding.next(&task.undos)? {
            let joined = unwinding.under_way();
            return self.send_undo(task, &undo, joined);
        }
        if unwinding.leaves_effects() {
            task.undos.mark();
        }
        let failure = unwinding.failure().clone();
        self.report(task, failure)
    }

    /// Sends one that stands for so many. If that is refused it may be sent again, for more.
    fn send_undo(&mut self, task: &mut Task, undo: &Undo, joined: usize) -> Result<(), Fault> {
        let name = CallName { id: next_call(task), stamp: Stamp::of_batch(self.work.seed) };
        task.calls.push(OpenCall::plain(name, Wait::LateReply));
        let handle = Handle { vat: self.vat, waiter: Waiter::Task(task.id, name) };
        // It is made in the name of the actor that wrote it, so a caller needs no right to its method.
        let envelope = undo.envelope()?;
        let mut note = Vec::new();
        if envelope.method != ESCROW {
            task.undos.note_compensation();
            // A task that was only told of an overdue call has no grace period to sleep through.
            note = hand_over_overdue(task.undos.overdue(), self.state.head.time);
        }
        let mut start = Start::new(Caller::Actor(envelope.to), envelope, Manner::Call(handle));
        start.handover.has_changed_escrow = task.undos.has_changed_escrow();
        start.handover.undos = &note;
        let (written_for, lineage) = (undo.written_for, undo.lineage);
        start.alias = (joined > 1).then(|| lineage.alias(joined));
        let origin = task.origin.undoing();
        let premise = undo.premise()?;
        let message = self.address(Start { lineage, written_for, origin, premise, ..start });
        self.fuel += EFFECT_FUEL;
        self.post(message)
    }

    /// Ends a task that has failed.
    pub fn report(&mut self, task: &mut Task, failure: Failure) -> Result<(), Fault> {
        if task.claims.has_holds() {
            self.state.leave_holds(task)?;
        }
        if task.undos.is_marked() || !self.state.holds_left_by(task)?.is_empty() {
            let mut incident = self.incident(Some(task), failure.clone())?;
            // Those of any other incident have been sent, and must not be made again.
            if task.undos.is_list_only() && !incident.undos.is_empty() {
                incident.failure.message += UNDOS_UNSENT;
                incident.has_unsent_undos = true;
            }
            let premises = premises_of_failed_undos(task, &incident)?;
            self.state.tasks.lives_mut().set_failed_undos(incident.number, premises);
            self.state.incidents.add_stalled(incident);
            return self.reply(task.handle, Verdict::Stalled(failure));
        }
        if task.handle.is_none() {
            let incident = self.incident(Some(task), failure.clone())?;
            // Its own changes are undone, but those of its sender stand.
            let has_changed_escrow = open_start(&task.start)?.handover.has_changed_escrow;
            self.bind_dead_letter(task, incident.number)?;
            self.state.incidents.add_dead_letter(Incident { has_changed_escrow, ..incident });
        }
        if task.undos.is_compensated() {
            return self.reply(task.handle, Verdict::Compensated(failure));
        }
        let is_repair = matches!(task.handle, Some(Handle { waiter: Waiter::Repair(..), .. }));
        let has_made_nothing = task.offspring == Offspring::at_start(task.start.alias());
        if is_repair && has_made_nothing && task.undos.list().is_empty() {
            return self.reply(task.handle, Verdict::FailedAtOnce(failure, task.lineage));
        }
        // A retry would not repeat what a forwarder has done.
        if is_withdrawal(&failure) && !task.undos.has_effects() {
            let letter = task.start.letter.clone();
            return self.reply(task.handle, Verdict::Withdrawn(failure, letter.read()?));
        }
        self.reply(task.handle, Verdict::Failed(failure))
    }

    /// Keeps a dead letter for a call that has failed after its caller had ended. A stalled callee has made its own record.
    #[cold]
    pub fn take_unheard_reply(
        &mut self,
        call: CallName,
        (reply, verdict): (&Message, &Verdict<'_>),
    ) -> Result<(), Fault> {
        let (failure, task) = match verdict {
            Verdict::Failed(failure) | Verdict::Compensated(failure) => (failure, None),
            Verdict::Withdrawn(failure, letter) => {
                let message = Message { letter: Stored::new(*letter), ..reply.clone() };
                let task = open_start(&message).ok().map(|it| self.new_task(&message, &it, None));
                (failure, task)
            }
            _ => return Ok(()),
        };
        let incident = self.incident(task.as_ref(), failure.clone())?;
        let has_changed_escrow = call.stamp.is_in_trade();
        self.state.incidents.add_dead_letter(Incident { has_changed_escrow, ..incident });
        Ok(())
    }

    pub fn incident(&mut self, task: Option<&Task>, failure: Failure) -> Result<Incident, Fault> {
        let number = self.number_incident(task, &failure);
        self.observe(|trace| trace.incidents.push(number));
        let incident =
            self.state.incident(task, failure, number, (self.id, self.vat, self.work.seed))?;
        // Every delivery costs fuel.
        Ok(Incident { has_delivery: self.fuel > 0, ..incident })
    }
}

impl State {
    /// The record of a failure in a delivery to a vat, in a batch with a seed.
    pub fn incident(
        &self,
        task: Option<&Task>,
        failure: Failure,
        number: u64,
        (delivery, vat, seed): (DeliveryId, VatId, u64),
    ) -> Result<Incident, Fault> {
        let start = task.map(|task| open_start(&task.start)).transpose()?;
        let undos = task.iter().flat_map(|task| task.undos.list());
        let undos = undos.map(|undo| Ok(undo.envelope()?.into()));
        let undos: Vec<Invocation> = undos.collect::<Result<_, Fault>>()?;
        let failed = task.map(|task| task.phase.failed_undos()).unwrap_or_default();
        let failed_undos =
            failed.iter().filter_map(|it| undos.get(*it as usize)).cloned().collect();
        let told = match task.and_then(|task| task.handle) {
            Some(Handle { waiter: Waiter::Client(key), .. }) => {
                let known = self.keys.find(key, self.head.time)?;
                known.map(|known| (self.request_id(key, known.admitted), known.owner))
            }
            _ => None,
        };
        let at = Attempt { batch: delivery.batch, position: u32::MAX };
        let fresh = || Lineage::fresh(seed, at, number);
        Ok(Incident {
            number,
            delivery,
            has_delivery: true,
            has_changed_escrow: task.is_some_and(|task| task.undos.has_changed_escrow()),
            is_timer: start.is_some_and(|start| start.manner.is_timer()),
            time: self.head.time,
            invocation: start.map(|start| start.envelope.into()),
            failure,
            undos,
            failed_undos,
            has_unsent_undos: false,
            sender: start.and_then(|start| match start.caller {
                Caller::Actor(sender) => Some(ActorId::new(sender.actor_type, sender.id)),
                Caller::Client(_) => None,
            }),
            request: told.map(|(request, _)| request),
            repairs: Vec::new(),
            attempts: Default::default(),
            lineage: task.map(|task| task.lineage).unwrap_or_default().or(fresh),
            holds: task.map(|task| self.holds_left_by(task)).transpose()?.unwrap_or_default(),
            dropped: 0,
            origin: task.map(|task| task.origin).unwrap_or_default(),
            owner: told.map(|(_, owner)| owner).unwrap_or_default(),
            vat,
            written_for: start.map(|start| start.written_for).unwrap_or_default(),
            old_undos: (0..)
                .zip(task.iter().flat_map(|task| task.undos.list()))
                .filter_map(|(place, undo)| matches!(undo.status, Status::Old(_)).then_some(place))
                .collect(),
            undos_written_for: task
                .iter()
                .flat_map(|task| task.undos.list())
                .map(|undo| undo.written_for)
                .collect(),
        })
    }
}

/// No other call is open, so an id may come round again.
fn next_call(task: &mut Task) -> CallId {
    let id = CallId(task.next_call);
    task.next_call = task.next_call.wrapping_add(1);
    id
}

fn premises_of_failed_undos(
    task: &Task,
    incident: &Incident,
) -> Result<Vec<(u64, Premise)>, Fault> {
    let (failed, mut premises) = (task.phase.failed_undos(), Vec::new());
    for ((place, undo), call) in (0..).zip(task.undos.list()).zip(&incident.undos) {
        if let Some(premise) = undo.premise()?.filter(|_| failed.contains(&place)) {
            premises.push((incident.name_of(Kind::Stalled, call), premise));
        }
    }
    Ok(premises)
}
