//! Bytes that the kernel keeps.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;
use crate::collections::prefetch::prefetch_shared;

/// Immutable bytes with a checksum, shared with any checkpoint that is being sealed.
///
/// A value may lie in memory for months. The checksum turns a flipped bit into a [`Fault`] of this
/// replica before an actor can compute with it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Stored {
    checksum: u64,
    bytes: Arc<[u8]>,
}

impl Stored {
    #[inline]
    pub fn new(bytes: impl AsRef<[u8]> + Into<Arc<[u8]>>) -> Self {
        // The copy may still be on its way to the cache, and the original is there.
        Self { checksum: checksum(bytes.as_ref()), bytes: bytes.into() }
    }

    /// The bytes, if they are still what was written.
    #[inline]
    pub fn read(&self) -> Result<&Arc<[u8]>, Fault> {
        if checksum(&self.bytes) != self.checksum {
            return Err(mismatch());
        }
        Ok(&self.bytes)
    }

    /// The bytes, for one who will check them itself.
    pub fn unchecked(&self) -> &[u8] {
        &self.bytes
    }

    pub fn prefetch(&self) {
        prefetch_shared(&self.bytes);
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.read().map(drop)
    }

    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// Whether anything else keeps the bytes alive.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.bytes) > 1
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The same value after a bit has flipped in memory.
    #[cfg(test)]
    pub fn damaged(&self) -> Self {
        let mut bytes = self.bytes.to_vec();
        bytes[0] ^= 1;
        Self { checksum: self.checksum, bytes: bytes.into() }
    }
}

/// One copy of this code serves all callers, and so stays in the cache.
#[inline(never)]
pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    xxh3_64(bytes)
}

#[cold]
pub(crate) fn mismatch() -> Fault {
    Fault::Damaged("a stored value does not match its checksum".into())
}

impl Serialize for Stored {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Stored {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::new)
    }
}
