//! Copies one kernel's files into an export, but for those that an earlier export has left intact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash};
use crank_storage::Store;
use crank_storage::checkpoint::{Manifest, PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use rayon::prelude::*;

use super::{ExportError, Result};
use crate::Progress;
use crate::index::{Listing, Text};
use crate::source::{Source, first_copy};

/// A file's name in its kernel's folder, and its hash.
type Entry = (String, Text<Hash>);

/// The files of an earlier export that are still as it wrote them.
pub fn intact_files<'a>(store: &dyn Store, listing: &'a Listing) -> Result<BTreeSet<&'a str>> {
    let check = |(name, hash): (&'a String, &Text<Hash>)| {
        let file = store.get(&listing.path(name))?;
        Ok(file.is_some_and(|file| Hash::of(&file) == hash.0).then_some(name.as_str()))
    };
    listing.files.par_iter().map(check).filter_map(Result::transpose).collect()
}

/// Some batches of a kernel, and where the export has them from.
enum Stretch {
    Earlier(Span),
    New(Box<Segment>),
    Lost(Span),
}

impl Stretch {
    fn span(&self) -> Span {
        match self {
            Self::Earlier(span) | Self::Lost(span) => *span,
            Self::New(segment) => segment.span(),
        }
    }
}

/// One kernel's part of the export, being written.
pub struct Part<'a> {
    pub source: &'a Source<'a>,
    pub store: &'a dyn Store,
    pub folder: &'a str,
    pub earlier: Option<&'a Listing>,
    pub intact: BTreeSet<&'a str>,
    pub bytes: &'a AtomicU64,
}

impl Part<'_> {
    /// Returns the paths of the checkpoints that it has left out.
    pub fn write(&self, listing: &mut Listing, progress: &Progress) -> Result<Vec<String>> {
        let end = listing.batch;
        let entries = self.stretches(end).par_bridge().map(|stretch| {
            let stretch = stretch?;
            let (span, name) = (stretch.span(), stretch.span().name());
            progress.advance(span.last.0 + 1 - span.first.0);
            match (stretch, self.reuse(&name)) {
                (Stretch::New(segment), None) => self.put(name, segment.encode()).map(Some),
                (_, entry) => Ok(entry),
            }
        });
        listing.files = entries.filter_map(Result::transpose).collect::<Result<_>>()?;
        if end > BatchIndex(0) {
            let hash = self.source.segment(end)?.hash(end).ok().flatten();
            listing.hash = Text(hash.ok_or(self.source.missing(end))?);
        }

        let earlier = self.earlier.iter().flat_map(|earlier| earlier.files.keys());
        let pieces: Vec<_> = earlier.filter(|name| PieceId::parse(name).is_some()).collect();
        listing.files.extend(pieces.iter().filter_map(|name| self.reuse(name)));
        let has_pieces = pieces.iter().all(|name| self.intact.contains(name.as_str()));
        let known = self.earlier.iter().flat_map(|earlier| earlier.checkpoints());
        let known: BTreeSet<_> = known.chain(self.source.checkpoints()).collect();
        let ends = BTreeSet::from_iter(listing.spans().chain(listing.gaps()).map(|span| span.last));
        let mut incomplete = Vec::new();
        for batch in ends.into_iter().filter(|batch| known.contains(batch)) {
            match self.reuse(&landmark::name(batch)).filter(|_| has_pieces) {
                Some(entry) => listing.files.extend([entry]),
                None => match self.checkpoint(batch, listing)? {
                    Some(entries) => listing.files.extend(entries),
                    None => incomplete.push(listing.path(&landmark::name(batch))),
                },
            }
        }
        match listing.gaps().pop() {
            Some(gap) if listing.checkpoints().all(|batch| batch < gap.last) => {
                Err(self.source.missing(self.source.archived_before(gap.last).next()))
            }
            gap => {
                listing.has_gaps = gap.is_some();
                Ok(incomplete)
            }
        }
    }

    /// The history up to a batch, last first, since each segment names the digest of the one before it.
    fn stretches(&self, end: BatchIndex) -> impl Iterator<Item = Result<Stretch>> + Send {
        let spans = self.intact.iter().filter_map(|name| Span::parse(name));
        let kept: BTreeMap<_, _> = spans.map(|span| (span.last, span)).collect();
        let ending_at = move |last: u64| (last > 0).then(|| self.stretch(BatchIndex(last), &kept));
        std::iter::successors(ending_at(end.0), move |later| {
            ending_at(later.as_ref().ok()?.span().first.0 - 1)
        })
    }

    /// `kept` has the earlier export's segments, by their last batches.
    fn stretch(&self, last: BatchIndex, kept: &BTreeMap<BatchIndex, Span>) -> Result<Stretch> {
        if let Some(&span) = kept.get(&last) {
            return Ok(Stretch::Earlier(span));
        }
        let kept_ends = || kept.range(..last).rev().map(|(&end, _)| end);
        match self.source.segment(last) {
            Ok(segment) => {
                // The earlier export's last segment was cut short, and is replaced by the whole.
                let is_final = |&end: &BatchIndex| self.earlier.is_some_and(|it| it.batch == end);
                let after = kept_ends().find(|end| !is_final(end)).unwrap_or_default();
                let first = segment.span().first.max(after.next());
                let part = segment.part(Span { first, last });
                Ok(Stretch::New(Box::new(part.map_err(|_| self.source.missing(first))?)))
            }
            Err(ExportError::Missing(..)) => {
                let after = kept_ends().next().unwrap_or_default();
                let first = after.max(self.source.archived_before(last)).next();
                Ok(Stretch::Lost(Span { first, last }))
            }
            Err(error) => Err(error),
        }
    }

    /// Copies the first replica's checkpoint whose pieces all exist, and returns the files that it has added.
    fn checkpoint(&self, batch: BatchIndex, listing: &Listing) -> Result<Option<Vec<Entry>>> {
        let copy_piece =
            |id: PieceId| self.source.piece(id)?.map(|file| self.put(id.name(), file)).transpose();
        let copy = |manifest: Result<Manifest>| {
            let manifest = manifest?;
            let wanted = manifest.pieces().filter(|id| !listing.files.contains_key(&id.name()));
            let pieces = wanted.collect::<Vec<_>>().into_par_iter().map(copy_piece);
            let Some(mut entries) = pieces.collect::<Result<Option<Vec<_>>>>()? else {
                return Ok(None);
            };
            entries.push(self.put(landmark::name(batch), manifest.encode())?);
            Ok(Some(entries))
        };
        first_copy(self.source.manifests(batch).map(copy).filter_map(Result::transpose))
    }

    /// A file that an earlier export left.
    fn reuse(&self, name: &str) -> Option<Entry> {
        let hash = self.earlier?.files.get(name).filter(|_| self.intact.contains(name))?;
        Some((name.to_owned(), *hash))
    }

    fn put(&self, name: String, file: Bytes) -> Result<Entry> {
        self.bytes.fetch_add(file.len() as u64, Relaxed);
        let hash = Text(Hash::of(&file));
        self.store.put(&format!("{}{name}", self.folder), file)?;
        Ok((name, hash))
    }
}
