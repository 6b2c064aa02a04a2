//! What becomes of a crank that would take more room than there is.
//!
//! A request that has outgrown its own limit fails. If other requests have taken the room, the crank is taken back and
//! *put off*, provided that a timer, a sleep or a timeout began it: those may come late. A message from another vat cannot
//! wait, since all that is behind it in its lane would wait too, and that may be what would free the room.
//! Such a crank fails, and is undone. For messages that is the last resort, and only if it adds much to its own request's flood.
//!
//! Requests that are put off can hold all the room between them. So one at a time is [favoured](Favour) with some more.

use crank_abi::{Address, Failure, FailureKind, TimerId, VatId};
use crank_sandbox::Paused;

use crate::actors::{ActorName, Place};
use crate::admission::favour::{Favour, Waker};
use crate::admission::usage::{Held, LITTLE_BYTES, Usage};
use crate::api::id::Due;
use crate::api::origin::{Account, Origin};
use crate::api::rules::{
    FAILURE_BYTES_MAX, FAVOUR_BYTES, FAVOUR_MS, PUT_OFF_FUEL_PER_MS, PUT_OFF_MS, SMALL_STEP_BYTES,
};
use crate::checkpoint::chain::Link;
use crate::collections::encoding::encode;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::messages::message::Body;
use crate::state::State;
use crate::tasks::alarms::timer_usage;
use crate::tasks::effects::Effects;
use crate::tasks::task::{Phase, Task};
use crate::{Alarm, Fault, Memory, Problem, Time};

/// Why there is no room for what a run would leave behind.
pub(crate) struct Shortage {
    pub failure: Failure,
    pub prospect: Prospect,
}

/// Whether a run that has failed may find room later.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Prospect {
    None,
    Later,
    /// Its request is the favoured one, and the reserve is spent too.
    Doubtful,
}

impl Crank<'_> {
    /// False only if the run that has just ended can meet no [shortage](Self::shortage).
    #[inline(always)]
    pub fn may_lack_room(&self) -> bool {
        let Effects { alarms, fetches, has_fallible_send, .. } = &self.work.effects;
        let leaves_more = alarms.len() | fetches.len() != 0 || *has_fallible_send;
        leaves_more
            || self.work.memory == Memory::Full
            || self.is_restrained()
            || !self.state.holds_little(0)
            || self.state.limits.stop_any_messages()
            || self.state.ceilings.stop_any()
    }

    /// Why a run that has ended well, and leaves its task so, cannot be kept.
    pub fn shortage(&mut self, task: &Task, paused: Option<&Paused>) -> Option<Shortage> {
        let effects = &self.work.effects;
        let timers = effects.alarms.iter().filter_map(|(_, alarm)| timer_usage(alarm.as_ref()?));
        let timers = timers.map(|(_, bytes)| bytes).sum::<u64>();
        let fetches = effects.fetches.iter().map(|(fetch, _)| fetch.request.len() as u64);
        let new = timers + fetches.sum::<u64>();
        let may_lack_room = (new > 0 || paused.is_some()) && !self.state.holds_little(new);
        let image = paused.filter(|_| may_lack_room).map(Paused::image_bytes_max);
        let grows =
            may_lack_room && (new > 0 || image.is_some_and(|it| task.grows_to(it, effects)));
        let may_leave_letters = timers > 0 || effects.has_fallible_send;

        let own = image.filter(|_| grows).map_or(0, |image| task.weight_with(image, effects));

        let of_letters = may_leave_letters.then(|| self.shortage_for_letters(task)).flatten();
        let of_memory = self.shortage_of_memory(task).or_else(|| self.shortage_for_footprint(task));
        let of_messages = self.shortage_for_large_messages(task);
        let of_tasks = || grows.then(|| self.shortage_for_tasks(task.origin, new, own)).flatten();
        of_memory.or(of_letters).or(of_messages).or_else(of_tasks)
    }

    /// Undos and repairs are let through, or an operator could not retry the very letters that fill the room. But their
    /// timers and one-way messages are not, since those can go on for ever with nobody waiting for them.
    fn shortage_for_letters(&self, task: &Task) -> Option<Shortage> {
        let is_stopped =
            !task.is_awaited_undo() && self.state.is_stopped_for_letters(task.origin.account);
        is_stopped.then(|| {
            let message = "requests like this one have left far too many dead letters, and may send \
                           nothing more until an operator has retried or discarded some";
            Shortage { failure: Failure::new(FailureKind::Violation, message), prospect: Prospect::Later }
        })
    }

    /// Why a run that has ended well should wait for messages to be delivered. Few fail for that, since a paused actor or
    /// a kernel that is down should cost only time. A short reply and an undo do not even wait.
    fn shortage_for_messages(&self, task: &Task) -> Option<Failure> {
        let is_stopped =
            self.state.is_stopped_for_backlog(task.origin.account, self.receivers(task));
        (is_stopped && !task.is_awaited_undo()).then(|| {
            let message = "far too many messages of requests like this one wait to be delivered";
            Failure::new(FailureKind::Violation, message)
        })
    }

    fn receivers(&self, task: &Task) -> impl Iterator<Item = VatId> {
        let Effects { messages, answer, forwarded_to, .. } = &self.work.effects;
        let caller = task.handle.filter(|_| answer.len() > FAILURE_BYTES_MAX).map(|it| it.vat);
        messages.iter().map(|it| it.lane.to).chain(*forwarded_to).chain(caller)
    }

    /// Messages that are being delivered may go round until this very crank ends that, so it does not wait if it sends little.
    /// Of those on other kernels, this one knows that only when they [come back](crate::admission::circulation).
    /// A ceiling is never passed, since they may be delivered more slowly than such cranks add to them.
    fn may_pass_flood(&mut self, task: &Task) -> bool {
        let account = task.origin.account;
        if self.added_message_bytes(task) > SMALL_STEP_BYTES || self.state.ceilings.stop(account) {
            return false;
        }
        let flows_here = !self.state.is_stopped_by_peer(account, self.receivers(task))
            && self.state.mail.is_flowing_to(account, self.receivers(task));
        flows_here || self.state.head.circulation.take_pass(account)
    }

    /// A crank that adds much to such messages is not kept even if it cannot wait.
    fn shortage_for_large_messages(&self, task: &Task) -> Option<Shortage> {
        let is_large = self.added_message_bytes(task) > SMALL_STEP_BYTES;
        let failure = is_large.then(|| self.shortage_for_messages(task))??;
        Some(Shortage { failure, prospect: Prospect::Later })
    }

    /// What the crank under way sends and answers, less the message that it has used up.
    pub(super) fn added_message_bytes(&self, task: &Task) -> i64 {
        let Effects { messages, answer, .. } = &self.work.effects;
        let sent = messages.iter().map(|it| it.letter.len()).sum::<usize>() + answer.len();
        let used = if matches!(task.phase, Phase::New) { task.start.letter.len() } else { 0 };
        sent as i64 - used as i64
    }

    fn shortage_for_tasks(&mut self, origin: Origin, new: u64, own: u64) -> Option<Shortage> {
        let (held, kernels) = (self.state.held_for(origin), self.state.mail.slots.kernels);
        let objection = |reserve| held.objection(origin, (new, own), kernels, reserve);
        let failure = objection(0)?;
        if objection(u64::MAX).is_some() {
            return Some(Shortage { failure, prospect: Prospect::None });
        }
        if !self.favours(origin.account) {
            return Some(Shortage { failure, prospect: Prospect::Later });
        }
        objection(FAVOUR_BYTES).map(|failure| Shortage { failure, prospect: Prospect::Doubtful })
    }

    /// Whether a request is the favoured one. It becomes that if no other is.
    fn favours(&mut self, account: Account) -> bool {
        let now = self.state.head.time;
        let has_ended = |account| self.state.tasks.usage().held(account).request == 0;
        let favour = match self.state.head.favour {
            Some(it) if it.account != account && it.waiting.is_none() && has_ended(it.account) => {
                None
            }
            Some(it) if now.0 < it.end() => Some(it),
            Some(it) if it.account == account && it.is_barred(now) => return false,
            _ => None,
        };
        let mut favour =
            favour.unwrap_or(Favour { account, since: now, waiting: None, is_wanted: false });
        favour.is_wanted |= favour.account != account;
        self.state.head.favour = Some(favour);
        favour.account == account
    }

    /// Begins or ends the favoured request's wait for the reserve, and says whether this crank has waited long enough.
    fn must_give_way(&mut self, waker: Waker, prospect: Prospect) -> bool {
        let (Some(favour), now) = (self.state.head.favour, self.state.head.time) else {
            return false;
        };
        let lacks_reserve = prospect == Prospect::Doubtful;
        let waiting = match favour.waiting {
            None if lacks_reserve => Some((waker, now)),
            Some((it, since)) if it == waker => {
                (lacks_reserve && now.0 < since.0 + FAVOUR_MS / 2).then_some((it, since))
            }
            _ => return false,
        };
        self.state.head.favour = Some(Favour { waiting, ..favour });
        lacks_reserve && waiting.is_none()
    }

    /// Takes a run back if it may find room later, and sets an alarm that begins it again.
    pub fn put_off(
        &mut self,
        task: &Task,
        run: &Run<'_>,
        (waker, again): (Waker, Body<'_>),
    ) -> Result<Option<Due>, Fault> {
        if self.must_give_way(waker, run.prospect) {
            return Ok(None);
        }
        let failure = match &run.end {
            Ok(_) => self.shortage_for_answer(task)?.or_else(|| {
                self.shortage_for_messages(task).filter(|_| !self.may_pass_flood(task))
            }),
            Err(failure) => (run.prospect != Prospect::None).then(|| failure.clone()),
        };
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

impl State {
    /// Whether the kernel holds so little that nobody can be at a limit, even with so much more. It usually does, and
    /// nothing need then be known of who holds what.
    #[inline]
    pub fn holds_little(&self, more: u64) -> bool {
        let others = [self.alarms.usage(), self.fetches.usage(), self.incidents.usage()];
        self.tasks.bytes() + others.map(Usage::total).iter().sum::<u64>() + more < LITTLE_BYTES
    }

    /// Why a new request that would leave work behind must be refused, if it must.
    #[inline]
    pub fn refusal_for_tasks(&self, origin: Origin) -> Option<Problem> {
        if self.holds_little(0) { None } else { self.held_for(origin).refusal() }
    }

    pub fn held_for(&self, Origin { account, .. }: Origin) -> Held {
        let mut held = Held::default();
        for usage in
            [self.tasks.usage(), self.alarms.usage(), self.fetches.usage(), self.incidents.usage()]
        {
            held.add(usage, account);
        }
        held
    }
}
