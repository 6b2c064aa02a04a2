//! Seeing a failed task to its end, so that failure is never half.
//!
//! The task first waits for its open calls, timed-out ones too, since their replies may bring
//! [undos](crate::tasks::undo). Its undos then go out [in turn](crate::tasks::undo_order).
//! Only when they have all answered does its caller hear of the failure: as
//! `failed` if nothing is left of it, and otherwise as `stalled`. No guest code of the task runs
//! meanwhile. A handler that fails in its first crank passes through all of this at once.

use std::mem;

use crank_abi::{CallId, Caller, Failure};

use crate::admin::incident::Kind;
use crate::api::rules::EFFECT_FUEL;
use crate::checkpoint::chain::Link;
use crate::collections::encoding::{encode, take};
use crate::crank::Crank;
use crate::messages::lineage::Lineage;
use crate::messages::message::{
    CallName, Handle, Handover, Manner, Message, Premise, Stamp, Start, Verdict, Waiter,
};
use crate::parts::ESCROW;
use crate::tasks::dropped_undos::UNDOS_DROPPED;
use crate::tasks::mark::Mark;
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait, open_start};
use crate::tasks::undo::{Status, Undo};
use crate::tasks::undo_order::Unwinding;
use crate::{ActorId, Attempt, Fault, Incident, Invocation};

const UNDOS_UNSENT: &str =
    "; its undos were not sent, since its module is from before `crank upgrade`";

impl Crank<'_> {
    /// Fails a task whose crank has been rolled back.
    pub fn fail(&mut self, task: &mut Task, failure: Failure) -> Result<(), Fault> {
        self.work.chain.add(Link::Failure, &failure);
        self.observe(|trace| trace.failure = Some(failure.clone()));
        for &call in mem::take(&mut task.calls).iter() {
            self.cancel_alarm(call.alarm);
            if call.wait != Wait::Sleep {
                task.calls.push(OpenCall { wait: Wait::LateReply, alarm: None, ..call });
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
        match &mut task.phase {
            Phase::Undoing(..) => self.hear_of_wave(task, call, verdict)?,
            Phase::Unwinding(unwinding) => match unwinding.current() {
                Some(place) => {
                    let undo = task.undos.list()[place as usize].envelope()?;
                    unwinding.hear(verdict, undo.method == ESCROW);
                }
                None => unwinding.hear_of_joint(verdict),
            },
            _ => {}
        }
        self.unwind(task)
    }

    fn unwind(&mut self, task: &mut Task) -> Result<(), Fault> {
        if task.calls.is_empty()
            && let Phase::Draining(failure) = &task.phase
        {
            let mut failure = failure.clone();
            if task.undos.take_notes() {
                failure.message += UNDOS_DROPPED;
                if task.undos.has_changed_escrow() {
                    task.undos.add_mark(&Mark::ANY_AMOUNTS);
                }
            }
            task.undos.drop_final(self.has_succeeded(task))?;
            task.phase = Phase::Unwinding(Unwinding::new(failure, &mut task.undos)?.into());
        }
        match &mut task.phase {
            _ if !task.calls.is_empty() => Ok(()),
            Phase::Undoing(failure, _) => {
                let failure = failure.clone();
                self.report(task, failure)
            }
            Phase::Unwinding(unwinding) => {
                let next = match unwinding.current() {
                    Some(place) => Some(task.undos.list()[place as usize].clone()),
                    None => unwinding.join_refused(&task.undos)?,
                };
                if let Some(undo) = next {
                    let id = CallId(task.next_call);
                    // No other call is open, so an id may come round again.
                    task.next_call = task.next_call.wrapping_add(1);
                    return self.send_undo(task, &undo, id);
                }
                if unwinding.leaves_effects() {
                    task.undos.mark();
                }
                let failure = unwinding.failure();
                self.report(task, failure)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn send_undo(
        &mut self,
        task: &mut Task,
        undo: &Undo,
        id: CallId,
    ) -> Result<(), Fault> {
        let name = CallName { id, stamp: Stamp::of_batch(self.work.seed) };
        task.calls.push(OpenCall::plain(name, Wait::LateReply));
        let handle = Handle { vat: self.vat, waiter: Waiter::Task(task.id, name) };
        // It is made in the name of the actor that wrote it, so a caller needs no right to its method.
        let envelope = undo.envelope()?;
        let mut start = Start::new(Caller::Actor(envelope.to), envelope, Manner::Call(handle));
        start.handover.has_changed_escrow = task.undos.has_changed_escrow();
        let (written_for, lineage) = (undo.written_for, undo.lineage);
        let origin = task.origin.undoing();
        let premise = undo.premise()?;
        let message = self.address(Start { lineage, written_for, origin, premise, ..start });
        self.fuel += EFFECT_FUEL;
        self.post(message)
    }

    /// Takes the undos and the mark of a call that has ended.
    #[inline(always)]
    pub fn take_undos(&self, task: &mut Task, call: OpenCall, verdict: &Verdict<'_>) {
        let before = task.undos.list().len();
        let noted = task.undos.left_behind().count_calls();
        task.undos.end_call(call, verdict);
        if task.undos.is_final() && call.purpose == Purpose::Plain {
            self.note_undos_past_return(task, verdict);
        }
        if task.undos.left_behind().count_calls() > 0 {
            let oldest = task.calls.iter().filter(|it| it.wait.is_for_call()).map(|it| it.id).min();
            task.undos.place_calls(noted, oldest.is_some_and(|it| it < call.id), oldest.is_some());
        }
        if let Verdict::Returned { handover, .. } = verdict
            && call.purpose != Purpose::HeldBack
        {
            self.note_dropped_undos(task, *handover, before);
        }
    }

    /// A task past its point of no return drops a reply's undos, so their changes stay.
    #[cold]
    fn note_undos_past_return(&self, task: &mut Task, verdict: &Verdict<'_>) {
        if let Verdict::Returned { handover, .. } = verdict
            && let Some((undos, trailer)) = take::<Vec<Undo>>(handover.undos)
            && !undos.is_empty()
            && self.withholds_undos()
        {
            task.undos.add_mark(&Mark::from_trailer(trailer).after_stall());
            task.undos.add_mark(&Mark::of_dropped(undos.iter()));
        }
    }

    /// Ends a call whose callee has stalled, and has told what it leaves.
    #[cold]
    pub fn end_stalled_call(
        &mut self,
        (task, place): (&mut Task, usize),
        reply: &Message,
        (failure, mark): (&Failure, &Mark),
    ) -> Result<(), Fault> {
        if task.calls[place].purpose != Purpose::HeldBack {
            task.undos.add_mark(mark);
        }
        self.end_call(task, place, (reply, &Verdict::Stalled(failure.clone())))
    }

    /// Precedes the answer of a task whose call may have effects that no undo takes back.
    #[inline]
    pub fn note_own_call(&self, task: &mut Task, is_forward: bool) -> Result<(), Fault> {
        if task.undos.minds_calls() && self.withholds_undos() {
            let Start { envelope, handover, .. } = open_start(&task.start)?;
            task.undos.note_own_call(envelope, handover.undos, is_forward);
        }
        Ok(())
    }

    pub fn withholds_undos(&self) -> bool {
        true
    }

    /// Follows a handover to a task that had so many undos.
    #[inline(always)]
    pub fn note_dropped_undos(&self, task: &mut Task, handover: Handover<'_>, before: usize) {
        if matches!(handover.undos, [1..=u8::MAX, ..]) && task.undos.list().len() == before {
            task.undos.note_dropped();
        }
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
            self.note_own_call(task, false)?;
            let (mark, waiter) = (task.undos.left_behind(), task.handle.map(|it| it.waiter));
            let verdict = match mark.has_details() && matches!(waiter, Some(Waiter::Task(..))) {
                true => Verdict::StalledWith(
                    failure,
                    encode(&mut Vec::new(), &mark.after_stall()).into(),
                ),
                false => Verdict::Stalled(failure),
            };
            return self.reply(task.handle, verdict);
        }
        if task.handle.is_none() {
            let incident = self.incident(Some(task), failure.clone())?;
            // Its own changes are undone, but those of its sender stand.
            let has_changed_escrow = open_start(&task.start)?.handover.has_changed_escrow;
            self.bind_dead_letter(task, incident.number)?;
            self.state.incidents.add_dead_letter(Incident { has_changed_escrow, ..incident });
        }
        let is_repair = matches!(task.handle, Some(Handle { waiter: Waiter::Repair(..), .. }));
        if is_repair && task.offspring == Default::default() && task.undos.list().is_empty() {
            return self.reply(task.handle, Verdict::FailedAtOnce(failure, task.lineage));
        }
        self.reply(task.handle, Verdict::Failed(failure))
    }

    pub fn incident(&mut self, task: Option<&Task>, failure: Failure) -> Result<Incident, Fault> {
        let start = task.map(|task| open_start(&task.start)).transpose()?;
        let undos = task.iter().flat_map(|task| task.undos.list());
        let undos = undos.map(|undo| Ok(undo.envelope()?.into()));
        let undos: Vec<Invocation> = undos.collect::<Result<_, Fault>>()?;
        let failed = task.map(|task| task.phase.failed_undos()).unwrap_or_default();
        let failed_undos =
            failed.iter().filter_map(|it| undos.get(*it as usize)).cloned().collect();
        let told = match task.and_then(|task| task.handle) {
            Some(Handle { waiter: Waiter::Client(key), .. }) => {
                let known = self.state.keys.find(key, self.state.head.time)?;
                known.map(|known| (self.state.request_id(key, known.admitted), known.owner))
            }
            _ => None,
        };
        let number = self.state.head.next_number();
        self.observe(|trace| trace.incidents.push(number));
        let at = Attempt { batch: self.id.batch, position: u32::MAX };
        let fresh = || Lineage::fresh(self.work.seed, at, number);
        Ok(Incident {
            number,
            delivery: self.id,
            // Every delivery costs fuel.
            has_delivery: self.fuel > 0,
            has_changed_escrow: task.is_some_and(|task| task.undos.has_changed_escrow()),
            is_timer: start.is_some_and(|start| start.manner.is_timer()),
            time: self.state.head.time,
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
            holds: task.map(|task| self.state.holds_left_by(task)).transpose()?.unwrap_or_default(),
            dropped: 0,
            origin: task.map(|task| task.origin).unwrap_or_default(),
            owner: told.map(|(_, owner)| owner).unwrap_or_default(),
            vat: self.vat,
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
