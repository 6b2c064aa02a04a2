//! Keeps raft-rs counting by the members that the log names.
//!
//! It would rather change them itself, when an entry is applied. So it is never shown an entry that it
//! would take for such a change, and is handed the result whenever the [`Roll`] has a new one.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, ProgressTracker};

use super::roll::{self, Change, Roll};
use super::{Consensus, RaftMessage, Verb};
use crate::{Members, NodeId, Position};

/// What a message says of the members, to be heeded as far as Raft takes the message in.
pub struct Tidings {
    /// Those where the sender's log starts.
    start: Option<Arc<Members>>,
    named: Vec<Change>,
    is_current_append: bool,
    /// Where our log started before.
    first: u64,
}

impl Consensus {
    /// The last members that the log names.
    pub fn members(&self) -> &Arc<Members> {
        self.roll.latest()
    }

    /// The same as they are [counted]. Every majority is of these.
    pub fn counted_members(&self) -> &Arc<Members> {
        &self.counted
    }

    /// Tells it whose disks are given up.
    pub fn count_without(&mut self, lost: &BTreeSet<NodeId>) {
        if self.lost != *lost {
            self.lost.clone_from(lost);
            if *self.counted != *counted(&self.tracked, lost) {
                self.recount();
            }
        }
    }

    pub fn members_at(&self, index: BatchIndex) -> &Arc<Members> {
        self.roll.at(index)
    }

    /// Tells a log that starts from nothing who founded the group.
    pub fn found(&mut self, founders: Arc<Members>) {
        if self.raw.raft.raft_log.first_index() == 1 {
            self.roll.rebase(founders);
            self.track_members();
        }
    }

    /// Appends a batch that changes the members. Those that it removes are not sent it.
    pub fn propose_members(&mut self, batch: &Batch) {
        let members = batch.members.clone().expect("it names members");
        let at = Position { term: self.term(), index: self.last().index.next() };
        assert!(members.since == at.index && self.members().since <= self.committed());
        self.roll.follow(vec![(at, Arc::new(members))], |_| true);
        self.track_members();
        assert_eq!(self.propose(batch.encode()), at.index);
    }

    pub(super) fn tidings(&self, message: &mut RaftMessage) -> Tidings {
        let (named, is_current_append) = match &message.verb {
            Verb::Append { entries, .. } => (roll::named_in(entries), message.term >= self.term()),
            _ => (Vec::new(), false),
        };
        let first = self.raw.raft.raft_log.first_index();
        Tidings { start: message.members.take(), named, is_current_append, first }
    }

    pub(super) fn heed(&mut self, Tidings { start, named, is_current_append, first }: Tidings) {
        match start {
            Some(members) if self.raw.raft.raft_log.first_index() != first => {
                self.start_with(members)
            }
            Some(founders) if is_current_append => self.found(founders),
            _ => {}
        }
        let log = &self.raw.raft.raft_log;
        let holds =
            |at: Position| at.index.0 >= log.first_index() && log.match_term(at.index.0, at.term);
        self.roll.follow(named, holds);
        self.track_members();
    }

    /// The log has been dropped, and raft-rs has forgotten the members with it.
    pub(super) fn start_with(&mut self, members: Arc<Members>) {
        (self.roll, self.tracked) = (Roll::new(members), Arc::default());
        self.track_members();
    }

    pub(super) fn track_members(&mut self) {
        if !Arc::ptr_eq(&self.tracked, self.roll.latest()) {
            self.tracked = Arc::clone(self.roll.latest());
            self.recount();
        }
    }

    fn recount(&mut self) {
        self.counted = counted(&self.tracked, &self.lost);
        let (me, last, raft) = (self.me(), self.last().index.0, &mut self.raw.raft);
        *raft.mut_prs() = track(&self.counted, me, raft.prs(), last);
        raft.post_conf_change();
    }

    /// A follower that is to start where this log does must be told who the members are there.
    pub(super) fn name_members(&self, mut message: RaftMessage) -> RaftMessage {
        let base = self.raw.store().base();
        match message.verb {
            Verb::Append { after, .. } if after.index > BatchIndex(0) => return message,
            Verb::Append { after, .. } if after == base => {}
            // The log may have been cut since the message was made.
            Verb::Append { .. } | Verb::SkipTo(_) => message.verb = Verb::SkipTo(base),
            _ => return message,
        }
        RaftMessage { members: Some(Arc::clone(self.roll.base())), ..message }
    }
}

/// A demoted member counts again while one of the last two voters is given up, since nobody could promote it.
///
/// Replicas need not agree on that: any two of the three seats overlap any other two. `journal/bugs/k68-forced-removal-shuts-a-kernel.md`
/// says why a restart still hears enough witnesses, and why this is not so with five seats.
fn counted(members: &Arc<Members>, lost: &BTreeSet<NodeId>) -> Arc<Members> {
    let is_stuck = |half: &[NodeId]| half.len() == 2 && half.iter().any(|it| lost.contains(it));
    match members.demoted.is_some() && members.halves().any(is_stuck) {
        true => Arc::new(members.with_all_seats()),
        false => Arc::clone(members),
    }
}

/// The members in raft-rs's terms, with all that was known of each one's progress.
///
/// raft-rs needs a voter, and a place for `me`. So it is alone if no members are known, and must then
/// not campaign, and is a learner if they do not include it.
fn track(members: &Members, me: NodeId, old: &ProgressTracker, last: u64) -> ProgressTracker {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    const SOUND: &str = "the members were checked";
    let single = |change_type, node: NodeId| ConfChangeSingle {
        change_type,
        node_id: node.0,
        ..Default::default()
    };
    let mut tracker = ProgressTracker::new(super::APPENDS_IN_FLIGHT);
    let before = members.halves().last().filter(|_| members.is_known());
    let voters = before.unwrap_or(std::slice::from_ref(&me)).iter();
    let learners =
        members.all().chain([me]).filter(|&it| members.is_known() && !members.is_voter(it));
    let additions = voters.map(|&node| single(AddNode, node));
    for addition in additions.chain(learners.map(|node| single(AddLearnerNode, node))) {
        let (configuration, added) = Changer::new(&tracker).simple(&[addition]).expect(SOUND);
        tracker.apply_conf(configuration, added, last.max(1));
    }
    if members.is_joint() {
        let removals = members.outgoing.iter().map(|&node| single(RemoveNode, node));
        let additions = members.voters.iter().map(|&node| single(AddNode, node));
        let changes: Vec<_> = removals.chain(additions).collect();
        let (configuration, added) =
            Changer::new(&tracker).enter_joint(false, &changes).expect(SOUND);
        tracker.apply_conf(configuration, added, last.max(1));
    }
    for (id, progress) in tracker.iter_mut() {
        *progress = old.get(*id).unwrap_or(progress).clone();
    }
    tracker
}
