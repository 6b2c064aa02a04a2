//! Writes an export: surveys the replicas, cuts their histories consistently, has them sign the cut,
//! and copies whatever the destination does not hold yet.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_storage::checkpoint::{Manifest, PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Store, StoreError, Summary, envelope};
use rayon::prelude::*;
use serde::Serialize;

use crate::index::{INDEX, Index, Listing, Text};
use crate::shortfall::shortfalls;
use crate::source::{Source, first_copy};
use crate::{End, IndexError, Origin, Progress, SnapshotCut, cut};

/// What an export holds.
#[derive(Debug, Clone, Serialize)]
pub struct Exported {
    /// Where each kernel's history ends.
    pub kernels: Vec<End>,
    /// The kernels whose end no majority has signed.
    pub unsigned: Vec<KernelId>,
    /// Why it lacks history that it should have, if it does. It is then sound as far as it goes, but has failed.
    pub short: Vec<String>,
    /// The checkpoints that are left out because no intact copy exists. They only make replays quicker.
    pub incomplete_checkpoints: Vec<String>,
    /// How many files there are.
    pub files: u64,
    /// How many bytes were written. Files that an earlier export left are not written again.
    pub bytes: u64,
}

/// Why an export failed. If it was adding to an earlier one, that is still whole.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// None of a kernel's replicas answered.
    #[error("no replica of kernel {0} answers: {1}")]
    Unreachable(KernelId, String),
    /// None that answered has a batch.
    #[error("no reachable replica of kernel {0} has an intact copy of batch {1}")]
    Missing(KernelId, BatchIndex),
    /// A read failed, and no other copy was found.
    #[error("cannot read {what} of kernel {kernel} from {place}: {cause}")]
    Unreadable {
        /// Whose history it is.
        kernel: KernelId,
        /// The file or the batch.
        what: String,
        /// The node, or the shared store.
        place: String,
        /// The read's error.
        cause: String,
    },
    /// They have segments, but nothing that shows which of those are history.
    #[error(
        "no reachable replica of kernel {0} has a readable checkpoint or a running kernel, \
         so its segments may have been given up; export again once one has loaded"
    )]
    Unconfirmed(KernelId),
    /// They contradict each other, and no more of them say one thing than another.
    #[error(
        "the reachable replicas of kernel {0} differ on its history at batch {1}, and none has a \
         majority; export again once more of them answer"
    )]
    Disputed(KernelId, BatchIndex),
    /// The destination holds an export that this one does not continue.
    #[error("the destination holds a history that kernel {0}'s does not continue; choose another")]
    Occupied(KernelId),
    /// The snapshot at which it was to end is not in the history.
    #[error("{0}")]
    NoSnapshot(String),
    /// The destination holds an index that cannot be read.
    #[error("the destination holds something else: {0}")]
    Index(IndexError),
    /// The destination failed.
    #[error("cannot write the export: {0}")]
    Store(#[from] StoreError),
}

type Result<T> = std::result::Result<T, ExportError>;

/// A file's name in its kernel's folder, and its hash.
type Entry = (String, Text<Hash>);

/// Exports every kernel's history up to now. If the store holds an earlier export of it, adds to that.
pub fn export(origin: &dyn Origin, store: &dyn Store, progress: &Progress) -> Result<Exported> {
    export_until(origin, store, None, progress)
}

/// The same, but only up to a snapshot if one is given.
pub fn export_until(
    origin: &dyn Origin,
    store: &dyn Store,
    snapshot: Option<&SnapshotCut>,
    progress: &Progress,
) -> Result<Exported> {
    let earlier = match Index::read(store) {
        Ok(index) => index.kernels,
        Err(IndexError::Absent) => Vec::new(),
        Err(IndexError::Store(error)) => return Err(error.into()),
        Err(error) => return Err(ExportError::Index(error)),
    };
    let kernels = origin.kernels().max(1);
    // Clearing up in a store that nodes write to would delete what only it holds.
    let is_shared = crank_storage::SharedStore::is_in(store)?;
    if is_shared || (!earlier.is_empty() && earlier.len() != kernels as usize) {
        return Err(ExportError::Occupied(KernelId(0)));
    }
    let known = |id: u32| earlier.get(id as usize).map_or(BatchIndex(0), |listing| listing.batch);
    let sources =
        (0..kernels).into_par_iter().map(|id| Source::survey(origin, KernelId(id), known(id)));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let cut = snapshot.map_or_else(|| cut::consistent(&sources), |it| cut::at(it, &sources))?;
    let short = match snapshot {
        Some(_) => Vec::new(),
        None => shortfalls(&sources, &cut, origin.lag_max_ms())?,
    };
    // Nothing is written until every kernel is known to continue what is there.
    (&sources, &cut, &earlier).into_par_iter().try_for_each(|(source, end, earlier)| {
        let continues =
            earlier.batch <= end.batch && source.digest(earlier.batch)? == earlier.digest.0;
        if continues { Ok(()) } else { Err(ExportError::Occupied(source.kernel)) }
    })?;

    let mut index = endorsed(&sources, &cut);
    progress.expect(cut.iter().map(|end| end.batch.0).sum());
    let bytes = AtomicU64::new(0);
    let incomplete = (&sources, &mut index.kernels).into_par_iter().map(|(source, listing)| {
        let earlier = earlier.get(source.kernel.0 as usize);
        let folder = listing.path("");
        let present = store.list(&listing.folder())?;
        let present = present.iter().filter_map(|path| path.strip_prefix(&folder)).collect();
        Part { source, store, folder: &folder, earlier, present, bytes: &bytes }
            .write(listing, progress)
    });
    let incomplete_checkpoints = incomplete.collect::<Result<Vec<_>>>()?.concat();
    store.put(INDEX, envelope::wrap_json(&index))?;
    index.kernels.par_iter().try_for_each(|listing| remove_unlisted(store, listing))?;

    let is_unsigned = |(listing, end): &(&Listing, &Summary)| !listing.is_signed_by(&end.members);
    let unsigned = index.kernels.iter().zip(&cut).filter(is_unsigned);
    Ok(Exported {
        kernels: index.kernels.iter().map(Listing::end).collect(),
        unsigned: unsigned.map(|(listing, _)| listing.kernel).collect(),
        short,
        incomplete_checkpoints,
        files: index.kernels.iter().map(|listing| listing.files.len() as u64).sum(),
        bytes: bytes.into_inner(),
    })
}

/// An index of no files yet, with the signatures of all replicas that will sign its ends.
fn endorsed(sources: &[Source<'_>], cut: &[Summary]) -> Index {
    let listing = |(source, end): (&Source<'_>, &Summary)| Listing::new(source.kernel, end);
    let mut index = Index {
        format: envelope::VERSION,
        settings: sources[0].settings().clone(),
        cut: Text::default(),
        kernels: sources.iter().zip(cut).map(listing).collect(),
        control: None,
    };
    let hash = index.hash_of_cut();
    index.cut = Text(hash);
    (sources, cut, &mut index.kernels).into_par_iter().for_each(|(source, end, listing)| {
        listing.endorsements = source.endorsements(end, hash);
    });
    index
}

/// Clears away the last segment of an earlier export, and nothing that is not ours.
pub(crate) fn remove_unlisted(store: &dyn Store, listing: &Listing) -> Result<()> {
    let prefix = listing.path("");
    for path in store.list(&listing.folder())? {
        let name = path.strip_prefix(&prefix).unwrap_or_default();
        let is_ours = Span::parse(name).is_some()
            || PieceId::parse(name).is_some()
            || landmark::parse(name).is_some();
        if is_ours && !listing.files.contains_key(name) {
            store.delete(&path)?;
        }
    }
    Ok(())
}

/// One kernel's part of the export, being written.
struct Part<'a> {
    source: &'a Source<'a>,
    store: &'a dyn Store,
    folder: &'a str,
    earlier: Option<&'a Listing>,
    present: BTreeSet<&'a str>,
    bytes: &'a AtomicU64,
}

impl Part<'_> {
    /// Returns the paths of the checkpoints that it has left out.
    fn write(&self, listing: &mut Listing, progress: &Progress) -> Result<Vec<String>> {
        let end = listing.batch;
        // The replicas need not have what an earlier export does, but for its last segment.
        let mut old: Vec<_> = self.earlier.iter().flat_map(|earlier| earlier.spans()).collect();
        old.pop();
        let after = old.last().map_or(BatchIndex(0), |span| span.last);
        let new = self.segments(after, end).par_bridge().map(|segment| {
            let segment = segment?;
            let name = segment.span().name();
            let entry = self.reuse(&name).map_or_else(|| self.put(name, segment.encode()), Ok);
            Ok((segment.span(), entry?))
        });
        let old = old.into_par_iter().map(|span| Ok((span, self.old_segment(span)?)));
        let count = |(span, entry): (Span, Entry)| {
            progress.advance(span.last.0 + 1 - span.first.0);
            entry
        };
        listing.files = new.chain(old).map(|it: Result<_>| it.map(count)).collect::<Result<_>>()?;
        if end > BatchIndex(0) {
            let hash = self.source.segment(end)?.hash(end).ok().flatten();
            listing.hash = Text(hash.ok_or(self.source.missing(end))?);
        }

        let earlier = self.earlier.iter().flat_map(|earlier| earlier.files.keys());
        let pieces: Vec<_> = earlier.filter(|name| PieceId::parse(name).is_some()).collect();
        listing.files.extend(pieces.iter().filter_map(|name| self.reuse(name)));
        let has_pieces = pieces.iter().all(|name| self.present.contains(name.as_str()));
        let known = self.earlier.iter().flat_map(|earlier| earlier.checkpoints());
        let known: BTreeSet<_> = known.chain(self.source.checkpoints()).collect();
        let ends: Vec<_> = listing.spans().map(|span| span.last).collect();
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
        Ok(incomplete)
    }

    /// The segments between two batches, last first, since each names the digest of the one before it.
    fn segments(
        &self,
        after: BatchIndex,
        end: BatchIndex,
    ) -> impl Iterator<Item = Result<Segment>> + Send {
        let ending_at = move |last: BatchIndex| {
            (last > after).then(|| {
                let segment = self.source.segment(last)?;
                let first = segment.span().first.max(after.next());
                segment.part(Span { first, last }).map_err(|_| self.source.missing(first))
            })
        };
        std::iter::successors(ending_at(end), move |later| {
            ending_at(later.as_ref().ok()?.before().batch)
        })
    }

    fn old_segment(&self, span: Span) -> Result<Entry> {
        self.reuse(&span.name()).map(Ok).unwrap_or_else(|| {
            let segment = self.source.segment(span.last)?.part(span);
            self.put(span.name(), segment.map_err(|_| self.source.missing(span.first))?.encode())
        })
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

    /// A file that an earlier export left. It is not read again: that is for a replay to do.
    fn reuse(&self, name: &str) -> Option<Entry> {
        let hash = self.earlier?.files.get(name).filter(|_| self.present.contains(name))?;
        Some((name.to_owned(), *hash))
    }

    fn put(&self, name: String, file: Bytes) -> Result<Entry> {
        self.bytes.fetch_add(file.len() as u64, Relaxed);
        let hash = Text(Hash::of(&file));
        self.store.put(&format!("{}{name}", self.folder), file)?;
        Ok((name, hash))
    }
}
