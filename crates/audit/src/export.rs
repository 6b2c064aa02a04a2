//! Writes an export.
//!
//! Each kernel is taken up to the last batch that has passed any replica's gate. The kernels are not cut
//! at one instant, so under load one may have received a message that another has not yet sent.

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_storage::checkpoint::{MANIFEST, Manifest, PieceId};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Store, StoreError, envelope};
use rayon::prelude::*;
use serde::Serialize;

use crate::index::{Hex, INDEX, Index, Listing};
use crate::source::Source;
use crate::{End, IndexError, Origin, Progress};

/// A checkpoint's pieces may be collected while they are fetched. After this many tries, it is left out.
const CHECKPOINT_TRIES: usize = 3;

/// What an export holds.
#[derive(Debug, Clone, Serialize)]
pub struct Exported {
    /// Where each kernel's history ends.
    pub kernels: Vec<End>,
    /// How many files there are.
    pub files: u64,
    /// How many bytes were written. Files that an earlier export left are not written again.
    pub bytes: u64,
}

/// Why an export failed. If it was adding to an earlier one, run it again to make that whole.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// None of a kernel's replicas answered.
    #[error("no replica of kernel {0} answers: {1}")]
    Unreachable(KernelId, String),
    /// None that answered has a batch.
    #[error("no reachable replica of kernel {0} has an intact copy of batch {1}")]
    Missing(KernelId, BatchIndex),
    /// The destination holds an export that this one does not continue.
    #[error("the destination holds a history that kernel {0}'s does not continue; choose another")]
    Occupied(KernelId),
    /// The destination holds an index that cannot be read.
    #[error("the destination holds something else: {0}")]
    Index(IndexError),
    /// The destination failed.
    #[error("cannot write the export: {0}")]
    Store(#[from] StoreError),
}

/// Exports every kernel's history up to now. If the store holds an earlier export of it, adds to that.
pub fn export(
    origin: &dyn Origin,
    store: &dyn Store,
    progress: &Progress,
) -> Result<Exported, ExportError> {
    let earlier = match Index::read(store) {
        Ok(index) => index.kernels,
        Err(IndexError::Absent) => Vec::new(),
        Err(error) => return Err(ExportError::Index(error)),
    };
    let kernels = origin.kernels().max(1);
    if !earlier.is_empty() && earlier.len() != kernels as usize {
        return Err(ExportError::Occupied(KernelId(0)));
    }
    // Nothing is written until every kernel is known to continue what is there.
    let sources = (0..kernels).into_par_iter().map(|kernel| {
        let source = Source::survey(origin, KernelId(kernel))?;
        earlier.get(kernel as usize).map_or(Ok(()), |earlier| source.continues(earlier))?;
        progress.expect(source.end().0);
        Ok(source)
    });
    let sources = sources.collect::<Result<Vec<_>, ExportError>>()?;
    let settings = sources[0].settings().clone();

    let parts = sources.into_par_iter().map(|source| {
        let earlier = earlier.get(source.kernel.0 as usize);
        let mut part = Part { store, earlier, listing: Listing::new(source.kernel), bytes: 0 };
        let source = part.checkpoint(source)?;
        part.history(&source, progress)?;
        Ok((part.listing, part.bytes))
    });
    let (kernels, bytes): (Vec<_>, Vec<_>) = parts.collect::<Result<_, ExportError>>()?;

    let index = Index { format: envelope::VERSION, settings, kernels };
    store.put(INDEX, envelope::wrap_json(&index))?;
    for listing in &index.kernels {
        remove_unlisted(store, listing)?;
    }
    let end = |listing: &Listing| End {
        kernel: listing.kernel,
        batch: listing.batch,
        hash: listing.hash.0,
    };
    Ok(Exported {
        kernels: index.kernels.iter().map(end).collect(),
        files: index.kernels.iter().map(|listing| listing.files.len() as u64).sum(),
        bytes: bytes.iter().sum(),
    })
}

/// Clears away the tail and the checkpoint of an earlier export, and nothing that is not ours.
fn remove_unlisted(store: &dyn Store, listing: &Listing) -> Result<(), StoreError> {
    let prefix = listing.path("");
    for path in store.list(&listing.folder())? {
        let name = path.strip_prefix(&prefix).unwrap_or_default();
        let is_ours =
            name == MANIFEST || Span::parse(name).is_some() || PieceId::parse(name).is_some();
        if is_ours && !listing.files.contains_key(name) {
            store.delete(&path)?;
        }
    }
    Ok(())
}

/// One kernel's part of the export, being written.
struct Part<'a> {
    store: &'a dyn Store,
    earlier: Option<&'a Listing>,
    listing: Listing,
    bytes: u64,
}

impl Part<'_> {
    /// Returns the source that the checkpoint came from, which is sure to reach it.
    fn checkpoint<'a>(&mut self, mut source: Source<'a>) -> Result<Source<'a>, ExportError> {
        for _ in 0..CHECKPOINT_TRIES {
            let Some(manifest) = source.manifest() else { break };
            if self.pieces(&source, manifest)? {
                self.put(MANIFEST, manifest.encode())?;
                self.listing.checkpoint = Some(manifest.checkpoint.batch);
                break;
            }
            self.listing.files.clear();
            source = source.refresh()?;
        }
        Ok(source)
    }

    /// Says whether all were to be had.
    fn pieces(&mut self, source: &Source<'_>, manifest: &Manifest) -> Result<bool, StoreError> {
        for id in manifest.pieces() {
            let name = id.name();
            if let Some(file) =
                self.store.get(&self.listing.path(&name))?.filter(|file| id.names(file))
            {
                self.listing.files.insert(name, Hex(Hash::of(&file)));
                continue;
            }
            let Some(file) = source.piece(id) else { return Ok(false) };
            self.put(&name, file)?;
        }
        Ok(true)
    }

    fn history(&mut self, source: &Source<'_>, progress: &Progress) -> Result<(), ExportError> {
        let end = source.end();
        while self.listing.batch < end {
            let next = self.listing.batch.next();
            let segment = match source.holding(next).next() {
                Some((span, _)) => self.reuse(span)?,
                None => None,
            };
            let segment = match segment {
                Some(segment) => segment,
                None => {
                    let segment = source.segment(next)?;
                    self.put(&segment.span().name(), segment.encode())?;
                    segment
                }
            };
            let last = segment.span().last;
            if last == end {
                let hash = segment.hash(end).ok().flatten();
                self.listing.hash = Hex(hash.ok_or(ExportError::Missing(source.kernel, end))?);
            }
            progress.advance(last.0 - self.listing.batch.0);
            self.listing.batch = last;
        }
        Ok(())
    }

    /// The segment as an earlier export left it, if it is still intact.
    fn reuse(&mut self, span: Span) -> Result<Option<Segment>, StoreError> {
        let name = span.name();
        let Some(&hash) = self.earlier.and_then(|earlier| earlier.files.get(&name)) else {
            return Ok(None);
        };
        let file = self.store.get(&self.listing.path(&name))?;
        let segment = file
            .filter(|file| Hash::of(file) == hash.0)
            .and_then(|file| Segment::decode_as(self.listing.kernel, span, &file).ok());
        self.listing.files.extend(segment.is_some().then_some((name, hash)));
        Ok(segment)
    }

    fn put(&mut self, name: &str, file: Bytes) -> Result<(), StoreError> {
        self.bytes += file.len() as u64;
        self.listing.files.insert(name.to_owned(), Hex(Hash::of(&file)));
        self.store.put(&self.listing.path(name), file)
    }
}
