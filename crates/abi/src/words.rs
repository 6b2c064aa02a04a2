//! For `#[serde(with)]`: bytes that go whole, where serde would hand them over one at a time.
//!
//! The only thing that postcard writes as eight bare bytes at once is an `f64`, so that is what they pass for.
//! Nothing computes with it, so every bit is kept. A format for people gets the plain array.

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What is a whole number of words.
pub trait Words: Copy {
    /// Its bytes.
    type Bytes: Serialize + DeserializeOwned + Default + AsRef<[u8]> + AsMut<[u8]>;

    /// Takes it apart.
    fn to_bytes(self) -> Self::Bytes;

    /// Puts it together.
    fn from_bytes(bytes: Self::Bytes) -> Self;
}

macro_rules! words {
    ($($type:ty: $bytes:ty, $to:path, $from:path;)*) => {$(
        impl Words for $type {
            type Bytes = $bytes;

            #[inline(always)]
            fn to_bytes(self) -> $bytes {
                $to(self)
            }

            #[inline(always)]
            fn from_bytes(bytes: $bytes) -> Self {
                $from(bytes)
            }
        }
    )*};
}

words! {
    u64: [u8; 8], u64::to_le_bytes, u64::from_le_bytes;
    [u8; 8]: Self, std::convert::identity, std::convert::identity;
    [u8; 16]: Self, std::convert::identity, std::convert::identity;
    [u8; 32]: Self, std::convert::identity, std::convert::identity;
}

/// Writes a value.
#[inline(always)]
pub fn serialize<T: Words, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let bytes = value.to_bytes();
    if serializer.is_human_readable() {
        return bytes.serialize(serializer);
    }
    let (words, _) = bytes.as_ref().as_chunks();
    let mut tuple = serializer.serialize_tuple(words.len())?;
    words.iter().try_for_each(|word| tuple.serialize_element(&f64::from_le_bytes(*word)))?;
    tuple.end()
}

/// Reads one.
#[inline(always)]
pub fn deserialize<'de, T: Words, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    let bytes = match deserializer.is_human_readable() {
        true => T::Bytes::deserialize(deserializer),
        false => deserializer.deserialize_tuple(size_of::<T>() / 8, Filling(T::Bytes::default())),
    };
    bytes.map(T::from_bytes)
}

struct Filling<B>(B);

impl<'de, B: AsMut<[u8]>> Visitor<'de> for Filling<B> {
    type Value = B;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("words")
    }

    #[inline(always)]
    fn visit_seq<A: SeqAccess<'de>>(mut self, mut words: A) -> Result<B, A::Error> {
        for word in self.0.as_mut().as_chunks_mut().0 {
            let next: Option<f64> = words.next_element()?;
            *word = next.ok_or_else(|| A::Error::custom("too few words"))?.to_le_bytes();
        }
        Ok(self.0)
    }
}
