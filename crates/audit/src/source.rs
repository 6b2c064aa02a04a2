//! Where an export's files come from.
//!
//! No one replica is relied on. Each file comes from the first that has it intact, so an export succeeds
//! while nodes are down, damaged or still filling in their history. A read that fails is never taken for
//! a file that is absent: if no other copy is found, its error is the result.
//!
//! After a forced recovery, replicas may also hold segments of a past that was given up. So the history is
//! followed backwards from its latest known end, and a segment is taken only if its digest joins that chain.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::iter::once_with;
use std::sync::Mutex;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Members, Settings};
use crank_node::NodeId;
use crank_storage::checkpoint::{Manifest, PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Inventory, Statement, Summary};
use rayon::prelude::*;

use crate::majority::without_outvoted;
use crate::origin::STORE;
use crate::sweep::side_by_side;
use crate::{Endorsement, ExportError, Origin};

/// What one kernel's replicas have between them.
pub(crate) struct Source<'a> {
    origin: &'a dyn Origin,
    pub kernel: KernelId,
    /// Of those that answered. Never empty.
    inventories: Vec<(NodeId, Inventory)>,
    /// Who holds each segment, by its last batch.
    segments: BTreeMap<(BatchIndex, Span), Vec<NodeId>>,
    tails: Vec<Segment>,
    /// Whether there was a tail that cannot be read.
    pub has_lost_tail: bool,
    /// The first batch that the shared store lacks, if it has later ones but no later checkpoint. Those are left out.
    pub gap: Option<BatchIndex>,
    /// The last batch from before an upgrade, or 0.
    pub seam: BatchIndex,
    /// Who holds the kernel at the end.
    pub members: Members,
    /// The history's digest at its end, and before each segment that has been seen to join it.
    digests: Mutex<BTreeMap<BatchIndex, Hash>>,
    end: BatchIndex,
}

impl<'a> Source<'a> {
    /// Whoever asks has the history up to batch `known` already.
    pub fn survey(
        origin: &'a dyn Origin,
        kernel: KernelId,
        known: BatchIndex,
    ) -> Result<Self, ExportError> {
        let (inventories, segments, tails, has_lost_tail, gap, seam, members, digests, end) =
            Default::default();
        let mut source = Self {
            origin,
            kernel,
            inventories,
            segments,
            tails,
            has_lost_tail,
            gap,
            seam,
            members,
            digests,
            end,
        };
        let (mut answers, mut reason) = (Vec::new(), "it has none".to_owned());
        let ask = |node| (node, origin.inventory(node, kernel));
        for (node, bytes) in side_by_side(origin.replicas(kernel), ask) {
            match bytes.and_then(|bytes| Inventory::decode(&bytes).map_err(io::Error::other)) {
                Ok(inventory) => answers.push((node, inventory)),
                Err(error) if node == STORE => {
                    return Err(source.unreadable(node, "the list of files", error));
                }
                Err(error) => reason = format!("node {node}: {error}"),
            }
        }
        for (node, mut inventory) in without_outvoted(kernel, answers)? {
            // What a replica lacks, another may have. A copy is all that there is.
            if origin.lag_max_ms().is_some() {
                source.gap = end_before_gap(kernel, &mut inventory, known);
            }
            source.add(node, inventory);
        }
        if source.inventories.is_empty() {
            return Err(ExportError::Unreachable(kernel, reason));
        }
        let end = source.latest()?;
        (source.end, source.seam, source.members) = (end.batch, end.seam, end.members.clone());
        source.note_digest(&end);
        let latest = source.tails.iter().filter(|tail| tail.digest() == end.digest);
        latest.for_each(|tail| source.note_digest(tail.before()));
        Ok(source)
    }

    fn add(&mut self, node: NodeId, inventory: Inventory) {
        for &span in inventory.spans.iter().chain(&inventory.spares) {
            self.segments.entry((span.last, span)).or_default().push(node);
        }
        self.has_lost_tail |= inventory.has_lost_tail;
        match inventory.tail.as_ref().map(|file| Segment::decode(self.kernel, file)) {
            Some(Ok(tail)) => self.tails.push(tail),
            Some(Err(_)) => self.has_lost_tail = true,
            None => {}
        }
        self.inventories.push((node, inventory));
    }

    /// The furthest end that a checkpoint, a tail or the shared store shows, in the latest era.
    pub fn latest(&self) -> Result<Summary, ExportError> {
        let ends = side_by_side(&self.tails, |tail| tail.summary(tail.span().last));
        let mut ends = Vec::from_iter(ends.into_iter().flatten());
        for (node, inventory) in &self.inventories {
            if let Some(manifest) = &inventory.manifest {
                ends.push(manifest.summary.clone());
            } else if let Some(&span) = inventory.spans.last() {
                let end =
                    self.fetch(*node, span).transpose()?.and_then(|it| it.summary(span.last).ok());
                ends.push(end.ok_or(self.missing(span.first))?);
            }
        }
        match ends.into_iter().max_by_key(Summary::moment) {
            None if !self.segments.is_empty() => Err(ExportError::Unconfirmed(self.kernel)),
            end => Ok(end.unwrap_or_default()),
        }
    }

    fn digests(&self) -> std::sync::MutexGuard<'_, BTreeMap<BatchIndex, Hash>> {
        self.digests.lock().expect("nothing panics under this lock")
    }

    fn note_digest(&self, summary: &Summary) {
        self.digests().insert(summary.batch, summary.digest);
    }

    pub fn settings(&self) -> &Settings {
        &self.inventories[0].1.settings
    }

    /// Whether no replica could make sure that it has every answer.
    pub fn may_be_behind(&self) -> bool {
        self.inventories.iter().all(|(_, inventory)| inventory.may_be_behind)
    }

    /// The last batch that any replica knows to be history.
    pub fn end(&self) -> BatchIndex {
        self.end
    }

    /// An intact segment that holds a batch and joins the history. Unless a replica knows it to be history,
    /// those after it are read first.
    pub fn segment(&self, batch: BatchIndex) -> Result<Segment, ExportError> {
        loop {
            let nearest = self.digests().range(batch..).next().map(|(&last, &it)| (last, it));
            let (last, digest) = nearest.ok_or(self.missing(batch))?;
            let known = self.known_holders(batch).filter(|(_, span)| span.last < last);
            let known = known.filter_map(|(node, span)| self.fetch(node, span));
            let archived = once_with(|| self.archived(last, digest).transpose());
            let in_tail = once_with(|| self.in_tail(last, digest).map(Ok));
            let segment = first_copy(known.chain(archived.chain(in_tail).flatten()))?;
            let segment = segment.ok_or(self.missing(self.archived_before(last).next()))?;
            self.note_digest(segment.before());
            if segment.span().first <= batch {
                return Ok(segment);
            }
        }
    }

    /// The batches of the segment that ends at one, going by names alone.
    pub fn span_to(&self, last: BatchIndex) -> Result<Span, ExportError> {
        let known = self.known_holders(last).map(|(_, span)| span.first);
        let archived = self.ending_at(last).map(|(span, _)| span.first);
        let after = self.archived_before(last).next();
        let tails = self.tails.iter().map(Segment::span).filter(|span| span.contains(last));
        let first = known.chain(archived).chain(tails.map(|span| span.first.max(after))).next();
        Ok(Span { first: first.ok_or(self.missing(after))?, last })
    }

    /// The replicas whose checkpoint is known to be of this history and whose segments lead from a batch to it.
    fn known_holders(&self, batch: BatchIndex) -> impl Iterator<Item = (NodeId, Span)> {
        self.inventories.iter().filter_map(move |(node, Inventory { manifest, spans, .. })| {
            let is_ours =
                |it: &Manifest| self.digests().get(&it.summary.batch) == Some(&it.summary.digest);
            let span = *spans.get(spans.partition_point(|span| span.last < batch))?;
            (span.contains(batch) && manifest.as_ref().is_none_or(is_ours)).then_some((*node, span))
        })
    }

    fn ending_at(&self, last: BatchIndex) -> impl Iterator<Item = (Span, &[NodeId])> {
        let ending = self.segments.range(Self::key(last)..Self::key(last.next()));
        ending.map(|(&(_, span), nodes)| (span, &nodes[..]))
    }

    /// None only if the node says that it has no such file.
    fn file(&self, node: NodeId, name: &str) -> Result<Option<Bytes>, ExportError> {
        match self.origin.file(node, self.kernel, name) {
            Ok(file) => Ok(Some(file)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(self.unreadable(node, name, error)),
        }
    }

    /// None if the node has no intact copy.
    fn fetch(&self, node: NodeId, span: Span) -> Option<Result<Segment, ExportError>> {
        let decode = |file: Bytes| Segment::decode_as(self.kernel, span, &file).ok();
        self.file(node, &span.name()).map(|file| file.and_then(decode)).transpose()
    }

    /// An archived segment that ends at a batch, with a digest.
    fn archived(&self, last: BatchIndex, digest: Hash) -> Result<Option<Segment>, ExportError> {
        let mut copies = self
            .ending_at(last)
            .flat_map(|(span, nodes)| nodes.iter().filter_map(move |&node| self.fetch(node, span)))
            .filter(|read| !read.as_ref().is_ok_and(|copy| copy.digest() != digest));
        let Some(mut best) = first_copy(&mut copies)? else { return Ok(None) };
        // A replica that sealed late has few signatures in its copy, and another's may have more.
        let signed = |copy: &Segment| copy.signatures().map_or(0, |(_, all)| all.len());
        while signed(&best) <= self.inventories.len() / 2
            && let Some(copy) = copies.find_map(Result::ok)
        {
            best = std::cmp::max_by_key(copy, best, signed);
        }
        Ok(Some(best))
    }

    /// The same from a tail, but only back to where an archived segment ends, since that has a root.
    fn in_tail(&self, last: BatchIndex, digest: Hash) -> Option<Segment> {
        let first = self.archived_before(last).next();
        let tails = self.tails.iter().filter(|tail| tail.span().contains(last));
        tails
            .flat_map(|tail| tail.part(Span { first: first.max(tail.span().first), last }))
            .find(|part| part.digest() == digest)
    }

    /// Where the last archived segment before a batch ends.
    pub fn archived_before(&self, batch: BatchIndex) -> BatchIndex {
        let last = self.segments.range(..Self::key(batch)).next_back();
        last.map_or(BatchIndex(0), |(&(last, _), _)| last)
    }

    /// Sorts before every segment that ends at a batch.
    fn key(last: BatchIndex) -> (BatchIndex, Span) {
        (last, Span { first: BatchIndex(0), last })
    }

    /// An intact copy of a piece, unless every replica has collected it by now.
    pub fn piece(&self, id: PieceId) -> Result<Option<Bytes>, ExportError> {
        let read = |&(node, _): &(NodeId, _)| self.file(node, &id.name()).transpose();
        let reads = self.inventories.iter().filter_map(read);
        first_copy(reads.filter(|read| !read.as_ref().is_ok_and(|file| !id.names(file))))
    }

    /// The batches of which some replica has a checkpoint.
    pub fn checkpoints(&self) -> BTreeSet<BatchIndex> {
        let landmarks = self.inventories.iter().flat_map(|(_, inventory)| &inventory.landmarks);
        let newest = self.inventories.iter().flat_map(|(_, inventory)| &inventory.manifest);
        landmarks.copied().chain(newest.map(|manifest| manifest.checkpoint.batch)).collect()
    }

    /// Each replica's manifest of a checkpoint. They need not be made of the same pieces.
    pub fn manifests(
        &self,
        batch: BatchIndex,
    ) -> impl Iterator<Item = Result<Manifest, ExportError>> {
        let manifest = move |(node, inventory): &(NodeId, Inventory)| {
            let manifest = match inventory.landmarks.binary_search(&batch) {
                Ok(_) => (self.file(*node, &landmark::name(batch))?)
                    .and_then(|file| Manifest::decode(self.kernel, &file).ok()),
                Err(_) => inventory.manifest.clone(),
            };
            match manifest.filter(|it| it.checkpoint.batch == batch) {
                Some(it) if it.summary.digest == self.digest(batch)? => Ok(Some(it)),
                _ => Ok(None),
            }
        };
        self.inventories.iter().map(manifest).filter_map(Result::transpose)
    }

    /// The digest of the history up to a batch. It stands for all before it.
    pub fn digest(&self, batch: BatchIndex) -> Result<Hash, ExportError> {
        if batch == BatchIndex(0) {
            return Ok(Summary::default().digest);
        }
        let noted = || self.digests().get(&batch).copied();
        if let Some(digest) = noted() {
            return Ok(digest);
        }
        match self.segment(batch) {
            Ok(segment) => Ok(segment.summary(batch).map_err(|_| self.missing(batch))?.digest),
            // The search has passed the segment after it, which names its digest.
            Err(error) => noted().ok_or(error),
        }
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

    /// No copy of a batch was found. That shows it to be lost only if every place was searched.
    pub fn missing(&self, batch: BatchIndex) -> ExportError {
        let errors = self.inventories.iter().map(|(_, it)| it.store_error.as_ref());
        match errors.flatten().next() {
            Some(error) => self.unreadable(STORE, &format!("batch {batch}"), error),
            None => ExportError::Missing(self.kernel, batch),
        }
    }

    pub fn unreadable(&self, node: NodeId, what: &str, cause: impl ToString) -> ExportError {
        let place = if node == STORE { "the shared store".into() } else { format!("node {node}") };
        let (kernel, what, cause) = (self.kernel, what.to_owned(), cause.to_string());
        ExportError::Unreadable { kernel, what, place, cause }
    }
}

/// The first copy that was read. If there is none, the first failure, since that may have been one.
pub(crate) fn first_copy<T, E>(reads: impl Iterator<Item = Result<T, E>>) -> Result<Option<T>, E> {
    let mut failure = None;
    for read in reads {
        match read {
            Ok(copy) => return Ok(Some(copy)),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    failure.map_or(Ok(None), Err)
}

/// Drops what follows the first missing batch after `known`, and returns that batch, unless nothing new would be left.
/// A gap before a checkpoint does not count, since a restore begins there.
fn end_before_gap(
    kernel: KernelId,
    inventory: &mut Inventory,
    known: BatchIndex,
) -> Option<BatchIndex> {
    let tail =
        inventory.tail.as_ref().and_then(|file| Some(Segment::decode(kernel, file).ok()?.span()));
    let spans: BTreeSet<_> = inventory.spans.iter().copied().chain(tail).collect();
    let is_landmark = |batch| inventory.landmarks.binary_search(&BatchIndex(batch)).is_ok();
    let is_restorable = |span: &&Span| is_landmark(span.first.0 - 1) || is_landmark(span.last.0);
    let restorable = spans.iter().rfind(is_restorable).map(|span| span.first);
    let mut end = BatchIndex(0);
    for span in spans {
        if span.first > end.max(known).next() && Some(span.first) > restorable {
            if end < known {
                return None;
            }
            inventory.spans.retain(|it| it.last <= end);
            inventory.tail.take_if(|_| tail.is_some_and(|it| it.last > end));
            return Some(end.next());
        }
        end = end.max(span.last);
    }
    None
}
