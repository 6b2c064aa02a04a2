//! Copying, comparing and searching short bytes, a word at a time.
//!
//! In WebAssembly the standard library does these a byte at a time, or behind a call.

use std::alloc::{Layout, alloc, handle_alloc_error};
use std::ptr::NonNull;

const LOW_BITS: u64 = u64::from_le_bytes([0x01; 8]);
const HIGH_BITS: u64 = u64::from_le_bytes([0x80; 8]);

/// Appends two slices, with one check for room and one change of length.
#[inline(always)]
#[allow(unsafe_code, reason = "a vector has no safe way to do this")]
pub fn append(target: &mut Vec<u8>, first: &[u8], second: &[u8]) {
    // No slice has more than half of all addresses, so neither sum wraps.
    let added = first.len().wrapping_add(second.len());
    let length = target.len();
    target.reserve(added);
    // SAFETY: there is room for both, which cannot lie in `target`, and both are written.
    unsafe {
        let end = target.as_mut_ptr().add(length);
        end.copy_from_nonoverlapping(first.as_ptr(), first.len());
        end.add(first.len()).copy_from_nonoverlapping(second.as_ptr(), second.len());
        target.set_len(length.wrapping_add(added));
    }
}

/// The standard library's own copy would be a call.
#[inline(always)]
#[allow(unsafe_code, reason = "the room is not yet initialised")]
pub fn to_vec(bytes: &[u8]) -> Vec<u8> {
    // SAFETY: the block has that very length, and all of it is written.
    unsafe { Vec::from_raw_parts(to_block(bytes).as_ptr(), bytes.len(), bytes.len()) }
}

/// The address of such a copy. Unlike a vector, a function can return that in a register.
#[inline(always)]
#[allow(unsafe_code, reason = "the room is not yet initialised")]
pub fn to_block(bytes: &[u8]) -> NonNull<u8> {
    if bytes.is_empty() {
        return NonNull::dangling();
    }
    let layout = Layout::for_value(bytes);
    // SAFETY: the size is not zero, and a new block overlaps nothing.
    unsafe {
        let block = NonNull::new(alloc(layout)).unwrap_or_else(|| handle_alloc_error(layout));
        block.as_ptr().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        block
    }
}

#[inline(always)]
#[allow(unsafe_code, reason = "the standard library would check the text again")]
pub fn to_string(text: &str) -> String {
    // SAFETY: the bytes are those of a `str`.
    unsafe { String::from_utf8_unchecked(to_vec(text.as_bytes())) }
}

#[inline(always)]
pub fn is_ascii(bytes: &[u8]) -> bool {
    fold(bytes, |word| word) & HIGH_BITS == 0
}

#[inline(always)]
pub fn has_zero(bytes: &[u8]) -> bool {
    fold(bytes, |word| word.wrapping_sub(LOW_BITS) & !word) & HIGH_BITS != 0
}

/// Inlined, so that a comparison with a constant becomes a load or two.
#[inline(always)]
pub fn equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize, T>(bytes: &[u8], join: fn([u8; N]) -> T) -> Option<(T, T)> {
        Some((join(*bytes.first_chunk()?), join(*bytes.last_chunk()?)))
    }
    left.len() == right.len()
        && match right.len() {
            8..=16 => ends(left, u64::from_le_bytes) == ends(right, u64::from_le_bytes),
            4..8 => ends(left, u32::from_le_bytes) == ends(right, u32::from_le_bytes),
            2..4 => ends(left, u16::from_le_bytes) == ends(right, u16::from_le_bytes),
            0..2 => left.first() == right.first(),
            _ => equal_long(left, right),
        }
}

/// Both have the same length, of a word or more.
#[inline(never)]
fn equal_long(left: &[u8], right: &[u8]) -> bool {
    let same = |(left, right): (&[u8; 8], &[u8; 8])| word(left) == word(right);
    left.last_chunk().zip(right.last_chunk()).is_some_and(same)
        && left.as_chunks().0.iter().zip(right.as_chunks().0).all(same)
}

/// The union of `look` over words that hold every byte at least once, and otherwise only ones.
#[inline(always)]
fn fold(bytes: &[u8], look: impl Fn(u64) -> u64) -> u64 {
    if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let ends = look(word(first)) | look(word(last));
        if bytes.len() <= 16 { ends } else { ends | fold_words(&bytes[8..], look) }
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        look(u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last)))
    } else if let (Some(&first), Some(&last)) = (bytes.first(), bytes.last()) {
        look(word(&[first, bytes[bytes.len() / 2], last, 1, 1, 1, 1, 1]))
    } else {
        0
    }
}

/// Not inlined, since few names are so long and the loop would be unrolled at every use.
#[inline(never)]
fn fold_words(bytes: &[u8], look: impl Fn(u64) -> u64) -> u64 {
    bytes.as_chunks().0.iter().fold(0, |all, next| all | look(word(next)))
}

#[inline(always)]
fn word(bytes: &[u8; 8]) -> u64 {
    u64::from_le_bytes(*bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_odd_byte_is_seen_wherever_it_lies() {
        for length in 0..40 {
            let plain = vec![0x7f; length];
            assert!(is_ascii(&plain) && !has_zero(&plain) && equal(&plain, &plain));
            assert!(!equal(&plain, &vec![0x7f; length + 8]));
            for (at, byte) in (0..length).flat_map(|at| [0, 1, 0x80, 0xff].map(|byte| (at, byte))) {
                let mut odd = plain.clone();
                odd[at] = byte;
                assert_eq!((is_ascii(&odd), has_zero(&odd)), (byte < 0x80, byte == 0));
                assert!(!equal(&odd, &plain));
            }
        }
    }
}
