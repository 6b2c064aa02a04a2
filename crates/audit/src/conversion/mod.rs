//! Makes an export in this format of a running cluster of the earlier one.
//!
//! Each kernel's history in it is the old one, [wrapped](crank_storage::Earlier), and its one checkpoint is the converted
//! state. So new data folders are made from it as they are in a restore. It also has the control kernel.

mod old_kernel;

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_kernel::{ConvertError, Fault, Hash, KernelId, Mark, Obstacle, Sandbox, Seam, Time};
use crank_storage::checkpoint::{PieceId, landmark};
use crank_storage::segment::{self, Segment, Span};
use crank_storage::{Damage, Store, envelope, first_checkpoint, format6};
use rayon::prelude::*;

pub use self::old_kernel::OldKernel;
use crate::ExportError;
use crate::export::remove_unlisted;
use crate::index::{INDEX, Index, Listing, Text};

/// What a conversion works with.
pub struct Conversion<'a> {
    /// Where modules are loaded.
    pub sandbox: &'a Sandbox,
    /// Since when the cluster has run without a way to the outside.
    pub isolated_since: Time,
    /// Whether a history may begin after a batch that nobody has.
    pub accepts_gaps: bool,
    /// Where the export goes.
    pub store: &'a dyn Store,
}

/// Why there is no export.
#[derive(Debug, thiserror::Error)]
pub enum ConversionError {
    /// These checkpoints cannot be converted, though later ones might.
    #[error("the cluster's state cannot be converted")]
    Blocked(Blockers),
    /// A file could not be read or written.
    #[error(transparent)]
    Export(#[from] ExportError),
    /// A kernel's files are not sound.
    #[error("kernel {0} cannot be converted: {1}")]
    Fault(KernelId, Fault),
}

/// All that stands in the way, on any kernel.
#[derive(Debug, Default)]
pub struct Blockers {
    /// In the kernels' states.
    pub obstacles: Vec<Obstacle>,
    /// The `APP=ORIGIN` of each call that has failed only because the cluster is isolated.
    pub refused_calls: BTreeSet<String>,
}

/// A kernel whose checkpoint and last segment are written.
pub struct Begun {
    listing: Listing,
    pieces: BTreeSet<PieceId>,
    seam: Mark,
    last: Span,
}

impl Begun {
    /// Where the converted kernel stands.
    pub fn seam(&self) -> Mark {
        self.seam
    }
}

type Result<T> = std::result::Result<T, ConversionError>;

impl Conversion<'_> {
    /// Converts the checkpoints of all kernels, of which the control kernel is the last. They must be a consistent cut.
    pub fn begin_all(&self, kernels: &[OldKernel<'_>]) -> Result<Vec<Begun>> {
        let (mut begun, mut blockers) = (Vec::new(), Blockers::default());
        for result in kernels.par_iter().map(|old| self.begin(old)).collect::<Vec<_>>() {
            match result {
                Err(ConversionError::Blocked(more)) => {
                    blockers.obstacles.extend(more.obstacles);
                    blockers.refused_calls.extend(more.refused_calls);
                }
                other => begun.push(other?),
            }
        }
        if begun.len() < kernels.len() {
            return Err(ConversionError::Blocked(blockers));
        }
        Ok(begun)
    }

    /// Writes their histories. `index_of` makes what gives each of a kernel's segments [its runs](crank_storage::Earlier::index), the last first.
    pub fn finish_all<F: FnMut(Span) -> std::result::Result<Bytes, Damage>>(
        &self,
        kernels: &[OldKernel<'_>],
        begun: Vec<Begun>,
        index_of: impl Fn(KernelId) -> F + Sync,
    ) -> Result<()> {
        let finish =
            |(old, begun): (&OldKernel<'_>, _)| self.finish(old, begun, index_of(old.id()));
        let listings = (kernels, begun).into_par_iter().map(finish);
        let mut listings = listings.collect::<Result<Vec<_>>>()?;
        let index = Index {
            format: envelope::VERSION,
            settings: kernels[0].settings().clone(),
            cut: Text::default(),
            control: listings.pop(),
            kernels: listings,
        };
        self.store.put(INDEX, envelope::wrap_json(&index)).map_err(ExportError::from)?;
        Ok(())
    }

    fn begin(&self, old: &OldKernel<'_>) -> Result<Begun> {
        let (id, mut pieces) = (old.id(), BTreeSet::new());
        let missing = || ExportError::Missing(id, old.checkpoint().batch);
        let checkpoint = old.checkpoint_at(old.checkpoint(), &mut pieces)?.ok_or_else(missing)?;
        let refused_calls = self.refused_calls(old)?;
        let converted = match checkpoint.convert(id, old.settings(), self.sandbox) {
            Ok(converted) if refused_calls.is_empty() => Ok(converted),
            Ok(_) => Err(Vec::new()),
            Err(ConvertError::Obstacles(obstacles)) => Err(obstacles),
            Err(ConvertError::Fault(fault)) => return Err(ConversionError::Fault(id, fault)),
        };
        let blocked = |obstacles| ConversionError::Blocked(Blockers { obstacles, refused_calls });
        let converted = converted.map_err(blocked)?;
        let Seam { batch, hash, .. } = converted.seam;

        let mut last = old.history().next().ok_or_else(missing)??;
        last.checkpoint = Some(checkpoint);
        last.seam = Some(hash);
        let segment = Segment::wrapping(id, last).map_err(damaged(id))?;
        let summary = segment.summary(batch).map_err(damaged(id))?;
        let mut listing = Listing::new(id, &summary);
        listing.hash = Text(hash);
        let (manifest, files) = first_checkpoint(id, &converted, summary);
        for (piece, file) in files {
            self.put(&mut listing, piece.name(), file)?;
        }
        self.put(&mut listing, landmark::name(batch), manifest.encode())?;
        let segment = segment.attested(manifest.checkpoint.root, Vec::new());
        self.put(&mut listing, segment.span().name(), segment.encode())?;
        Ok(Begun { listing, pieces, seam: converted.kernel.mark(), last: segment.span() })
    }

    fn finish(
        &self,
        old: &OldKernel<'_>,
        Begun { mut listing, mut pieces, last, .. }: Begun,
        mut index: impl FnMut(Span) -> std::result::Result<Bytes, Damage>,
    ) -> Result<Listing> {
        let mut put = |listing: &mut Listing, segment: Segment| {
            let span = segment.span();
            let segment = index(span).map(|runs| segment.with_index(runs));
            self.put(listing, span.name(), segment.map_err(damaged(old.id()))?.encode())
        };
        // It holds a whole checkpoint, so it was not kept in memory.
        let file = self.store.get(&listing.path(&last.name())).map_err(ExportError::from)?;
        let last = Segment::decode_as(old.id(), last, &file.unwrap_or_default());
        put(&mut listing, last.map_err(damaged(old.id()))?)?;
        for earlier in old.history().skip(1) {
            let mut earlier = match earlier {
                Err(ExportError::Missing(..)) if self.accepts_gaps => {
                    listing.has_gaps = true;
                    break;
                }
                earlier => earlier?,
            };
            // An isolated cluster takes a checkpoint at every other batch, and those would only take room.
            if self.isolated_batches(old.id(), &earlier.segment)?.1 {
                earlier.checkpoint = old.checkpoint_at(&earlier.after, &mut pieces)?;
            }
            let segment = Segment::wrapping(old.id(), earlier).map_err(damaged(old.id()))?;
            put(&mut listing, segment)?;
        }
        remove_unlisted(self.store, &listing)?;
        Ok(listing)
    }

    fn refused_calls(&self, old: &OldKernel<'_>) -> Result<BTreeSet<String>> {
        let mut calls = BTreeSet::new();
        for earlier in old.history() {
            let (batches, has_older) = self.isolated_batches(old.id(), &earlier?.segment)?;
            calls.extend(batches.iter().filter_map(format6::Batch::refused_call));
            if has_older {
                break;
            }
        }
        Ok(calls)
    }

    /// Those of a segment's batches that were cut in isolation, and whether it has one from before.
    fn isolated_batches(&self, id: KernelId, file: &[u8]) -> Result<(Vec<format6::Batch>, bool)> {
        let batches = format6::Segment::decode(id, file).and_then(|it| it.batches());
        let is_older = |it: &format6::Batch| it.time().is_some_and(|it| it < self.isolated_since);
        let (older, isolated): (Vec<_>, _) =
            batches.map_err(damaged(id))?.into_iter().partition(is_older);
        let has_older = !older.is_empty() || isolated.is_empty();
        Ok((isolated, has_older))
    }

    fn put(&self, listing: &mut Listing, name: String, file: Bytes) -> Result<()> {
        if file.len() > segment::BYTES_MAX {
            let words = format!("{name} would be too large for replicas to fetch from each other");
            return Err(damaged(listing.kernel)(Damage(words)));
        }
        let hash = Text(Hash::of(&file));
        self.store.put(&listing.path(&name), file).map_err(ExportError::from)?;
        listing.files.insert(name, hash);
        Ok(())
    }
}

fn damaged(kernel: KernelId) -> impl Fn(Damage) -> ConversionError {
    move |Damage(reason)| ConversionError::Fault(kernel, Fault::Damaged(reason))
}
