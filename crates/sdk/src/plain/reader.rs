//! Reading a value in the one form in which it is written, trusting none of it.

#![allow(unsafe_code, reason = "a slice would be two numbers to update at each step")]

use std::marker::PhantomData;
use std::ptr::NonNull;
use std::slice;

use crate::bytes::{is_ascii, to_block};
use crate::cbor::major;

/// What is left of a value. It takes integers and lengths only in their shortest form.
///
/// Invariant: the bytes from `at` to `end` are the end of a slice that lives for `'a`.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    at: *const u8,
    end: *const u8,
    bytes: PhantomData<&'a [u8]>,
}

impl<'a> Reader<'a> {
    /// Reads a whole value.
    #[inline(always)]
    pub(crate) fn whole<T>(
        bytes: &'a [u8],
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let range = bytes.as_ptr_range();
        let mut reader = Self { at: range.start, end: range.end, bytes: PhantomData };
        read(&mut reader).filter(|_| reader.at == reader.end)
    }

    /// Reads with a copy of itself. No caller can see that, so it stays in registers.
    #[inline(always)]
    pub fn with_copy<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut copy = *self;
        let value = read(&mut copy);
        *self = copy;
        value
    }

    /// Passes over these bytes, if they are next.
    #[inline(always)]
    pub fn takes<const N: usize>(&mut self, expected: &[u8; N]) -> bool {
        let mut ahead = *self;
        let is_next = ahead.expect(expected).is_some();
        if is_next {
            self.at = ahead.at;
        }
        is_next
    }

    /// The same, or gives up.
    #[inline(always)]
    pub fn expect<const N: usize>(&mut self, expected: &[u8; N]) -> Option<()> {
        equal(self.array()?, expected).then_some(())
    }

    /// Reads the head of a map.
    #[inline(always)]
    pub fn members(&mut self) -> Option<usize> {
        self.length(major::MAP)
    }

    /// Reads a head of this major type. The length may be a lie.
    #[inline(always)]
    pub(super) fn length(&mut self, major: u8) -> Option<usize> {
        match self.byte()? ^ major {
            small @ ..24 => Some(small.into()),
            code => {
                let mut apart = *self;
                let length = apart.long_length(code);
                self.at = apart.at;
                length
            }
        }
    }

    #[inline(never)]
    fn long_length(&mut self, code: u8) -> Option<usize> {
        self.number(code)?.try_into().ok()
    }

    #[inline(always)]
    pub(super) fn unsigned(&mut self) -> Option<u64> {
        let first = self.byte()?;
        self.number(first)
    }

    /// Reads the number that an integer has in its head, and whether that stands for `-1 - number`.
    #[inline(always)]
    pub(super) fn signed(&mut self) -> Option<(u64, bool)> {
        let first = self.byte()?;
        Some((self.number(first & !major::NEGATIVE)?, first & major::NEGATIVE != 0))
    }

    #[inline(always)]
    fn number(&mut self, code: u8) -> Option<u64> {
        let at_least = |number: u64, least: u64| (number >= least).then_some(number);
        match code {
            ..24 => Some(code.into()),
            24 => at_least(self.byte()?.into(), 24),
            25 => at_least(u16::from_be_bytes(*self.array()?).into(), 1 << 8),
            26 => at_least(u32::from_be_bytes(*self.array()?).into(), 1 << 16),
            27 => at_least(wide(self.array()?), 1 << 32),
            _ => None,
        }
    }

    #[inline(always)]
    pub(super) fn text(&mut self) -> Option<String> {
        let length = self.length(major::TEXT)?;
        let block = copy_text(self.take(length)?)?;
        // SAFETY: it is a block of that many bytes of text.
        Some(unsafe { String::from_raw_parts(block.as_ptr(), length, length) })
    }

    #[inline(always)]
    pub(super) fn byte(&mut self) -> Option<u8> {
        self.array().map(|[byte]| *byte)
    }

    #[inline(always)]
    pub(super) fn array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        self.take(N)?.try_into().ok()
    }

    #[inline(always)]
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        // SAFETY: by the invariant, and since that many bytes are left.
        unsafe {
            (length <= self.end.offset_from_unsigned(self.at)).then(|| {
                let taken = slice::from_raw_parts(self.at, length);
                self.at = self.at.add(length);
                taken
            })
        }
    }
}

/// With a constant this becomes a few loads, and one branch.
#[inline(always)]
fn equal<const N: usize>(left: &[u8; N], right: &[u8; N]) -> bool {
    // No closure or iterator, since the compiler leaves those as calls here. The last word may overlap the one before.
    macro_rules! by {
        ($word:ty) => {{
            let (mut all, mut next) = (0, 0);
            while next < N {
                let at = if N - next < size_of::<$word>() { N - size_of::<$word>() } else { next };
                // SAFETY: a word from there lies within both.
                all |= unsafe {
                    left.as_ptr().add(at).cast::<$word>().read_unaligned()
                        ^ right.as_ptr().add(at).cast::<$word>().read_unaligned()
                };
                next += size_of::<$word>();
            }
            all == 0
        }};
    }
    match N {
        0..2 => by!(u8),
        2..4 => by!(u16),
        4..8 => by!(u32),
        _ => by!(u64),
    }
}

/// Not inlined, since WebAssembly takes dozens of instructions to turn the bytes round.
#[inline(never)]
fn wide(bytes: &[u8; 8]) -> u64 {
    u64::from_be_bytes(*bytes)
}

#[inline(never)]
fn copy_text(bytes: &[u8]) -> Option<NonNull<u8>> {
    (is_ascii(bytes) || is_utf8(bytes)).then(|| to_block(bytes))
}

/// Slow for short text.
#[cold]
#[inline(never)]
fn is_utf8(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_ok()
}
