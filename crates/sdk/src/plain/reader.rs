//! Reading the usual form of a value, trusting none of it.

use std::slice::Iter;

use crate::bytes::{equal, is_ascii, to_vec};
use crate::cbor::major;

/// What is left of a value. It takes integers and lengths only in their shortest form.
#[derive(Clone)]
pub struct Reader<'a> {
    rest: Iter<'a, u8>,
    is_canonical: bool,
}

impl<'a> Reader<'a> {
    /// Reads a whole value, and says whether writing it would give these very bytes.
    #[inline(always)]
    pub(crate) fn whole<T>(
        bytes: &'a [u8],
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<(T, bool)> {
        let mut reader = Self { rest: bytes.iter(), is_canonical: true };
        let value = read(&mut reader)?;
        (reader.rest.len() == 0).then_some((value, reader.is_canonical))
    }

    /// Notes that the value would be written otherwise: in another order, or with other members.
    #[inline(always)]
    pub fn note_unusual(&mut self) {
        self.is_canonical = false;
    }

    /// Passes over these bytes, if they are next.
    #[inline(always)]
    pub fn takes<const N: usize>(&mut self, expected: &[u8; N]) -> bool {
        match self.rest.as_slice().split_first_chunk::<N>() {
            Some((found, rest)) if equal(found, expected) => {
                self.rest = rest.iter();
                true
            }
            _ => false,
        }
    }

    /// Reads the head of a map.
    #[inline(always)]
    pub fn members(&mut self) -> Option<usize> {
        self.length(major::MAP)
    }

    #[inline(always)]
    pub(super) fn array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        let (bytes, rest) = self.rest.as_slice().split_first_chunk()?;
        self.rest = rest.iter();
        Some(bytes)
    }

    /// Reads the head of this major type. A length is its number, and is never trusted with memory.
    #[inline(always)]
    pub(super) fn length(&mut self, major: u8) -> Option<usize> {
        match self.rest.next()? ^ major {
            small @ ..24 => Some(small.into()),
            code => {
                let (length, width) = long_length(code, self.rest.as_slice())?;
                self.rest.nth(width as usize - 1)?;
                Some(length as usize)
            }
        }
    }

    #[inline(always)]
    pub(super) fn unsigned(&mut self) -> Option<u64> {
        let first = *self.rest.next()?;
        self.number(first)
    }

    /// Reads the number that an integer has in its head, and whether that stands for `-1 - number`.
    #[inline(always)]
    pub(super) fn signed(&mut self) -> Option<(u64, bool)> {
        let first = *self.rest.next()?;
        Some((self.number(first & !major::NEGATIVE)?, first & major::NEGATIVE != 0))
    }

    #[inline(always)]
    fn number(&mut self, code: u8) -> Option<u64> {
        let (number, least) = match code {
            ..24 => return Some(code.into()),
            24 => ((*self.rest.next()?).into(), 24),
            25 => (u16::from_be_bytes(*self.array()?).into(), 1 << 8),
            26 => (u32::from_be_bytes(*self.array()?).into(), 1 << 16),
            27 => (wide(self.array()?), 1 << 32),
            _ => return None,
        };
        (number >= least).then_some(number)
    }

    #[inline(always)]
    pub(super) fn text(&mut self) -> Option<String> {
        let length = self.length(major::TEXT)?;
        let (text, rest) = self.rest.as_slice().split_at_checked(length)?;
        self.rest = rest.iter();
        to_string(text)
    }
}

/// A length of 24 or more, and how many bytes it takes. Not inlined, since most are shorter.
#[inline(never)]
fn long_length(code: u8, bytes: &[u8]) -> Option<(u32, u8)> {
    let mut reader = Reader { rest: bytes.iter(), is_canonical: true };
    let length = reader.number(code)?.try_into().ok()?;
    Some((length, (bytes.len() - reader.rest.len()) as u8))
}

/// Not inlined, since WebAssembly takes dozens of instructions to turn the bytes round.
#[inline(never)]
fn wide(bytes: &[u8; 8]) -> u64 {
    u64::from_be_bytes(*bytes)
}

#[inline(never)]
#[allow(unsafe_code, reason = "the full check is slow for short text")]
fn to_string(bytes: &[u8]) -> Option<String> {
    let is_text = is_ascii(bytes) || str::from_utf8(bytes).is_ok();
    // SAFETY: that was just checked.
    is_text.then(|| unsafe { String::from_utf8_unchecked(to_vec(bytes)) })
}
