//! The leader's count of what its followers computed.
//!
//! The leader has one vote like any other. If the others agree among themselves and not with it, it is
//! the leader that has diverged. Learners are heard and answered, but no majority counts them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crank_kernel::BatchIndex;

use crate::archive::Checkpoint;
use crate::message::{Hashes, StatusReport, Vote};
use crate::replica::gate::Gate;
use crate::speed::Speed;
use crate::{Build, Instant, Members, NodeId};

/// How many agreed checkpoints are remembered, for followers that are that many behind.
const CHECKPOINTS_REMEMBERED: usize = 16;

/// The most hashes in one notice.
const NOTICE_HASHES: usize = 1024;

/// A follower keeps up if it is at most so many batches behind the furthest.
const LEVEL_WITHIN: u64 = 2;

pub struct HashQuorum {
    me: NodeId,
    build: Build,
    members: Arc<Members>,
    /// One for each of the other members.
    followers: BTreeMap<NodeId, Follower>,
    /// Oldest first.
    agreed: VecDeque<Checkpoint>,
}

/// What the leader knows of one follower.
#[derive(Default)]
pub struct Follower {
    /// The latest that it said.
    pub said: StatusReport,
    /// When, if ever.
    pub heard: Option<Instant>,
    /// It has computed the leader's hashes up to here.
    agrees_through: BatchIndex,
    /// The same, for the hashes that it has said count.
    voted_through: BatchIndex,
    /// The notices sent to it so far reach up to here.
    told_through: BatchIndex,
    /// Whether it is to be on standby, and whether it was last told so.
    is_standby: bool,
    told_standby: bool,
}

/// What the count of hashes comes to.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// A majority, the leader among it, agrees up to this batch.
    Agreed(BatchIndex),
    /// A majority agrees on another hash than the leader's, from this batch on.
    Outvoted(BatchIndex),
}

impl HashQuorum {
    pub fn new(me: NodeId, build: Build, members: &Arc<Members>) -> Self {
        let (followers, agreed) = Default::default();
        let mut quorum = Self { me, build, members: Arc::default(), followers, agreed };
        quorum.seat(members);
        quorum
    }

    /// Counts among these from now on.
    pub fn seat(&mut self, members: &Arc<Members>) {
        self.members = Arc::clone(members);
        self.followers.retain(|&node, _| members.contains(node));
        for node in members.all().filter(|&node| node != self.me) {
            self.followers.entry(node).or_default();
        }
    }

    pub fn followers(&self) -> impl Iterator<Item = (NodeId, &Follower)> + Clone {
        self.followers.iter().map(|(&node, follower)| (node, follower))
    }

    pub fn follower(&self, node: NodeId) -> &Follower {
        &self.followers[&node]
    }

    pub fn hear(&mut self, from: NodeId, said: StatusReport, gate: &Gate, now: Instant) {
        let Some(follower) = self.followers.get_mut(&from) else { return };
        follower.tally(gate);
        (follower.said, follower.heard) = (said, Some(now));
    }

    /// A follower is there, though a large message keeps it from reporting.
    pub fn excuse(&mut self, node: NodeId, now: Instant) {
        self.followers
            .entry(node)
            .and_modify(|follower| follower.heard = follower.heard.and(Some(now)));
    }

    /// Puts on standby those that a majority does not need, unless some are already. Of every two such voters one stays
    /// as a spare, so that a batch does not wait for the slowest of a bare majority. Of those that keep up, the quickest stay.
    pub fn stand_by(&mut self) {
        if self.followers.values().any(|follower| follower.is_standby) {
            return;
        }
        let spares = self.members.voters.len().saturating_sub(1) / 4;
        let furthest = self.followers.values().map(|it| it.voted_through.0).max().unwrap_or(0);
        let mut ranked = Vec::from_iter(self.members.all().filter(|&node| node != self.me));
        ranked.sort_by_key(|node| {
            let Follower { voted_through, said, .. } = &self.followers[node];
            match furthest - voted_through.0 {
                lag if spares > 0 => (lag.saturating_sub(LEVEL_WITHIN), Speed::rank(said.speed)),
                lag => (lag, 0),
            }
        });
        let suffice = |&count: &usize| {
            self.members.is_quorum(|node| node == self.me || ranked[..count].contains(&node))
        };
        let needed = (0..ranked.len()).find(suffice).unwrap_or(ranked.len());
        let (awaited, _) = self.members.bounded_standbys().unwrap_or_default();
        for node in ranked.iter().skip(needed + spares).filter(|node| !awaited.contains(node)) {
            self.followers
                .entry(*node)
                .and_modify(|follower| follower.is_standby = follower.said.fit);
        }
    }

    /// Ends every follower's standby.
    pub fn recall(&mut self) {
        self.followers.values_mut().for_each(|follower| follower.is_standby = false);
    }

    /// Whether a follower is on standby, which it is about to be told.
    pub fn tell_standby(&mut self, node: NodeId) -> bool {
        let follower = self.followers.get_mut(&node).expect("a follower");
        follower.told_standby = follower.is_standby;
        follower.is_standby
    }

    /// Whether a node is on standby, and has been told so.
    pub fn knows_of_standby(&self, node: NodeId) -> bool {
        self.followers.get(&node).is_some_and(|it| it.is_standby && it.told_standby)
    }

    /// A follower's turn in an election, if those on standby come last.
    pub fn turn_of(&self, node: NodeId) -> u8 {
        let voters = |is_standby| {
            let is_so = move |it: &Follower| it.is_standby == is_standby;
            let voters = self.members.all().filter(|&it| self.members.is_voter(it));
            voters.filter(move |it| self.followers.get(it).is_some_and(is_so))
        };
        voters(false).chain(voters(true)).take_while(|&it| it != node).count() as u8
    }

    /// Forgets what a follower said before it restarted.
    pub fn dismiss(&mut self, node: NodeId) {
        self.followers.entry(node).and_modify(|follower| {
            *follower = Follower { heard: follower.heard, ..Follower::default() }
        });
    }

    /// `ours` is the leader's own vote. Up to batch `proven`, whoever agrees is counted.
    pub fn count(&mut self, gate: &Gate, ours: Vote, proven: BatchIndex) -> Finding {
        let dissent =
            |(&node, follower): (&NodeId, &mut Follower)| Some((node, follower.tally(gate)?));
        let dissents: BTreeMap<_, _> = self.followers.iter_mut().filter_map(dissent).collect();
        // The first that enough of them contest. They must also agree with each other.
        // No majority overturns what was released, so there it is they who halt.
        if !dissents.is_empty()
            && let Some(Some(Reverse(&contested))) =
                self.members.reached(|node| dissents.get(&node).map(Reverse))
            && contested > gate.released()
        {
            for (batch, hash) in
                self.followers.values().flat_map(|follower| follower.said.hashes.iter())
            {
                let voter =
                    |node| self.followers.get(&node).filter(|it| it.said.vote == Vote::Counts);
                let hash_of = |node| voter(node)?.said.hashes.get(batch);
                let against_us = gate.hash(batch).is_some_and(|ours| ours != hash);
                if against_us && self.members.is_quorum(|node| hash_of(node) == Some(hash)) {
                    return Finding::Outvoted(contested.min(batch));
                }
            }
        }
        let counted = |vote, through: BatchIndex| match vote {
            Vote::Counts => through,
            Vote::IfSameAs(build) => through.min(self.computed_by(build, gate).max(proven)),
            Vote::Withheld => through.min(proven),
        };
        let theirs = |it: &Follower| counted(it.said.vote, it.last_agreed()).max(it.voted_through);
        Finding::Agreed(self.reached_by_majority(counted(ours, gate.ran()), theirs))
    }

    /// How far a replica that runs this build has computed the leader's hashes.
    fn computed_by(&self, build: Build, gate: &Gate) -> BatchIndex {
        let followers = self.followers.values().filter(|follower| follower.said.build == build);
        let ours = (self.build == build).then(|| gate.ran());
        followers.map(|follower| follower.agrees_through).chain(ours).max().unwrap_or_default()
    }

    /// How far a majority's histories are whole.
    pub fn history(&self, ours: BatchIndex) -> BatchIndex {
        self.reached_by_majority(ours, |follower| follower.said.history)
    }

    /// How far they are whole apart from gaps that nobody can fill.
    pub fn held(&self, ours: BatchIndex) -> BatchIndex {
        self.reached_by_majority(ours, |follower| follower.said.held)
    }

    /// Finds the checkpoints whose root and history a majority has computed. One that anyone has kept was among
    /// them under an earlier count.
    pub fn count_checkpoints(&mut self, kept: Option<Checkpoint>, sealed: &[Checkpoint]) {
        let said = || self.followers.values().map(|follower| &follower.said);
        let all_sealed = || said().flat_map(|said| &said.sealed).chain(sealed);
        let has_majority = |checkpoint: &&Checkpoint| {
            let sealed_by = |node| self.followers.get(&node).map_or(sealed, |it| &it.said.sealed);
            self.members.is_quorum(|node| sealed_by(node).contains(checkpoint))
        };
        let all_kept = said().filter_map(|said| said.kept).chain(kept);
        for checkpoint in all_sealed().filter(has_majority).copied().chain(all_kept) {
            if let Err(place) = self.agreed.binary_search_by_key(&checkpoint.batch, |it| it.batch) {
                self.agreed.insert(place, checkpoint);
            }
        }
        let surplus = self.agreed.len().saturating_sub(CHECKPOINTS_REMEMBERED);
        self.agreed.drain(..surplus);
    }

    /// The newest agreed checkpoint that is at the batch of one of these.
    pub fn agreed_among(&self, sealed: &[Checkpoint]) -> Option<Checkpoint> {
        let was_sealed = |agreed: &&Checkpoint| sealed.iter().any(|it| it.batch == agreed.batch);
        self.agreed.iter().rev().find(was_sealed).copied()
    }

    /// The released hashes that a follower can check its own against, up to a released batch.
    pub fn hashes_for(&mut self, node: NodeId, gate: &Gate, through: BatchIndex) -> Hashes {
        let follower = self.followers.get_mut(&node).expect("a follower");
        follower.told_through = follower.said.hashes.last().min(through);
        let mut hashes = gate.hashes(follower.said.released, follower.told_through);
        hashes.hashes.truncate(NOTICE_HASHES);
        hashes
    }

    fn reached_by_majority(
        &self,
        ours: BatchIndex,
        theirs: impl Fn(&Follower) -> BatchIndex,
    ) -> BatchIndex {
        self.members
            .reached(|node| self.followers.get(&node).map_or(ours, &theirs))
            .unwrap_or_default()
    }
}

impl Follower {
    /// Whether its standby has ended, and it has yet to hear of that.
    pub fn is_recalled(&self) -> bool {
        self.told_standby && !self.is_standby
    }

    pub fn is_standby(&self) -> bool {
        self.is_standby
    }

    pub fn is_stopping(&self) -> bool {
        self.said.stops_after.is_some()
    }

    /// Whether it has run batches up to this one that no notice has covered.
    pub fn awaits_notice(&self, through: BatchIndex) -> bool {
        self.said.hashes.last().min(through) > self.told_through
    }

    /// How far its latest report agrees. An earlier one may have gone further, with another vote.
    fn last_agreed(&self) -> BatchIndex {
        self.agrees_through.min(self.said.hashes.last())
    }

    /// Counts its latest report, and returns where that first disagrees.
    fn tally(&mut self, gate: &Gate) -> Option<BatchIndex> {
        let dissent = self.compare(gate);
        if self.said.vote == Vote::Counts {
            self.voted_through = self.voted_through.max(self.last_agreed());
        }
        dissent
    }

    /// Notes how far this follower agrees, and returns where it first does not.
    fn compare(&mut self, gate: &Gate) -> Option<BatchIndex> {
        if self.agrees_through >= self.said.hashes.last().min(gate.ran()) {
            return None;
        }
        let comparison = gate.compare(&self.said.hashes);
        self.agrees_through = self.agrees_through.max(comparison.same_through.unwrap_or_default());
        comparison.differs_at
    }
}
