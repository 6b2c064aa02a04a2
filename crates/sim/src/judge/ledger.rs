//! What is really on the disks of one kernel's replicas.
//!
//! The ledger never asks a node what is committed. It sees every write and every sync, and when
//! something leaves the cluster that rests on a batch, it [`pins`](Ledger::pin) that batch and all
//! before it: each must be durable on a majority right then, and may never change afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, NodeId, Position};

/// A batch that some leader has cut.
#[derive(Clone)]
pub(crate) struct Proposal {
    pub position: Position,
    pub batch: Bytes,
    /// When it was first written anywhere.
    pub cut_at: Duration,
}

/// One kernel's true log.
pub(crate) struct Ledger {
    kernel: KernelId,
    majority: usize,
    proposals: BTreeMap<Position, Proposal>,
    /// For each index, the term of the entry that each node last synced there. A node keeps that
    /// credit when it loses its disk, since its word may still be on its way to the leader.
    synced: BTreeMap<BatchIndex, BTreeMap<NodeId, u64>>,
    /// No later batch can be committed: the next was never on a majority.
    frontier: BatchIndex,
    pinned: Vec<Proposal>,
    rivals: bool,
}

impl Ledger {
    pub fn new(kernel: KernelId, majority: usize) -> Self {
        let (proposals, synced, frontier, pinned, rivals) = Default::default();
        Self { kernel, majority, proposals, synced, frontier, pinned, rivals }
    }

    /// Notes an entry that is being written. True if nobody has written it before.
    pub fn propose(&mut self, now: Duration, Entry { position, batch }: &Entry) -> bool {
        let Some(known) = self.proposals.get(position) else {
            let proposal = Proposal { position: *position, batch: batch.clone(), cut_at: now };
            self.proposals.insert(*position, proposal);
            return true;
        };
        let kernel = self.kernel;
        assert!(known.batch == batch, "promise 2: kernel {kernel} has two batches at {position:?}");
        false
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
        let holders = |term| terms.values().filter(|&other| other == term).count();
        let term = *terms.values().find(|&term| holders(term) >= self.majority)?;
        Some(Position { term, index })
    }
}
