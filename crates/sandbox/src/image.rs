//! A waiting task as bytes: the words in which the guest differs from its pristine state.
//!
//! ```text
//! image = pages grown, patch of globals, patch of memory, checksum
//! patch = { length in words, words skipped since the last run, the words }, 0
//! ```
//!
//! Numbers are LEB128. An image depends on the guest's contents alone, not on which cards happened
//! to be marked. The checksum is seeded by the module's hash, so it also ties the two together.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;

pub const WORD_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;

/// A waiting task: how the guest's memory and globals differ from the module's pristine image.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Image(pub Arc<[u8]>);

/// Writes an image into a buffer that outlives it.
pub struct ImageWriter<'a>(&'a mut Vec<u8>);

impl<'a> ImageWriter<'a> {
    pub fn new(buffer: &'a mut Vec<u8>, pages_grown: usize) -> Self {
        buffer.clear();
        let mut writer = Self(buffer);
        writer.number(pages_grown);
        writer
    }

    /// Records where `now` differs from `pristine`, looking only within `parts`, which are in
    /// order, apart from each other and on word boundaries.
    pub fn patch(
        &mut self,
        now: &[u8],
        pristine: &[u8],
        parts: impl Iterator<Item = Range<usize>>,
    ) {
        let (now, _) = now.as_chunks::<WORD_BYTES>();
        let (pristine, _) = pristine.as_chunks::<WORD_BYTES>();
        let mut written_to = 0;
        for part in parts {
            let (mut at, end) = (part.start / WORD_BYTES, part.end / WORD_BYTES);
            while at < end {
                at += same_words(&now[at..end], &pristine[at..end]);
                let pairs = now[at..end].iter().zip(&pristine[at..end]);
                let length = pairs.take_while(|(now, pristine)| now != pristine).count();
                if length > 0 {
                    self.number(length);
                    self.number(at - written_to);
                    self.0.extend_from_slice(now[at..at + length].as_flattened());
                    at += length;
                    written_to = at;
                }
            }
        }
        self.number(0);
    }

    pub fn finish(self, module_hash: &[u8; 32]) -> Image {
        let checksum = checksum(self.0, module_hash);
        self.0.extend_from_slice(&checksum);
        Image(self.0.as_slice().into())
    }

    fn number(&mut self, mut number: usize) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }
}

/// How many words the two begin with alike. Most of a dirty card is unchanged, so this takes strides.
fn same_words(left: &[[u8; WORD_BYTES]], right: &[[u8; WORD_BYTES]]) -> usize {
    const STRIDE: usize = 4;
    let strides = left.as_chunks::<STRIDE>().0.iter().zip(right.as_chunks::<STRIDE>().0);
    let skipped = STRIDE * strides.take_while(|(left, right)| left == right).count();
    let rest = left[skipped..].iter().zip(&right[skipped..]);
    skipped + rest.take_while(|(left, right)| left == right).count()
}

/// Reads an image in the order in which it was written, trusting none of it.
pub struct ImageReader<'a>(&'a [u8]);

impl<'a> ImageReader<'a> {
    /// Returns the reader and the number of pages grown.
    pub fn new(image: &'a Image, module_hash: &[u8; 32]) -> Result<(Self, usize), Fault> {
        let (body, found) = image.0.split_last_chunk::<CHECKSUM_BYTES>().ok_or_else(damaged)?;
        if *found != checksum(body, module_hash) {
            return Err(damaged());
        }
        let mut reader = Self(body);
        let pages_grown = reader.number()?;
        Ok((reader, pages_grown))
    }

    /// Applies the next patch, and tells `written` of each range of bytes that it changes.
    pub fn patch(
        &mut self,
        target: &mut [u8],
        mut written: impl FnMut(Range<usize>),
    ) -> Result<(), Fault> {
        let mut end = 0;
        loop {
            let length = self.number()? * WORD_BYTES;
            if length == 0 {
                return Ok(());
            }
            let start = end + self.number()? * WORD_BYTES;
            end = start + length;
            let words = self.0.split_off(..length).ok_or_else(damaged)?;
            target.get_mut(start..end).ok_or_else(damaged)?.copy_from_slice(words);
            written(start..end);
        }
    }

    /// Reads at most 28 bits, so that no arithmetic on the result can overflow.
    fn number(&mut self) -> Result<usize, Fault> {
        let mut number = 0;
        for shift in [0, 7, 14, 21] {
            let byte = *self.0.split_off_first().ok_or_else(damaged)?;
            number |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(damaged())
    }
}

fn checksum(body: &[u8], module_hash: &[u8; 32]) -> [u8; CHECKSUM_BYTES] {
    let seed = u32::from_le_bytes(*module_hash.first_chunk().expect("a hash is longer"));
    (xxh3_64(body) as u32 ^ seed).to_le_bytes()
}

#[cold]
fn damaged() -> Fault {
    Fault("a task's image is damaged, or belongs to another module".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The checksum stops accidents, so these images are given a right one to get past it.
    #[test]
    fn nonsense_under_a_right_checksum_is_a_fault() {
        let bodies: [&[u8]; 6] = [
            &[],
            &[0],
            &[0, 1, 0, 9, 9, 9],
            &[0, 1, 2, 9, 9, 9, 9, 9, 9, 9, 9, 0],
            &[0, 0xff, 0xff, 0xff, 0x7f, 0xff, 0xff, 0xff, 0x7f],
            &[0xff; 12],
        ];
        for body in bodies {
            let image = Image([body, &checksum(body, &[7; 32])].concat().into());
            let read = ImageReader::new(&image, &[7; 32])
                .and_then(|(mut reader, _)| reader.patch(&mut [0; 16], |_| {}));
            assert!(read.is_err(), "{body:?}");
        }
    }
}
