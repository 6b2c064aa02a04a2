//! One replica's seat in its Raft group.
//!
//! This wraps raft-rs and leaves it the log's safety and nothing else. It is never ticked: when to
//! campaign, beat or step down is decided in `replica::election_timer`, from our clock and our seed.

mod entries;
mod members;
mod roll;
mod store;
mod wire;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::BatchIndex;
use raft::eraftpb::HardState;
use raft::{INVALID_ID, Progress, RawNode, SnapshotStatus, StateRole};
use serde::{Deserialize, Serialize};

use self::roll::Roll;
use self::store::Store;
pub use self::wire::{Ballot, RaftMessage, Verb};
use crate::{Entry, Members, NodeId, Position, WriteId};

/// Appends that a leader sends to one follower ahead of its acks, and the size of each: together,
/// how fast a follower catches up and how much memory a slow one can pin.
pub const APPENDS_IN_FLIGHT: usize = 32;
pub const APPEND_BYTES: u64 = 512 << 10;

/// What Raft must find again after a restart, besides the entries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub term: u64,
    pub vote: Option<NodeId>,
    /// The last entry that was cut.
    pub base: Position,
    /// Saved only when something else is, so it may be behind.
    pub committed: BatchIndex,
}

/// What must be written to the log, apart from the [`Memory`].
#[derive(Default)]
pub struct Changes {
    pub clear: bool,
    pub cut: Option<BatchIndex>,
    pub entries: Vec<Entry>,
}

/// A linearizable read's number, and the batch that it must reflect.
pub type ConfirmedRound = (u64, BatchIndex);

/// What Raft has to say once a write is durable.
struct Unsynced {
    write: WriteId,
    ready: u64,
    term: u64,
    messages: Vec<(NodeId, RaftMessage)>,
}

pub struct Consensus {
    raw: RawNode<Store>,
    roll: Roll,
    /// The members that the log named when raft-rs was last told.
    tracked: Arc<Members>,
    /// The same, as they are counted. This is what raft-rs was given.
    counted: Arc<Members>,
    /// The nodes whose disks an operator has given up.
    lost: BTreeSet<NodeId>,
    /// To be written, if anything is.
    changes: Option<Changes>,
    unsynced: VecDeque<Unsynced>,
    synced_term: u64,
    outgoing: Vec<(NodeId, RaftMessage)>,
    confirmed: Vec<ConfirmedRound>,
    tenure: Option<Tenure>,
}

/// The last term in which this replica led since it started.
struct Tenure {
    term: u64,
    /// Where the log ended when it was elected.
    inherited: Position,
    disowned: bool,
}

impl Consensus {
    /// `members` are those where the log starts.
    pub fn new(me: NodeId, members: Arc<Members>, memory: Memory, entries: Vec<Entry>) -> Self {
        let hard = HardState {
            term: memory.term,
            vote: memory.vote.map_or(INVALID_ID, |node| node.0),
            commit: memory.committed.0,
            ..Default::default()
        };
        let config = raft::Config {
            id: me.0,
            applied: memory.base.index.0,
            pre_vote: true,
            // This is what makes a replica ignore candidates while it has a leader.
            check_quorum: true,
            // Followers run a batch before it is committed, so the news can wait for a ride.
            skip_bcast_commit: true,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            ..Default::default()
        };
        let store = Store::new(memory.base, entries, hard, me);
        let mut roll = Roll::new(members);
        roll.follow(roll::named_in(store.after(memory.base.index)), |_| true);
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let raw = RawNode::new(&config, store, &silent).expect("the configuration is constant");
        let (tracked, changes, unsynced, outgoing, confirmed, tenure) = Default::default();
        let synced_term = memory.term;
        let mut consensus = Self {
            raw,
            roll,
            tracked,
            counted: Arc::default(),
            lost: BTreeSet::new(),
            changes,
            unsynced,
            synced_term,
            outgoing,
            confirmed,
            tenure,
        };
        consensus.track_members();
        consensus
    }

    /// Drops all that was saved, for the log that this was made with.
    pub fn clear_disk(&mut self) {
        self.changes = Some(Changes { clear: true, ..Changes::default() });
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raw.raft.leader_id)).filter(|node| node.0 != INVALID_ID)
    }

    pub fn leads(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    /// Whether this replica has raised its term and asked for real votes.
    pub fn is_candidate(&self) -> bool {
        self.raw.raft.state == StateRole::Candidate
    }

    /// Whether it has only asked whether it could win.
    pub fn is_on_trial(&self) -> bool {
        self.raw.raft.state == StateRole::PreCandidate
    }

    pub fn base(&self) -> BatchIndex {
        self.raw.store().base().index
    }

    /// How much memory the log's entries take.
    pub fn log_bytes(&self) -> u64 {
        self.raw.store().bytes()
    }

    /// The end of the log, synced or not.
    pub fn last(&self) -> Position {
        let log = &self.raw.raft.raft_log;
        Position { term: log.last_term(), index: BatchIndex(log.last_index()) }
    }

    pub fn committed(&self) -> BatchIndex {
        BatchIndex(self.raw.raft.raft_log.committed)
    }

    pub fn last_committed(&self) -> Position {
        let (index, term) = self.raw.raft.raft_log.commit_info();
        Position { term, index: BatchIndex(index) }
    }

    /// For a leader, how far a member has saved its log.
    pub fn saved_by(&self, node: NodeId) -> BatchIndex {
        BatchIndex(self.raw.raft.prs().get(node.0).map_or(0, |progress| progress.matched))
    }

    /// For a leader, a number that changes whenever a follower is found to have saved more.
    pub fn saved_by_followers(&self) -> u64 {
        let followers = self.raw.raft.prs().iter().filter(|(id, _)| **id != self.raw.raft.id);
        followers.fold(0, |sum, (_, progress)| sum.wrapping_add(progress.matched))
    }

    pub fn is_plausible(&self, message: &RaftMessage) -> bool {
        message.is_plausible(self.term(), self.last().index)
    }

    /// The term of an entry, or of the end of the log that is nearest to it.
    pub fn term_near(&self, index: BatchIndex) -> u64 {
        let log = &self.raw.raft.raft_log;
        let first = log.first_index() - 1;
        log.term(index.0.clamp(first, log.last_index())).expect("it is within the log")
    }

    /// The last entry that is durable here.
    pub fn synced(&self) -> BatchIndex {
        BatchIndex(self.raw.raft.raft_log.persisted)
    }

    /// Whether the term and the whole log are durable.
    pub fn is_synced(&self) -> bool {
        let log = &self.raw.raft.raft_log;
        self.synced_term == self.term() && log.persisted == log.last_index()
    }

    pub fn memory(&self) -> Memory {
        Memory {
            term: self.term(),
            vote: Some(NodeId(self.raw.raft.vote)).filter(|node| node.0 != INVALID_ID),
            base: self.raw.store().base(),
            committed: self.committed(),
        }
    }

    /// Whether the log still has the entry that it once had here, or has cut it.
    pub fn holds(&self, Position { term, index }: Position) -> bool {
        let log = &self.raw.raft.raft_log;
        index.0 < log.first_index() || log.match_term(index.0, term)
    }

    pub fn step(&mut self, from: NodeId, mut message: RaftMessage) {
        if let Verb::AskVote { last, .. } = &mut message.verb
            && self.end_without_disowned().is_some_and(|end| *last >= end)
        {
            *last = self.last().max(*last);
        }
        let (led, inherited) = (self.leads(), self.last());
        let tidings = self.tidings(&mut message);
        // raft-rs only errs to say that it ignored the message.
        let _ = self.raw.step(message.into_raft(from, self.me()));
        self.heed(tidings);
        if self.leads() && !led {
            self.tenure = Some(Tenure { term: self.term(), inherited, disowned: false });
        }
    }

    /// From now on, votes as if it had never written what it proposed and did not commit.
    ///
    /// That is as safe as a leader's crash before its own write: only it could have committed those
    /// entries in its term, and a later leader can count on our copy only by adding to our log.
    pub fn disown_uncommitted(&mut self) {
        assert!(!self.leads());
        self.tenure.iter_mut().for_each(|tenure| tenure.disowned = true);
    }

    /// Loses the messages that are ready to go, as the network might.
    pub fn drop_unsent(&mut self) {
        self.raw.raft.msgs.clear();
        self.outgoing.clear();
    }

    /// Whether the log ends in entries that had better be replaced.
    pub fn has_disowned(&self) -> bool {
        self.end_without_disowned().is_some_and(|end| end < self.last())
    }

    fn end_without_disowned(&self) -> Option<Position> {
        let tenure =
            self.tenure.as_ref().filter(|it| it.disowned && it.term == self.last().term)?;
        Some(tenure.inherited.max(self.last_committed()))
    }

    /// Starts a pre-vote.
    pub fn campaign(&mut self) {
        assert!(self.members().is_known(), "only a group that is known has a majority");
        let _ = self.raw.campaign();
    }

    /// Stops leading or campaigning.
    pub fn stand_down(&mut self) {
        self.raw.raft.become_follower(self.term(), INVALID_ID);
    }

    /// Gives up on the leader, and so is willing to vote for another.
    pub fn forget_leader(&mut self) {
        assert!(!self.leads());
        self.raw.raft.leader_id = INVALID_ID;
    }

    /// Moves to at least this term, and casts no further vote in it.
    pub fn abstain_through(&mut self, term: u64) {
        let raft = &mut self.raw.raft;
        raft.become_follower(term.max(raft.term), INVALID_ID);
        raft.vote = raft.id;
    }

    /// Forgets all that a peer has acknowledged or voted, for it may have forgotten too.
    pub fn distrust(&mut self, peer: NodeId) {
        self.raw.raft.msgs.retain(|message| message.to != peer.0);
        self.outgoing.retain(|(to, _)| *to != peer);
        for unsynced in &mut self.unsynced {
            unsynced.messages.retain(|(to, _)| *to != peer);
        }
        // Probing with the last entry itself gets an answer even from a peer that has them all.
        let next = self.last().index.0.max(1);
        match self.raw.raft.state {
            StateRole::Leader => {
                if let Some(progress) = self.raw.raft.mut_prs().get_mut(peer.0) {
                    *progress = Progress::new(next, APPENDS_IN_FLIGHT);
                }
            }
            StateRole::Candidate | StateRole::PreCandidate => self.stand_down(),
            StateRole::Follower => {}
        }
    }

    pub fn heartbeat(&mut self) {
        self.raw.ping();
    }

    /// Appends a batch. Only a leader that is not handing over may.
    pub fn propose(&mut self, batch: Bytes) -> BatchIndex {
        self.raw.propose(Vec::new(), batch.into()).expect("a leader takes proposals");
        self.last().index
    }

    /// Whether heartbeats can confirm that it leads. Where there is one voter, raft-rs takes the leader to be it and asks nobody,
    /// which would let a leader that has removed itself answer for ever.
    pub fn can_confirm_leadership(&self) -> bool {
        self.raw.raft.prs().conf().voters().contains(self.raw.raft.id)
    }

    /// Asks a majority whether this replica still leads. `round` must be new in this term, and an
    /// entry of this term must be committed.
    pub fn confirm_leadership(&mut self, round: u64) {
        self.raw.read_index(wire::encode_round(Some(round)));
    }

    pub fn hand_over(&mut self, successor: NodeId) {
        self.raw.transfer_leader(successor.0);
    }

    pub fn cancel_handover(&mut self) {
        self.raw.raft.abort_leader_transfer();
    }

    /// Drops entries up to this one, as far as they are committed and synced.
    pub fn cut(&mut self, through: BatchIndex) {
        let through = through.min(BatchIndex(self.raw.raft.raft_log.applied));
        if through > self.base() {
            self.raw.mut_store().cut(through);
            self.roll.cut(through);
            self.changes.get_or_insert_default().cut = Some(through);
        }
    }

    /// Collects what Raft wants done. If anything must be written it is returned, and the caller must
    /// write it, with the [`memory`](Self::memory), as `write`.
    pub fn advance(&mut self, write: WriteId) -> Option<Changes> {
        while self.raw.has_ready() {
            let mut ready = self.raw.ready();
            if ready.must_sync() {
                let changes = self.changes.get_or_insert_default();
                let store = self.raw.mut_store();
                if !ready.snapshot().is_empty() {
                    store.skip_to(wire::snapshot_position(ready.snapshot()));
                    *changes = Changes { clear: true, ..Changes::default() };
                }
                changes.entries =
                    ready.take_entries().into_iter().map(wire::from_raft_entry).collect();
                store.append(&changes.entries);
            }
            self.confirmed.extend(ready.take_read_states().into_iter().filter_map(|state| {
                Some((wire::decode_round(&state.request_ctx)?, BatchIndex(state.index)))
            }));

            // A leader's messages go out while its own write is under way. Anyone else's are promises.
            let at_once = self.convert(ready.take_messages());
            self.outgoing.extend(at_once);
            let messages = self.convert(ready.take_persisted_messages());
            let awaited = match ready.must_sync() {
                true => Some(write),
                false => self.unsynced.back().map(|earlier| earlier.write),
            };
            let number = ready.number();
            let snapshots = self.snapshots_sent();
            self.raw.advance_append_async(ready);
            self.mark_applied();
            match awaited {
                Some(write) => self.unsynced.push_back(Unsynced {
                    write,
                    ready: number,
                    term: self.term(),
                    messages,
                }),
                None => {
                    self.raw.on_persist_ready(number);
                    self.outgoing.extend(messages);
                }
            }
            // There is no transfer to wait for. Should the message be lost, the next probe shows it.
            for follower in snapshots {
                self.raw.report_snapshot(follower, SnapshotStatus::Finish);
            }
        }
        self.changes.take()
    }

    pub fn written(&mut self, write: WriteId) {
        while let Some(synced) = self.unsynced.pop_front_if(|next| next.write <= write) {
            self.raw.on_persist_ready(synced.ready);
            self.outgoing.extend(synced.messages);
            self.synced_term = synced.term;
        }
        self.mark_applied();
    }

    /// raft-rs wants to know what was applied, and insists that it be synced, a snapshot too.
    fn mark_applied(&mut self) {
        let log = &self.raw.raft.raft_log;
        self.raw.advance_apply_to(log.committed.min(log.persisted));
    }

    /// Whether all that waits to be sent is one acknowledgement of entries, or none. A later one replaces an earlier.
    pub fn has_only_acks(&mut self) -> bool {
        self.outgoing.dedup_by(|(to, later), (earlier_to, earlier)| {
            let replaces = to == earlier_to && later.acknowledges_more_than(earlier);
            if replaces {
                std::mem::swap(later, earlier);
            }
            replaces
        });
        matches!(self.outgoing[..], [] | [(_, RaftMessage { verb: Verb::Appended { .. }, .. })])
    }

    pub fn take_outgoing(&mut self) -> Vec<(NodeId, RaftMessage)> {
        std::mem::take(&mut self.outgoing)
    }

    pub fn take_confirmed(&mut self) -> Vec<ConfirmedRound> {
        std::mem::take(&mut self.confirmed)
    }

    pub fn me(&self) -> NodeId {
        NodeId(self.raw.raft.id)
    }

    fn convert(&self, messages: Vec<raft::eraftpb::Message>) -> Vec<(NodeId, RaftMessage)> {
        let mut converted: Vec<_> = messages
            .into_iter()
            .map(|message| (NodeId(message.to), self.name_members(RaftMessage::from_raft(message))))
            .collect();
        // raft-rs visits peers in the order of a hash map.
        converted.sort_by_key(|(to, _)| *to);
        converted
    }

    fn snapshots_sent(&self) -> Vec<u64> {
        let progress = self.raw.raft.prs().iter();
        progress.filter(|(_, progress)| progress.pending_snapshot != 0).map(|(id, _)| *id).collect()
    }
}
