//! Writes an export: surveys the replicas, cuts their histories consistently, has them sign the cut,
//! and copies whatever the destination does not hold yet.

mod part;

use std::sync::atomic::AtomicU64;

use crank_kernel::{BatchIndex, KernelId};
use crank_storage::checkpoint::{PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Store, StoreError, Summary, envelope};
use rayon::prelude::*;
use serde::Serialize;

use self::part::{Part, intact_files};
use crate::index::{INDEX, Index, Listing, Text};
use crate::shortfall::{settled_marks, shortfalls, stale_kernels};
use crate::source::Source;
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
    /// Why files that it has replaced are still there, if they are. They only take room.
    pub left_over: Option<String>,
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
    let mark = |kernel| {
        origin.current_at(kernel).map_err(|error| ExportError::Unreadable {
            kernel,
            what: "the time of the last upload".into(),
            place: "the shared store".into(),
            cause: error.to_string(),
        })
    };
    let (began, marks) =
        settled_marks(|| (0..kernels).into_par_iter().map(KernelId).map(mark).collect())?;
    let sources =
        (0..kernels).into_par_iter().map(|id| Source::survey(origin, KernelId(id), known(id)));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let cut = snapshot.map_or_else(|| cut::consistent(&sources), |it| cut::at(it, &sources))?;
    let mut short = match snapshot {
        Some(_) => Vec::new(),
        None => {
            let stale = stale_kernels(origin, &sources, began, &marks)?;
            [shortfalls(&sources, &cut, origin)?, stale].concat()
        }
    };
    // Nothing is written until every kernel is known to continue what is there.
    (&sources, &cut, &earlier).into_par_iter().try_for_each(|(source, end, earlier)| {
        let continues = earlier.batch <= end.batch && agrees(source, earlier, store)?;
        if continues { Ok(()) } else { Err(ExportError::Occupied(source.kernel)) }
    })?;

    let mut index = endorsed(&sources, &cut);
    // Where nothing is added, the earlier signatures still hold.
    if index.kernels.iter().map(|it| it.digest).eq(earlier.iter().map(|it| it.digest)) {
        for (listing, earlier) in index.kernels.iter_mut().zip(&earlier) {
            if listing.endorsements.len() < earlier.endorsements.len()
                && !listing.is_signed_by(&sources[listing.kernel.0 as usize].members)
            {
                listing.endorsements.clone_from(&earlier.endorsements);
            }
        }
    }
    progress.expect(cut.iter().map(|end| end.batch.0).sum());
    let bytes = AtomicU64::new(0);
    let incomplete = (&sources, &mut index.kernels).into_par_iter().map(|(source, listing)| {
        let earlier = earlier.get(source.kernel.0 as usize);
        let folder = listing.path("");
        let intact = earlier.map(|it| intact_files(store, it)).transpose()?.unwrap_or_default();
        Part { source, store, folder: &folder, earlier, intact, bytes: &bytes }
            .write(listing, progress)
    });
    let incomplete_checkpoints = incomplete.collect::<Result<Vec<_>>>()?.concat();
    // One false answer must not cost an earlier export all that only it has.
    if earlier.is_empty() && store.get(INDEX)?.is_some() {
        let words = "it has an export that it did not show at first; run the command again";
        return Err(crank_storage::StoreError::Failed(words.into()).into());
    }
    match origin.whereabouts() {
        Ok(whereabouts) => whereabouts.map_or(Ok(()), |it| it.write(store))?,
        Err(error) => short.push(format!("it does not say where its cluster runs: {error}")),
    }
    store.put(INDEX, envelope::wrap_json(&index))?;
    // The export is whole by now, and a key for backups often may not delete.
    let cleared = index.kernels.par_iter().try_for_each(|listing| remove_unlisted(store, listing));

    for listing in &index.kernels {
        short.extend(listing.gaps().into_iter().map(|it| describe_gap(listing.kernel, it)));
    }
    // Those who held a kernel at an earlier snapshot may have left, and then its present members sign.
    let unsigned = index.kernels.iter().zip(cut.iter().zip(&sources));
    let unsigned = unsigned.filter(|(listing, (end, source))| {
        !listing.is_signed_by(&end.members) && !listing.is_signed_by(&source.members)
    });
    Ok(Exported {
        kernels: index.kernels.iter().map(Listing::end).collect(),
        unsigned: unsigned.map(|(listing, _)| listing.kernel).collect(),
        short,
        incomplete_checkpoints,
        left_over: cleared.err().map(|error| error.to_string()),
        files: index.kernels.iter().map(|listing| listing.files.len() as u64).sum(),
        bytes: bytes.into_inner(),
    })
}

pub(crate) fn describe_gap(kernel: KernelId, Span { first, last }: Span) -> String {
    format!("batches {first} to {last} of kernel {kernel} have no copy that joins its history")
}

/// Whether an earlier export has the source's digest, at the end of its last segment that the source has not lost.
fn agrees(source: &Source<'_>, earlier: &Listing, store: &dyn Store) -> Result<bool> {
    for span in Vec::from_iter(earlier.spans()).into_iter().rev() {
        let digest = match source.digest(span.last) {
            Err(ExportError::Missing(..)) => continue,
            digest => digest?,
        };
        if span.last == earlier.batch {
            return Ok(digest == earlier.digest.0);
        }
        let file = store.get(&earlier.path(&span.name()))?.unwrap_or_default();
        if let Ok(segment) = Segment::decode_as(source.kernel, span, &file) {
            return Ok(digest == segment.digest());
        }
    }
    Ok(true)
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
