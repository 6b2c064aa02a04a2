//! Reads the files of format 6, the one before this build's.
//!
//! These layouts are frozen. They are only containers: nothing here runs a batch, and the records that it yields
//! go to the kernel's [`Converter`](crank_kernel::Converter).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use bytes::Bytes;
use crank_kernel::{
    BatchIndex, Era, Hash, KernelId, Members, NodeId, RootSum, Settings, Time, file_key,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::checkpoint::PieceId;
use crate::envelope::unwrap_version;
use crate::packing::{self, UNPACKED_BYTES_MAX};
use crate::segment::Span;
use crate::{Damage, Moment, memo};

/// The format's number.
pub const FORMAT: u16 = 6;

/// A stretch of one kernel's history.
#[derive(Deserialize)]
pub struct Segment<'a> {
    kernel: KernelId,
    span: Span,
    before: Summary,
    digest: Hash,
    packed: &'a [u8],
    /// In the place of `packed`, if it is from before the upgrade to format 6. Only that format's program looks inside.
    #[serde(borrow)]
    older: Option<&'a [u8]>,
}

/// One of a segment's batches, still encoded.
pub struct Batch {
    /// Its chain hash.
    pub hash: Hash,
    /// What the log held.
    pub bytes: Bytes,
}

/// Says what a checkpoint is made of.
#[derive(Deserialize)]
pub struct Manifest {
    kernel: KernelId,
    _batch: BatchIndex,
    root: Hash,
    _history: Hash,
    summary: Summary,
    /// Oldest first.
    layers: Vec<Layer>,
}

/// What a running replica says that it has.
#[derive(Deserialize)]
pub struct Inventory {
    /// What its kernel was born with.
    pub settings: Settings,
    /// The newest checkpoint on which it knows a majority to agree.
    pub manifest: Option<Manifest>,
    /// The segments that it knows to be history.
    pub spans: Vec<Span>,
    /// Its other segments.
    pub spares: Vec<Span>,
    /// The checkpoints that it keeps for good.
    pub landmarks: Vec<BatchIndex>,
    /// The file of a segment with the batches since its checkpoint.
    pub tail: Option<Bytes>,
    _has_lost_tail: bool,
    /// Whether it may lack a batch from which a client had an answer.
    pub may_be_behind: bool,
}

#[derive(Deserialize)]
struct Summary {
    batch: BatchIndex,
    digest: Hash,
    era: Era,
    members: OldMembers,
    heard: BTreeMap<KernelId, Moment>,
    seam: BatchIndex,
}

/// They had no standbys.
#[derive(Clone, Deserialize)]
struct OldMembers {
    since: BatchIndex,
    epoch: u64,
    wanted: Vec<NodeId>,
    voters: Vec<NodeId>,
    outgoing: Vec<NodeId>,
    former: Vec<NodeId>,
    demoted: Option<NodeId>,
}

impl From<OldMembers> for Members {
    fn from(
        OldMembers { since, epoch, wanted, voters, outgoing, former, demoted }: OldMembers,
    ) -> Self {
        Self { since, epoch, wanted, voters, outgoing, former, demoted, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct Layer {
    pieces: Vec<PieceId>,
    _tier: u8,
    _counts: [u64; 3],
    files: Vec<PieceId>,
    removed_files: Vec<PieceId>,
}

/// A data folder's copy of the cluster map, unless both of its files are missing or damaged.
pub fn read_memo<T: DeserializeOwned>(folder: &Path) -> io::Result<Option<T>> {
    memo::read_either(folder, memo::FILES, |file| unwrap_version(*b"CWMP", FORMAT, file))
}

impl<'a> Segment<'a> {
    /// Checks a file, without decompressing it.
    pub fn decode(kernel: KernelId, file: &'a [u8]) -> Result<Self, Damage> {
        let segment: Self = unwrap_version(*b"CWHS", FORMAT, file)?;
        Damage::unless(segment.kernel == kernel, "it is another kernel's")?;
        let Span { first, last } = segment.span;
        let is_in_order = segment.before.batch.0.checked_add(1) == Some(first.0) && first <= last;
        Damage::unless(is_in_order, "it does not begin where its summary ends")?;
        Ok(segment)
    }

    /// Which batches it holds.
    pub fn span(&self) -> Span {
        self.span
    }

    /// What it says of the history before it.
    pub fn before(&self) -> crate::Summary {
        self.before.converted()
    }

    /// The last batch of a yet older format that came before it, or 0.
    pub fn older_seam(&self) -> BatchIndex {
        self.before.seam
    }

    /// What it says that the history's digest is at its end.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Its batches, once they are found to give its digest. One that wraps a segment of a yet older format has none.
    pub fn batches(&self) -> Result<Vec<Batch>, Damage> {
        if self.older.is_some() {
            return Ok(Vec::new());
        }
        let bytes = unpack(self.packed)?;
        let rows: Vec<(Hash, &[u8])> = postcard::from_bytes(&bytes).map_err(Damage::new)?;
        let count = self.span.last.0 - self.before.batch.0;
        Damage::unless(rows.len() as u64 == count, "it holds other batches than it says")?;
        let digest = rows.iter().fold(self.before.digest, |digest, (hash, batch)| {
            let mut next = blake3::Hasher::new();
            Hash(next.update(batch).update(&hash.0).update(&digest.0).finalize().into())
        });
        Damage::unless(digest == self.digest, "its digest is not that of its batches")?;
        Ok(rows.into_iter().map(|(hash, it)| Batch { hash, bytes: bytes.slice_ref(it) }).collect())
    }
}

impl Batch {
    /// Its time. Those that consensus writes for itself have none.
    pub fn time(&self) -> Option<Time> {
        let (_, time): (Option<OldMembers>, Time) =
            postcard::from_bytes(self.bytes.get(1..)?).ok()?;
        (time > Time(0)).then_some(time)
    }

    /// The flag that would have let it through, if this batch tells an actor that its call to the outside is not allowed.
    pub fn refused_call(&self) -> Option<String> {
        const WORDS: &[u8] = b" is not allowed; start every node with --allow-outbound ";
        let rest = &self.bytes[memchr::memmem::find(&self.bytes, WORDS)? + WORDS.len()..];
        Some(rest.iter().take_while(|it| it.is_ascii_graphic()).map(|&it| char::from(it)).collect())
    }
}

impl Manifest {
    /// Checks a file.
    pub fn decode(kernel: KernelId, file: &[u8]) -> Result<Self, Damage> {
        let manifest: Self = unwrap_version(*b"CWCM", FORMAT, file)?;
        Damage::unless(manifest.kernel == kernel, "it is another kernel's")?;
        Ok(manifest)
    }

    /// Of the history that led to it.
    pub fn summary(&self) -> crate::Summary {
        self.summary.converted()
    }

    /// All of its pieces.
    pub fn pieces(&self) -> impl Iterator<Item = PieceId> {
        self.pieces_of_records().chain(self.files())
    }

    /// Those that are the kernel's own files.
    fn files(&self) -> impl Iterator<Item = PieceId> {
        let mut removed = BTreeSet::from_iter(self.layers.iter().flat_map(|it| &it.removed_files));
        self.layers.iter().flat_map(|it| &it.files).filter(move |id| !removed.remove(id)).copied()
    }

    /// The others, oldest first.
    fn pieces_of_records(&self) -> impl DoubleEndedIterator<Item = PieceId> {
        self.layers.iter().flat_map(|layer| layer.pieces.iter().copied())
    }

    /// Shows its records to `visit`. They are sound only if this succeeds.
    pub(crate) fn each_record<E: From<Damage>>(
        &self,
        files: &[Bytes],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let files: BTreeMap<_, _> = files.iter().map(|file| (PieceId::of(file), file)).collect();
        let file =
            |id: PieceId| files.get(&id).ok_or_else(|| Damage(format!("{} is missing", id.name())));
        self.files().try_for_each(|id| visit(&file_key(id.into()), file(id)?))?;
        let open = |id| unpack(unwrap_version(*b"CWCP", FORMAT, file(id)?)?);
        let pieces = self.pieces_of_records().rev().map(open).collect::<Result<Vec<_>, _>>()?;
        let mut rows: Vec<(&[u8], Option<&[u8]>)> = Vec::new();
        for mut rest in pieces.iter().map(|piece| &piece[..]) {
            while !rest.is_empty() {
                let row;
                (row, rest) = postcard::take_from_bytes(rest).map_err(Damage::new)?;
                rows.push(row);
            }
        }
        // The sort is stable, so of the rows with one key, the newest comes first and stays.
        rows.sort_by_key(|(key, _)| *key);
        rows.dedup_by_key(|(key, _)| *key);
        let records = || rows.iter().filter_map(|&(key, value)| Some((key, value?)));
        let root = std::thread::scope(|scope| {
            let root = scope.spawn(|| root_of(records()));
            records().try_for_each(|(key, value)| visit(key, value))?;
            Ok::<_, E>(root.join().expect("summing cannot panic"))
        })?;
        Ok(Damage::unless(root == self.root, "its records do not match its root")?)
    }
}

impl Inventory {
    /// Reads a node's answer.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap_version(*b"CWIN", FORMAT, bytes)
    }
}

impl Summary {
    fn converted(&self) -> crate::Summary {
        let &Self { batch, digest, era, ref members, ref heard, .. } = self;
        let (members, heard) = (members.clone().into(), heard.clone());
        crate::Summary { batch, digest, era, members, heard, seam: batch }
    }
}

fn unpack(packed: &[u8]) -> Result<Bytes, Damage> {
    let mut bytes = Vec::new();
    packing::unpack(packed, UNPACKED_BYTES_MAX, &mut bytes)?;
    Ok(bytes.into())
}

fn root_of<'a>(records: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Hash {
    let mut sum = RootSum::default();
    records.for_each(|(key, value)| sum.add(key, value));
    sum.root()
}
