//! The last thing in every write, which tells a torn tail from corruption.
//!
//! Writes are numbered, and one begins only when the one before it is synced. So if recovery gets as far
//! as write `n`, then bits of write `n + 1` may be lying around after a crash, but a stamp of `n + 2`
//! proves that `n + 1` was synced and has been lost since.
//!
//! Stamps are found by searching the raw bytes, because damage may have destroyed the framing. Those
//! left in a recycled file have lower numbers, and mean nothing.

use xxhash_rust::xxh3::xxh3_64;

/// Begins every stamp. It is random and never leaves the node, so no request's bytes can pose as one.
pub(crate) type Salt = [u8; 16];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp {
    /// The write's number.
    pub serial: u64,
    /// The [digest](super::ledger::Ledger::digest) of all logs after it.
    pub digest: u64,
}

impl Stamp {
    pub fn encode(self, salt: Salt) -> Vec<u8> {
        let mut bytes =
            [&salt[..], &self.serial.to_le_bytes(), &self.digest.to_le_bytes()].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Every intact stamp in some bytes.
    pub fn find_all<'a>(bytes: &'a [u8], salt: &'a Salt) -> impl Iterator<Item = Self> + 'a {
        memchr::memmem::find_iter(bytes, salt).filter_map(|start| {
            let (serial, rest) = bytes[start + salt.len()..].split_first_chunk()?;
            let digest = u64::from_le_bytes(*rest.first_chunk()?);
            let stamp = Self { serial: u64::from_le_bytes(*serial), digest };
            bytes[start..].starts_with(&stamp.encode(*salt)).then_some(stamp)
        })
    }
}
