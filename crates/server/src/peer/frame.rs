//! Cuts a stream of bytes into checked values.
//!
//! ```text
//! length: u32 | !length: u32 | xxh3 of the payload: u64 | payload: postcard
//! ```
//!
//! Numbers are little-endian. The length has a check of its own, or a flipped bit in it would leave
//! the reader waiting for megabytes that never come.

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

const HEADER_BYTES: usize = 16;

/// The largest payload.
pub const PAYLOAD_BYTES_MAX: usize = crank_node::sizes::FRAME_BYTES_MAX;

/// The bytes are not a frame. Nothing after them can be trusted either.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame fails its checksum")]
    Damaged,
    #[error("a frame of {0} bytes is over the limit")]
    TooLarge(usize),
    #[error("a frame does not decode: {0}")]
    Undecodable(#[from] postcard::Error),
}

/// Appends a value as one frame, or nothing if it is too large.
pub fn append(out: &mut BytesMut, value: &impl Serialize) -> Result<(), FrameError> {
    let start = out.len();
    out.put_bytes(0, HEADER_BYTES);
    postcard::serialize_with_flavor(value, Appending(out)).expect("our own types always encode");
    let (mut header, payload) = out[start..].split_at_mut(HEADER_BYTES);
    let length = payload.len();
    if length > PAYLOAD_BYTES_MAX {
        out.truncate(start);
        return Err(FrameError::TooLarge(length));
    }
    header.put_u32_le(length as u32);
    header.put_u32_le(!(length as u32));
    header.put_u64_le(xxh3_64(payload));
    Ok(())
}

/// Takes the first frame off `input`, if all of it is there.
pub fn take<T: DeserializeOwned>(
    input: &mut BytesMut,
    payload_bytes_max: usize,
) -> Result<Option<T>, FrameError> {
    let Some((mut header, rest)) = input.split_at_checked(HEADER_BYTES) else { return Ok(None) };
    let (length, inverse, checksum) =
        (header.get_u32_le(), header.get_u32_le(), header.get_u64_le());
    if inverse != !length {
        return Err(FrameError::Damaged);
    }
    let length = length as usize;
    if length > payload_bytes_max {
        return Err(FrameError::TooLarge(length));
    }
    let Some(payload) = rest.get(..length) else { return Ok(None) };
    if xxh3_64(payload) != checksum {
        return Err(FrameError::Damaged);
    }
    let value = postcard::from_bytes(payload)?;
    input.advance(HEADER_BYTES + length);
    Ok(Some(value))
}

/// For fuzzing: reads bytes as a connection would, and gives the first frame in them, encoded again.
pub fn reframe(bytes: &[u8]) -> Option<Vec<u8>> {
    let _ = take::<super::handshake::Greeting>(&mut bytes.into(), PAYLOAD_BYTES_MAX);
    let taken: super::Frame = take(&mut bytes.into(), PAYLOAD_BYTES_MAX).ok()??;
    let mut again = BytesMut::new();
    append(&mut again, &taken).ok().map(|()| again.into())
}

/// Lets postcard write straight into the buffer that goes to the socket.
struct Appending<'a>(&'a mut BytesMut);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn framed(texts: &[&str]) -> BytesMut {
        let mut out = BytesMut::new();
        texts.iter().for_each(|text| append(&mut out, text).unwrap());
        out
    }

    #[test]
    fn frames_come_out_whole_however_the_bytes_arrive() {
        let (mut input, mut taken) = (BytesMut::new(), Vec::new());
        for byte in framed(&["one", "", "three"]) {
            input.put_u8(byte);
            taken.extend(take::<String>(&mut input, 100).unwrap());
        }
        assert_eq!(taken, ["one", "", "three"]);
        assert!(input.is_empty());
    }

    #[test]
    fn every_flipped_bit_is_noticed_at_once() {
        let frame = framed(&["settle"]);
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(take::<String>(&mut damaged, 100), Err(FrameError::Damaged), "bit {bit}");
        }
    }

    #[test]
    fn a_large_frame_is_refused_on_its_header_alone() {
        let mut header = framed(&["0123456789"]).split_to(HEADER_BYTES);
        assert_eq!(take::<String>(&mut header, 10), Err(FrameError::TooLarge(11)));
    }
}
