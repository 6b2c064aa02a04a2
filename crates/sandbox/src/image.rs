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

pub const WORD_BYTES: usize = 8;
pub const LINE_BYTES: usize = 8 * WORD_BYTES;
const CHECKSUM_BYTES: usize = 8;

type Line = [u8; LINE_BYTES];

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

    fn body(&self, module_hash: &[u8; 32]) -> Option<&[u8]> {
        let (body, found) = self.0.split_last_chunk()?;
        (*found == checksum(body, module_hash)).then_some(body)
    }
}

/// The most bytes in the image of a guest that has changed so many bytes of memory and globals.
pub fn image_bytes_max(changed_bytes: usize) -> usize {
    const NUMBER_BYTES_MAX: usize = 3;
    changed_bytes / LINE_BYTES * (1 + NUMBER_BYTES_MAX + LINE_BYTES)
        + NUMBER_BYTES_MAX
        + 2
        + CHECKSUM_BYTES
}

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
    /// order, apart from each other and in whole lines.
    pub fn patch(
        &mut self,
        now: &[u8],
        pristine: &[u8],
        parts: impl Iterator<Item = Range<usize>>,
    ) {
        let (now, pristine) = (now.as_chunks().0, pristine.as_chunks().0);
        let mut next_line = 0;
        for part in parts {
            let lines =
                part.start / LINE_BYTES..(part.end / LINE_BYTES).max(part.start / LINE_BYTES);
            let pairs = now[lines.clone()].iter().zip(&pristine[lines.clone()]);
            for (line, (now, pristine)) in lines.zip(pairs) {
                if differ(now, pristine) {
                    self.line(line - next_line, now, pristine);
                    next_line = line + 1;
                }
            }
        }
        self.0.push(0);
    }

    /// Has no branch for each word, since which of them differ cannot be foreseen.
    #[inline(never)]
    fn line(&mut self, skipped: usize, now: &Line, pristine: &Line) {
        let mask_at = self.0.len();
        self.0.push(0);
        self.number(skipped);
        let start = self.0.len();
        self.0.extend_from_slice(now);
        let (kept, _) = self.0[start..].as_chunks_mut::<WORD_BYTES>();
        let (mut mask, mut count) = (0, 0);
        for (bit, (now, pristine)) in
            now.as_chunks().0.iter().zip(pristine.as_chunks::<WORD_BYTES>().0).enumerate()
        {
            kept[count] = *now;
            mask |= u8::from(now != pristine) << bit;
            count += usize::from(now != pristine);
        }
        self.0[mask_at] = mask;
        self.0.truncate(start + count * WORD_BYTES);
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

/// Most lines do not, and `!=` would call `memcmp` for each.
#[inline(always)]
fn differ(left: &Line, right: &Line) -> bool {
    left.iter().zip(right).fold(0, |any, (left, right)| any | (left ^ right)) != 0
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
            while mask != 0 {
                let (word, rest) = self.0.split_first_chunk().ok_or_else(damaged)?;
                words[mask.trailing_zeros() as usize] = *word;
                (self.0, mask) = (rest, mask & (mask - 1));
            }
            written(line * LINE_BYTES);
            next_line = line + 1;
        }
    }

    /// Reads at most 28 bits, so that no arithmetic on the result can overflow.
    #[inline]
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
                .and_then(|(mut reader, _)| reader.patch(&mut [0; 2 * LINE_BYTES], |_| {}));
            assert!(read.is_err(), "{body:?}");
        }
    }
}
