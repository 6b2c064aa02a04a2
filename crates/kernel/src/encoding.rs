//! Postcard, as the kernel uses it: into buffers that are reused, and with nothing left over.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

use crate::Fault;

/// Writes a value at the end of a buffer.
pub(crate) fn append(buffer: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("the kernel's types all encode");
}

/// Writes a value in place of what a buffer held.
pub(crate) fn encode<'a>(buffer: &'a mut Vec<u8>, value: &impl Serialize) -> &'a [u8] {
    buffer.clear();
    append(buffer, value);
    buffer
}

/// Reads one value that fills the bytes exactly.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Reads what a kernel wrote itself, so that a failure means damage.
pub(crate) fn decode_own<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Fault> {
    decode(bytes)
        .ok_or_else(|| Fault::Damaged(format!("not a valid {}", std::any::type_name::<T>())))
}

struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most pieces are a tag or a length of one byte, which is not worth a call of `memcpy`.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
