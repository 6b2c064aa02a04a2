//! Writing several fields after one check for room.

use std::mem::{self, MaybeUninit};

/// The most that a number or a length takes.
pub(crate) const NUMBER_BYTES_MAX: usize = 10;

/// Writes postcard's bytes into room that was reserved for them. It stays in registers, where a vector would store its
/// length after every field.
pub(crate) struct Pen<'a>(&'a mut [MaybeUninit<u8>]);

/// Has `write` append at most so many bytes. It panics if it tries more.
#[inline(always)]
pub(crate) fn write_within(
    buffer: &mut Vec<u8>,
    bytes_max: usize,
    write: impl for<'a> FnOnce(Pen<'a>) -> Pen<'a>,
) {
    buffer.reserve(bytes_max);
    let left = write(Pen(buffer.spare_capacity_mut())).0.len();
    #[allow(unsafe_code, reason = "a vector has no safe way to be written ahead of its length")]
    // SAFETY: only the pen that was given has this lifetime, and a pen gives up no room without writing all of it.
    unsafe {
        buffer.set_len(buffer.capacity().wrapping_sub(left));
    }
}

impl Pen<'_> {
    #[inline(always)]
    pub fn raw(mut self, bytes: &[u8]) -> Self {
        let (room, rest) = mem::take(&mut self.0).split_at_mut(bytes.len());
        room.write_copy_of_slice(bytes);
        Self(rest)
    }

    #[inline(always)]
    pub fn byte(self, byte: u8) -> Self {
        self.raw(&[byte])
    }

    #[inline(always)]
    pub fn number(self, number: u64) -> Self {
        if number < 0x80 { self.byte(number as u8) } else { self.long_number(number) }
    }

    #[inline(never)]
    fn long_number(self, number: u64) -> Self {
        self.any_number(number)
    }

    #[inline(always)]
    pub(super) fn any_number(mut self, mut number: u64) -> Self {
        if number < 1 << 56 && self.0.len() >= 8 {
            // Seven bits go to each byte, by halves. The bytes beyond its length are written again by whatever follows.
            let word = (number & 0x0fff_ffff) | (number & !0x0fff_ffff) << 4;
            let word = (word & 0x0000_3fff_0000_3fff) | (word & !0x0000_3fff_0000_3fff) << 2;
            let word = (word & 0x007f_007f_007f_007f) | (word & !0x007f_007f_007f_007f) << 1;
            let last = (word | 1).ilog2() / 8;
            let word = word | 0x8080_8080_8080_8080 & ((1 << (8 * last)) - 1);
            self.0[..8].write_copy_of_slice(&word.to_le_bytes());
            return Self(&mut self.0[last as usize + 1..]);
        }
        while number >= 0x80 {
            (self, number) = (self.byte(number as u8 | 0x80), number >> 7);
        }
        self.byte(number as u8)
    }

    /// Bytes after their length. One copy of this code serves all callers, and so stays in the cache.
    #[inline(never)]
    pub fn bytes(self, bytes: &[u8]) -> Self {
        let length = bytes.len();
        if length > SHORT_BYTES || length >= self.0.len() {
            return self.long_bytes(bytes);
        }
        let (room, rest) = self.0.split_at_mut(length + 1);
        room[0].write(length as u8);
        copy_short(&mut room[1..], bytes);
        Self(rest)
    }

    #[inline(never)]
    fn long_bytes(self, bytes: &[u8]) -> Self {
        self.number(bytes.len() as u64).raw(bytes)
    }

    #[inline(always)]
    pub fn text(self, text: &str) -> Self {
        self.bytes(text.as_bytes())
    }

    #[inline(always)]
    pub fn optional(self, bytes: Option<&[u8]>) -> Self {
        match bytes {
            Some(bytes) => self.byte(1).bytes(bytes),
            None => self.byte(0),
        }
    }
}

const SHORT_BYTES: usize = 32;

/// Copies the first few bytes and the last, which may overlap.
#[inline(always)]
fn copy_short(room: &mut [MaybeUninit<u8>], bytes: &[u8]) {
    #[inline(always)]
    fn ends<const N: usize>(room: &mut [MaybeUninit<u8>], bytes: &[u8]) {
        let last = bytes.len() - N;
        room[..N].write_copy_of_slice(&bytes[..N]);
        room[last..][..N].write_copy_of_slice(&bytes[last..][..N]);
    }
    match bytes.len() {
        16.. => ends::<16>(room, bytes),
        8.. => ends::<8>(room, bytes),
        4.. => ends::<4>(room, bytes),
        2.. => ends::<2>(room, bytes),
        1 => ends::<1>(room, bytes),
        0 => {}
    }
}

#[test]
fn a_pen_writes_what_postcard_would_at_every_length() {
    let source = Vec::from_iter((0..=255).cycle().take(20_000));
    for length in (0..200).chain([16_383, 16_384]) {
        let (bytes, number, mut written) = (&source[..length], u64::MAX >> (length % 64), vec![7]);
        write_within(&mut written, 2 * length + 3 * NUMBER_BYTES_MAX + 2, |pen| {
            pen.bytes(bytes).number(number).optional(None).optional(Some(bytes))
        });
        let expected = postcard::to_allocvec(&(7_u8, bytes, number, None::<u8>, Some(bytes)));
        assert_eq!(written, expected.unwrap());
    }
}
