//! Going on after committed batches were given up.
//!
//! An operator may reopen a kernel from a log that lacks its end. Its peers then remember a past that
//! it does not: they have dropped messages that it acknowledged, and hold numbers that it would use
//! again. So a reopened kernel begins a new [`Era`], and runs nothing until it has compared accounts:
//!
//! 1. It asks every peer for a [`Tally`] of their two streams. From then on the peer ignores the packets
//!    of earlier eras, so the tally stays true. The peer also names its releases, whose announcements
//!    may have been lost, and so may the news of its own losses.
//! 2. It moves its own numbers past whatever the peer has seen, and notes the [`Gap`](crate::Gap). If a peer has forgotten some of
//!    that, it has the peer's history [searched](crate::streams::search), and takes a [census].
//! 3. It works out what the lost batches [may have gone on with](crate::recovery::doubt). If there is no gap anywhere, no kernel ever saw
//!    them, and all of it goes on. Otherwise it [gives up](crate::recovery::write_off) what they may have passed on,
//!    a [roll call](crate::recovery::roll_call) finds the calls that are gone, and the peers list the [work that was cut in two](crate::recovery::lost_work).
//!
//! Only the reopened kernel changes its numbers, so any number of kernels can do this at once.

pub mod census;
pub mod doubt;
pub mod lost_splits;
pub mod lost_work;
pub mod repeats;
pub mod roll_call;
pub mod stale_undos;
pub mod withheld_calls;
pub mod witness;
pub mod write_off;

use std::mem;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::id::Era;
use crate::collections::encoding::{append, decode, take};
use crate::crank::work::Work;
use crate::recovery::lost_splits::BRANCHED_MAX;
use crate::state::State;
use crate::streams::era::{Recovery, Tally};
use crate::streams::evidence::{ENTRIES_MAX, Sign};
use crate::streams::loss::Loss;
use crate::streams::parcel::Frame;
use crate::streams::recent::Way;
use crate::streams::search::{Calls, Finding};
use crate::{ActorId, Attempt, Fault, KernelId, Packet, Release, StreamPosition, Time};

/// How long a peer has to answer before it is asked again.
const ASK_AGAIN_MS: u64 = 500;

/// How many task numbers a reopening skips for each era that it moves on. Eras count seconds, and no
/// kernel uses this many in a second, so the skip passes all that the lost batches gave out.
const NUMBERS_PER_ERA: u64 = 1 << 30;

/// What a reopened kernel says as it asks: where its streams with the peer stand, and the last branched actor and request that it has been told of.
type Question = (StreamPosition, Option<ActorId>, Option<Sign>);

/// A peer's answer: the era that asked, its tally, its releases, its last roll call, the branches that it has of this
/// kernel's actors, the losses that it has told of, and the requests that may come again.
type Account = (Era, Tally, Vec<(String, Release)>, u32, Vec<ActorId>, Vec<(u64, Loss)>, Expected);

/// A page of requests, and the one that it was to come after.
type Expected = (Vec<Sign>, Option<Sign>);

impl State {
    /// Begins a new era, unless it has begun already.
    pub fn reopen(&mut self, era: Era, at: Attempt, work: &mut Work) -> Result<(), Fault> {
        if era <= self.eras.own {
            return Ok(());
        }
        self.begin_withholding();
        let (batch, time) = (self.head.batch, self.head.time);
        if !self.eras.is_reconciling() {
            // Inputs ahead of this one may have numbered messages, which must not be left half sent.
            work.packets.extend(self.mail.flush(time)?);
            let (awaited, gaps) = Default::default();
            self.eras.recoveries.push(Recovery { batch, time, awaited, gaps, written_off: 0 });
            self.eras.evidence.era = self.eras.own;
        }
        // The tallies may show more frames that must be searched.
        (self.eras.evidence.suspects, self.eras.evidence.searched) = Default::default();
        // A reply to a task that is lost must not find a new task of the same number.
        let eras = u64::from(era.0 - self.eras.own.0);
        self.head.number += eras * NUMBERS_PER_ERA;
        self.head.branch_timers.skip(eras);
        (self.eras.own, self.eras.ask_at) = (era, Some(time));
        self.eras.recovery().awaited = self.peers().collect();
        self.resume_if_reconciled(at, work)
    }

    /// Takes in a packet, unless it is from a past that its sender has given up.
    pub fn take_packet(
        &mut self,
        packet: &Packet,
        at: Attempt,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let peer = packet.from;
        let known = self.eras.peers.get(&peer).copied().unwrap_or_default();
        let is_peer = peer != self.id && peer.0 < self.mail.slots.kernels;
        if packet.era < known || packet.to != self.id || !is_peer {
            return Ok(());
        }
        if packet.era > known {
            self.eras.peers.insert(peer, packet.era);
            self.eras.peer_reopened_in = self.head.batch;
            self.begin_withholding();
        }
        if !packet.is_tally() {
            if self.eras.is_reconciling() {
                return Ok(());
            }
            let listens = self.eras.roll_call.as_ref().is_some_and(|call| call.listens_to(peer));
            let is_spent = self.may_get_spent_from(peer);
            let repeats = self.eras.unacknowledged.contains_key(&peer);
            let news = self.mail.receive(packet, &mut work.needs, listens || is_spent || repeats);
            if is_spent {
                self.mark_spent(peer, &news.messages)?;
            }
            if repeats {
                self.doubt_repeats(peer, &news.messages)?;
            }
            news.releases.into_iter().for_each(|(app, it)| self.hear_of_release(app, it));
            for (loss, waiting) in news.losses {
                self.list_lost_work(peer, loss, &waiting, work)?;
                self.tell_parts_of_loss(at, work)?;
                self.renew_limits(peer);
            }
            news.limits.into_iter().for_each(|limits| self.limits.hear(peer, limits));
            news.ceiling.iter().for_each(|culprits| _ = self.ceilings.note(peer, culprits));
            let messages = news.messages.into_iter().filter(|_| listens).map(|(_, it)| it);
            self.hear_roll_call((peer, messages.collect(), news.rolls), at, work)?;
        } else if packet.is_search() {
            if let Some(((question, found), rest)) = take::<Finding>(&packet.messages)
                && self.search_of(peer).is_some_and(|it| xxh3_64(&it.messages) == question)
                && self.eras.recovery().awaited.contains(&peer)
            {
                let is_asked = self.eras.evidence.suspects.contains(&Sign::CALLS);
                let calls = decode::<Calls>(rest).filter(|_| is_asked).unwrap_or_default();
                self.list_forgotten(peer, &calls, work)?;
                self.take_finding(peer, found, calls.after);
                self.eras.recovery().awaited.retain(|&awaited| awaited != peer);
                self.resume_if_reconciled(at, work)?;
            }
        } else if packet.probe {
            let Some((theirs, after, known)) = decode::<Question>(&packet.messages) else {
                return Ok(());
            };
            let under_way = self.requests_under_way(peer)?;
            self.eras.repeated.extend(under_way);
            let mut tally = Vec::new();
            append(&mut tally, &(packet.era, self.tally(peer, theirs)?, self.apps.releases()));
            let branched = self.branched_on(peer, after)?;
            let told = self.eras.told.get(&peer).map_or(&[][..], Vec::as_slice);
            append(&mut tally, &(self.eras.roll_number, branched, told));
            append(&mut tally, &(self.requests_to_expect(known)?, known));
            work.packets.push(Packet { messages: tally.into(), ..self.tally_packet(peer) });
        } else if let Some((era, tally, releases, roll_number, branched, told, (expected, known))) =
            decode::<Account>(&packet.messages)
            && era == self.eras.own
            && self.eras.is_reconciling()
            && self.eras.evidence.suspects.is_empty()
            && self.eras.recovery().awaited.contains(&peer)
            && tally.is_possible()
        {
            // The pages of requests come first, and then those of actors.
            let (has_more, known) =
                (expected.len() == ENTRIES_MAX, expected.last().copied().or(known));
            let last = branched.get(BRANCHED_MAX - 1).filter(|_| !has_more).cloned();
            self.eras.evidence.expected.extend(expected);
            self.eras.branched.extend(branched);
            if has_more || last.is_some() {
                work.packets.push(self.question(peer, last, known));
                return Ok(());
            }
            let (sent, forgotten, taken) = (tally.sent, tally.forgotten, tally.taken.clone());
            self.note_lost_messages(&tally);
            let (gap, loss, unconfirmed) =
                self.mail.streams.reconcile(peer, tally, &mut self.eras.evidence)?;
            self.list_unconfirmed(peer, &unconfirmed, work)?;
            self.eras.unacknowledged.extend((gap.in_doubt > 0).then_some((peer, sent)));
            if loss.orphaned.contains(&forgotten) {
                self.note_spent(peer, &taken);
            }
            let missed = told.into_iter().filter(|(number, _)| loss.lost.contains(number));
            self.eras.missed.extend(missed.map(|(_, theirs)| (peer, theirs)));
            self.eras.losses.entry(peer).or_default().widen(loss);
            releases.into_iter().for_each(|(app, it)| self.hear_of_release(app, it));
            self.eras.peers_roll_number = self.eras.peers_roll_number.max(roll_number);
            let recovery = self.eras.recovery();
            recovery.awaited.retain(|&awaited| awaited != peer);
            recovery.gaps.push(gap);
            self.resume_if_reconciled(at, work)?;
        }
        Ok(())
    }

    /// The questions to peers that are due.
    pub fn ask_for_tallies(&mut self) -> Vec<Packet> {
        if self.eras.ask_at.is_none_or(|due| due > self.head.time) {
            return Vec::new();
        }
        self.eras.ask_at = Some(Time(self.head.time.0.saturating_add(ASK_AGAIN_MS)));
        let awaited = self.eras.recovery().awaited.clone().into_iter();
        awaited
            .map(|peer| self.search_of(peer).unwrap_or_else(|| self.question(peer, None, None)))
            .collect()
    }

    /// Marks packets as being of this era and batch.
    pub fn stamp(&self, mut packets: Vec<Packet>) -> Vec<Packet> {
        let stamp = (self.eras.own, self.head.batch, self.head.cut);
        packets.iter_mut().for_each(|packet| (packet.era, packet.batch, packet.cut) = stamp);
        packets
    }

    fn resume_if_reconciled(&mut self, at: Attempt, work: &mut Work) -> Result<(), Fault> {
        if !self.eras.recovery().awaited.is_empty() {
            return Ok(());
        }
        let batch = self.eras.recovery().batch;
        // A peer that has lost batches too may have answered in those.
        self.eras.evidence.lacks_answers |= self.eras.peer_reopened_in >= batch;
        self.eras.recovery().awaited = match self.choose_suspects()? {
            true => self.eras.evidence.unnamed.keys().copied().collect(),
            false => self.go_on_with_census()?,
        };
        if !self.eras.recovery().awaited.is_empty() {
            self.eras.ask_at = Some(self.head.time);
            return Ok(());
        }
        self.eras.ask_at = None;
        self.mail.streams.announce();
        self.follow_pending();
        let mut losses = mem::take(&mut self.eras.losses);
        let gaps = &mut self.eras.recovery().gaps;
        // Acting on a message again repeats nothing, unless a peer saw the first time.
        let was_seen = gaps.iter().any(|gap| gap.orphaned > 0);
        gaps.iter_mut().for_each(|gap| gap.in_doubt *= u64::from(was_seen));
        gaps.retain(|gap| (gap.lost, gap.orphaned, gap.in_doubt) != (0, 0, 0));
        let has_gaps = !gaps.is_empty();
        let mut evidence = mem::take(&mut self.eras.evidence);
        if evidence.searched.contains(&Sign::ANY) {
            evidence.add_traces(self.traces.noted_since(self.eras.recovery().time));
        }
        let passed_on = self.doubt(&evidence)?;
        let doubted = Vec::from_iter(self.eras.doubts.keys().copied().map(Sign::of_request));
        if self.repeats_need_consent() {
            self.traces.note(evidence.traces(), self.head.time);
        }
        self.eras.repeated.extend(doubted);
        if losses.values().any(|loss| loss.suspect_from.is_some()) {
            self.note_spent_requests(&passed_on, &evidence);
        }
        if !has_gaps {
            self.eras.branched.clear();
            return self.list_outboxes_in_doubt(work);
        }
        for (peer, loss) in mem::take(&mut self.eras.missed) {
            let waiting = self.mail.queued_from(peer);
            self.list_lost_work(peer, loss, &waiting, work)?;
        }
        for peer in self.peers() {
            let loss = losses.remove(&peer).unwrap_or_default();
            self.mail.streams.send(peer, Frame::Loss(Box::new(loss.clone())));
            if !loss.orphaned.is_empty() || !loss.lost.is_empty() {
                let number = self.mail.streams.position_with(peer).sent;
                self.eras.told.entry(peer).or_default().push((number, loss));
            }
            self.mail.renew_reports(peer);
            self.renew_limits(peer);
        }
        if was_seen {
            self.eras.keys_lost_until = self.eras.recovery().time;
            self.eras.recovery().written_off =
                self.write_off(&passed_on, evidence.displaced, work)?;
        }
        self.list_outboxes_in_doubt(work)?;
        self.remind_homes(at, work);
        self.tell_parts_of_loss(at, work)?;
        let number = self.eras.roll_number.max(self.eras.peers_roll_number).saturating_add(1);
        self.call_cancels_off(at, work);
        self.begin_roll_call(number, self.id)
    }

    /// The control kernel has none.
    pub fn peers(&self) -> impl Iterator<Item = KernelId> + use<> {
        let (me, kernels) = (self.id, self.mail.slots.kernels);
        (0..kernels).map(KernelId).filter(move |&peer| peer != me && me.0 < kernels)
    }

    fn question(&self, peer: KernelId, after: Option<ActorId>, known: Option<Sign>) -> Packet {
        let mut question = Vec::new();
        append(&mut question, &(self.mail.streams.position_with(peer), after, known));
        Packet { probe: true, messages: question.into(), ..self.tally_packet(peer) }
    }

    /// The question to a peer's history, while there is one.
    fn search_of(&self, peer: KernelId) -> Option<Packet> {
        let frames = self.frames_in_question(peer)?;
        let mut question = Vec::new();
        append(&mut question, &(self.eras.own, frames, &self.eras.evidence.suspects));
        Some(Packet {
            probe: true,
            resend: true,
            messages: question.into(),
            ..self.tally_packet(peer)
        })
    }

    fn tally(&self, peer: KernelId, theirs: StreamPosition) -> Result<Tally, Fault> {
        let StreamPosition { sent, acked, received, .. } = self.mail.streams.position_with(peer);
        let recent = &self.mail.streams.recent;
        let (forgotten, taken) =
            (recent.last_forgotten(peer, Way::In), recent.progress_of(peer).taken.clone());
        Ok(Tally {
            sent,
            acked,
            received,
            forgotten,
            taken,
            testimony: self.testify(peer, theirs)?,
        })
    }

    fn tally_packet(&self, peer: KernelId) -> Packet {
        self.mail.streams.packet(peer, 0, 0, Bytes::new())
    }
}
