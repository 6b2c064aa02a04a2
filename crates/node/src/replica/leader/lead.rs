//! What a replica does while it leads: cuts batches, counts hashes, and lets outputs go.

use std::time::Duration;

use crank_kernel::{
    Batch, BatchIndex, Command, Input, KernelId, Memory, Outputs, Packet, Query, Time,
};
use rand_core::Rng;

use super::intake::{Intake, Waiter, messages_in};
use super::lag::Lag;
use super::quorum::{Finding, Follower, HashQuorum};
use super::transfer::Transfer;
use crate::beat::Backlog;
use crate::context::Context;
use crate::message::{ReleaseNotice, Response, Speech};
use crate::replica::executor::Asker;
use crate::replica::fences::Fences;
use crate::replica::listeners::Listeners;
use crate::replica::progress::Standstill;
use crate::replica::reads::Reads;
use crate::replica::role::Role;
use crate::replica::serve::Register;
use crate::replica::standby::{self, Patience, Release};
use crate::replica::stopwatch::{Progress, Stopwatch};
use crate::replica::streams::Streams;
use crate::replica::{Carriage, Replica};
use crate::routes::Leader;

use crate::way::Way;
use crate::{Effect, Instant, Members, NodeId, Remark, Reply};

/// Batches that may be running or waiting to run. Two keep a kernel busy. Further inputs wait outside the log, and
/// make the next batch larger.
const BATCHES_AHEAD: u64 = 2;

/// All that lasts for one term of leadership.
pub struct Lead {
    pub term: u64,
    /// The term's first batch. Once it is committed, so is everything from earlier terms.
    pub first: BatchIndex,
    pub elected: Instant,
    pub intake: Intake,
    pub backlog: Backlog,
    pub reads: Reads,
    pub fences: Fences,
    pub listeners: Listeners,
    pub quorum: HashQuorum,
    pub streams: Streams,
    pub transfer: Transfer,
    pub lag: Lag,
    pub stopwatch: Stopwatch,
    patience: Patience,
    /// When to send heartbeats and call the roll.
    pub next_heartbeat: Instant,
    /// When the gate last released a batch, or had none to release.
    pub progressed: Instant,
    pub standstill: Standstill,
    /// When it last cut a batch, or served a read that needs heartbeats.
    stirred: Instant,
    last_cut: Instant,

    /// The last batch that was told to take a checkpoint.
    pub checkpoint: BatchIndex,
    /// When the kernel's next timer falls due, or the beat that inputs or reads wait for.
    wake: Option<Instant>,
    /// Whether it has cut a batch.
    has_cut: bool,
    /// The version of the rules that it has logged by itself, or 0.
    logged_rules: u8,
    /// Whether it has had a call made to the outside.
    pub has_called_out: bool,
    has_named_members: bool,
}

impl Lead {
    pub fn deadline(&self) -> Instant {
        let late = self
            .patience
            .deadline()
            .filter(|_| self.quorum.followers().any(|it| it.1.is_standby()));
        [
            self.wake,
            late,
            self.streams.deadline(),
            self.fences.deadline(),
            self.intake.hold_deadline(),
        ]
        .into_iter()
        .flatten()
        .fold(self.next_heartbeat, Ord::min)
    }

    fn take_idle_acks(&mut self) {
        self.streams.take_idle_acks().for_each(|ack| self.intake.push_packet(ack));
    }

    /// Whether a member is this one, or was heard from lately and passes a test.
    pub fn has(&self, cx: &Context, node: NodeId, test: impl Fn(&Follower) -> bool) -> bool {
        node == cx.config.me || {
            let follower = self.quorum.follower(node);
            cx.since(follower.heard.unwrap_or(self.elected)) < cx.config.timing.election
                && test(follower)
        }
    }
}

impl Replica {
    /// The term in which this replica leads. A caretaker, which has no kernel, does not count.
    pub fn leading(&self) -> Option<u64> {
        self.role.lead().filter(|_| self.executor.has_kernel()).map(|lead| lead.term)
    }

    pub(in crate::replica) fn become_leader(&mut self, cx: &mut Context) {
        let (term, first, now) =
            (self.consensus.term(), self.consensus.last().index, cx.now.steady);
        self.register = Register::new(term);

        self.may_be_demoted = false;
        self.role = Role::Leader(Box::new(Lead {
            term,
            first,
            elected: now,
            intake: Intake::new(&cx.config.limits),
            backlog: Backlog::default(),
            reads: Reads::default(),
            fences: Fences::default(),
            listeners: Listeners::new(first),
            quorum: HashQuorum::new(cx.config.me, cx.config.build, &self.members),
            streams: Streams::new(self.id, term),
            transfer: Transfer::default(),
            lag: Lag::default(),
            stopwatch: Stopwatch::default(),
            patience: Patience::default(),
            next_heartbeat: now,
            progressed: now,
            standstill: Standstill::default(),
            stirred: now,
            last_cut: now,

            checkpoint: BatchIndex::default(),
            wake: None,
            has_cut: false,
            logged_rules: 0,
            has_called_out: false,
            has_named_members: false,
        }));
        // The votes have brought readings, so it is known at once whether they tell the time.
        self.group_time(cx);
        if self.executor.has_kernel() {
            self.votes.hear_leader(term, first);
            for query in [Query::Cut, Query::Streams, Query::Fetches] {
                self.executor.ask(first, query, Asker::Streams { term });
            }
            cx.remark(self.id, Remark::Elected(term));
        } else {
            cx.remark(self.id, Remark::Caretaker(term));
        }
    }

    pub(in crate::replica) fn become_follower(&mut self, cx: &mut Context) {
        let Some(mut lead) = self.role.step_down() else { return };
        cx.remark(self.id, Remark::SteppedDown(lead.term));
        cx.routes.ended(self.id, lead.term);
        cx.set_carriers(self.id, std::iter::empty());
        cx.effects.extend(lead.has_called_out.then_some(Effect::HangUp(self.id)));
        self.timer.heard(cx, cx.config.me);
        let readers = lead.reads.into_origins().chain(lead.listeners.into_origins());
        for origin in lead.intake.drop_queued().chain(readers) {
            self.respond(cx, origin, Response::NotTaken);
        }
        for origin in lead.intake.into_batched() {
            self.respond(cx, origin, Response::LostTrack);
        }
        let askers = self.executor.drop_queries();
        self.disappoint(cx, askers);
    }

    /// Stops leading, and says so.
    pub(in crate::replica) fn resign(&mut self, cx: &mut Context) {
        let Some(term) = self.role.lead().map(|lead| lead.term) else { return };
        self.flush(cx);
        self.consensus.stand_down();
        self.become_follower(cx);
        for &peer in &self.peers {
            self.say(cx, peer, Speech::Resigned { term });
        }
    }

    /// Takes a packet from a leader on some node, in the order in which it was sent.
    pub fn receive_packet(
        &mut self,
        cx: &mut Context,
        packet: Packet,
        came: (NodeId, Way, Carriage),
    ) {
        if let Some(packet) =
            self.role.lead_mut().and_then(|it| it.streams.arrive(cx, packet, came))
        {
            self.take_packet(cx, packet);
        }
        self.take_early_packets(cx);
    }

    pub(in crate::replica) fn take_early_packets(&mut self, cx: &mut Context) {
        while let Some(packet) = self.role.lead_mut().and_then(|it| it.streams.pass_early(cx)) {
            self.take_packet(cx, packet);
        }
    }

    pub(in crate::replica) fn take_packet(&mut self, cx: &mut Context, packet: Packet) {
        let blocked = self.obstacle(cx, true).is_some();
        let Some(lead) = self.role.lead_mut() else { return };
        // Clients are refused at half of this. The sender still has what is dropped, and will ask.
        if blocked || lead.intake.queued_bytes() >= 2 * cx.config.limits.queued_bytes() {
            return cx.remark(self.id, Remark::PacketDropped(packet.from));
        }
        let Some(packet) = lead.streams.admit(packet) else { return };
        if let Some(missed) = lead.streams.hear(cx, &packet) {
            self.executor.ask(lead.first, missed, Asker::Streams { term: lead.term });
        }
        if let Some(packet) = lead.streams.sift(cx, packet) {
            lead.intake.push_packet(packet);
        }
    }

    pub fn peer_found(&mut self, cx: &mut Context, peer: KernelId) {
        if let Some(lead) = self.role.lead_mut() {
            lead.streams.peer_found(cx, peer);
        }
    }

    pub fn prove_way(&mut self, peer: KernelId, way: Way) {
        if let Some(lead) = self.role.lead_mut() {
            lead.streams.prove_way(peer, way);
        }
    }

    /// Opens the gate as far as a majority agrees, or finds that it is this replica that does not.
    pub(in crate::replica) fn count_votes(&mut self, cx: &mut Context) {
        let lag_limit = self.lag_limit(cx);
        let Some(lead) = self.role.lead_mut().filter(|_| self.executor.has_kernel()) else {
            return;
        };
        // Where the results are known to be the released ones, nobody can have voted for others.
        let is_proven = self.gate.released() < lead.first
            && self.votes.has_repeated_all_before(lead.first, &self.gate, &self.consensus);
        let proven = if is_proven { lead.first } else { BatchIndex(0) };
        let vote = self.votes.vote(&self.gate, &self.consensus);
        let committed = self.consensus.committed();
        let agreed = match lead.quorum.count(&self.gate, vote, proven) {
            Finding::Agreed(batch) => batch.min(committed).min(lag_limit.unwrap_or(batch)),
            Finding::Outvoted(batch) if batch <= committed => return self.outvoted(cx, batch),
            Finding::Outvoted(_) => return lead.quorum.recall(),
        };
        if agreed > self.gate.released() || self.gate.released() >= self.consensus.last().index {
            lead.progressed = cx.now.steady;
        }
        self.gate.release(agreed.min(self.gate.ran()));
        let (ran, released) = (self.gate.ran(), self.gate.released());
        // A leader whose own disk is the slower needs every follower's word for a commit.
        let can_spare =
            cx.beat.deadline(cx.now.steady).is_some() && self.consensus.synced() >= released;
        match lead.patience.note(ran, released, cx.now.steady) {
            _ if lead.transfer.is_under_way() || lead.streams.carriers().are_at_work() => {
                lead.quorum.recall()
            }
            Release::Late => lead.quorum.recall(),
            Release::InTime if can_spare => lead.quorum.stand_by(),
            Release::InTime | Release::Pending => {}
        }
        let progress = Progress { saved: committed, ran, released };
        lead.stopwatch.note(progress, cx.now.steady, &mut cx.tally, &mut cx.beat);
        lead.intake.released(released, lead.stopwatch.last_waits().kernels);
    }

    pub(in crate::replica) fn publish(&mut self, cx: &mut Context, outputs: Outputs) {
        let Some(lead) = self.role.lead_mut().filter(|lead| outputs.batch >= lead.first) else {
            return;
        };

        cx.tally.batches += 1;
        cx.tally.deliveries += outputs.deliveries;
        lead.intake.ran(&outputs);
        // Packets first: another kernel's work waits on them.
        lead.streams.send_batch(cx, outputs.packets);
        let mut replies = Vec::with_capacity(outputs.notices.len().div_ceil(2));
        let (receipt, hash_of) = ((outputs.batch, outputs.hash), |batch| self.gate.hash(batch));
        lead.intake.notify(outputs.notices, receipt, hash_of, |origin, reply| {
            replies.push((origin, reply))
        });
        for (origin, reply) in replies {
            self.respond(cx, origin, Response::Reply(reply));
        }
        self.call_out(cx, outputs.fetches);
        if !outputs.events.is_empty() {
            self.tell_listeners(outputs.batch);
        }
    }

    /// Cuts a batch on the node's [beat](crate::beat), if there is something to do and room in the pipeline.
    pub(in crate::replica) fn cut_batches(&mut self, cx: &mut Context) {
        let Some(lead) = self.role.lead_mut() else { return };
        lead.wake = None;
        lead.intake.end_hold_if(|hold| hold.is_over(cx.now.steady));
        if lead.has_cut && !self.may_cut(cx) {
            return;
        }
        let time = self.group_time(cx);
        let blocked = self.obstacle(cx, true).is_some();
        let (is_owed, rules_due) = (self.owes_checkpoint(cx), self.rules_due(cx));
        let lead = self.role.lead_mut().expect("it leads");
        let Some(time) = time.filter(|_| !blocked && !lead.transfer.is_under_way()) else {
            return;
        };

        let (limits, pressure, now) = (cx.config.limits, self.executor.pressure(), cx.now.steady);
        if let Some(rules) = rules_due {
            lead.logged_rules = rules;
            let inputs = vec![Input::Command(Command::AdoptRules { rules })];
            self.consensus.propose(Batch { time, inputs, ..Batch::default() }.encode());
        }
        let (mut too_old, mut refused, mut wake) = (Vec::new(), Vec::new(), None);
        loop {
            let last = self.consensus.last().index;
            let unrun = last.0.saturating_sub(self.gate.ran().0);
            let due = pressure.next_due.is_some_and(|due| due <= time) && unrun == 0;
            let in_flight = last.0.saturating_sub(self.gate.released().0);
            let has_room = unrun < BATCHES_AHEAD && in_flight < limits.batches_in_flight;
            // An empty batch tells a costly vat that nobody else wants the kernel, and cuts its rest short.
            let goes_on = pressure.runnable
                && (pressure.vats_in_line > 0 || !lead.intake.has_clients_waiting());
            if !has_room || (lead.intake.is_empty() && !due && !goes_on && !is_owed) {
                break;
            }
            let allowed =
                lead.last_cut + self.keeper.pause(&limits, cx.config.timing.longest_batch_pause());
            if now < allowed {
                wake = Some(allowed);
                break;
            }
            if let Err(next) = cx.beat.take(&limits, now)
                && !pressure.runnable
            {
                wake = Some(next);
                break;
            }
            lead.take_idle_acks();
            let memory = lead.memory(cx, &self.members);
            let is_due = self.keeper.is_due(self.id, &limits)
                || (memory > Memory::Enough && self.keeper.is_relief_due(now));
            let checkpoint = is_owed || (is_due && self.gate.ran() >= lead.checkpoint);
            if checkpoint {
                lead.checkpoint = last.next();
            }
            let accept = |input: &Input, waiter: &Waiter| {
                cx.tally.gathering.count(now - waiter.since, 1);
                let is_fresh = waiter
                    .date
                    .is_some_and(|date| date.allows(input, time, pressure.key_window_ms));
                too_old.extend((!is_fresh).then_some(waiter.origin));
                is_fresh
            };
            let (inputs, overdue) = lead.intake.take(last.next(), limits.batch_bytes, now, accept);
            refused.extend(overdue);
            lead.stopwatch.cut(last.next(), inputs.len(), now);
            let fuel =
                cx.beat.fuel(&limits, &lead.backlog, inputs.iter().map(messages_in).sum(), now);
            let seed = cx.random.next_u64();
            let is_first = !std::mem::replace(&mut lead.has_named_members, true);
            let members =
                (checkpoint || is_first).then(|| Members::clone(self.consensus.members()));
            let batch = Batch { members, time, fuel, seed, checkpoint, memory, inputs };
            assert_eq!(self.consensus.propose(batch.encode()), last.next());
            (lead.last_cut, lead.stirred) = (now, now);
            for (query, origin) in lead.reads.ride() {
                self.executor.ask(last.next(), query, Asker::Client(origin));
            }
            // It may have to be the last.
            if is_owed {
                break;
            }
        }
        lead.wake = wake.or(pressure.next_due.filter(|&due| due > time).map(|Time(due)| {
            cx.now.steady + Duration::from_millis(due - time.0).min(cx.config.timing.heartbeat)
        }));
        for origin in too_old {
            self.respond(cx, origin, Response::TooOld(time));
        }
        for (origin, overload) in refused {
            let problem = self.overloaded(cx, overload);
            self.respond(cx, origin, Response::Reply(Reply::Refused(problem)));
        }
    }

    /// Whether there is room for a batch, and anything that could call for one. Most polls end at this quick look.
    fn may_cut(&self, cx: &Context) -> bool {
        let (last, pressure) = (self.consensus.last().index.0, self.executor.pressure());
        let has_work =
            self.has_inputs_waiting() || pressure.runnable || pressure.next_due.is_some();
        last.saturating_sub(self.gate.ran().0) < BATCHES_AHEAD
            && (has_work || self.owes_checkpoint(cx))
            || self.clock.kept(cx.now).is_none()
            || self.rules_due(cx).is_some()
    }

    /// The [cluster's rules](crate::cluster_rules), if it is time to log them.
    fn rules_due(&self, cx: &Context) -> Option<u8> {
        let lead = self.role.lead()?;
        let in_force = self.executor.pressure().rules.max(lead.logged_rules);
        cx.rules.due(in_force, !lead.has_cut, cx.now.steady)
    }

    /// Starts a round of heartbeats for the reads that no batch is coming to confirm.
    pub(in crate::replica) fn confirm_reads(&mut self, cx: &mut Context) {
        if !self.role.lead().is_some_and(|lead| lead.reads.wants_round()) {
            return;
        }
        let has_input = |lead: &Lead| !lead.intake.is_empty() && !lead.transfer.is_under_way();
        let batch_is_coming =
            self.role.lead().is_some_and(has_input) && self.obstacle(cx, true).is_none();
        if let Some(lead) = self.role.lead_mut()
            && !batch_is_coming
            && self.consensus.committed() >= lead.first
            && self.consensus.can_confirm_leadership()
        {
            match cx.beat.take(&cx.config.limits, cx.now.steady) {
                Ok(()) => {
                    lead.stirred = cx.now.steady;
                    self.consensus.confirm_leadership(lead.reads.start_round());
                }
                Err(next) => lead.wake = Some(lead.wake.map_or(next, |wake| wake.min(next))),
            }
        }
    }

    /// Does what is periodic. Returns whether to call the roll.
    pub(in crate::replica) fn heartbeat(&mut self, cx: &mut Context) -> bool {
        let (now, timing) = (cx.now.steady, cx.config.timing);
        let is_resting = self.is_resting(cx) || self.is_in_touch(cx);
        let lead = self.role.lead_mut().expect("it leads");
        if !self.members.is_quorum(|node| lead.has(cx, node, |_| true)) {
            cx.remark(self.id, Remark::LostMajority);
            self.resign(cx);
            self.timer.was_deserted(cx);
            return false;
        }
        lead.next_heartbeat = cx.next_tick();
        if cx.since(lead.stirred) > timing.heartbeat {
            lead.quorum.recall();
        }
        let calls = !is_resting || cx.is_resting_heartbeat();
        if calls {
            self.consensus.heartbeat();
        }
        let staying = lead.quorum.followers().filter(|(_, it)| !it.is_stopping());
        let staying = Vec::from_iter(staying.map(|(node, it)| (node, &it.said)));
        lead.streams.carriers_mut().tick(cx, &staying);
        lead.streams.tick(cx, lead.stopwatch.last_waits().kernels);
        lead.take_idle_acks();
        lead.intake.tick(now, timing.waiter_kept_for());
        for (origin, saved) in lead.intake.take_saved(now, |batch| self.gate.hash(batch)) {
            self.respond(cx, origin, Response::Reply(saved));
        }
        if let Some(term) = self.leading() {
            cx.routes.heard(self.id, Leader { node: cx.config.me, term }, Way::Direct, now);
        }
        if let Some(why) = self.obstacle(cx, true) {
            let queued: Vec<_> = self
                .role
                .lead_mut()
                .into_iter()
                .flat_map(|lead| lead.intake.drop_queued())
                .collect();
            for origin in queued {
                self.respond(cx, origin, Response::Reply(Reply::Refused(self.unavailable(why))));
            }
        }
        self.reassure_listeners(now);
        self.agree_on_archive(cx);
        self.blocked = self.obstacle(cx, true);
        self.step_down_if_stuck(cx);
        calls
    }

    /// Whether batches have done a heartbeat's work since the last: every follower has had one, and has answered.
    fn is_in_touch(&self, cx: &Context) -> bool {
        let is_recent = |at| cx.since(at) < cx.config.timing.heartbeat;
        let has_answered =
            |follower: &Follower| follower.said.fit && follower.heard.is_some_and(is_recent);
        self.role.lead().is_some_and(|lead| {
            is_recent(lead.last_cut)
                && is_recent(lead.progressed)
                && self.blocked.is_none()
                && lead.has_cut
                && lead.quorum.followers().all(|(_, follower)| has_answered(follower))
        })
    }

    /// Whether heartbeats are all that this group has to do: every follower has been level with us for a
    /// while, and nobody else is meant to lead.
    fn is_resting(&self, cx: &Context) -> bool {
        let (Some(lead), released) = (self.role.lead(), self.gate.released()) else { return false };
        // A beat that was missed, on a crowded machine, is made up for at once.
        let is_recent = |heard| cx.since(heard) < cx.config.timing.resting_answer();
        let is_level = |follower: &Follower| {
            follower.said.fit
                && follower.said.released == released
                && follower.heard.is_some_and(is_recent)
        };
        cx.since(lead.stirred) > cx.config.timing.election
            && released == self.consensus.last().index
            && self.peers.iter().all(|&peer| lead.has(cx, peer, is_level))
            && self.members.wanted[0] == cx.config.me
            && self.is_fit(cx)
    }

    /// Finds which checkpoints and how much history a majority stands behind.
    pub(in crate::replica) fn agree_on_archive(&mut self, cx: &mut Context) {
        let Some(lead) = self.role.lead_mut() else { return };
        lead.quorum.count_checkpoints(self.keeper.kept(), self.keeper.sealed());
        self.archived = lead.quorum.held(self.keeper.held()).min(self.keeper.kept_batch());
        if let Some(agreed) = lead.quorum.agreed_among(self.keeper.sealed()) {
            self.checkpoint_agreed(cx, agreed);
        }
    }

    /// Sends notices: to all on a roll call, and otherwise where one is news and is either wanted at
    /// once or can ride with Raft's messages.
    pub(in crate::replica) fn send_notices(
        &mut self,
        cx: &mut Context,
        roll_call: bool,
        spoken_to: &[NodeId],
    ) {
        for index in 0..self.peers.len() {
            let peer = self.peers[index];
            let Some(lead) = self.role.lead_mut() else { return };
            let through = self.gate.released();
            let follower = lead.quorum.follower(peer);
            let welcome = follower.said.eager || spoken_to.contains(&peer);
            if !(roll_call
                || follower.is_recalled()
                || (welcome && follower.awaits_notice(through)))
            {
                continue;
            }
            let is_urgent = roll_call || follower.said.eager;
            let silence = cx.since(follower.heard.unwrap_or(lead.elected));
            let carrier_gap = lead.streams.carriers().packet_gap(cx);
            let notice = ReleaseNotice {
                carrier_gap_us: carrier_gap.as_micros().try_into().unwrap_or(u16::MAX),
                round_trip_ms: self.round_trips.longest().as_millis() as u8,
                is_unheard: silence > cx.config.timing.out_of_touch_after(),
                checkpoint: lead.quorum.agreed_among(&follower.said.sealed),
                hashes: lead.quorum.hashes_for(peer, &self.gate, through),
                is_standby: lead.quorum.tell_standby(peer),
                turn: standby::packet_gap(cx).map(|_| lead.quorum.turn_of(peer)),
                is_demoted: self.is_demoted(peer),
                leading: self.leading(),
                released: self.gate.released(),
                committed: self.consensus.last_committed(),
                archived: self.archived,
                time: if roll_call { self.group_time(cx) } else { None },
                blocked: self.blocked,
                revocation: cx.revocations.demanded(cx.now.steady),
                roll_call,
            };
            match is_urgent {
                true => self.say(cx, peer, Speech::ReleaseNotice(Box::new(notice))),
                false => self.say_in_time(cx, peer, Speech::ReleaseNotice(Box::new(notice))),
            }
        }
    }

    pub(in crate::replica) fn group_time(&mut self, cx: &Context) -> Option<Time> {
        self.role.lead()?;
        let time =
            self.clock.read(cx.now, (cx.config.me, &self.members), cx.config.timing.election);
        time.inspect(|&time| self.steps.note(time, cx.now.steady))
    }
}
