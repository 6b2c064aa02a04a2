//! The wrapping of every file and message: what it is, its format's version, and a checksum.
//!
//! ```text
//! kind (4 bytes) | version (2) | content | XXH3-128 of all that (16)
//! ```

use bytes::Bytes;
use crank_kernel::Hash;
use postcard::ser_flavors::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// The version of every format in this crate.
pub const VERSION: u16 = crank_kernel::FORMAT as u16;

/// Four letters that say what a file holds.
pub type Kind = [u8; 4];

/// Bytes are not what was written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

/// Bytes are as they were written, but by a build with another format. This is not damage, and nothing may
/// mend it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("is in format {0}, and this build reads only format {VERSION}; {advice}", advice = self.advice())]
pub struct OtherFormat(pub u16);

impl OtherFormat {
    fn advice(self) -> String {
        match self.0 {
            crate::format7::FORMAT => {
                "`crank upgrade` converts a cluster or an export, and `crank-format-7` reads one as it is"
                    .into()
            }
            older @ (5 | 6) => {
                let next = older + 1;
                format!("upgrade one format at a time, beginning with `crank-format-{next} upgrade`")
            }
            other => format!("use a build of format {other} for it"),
        }
    }

    fn unless_ours(version: u16) -> Result<(), Self> {
        if version == VERSION { Ok(()) } else { Err(Self(version)) }
    }
}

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
pub fn wrap(kind: Kind, value: &impl Serialize) -> Bytes {
    wrap_padded(kind, value, 0)
}

/// The same with so many zeros after the value, which a reader passes over.
pub(crate) fn wrap_padded(kind: Kind, value: &impl Serialize, padding_bytes: usize) -> Bytes {
    let header = [&kind[..], &VERSION.to_le_bytes()].concat();
    let content_bytes: usize =
        postcard::serialize_with_flavor(value, Size::default()).expect("our own types encode");
    let mut bytes =
        Vec::with_capacity(header.len() + content_bytes + padding_bytes + size_of::<u128>());
    bytes.extend(header);
    let mut bytes = postcard::to_extend(value, bytes).expect("our own types encode");
    bytes.resize(bytes.len() + padding_bytes, 0);
    bytes.extend(xxh3_128(&bytes).to_le_bytes());
    bytes.into()
}

/// The reverse of [`wrap`].
pub fn unwrap<'a, T: Deserialize<'a>>(kind: Kind, bytes: &'a [u8]) -> Result<T, Damage> {
    unwrap_version(kind, VERSION, bytes)
}

/// The same, for a file of the given format.
pub(crate) fn unwrap_version<'a, T: Deserialize<'a>>(
    kind: Kind,
    wanted: u16,
    bytes: &'a [u8],
) -> Result<T, Damage> {
    let (found, version, content) = open(bytes)?;
    Damage::unless(found == kind, "it is another kind of file")?;
    if version != wanted {
        return Err(Damage(format!("it is in format {version}, and not in format {wanted}")));
    }
    postcard::from_bytes(content).map_err(Damage::new)
}

/// The same, for a file that was found by its hash in another, which has said what their format is.
pub(crate) fn unwrap_named<'a, T: Deserialize<'a>>(
    kind: Kind,
    bytes: &'a [u8],
) -> Result<T, Damage> {
    let (found, _, content) = open(bytes)?;
    Damage::unless(found == kind, "it is another kind of file")?;
    postcard::from_bytes(content).map_err(Damage::new)
}

/// The kind, version and content of an intact file. This much is the same in every format.
fn open(bytes: &[u8]) -> Result<(Kind, u16, &[u8]), Damage> {
    let Some((wrapped @ &[a, b, c, d, low, high, ref content @ ..], checksum)) =
        bytes.split_last_chunk()
    else {
        return Err(Damage::new("it is cut short"));
    };
    Damage::unless(xxh3_128(wrapped).to_le_bytes() == *checksum, "its checksum is wrong")?;
    Ok(([a, b, c, d], u16::from_le_bytes([low, high]), content))
}

/// Fails if a file is intact and of another format, whatever else that format has changed. A damaged
/// file passes, and is found out when it is read.
///
/// Call this first on the file that says what a folder or a store is, which may be wrapped in either way.
pub fn check_format(file: &[u8]) -> Result<(), OtherFormat> {
    #[derive(Deserialize)]
    struct Numbered {
        /// In the first format, a shared store had no number.
        format: Option<u16>,
    }
    let json = || unwrap_json(file).map(|it: Numbered| it.format.unwrap_or(1));
    let version = open(file).map(|(_, version, _)| version).or_else(|_| json());
    version.map_or(Ok(()), OtherFormat::unless_ours)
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
    fn a_flipped_bit_is_never_taken_for_another_format() {
        let json = wrap_json(&serde_json::json!({"format": VERSION}));
        for file in [wrap(*b"TEST", &1_u8), json] {
            for bit in 0..file.len() * 8 {
                let mut flipped = file.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(check_format(&flipped), Ok(()), "bit {bit}");
            }
        }
    }

    #[test]
    fn one_kind_does_not_pass_for_another() {
        assert!(unwrap::<u8>(*b"THAT", &wrap(*b"THIS", &1_u8)).is_err());
    }
}
