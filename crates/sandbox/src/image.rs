//! A waiting task as bytes: the words in which the guest differs from its pristine state.
//!
//! ```text
//! image = pages grown, patch of globals, patch of memory, checksum
//! patch = { a byte with a bit for each word that differs, lines skipped, those words }, 0
//! ```
//!
//! A line is eight words, which can be compared at once. Numbers are LEB128. An image depends on the
//! guest's contents alone, not on which cards happened to be marked. The checksum is seeded by the
//! module's hash, so it also ties the two together.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;
use crate::rules::MAX_MEMORY_BYTES;
use crate::simd::{Line, Simd};

pub const WORD_BYTES: usize = 8;
pub const LINE_BYTES: usize = 8 * WORD_BYTES;
const CHECKSUM_BYTES: usize = 8;
/// The longest number that is written: that of the lines in the largest memory.
const NUMBER_BYTES_MAX: usize = 3;
const _: () = assert!(MAX_MEMORY_BYTES / LINE_BYTES < 1 << (7 * NUMBER_BYTES_MAX));
const LINE_RECORD_BYTES_MAX: usize = 1 + NUMBER_BYTES_MAX + LINE_BYTES;

/// A waiting task: how the guest's memory and globals differ from the module's pristine image.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Image(pub Arc<[u8]>);

impl Image {
    /// The checksum that it ends with.
    pub fn checksum(&self) -> u64 {
        self.0.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }

    /// Whether it is as it was written, by this module. A run checks that by itself.
    pub fn is_intact(&self, module_hash: &[u8; 32]) -> bool {
        self.body(module_hash).is_some()
    }

    /// By how many pages its task's memory has grown, unless it is damaged.
    pub(crate) fn pages_grown(&self) -> usize {
        ImageReader(&self.0).number().unwrap_or(0)
    }

    fn body(&self, module_hash: &[u8; 32]) -> Option<&[u8]> {
        let (body, found) = self.0.split_last_chunk()?;
        (*found == checksum(body, module_hash)).then_some(body)
    }
}

/// The most bytes in the image of a guest that has changed so many bytes of memory and globals.
pub fn image_bytes_max(changed_bytes: usize) -> usize {
    changed_bytes / LINE_BYTES * LINE_RECORD_BYTES_MAX + NUMBER_BYTES_MAX + 2 + CHECKSUM_BYTES
}

/// Writes an image, by way of a buffer that outlives it.
pub struct ImageWriter<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> ImageWriter<'a> {
    /// The buffer must have [`image_bytes_max`].
    pub fn new(buffer: &'a mut [u8], pages_grown: usize) -> Self {
        let length = write_number(buffer.first_chunk_mut().expect("it has room"), pages_grown);
        Self { buffer, length }
    }

    /// Records where `now` differs from `pristine`, looking only within `parts`, which are in
    /// order, apart from each other and in whole lines. Beyond its end, `pristine` is zero.
    #[inline(always)]
    pub fn patch(
        &mut self,
        simd: Simd,
        (now, pristine): (&[u8], &[u8]),
        parts: impl Iterator<Item = Range<usize>>,
    ) {
        let (now, pristine) = (now.as_chunks().0, pristine.as_chunks().0);
        let mut next_line = 0;
        for part in parts {
            let lines = part.start / LINE_BYTES..part.end / LINE_BYTES;
            for (line, now) in lines.clone().zip(&now[lines]) {
                let mask = simd.differing_words(now, pristine.get(line).unwrap_or(&[0; _]));
                if mask != 0 {
                    self.line(line - next_line, mask, now);
                    next_line = line + 1;
                }
            }
        }
        self.buffer[self.length] = 0;
        self.length += 1;
    }

    /// Has no branch for each word, since which of them differ cannot be foreseen.
    #[inline(always)]
    fn line(&mut self, skipped: usize, mask: u8, now: &Line) {
        let record: &mut [u8; LINE_RECORD_BYTES_MAX] =
            self.buffer[self.length..].first_chunk_mut().expect("it has room");
        record[0] = mask;
        let head = 1 + write_number(record[1..].first_chunk_mut().expect("it is longer"), skipped);
        let (kept, _) = record[head..][..LINE_BYTES].as_chunks_mut::<WORD_BYTES>();
        for (bit, word) in now.as_chunks().0.iter().enumerate() {
            // A word that does not differ is overwritten by the next that does.
            kept[(mask & ((1 << bit) - 1)).count_ones() as usize] = *word;
        }
        self.length += head + mask.count_ones() as usize * WORD_BYTES;
    }

    pub fn finish(self, module_hash: &[u8; 32]) -> Image {
        let image = &mut self.buffer[..self.length + CHECKSUM_BYTES];
        let (body, end) = image.split_at_mut(self.length);
        end.copy_from_slice(&checksum(body, module_hash));
        Image((&*image).into())
    }
}

/// Returns how many bytes it took.
#[inline(always)]
fn write_number(target: &mut [u8; NUMBER_BYTES_MAX], number: usize) -> usize {
    let (low, middle, high) = (number as u8, (number >> 7) as u8, (number >> 14) as u8);
    let length;
    (*target, length) = match number {
        ..0x80 => ([low, 0, 0], 1),
        0x80..0x4000 => ([low | 0x80, middle, 0], 2),
        _ => ([low | 0x80, middle | 0x80, high], 3),
    };
    length
}

/// Reads an image in the order in which it was written, trusting none of it.
pub struct ImageReader<'a>(&'a [u8]);

impl<'a> ImageReader<'a> {
    /// Returns the reader and the number of pages grown.
    pub fn new(image: &'a Image, module_hash: &[u8; 32]) -> Result<(Self, usize), Fault> {
        let mut reader = Self(image.body(module_hash).ok_or_else(damaged)?);
        let pages_grown = reader.number()?;
        Ok((reader, pages_grown))
    }

    /// Applies the next patch, and tells `written` the address of each line that it changes.
    #[inline(always)]
    pub fn patch(
        &mut self,
        target: &mut [u8],
        mut written: impl FnMut(usize),
    ) -> Result<(), Fault> {
        let (lines, _) = target.as_chunks_mut::<LINE_BYTES>();
        let mut next_line = 0;
        loop {
            let mut mask = *self.0.split_off_first().ok_or_else(damaged)?;
            if mask == 0 {
                return Ok(());
            }
            let line = next_line + self.number()?;
            let (words, _) = lines.get_mut(line).ok_or_else(damaged)?.as_chunks_mut::<WORD_BYTES>();
            let changed = self.0.split_off(..mask.count_ones() as usize * WORD_BYTES);
            for word in changed.ok_or_else(damaged)?.as_chunks().0 {
                words[mask.trailing_zeros() as usize % 8] = *word;
                mask &= mask.wrapping_sub(1);
            }
            written(line * LINE_BYTES);
            next_line = line + 1;
        }
    }

    /// Reads at most 28 bits, so that no arithmetic on the result can overflow.
    #[inline(always)]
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
    let seed = u64::from_le_bytes(*module_hash.first_chunk().expect("a hash is longer"));
    (xxh3_64(body) ^ seed).to_le_bytes()
}

#[cold]
fn damaged() -> Fault {
    Fault::Broken("a task's image is damaged, or belongs to another module".into())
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
                .and_then(|(mut reader, _)| reader.patch(&mut [0; 2 * LINE_BYTES], |_| {}));
            assert!(read.is_err(), "{body:?}");
        }
    }
}
