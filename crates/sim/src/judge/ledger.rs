//! What is really on the disks of one kernel's replicas.
//!
//! The ledger never asks a node what is committed. It sees every write and every sync, and when
//! something leaves the cluster that rests on a batch, it [`pins`](Ledger::pin) that batch and all
//! before it: each must be durable on a majority right then, and may never change afterwards.
//!
//! Whose majority that is, it reads from the entries too: the members last named in the log that holds one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, KernelId};
use crank_node::{Entry, Members, NodeId, Position};

/// A batch that some leader has cut.
#[derive(Clone)]
pub(crate) struct Proposal {
    pub position: Position,
    pub batch: Bytes,
    pub members: Arc<Members>,
    /// When it was first written anywhere.
    pub cut_at: Duration,
}

/// Whether those who pass a test are most of the voters, and most of any outgoing ones. The nodes have
/// their own way to say, and a judge that borrowed it would share its mistakes.
pub(super) fn is_quorum(members: &Members, counts: impl Fn(NodeId) -> bool) -> bool {
    is_majority(&members.voters, &counts)
        && (members.outgoing.is_empty() || is_majority(&members.outgoing, &counts))
}

fn is_majority(nodes: &[NodeId], counts: impl Fn(NodeId) -> bool) -> bool {
    2 * nodes.iter().filter(|&&node| counts(node)).count() > nodes.len()
}

/// One kernel's true log.
pub(crate) struct Ledger {
    kernel: KernelId,
    /// The founders, and all others that any entry has named.
    named: Vec<Arc<Members>>,
    /// Where those joint groups began that a leader has since left.
    left: BTreeSet<BatchIndex>,
    proposals: BTreeMap<Position, Proposal>,
    /// For each index, the term of the entry that each node last synced there. A node keeps that
    /// credit when it loses its disk, since its word may still be on its way to the leader.
    synced: BTreeMap<BatchIndex, BTreeMap<NodeId, u64>>,
    /// No later batch can be committed: the next was never on a majority.
    frontier: BatchIndex,
    pinned: Vec<Proposal>,
    rivals: bool,
    /// The nodes whose disks an operator has given up.
    lost: BTreeSet<NodeId>,
}

impl Ledger {
    pub fn new(kernel: KernelId, founders: Members) -> Self {
        let (left, proposals, synced, frontier, pinned, rivals) = Default::default();
        Self {
            kernel,
            named: vec![Arc::new(founders)],
            left,
            proposals,
            synced,
            frontier,
            pinned,
            rivals,
            lost: BTreeSet::new(),
        }
    }

    pub fn give_up(&mut self, node: NodeId) {
        self.lost.insert(node);
    }

    /// Two voters of whom one is given up may count the demoted member as the third.
    pub fn counted(&self, members: &Members) -> Members {
        let mut counted = members.clone();
        for half in [&mut counted.voters, &mut counted.outgoing] {
            if half.len() == 2 && half.iter().any(|it| self.lost.contains(it)) {
                half.extend(members.demoted);
            }
        }
        counted
    }

    /// Notes an entry that is being written to a log that holds `saved`. If nobody has written it before,
    /// returns the members by then.
    pub fn propose(
        &mut self,
        now: Duration,
        entry: &Entry,
        saved: &[Entry],
    ) -> Option<Arc<Members>> {
        let &Entry { position, ref batch } = entry;
        let Some(known) = self.proposals.get(&position) else {
            let mut members = self.members_before(position, saved);
            if let Some(named) = Batch::members_in(batch).filter(|named| *named != *members) {
                members = self.change(&members, named, position);
            }
            let proposal = Proposal {
                position,
                batch: batch.clone(),
                members: Arc::clone(&members),
                cut_at: now,
            };
            self.proposals.insert(position, proposal);
            return Some(members);
        };
        let kernel = self.kernel;
        assert!(known.batch == batch, "promise 2: kernel {kernel} has two batches at {position:?}");
        None
    }

    fn members_before(&self, Position { term, index }: Position, saved: &[Entry]) -> Arc<Members> {
        let index = BatchIndex(index.0 - 1);
        let own = self.proposals.get(&Position { term, index }).map(|before| before.position);
        let inherited = || saved.iter().map(|entry| entry.position).rfind(|at| at.index == index);
        let before = own.or_else(inherited).or_else(|| self.on_majority(index));
        Arc::clone(before.map_or(&self.named[0], |before| &self.proposals[&before].members))
    }

    /// Checks that a change follows a committed one, and passes through a joint group.
    fn change(&mut self, old: &Members, new: Members, at: Position) -> Arc<Members> {
        self.pin(old.since, &format_args!("the change to {new}"));
        let is_safe = match (old.is_joint(), new.is_joint()) {
            (false, true) => new.outgoing == old.voters,
            (_, joint) => !joint && new.voters == old.voters,
        };
        let keeps_quorum = new.voters.len() / 2 == new.seats().len() / 2;
        assert!(
            is_safe && keeps_quorum && new.since == at.index,
            "kernel {} goes from {old} to {new}",
            self.kernel
        );
        self.left.extend(old.is_joint().then_some(old.since));
        self.named.push(Arc::new(new));
        self.advance_frontier();
        Arc::clone(self.latest())
    }

    /// Every group that has been named, oldest first.
    pub fn named(&self) -> &[Arc<Members>] {
        &self.named
    }

    /// The last group that the cluster is held to, and those that were named after it.
    pub fn possible(&self) -> impl Iterator<Item = &Members> {
        let pinned = self.pinned.last().map_or(&self.named[0], |last| &last.members);
        self.named.iter().skip_while(move |&it| it != pinned).map(Arc::as_ref)
    }

    /// The members by an entry that has been written.
    pub fn members_at(&self, position: Position) -> &Members {
        &self.proposals[&position].members
    }

    /// The last to have been named.
    pub fn latest(&self) -> &Arc<Members> {
        self.named.last().expect("there are founders")
    }

    /// Notes that an entry is durable on a node.
    pub fn sync(&mut self, node: NodeId, Position { term, index }: Position) {
        let replaced = self.synced.entry(index).or_default().insert(node, term);
        self.rivals |= replaced.is_some_and(|earlier| earlier != term);
        if let Some(pinned) = self.pinned.get(index.0 as usize - 1) {
            assert!(
                self.on_majority(index).is_none_or(|held| held == pinned.position),
                "promise 1: a majority of kernel {} has replaced committed batch {index} of term \
                 {} with one of term {term}",
                self.kernel,
                pinned.position.term,
            );
        }
        self.advance_frontier();
    }

    fn advance_frontier(&mut self) {
        while self.on_majority(self.frontier.next()).is_some() {
            self.frontier = self.frontier.next();
        }
    }

    /// Holds the cluster to every batch up to this one, because of `what` it has said.
    pub fn pin(&mut self, through: BatchIndex, what: &dyn std::fmt::Display) {
        for index in (self.pinned.len() as u64 + 1..=through.0).map(BatchIndex) {
            let Some(position) = self.on_majority(index) else {
                panic!(
                    "promise 1: {what} rests on batch {through} of kernel {}, but batch {index} \
                     is durable only on these nodes, in these terms: {:?}",
                    self.kernel,
                    self.synced.get(&index),
                );
            };
            self.pinned.push(self.proposals[&position].clone());
        }
    }

    /// Takes the history that a generation begins with as committed.
    pub fn inherit(&mut self, history: impl Iterator<Item = (Duration, Bytes)>) {
        for (cut_at, batch) in history {
            self.frontier = self.frontier.next();
            let (position, members) =
                (Position { term: 0, index: self.frontier }, Arc::clone(&self.named[0]));
            self.pinned.push(Proposal { position, batch, members, cut_at });
        }
    }

    /// The batches that the cluster is held to, from the first.
    pub fn pinned(&self) -> &[Proposal] {
        &self.pinned
    }

    /// The last batch that could be committed by now.
    pub fn frontier(&self) -> BatchIndex {
        self.frontier
    }

    /// Whether a node has ever synced one leader's entry over another's.
    pub fn has_rivals(&self) -> bool {
        self.rivals
    }

    fn on_majority(&self, index: BatchIndex) -> Option<Position> {
        let terms = self.synced.get(&index)?;
        terms.values().map(|&term| Position { term, index }).find(|position| {
            let holds = |node| terms.get(&node) == Some(&position.term);
            let members = &self.proposals[position].members;
            let has_left = members.is_joint() && self.left.contains(&members.since);
            is_quorum(members, holds)
                || (!self.lost.is_empty() && is_quorum(&self.counted(members), holds))
                || (has_left && is_majority(&members.voters, holds))
        })
    }
}
