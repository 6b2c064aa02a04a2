//! A call follows the one-way messages that its own transaction has sent to the same actor.
//!
//! Those would leave only at the commit. So they are delivered first, within the transaction, as calls whose results nobody gets.
//! Each follows in turn all that is in its lane, whose lock keeps more from coming. If one cannot be delivered so, or its handler fails,
//! the call is not made, and fails with that cause. The message then leaves at the commit after all.

use std::collections::BTreeSet;

use crank_abi::{Caller, Envelope, Failure, FailureKind, VatId};

use crate::api::rules::{CALL_BYTES, SIDE_BY_SIDE_BYTES_MAX};
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::message::{Lane, Message, Sender, Start};
use crate::messages::txn::{Call, Setback};
use crate::parts::ESCROW;
use crate::tasks::task::open_start;
use crate::txn::outcome::Outcomes;
use crate::txn::progress::LoopKind;
use crate::txn::record::Wait;
use crate::txn::sends::Pair;

impl Writer<'_, '_> {
    /// Follows the sending of a one-way message.
    #[inline]
    pub(in crate::crank) fn note_send(&mut self, message: &Envelope<'_>) {
        let (effects, run) = (&self.crank.work.effects, &mut self.crank.work.scope.run);
        if let Some(pair) = run.is_atomic.then(|| Pair::of(self.actor, message.to)).flatten() {
            run.sends.add(pair, effects.messages.len() - 1);
        }
    }
}

impl Call<'_> {
    /// Its two actors, if it must follow messages between them.
    fn pair(&self) -> Option<Pair> {
        let Caller::Actor(caller) = self.caller else { return None };
        Pair::of(caller, self.envelope.to)
            .filter(|_| !self.is_one_way && self.envelope.method != ESCROW)
    }
}

impl Crank<'_> {
    /// Makes calls of one handler that must follow messages. If one of those cannot be delivered, only the calls behind it fail.
    #[inline(never)]
    pub(super) fn call_after_sends(
        &mut self,
        calls: &[Call<'_>],
        vats: &[VatId],
    ) -> Result<Outcomes, Halt> {
        let beginning = self.beginning();
        let together =
            self.in_loop(LoopKind::Sends, |crank| match crank.deliver_sends(calls)? {
                None => crank.call_all_in(calls, vats).map(Ok),
                Some(failure) => {
                    crank.drop_since(beginning);
                    Ok(Err(failure))
                }
            })?;
        match together {
            Ok(outcomes) => Ok(outcomes),
            Err(failure) if calls.len() == 1 => Ok(Outcomes::from_iter([Err(failure)])),
            Err(_) => self.call_in_turn(calls, vats),
        }
    }

    #[inline(always)]
    pub(super) fn has_sends_before(&self, calls: &[Call<'_>]) -> bool {
        let sends = &self.work.scope.run.sends;
        sends.has_waiting()
            && calls.iter().filter_map(Call::pair).any(|it| sends.next(it).is_some())
    }

    fn deliver_sends(&mut self, calls: &[Call<'_>]) -> Result<Option<Failure>, Halt> {
        let (mut seen, first) = (BTreeSet::new(), calls[0]);
        let mut pairs =
            Vec::from_iter(calls.iter().filter_map(Call::pair).filter(|it| seen.insert(*it)));
        loop {
            self.note_step(0);
            let messages = self.take_next_sends(&mut pairs);
            if messages.is_empty() {
                return Ok(None);
            }
            let mut calls = Vec::new();
            for message in &messages {
                let Start { caller, envelope, written_for, lineage, .. } = open_start(message)?;
                let caller_vat =
                    if let Sender::Vat(vat) = message.lane.from { vat } else { first.caller_vat };
                // A candidate's calls are compared with those that the active module has made.
                let apps = &self.state.apps;
                let active = match caller {
                    Caller::Actor(it) if self.work.scope.run.is_rehearsal => {
                        apps.active_for(it.actor_type)
                    }
                    _ => None,
                };
                let written_for =
                    active.map_or(written_for, |it| apps.written_for(it, envelope.to));
                let (depth, is_one_way) = (first.depth, true);
                calls.push(Call {
                    caller,
                    caller_vat,
                    envelope,
                    written_for,
                    lineage,
                    depth,
                    is_one_way,
                });
            }
            let outcomes = self.call_all(&calls)?;
            if let Some((call, why)) =
                calls.iter().zip(outcomes).find_map(|it| Some((it.0, it.1.err()?)))
            {
                return Ok(Some(cannot_follow(call.envelope, why)));
            }
        }
    }

    /// The messages that are delivered next: one for each pair in turn, and so on for as long as all can travel side by side.
    ///
    /// No handler can then call back, and so none can add a message or a call that would have to come between them.
    fn take_next_sends(&mut self, pairs: &mut Vec<Pair>) -> Vec<Message> {
        let (Work { effects, scope, .. }, slots) = (&mut *self.work, self.state.mail.slots);
        let (sends, mut messages, mut bytes) = (&mut scope.run.sends, Vec::new(), 0);
        let mut are_together = !scope.record.terms.lessons.calls_in_turn;
        loop {
            pairs.retain(|pair| sends.next(*pair).is_some());
            for place in pairs.iter().filter_map(|pair| sends.next(*pair)) {
                let message = &effects.messages[place];
                bytes += message.letter.len() + CALL_BYTES;
                are_together &= slots.owner(message.lane.to) != self.state.id;
            }
            are_together &= bytes <= SIDE_BY_SIDE_BYTES_MAX;
            if pairs.is_empty() || !are_together && !messages.is_empty() {
                return messages;
            }
            let places = pairs.iter().filter_map(|pair| sends.deliver_next(*pair));
            messages.extend(places.map(|place| effects.messages[place].clone()));
        }
    }

    /// Has a message that is delivered within its transaction follow all others in its lane, as far as this kernel has those.
    #[cold]
    pub(super) fn follow_whole_lane(&mut self, lane: Lane) -> Result<Result<(), Failure>, Halt> {
        let (record, mail) = (&self.work.scope.record, &self.state.mail);
        let is_local = self.kernel_of(lane.to) == self.state.id;
        if record.root.as_ref().is_some_and(|it| it.blocks_lane && it.message.lane == lane) {
            let words = "earlier messages from the same sender wait for this transaction to end";
            let first = mail.queued_in(lane).next();
            return Ok(first.map_or(Ok(()), |_| Err(Failure::new(FailureKind::Error, words))));
        }
        let oldest = mail.oldest_in(lane);
        if !record.takes_locks && (oldest.is_some() || !is_local) {
            return Err(self.begin_locking());
        }
        let Some(oldest) = oldest else { return Ok(Ok(())) };
        if record.terms.is_from_message && record.root.is_none() && record.id().vat == lane.to {
            // Only a root with a record knows whether this is the lane that it blocks.
            return Err(self.set_back(Setback::Wounded));
        }
        Err(self.wait(Wait::Lane(lane, oldest)))
    }

    /// Precedes the commit of a write set. Takes the messages in these places out of it.
    #[inline]
    pub(super) fn drop_delivered(&mut self, places: Vec<usize>) {
        if places.is_empty() {
            return;
        }
        let (effects, places, mut all) = (&mut self.work.effects, BTreeSet::from_iter(places), 0..);
        effects.messages.retain(|_| all.next().is_some_and(|place| !places.contains(&place)));
        effects.sent_before_answer -= places.range(..effects.sent_before_answer).count();
    }
}

#[cold]
fn cannot_follow(Envelope { to, method, .. }: Envelope<'_>, why: Failure) -> Failure {
    let words = format!(
        "a call must follow the message `{method}` that its transaction has sent to {}/{}, which could not be \
         delivered first; send that after the call: {}",
        to.actor_type, to.id, why.message
    );
    let is_handlers = matches!(why.kind, FailureKind::Error | FailureKind::Panic);
    Failure::new(if is_handlers { FailureKind::Error } else { FailureKind::Violation }, words)
}
