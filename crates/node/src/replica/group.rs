//! A replica among its peers: what it lets Raft hear, when it campaigns, and what it saves and sends.

use std::time::Duration;

use crank_kernel::{BatchIndex, Era, KernelId};

use super::clock::Comparison;
use super::progress::Standstill;
use super::{Replica, standby};
use crate::consensus::{Ballot, RaftMessage, Verb};
use crate::context::Context;
use crate::id::era_of;
use crate::message::{Body, Reading, Speech, Voter};
use crate::rejoin::{self, Directive, Disk, Hello, Stamp};
use crate::{Effect, Instant, Message, NodeId, Position, Remark, Write, WriteId};

/// How far the disk has got with a change to the label that something waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    Settled,
    Due,
    Written(WriteId),
}

impl Replica {
    pub fn written(&mut self, cx: &mut Context, write: WriteId) {
        self.consensus.written(write);
        self.votes.written(write);
        if self.halt_mark == Mark::Written(write) {
            self.halt_mark = Mark::Settled;
        }
        if self.mark == Mark::Written(write) {
            self.mark = Mark::Settled;
            self.rejoin.marked(&self.log_summary());
            self.obey_rejoin(cx);
        }
    }

    pub fn hear_hello(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        hello: &Hello,
        voter: Option<Voter>,
    ) {
        self.attendance.hear(cx, from);
        if let Some(voter) = voter {
            self.votes.hear_peer(voter);
            if let Some(released) = voter.released.filter(|_| !self.rejoin.is_caught_up()) {
                self.votes.witness(released);
            }
        }
        self.heed_summons(cx, hello);
        if self.is_retired() {
            self.rejoin.answer(from, hello);
        } else {
            self.rejoin.handle(from, hello, &self.log_summary());
        }
        self.obey_rejoin(cx);
    }

    /// Notes a commit that its own log may lack. It testifies to that, so the group cannot go on without it unnoticed.
    pub fn hear_of_commit(&mut self, committed: Position) {
        self.told_committed = self.told_committed.max(committed);
    }

    /// The last batch that it knows to be committed.
    pub fn reach(&self) -> (KernelId, (Era, BatchIndex)) {
        let committed = self.consensus.last_committed();
        (self.id, (era_of(committed.term), committed.index))
    }

    /// A node that it has spoken to has no replica.
    pub fn summon(&mut self, cx: &mut Context, peer: NodeId) {
        if self.members.contains(peer) {
            self.rejoin.summon(peer);
            self.obey_rejoin(cx);
        }
    }

    /// A later process has taken a peer's place.
    pub fn doubt(&mut self, cx: &mut Context, peer: NodeId) {
        self.rejoin.doubt(peer);
        self.obey_rejoin(cx);
    }

    pub fn hear_peer(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (stamp, reading): (Stamp, Reading),
        speech: Speech,
    ) {
        self.attendance.hear(cx, from);
        if !self.rejoin.accepts(from, stamp) {
            return self.obey_rejoin(cx);
        }
        match self.clock.hear(from, reading, cx.now, cx.config.timing) {
            Comparison::Agrees => {
                for slow in self.latecomers.release((from, stamp), reading, (&self.clock, cx.now)) {
                    self.hear_speech(cx, from, slow);
                }
            }
            Comparison::PeerIsLate if speech == Speech::LookAtTheTime => return,
            Comparison::PeerIsLate => {
                self.latecomers.hold((from, stamp), reading, speech);
                return self.say(cx, from, Speech::LookAtTheTime);
            }
            Comparison::WeWereLate => {
                cx.remark(self.id, Remark::Overslept(from));
                // What is yet to be sent would now bear the right time, and be believed.
                self.consensus.drop_unsent();
                self.resign(cx);
                self.consensus.disown_uncommitted();
                if self.may_be_rolled_back(cx, from, reading) {
                    // A snapshot draws the same random numbers each time, so the peer's clock goes into its new boot.
                    return self.rejoin_anew(cx, reading.wall.0);
                }
            }
        }
        if matches!(speech, Speech::ReleaseNotice(_) | Speech::StatusReport(_)) {
            self.attendance.hear_echo(reading.echo_ms);
        }
        if matches!(speech, Speech::StatusReport(_)) {
            self.round_trips.measure(from, reading.echo_ms, cx.now.steady);
        }
        if let Some((lead, echo_ms)) = self.role.lead_mut().zip(reading.echo_ms) {
            let echo = Instant(Duration::from_millis(echo_ms));
            lead.streams.carriers_mut().hear(from, echo, cx.now.steady);
        }
        self.hear_speech(cx, from, speech);
    }

    fn hear_speech(&mut self, cx: &mut Context, from: NodeId, speech: Speech) {
        match speech {
            Speech::Raft(message) => self.hear_raft(cx, from, message),
            Speech::ReleaseNotice(notice) => self.hear_notice(cx, from, *notice),
            Speech::StatusReport(report) => {
                if let Some(lead) = self.role.lead_mut().filter(|lead| lead.term == report.term) {
                    self.attendance.hear_of(cx, &report.hears);
                    lead.quorum.hear(from, *report, &self.gate, cx.now.steady);
                }
            }
            Speech::StillListening { term } => {
                if let Some(lead) = self.role.lead_mut().filter(|lead| lead.term == term) {
                    lead.quorum.excuse(from, cx.now.steady);
                }
            }
            Speech::LookAtTheTime => {}
            Speech::WantEntry(at) => self.supply_entry(cx, from, at),
            Speech::Entry(entry) => self.take_entry(cx, entry),
            Speech::NoEntry(at) => self.damage.note_lack(from, at),
            Speech::Resigned { term } => {
                cx.routes.ended(self.id, term);
                if term == self.consensus.term() {
                    self.peer_lost(cx, from);
                }
            }
        }
    }

    /// A peer's message takes long to arrive. A leader does not resign for that, at either end of the link.
    /// Followers stand all the same, and win if enough of them have better links.
    pub fn await_peer(&mut self, cx: &mut Context, peer: NodeId) {
        if let Some(lead) = self.role.lead_mut() {
            lead.quorum.excuse(peer, cx.now.steady);
            // A follower's acknowledgements wait behind that message, so their absence shows nothing.
            if self.peers.contains(&peer) {
                lead.standstill = Standstill::default();
            }
        } else if self.timer.last_leader() == Some(peer) && !self.is_retired() {
            self.say(cx, peer, Speech::StillListening { term: self.consensus.term() });
        }
    }

    pub fn peer_lost(&mut self, cx: &mut Context, peer: NodeId) {
        if let Some(lead) = self.role.lead_mut() {
            lead.streams.node_lost(cx, peer);
        }
        if self.consensus.leader() == Some(peer) && !self.consensus.leads() {
            cx.remark(self.id, Remark::LeaderLost(peer));
            self.consensus.forget_leader();
            self.timer.vacant(cx);
        }
    }

    fn hear_raft(&mut self, cx: &mut Context, from: NodeId, message: RaftMessage) {
        if !self.consensus.is_plausible(&message) {
            return cx.remark(self.id, Remark::Implausible(from));
        }
        match message.verb {
            Verb::TakeOver if !self.executor.has_kernel() || !self.may_campaign(cx) => return,
            Verb::TakeOver if !self.consensus.is_synced() => return,
            Verb::AskVote { last, .. } if !self.rejoin.may_vote_for(last) => {
                return cx.remark(self.id, Remark::VoteWithheld(from));
            }
            // Our timeout started a little later than the candidate's, and need not quite run out.
            Verb::AskVote { ballot: Ballot::Trial | Ballot::Real, .. }
                if !self.consensus.leads()
                    && self.timer.silence(cx) > cx.config.timing.vote_after() =>
            {
                self.consensus.forget_leader();
            }
            _ => {}
        }
        if let Verb::AskVote { ballot: Ballot::Trial, last, .. } = message.verb
            && message.term > self.consensus.term()
        {
            self.meet_rival(cx, from, last);
        }

        let (from_leader, before) = (message.is_from_leader(), self.consensus.memory());
        let leader = self.consensus.leader();
        self.consensus.step(from, message);
        let after = self.consensus.memory();
        if self.role.lead().is_some_and(|lead| lead.term != after.term || !self.consensus.leads()) {
            self.become_follower(cx);
        }
        self.follow_members(cx);
        self.roll_back_if_overtaken(cx);
        if self.consensus.leads() && !self.role.is_leader() {
            self.become_leader(cx);
        } else if from_leader && self.consensus.leader() == Some(from) {
            self.may_be_demoted |= self.has_long_heard_no_leader(cx);
            self.timer.heard(cx, from);
            if leader != Some(from) || before.term != after.term {
                self.owes_report = true;
                self.role.following_mut().into_iter().for_each(|it| it.pace.set(false));
            }
        } else if after.vote.is_some() && (after.term, after.vote) != (before.term, before.vote) {
            self.timer.voted(cx, self.consensus.is_candidate());
        }
    }

    /// Of two replicas that have no leader, only the one with the longer log or else the lower id goes on. If both
    /// did, they could split the votes, which takes far longer to mend than an election.
    fn meet_rival(&mut self, cx: &Context, rival: NodeId, its_last: Position) {
        if self.consensus.leader().is_some() {
            return;
        }
        if its_last < self.consensus.last() {
            return self.timer.step_forward(cx);
        }
        self.timer.give_way(cx);
        if self.consensus.is_on_trial()
            && (its_last > self.consensus.last() || rival < cx.config.me)
        {
            self.consensus.stand_down();
        }
    }

    fn may_campaign(&self, cx: &Context) -> bool {
        let is_barred = cx.draining || !self.members.is_known();
        self.rejoin.may_campaign(self.consensus.last())
            && !is_barred
            && self.damage.entry().is_none()
    }

    pub(super) fn campaign_if_due(&mut self, cx: &mut Context) {
        if self.role.is_leader() || self.is_retired() || cx.now.steady < self.timer.campaign_at() {
            return;
        }
        let timing = cx.config.timing;
        let patience = match self.executor.has_kernel() && self.members.is_voter(cx.config.me) {
            false => timing.caretaker_stands_after(),
            true if self.consensus.has_disowned() => timing.caretaker_stands_after(),
            true if self.is_fit(cx) && cx.is_cold => timing.cold_stands_after(),
            true if self.is_fit(cx) => Duration::ZERO,
            true => timing.unfit_stands_after(),
        };
        if self.consensus.leader().is_some() {
            self.consensus.forget_leader();
        }
        if self.may_campaign(cx) && self.consensus.is_synced() && self.timer.silence(cx) >= patience
        {
            self.consensus.campaign();
            self.timer.campaigned(cx);
            if self.consensus.leads() {
                self.become_leader(cx);
            }
        } else {
            let soon = self.rejoin.has_joined()
                && self.executor.has_kernel()
                && !self.consensus.is_synced();
            self.timer.wait(cx, if soon { timing.sync_poll() } else { timing.heartbeat });
        }
    }

    pub(super) fn log_summary(&self) -> rejoin::Log {
        let consensus = &self.consensus;
        rejoin::Log {
            term: consensus.term(),
            last: consensus.last(),
            members: consensus.members().clone(),
            committed: consensus.last_committed().max(self.told_committed),
            checkpoint: (self.executor.has_kernel() || self.label.halt.is_some())
                .then(|| self.keeper.kept_batch()),
        }
    }

    pub(super) fn obey_rejoin(&mut self, cx: &mut Context) {
        while let Some(directive) = self.rejoin.poll_directive() {
            match directive {
                Directive::Forget(peer) => {
                    self.consensus.distrust(peer);
                    if let Some(lead) = self.role.lead_mut() {
                        lead.quorum.dismiss(peer);
                        lead.next_heartbeat = cx.now.steady;
                    }
                }
                Directive::Join { term } => {
                    cx.remark(self.id, Remark::Joined);
                    // A replica that needs no other's vote leads before its new term is synced, so its last boot
                    // may have led in a term that the disk never saw.
                    let is_alone = self.members.is_quorum(|node| node == cx.config.me);
                    self.consensus.abstain_through(term + u64::from(is_alone));
                    self.timer.vacant(cx);
                }
                Directive::MarkWhole => {
                    (self.label.disk, self.label_changed) = (Disk::Whole, true);
                    self.mark = Mark::Due;
                }
            }
        }
        cx.effects.extend(self.rejoin.poll_inquiry().then_some(Effect::Inquire(self.id)));
        let log = self.log_summary();
        while let Some((to, hello)) = self.rejoin.poll_hello(&log) {
            let voter = self.votes.voter(&self.consensus).filter(|_| !self.label.is_hollow);
            cx.send(to, self.id, Body::Rejoin(Box::new(hello), voter));
        }
    }

    /// Writes what must be written and sends what may be sent. Returns who was sent something.
    pub(super) fn flush(&mut self, cx: &mut Context) -> Vec<NodeId> {
        let id = cx.next_write();
        let changes = self.consensus.advance(id);
        if changes.is_some() || self.label_changed || self.votes.needs_write() {
            let changes = changes.unwrap_or_default();
            if !self.rejoin.is_caught_up()
                && let Some(entry) = changes.entries.iter().find(|entry| !entry.batch.is_empty())
            {
                self.votes.lacked(entry.position.index);
            }
            self.note_released();
            self.label.votes = self.votes.save_with(id);
            self.label.raft = self.consensus.memory();
            self.label.members.clone_from(self.consensus.members_at(self.consensus.base()));
            self.label_changed = false;
            for mark in [&mut self.mark, &mut self.halt_mark] {
                if *mark == Mark::Due {
                    *mark = Mark::Written(id);
                }
            }
            let (kernel, label) = (self.id, self.label.encode());
            cx.write(Write {
                id,
                kernel,
                clear: changes.clear,
                cut: changes.cut,
                entries: changes.entries,
                label,
            });
        }
        let mut spoken_to = Vec::new();
        let is_called = self.role.following().is_some_and(|following| following.is_called);
        if !is_called && !self.owes_report && self.is_on_standby() && self.consensus.has_only_acks()
        {
            return spoken_to;
        }
        let is_running = self.executor.has_kernel() && !self.executor.is_idle();
        for (to, message) in self.consensus.take_outgoing() {
            if message.entries().iter().all(|entry| self.damage.passes(entry)) {
                spoken_to.push(to);
                match message.verb {
                    Verb::Append { .. } => self.say_in_time(cx, to, Speech::Raft(message)),
                    // The leader can release nothing on this word without the hashes, so they share a packet.
                    Verb::Appended { .. } if is_running && !self.owes_report => {
                        let ack = self.address(cx, to, Speech::Raft(message));
                        cx.outbox.hold(to, ack, cx.now.steady + cx.config.limits.beat);
                    }
                    _ => self.say(cx, to, Speech::Raft(message)),
                }
            }
        }
        spoken_to
    }

    pub(super) fn say(&self, cx: &mut Context, to: NodeId, speech: Speech) {
        cx.post(to, self.address(cx, to, speech));
    }

    /// The same, but a follower on [standby](super::standby) may get it a few beats later.
    pub(super) fn say_in_time(&self, cx: &mut Context, to: NodeId, speech: Speech) {
        let is_standby = self.role.lead().is_some_and(|lead| lead.quorum.knows_of_standby(to));
        match standby::packet_gap(cx).filter(|_| is_standby) {
            Some(gap) => cx.post_paced(to, gap, self.address(cx, to, speech)),
            None => self.say(cx, to, speech),
        }
    }

    fn address(&self, cx: &Context, to: NodeId, speech: Speech) -> Message {
        let (stamp, reading) = (self.rejoin.stamp(to), self.clock.reading_for(to, cx.now));
        Message { kernel: self.id, body: Body::Group { stamp, reading, speech }, detour: None }
    }
}
