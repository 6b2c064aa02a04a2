//! Listing what a peer's lost batches have left half done, and not doing it twice.
//!
//! The peer remembers none of it. It only names the stretches of the two streams that it has lost, and this kernel looks
//! them up among its [recent](crate::streams::recent) messages. Three kinds are listed as stalled:
//!
//! - A message to the peer, whose effects there are gone while its sender's stand.
//! - A reply from the peer, which was believed though its grounds are gone.
//! - A message from the peer, whose effects here stand while its sender's are gone.
//!
//! The last may come again, since the peer is given again whatever it had not acknowledged. It then has the same
//! [`Lineage`]. So it is not run, but answered as it was the first time. That makes the work whole, and closes the incident.
//! Any [other message of its request](crate::recovery::repeats) may be the same effect in another form, and stalls.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_abi::{Caller, Envelope, Failure, FailureKind, VatId};

use crate::admin::incident::{FirstRun, Kind};
use crate::api::id::InVat;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Handle, Handover, Manner, Message, Start, Verdict, Waiter};
use crate::parts::{ESCROW, wire};
use crate::state::State;
use crate::streams::era::Mark;
use crate::streams::loss::Loss;
use crate::streams::recent::Way;
use crate::{Content, Fault, Incident, KernelId, Repeated, Source, escrow};

/// How the incident of an unconfirmed message begins.
pub(crate) const NEVER_LEFT: &str = "this may never have left";
/// And that of one which may repeat a message that stands.
pub(crate) const NOT_DELIVERED: &str = "not delivered";

/// Replies, by who waited for them.
type Replies<'a> = BTreeMap<(VatId, Waiter), (Source, Verdict<'a>)>;

impl State {
    /// Lists the work that a peer's loss has cut in two. `waiting` are its messages that are still queued.
    pub fn list_lost_work(
        &mut self,
        peer: KernelId,
        loss: Loss,
        waiting: &[Message],
        work: &mut Work,
    ) -> Result<(), Fault> {
        let mut sent = self.mail.streams.sent_to(peer, 0)?;
        let is_for_peer = |it: &&Message| self.mail.slots.owner(it.lane.to) == peer;
        sent.extend(self.mail.waiting().filter(is_for_peer).cloned());
        let kept = loss.orphaned.start.saturating_sub(1);
        let recent = &mut self.mail.streams.recent;
        let lost = recent.list_once(peer, Way::Out, loss.lost)?;
        let orphaned = recent.list_once(peer, Way::In, loss.orphaned)?;
        let sums = BTreeSet::from_iter(orphaned.messages.iter().map(|it| it.letter.checksum()));
        let is_orphan = |it: &&Message| {
            sums.contains(&it.letter.checksum())
                || loss.suspect_from.is_some_and(|first| it.batch_on(peer) >= Some(first))
        };
        self.mark_orphans(waiting.iter().filter(is_orphan))?;

        let mut replies = replies_in(&orphaned.messages)?;
        self.list_lost(peer, &lost.messages, &mut replies, work)?;
        self.list_replies(peer, replies, &sent, work)?;
        self.list_orphaned((peer, kept), &orphaned.messages, &replies_in(&sent)?, waiting, work)?;
        for (numbers, way) in [(lost.forgotten, "to"), (orphaned.forgotten, "from")] {
            if !numbers.is_empty() {
                let (first, last) = (numbers.start, numbers.end - 1);
                let words = format!(
                    "kernel {peer} lost its last batches, and with them its side of the messages \
                     {first} to {last} {way} it; they are too old to be listed one by one, and only this \
                     kernel's history has them"
                );
                let mut crank = self.crank_without_guest(self.mail.slots.vat_on(self.id), work);
                crank.list_as_stalled(None, Failure::new(FailureKind::Stalled, words))?;
            }
        }
        Ok(())
    }

    /// Lists messages of this kernel's last batches that a peer may or may not have had. Whoever still waits will hear which.
    pub fn list_unconfirmed(
        &mut self,
        peer: KernelId,
        messages: &[Message],
        work: &mut Work,
    ) -> Result<(), Fault> {
        for message in messages {
            let letter = message.open()?;
            let Body::Start(start) = letter.body else { continue };
            if handle_of(&start).is_some_and(|it| self.waits_for(it)) || start.is_between_parts() {
                continue;
            }
            let words = format!(
                "{NEVER_LEFT}, if its batch was not committed; kernel {peer} has forgotten \
                 what it took in under its number, and only its history has that"
            );
            let incident = self.incident_of(message, &start, letter.source, words, work)?;
            self.incidents.add_stalled(incident);
        }
        Ok(())
    }

    /// Takes out the replies to the calls that it finds.
    fn list_lost(
        &mut self,
        peer: KernelId,
        messages: &[Message],
        replies: &mut Replies<'_>,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let unconfirmed = self.incidents.all_stalled().filter(|it| it.is_notice(NEVER_LEFT));
        let unconfirmed = BTreeMap::from_iter(unconfirmed.map(|it| (it.lineage, it.number)));
        for message in messages {
            let letter = message.open()?;
            let Body::Start(start) = letter.body else { continue };
            // Whoever still waits is told that its call has stalled.
            let is_told = handle_of(&start).is_some_and(|handle| self.waits_for(handle));
            let reply = handle_of(&start).and_then(|it| replies.remove(&(it.vat, it.waiter)));
            if is_told || start.is_between_parts() || did_nothing(reply.as_ref()) {
                continue;
            }
            if self.repeats_need_consent() && !self.make_way_for_listing(&start, &unconfirmed) {
                continue;
            }
            let words = format!(
                "kernel {peer} lost the batches that took this in, so what it did there is gone"
            );
            let incident = self.incident_of(message, &start, letter.source, words, work)?;
            self.incidents.add_stalled(Incident { lost_run: Some(start.lineage), ..incident });
        }
        Ok(())
    }

    /// Sees that a lost message has one incident, should it have been listed as unconfirmed. Says whether it needs any.
    fn make_way_for_listing(
        &mut self,
        start: &Start<'_>,
        unconfirmed: &BTreeMap<Lineage, u64>,
    ) -> bool {
        if self.traces.is_replaced(start.lineage) {
            return false;
        }
        if let Some(number) = unconfirmed.get(&start.lineage) {
            self.incidents.set(Kind::Stalled, *number, None);
        }
        true
    }

    /// Lists the replies that were believed, to calls that came there earlier or by way of a third kernel. Such a call may be
    /// given up there, or be run again with another result.
    fn list_replies(
        &mut self,
        peer: KernelId,
        replies: Replies<'_>,
        sent: &[Message],
        work: &mut Work,
    ) -> Result<(), Fault> {
        let mut calls = BTreeMap::new();
        for message in sent {
            let letter = message.open()?;
            if let Body::Start(start @ Start { manner: Manner::Call(handle), .. }) = letter.body {
                calls.insert(handle.waiter, (message, start, letter.source));
            }
        }
        for ((vat, waiter), (_, verdict)) in replies {
            // One that tells of effects and still waits is delivered as stalled.
            let has_effects = verdict.tells_of_effects();
            if verdict.is_stall() || (has_effects && self.waits_for(Handle { vat, waiter })) {
                continue;
            }
            let words = format!(
                "kernel {peer} lost the batches that answered this call, so that answer may be untrue"
            );
            match calls.get(&waiter) {
                Some((message, start, source)) => {
                    let incident = self.incident_of(message, start, *source, words, work)?;
                    let lost_run = self.repeats_need_consent().then_some(start.lineage);
                    self.incidents.add_stalled(Incident { lost_run, ..incident });
                }
                None => {
                    let why = Failure::new(FailureKind::Stalled, words);
                    self.crank_without_guest(vat, work).list_as_stalled(None, why)?;
                }
            }
        }
        Ok(())
    }

    fn list_orphaned(
        &mut self,
        (peer, kept): (KernelId, u64),
        messages: &[Message],
        replies: &Replies<'_>,
        waiting: &[Message],
        work: &mut Work,
    ) -> Result<(), Fault> {
        let waiting = BTreeSet::from_iter(waiting.iter().map(|it| it.letter.checksum()));
        let (mut incidents, mut callers) = (Vec::new(), BTreeSet::new());
        let mut receivers = BTreeSet::new();
        for message in messages.iter().rev() {
            let (letter, checksum) = (message.open()?, message.letter.checksum());
            let Body::Start(start) = letter.body else { continue };
            let reply = handle_of(&start).and_then(|it| replies.get(&(it.vat, it.waiter)));
            let is_written_off = self.eras.orphans.contains_key(&checksum);
            if is_written_off || start.is_between_parts() || did_nothing(reply) {
                continue;
            }
            // A later call of the same task may have undone this one.
            let is_last = match handle_of(&start).map(|handle| handle.waiter) {
                Some(Waiter::Task(task, _)) => callers.insert(task),
                _ => true,
            };
            // So may any other task of its request.
            let to = start.envelope.to;
            let is_newest = receivers.insert((start.origin.account, to.actor_type, to.id));
            let is_last = is_last && (is_newest || !self.repeats_need_consent());
            let result = match (start.manner, reply) {
                (Manner::OneWay, _) => Some(Bytes::new()),
                (_, Some((_, Verdict::Returned { result, .. }))) if is_last => {
                    Some(Bytes::copy_from_slice(result))
                }
                _ => None,
            };
            let lineage = (!start.is_escrows()).then_some(start.lineage);
            let (waits, sent) = (waiting.contains(&checksum), (letter.source, kept));
            let run = FirstRun { kernel: peer, lineage, result, waits, sent };
            incidents.push((message, start, reply.map_or(letter.source, |it| it.0), run));
        }
        for (message, start, source, run) in incidents.into_iter().rev() {
            let words = format!(
                "this stands, but kernel {peer} lost the batches that sent it, and what they did"
            );
            let incident = self.incident_of(message, &start, source, words, work)?;
            self.incidents.add_stalled(Incident { first_run: Some(run), ..incident });
        }
        Ok(())
    }

    /// The incident of a message, which names the crank that it is put down to if that is one of this kernel's.
    fn incident_of(
        &mut self,
        message: &Message,
        start: &Start<'_>,
        source: Source,
        words: String,
        work: &mut Work,
    ) -> Result<Incident, Fault> {
        let incident = self.notice_of(message, start, words, work)?;
        Ok(match source {
            Source::Delivery(delivery) if delivery.kernel == self.id => {
                Incident { delivery, has_delivery: true, ..incident }
            }
            _ => incident,
        })
    }

    /// The same, but it names no crank.
    pub fn notice_of(
        &mut self,
        message: &Message,
        start: &Start<'_>,
        words: String,
        work: &mut Work,
    ) -> Result<Incident, Fault> {
        let mut crank = self.crank_without_guest(self.own_end_of(message), work);
        let task = crank.new_task(message, start, handle_of(start));
        crank.incident(Some(&task), Failure::new(FailureKind::Stalled, words))
    }

    fn waits_for(&self, Handle { vat, waiter }: Handle) -> bool {
        self.mail.slots.owner(vat) == self.id
            && match waiter {
                Waiter::Task(task, call) => {
                    let open = self
                        .tasks
                        .get(&InVat(task, vat))
                        .and_then(|it| Some(it.calls[it.find_call(call.id)?]));
                    open.is_some_and(|open| open.stamp == call.stamp)
                }
                Waiter::Client(key) => {
                    matches!(self.keys.find(key, self.head.time), Ok(Some(it)) if it.ended.is_none())
                }
                Waiter::Repair(..) => false,
            }
    }

    /// Before version 3 of the rules: the open incident of a message's first run, if it has had one.
    /// Once an operator has begun to mend that, it does not count.
    fn first_run_of(&self, message: &Message, start: &Start<'_>) -> Option<Incident> {
        let from =
            message.lane.from.kernel(self.mail.slots).filter(|_| !start.manner.is_timer())?;
        let runs = |lineages| self.incidents.first_runs(start.origin, message.lane.to, lineages);
        let (same, any) = (Some(start.lineage)..=Some(start.lineage), None..=Some(Lineage::MAX));
        let is_alike = |first: &&Incident| {
            let (Some(call), Some(run)) = (&first.invocation, &first.first_run) else {
                return false;
            };
            run.kernel == from
                && first.repairs.is_empty()
                && call.actor.address() == start.envelope.to
        };
        // A change reaches a home as the app's call or, by way of a branch, as the escrow's. The two runs may differ in that.
        let first = match start.is_escrows() {
            true if start.asks_for_change() => runs(any).find(is_alike),
            true => None,
            false => runs(same).chain(runs(None..=None)).find(is_alike),
        };
        first.cloned()
    }
}

impl Crank<'_> {
    /// Deals with a message if lost batches had sent it before, and says whether they had.
    #[cold]
    pub fn take_repeat(&mut self, message: &Message, start: &Start<'_>) -> Result<bool, Fault> {
        let is_cautious = self.state.repeats_need_consent();
        let first = match is_cautious {
            true => self.state.lost_message_like(message, start),
            false => self.state.first_run_of(message, start),
        };
        let Some(mut first) = first else { return Ok(false) };
        // An undo may have gone to a third kernel. A one-way message has none.
        let is_undone = start.origin.mark == self.state.eras.mark_for(Mark::Undone)
            && handle_of(start).is_some();
        let stands = !is_cautious || (first.repairs.is_empty() && !is_undone);
        let is_equal = first.invocation == Some(start.envelope.into());
        let (number, run) = (first.number, first.first_run.as_mut().expect("it was found by that"));
        let is_same = is_equal && run.lineage == Some(start.lineage);
        if let ((Source::Delivery(cause), after), Some(call)) = (run.sent, &first.invocation)
            && !(is_same && run.waits)
        {
            let (time, content) = (first.time, Content::Start(call.clone()));
            self.observe(|trace| trace.repeats = Some(Repeated { cause, after, time, content }));
        }
        match &run.result {
            _ if is_same && run.waits => {
                self.start(message, start, handle_of(start))?;
                run.waits = self.held_back.is_some();
                self.state.incidents.set(Kind::Stalled, number, Some(first));
            }
            Some(result) if is_same && stands => {
                let verdict = Verdict::Returned {
                    result,
                    handover: Handover {
                        has_changed_escrow: self.state.head.rules()?.counts_imbalance,
                        ..Handover::MARKED
                    },
                    account: start.origin.account,
                };
                self.reply(handle_of(start), verdict)?;
                self.state.incidents.set(Kind::Stalled, number, None);
            }
            _ => {
                let words = format!(
                    "{NOT_DELIVERED}, since lost batches had sent it before: see incident {number}"
                );
                self.write_off(message, Failure::new(FailureKind::Stalled, words))?;
                if is_cautious && start.is_escrows() {
                    self.free_hold_of(start)?;
                }
            }
        }
        Ok(true)
    }

    /// No task or incident has a hold whose commit was not delivered, so its actor's recovery must free it.
    fn free_hold_of(&mut self, undelivered: &Start<'_>) -> Result<(), Fault> {
        use escrow::Message::{CommitUndoable, EndHold, Recover};
        let Envelope { to, argument, .. } = undelivered.envelope;
        let Some(EndHold { .. } | CommitUndoable { .. }) = wire::read(argument) else {
            return Ok(());
        };
        let envelope = Envelope { to, method: ESCROW, argument: &wire::write(&Recover) };
        let message = self.address(Start::new(Caller::Actor(to), envelope, Manner::OneWay));
        self.post(message)
    }
}

fn handle_of(start: &Start<'_>) -> Option<Handle> {
    if let Manner::Call(handle) = start.manner { Some(handle) } else { None }
}

fn replies_in(messages: &[Message]) -> Result<Replies<'_>, Fault> {
    let mut replies = Replies::new();
    for message in messages {
        let letter = message.open()?;
        if let Body::Reply(waiter, verdict) = letter.body {
            replies.insert((message.lane.to, waiter), (letter.source, verdict));
        }
    }
    Ok(replies)
}

fn did_nothing(reply: Option<&(Source, Verdict<'_>)>) -> bool {
    reply.is_some_and(|(_, it)| !it.tells_of_effects() && !it.is_stall())
}
