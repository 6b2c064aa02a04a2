//! One of a run's two [files](crate::Files), as the kernel knows it: a name, and blocks with checksums.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoint::Listing;
use crate::{Fault, Files, Hash, file_key};

/// Four letters that say what it holds, and its run's number, so that no two runs have a file in common.
const HEADER_BYTES: usize = 12;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct File {
    name: Hash,
    blocks: Vec<Block>,
    /// All of it, until it is on disk.
    #[serde(skip)]
    held: Option<Bytes>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Block {
    end: u32,
    checksum: u32,
}

impl File {
    pub fn new<'a>(kind: [u8; 4], run: u64, parts: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let size = HEADER_BYTES + parts.clone().map(<[u8]>::len).sum::<usize>();
        let mut bytes = Vec::with_capacity(size);
        bytes.extend(kind.into_iter().chain(run.to_le_bytes()));
        let add = |part: &[u8]| {
            bytes.extend_from_slice(part);
            let end = u32::try_from(bytes.len()).expect("a run has a few megabytes");
            Block { end, checksum: xxh3_64(part) as u32 }
        };
        let blocks = parts.map(add).collect();
        Self { name: Hash::of(&bytes), blocks, held: Some(bytes.into()) }
    }

    pub fn name(&self) -> Hash {
        self.name
    }

    /// Gives it its content to keep in memory, or takes that away.
    pub fn hold(&mut self, content: Option<Bytes>) {
        self.held = content;
    }

    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// All of it, unchecked.
    pub fn whole(&self, files: Option<&dyn Files>) -> Option<Bytes> {
        self.bytes(0..self.start_of(self.blocks.len())?, files)
    }

    /// One that cannot be read is listed as empty, which no restore accepts.
    pub fn list(&self, listing: &mut Listing, files: Option<&dyn Files>) {
        listing.records.insert(file_key(self.name).into(), self.whole(files).unwrap_or_default());
    }

    /// Some blocks, end to end, if they are what was written.
    pub fn read(&self, blocks: Range<usize>, files: Option<&dyn Files>) -> Result<Bytes, Fault> {
        self.checked(blocks, files).ok_or_else(|| {
            files.inspect(|files| files.distrust(self.name));
            Fault::Unreadable(self.name)
        })
    }

    fn checked(&self, blocks: Range<usize>, files: Option<&dyn Files>) -> Option<Bytes> {
        let first = self.start_of(blocks.start)?;
        let (bytes, mut start) = (self.bytes(first..self.start_of(blocks.end)?, files)?, 0);
        for block in self.blocks.get(blocks)? {
            let end = (block.end as usize).checked_sub(first)?;
            if xxh3_64(bytes.get(start..end)?) as u32 != block.checksum {
                return None;
            }
            start = end;
        }
        (start == bytes.len()).then_some(bytes)
    }

    fn start_of(&self, block: usize) -> Option<usize> {
        Some(self.blocks.get(..block)?.last().map_or(HEADER_BYTES, |before| before.end as usize))
    }

    fn bytes(&self, range: Range<usize>, files: Option<&dyn Files>) -> Option<Bytes> {
        match &self.held {
            _ if range.is_empty() => Some(Bytes::new()),
            Some(held) => held.get(range).map(|part| held.slice_ref(part)),
            None => files?.read(self.name, range),
        }
    }
}
