//! Makes an export in this format of a running cluster of the earlier one.
//!
//! Each kernel's history in it is the old one, [wrapped](crank_storage::Earlier), and its one checkpoint is the converted
//! state. So new data folders are made from it as they are in a restore. It also has the control kernel.

mod old_kernel;
mod old_secrets;

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_kernel::{Fault, Hash, KernelId, Mark, Sandbox, Seam, Time};
use crank_storage::checkpoint::{CheckpointError, Manifest, PieceId, landmark};
use crank_storage::segment::{self, Segment, Span};
use crank_storage::{Damage, Earlier, IndexDigest, Store, envelope, first_checkpoint, format7};
use rayon::prelude::*;

use self::old_kernel::OldCheckpoint;
pub use self::old_kernel::OldKernel;
use self::old_secrets::modules_with_old_secrets;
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
    /// About how much of old checkpoints one segment may hold.
    pub segment_bytes: usize,
    /// Where the export goes.
    pub store: &'a dyn Store,
}

/// Why there is no export.
#[derive(Debug, thiserror::Error)]
pub enum ConversionError {
    /// These calls, each as `APP=ORIGIN`, have failed only because the cluster is isolated.
    #[error("the cluster has calls to the outside open")]
    OpenCalls(BTreeSet<String>),
    /// This kernel's checkpoint does not fit into the segments that it has, and takes so many more.
    #[error("kernel {0} has too few segments to hold its checkpoint")]
    FewSegments(KernelId, usize),
    /// A file could not be read or written.
    #[error(transparent)]
    Export(#[from] ExportError),
    /// A kernel's files are not sound.
    #[error("kernel {0} cannot be converted: {1}")]
    Fault(KernelId, Fault),
}

/// A kernel whose checkpoint is written, and the last segments, which hold the old one.
pub struct Begun {
    listing: Listing,
    pieces: BTreeSet<PieceId>,
    seam: Mark,
    /// Of the converted checkpoint. The digest in it has yet to cover the index.
    manifest: Manifest,
    /// The last first.
    written: Vec<Span>,
    old_secrets: Vec<String>,
}

impl Begun {
    /// Where the converted kernel stands.
    pub fn seam(&self) -> Mark {
        self.seam
    }

    /// Its modules that must be built again before they can send a secret.
    pub fn modules_with_old_secrets(&self) -> &[String] {
        &self.old_secrets
    }
}

type Result<T> = std::result::Result<T, ConversionError>;

impl Conversion<'_> {
    /// Converts the checkpoints of all kernels, of which the control kernel is the last. They must be a consistent cut.
    pub fn begin_all(&self, kernels: &[OldKernel<'_>]) -> Result<Vec<Begun>> {
        let calls = kernels.par_iter().map(|old| self.refused_calls(old));
        let calls = BTreeSet::from_iter(calls.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        if !calls.is_empty() {
            return Err(ConversionError::OpenCalls(calls));
        }
        kernels.par_iter().map(|old| self.begin(old)).collect()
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
        let id = old.id();
        let missing = || ExportError::Missing(id, old.checkpoint().batch);
        let OldCheckpoint { manifest, pieces } =
            old.checkpoint_at(old.checkpoint(), &BTreeSet::new())?.ok_or_else(missing)?;
        let mut holders = self.spread(old, pieces.values())?.into_iter();
        let converted = format7::read_manifest(id, &manifest).map_err(damaged(id))?.convert(
            old.settings(),
            self.sandbox,
            &|piece| Ok(pieces.get(&piece).cloned()),
        );
        let converted = converted.map_err(|error| match error {
            CheckpointError::Machine(fault) => ConversionError::Fault(id, fault),
            other => damaged(id)(Damage::new(other)),
        })?;
        let Seam { batch, hash, .. } = converted.seam;

        let last = holders.next().ok_or_else(missing)?;
        let last = Earlier { manifest: Some(manifest), seam: Some(hash), ..last };
        let segment = Segment::wrapping(id, last).map_err(damaged(id))?;
        let summary = segment.summary(batch).map_err(damaged(id))?;
        let mut listing = Listing::new(id, &summary);
        listing.hash = Text(hash);
        let (manifest, files) = first_checkpoint(id, &converted, summary);
        for (piece, file) in files {
            self.put(&mut listing, piece.name(), file)?;
        }
        let mut written = Vec::new();
        for segment in [Ok(segment)].into_iter().chain(holders.map(|it| Segment::wrapping(id, it)))
        {
            let segment = segment.map_err(damaged(id))?;
            self.put(&mut listing, segment.span().name(), segment.encode())?;
            written.push(segment.span());
        }
        let pieces = pieces.into_keys().collect();
        let old_secrets = modules_with_old_secrets(&converted.kernel);
        let old_secrets = old_secrets.map_err(|fault| ConversionError::Fault(id, fault))?;
        Ok(Begun { listing, pieces, seam: converted.kernel.mark(), manifest, written, old_secrets })
    }

    /// As many of the last segments as it takes to hold these pieces, the last first.
    fn spread<'p>(
        &self,
        old: &OldKernel<'_>,
        pieces: impl Iterator<Item = &'p Bytes>,
    ) -> Result<Vec<Earlier>> {
        let (mut shares, mut bytes) = (vec![Vec::new()], 0);
        for piece in pieces {
            if bytes > 0 && bytes + piece.len() > self.segment_bytes {
                shares.push(Vec::new());
                bytes = 0;
            }
            bytes += piece.len();
            shares.last_mut().expect("there is always one").push(piece.clone());
        }
        let (needed, mut holders) = (shares.len(), Vec::new());
        for (pieces, earlier) in shares.into_iter().zip(old.history()) {
            match earlier {
                Ok(earlier) if self.has_room(&earlier) => {
                    holders.push(Earlier { pieces, ..earlier })
                }
                Ok(_) => break,
                Err(ExportError::Missing(..)) if self.accepts_gaps => break,
                Err(error) => return Err(error.into()),
            }
        }
        match needed - holders.len() {
            0 => Ok(holders),
            lacking => Err(ConversionError::FewSegments(old.id(), lacking)),
        }
    }

    /// Whether a segment can hold its share of old checkpoints beside its own batches.
    fn has_room(&self, earlier: &Earlier) -> bool {
        earlier.segment.len() + self.segment_bytes <= segment::BYTES_MAX / 2
    }

    fn finish(
        &self,
        old: &OldKernel<'_>,
        Begun { mut listing, mut pieces, manifest, written, .. }: Begun,
        mut index: impl FnMut(Span) -> std::result::Result<Bytes, Damage>,
    ) -> Result<Listing> {
        let (id, mut index_digest) = (old.id(), IndexDigest::default());
        let mut put = |listing: &mut Listing, segment: Segment| {
            let (span, runs) = (segment.span(), index(segment.span()).map_err(damaged(id))?);
            index_digest.add(Hash::of(&runs));
            self.put(listing, span.name(), segment.with_index(runs).encode())
        };
        for &span in &written {
            let segment = self.read_back(&listing, span)?;
            put(&mut listing, segment)?;
        }
        for earlier in old.history().skip(written.len()) {
            let mut earlier = match earlier {
                Err(ExportError::Missing(..)) if self.accepts_gaps => {
                    listing.has_gaps = true;
                    break;
                }
                earlier => earlier?,
            };
            // An isolated cluster takes a checkpoint at every other batch, and those would only take room.
            // The others only save the old program time, so one that does not fit is left out too.
            if self.isolated_batches(old.id(), &earlier.segment)?.1
                && self.has_room(&earlier)
                && let Some(checkpoint) = old.checkpoint_at(&earlier.after, &pieces)?
                && checkpoint.pieces.values().map(Bytes::len).sum::<usize>() <= self.segment_bytes
            {
                pieces.extend(checkpoint.pieces.keys());
                earlier.manifest = Some(checkpoint.manifest);
                earlier.pieces = checkpoint.pieces.into_values().collect();
            }
            let segment = Segment::wrapping(old.id(), earlier).map_err(damaged(old.id()))?;
            put(&mut listing, segment)?;
        }
        self.close_seam(&mut listing, (written[0], manifest), index_digest)?;
        remove_unlisted(self.store, &listing)?;
        Ok(listing)
    }

    /// Has the digest at the seam cover the index, and writes all that has that digest.
    fn close_seam(
        &self,
        listing: &mut Listing,
        (span, mut manifest): (Span, Manifest),
        index_digest: IndexDigest,
    ) -> Result<()> {
        let (id, last) = (listing.kernel, self.read_back(listing, span)?);
        let last = Earlier { index_digest, ..last.earlier().map_err(damaged(id))?.clone() };
        let last = Segment::wrapping(id, last).map_err(damaged(id))?;
        manifest.summary = last.summary(span.last).map_err(damaged(id))?;
        manifest.checkpoint.history = manifest.summary.fingerprint();
        listing.digest = Text(manifest.summary.digest);
        self.put(
            listing,
            span.name(),
            last.attested(manifest.checkpoint.root, Vec::new()).encode(),
        )?;
        self.put(listing, landmark::name(span.last), manifest.encode())
    }

    /// The last segments hold a whole checkpoint, so they are not kept in memory.
    fn read_back(&self, listing: &Listing, span: Span) -> Result<Segment> {
        let file = self.store.get(&listing.path(&span.name())).map_err(ExportError::from)?;
        Segment::decode_as(listing.kernel, span, &file.unwrap_or_default())
            .map_err(damaged(listing.kernel))
    }

    fn refused_calls(&self, old: &OldKernel<'_>) -> Result<BTreeSet<String>> {
        let mut calls = BTreeSet::new();
        for earlier in old.history() {
            let (batches, has_older) = self.isolated_batches(old.id(), &earlier?.segment)?;
            calls.extend(batches.iter().filter_map(format7::Batch::refused_call));
            if has_older {
                break;
            }
        }
        Ok(calls)
    }

    /// Those of a segment's batches that were cut in isolation, and whether it has one from before.
    fn isolated_batches(&self, id: KernelId, file: &[u8]) -> Result<(Vec<format7::Batch>, bool)> {
        let batches = format7::Segment::decode(id, file).and_then(|it| it.batches());
        let is_older = |it: &format7::Batch| it.time().is_some_and(|it| it < self.isolated_since);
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
