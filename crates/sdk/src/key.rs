//! Map keys, as bytes that sort the way the keys do.
//!
//! No key's bytes are a prefix of another's of the same type. That is what lets a tuple be its parts
//! end to end, and still sort by the first part and then the second.
//!
//! | Type | Bytes |
//! |---|---|
//! | unsigned integers, `bool` | big-endian |
//! | signed integers | big-endian, with the sign bit flipped |
//! | strings, byte vectors | the bytes, with `00` written as `00 01`, and then `00 00` |

use crate::bytes::{append, has_zero};

/// Something that a [`Map`](crate::Map) can be searched by: a [`Key`], or a borrowed form of one.
pub trait WriteKey {
    /// Appends the key's bytes, which must sort as the keys do and never be a prefix of another's.
    fn write_key(&self, bytes: &mut Vec<u8>);
}

/// The key of a [`Map`](crate::Map): an integer, a `bool`, a string, bytes, or a tuple of those.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a map's key",
    note = "use an integer, a `bool`, a `String`, a `Vec<u8>`, or a tuple of those"
)]
pub trait Key: WriteKey + Sized {
    /// Takes one key off the front of `bytes`.
    fn read_key(bytes: &mut &[u8]) -> Option<Self>;
}

/// Holds most keys whole, so that encoding one allocates once.
const USUAL_KEY_BYTES: usize = 64;

pub(crate) fn encode(key: &(impl WriteKey + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_KEY_BYTES);
    key.write_key(&mut bytes);
    bytes
}

pub(crate) fn decode<K: Key>(mut bytes: &[u8]) -> Option<K> {
    K::read_key(&mut bytes).filter(|_| bytes.is_empty())
}

/// The first bytes that sort after everything that starts with `prefix`, if there are any.
pub(crate) fn after(mut prefix: Vec<u8>) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    prefix.truncate(last + 1);
    prefix[last] += 1;
    Some(prefix)
}

macro_rules! integer_keys {
    ($($integer:ty)*) => {$(
        // `MIN` is the sign bit of a signed type, and zero for an unsigned one.
        impl WriteKey for $integer {
            fn write_key(&self, bytes: &mut Vec<u8>) {
                bytes.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }
        }

        impl Key for $integer {
            fn read_key(bytes: &mut &[u8]) -> Option<Self> {
                let (head, rest) = bytes.split_first_chunk()?;
                *bytes = rest;
                Some(Self::from_be_bytes(*head) ^ Self::MIN)
            }
        }
    )*};
}

integer_keys!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

impl WriteKey for bool {
    fn write_key(&self, bytes: &mut Vec<u8>) {
        bytes.push(u8::from(*self));
    }
}

impl Key for bool {
    fn read_key(bytes: &mut &[u8]) -> Option<Self> {
        u8::read_key(bytes)?.try_into().ok()
    }
}

impl WriteKey for [u8] {
    fn write_key(&self, bytes: &mut Vec<u8>) {
        let rest = if has_zero(self) { write_zeros(self, bytes) } else { self };
        append(bytes, rest, &[0, 0]);
    }
}

/// Writes a key up to its last zero, and returns the rest.
#[cold]
#[inline(never)]
fn write_zeros<'a>(mut key: &'a [u8], bytes: &mut Vec<u8>) -> &'a [u8] {
    while let Some(zero) = key.iter().position(|&byte| byte == 0) {
        bytes.extend_from_slice(&key[..=zero]);
        bytes.push(1);
        key = &key[zero + 1..];
    }
    key
}

impl WriteKey for Vec<u8> {
    fn write_key(&self, bytes: &mut Vec<u8>) {
        self.as_slice().write_key(bytes);
    }
}

impl Key for Vec<u8> {
    fn read_key(bytes: &mut &[u8]) -> Option<Self> {
        let mut key = Self::new();
        loop {
            match u8::read_key(bytes)? {
                0 if !bool::read_key(bytes)? => return Some(key),
                byte => key.push(byte),
            }
        }
    }
}

impl WriteKey for str {
    fn write_key(&self, bytes: &mut Vec<u8>) {
        self.as_bytes().write_key(bytes);
    }
}

impl WriteKey for String {
    fn write_key(&self, bytes: &mut Vec<u8>) {
        self.as_bytes().write_key(bytes);
    }
}

impl Key for String {
    fn read_key(bytes: &mut &[u8]) -> Option<Self> {
        Self::from_utf8(Vec::read_key(bytes)?).ok()
    }
}

macro_rules! tuple_key {
    ($($part:ident $index:tt),*) => {
        impl<$($part: WriteKey),*> WriteKey for ($($part,)*) {
            fn write_key(&self, bytes: &mut Vec<u8>) {
                $(self.$index.write_key(bytes);)*
            }
        }

        impl<$($part: Key),*> Key for ($($part,)*) {
            fn read_key(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($part::read_key(bytes)?,)*))
            }
        }
    };
}

tuple_key!(A 0, B 1);
tuple_key!(A 0, B 1, C 2);
tuple_key!(A 0, B 1, C 2, D 3);

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;

    /// Every pair sorts as its bytes do, no key's bytes start another's, and all come back.
    fn check<K: Key + Ord + Debug>(keys: &[K]) {
        for left in keys {
            let bytes = encode(left);
            assert_eq!(decode(&bytes).as_ref(), Some(left));
            for right in keys {
                let other = encode(right);
                assert_eq!(bytes.cmp(&other), left.cmp(right), "{left:?} and {right:?}");
                assert_eq!(other.starts_with(&bytes), left == right, "{left:?} and {right:?}");
                let beyond = after(bytes.clone()).is_some_and(|after| other >= after);
                assert_eq!(beyond, right > left, "{right:?} after {left:?}");
            }
        }
    }

    fn pairs<A: Clone, B: Clone>(firsts: &[A], seconds: &[B]) -> Vec<(A, B)> {
        let with = |first: A| seconds.iter().map(move |second| (first.clone(), second.clone()));
        firsts.iter().cloned().flat_map(with).collect()
    }

    #[test]
    fn integers_sort_by_value() {
        check(&[false, true]);
        check(&Vec::from_iter(i8::MIN..=i8::MAX));
        check(&[0, 1, 255, 256, u64::MAX - 1, u64::MAX]);
        check(&[i128::MIN, -256, -1, 0, 1, 255, i128::MAX]);
    }

    #[test]
    fn strings_and_tuples_sort_part_by_part_whatever_bytes_they_hold() {
        let pieces: [&[u8]; 5] = [&[], &[0], &[1], &[2], &[255]];
        let strings: Vec<_> =
            pairs(&pieces, &pieces).iter().map(|(a, b)| [*a, *b].concat()).collect();
        check(&pairs(&strings, &strings));
        check(&pairs(&["", "a", "a\0", "ab", "é"].map(String::from), &[-1, 0, i16::MAX]));
    }
}
