//! Writing into room that was reserved beforehand.

#![allow(unsafe_code, reason = "a value is written with one check for room")]

use std::ptr::NonNull;

use crate::cbor::major;

/// Where the next byte goes. It is passed by value, so that it stays in a register.
///
/// # Safety
///
/// Each method needs room for what it writes. A head takes at most [`HEAD_BYTES_MAX`](Self::HEAD_BYTES_MAX).
pub struct Writer(NonNull<u8>);

#[allow(clippy::missing_safety_doc, reason = "the type's comment covers them all")]
impl Writer {
    /// A first byte and a 64-bit number.
    pub const HEAD_BYTES_MAX: u64 = 9;

    /// Appends to a vector, unless `write` gives up.
    ///
    /// # Safety
    ///
    /// `write` must write no more than `bytes_max`, and return the writer that it was given.
    #[inline(always)]
    pub(crate) unsafe fn append(
        bytes: &mut Vec<u8>,
        bytes_max: u64,
        write: impl FnOnce(Self) -> Option<Self>,
    ) -> Option<()> {
        bytes.reserve(bytes_max.try_into().ok()?);
        // SAFETY: a vector's pointer is never null, there is room, and all up to the writer's end was written.
        unsafe {
            let end = write(Self(NonNull::new_unchecked(bytes.as_mut_ptr().add(bytes.len()))))?;
            bytes.set_len(end.0.as_ptr().offset_from_unsigned(bytes.as_ptr()));
        }
        Some(())
    }

    /// Writes bytes whose number the compiler knows.
    #[inline(always)]
    pub unsafe fn constant<const N: usize>(self, bytes: &[u8; N]) -> Self {
        // SAFETY: there is room.
        unsafe {
            self.0.cast().write_unaligned(*bytes);
            Self(self.0.add(N))
        }
    }

    /// Begins a map of so many members.
    #[inline(always)]
    pub unsafe fn members(self, count: u32) -> Self {
        // SAFETY: there is room.
        unsafe { self.head(major::MAP, count.into()) }
    }

    /// Writes a number in its shortest form.
    #[inline(always)]
    pub(super) unsafe fn head(self, major: u8, number: u64) -> Self {
        // SAFETY: there is room.
        unsafe {
            match number {
                ..24 => self.constant(&[major | number as u8]),
                24..=0xff => self.constant(&[major | 24]).constant(&[number as u8]),
                0x100..=0xffff => {
                    self.constant(&[major | 25]).constant(&(number as u16).to_be_bytes())
                }
                _ => self.long_head(major, number),
            }
        }
    }

    #[inline(never)]
    unsafe fn long_head(self, major: u8, number: u64) -> Self {
        // SAFETY: there is room.
        unsafe {
            match u32::try_from(number) {
                Ok(narrow) => self.constant(&[major | 26]).constant(&narrow.to_be_bytes()),
                Err(_) => self.constant(&[major | 27]).constant(&number.to_be_bytes()),
            }
        }
    }

    /// Writes a head and the text.
    #[inline(always)]
    pub(super) unsafe fn text(self, text: &str) -> Self {
        // SAFETY: there is room, which the text cannot lie in.
        unsafe {
            let Self(at) = match text.len() {
                short @ ..24 => self.constant(&[major::TEXT | short as u8]),
                long => self.text_head(long),
            };
            at.as_ptr().copy_from_nonoverlapping(text.as_ptr(), text.len());
            Self(at.add(text.len()))
        }
    }

    #[inline(never)]
    unsafe fn text_head(self, length: usize) -> Self {
        // SAFETY: there is room.
        unsafe { self.head(major::TEXT, length as u64) }
    }
}
