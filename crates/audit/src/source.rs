//! Where an export's files come from.
//!
//! No one replica is relied on. Each file comes from the first that has it intact, so an export succeeds
//! while nodes are down, damaged or still filling in their history.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Settings};
use crank_node::NodeId;
use crank_storage::checkpoint::{Manifest, PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Inventory, SharedStore, Statement, Summary};
use rayon::prelude::*;

use crate::{Endorsement, ExportError};

/// A cluster to export from. Every call blocks.
pub trait Origin: Sync {
    /// How many kernels it has.
    fn kernels(&self) -> u32;

    /// The nodes that hold a kernel.
    fn replicas(&self, kernel: KernelId) -> Vec<NodeId>;

    /// What [`Reader::inventory`](crank_storage::Reader::inventory) gives on a node.
    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes>;

    /// What [`Reader::file`](crank_storage::Reader::file) gives on a node. Having none is an error.
    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes>;

    /// A node's signature on [`Reader::cut_statement`](crank_storage::Reader::cut_statement), if it has a key.
    fn endorse(
        &self,
        _: NodeId,
        _: KernelId,
        _: BatchIndex,
        _cut: Hash,
    ) -> io::Result<Endorsement> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// What one kernel's replicas have between them.
pub(crate) struct Source<'a> {
    origin: &'a dyn Origin,
    pub kernel: KernelId,
    /// Of those that answered. Never empty.
    inventories: Vec<(NodeId, Inventory)>,
    /// Who holds each segment, by its last batch.
    segments: BTreeMap<(BatchIndex, Span), Vec<NodeId>>,
    tails: Vec<Segment>,
}

impl<'a> Source<'a> {
    pub fn survey(origin: &'a dyn Origin, kernel: KernelId) -> Result<Self, ExportError> {
        let (inventories, segments, tails) = Default::default();
        let mut source = Self { origin, kernel, inventories, segments, tails };
        let mut reason = "it has none".to_owned();
        for node in origin.replicas(kernel) {
            let bytes = origin.inventory(node, kernel);
            match bytes.and_then(|bytes| Inventory::decode(&bytes).map_err(io::Error::other)) {
                Ok(inventory) => source.add(node, inventory),
                Err(error) => reason = format!("node {node}: {error}"),
            }
        }
        if source.inventories.is_empty() {
            return Err(ExportError::Unreachable(kernel, reason));
        }
        source.add_spares();
        Ok(source)
    }

    fn add(&mut self, node: NodeId, inventory: Inventory) {
        for &span in inventory.spans.iter().filter(|_| inventory.manifest.is_some()) {
            self.segments.entry((span.last, span)).or_default().push(node);
        }
        let tail = inventory.tail.iter().flat_map(|file| Segment::decode(self.kernel, file));
        self.tails.extend(tail);
        self.inventories.push((node, inventory));
    }

    /// Adds the segments of the replicas that have no readable manifest, where the others' do not
    /// contradict them. They may be the last intact copies, but a forced recovery may have given them up.
    fn add_spares(&mut self) {
        let kept = self.manifest().map(|manifest| manifest.checkpoint.batch);
        let limit = kept.or(self.tails.first().map(|_| BatchIndex(0)));
        for (node, inventory) in self.inventories.iter().filter(|(_, it)| it.manifest.is_none()) {
            for &span in inventory.spans.iter().filter(|it| limit.is_none_or(|at| it.last <= at)) {
                let from = (span.first, Span { first: BatchIndex(0), last: span.first });
                let next = self.segments.range(from..).next();
                if next.is_none_or(|(&(_, next), _)| next == span || next.first > span.last) {
                    self.segments.entry((span.last, span)).or_default().push(*node);
                }
            }
        }
    }

    fn has_manifest(&self, node: NodeId) -> bool {
        self.inventories.iter().any(|(it, inventory)| *it == node && inventory.manifest.is_some())
    }

    pub fn settings(&self) -> &Settings {
        &self.inventories[0].1.settings
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        let manifests = self.inventories.iter().flat_map(|(_, inventory)| &inventory.manifest);
        manifests.max_by_key(|manifest| manifest.checkpoint.batch)
    }

    /// The last batch that any replica knows of.
    pub fn end(&self) -> BatchIndex {
        let tails = self.tails.iter().map(|tail| tail.span().last);
        let segments = self.segments.last_key_value().map(|(&(last, _), _)| last);
        let checkpoint = self.manifest().map(|manifest| manifest.checkpoint.batch);
        tails.chain(segments).chain(checkpoint).max().unwrap_or_default()
    }

    /// The archived segments that hold a batch, and who has them.
    pub fn holding(&self, batch: BatchIndex) -> impl Iterator<Item = (Span, &[NodeId])> {
        let from = (batch, Span { first: BatchIndex(0), last: batch });
        let later = self.segments.range(from..).map(|(&(_, span), nodes)| (span, &nodes[..]));
        later.take_while(move |(span, _)| span.contains(batch))
    }

    /// An intact segment that holds a batch: an archived one if possible, since that has a root.
    pub fn segment(&self, batch: BatchIndex) -> Result<Segment, ExportError> {
        let fetch = |node, span: Span| {
            let file = self.origin.file(node, self.kernel, &span.name()).ok()?;
            Segment::decode_as(self.kernel, span, &file).ok()
        };
        let tails = self.tails.iter().filter(|tail| tail.span().contains(batch));
        // A replica that sealed late has few signatures in its copy, and another's may have more.
        let best_copy = |(span, nodes): (Span, &[NodeId])| {
            let signed = |copy: &Segment| copy.signatures().map_or(0, |(_, all)| all.len());
            let mut best: Option<Segment> = None;
            let mut is_kept = false;
            for &node in nodes {
                // Spares come last, and never take the place of a copy that a manifest stands behind.
                if is_kept && !self.has_manifest(node) {
                    break;
                }
                let Some(copy) = fetch(node, span) else { continue };
                is_kept = self.has_manifest(node);
                best = [Some(copy), best].into_iter().flatten().max_by_key(signed);
                if best.as_ref().is_some_and(|best| signed(best) > self.inventories.len() / 2) {
                    break;
                }
            }
            best
        };
        self.holding(batch)
            .find_map(best_copy)
            .or_else(|| tails.max_by_key(|tail| tail.span().last).cloned())
            .ok_or(self.missing(batch))
    }

    /// An intact copy of a piece, unless every replica has collected it by now.
    pub fn piece(&self, id: PieceId) -> Option<Bytes> {
        let copy = |&(node, _): &(NodeId, _)| self.origin.file(node, self.kernel, &id.name()).ok();
        self.inventories.iter().filter_map(copy).find(|file| id.names(file))
    }

    /// The batches of which some replica has a checkpoint.
    pub fn checkpoints(&self) -> BTreeSet<BatchIndex> {
        let landmarks = self.inventories.iter().flat_map(|(_, inventory)| &inventory.landmarks);
        let newest = self.inventories.iter().flat_map(|(_, inventory)| &inventory.manifest);
        landmarks.copied().chain(newest.map(|manifest| manifest.checkpoint.batch)).collect()
    }

    /// Each replica's manifest of a checkpoint. They need not be made of the same pieces.
    pub fn manifests(&self, batch: BatchIndex) -> impl Iterator<Item = Manifest> {
        let manifests = self.inventories.iter().filter_map(move |(node, inventory)| {
            if inventory.landmarks.binary_search(&batch).is_err() {
                return inventory.manifest.clone();
            }
            let file = self.origin.file(*node, self.kernel, &landmark::name(batch)).ok()?;
            Manifest::decode(self.kernel, &file).ok()
        });
        manifests.filter(move |manifest| manifest.checkpoint.batch == batch)
    }

    /// From a batch to the end of what [`segment`](Self::segment) gives for it.
    pub fn span_from(&self, first: BatchIndex) -> Result<Span, ExportError> {
        let tails = self.tails.iter().map(Segment::span).filter(|span| span.contains(first));
        let archived = self.holding(first).next().map(|(span, _)| span.last);
        let last = archived.or(tails.map(|span| span.last).max()).ok_or(self.missing(first))?;
        Ok(Span { first, last })
    }

    /// The digest of the history up to a batch. It stands for all before it.
    pub fn digest(&self, batch: BatchIndex) -> Result<Hash, ExportError> {
        if batch == BatchIndex(0) {
            return Ok(Summary::default().digest);
        }
        Ok(self.segment(batch)?.summary(batch).map_err(|_| self.missing(batch))?.digest)
    }

    /// The signatures of the replicas that agree with an end.
    pub fn endorsements(&self, end: &Summary, cut: Hash) -> Vec<Endorsement> {
        let (kernel, digest) = (self.kernel, end.digest);
        let settings = Statement::hash_of_settings(self.settings());
        let asked = self.inventories.par_iter().map(|&(node, _)| {
            self.origin.endorse(node, kernel, end.batch, cut).ok().filter(|it| {
                it.signature.is_for(&Statement::Cut {
                    kernel,
                    digest,
                    settings,
                    cut,
                    as_of: it.as_of,
                })
            })
        });
        asked.flatten().collect()
    }

    pub fn missing(&self, batch: BatchIndex) -> ExportError {
        ExportError::Missing(self.kernel, batch)
    }
}

/// A cluster's shared store is an origin too, which outlasts the cluster. It stands in for one replica.
impl Origin for SharedStore {
    fn kernels(&self) -> u32 {
        self.settings().kernels
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![NodeId(0)]
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(self.inventory(kernel).map_err(io::Error::other)?.encode())
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let file = self.kernel(kernel).get(name).map_err(io::Error::other)?;
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}
