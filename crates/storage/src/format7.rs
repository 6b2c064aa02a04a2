//! Reads the files of format 7, the one before this build's.
//!
//! They are only containers: nothing here runs a batch, and the records of a checkpoint go to the kernel's
//! [`Converter`](crank_kernel::Converter). Manifests, inventories, summaries and the cluster map have today's layouts.
//! Whoever changes one of those must keep the old one here.

use std::io;
use std::path::Path;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Members, Time};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::checkpoint::Manifest;
use crate::envelope::unwrap_version;
use crate::packing::{self, UNPACKED_BYTES_MAX};
use crate::segment::Span;
use crate::{Damage, Inventory, Summary, memo};

/// The format's number.
pub const FORMAT: u16 = 7;

/// A stretch of one kernel's history.
#[derive(Deserialize)]
pub struct Segment<'a> {
    kernel: KernelId,
    span: Span,
    before: Summary,
    digest: Hash,
    packed: &'a [u8],
    /// Whether it is from before the upgrade to format 7. Only that format's program reads what follows then.
    is_older: bool,
}

/// One of a segment's batches, still encoded.
pub struct Batch {
    /// Its chain hash.
    pub hash: Hash,
    /// What the log held.
    pub bytes: Bytes,
}

/// A data folder's copy of the cluster map, unless both of its files are missing or damaged.
pub fn read_memo<T: DeserializeOwned>(folder: &Path) -> io::Result<Option<T>> {
    memo::read_either(folder, memo::FILES, |file| unwrap_version(*b"CWMP", FORMAT, file))
}

/// Checks the file of a checkpoint's manifest.
pub fn read_manifest(kernel: KernelId, file: &[u8]) -> Result<Manifest, Damage> {
    let manifest: Manifest = unwrap_version(*b"CWCM", FORMAT, file)?;
    Damage::unless(manifest.kernel == kernel, "it is another kernel's")?;
    Ok(manifest)
}

/// Reads what a running replica says that it has.
pub fn read_inventory(bytes: &[u8]) -> Result<Inventory, Damage> {
    unwrap_version(*b"CWIN", FORMAT, bytes)
}

/// A summary as an upgraded history has it, in which all of its batches lie before the seam.
pub fn converted(summary: &Summary) -> Summary {
    Summary { seam: summary.batch, ..summary.clone() }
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
    pub fn before(&self) -> Summary {
        converted(&self.before)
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
        if self.is_older {
            return Ok(Vec::new());
        }
        let mut bytes = Vec::new();
        packing::unpack(self.packed, UNPACKED_BYTES_MAX, &mut bytes)?;
        let bytes = Bytes::from(bytes);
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
        let (_, time): (Option<Members>, Time) = postcard::from_bytes(self.bytes.get(1..)?).ok()?;
        (time > Time(0)).then_some(time)
    }

    /// The flag that would have let it through, if this batch tells an actor that its call to the outside is not allowed.
    pub fn refused_call(&self) -> Option<String> {
        const WORDS: &[u8] = b" is not allowed; start every node with --allow-outbound ";
        let rest = &self.bytes[memchr::memmem::find(&self.bytes, WORDS)? + WORDS.len()..];
        Some(rest.iter().take_while(|it| it.is_ascii_graphic()).map(|&it| char::from(it)).collect())
    }
}
