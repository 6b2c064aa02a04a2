//! One kernel of a running cluster of the earlier format, as its replicas describe it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId, Settings};
use crank_node::NodeId;
use crank_storage::checkpoint::{PieceId, landmark};
use crank_storage::format7::{self, Segment};
use crank_storage::segment::Span;
use crank_storage::{Earlier, Store, Summary};

use crate::source::first_copy;
use crate::{ExportError, Origin};

/// A kernel's newest checkpoint on which a majority has agreed, and the history that leads to it.
pub struct OldKernel<'a> {
    id: KernelId,
    settings: Settings,
    checkpoint: Summary,
    end: BatchIndex,
    places: Vec<Place<'a>>,
}

/// The files of a checkpoint.
pub(super) struct OldCheckpoint {
    pub manifest: Bytes,
    pub pieces: BTreeMap<PieceId, Bytes>,
}

/// A replica or a shared store, and the names of what it has.
struct Place<'a> {
    holder: Holder<'a>,
    /// By their last batch.
    spans: Vec<Span>,
    landmarks: BTreeSet<BatchIndex>,
}

#[derive(Clone, Copy)]
enum Holder<'a> {
    Node(&'a dyn Origin, NodeId),
    Store(&'a dyn Store),
}

type Result<T> = std::result::Result<T, ExportError>;

impl<'a> OldKernel<'a> {
    /// Asks every replica that answers. Each must know that it has every batch from which a client had an answer.
    pub fn survey(origin: &'a dyn Origin, id: KernelId) -> Result<Self> {
        let (mut settings, mut places) = (None, Vec::new());
        let (mut checkpoint, mut end) = (Summary::default(), BatchIndex(0));
        for node in origin.replicas(id) {
            let failed = |why: String| ExportError::Unreachable(id, format!("node {node}: {why}"));
            let bytes = origin.inventory(node, id).map_err(|it| failed(it.to_string()))?;
            let inventory = format7::read_inventory(&bytes).map_err(|it| failed(it.0))?;
            if inventory.may_be_behind {
                return Err(failed("it hears no leader".into()));
            }
            let kept =
                inventory.manifest.map(|it| format7::converted(&it.summary)).unwrap_or_default();
            let tail = inventory.tail.as_deref().map(|file| Segment::decode(id, file));
            let tail = tail.transpose().map_err(|it| failed(it.0))?;
            end = end.max(kept.batch).max(tail.map(|it| it.span().last).unwrap_or_default());
            checkpoint = std::cmp::max_by_key(checkpoint, kept, Summary::moment);
            let spans = [inventory.spans, inventory.spares].concat();
            places.push(Place::new(Holder::Node(origin, node), spans, inventory.landmarks));
            settings = Some(inventory.settings);
        }
        let settings = settings.ok_or(ExportError::Unreachable(id, "it has none".into()))?;
        Ok(Self { id, settings, checkpoint, end, places })
    }

    /// Also looks in the cluster's shared store, for what the replicas have pruned.
    pub fn add_store(&mut self, store: &'a dyn Store) -> Result<()> {
        let folder = format!("kernels/{}", self.id);
        let paths = store.list(&folder);
        let paths = paths.map_err(|it| self.unreadable(Holder::Store(store), &folder, it))?;
        let names = || paths.iter().filter_map(|path| path.get(folder.len() + 1..));
        let spans = names().filter_map(Span::parse).collect();
        let landmarks = names().filter_map(landmark::parse).collect();
        self.places.push(Place::new(Holder::Store(store), spans, landmarks));
        Ok(())
    }

    /// Which kernel it is.
    pub fn id(&self) -> KernelId {
        self.id
    }

    /// Of the history up to its checkpoint.
    pub fn checkpoint(&self) -> &Summary {
        &self.checkpoint
    }

    /// Its last batch.
    pub fn end(&self) -> BatchIndex {
        self.end
    }

    pub(super) fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Its segments up to the checkpoint, last first, since each names the digest of the one before it.
    pub(super) fn history(&self) -> impl Iterator<Item = Result<Earlier>> {
        let mut after = self.checkpoint.clone();
        std::iter::from_fn(move || {
            // An error leaves the summary of no batches, which ends the history.
            let end = Some(std::mem::take(&mut after)).filter(|it| it.batch > BatchIndex(0))?;
            Some(self.segment(&end).map(|(segment, before)| {
                after = before;
                let (manifest, pieces, seam, index) = Default::default();
                Earlier {
                    segment,
                    after: end,
                    manifest,
                    pieces,
                    seam,
                    index,
                    index_digest: Default::default(),
                }
            }))
        })
    }

    /// The file of the segment that ends so, and the summary before it.
    fn segment(&self, end: &Summary) -> Result<(Bytes, Summary)> {
        let copies = self.places.iter().flat_map(|place| {
            place.ending_at(end.batch).map(|span| self.file(place.holder, &span.name()))
        });
        let if_sound = |file: Bytes| {
            let segment = Segment::decode(self.id, &file).ok()?;
            let joins = (segment.span().last, segment.digest()) == (end.batch, end.digest);
            let before = segment.before();
            (joins && segment.batches().is_ok()).then_some((file, before))
        };
        first_copy(copies.filter_map(|read| read.map(|it| it.and_then(if_sound)).transpose()))?
            .ok_or(ExportError::Missing(self.id, end.batch))
    }

    /// The checkpoint at the end of a segment, if anyone has a whole one. Pieces that are `known` are left out.
    pub(super) fn checkpoint_at(
        &self,
        end: &Summary,
        known: &BTreeSet<PieceId>,
    ) -> Result<Option<OldCheckpoint>> {
        let read = |place: &Place<'_>| {
            let file = self.file(place.holder, &landmark::name(end.batch))?.unwrap_or_default();
            let manifest = format7::read_manifest(self.id, &file).ok();
            let Some(manifest) = manifest.filter(|it| format7::converted(&it.summary) == *end)
            else {
                return Ok(None);
            };
            let ids: BTreeSet<_> = manifest.pieces().filter(|id| !known.contains(id)).collect();
            let piece = |id| Ok(self.piece(id)?.map(|file| (id, file)));
            let pieces = ids.into_iter().map(piece).collect::<Result<Option<_>>>()?;
            Ok(pieces.map(|pieces| OldCheckpoint { manifest: file, pieces }))
        };
        let holders = self.places.iter().filter(|place| place.landmarks.contains(&end.batch));
        first_copy(holders.map(read).filter_map(Result::transpose))
    }

    fn piece(&self, id: PieceId) -> Result<Option<Bytes>> {
        let read = |it: &Place<'_>| Ok(self.file(it.holder, &id.name())?.filter(|it| id.names(it)));
        first_copy(self.places.iter().map(read).filter_map(Result::transpose))
    }

    fn file(&self, holder: Holder<'_>, name: &str) -> Result<Option<Bytes>> {
        let read = match holder {
            Holder::Store(store) => {
                store.get(&format!("kernels/{}/{name}", self.id)).map_err(io::Error::other)
            }
            Holder::Node(origin, node) => match origin.file(node, self.id, name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                read => read.map(Some),
            },
        };
        read.map_err(|error| self.unreadable(holder, name, error))
    }

    fn unreadable(&self, holder: Holder<'_>, what: &str, cause: impl ToString) -> ExportError {
        let place = match holder {
            Holder::Node(_, node) => format!("node {node}"),
            Holder::Store(_) => "the old shared store".into(),
        };
        let (kernel, what, cause) = (self.id, what.to_owned(), cause.to_string());
        ExportError::Unreadable { kernel, what, place, cause }
    }
}

impl<'a> Place<'a> {
    fn new(holder: Holder<'a>, mut spans: Vec<Span>, landmarks: Vec<BatchIndex>) -> Self {
        spans.sort_by_key(|span| span.last);
        Self { holder, spans, landmarks: landmarks.into_iter().collect() }
    }

    fn ending_at(&self, last: BatchIndex) -> impl Iterator<Item = &Span> {
        let later = &self.spans[self.spans.partition_point(|span| span.last < last)..];
        later.iter().take_while(move |span| span.last == last)
    }
}
