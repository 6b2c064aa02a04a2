//! Compression, with zstd.

use std::io::Write;

use bytes::Bytes;

use crate::{Damage, pace};

/// Nothing unpacks to more than this, whatever its bytes claim.
pub(crate) const UNPACKED_BYTES_MAX: usize = 1 << 30;

const INFALLIBLE: &str = "compressing to memory cannot fail";

/// How hard to compress: zstd's level. This runs on the same cores as the kernels.
#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// For what will soon be written again.
    Least = 1,
    /// For what is kept for ever. It finds more of the names that it has seen. Level 3 takes twice as long, to save another 2%.
    Some = 2,
}

/// Compresses bytes as they come, [with pauses](pace). They are copied at once, and only once.
pub(crate) struct Packer(zstd::Encoder<'static, Vec<u8>>);

impl Packer {
    /// For exactly so many bytes.
    pub fn new(bytes: usize, effort: Effort) -> Self {
        let packed = Vec::with_capacity(bytes / 2);
        let mut encoder = zstd::Encoder::new(packed, effort as i32).expect(INFALLIBLE);
        encoder.set_pledged_src_size(Some(bytes as u64)).expect(INFALLIBLE);
        Self(encoder)
    }

    pub fn push(&mut self, bytes: &[u8]) {
        for step in bytes.chunks(pace::STEP_BYTES) {
            self.0.write_all(step).expect(INFALLIBLE);
            pace::progress(step.len());
        }
    }

    pub fn finish(self) -> Bytes {
        self.0.finish().expect("it was given the bytes that it was promised").into()
    }
}

/// Puts what a [`Packer`] was given in the place of what a buffer held, unless that is more than `bytes_max`.
pub(crate) fn unpack(packed: &[u8], bytes_max: usize, buffer: &mut Vec<u8>) -> Result<(), Damage> {
    let claimed = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let claimed = claimed.ok_or(Damage::new("it does not say how large it is"))?;
    Damage::unless(claimed <= bytes_max as u64, "it unpacks to too much")?;
    buffer.clear();
    buffer.reserve_exact(claimed as usize);
    let unpacked = zstd::bulk::Decompressor::new()
        .and_then(|mut it| it.decompress_to_buffer(packed, buffer))
        .map_err(Damage::new)?;
    pace::progress(unpacked);
    Damage::unless(unpacked as u64 == claimed, "it is not as large as it says")
}
