//! The wrapping of every file and message: what it is, its format's version, and a checksum.
//!
//! ```text
//! kind (4 bytes) | version (2) | content | XXH3-128 of all that (16)
//! ```

use std::io::Read;

use bytes::Bytes;
use crank_kernel::Hash;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

/// The version of every format in this crate.
pub const VERSION: u16 = 1;

/// Nothing unpacks to more than this, whatever its bytes claim.
pub(crate) const UNPACKED_BYTES_MAX: usize = 1 << 30;

/// How hard to compress: zstd's level. This runs on the same cores as the kernels.
#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// For what will soon be written again.
    Least = 1,
    /// For what is kept for ever. It looks further back, and so finds more names that it has seen.
    Some = 3,
}

/// Four letters that say what a file holds.
pub(crate) type Kind = [u8; 4];

/// Bytes are not what was written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

impl Damage {
    /// Damage, described.
    pub fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }

    pub(crate) fn unless(sound: bool, reason: &str) -> Result<(), Self> {
        if sound { Ok(()) } else { Err(Self::new(reason)) }
    }
}

/// Encodes a value and wraps it.
pub(crate) fn wrap(kind: Kind, value: &impl Serialize) -> Bytes {
    let header = [&kind[..], &VERSION.to_le_bytes()].concat();
    let mut bytes = postcard::to_extend(value, header).expect("our own types encode");
    bytes.extend(xxh3_128(&bytes).to_le_bytes());
    bytes.into()
}

/// The reverse of [`wrap`].
pub(crate) fn unwrap<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Result<T, Damage> {
    let (wrapped, checksum) = bytes.split_last_chunk().ok_or(Damage::new("it is cut short"))?;
    Damage::unless(xxh3_128(wrapped).to_le_bytes() == *checksum, "its checksum is wrong")?;
    let rest = wrapped.strip_prefix(&kind).ok_or(Damage::new("it is another kind of file"))?;
    let content = rest
        .strip_prefix(&VERSION.to_le_bytes())
        .ok_or(Damage::new("its format is of a version that this build cannot read"))?;
    postcard::from_bytes(content).map_err(Damage::new)
}

/// Compresses.
pub(crate) fn pack(bytes: &[u8], effort: Effort) -> Bytes {
    zstd::bulk::compress(bytes, effort as i32).expect("compressing to memory cannot fail").into()
}

/// The reverse of [`pack`], unless that gives more than `bytes_max`.
pub(crate) fn unpack(packed: &[u8], bytes_max: usize) -> Result<Bytes, Damage> {
    let mut bytes = Vec::new();
    let decoder = zstd::Decoder::with_buffer(packed).map_err(Damage::new)?;
    decoder.take(bytes_max as u64 + 1).read_to_end(&mut bytes).map_err(Damage::new)?;
    Damage::unless(bytes.len() <= bytes_max, "it unpacks to too much")?;
    Ok(bytes.into())
}

/// Wraps a value that people should be able to read: JSON, with a checksum over every byte.
pub fn wrap_json(value: &impl Serialize) -> Bytes {
    json_around(&serde_json::to_string_pretty(value).expect("our own types encode")).into()
}

/// The reverse of [`wrap_json`].
pub fn unwrap_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    let content = str::from_utf8(bytes)
        .ok()
        .and_then(|text| text.split_once(JSON_CONTENT)?.1.strip_suffix("}\n"))
        .filter(|content| json_around(content).as_bytes() == bytes)
        .ok_or(Damage::new("its checksum is wrong"))?;
    serde_json::from_str(content).map_err(Damage::new)
}

const JSON_CONTENT: &str = ", \"content\": ";

fn json_around(content: &str) -> String {
    format!("{{\"blake3\": \"{}\"{JSON_CONTENT}{content}}}\n", Hash::of(content.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every_flip_and_cut(bytes: &[u8], is_accepted: impl Fn(&[u8]) -> bool) {
        assert!(is_accepted(bytes));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_accepted(&flipped), "bit {bit}");
            assert!(!is_accepted(&bytes[..bit / 8]), "length {}", bit / 8);
        }
    }

    #[test]
    fn any_flipped_bit_or_cut_is_damage() {
        let value = (7_u64, "seven".to_owned());
        every_flip_and_cut(&wrap(*b"TEST", &value), |bytes| {
            unwrap::<(u64, String)>(*b"TEST", bytes).is_ok()
        });
        every_flip_and_cut(&wrap_json(&value), |bytes| unwrap_json::<(u64, String)>(bytes).is_ok());
    }

    #[test]
    fn one_kind_does_not_pass_for_another() {
        assert!(unwrap::<u8>(*b"THAT", &wrap(*b"THIS", &1_u8)).is_err());
    }
}
