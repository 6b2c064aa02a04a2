//! What becomes of a crank that would take more room than there is.
//!
//! A request that has outgrown its own limit fails. If other requests have taken the room, the crank is taken back and
//! *put off*, provided that a timer, a sleep or a timeout began it: those may come late. A message from another vat cannot
//! wait, since all that is behind it in its lane would wait too, and that may be what would free the room.
//!
//! Requests that are put off can hold all the room between them. So one at a time is [favoured](Favour) with some more.

use crank_abi::{Address, Failure, FailureKind, TimerId};
use crank_sandbox::Image;
use serde::{Deserialize, Serialize};

use crate::actors::{ActorName, Place};
use crate::alarms::timer_usage;
use crate::chain::Link;
use crate::commit::Run;
use crate::crank::Crank;
use crate::encoding::encode;
use crate::message::{Body, Manner, Start};
use crate::rules::{FAVOUR_BYTES, FAVOUR_MS, PUT_OFF_FUEL_PER_MS, PUT_OFF_MS};
use crate::task::{Due, Task, open_start};
use crate::usage::{Account, Origin};
use crate::{Alarm, Fault, Time};

/// Why there is no room for what a run would leave behind.
pub(crate) struct Shortage {
    pub failure: Failure,
    /// Whether there may be room later.
    pub may_pass: bool,
}

/// The request that may use the reserve. It keeps it until it has no task, but only for so long, since it may itself
/// be waiting for one that is put off. If it is put off itself for half of that time, it fails, and so gives way.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Favour {
    account: Account,
    term: Term,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Term {
    #[default]
    None,
    RunsSince(Time),
    /// A timer that is put off has no task, but must keep the favour, or no timer would ever give way.
    PutOffSince(Time),
}

impl Crank<'_> {
    /// Why a run that has ended well, and leaves this image, cannot be kept.
    pub fn shortage(&mut self, task: &Task, image: Option<&Image>) -> Option<Shortage> {
        let effects = &self.work.effects;
        let timers = effects.alarms.iter().filter_map(|(_, alarm)| timer_usage(alarm.as_ref()?));
        let timers = timers.map(|(_, bytes)| bytes).sum::<u64>();
        let fetches = effects.fetches.iter().map(|(fetch, _)| fetch.request.len() as u64);
        let new = timers + fetches.sum::<u64>();
        let grows = new > 0 || image.is_some_and(|image| task.grows_to(image, effects));
        let may_leave_letters = timers > 0 || !effects.fallible.is_empty();
        let own = image.filter(|_| grows).map_or(0, |image| task.weight_with(image, effects));

        let of_letters = may_leave_letters.then(|| self.shortage_for_letters(task)).flatten();
        let of_tasks = || grows.then(|| self.shortage_for_tasks(task.origin, new, own)).flatten();
        let shortage = of_letters.or_else(of_tasks)?;
        // The escrow's one-way messages and timers must not fail, and add next to nothing.
        let is_escrows =
            |start| self.state.is_between_parts(Start { manner: Manner::OneWay, ..start });
        let is_spared = task.handle.is_none() && open_start(&task.start).is_ok_and(is_escrows);
        (!is_spared).then_some(shortage)
    }

    /// Undos and repairs are let through, or an operator could not retry the very letters that fill the room. But their
    /// timers and one-way messages are not, since those can go on for ever with nobody waiting for them.
    fn shortage_for_letters(&self, task: &Task) -> Option<Shortage> {
        let is_awaited_undo = task.origin.is_undo && task.handle.is_some();
        let is_stopped = !is_awaited_undo && self.state.is_stopped_for_letters(task.origin.account);
        is_stopped.then(|| {
            let message = "requests like this one have left far too many dead letters, and may send \
                           nothing more until an operator has retried or discarded some";
            Shortage { failure: Failure::new(FailureKind::Violation, message), may_pass: true }
        })
    }

    fn shortage_for_tasks(&mut self, origin: Origin, new: u64, own: u64) -> Option<Shortage> {
        let (held, kernels) = (self.state.held_for(origin), self.state.mail.slots.kernels);
        let objection = |reserve| held.objection(origin, (new, own), kernels, reserve);
        let failure = objection(0)?;
        let is_too_large = objection(u64::MAX).is_some();
        if is_too_large || !self.favours(origin.account) {
            return Some(Shortage { failure, may_pass: !is_too_large });
        }
        let (term, now) = (self.state.head.favour.term, self.state.head.time);
        let may_pass =
            !matches!(term, Term::PutOffSince(since) if since.0 + FAVOUR_MS / 2 <= now.0);
        objection(FAVOUR_BYTES).map(|failure| Shortage { failure, may_pass })
    }

    /// Whether a request is the favoured one. It becomes that if no other is.
    fn favours(&mut self, account: Account) -> bool {
        let (favour, now) = (self.state.head.favour, self.state.head.time);
        let has_ended = || self.state.tasks.usage().held(favour.account).request == 0;
        let is_free = match favour.term {
            Term::None => true,
            Term::RunsSince(_) if favour.account != account && has_ended() => true,
            Term::RunsSince(since) | Term::PutOffSince(since) => since.0 + FAVOUR_MS <= now.0,
        };
        if is_free {
            self.state.head.favour = Favour { account, term: Term::RunsSince(now) };
        }
        self.state.head.favour.account == account
    }

    /// Begins or ends the wait of the favoured request, if it is this one.
    fn note_wait(&mut self, account: Account, is_put_off: bool) {
        let (favour, now) = (self.state.head.favour, self.state.head.time);
        self.state.head.favour.term = match favour.term {
            _ if favour.account != account => return,
            Term::RunsSince(_) if is_put_off => Term::PutOffSince(now),
            Term::PutOffSince(_) if !is_put_off => Term::RunsSince(now),
            _ => return,
        };
    }

    /// Takes a run back if it may find room later, and sets an alarm that begins it again.
    pub fn put_off(
        &mut self,
        task: &Task,
        run: &Run<'_>,
        again: Body<'_>,
    ) -> Result<Option<Due>, Fault> {
        let failure = match &run.end {
            Ok(_) => self.shortage_for_answer(task)?,
            Err(failure) => run.may_find_room.then(|| failure.clone()),
        };
        self.note_wait(task.origin.account, run.may_find_room);
        let Some(failure) = failure else { return Ok(None) };
        self.roll_back();
        // The more there can be of them, the less often each is tried.
        let waiting = self.state.alarms.len() as u64;
        let pause_ms = waiting * self.fuel.div_ceil(PUT_OFF_FUEL_PER_MS);
        let pause_ms = pause_ms.clamp(*PUT_OFF_MS.start(), *PUT_OFF_MS.end());
        let due = (Time(self.state.head.time.0 + pause_ms), self.state.head.next_number());
        let message = self.alarm(again);
        self.work.chain.add(Link::Alarm, &(due, Some(message.letter.checksum())));
        if let Some(trace) = &mut self.trace {
            trace.failure = Some(failure);
            trace.alarms.push(Alarm::of(due, &message)?);
        }
        self.state.alarms.insert(due, message);
        Ok(Some(due))
    }

    /// Sets again a timer that was spent by a delivery which has been taken back.
    #[cold]
    pub fn unspend_timer(&mut self, actor: Address<'_>, timer: TimerId, due: Due) {
        let due = encode(&mut self.work.scratch, &due);
        self.state.actors.write(&ActorName::new(self.vat, actor), Place::Timer(timer), Some(due));
        self.state.actors.commit();
    }
}
