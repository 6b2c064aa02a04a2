//! What a replica remembers of the hashes that it has voted for, so that no restart changes a released result.
//!
//! A restart runs the batches since the last checkpoint again, and another build may compute other results.
//! A batch is released once a majority has voted for its hash, and any two majorities share a replica. So it is
//! enough that no replica's vote ever contradicts one that it may have cast before:
//!
//! - Every write carries the last released hash. A replica casts no vote until it has computed that hash again,
//!   and halts if it computes another.
//! - It may have cast later votes, which a crash left unsaved. The same build casts them again. Another build's
//!   vote counts only where a replica that runs the earlier build computes the same.
//! - A clean stop or a halt saves the last vote. Any build that computes the same takes the earlier one's place.
//!   So does one that catches up with a leader which has released a batch of its own term.
//! - A replica that has lost its log assumes that it ran the build that its peers name.
//! - A log that lacks batches at its start may be an old copy. Its last vote is dropped, and it may also have
//!   run the build that its peers name.
//! - An old copy also lacks the hashes that it had released, and the build that computed them may be gone. So until
//!   its log has caught up, a replica saves the furthest released hash that a peer names, and treats it as its own.
//!
//! `journal/restarts-and-builds.md` has the other designs.

use crank_kernel::BatchIndex;
use serde::{Deserialize, Serialize};

use super::gate::Gate;
use super::group::Mark;
use crate::consensus::Consensus;
use crate::message::{Outcome, Vote, Voter};
use crate::{Build, Position, WriteId};

/// The part that is saved with every write.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedVotes {
    /// The build that wrote this.
    writer: Option<Build>,
    /// The build whose votes may be missing here.
    voter: Option<Build>,
    /// Another such build, if this disk is an old copy.
    possible_voter: Option<Build>,
    released: Option<Outcome>,
    /// What a peer had released when this replica started, for as long as that is further.
    witnessed: Option<Outcome>,
    /// If there is this, no later vote has counted.
    last_vote: Option<Outcome>,
}

/// Decides what this replica's hashes count for.
pub struct Votes {
    build: Build,
    saved: SavedVotes,
    /// No vote counts while a change to `voter` or `last_vote` is on its way to the disk.
    mark: Mark,
    /// The kernel that is here has computed every result that an earlier vote may have helped to release.
    is_confirmed: bool,
    /// The present leader's term, and how far it had released when this kernel first heard of it.
    /// It has forgotten our earlier process's votes by then.
    leader: Option<Position>,
    /// The furthest batch that a kernel had run when this process dropped it.
    dropped_at: BatchIndex,
    /// The log was lost, and `voter` is a guess.
    has_forgotten: bool,
    /// Of the peers that have voted with another build than ours, the one whose votes may reach furthest.
    other_voter: Option<Voter>,
    /// The process is about to end.
    is_closed: bool,
}

impl SavedVotes {
    /// The builds whose results a restart may have to compute again.
    pub fn builds(&self) -> impl Iterator<Item = Build> + use<> {
        [self.writer, self.voter, self.possible_voter].into_iter().flatten()
    }

    /// Whether this build was the last to write.
    pub fn were_written_by(&self, build: Build) -> bool {
        self.writer == Some(build)
    }
}

impl Votes {
    pub fn new(build: Build, saved: SavedVotes, has_forgotten: bool) -> Self {
        Self {
            build,
            saved: SavedVotes { writer: Some(build), voter: saved.voter.or(Some(build)), ..saved },
            mark: Mark::Settled,
            is_confirmed: false,
            leader: None,
            dropped_at: BatchIndex(0),
            has_forgotten,
            other_voter: None,
            is_closed: false,
        }
    }

    /// What the hashes that the kernel has computed count for.
    pub fn vote(&self, gate: &Gate, log: &Consensus) -> Vote {
        let is_open = !self.is_closed && self.saved.last_vote.is_none() && self.is_saved();
        let lacks_witnessed = self.saved.witnessed.is_some_and(|it| !it.stands(gate));
        if !is_open || lacks_witnessed || self.is_repeating(gate, log) {
            return Vote::Withheld;
        }
        match self.earlier_builds() {
            [None, None] => Vote::Counts,
            [Some(one), Some(other)] if one != other => Vote::Withheld,
            [Some(build), _] | [_, Some(build)] => Vote::IfSameAs(build),
        }
    }

    /// Whether the kernel has yet to reach the last batch that this replica is known to have released.
    pub fn is_repeating(&self, gate: &Gate, log: &Consensus) -> bool {
        self.saved.released.is_some_and(|it| it.entry.index > gate.ran() && it.is_in(log))
    }

    /// What this replica tells its peers of its votes.
    pub fn voter(&self, log: &Consensus) -> Option<Voter> {
        let through = self.saved.last_vote.map_or(log.last().index, |it| it.entry.index);
        let released = self.saved.witnessed.or(self.saved.released);
        Some(Voter { build: self.saved.voter?, through, released })
    }

    /// A build whose votes may be missing from the disk, other than the one that runs.
    pub fn earlier_build(&self) -> Option<Build> {
        self.earlier_builds().into_iter().flatten().next()
    }

    fn earlier_builds(&self) -> [Option<Build>; 2] {
        [self.saved.voter, self.saved.possible_voter].map(|it| it.filter(|&it| it != self.build))
    }

    /// The released batch, among those run after `before`, that now has another hash.
    pub fn contradicted(
        &self,
        before: BatchIndex,
        gate: &Gate,
        log: &Consensus,
    ) -> Option<BatchIndex> {
        let released = self.saved.released.filter(|it| it.entry.index > before && it.is_in(log))?;
        (gate.hash(released.entry.index)? != released.hash).then_some(released.entry.index)
    }

    /// The same for the batch that a peer had released. While an earlier build may yet confirm that, this replica
    /// only withholds its vote.
    pub fn contradicted_peer(&self, gate: &Gate, log: &Consensus) -> Option<BatchIndex> {
        let released = self.saved.witnessed.filter(|it| it.is_in(log))?;
        let differs = gate.hash(released.entry.index)? != released.hash;
        (differs && self.earlier_build().is_none()).then_some(released.entry.index)
    }

    /// The last batch that the kernel has run, and whose hash this replica has released, perhaps before it restarted.
    pub fn known_released(&self, gate: &Gate) -> BatchIndex {
        let saved = self.saved.released.filter(|it| it.is_repeated_by(gate));
        gate.released().max(saved.map(|it| it.entry.index).unwrap_or_default())
    }

    /// Whether the kernel has computed the released hash of every batch before this one that does any work.
    pub fn has_repeated_all_before(&self, batch: BatchIndex, gate: &Gate, log: &Consensus) -> bool {
        let known = self.known_released(gate);
        known >= log.base() && log.entries(known, batch).all(|entry| entry.batch.is_empty())
    }

    /// A peer names the build that it has voted with.
    pub fn hear_peer(&mut self, voter: Voter) {
        if self.has_forgotten && self.earlier_build().is_none() {
            self.saved.voter = Some(voter.build);
        }
        if self.saved.voter != Some(voter.build)
            && self.other_voter.is_none_or(|other| other.through < voter.through)
        {
            self.other_voter = Some(voter);
        }
    }

    /// A peer names what it has released, to a replica whose log has yet to catch up.
    ///
    /// This needs no write of its own: it is saved no later than the entries that it speaks of.
    pub fn witness(&mut self, released: Outcome) {
        let known = self.saved.witnessed.or(self.saved.released);
        if known.is_none_or(|known| known.entry < released.entry) {
            self.saved.witnessed = Some(released);
        }
    }

    /// The log lacked this batch at its start. If the disk is an old copy, this replica may have voted on it.
    pub fn lacked(&mut self, batch: BatchIndex) {
        let other = self.other_voter.filter(|other| other.through >= batch);
        self.saved.possible_voter = self.saved.possible_voter.or(other.map(|other| other.build));
        if self.saved.last_vote.take().is_some() {
            self.mark = Mark::Due;
        }
    }

    /// The leader of a term, which may be this replica, has released so far.
    pub fn hear_leader(&mut self, term: u64, released: BatchIndex) {
        if self.leader.is_none_or(|leader| leader.term != term) {
            self.leader = Some(Position { term, index: released });
        }
    }

    /// Compares what the kernel has computed with the earlier votes, if that is still open.
    /// The log must have caught up, since only that shows whether it [lacked](Self::lacked) anything.
    pub fn review(&mut self, gate: &Gate, log: &Consensus) {
        self.saved.witnessed.take_if(|it| !it.is_in(log));
        if self.is_confirmed || self.is_closed {
            return;
        }
        let released = gate.released();
        let is_level = |it: Position| released >= it.index && log.term_near(released) == it.term;
        let is_void = |it: &mut Outcome| it.entry.index <= gate.ran() || !it.is_in(log);
        // A log that was lost may have held later votes than the last that is saved.
        let last_vote = self.saved.last_vote.filter(|_| !self.has_forgotten);
        if self.leader.is_some_and(is_level) || last_vote.is_some_and(|it| it.stands(gate)) {
            if self.saved.last_vote.is_some() || self.earlier_build().is_some() {
                self.mark = Mark::Due;
            }
            (self.saved.voter, self.saved.last_vote) = (Some(self.build), None);
            self.saved.possible_voter = None;
            (self.is_confirmed, self.has_forgotten) = (true, false);
        } else if self.saved.last_vote.take_if(is_void).is_some() {
            self.mark = Mark::Due;
        }
    }

    /// Saves the last vote, if it is known. The kernel must be dropped next, or the process end.
    pub fn save_last(&mut self, gate: &Gate, log: &Consensus) {
        if self.is_confirmed
            && !self.is_closed
            && gate.ran() >= self.dropped_at.min(log.last().index)
        {
            self.saved.last_vote = Outcome::of(gate.ran(), gate, log);
            self.mark = Mark::Due;
        }
    }

    /// Saves the last vote, and casts no other.
    pub fn close(&mut self, gate: &Gate, log: &Consensus) {
        self.save_last(gate, log);
        self.is_closed = true;
    }

    pub fn kernel_dropped(&mut self, gate: &Gate) {
        (self.is_confirmed, self.leader) = (false, None);
        self.dropped_at = self.dropped_at.max(gate.ran());
    }

    /// Notes the last released hash for the next write, and says whether that is news.
    pub fn note_released(&mut self, gate: &Gate, log: &Consensus) -> bool {
        let is_known = |it: Outcome| it.entry.index >= gate.released() && it.is_in(log);
        if self.saved.released.is_some_and(is_known) {
            return false;
        }
        let latest = Outcome::of(gate.released(), gate, log);
        self.saved.released = latest.or(self.saved.released);
        self.saved.witnessed.take_if(|it| latest.is_some_and(|ours| ours.entry >= it.entry));
        latest.is_some()
    }

    pub fn needs_write(&self) -> bool {
        self.mark == Mark::Due
    }

    pub fn is_saved(&self) -> bool {
        self.mark == Mark::Settled
    }

    /// What to save with a write.
    pub fn save_with(&mut self, write: WriteId) -> SavedVotes {
        if self.needs_write() {
            self.mark = Mark::Written(write);
        }
        self.saved
    }

    pub fn written(&mut self, write: WriteId) {
        if self.mark == Mark::Written(write) {
            self.mark = Mark::Settled;
        }
    }
}

impl Outcome {
    fn of(index: BatchIndex, gate: &Gate, log: &Consensus) -> Option<Self> {
        let entry = Position { term: log.term_near(index), index };
        Some(Self { entry, hash: gate.hash(index)? }).filter(|it| it.is_in(log))
    }

    /// False once a forced recovery has given the entry up, or a leader has replaced one that was not committed.
    fn is_in(&self, log: &Consensus) -> bool {
        self.entry.index <= log.last().index && log.term_near(self.entry.index) == self.entry.term
    }

    /// Whether the kernel has computed the same, or goes on from a later batch that was agreed on.
    fn stands(&self, gate: &Gate) -> bool {
        self.entry.index <= gate.released() || self.is_repeated_by(gate)
    }

    fn is_repeated_by(&self, gate: &Gate) -> bool {
        gate.hash(self.entry.index) == Some(self.hash)
    }
}
