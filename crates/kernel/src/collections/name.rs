//! Names of actors and rows: bytes that are nearly always short.
//!
//! A short name lies in its table, not behind a pointer, and two of them are compared as numbers.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its length and its variant, a short name fills six words.
const SHORT_BYTES: usize = 46;

/// Bytes, in their usual order.
///
/// Invariant: a name that can be short is.
#[derive(Debug, Clone, Eq)]
pub(crate) enum Name {
    /// The bytes, zeros, and last the length. So padded, names keep their order.
    Short([u8; SHORT_BYTES + 1]),
    Long(Arc<[u8]>),
}

impl Name {
    /// The parts, end to end.
    #[inline(always)]
    pub fn of<const N: usize>(parts: [&[u8]; N]) -> Self {
        if parts.iter().map(|part| part.len()).sum::<usize>() > SHORT_BYTES {
            return Self::Long(parts.concat().into());
        }
        let (mut padded, mut length) = ([0; SHORT_BYTES + 1], 0);
        for part in parts {
            padded[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        padded[SHORT_BYTES] = length as u8;
        Self::Short(padded)
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Short(padded) => &padded[..padded[SHORT_BYTES].into()],
            Self::Long(bytes) => bytes,
        }
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (Self::Short(left), Self::Short(right)) = (self, other) else {
            return self.bytes().cmp(other.bytes());
        };
        let from = |start: usize| {
            let number = |padded: &[u8]| padded[start..].first_chunk().copied();
            number(left).map(u128::from_be_bytes).cmp(&number(right).map(u128::from_be_bytes))
        };
        from(0).then_with(|| from(16)).then_with(|| from(SHORT_BYTES + 1 - 16))
    }
}

impl PartialEq for Name {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(self.bytes());
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes())
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self::of([bytes]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_any_length_compare_as_their_bytes_do() {
        let mut all = Vec::new();
        for length in 0..SHORT_BYTES + 3 {
            for (fill, last) in [(0, 0), (0, 1), (0, 0xff), (0xff, 0), (0xff, 0xff)] {
                all.extend([vec![fill; length], [vec![fill; length], vec![last]].concat()]);
            }
        }
        for (left, right) in all.iter().flat_map(|left| all.iter().map(move |right| (left, right)))
        {
            let (one, other) = (Name::of([left]), Name::of([right]));
            assert_eq!((one.cmp(&other), one == other), (left.cmp(right), left == right));
        }
    }
}
