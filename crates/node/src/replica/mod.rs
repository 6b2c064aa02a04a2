//! One copy of one kernel.
//!
//! ```text
//! intake ─▶ batch ─▶ consensus ─▶ executor ─▶ gate ─▶ replies, streams, checkpoints
//!                    (committed)   (hashed)   (agreed)
//! ```
//!
//! The parts hold state and know nothing of each other: `intake`, `reads`, `listeners`, `executor`, `gate`, `quorum`,
//! `fences`, `streams`, `carriers`, `keeper`, `clock`, `latecomers`, `election_timer`, `attendance`,  `stopwatch`, `votes`. The [`Replica`] joins them, in one file for each of its
//! roles: `serve` (towards doors), `group` (towards peers), `lead`, `follow`, `release`, `progress`, `transfer`, `upkeep`
//! (towards its archive), `damage`, `late_proof`, `lone_reads`, `membership`, `restart`, `retirement` and `outbound`.
//! Events only take notes, but for keeping a leader's kernel busy; [`Replica::poll`] acts on them, in pipeline order.

mod attendance;
mod carriers;
mod clock;
mod damage;
mod election_timer;
mod executor;
mod fences;
mod follow;
mod gate;
mod group;
mod keeper;
mod label;
mod late_proof;
mod latecomers;
mod leader;
mod listeners;
mod lone_reads;
mod membership;
mod outbound;
mod path;
mod progress;
mod reads;
mod release;
mod restart;
mod retirement;
mod role;
mod round_trips;
mod serve;
mod standby;
mod steps;
mod stopwatch;
mod streams;
mod upkeep;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::{BatchIndex, Era, Hash, KernelId};
use rand_core::Rng;

use self::attendance::Attendance;

use self::clock::Clock;
use self::damage::Damage;
use self::election_timer::ElectionTimer;
use self::executor::{Asker, Executor};
use self::gate::Gate;
use self::group::Mark;
use self::keeper::Keeper;
use self::label::Label;
use self::latecomers::Latecomers;
pub use self::leader::sender::Sender;
use self::leader::transfer::Reluctance;
pub use self::outbound::Outbound;
pub use self::path::Carriage;
use self::role::Role;
use self::round_trips::RoundTrips;
use self::serve::Register;

use self::steps::Steps;
pub use self::streams::is_bare_ack;
use self::votes::Votes;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::message::{Obstacle, Vote};
use crate::rejoin::{Boot, Disk, Rejoin, Standing};
use crate::run::Loss;
use crate::{
    Effect, Instant, Intervention, Members, NodeId, Position, Ran, Remark, ReplicaState,
    ReplicaStatus, SavedLog,
};

/// The most batches in one run. The first one's outputs wait for the last, so it is few for a leader.
/// A follower that has more is on standby or behind, and what is awaited is its last.
const BATCHES_A_LEADERS_RUN: usize = 2;
const BATCHES_A_FOLLOWERS_RUN: usize = 32;

pub struct Replica {
    id: KernelId,
    /// The last members that the log names, as they are counted, and those of them that are not this one.
    members: Arc<Members>,
    peers: Vec<NodeId>,
    /// Whom the archive was last told to fetch from, and whether this replica was a member then.
    donors: Option<(Vec<NodeId>, Vec<NodeId>, bool)>,
    /// When each former member last asked this leader for a dismissal, in vain.
    undismissed: BTreeMap<NodeId, Instant>,
    /// Since when it has served without all that the former members had.
    owed_since: Option<Instant>,
    label: Label,
    label_changed: bool,
    /// A halt takes effect at once, but is called one only when it would outlast a restart. So is a repair.
    halt_mark: Mark,
    /// The batch whose evidence the archive has yet to save, and since when.
    unpreserved: Option<(BatchIndex, Instant)>,

    rejoin: Rejoin,
    /// The mark that `rejoin` last asked for.
    mark: Mark,
    consensus: Consensus,
    /// The furthest entry that a leader or a referral has said to be committed.
    told_committed: Position,
    /// What that was a second ago, and whether all that it was two seconds ago had then been released.
    level: (BatchIndex, bool),
    /// A batch beyond that which the rest of the cluster has named, and when.
    late_proof: Option<((Era, BatchIndex), Instant)>,
    damage: Damage,
    timer: ElectionTimer,
    attendance: Attendance,
    round_trips: RoundTrips,
    clock: Clock,
    latecomers: Latecomers,
    steps: Steps,
    executor: Executor,
    /// The archive has been told to load a kernel, and has not yet.
    loading: bool,
    /// When its last run found no memory.
    lacked_memory_at: Option<Instant>,
    /// It has looked everywhere for this load, in vain so far.
    is_stranded: bool,
    /// It has been told to erase, so what it says until it has done so is of the past.
    erasing: bool,
    /// The last entry that the kernel was given. It may not be committed yet.
    started: Position,
    /// The released batch beyond which it runs nothing, for the sake of [lone reads](lone_reads).
    pinned: Option<(BatchIndex, Hash)>,
    gate: Gate,
    votes: Votes,
    /// What its last report said of its vote.
    told_vote: Vote,
    /// For how many heartbeats it has waited for another build's results to be confirmed.
    unconfirmed_ticks: u32,
    /// It is about to stop, and wants a checkpoint of this batch or a later one.
    stops_after: Option<BatchIndex>,
    keeper: Keeper,
    /// How far a majority has archived, by the leader's count.
    archived: BatchIndex,

    role: Role,
    register: Register,
    reluctance: Reluctance,

    /// Why the leader could take no operation at its last heartbeat.
    blocked: Option<Obstacle>,

    /// It has been out of touch or was called demoted, and no leader has since said that it has its vote.
    may_be_demoted: bool,
    /// The last revocation that the leader has said every door must know of.
    demanded_revocation: u64,
    /// Whether there is news for the leader.
    owes_report: bool,

    /// Whether the operator has been told that the kernel is shut.
    reported_shut: bool,
}

impl Replica {
    pub fn new(cx: &mut Context, id: KernelId, saved: SavedLog) -> Self {
        let me = cx.config.me;
        let decoded = saved.label.as_deref().map(Label::decode);
        let damaged = saved.damaged || matches!(decoded, Some(None));
        let mut label = decoded.flatten().unwrap_or_default();
        if damaged {
            label.disk = Disk::Damaged;
            cx.remark(id, Remark::LogDamaged);
        }
        let (batch, hash) = label.halt.as_ref().map(|halt| halt.released).unwrap_or_default();
        let is_other_build = !label.votes.were_written_by(cx.config.build);
        let has_forgotten = label.disk != Disk::Whole;
        let votes = Votes::new(cx.config.build, label.votes, has_forgotten);
        let mut replica = Self {
            id,
            rejoin: Rejoin::after_restart(me, Boot(cx.config.boot), label.disk),
            mark: Mark::Settled,
            consensus: Consensus::new(me, label.members.clone(), label.raft, saved.entries),
            told_committed: Position::default(),
            level: Default::default(),
            late_proof: None,
            damage: Damage::default(),
            timer: ElectionTimer::new(cx, &label.members),
            attendance: Attendance::default(),
            round_trips: RoundTrips::default(),
            members: Arc::default(),
            peers: Vec::new(),
            donors: None,
            undismissed: BTreeMap::new(),
            owed_since: None,
            label,
            label_changed: damaged,
            halt_mark: Mark::Settled,
            unpreserved: None,
            clock: Clock::default(),
            latecomers: Latecomers::default(),
            steps: Steps::default(),
            executor: Executor::new(),
            loading: false,
            lacked_memory_at: None,
            is_stranded: false,
            erasing: false,
            started: Position::default(),
            pinned: None,
            gate: Gate::new(batch, hash),
            votes,
            told_vote: Vote::default(),
            unconfirmed_ticks: 0,
            stops_after: None,
            keeper: Keeper::default(),
            archived: BatchIndex::default(),
            role: Role::default(),
            register: Register::default(),
            reluctance: Reluctance::default(),

            blocked: None,

            may_be_demoted: false,
            demanded_revocation: 0,
            owes_report: false,

            reported_shut: false,
        };
        replica.follow_lost_disks(cx);
        replica.follow_members(cx);
        if !replica.check_log() {
            replica.discard_damaged(cx);
        }
        replica.placed(cx);
        // The fault may have been the other build's, and going back to the earlier one must be enough.
        if is_other_build {
            replica.repair(cx);
        }
        replica.recall_halt(cx);
        if replica.is_retired() {
            replica.erase(cx);
        }
        replica
    }

    /// Has it fetched from memory. Kernels' runs empty the caches between its polls, which would then wait for one line after another.
    pub fn prefetch(&self) {
        crank_kernel::prefetch(self);
        self.role.lead().inspect(|&lead| crank_kernel::prefetch(lead));
    }

    /// Acts on all that has happened since the last call.
    pub fn poll(&mut self, cx: &mut Context) {
        self.heed_damage(cx);
        // First what is furthest along, for that is what clients wait for, and it makes room.
        self.count_votes(cx);
        self.heed_pin();
        self.pass_gate(cx);
        if self.executor.has_kernel() && self.rejoin.is_caught_up() {
            self.votes.review(&self.gate, &self.consensus);
        }

        self.campaign_if_due(cx);
        let is_tick = self.role.lead().is_some_and(|lead| lead.next_heartbeat <= cx.now.steady);
        let roll_call = is_tick && self.heartbeat(cx);
        self.arrange_transfer(cx, is_tick);
        self.take_early_packets(cx);
        self.cut_batches(cx);
        self.change_members(cx, is_tick);
        self.confirm_reads(cx);
        self.cut_log(cx);
        let spoken_to = self.flush(cx);

        self.keep_kernel_loaded(cx);
        self.lend_kernel(cx);
        self.send_notices(cx, roll_call, &spoken_to);
        self.report_status(cx, !spoken_to.is_empty());
        if let Some(lead) = self.role.lead_mut() {
            lead.streams.poll(cx);
        }
    }

    /// Whether inputs wait for its next batch. Further ones then need no poll, since that batch is already arranged.
    pub fn has_inputs_waiting(&self) -> bool {
        self.role.lead().is_some_and(|lead| !lead.intake.is_empty())
    }

    /// When to poll if nothing happens before, ticks aside.
    pub fn deadline(&self) -> Instant {
        let own = match &self.role {
            Role::Leader(lead) => lead.deadline(),
            Role::Follower(_) if self.is_retired() => Instant(std::time::Duration::MAX),
            Role::Follower(following) => {
                following.pace.deadline().into_iter().fold(self.timer.campaign_at(), Ord::min)
            }
        };
        self.executor.deadline().map_or(own, |rested| own.min(rested))
    }

    /// Called once a heartbeat.
    pub fn tick(&mut self, cx: &mut Context) {
        if let Some(time) = self.clock.kept(cx.now) {
            self.steps.note(time, cx.now.steady);
        }
        if self.is_retired() {
            return;
        }
        self.heed_late_proof(cx);
        self.ask_if_needed(cx);
        self.ask_for_damaged(cx);
        self.report_if_unconfirmed(cx);
        self.rejoin.tick(&self.log_summary());
        self.obey_rejoin(cx);
        let standing = self.rejoin.standing();
        let shut = matches!(standing, Standing::Shut(_));
        if !std::mem::replace(&mut self.reported_shut, shut) && shut {
            cx.remark(self.id, Remark::Shut(standing.to_string()));
        }
    }

    /// Called about once a second.
    pub fn tidy(&mut self, cx: &mut Context) {
        if self.is_retired() {
            // Its erasure may be waiting for room.
            return self.order(cx, crate::archive::Order::Tick);
        }
        self.level = (self.told_committed.index, self.gate.released() >= self.level.0);
        self.round_trips.tidy(&self.peers);
        self.timer.set_round_trip(self.round_trips.longest());
        self.name_donors(cx);
        self.order(cx, crate::archive::Order::Tick);
        self.executor.scrub_some();
        // Every write saves the last released hash, but a kernel that has fallen quiet writes nothing.
        let is_quiet = self.gate.released() == self.consensus.last().index;
        self.label_changed |= is_quiet && !cx.disk_full && self.note_released();
    }

    pub fn ran(&mut self, cx: &mut Context, ran: Ran) {
        match self.executor.take_back(ran, cx.now.steady) {
            Ok(None) => {}
            Ok(Some(results)) => {
                self.owes_report |= !results.batches.is_empty() || !results.answers.is_empty();
                cx.tally.shared_views += results.shared;
                let before = self.gate.ran();
                for batch in results.batches {
                    self.keeper.ran(&batch);
                    if let Some(lead) = self.role.lead_mut() {
                        lead.backlog.ran(&batch.outputs, cx.now.steady);
                    }
                    batch.excerpt.into_iter().for_each(|it| self.gate.hold_excerpt(it));
                    self.gate.hold_batch(batch.outputs, batch.delta);
                }
                for (asker, answer) in results.answers {
                    self.take_answer(cx, asker, answer);
                }
                self.disappoint(cx, results.dropped);
                self.leave_out(cx, results.left_out);
                if self.votes.is_repeating(&self.gate, &self.consensus) {
                    self.gate.drop_old_outputs();
                }
                self.halt_if_contradicted(cx, before);
                if self.has_own_batch_waiting() {
                    self.lend_kernel(cx);
                }
            }
            Err((loss, askers)) => {
                match loss {
                    _ if !self.check_log() => self.discard_damaged(cx),
                    Loss::Unreadable(reason) => self.load_again(cx, reason),
                    Loss::Shortage(reason) => self.wait_for_memory(cx, reason),
                    Loss::Broken(reason) => self.halt(cx, reason, None),
                }
                self.disappoint(cx, askers);
            }
        }
    }

    pub fn intervene(&mut self, cx: &mut Context, intervention: Intervention) {
        match intervention {
            _ if self.is_retired() => {}
            Intervention::Repair => self.repair(cx),
            Intervention::Diverge => self.executor.diverge(cx.random.next_u64()),
            Intervention::Flip(flip) => self.flip(flip),
            Intervention::Panic => self.executor.panic_in_next_run(),
        }
        self.obey_rejoin(cx);
    }

    /// The leader that Raft knows of, and its term.
    pub fn leader(&self) -> Option<(NodeId, u64)> {
        let is_real = match &self.role {
            Role::Leader(_) => self.leading().is_some(),
            Role::Follower(following) => following.leader_released.is_some(),
        };
        self.consensus.leader().filter(|_| is_real).map(|node| (node, self.consensus.term()))
    }

    /// The other members of its group.
    pub fn peers(&self) -> &[NodeId] {
        if self.is_retired() { &[] } else { &self.peers }
    }

    /// The hash of a released batch.
    pub fn hash(&self, batch: BatchIndex) -> Option<Hash> {
        self.gate.hash(batch).filter(|_| (BatchIndex(1)..=self.gate.released()).contains(&batch))
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let (state, reason) = match &self.label.halt {
            Some(halt) => self.describe_halt(cx, halt),
            None if self.halt_mark != Mark::Settled => {
                (ReplicaState::CatchingUp, Some("is saving that it was repaired".to_owned()))
            }
            None if self.why_unconfirmed().is_some() => {
                (ReplicaState::CatchingUp, self.why_unconfirmed())
            }
            None if self.is_serving() && self.out_of_touch(cx).is_some() => {
                (ReplicaState::CatchingUp, self.out_of_touch(cx))
            }
            None if self.is_serving() && !self.has_its_vote() => {
                (ReplicaState::CatchingUp, Some("was away, and waits to be promoted".to_owned()))
            }
            // Operators take `serving` as leave to replace the next disk, which may hold the last copy.
            None if self.is_serving() => match (self.blocked, self.keeper.lacking) {
                (None, None) if self.keeper.checked.is_some() => {
                    (ReplicaState::CatchingUp, Some("answers, but is checking its history".into()))
                }
                (None, None) => (ReplicaState::Serving, None),
                (Some(why), _) => {
                    (ReplicaState::CatchingUp, Some(format!("its kernel is unavailable: {why}")))
                }
                (None, Some(batch)) => {
                    let reason = format!("answers, but is fetching its history from batch {batch}");
                    (ReplicaState::CatchingUp, Some(reason))
                }
            },
            None => (ReplicaState::CatchingUp, Some(self.why_not_serving(cx))),
        };
        let (batch, hash) = self.released();
        ReplicaStatus {
            round_trip_ms: self.round_trips.longest().as_millis() as u8,
            kernel: self.id,
            state,
            reason,
            answers: self.label.halt.is_none() && self.is_serving(),
            diverged_at: self.label.halt.as_ref().and_then(|halt| halt.diverged_at),
            members: Members::clone(self.committed_members()),
            voters: self.members.halves().flatten().copied().collect(),
            shut: self.reported_shut,
            leader: self.leader().map(|(node, _)| node),
            term: self.consensus.term(),
            batch,
            hash,
            committed: self.consensus.committed().max(batch),
            checkpoint: self.keeper.kept_batch(),
            history: self.keeper.checked_history(),
            stored: self.keeper.stored,
            unacknowledged: self.executor.pressure().unacknowledged,
            stalled_tasks: self.executor.pressure().stalled_tasks,
            stuck_streams: self
                .role
                .lead()
                .into_iter()
                .flat_map(|lead| lead.streams.stuck(cx))
                .collect(),
            overload: self.role.lead().and_then(|it| it.intake.overload(it.stopwatch.last_waits())),
        }
    }

    fn why_not_serving(&self, cx: &Context) -> String {
        if let Some(Position { index, .. }) = self.damage.entry() {
            format!("its copy of batch {index} is damaged, and it waits for an intact one")
        } else if self.waits_for_memory(cx) {
            "its node has no memory to run guests in; it tries again every few seconds".to_owned()
        } else if self.loading {
            let base = self.consensus.base();
            let outlook = if self.is_stranded { ", but has found none" } else { "" };
            let loading = format!("loading a checkpoint of batch {base} or later{outlook}");
            match self.rejoin.is_caught_up() {
                true => loading,
                false => format!("{}; also {loading}", self.rejoin.standing()),
            }
        } else if !self.rejoin.is_caught_up() {
            self.rejoin.standing().to_string()
        } else if !self.executor.has_kernel() {
            "waiting for its group to take it on".to_owned()
        } else if self.leader().is_none() {
            self.out_of_touch(cx).unwrap_or_else(|| self.why_leaderless())
        } else {
            "running the batches that it missed".to_owned()
        }
    }

    /// The last released batch and its hash, or none if that hash is damaged.
    fn released(&self) -> (BatchIndex, Hash) {
        let batch = self.gate.released();
        self.gate.hash(batch).map(|hash| (batch, hash)).unwrap_or_default()
    }

    /// Whether it leads, and has cut a batch that it has yet to run. Its kernel then goes on at once, since the poll that answers
    /// one large batch and cuts another takes a good part of a run. A follower's polls are short, and may replace its entries.
    fn has_own_batch_waiting(&self) -> bool {
        let ran = self.gate.ran();
        self.role.lead().is_some_and(|lead| lead.first <= ran && ran < self.consensus.last().index)
    }

    fn lend_kernel(&mut self, cx: &mut Context) {
        for (round, batch) in self.consensus.take_confirmed() {
            for (query, origin) in
                self.role.lead_mut().into_iter().flat_map(|lead| lead.reads.confirm(round))
            {
                self.executor.ask(batch, query, Asker::Client(origin));
            }
        }
        self.executor.end_rests(cx.now.steady);
        let unrun = self.consensus.last().index.0.saturating_sub(self.gate.ran().0);
        let has_questions = || self.executor.has_questions();
        let is_fenced = unrun > 0
            && self.started.index <= self.gate.ran()
            && self
                .role
                .lead_mut()
                .is_some_and(|it| !it.fences.let_run(cx.now.steady, has_questions));
        let may_wait = self.executor.is_idle() && self.is_on_standby();
        let unrun = if may_wait { unrun } else { 0 };
        let pace = self.role.following_mut().map(|following| &mut following.pace);
        let waits = pace.is_some_and(|pace| pace.defers(unrun, cx.now.steady, &cx.config.timing));
        if waits || !self.executor.is_idle() {
            return;
        }
        if let Some(lead) = self.role.lead_mut().filter(|_| !is_fenced) {
            cx.tally.fenced += lead.fences.end_standstill(cx.now.steady);
        }
        let most = match is_fenced || self.keeper.is_backed_up() {
            true => 0,
            false if self.role.is_leader() && !self.is_behind() => BATCHES_A_LEADERS_RUN,
            false => BATCHES_A_FOLLOWERS_RUN,
        };
        // A log that ends in the current term is a stretch of the leader's, and will almost surely be
        // committed as it stands. Any other may end in entries that are about to be replaced.
        let last = self.consensus.last();
        let promising = last.term == self.consensus.term() && self.consensus.leader().is_some();
        let through = if promising { last.index } else { self.consensus.committed() };
        let through = self.pinned.map_or(through, |(batch, _)| batch);
        let entries = self.consensus.entries(self.gate.ran(), through).take(most);
        let batches =
            entries.inspect(|entry| self.started = entry.position).map(|entry| entry.batch.clone());
        let is_indexed = cx.config.placement.is_indexed_by(self.id, cx.config.me);
        let run = self.executor.lend(self.id, batches.collect(), self.role.is_leader(), is_indexed);
        cx.effects.extend(run.map(Effect::Run));
    }
}
