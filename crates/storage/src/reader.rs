//! Looking into an archive from another thread, while it works.
//!
//! This needs no lock, because files appear whole and segments never change. What has been pruned is
//! read from the shared store, but only as far as that is known to hold this history: beyond, it may hold
//! a past that was given up. A piece may be gone by the time that it is asked for.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Command, Hash, Input, KernelId, Settings, Time};
use crank_node::archive::Recorded;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{MANIFEST, Manifest, PieceId, landmark};
use crate::envelope::{self, Kind};
use crate::segment::{self, Segment, Span};
use crate::stored::Stored;
use crate::{Damage, Statement, Store, StoreError, Summary, evidence};

const KIND: Kind = *b"CWIN";

/// Reads one kernel's archive.
#[derive(Clone)]
pub struct Reader {
    kernel: KernelId,
    settings: Settings,
    store: Arc<dyn Store>,
    shared: Option<Arc<dyn Store>>,
}

/// All that one replica can give to an export.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inventory {
    /// What its kernel was born with.
    pub settings: Settings,
    /// Its newest kept checkpoint.
    pub manifest: Option<Manifest>,
    /// The segments that it knows to be history, in order. There may be gaps.
    pub spans: Vec<Span>,
    /// Its other segments. They may be the last copies of history, or of a past that was given up.
    pub spares: Vec<Span>,
    /// The checkpoints that it keeps for good, in order.
    pub landmarks: Vec<BatchIndex>,
    /// The file of a segment that is not in the archive: the batches since that checkpoint.
    pub tail: Option<Bytes>,
    /// Whether some of the tail is damaged or missing, so that there may have been later batches.
    pub has_lost_tail: bool,
    /// Whether its replica could not make sure that it has every batch from which anyone had an answer.
    pub may_be_behind: bool,
    /// Why the shared store could not be listed, if it could not. What was pruned is then left out.
    pub store_error: Option<String>,
}

/// Why something could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file is damaged.
    #[error("{0} is damaged: {1}")]
    Damaged(String, Damage),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Reader {
    /// A reader of the store that a kernel's archive writes.
    pub fn new(kernel: KernelId, settings: Settings, store: Arc<dyn Store>) -> Self {
        Self { kernel, settings, store, shared: None }
    }

    /// Has it look in the kernel's folder of the shared store for whatever is not here.
    pub fn sharing(self, shared: Arc<dyn Store>) -> Self {
        Self { shared: Some(shared), ..self }
    }

    /// A batch's chain hash, if the history holds it.
    pub fn hash(&self, batch: BatchIndex) -> Result<Option<Hash>, ReadError> {
        let kept = self.manifest()?.map_or(BatchIndex(0), |manifest| manifest.checkpoint.batch);
        let Some(segment) = self.holding(batch, kept)? else { return Ok(None) };
        segment.hash(batch).map_err(|damage| ReadError::Damaged(segment.span().name(), damage))
    }

    /// That of the history up to the kept checkpoint, unless the manifest is missing or damaged.
    pub fn summary(&self) -> Option<Summary> {
        Some(self.manifest().ok()??.summary)
    }

    /// An encoded [`Inventory`]. Take the node's tail first: then the history reaches at least to its start.
    pub fn inventory(&self, tail: Vec<Recorded>) -> Result<Bytes, ReadError> {
        Ok(self.take_stock(tail)?.encode())
    }

    /// The same, not yet encoded.
    pub fn take_stock(&self, tail: Vec<Recorded>) -> Result<Inventory, ReadError> {
        let (tail, manifest) = (self.tail(&tail)?.map(|tail| tail.encode()), self.manifest()?);
        let kept = manifest.as_ref().map_or(BatchIndex(0), |manifest| manifest.checkpoint.batch);
        let (mut spares, mut spans) = self.spans(kept)?;
        let mut landmarks = landmark::list(&*self.store)?;
        landmarks.retain(|&batch| batch <= kept);
        // In an outage, what is here may still do: an export that adds to another needs nothing old.
        let list = |shared| Ok::<_, StoreError>((self::spans(shared)?, landmark::list(shared)?));
        let listed = self.shared.as_deref().map(list).transpose();
        let store_error = listed.as_ref().err().map(ToString::to_string);
        if let Ok(Some((theirs, their_landmarks))) = listed {
            let stored = self.stored()?;
            let ours = |theirs: &Span| {
                let next = spans.get(spans.partition_point(|it| it.last < theirs.first));
                next.is_some_and(|it| it.first <= theirs.last)
            };
            let pruned: Vec<_> =
                theirs.into_iter().filter(|it| stored.holds(it.last) && !ours(it)).collect();
            if manifest.is_some() { &mut spans } else { &mut spares }.extend(pruned);
            spans.sort();
            landmarks.extend(their_landmarks.into_iter().filter(|&it| stored.holds(it)));
            landmarks.sort();
            landmarks.dedup();
        }
        let settings = self.settings.clone();
        Ok(Inventory {
            settings,
            manifest,
            spans,
            spares,
            landmarks,
            tail,
            has_lost_tail: false,
            may_be_behind: false,
            store_error,
        })
    }

    /// An intact segment, landmark or piece, or the evidence of a divergence. The name may come from anyone.
    pub fn file(&self, name: &str) -> Result<Option<Bytes>, ReadError> {
        if let Some(id) = PieceId::parse(name) {
            // A piece is named by its hash, so it is the same in any history.
            self.find(&[name, &landmark::piece(id)], BatchIndex(0), |file| id.names(file))
        } else if let Some(span) = Span::parse(name) {
            self.segment_file(span)
        } else if let Some(batch) = landmark::parse(name) {
            self.find(&[name], batch, |file| Manifest::decode(self.kernel, file).is_ok())
        } else if name == evidence::FILE {
            Ok(self.store.get(name)?)
        } else {
            Ok(None)
        }
    }

    /// What this replica can say of an export that ends at a batch, if it has come that far. It must
    /// hold every batch from which anyone had an answer by `now`.
    pub fn cut_statement(
        &self,
        tail: Vec<Recorded>,
        (batch, cut): (BatchIndex, Hash),
        now: Time,
    ) -> Result<Option<Statement>, ReadError> {
        let (tail, manifest) = (self.tail(&tail)?, self.manifest()?);
        let kept = manifest.map(|manifest| manifest.summary).unwrap_or_default();
        let holding = |batch| match tail.as_ref().filter(|tail| tail.span().contains(batch)) {
            Some(tail) => Ok(Some(tail.clone())),
            None => self.holding(batch, kept.batch),
        };
        let damaged = |segment: &Segment, damage| ReadError::Damaged(segment.span().name(), damage);
        let digest = match holding(batch)? {
            Some(segment) => segment.summary(batch).map_err(|it| damaged(&segment, it))?.digest,
            None if batch == kept.batch => kept.digest,
            None if batch == BatchIndex(0) => Summary::default().digest,
            None => return Ok(None),
        };

        // Otherwise anyone who may read the history could have an old end of it signed as the latest.
        // A restored kernel's first batches are passed over, since they only repeat the time of the one before.
        let (mut next, mut as_of, mut repeated) = (batch.next(), None, Time(0));
        while as_of.is_none()
            && let Some(segment) = holding(next)?
        {
            let batches = segment.batches().map_err(|damage| damaged(&segment, damage))?;
            let later = batches.iter().filter(|it| it.index >= next);
            as_of = later.flat_map(|it| Batch::decode(&it.batch)).find_map(|it| {
                if it.inputs.iter().any(|it| matches!(it, Input::Command(Command::Restored { .. })))
                {
                    repeated = it.time;
                }
                (it.time > repeated).then_some(it.time)
            });
            next = segment.span().last.next();
        }
        let end = tail.map_or(kept.batch, |tail| tail.span().last);
        let as_of = as_of.or((next > end).then_some(now));
        let (kernel, settings) = (self.kernel, Statement::hash_of_settings(&self.settings));
        Ok(as_of.map(|as_of| Statement::Cut { kernel, digest, settings, cut, as_of }))
    }

    /// Its kernel, and a reader of this disk alone.
    pub(crate) fn unshared(&self) -> (KernelId, Self) {
        (self.kernel, Self { shared: None, ..self.clone() })
    }

    /// The segments on this disk: those that may be of a past that was given up, and those that are history.
    ///
    /// The latter lead to the kept checkpoint without a gap, and the archive has seen that they join it.
    pub(crate) fn spans(&self, kept: BatchIndex) -> Result<(Vec<Span>, Vec<Span>), StoreError> {
        let mut next = kept.next();
        let is_spare = |span: &Span| {
            let joins = span.last.next() == next;
            next = if joins { span.first } else { next };
            !joins
        };
        let (mut spares, mut joined): (Vec<_>, Vec<_>) =
            spans(&*self.store)?.into_iter().rev().partition(is_spare);
        spares.reverse();
        joined.reverse();
        Ok((spares, joined))
    }

    /// What this disk says that the shared store holds.
    pub(crate) fn stored(&self) -> Result<Stored, StoreError> {
        Stored::on(&*self.store)
    }

    pub(crate) fn manifest(&self) -> Result<Option<Manifest>, StoreError> {
        Ok(self.store.get(MANIFEST)?.and_then(|file| Manifest::decode(self.kernel, &file).ok()))
    }

    /// The batches after the kept checkpoint, as a segment.
    fn tail(&self, batches: &[Recorded]) -> Result<Option<Segment>, StoreError> {
        let mut summary = self.manifest()?.map(|manifest| manifest.summary).unwrap_or_default();
        let batches = batches_after(&summary, batches)?;
        Ok(Segment::interim(self.kernel, &mut summary, batches))
    }

    pub(crate) fn segment(&self, span: Span) -> Result<Segment, ReadError> {
        let file = self.file(&span.name())?;
        Segment::decode_as(self.kernel, span, &file.unwrap_or_default())
            .map_err(|_| ReadError::Damaged(span.name(), Damage::new("there is no intact copy")))
    }

    pub(crate) fn holding(
        &self,
        batch: BatchIndex,
        kept: BatchIndex,
    ) -> Result<Option<Segment>, ReadError> {
        let holds = |span: &Span| span.contains(batch);
        let mut span = self.spans(kept)?.1.into_iter().find(holds);
        if span.is_none()
            && let Some(shared) = self.shared_with(batch)?
        {
            span = spans(shared)?.into_iter().find(holds);
        }
        span.map(|span| self.segment(span)).transpose()
    }

    /// The shared store's copy comes before one here that may be of a past that was given up.
    fn segment_file(&self, span: Span) -> Result<Option<Bytes>, ReadError> {
        let is_intact = |file: &[u8]| Segment::decode_as(self.kernel, span, file).is_ok();
        if let Some(shared) = self.shared_with(span.last)?
            && let Some(manifest) = self.manifest()?
            && self.spans(manifest.checkpoint.batch)?.0.contains(&span)
            && let Some(file) = shared.get(&span.name())?.filter(|file| is_intact(file))
        {
            return Ok(Some(file));
        }
        self.find(&[&span.name()], span.last, is_intact)
    }

    /// The shared store, if it is known to hold a batch of this history.
    fn shared_with(&self, batch: BatchIndex) -> Result<Option<&dyn Store>, StoreError> {
        let Some(shared) = self.shared.as_deref() else { return Ok(None) };
        Ok(self.stored()?.holds(batch).then_some(shared))
    }

    /// The first intact file under any of its names here, or else under the first in the shared store.
    fn find(
        &self,
        names: &[&str],
        last_batch: BatchIndex,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Bytes>, ReadError> {
        for name in names {
            if let Some(file) = self.store.get(name)?.filter(|file| is_intact(file)) {
                return Ok(Some(file));
            }
        }
        let Some(shared) = self.shared_with(last_batch)? else { return Ok(None) };
        Ok(shared.get(names[0])?.filter(|file| is_intact(file)))
    }
}

impl Inventory {
    /// That of a place which has only files, and no running replica.
    pub fn of_copy(settings: Settings, spans: Vec<Span>, landmarks: Vec<BatchIndex>) -> Self {
        Self {
            settings,
            manifest: None,
            spans,
            spares: Vec::new(),
            landmarks,
            tail: None,
            has_lost_tail: false,
            may_be_behind: false,
            store_error: None,
        }
    }

    /// What [`Reader::inventory`] gives.
    pub fn encode(&self) -> Bytes {
        envelope::wrap(KIND, self)
    }

    /// The reverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        envelope::unwrap(KIND, bytes)
    }
}

/// Those of a replica's latest batches that come after a summary, if they go on from it.
pub(crate) fn batches_after<'a>(
    summary: &Summary,
    batches: &'a [Recorded],
) -> Result<&'a [Recorded], StoreError> {
    let first = batches.iter().position(|batch| batch.index == summary.batch.next());
    let batches = first.map_or(&[][..], |first| &batches[first..]);
    if !Segment::fits(batches, segment::BYTES_MAX) {
        let reason = "the batches since the last checkpoint are too large for a segment";
        return Err(StoreError::Failed(reason.into()));
    }
    Ok(batches)
}

/// The segments in a store, going by their names.
pub(crate) fn spans(store: &dyn Store) -> Result<Vec<Span>, StoreError> {
    Ok(store.list(segment::FOLDER)?.iter().filter_map(|name| Span::parse(name)).collect())
}
