//! Names of actors and rows: bytes that are nearly always short.
//!
//! A short name lies in its table, not behind a pointer, and two of them are compared as numbers.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its length and its variant, a short name fills six words.
const SHORT_BYTES: usize = 46;

/// The bytes, zeros, and last the length. So padded, names keep their order.
type Padded = [u8; SHORT_BYTES + 1];

/// It fills three aligned vectors, and the compiler keeps a name's variant in its last byte. With the variant first, every copy
/// would be in odd pieces, and the processor cannot read those back at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(C, align(8))]
pub(crate) struct Short(Padded, Zero);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum Zero {
    Zero,
}

const _: () = assert!(size_of::<Option<Name>>() == size_of::<Short>());

/// Bytes, in their usual order.
///
/// Invariant: a name that can be short is.
#[derive(Debug, Clone, Eq)]
pub(crate) enum Name {
    Short(Short),
    Long(Arc<[u8]>),
}

impl Name {
    /// The parts, end to end.
    #[inline(always)]
    pub fn of<const N: usize>(parts: [&[u8]; N]) -> Self {
        let mut short = Short([0; _], Zero::Zero);
        let Some(length) = join(&mut short.0[..SHORT_BYTES], parts).map(<[u8]>::len) else {
            return Self::Long(parts.concat().into());
        };
        short.0[SHORT_BYTES] = length as u8;
        Self::Short(short)
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Short(Short(padded, _)) => &padded[..padded[SHORT_BYTES].into()],
            Self::Long(bytes) => bytes,
        }
    }
}

/// Writes the parts end to end, if they fit.
#[inline(always)]
pub(crate) fn join<'r, const N: usize>(room: &'r mut [u8], parts: [&[u8]; N]) -> Option<&'r [u8]> {
    let (all, mut rest) = (room.len(), &mut *room);
    for part in parts {
        copy(rest.split_off_mut(..part.len())?, part);
    }
    let length = all - rest.len();
    Some(&room[..length])
}

/// Copies the first few bytes and the last, which may overlap. Most names are too short to be worth a call of `memcpy`.
#[inline(always)]
fn copy(room: &mut [u8], bytes: &[u8]) {
    // As arrays, the compiler would merge all these cases into one such call.
    macro_rules! ends {
        ($word:ty) => {{
            const BYTES: usize = size_of::<$word>();
            for at in [0, bytes.len() - BYTES] {
                let word = <$word>::from_ne_bytes(*bytes[at..].first_chunk().expect("it fits"));
                *room[at..].first_chunk_mut().expect("it fits") = word.to_ne_bytes();
            }
        }};
    }
    match bytes.len() {
        0 => {}
        4..8 => ends!(u32),
        8..16 => ends!(u64),
        16..=32 => ends!(u128),
        _ => room.copy_from_slice(bytes),
    }
}

/// Most names are too short to be worth a call of `memcmp`. One copy of this code serves all callers.
#[inline(always)]
pub(crate) fn are_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(never)]
    fn contents(left: &[u8], right: &[u8]) -> bool {
        are_equal_inline(left, right)
    }
    left.len() == right.len() && contents(left, right)
}

/// Compares the first few bytes and the last, which may overlap.
#[inline(always)]
pub(crate) fn are_equal_inline(left: &[u8], right: &[u8]) -> bool {
    // As arrays, the compiler would merge all these cases into one call of `memcmp`.
    #[inline(always)]
    fn ends<const N: usize, T: Eq>(left: &[u8], right: &[u8], join: fn([u8; N]) -> T) -> bool {
        let both = |bytes: &[u8]| Some((join(*bytes.first_chunk()?), join(*bytes.last_chunk()?)));
        both(left) == both(right)
    }
    left.len() == right.len()
        && match left.len() {
            0..2 => left.first() == right.first(),
            2..4 => ends(left, right, u16::from_ne_bytes),
            4..8 => ends(left, right, u32::from_ne_bytes),
            8..16 => ends(left, right, u64::from_ne_bytes),
            16..=32 => ends(left, right, u128::from_ne_bytes),
            _ => left == right,
        }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (Self::Short(Short(left, _)), Self::Short(Short(right, _))) = (self, other) else {
            return self.bytes().cmp(other.bytes());
        };
        for start in [0, 8, 16, 24, 32, SHORT_BYTES + 1 - 8] {
            let word = |padded: &[u8]| {
                u64::from_be_bytes(*padded[start..].first_chunk().expect("it fits"))
            };
            if word(left) != word(right) {
                return word(left).cmp(&word(right));
            }
        }
        Ordering::Equal
    }
}

impl PartialEq for Name {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            // Pieces are compared in place, where the whole would be a call.
            (Self::Short(Short(left, _)), Self::Short(Short(right, _))) => {
                left.first_chunk::<32>() == right.first_chunk()
                    && left[32..40] == right[32..40]
                    && left[39..] == right[39..]
            }
            (Self::Long(left), Self::Long(right)) => are_equal(left, right),
            _ => false,
        }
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
    fn a_name_is_its_parts_end_to_end_at_every_length() {
        let bytes = Vec::from_iter(1..=70);
        for (cut, end) in (0..bytes.len()).flat_map(|end| (0..=end).map(move |cut| (cut, end))) {
            assert_eq!(Name::of([&bytes[..cut], &bytes[cut..end]]).bytes(), &bytes[..end]);
        }
    }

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
