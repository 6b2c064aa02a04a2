//! Postcard, as the kernel uses it: into buffers that are reused, and with nothing left over.
//!
//! The format is the library's, and a test holds the two to the same bytes. The code is ours because a
//! delivery encodes and decodes some twenty small values, and the library calls `memcpy` for every number.

mod pen;
mod read;
mod write;

use std::fmt::Display;

use serde::{Deserialize, Serialize};

pub(crate) use self::pen::{NUMBER_BYTES_MAX, Pen, write_within};
pub(crate) use self::read::{Reader, text};
use self::write::Writer;

/// Writes fields of fixed sizes in one piece.
macro_rules! put {
    ($pen:expr, $size:literal: $($field:expr),+) => {{
        let (mut piece, mut at) = ([0; $size], 0);
        $(let field = $field; piece[at..at + field.len()].copy_from_slice(&field); at += field.len();)+
        assert!(at == $size);
        $pen.raw(&piece)
    }};
}
pub(crate) use put;

/// A checksum, which is no shorter for being spelt as a number.
#[derive(Serialize)]
pub(crate) struct Word(#[serde(with = "crank_abi::words")] pub u64);

/// Nobody asks why, and an error with no size keeps results out of memory.
#[derive(Debug, thiserror::Error)]
#[error("not postcard")]
pub(crate) struct Malformed;

/// Writes a value at the end of a buffer, as postcard would, but sooner.
#[inline(always)]
pub fn append(buffer: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    value.serialize(Writer(buffer)).expect("the kernel's types all encode");
}

/// Writes a value in place of what a buffer held.
pub(crate) fn encode<'a>(buffer: &'a mut Vec<u8>, value: &impl Serialize) -> &'a [u8] {
    buffer.clear();
    append(buffer, value);
    buffer
}

/// Reads one value, and returns what follows it.
#[inline]
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    let mut reader = Reader(bytes);
    T::deserialize(&mut reader).ok().map(|value| (value, reader.0))
}

/// Reads one value that fills the bytes exactly.
#[inline]
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let mut reader = Reader(bytes);
    T::deserialize(&mut reader).ok().filter(|_| reader.0.is_empty())
}

impl serde::ser::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

impl serde::de::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

#[cfg(test)]
mod tests;
