//! Compression, with zstd.

use std::cell::Cell;

use bytes::Bytes;
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::{self, ZSTD_e_continue, ZSTD_e_end};
use zstd::zstd_safe::{self, CCtx, CParameter, InBuffer, OutBuffer, ResetDirective};

use crate::{Damage, pace};

/// Nothing unpacks to more than this, whatever its bytes claim.
pub(crate) const UNPACKED_BYTES_MAX: usize = 1 << 30;

/// Bytes are packed in frames that fit zstd's window, since it is slower once that has wrapped round. A history is 1.4% larger for it.
const FRAME_BYTES_LOG: u32 = 20;

const INFALLIBLE: &str = "compressing to memory cannot fail";

thread_local! {
    /// It holds megabytes, which the system would otherwise map and clear for every use.
    static SPARE_CONTEXT: Cell<Option<CCtx<'static>>> = const { Cell::new(None) };
}

/// How hard to compress: zstd's level. This runs on the same cores as the kernels.
#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// For what will soon be written again. Level 1 takes up to twice as long, to save an eighth.
    Least = -1,
    /// For what is kept for ever. It finds more of the names that it has seen. Level 3 takes twice as long, to save another 2%.
    Some = 2,
}

/// Compresses bytes as they come, [with pauses](pace). They are copied at once, and only once.
pub(crate) struct Packer {
    context: CCtx<'static>,
    packed: Vec<u8>,
    /// The bytes that are still to come for the present frame, and for those after it.
    left_in_frame: usize,
    left_beyond: usize,
}

impl Packer {
    /// For exactly so many bytes.
    pub fn new(bytes: usize, effort: Effort) -> Self {
        let mut context = SPARE_CONTEXT.take().unwrap_or_default();
        context.reset(ResetDirective::SessionOnly).expect(INFALLIBLE);
        context.set_parameter(CParameter::CompressionLevel(effort as i32)).expect(INFALLIBLE);
        context.set_parameter(CParameter::WindowLog(FRAME_BYTES_LOG)).expect(INFALLIBLE);
        let packed = Vec::with_capacity(bytes / 2);
        let mut packer = Self { context, packed, left_in_frame: 0, left_beyond: bytes };
        packer.begin_frame();
        packer
    }

    pub fn push(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.left_in_frame == 0 {
                assert!(self.left_beyond > 0, "it is given more bytes than it was promised");
                self.end_frame();
                self.begin_frame();
            }
            let step;
            (step, bytes) =
                bytes.split_at(bytes.len().min(self.left_in_frame).min(pace::STEP_BYTES));
            let mut input = InBuffer::around(step);
            while input.pos() < step.len() {
                self.compress(&mut input, ZSTD_e_continue);
            }
            self.left_in_frame -= step.len();
            pace::progress(step.len());
        }
    }

    pub fn finish(mut self) -> Bytes {
        assert_eq!(self.left_in_frame + self.left_beyond, 0, "it lacks bytes that it was promised");
        self.end_frame();
        SPARE_CONTEXT.set(Some(self.context));
        self.packed.into()
    }

    fn begin_frame(&mut self) {
        self.left_in_frame = self.left_beyond.min(1 << FRAME_BYTES_LOG);
        self.left_beyond -= self.left_in_frame;
        self.context.set_pledged_src_size(Some(self.left_in_frame as u64)).expect(INFALLIBLE);
    }

    fn end_frame(&mut self) {
        while self.compress(&mut InBuffer::around(&[]), ZSTD_e_end) > 0 {}
    }

    /// Returns how much it has yet to write.
    fn compress(&mut self, input: &mut InBuffer<'_>, then: ZSTD_EndDirective) -> usize {
        self.packed.reserve(1 << 10);
        let end = self.packed.len();
        let mut output = OutBuffer::around_pos(&mut self.packed, end);
        self.context.compress_stream2(&mut output, input, then).expect(INFALLIBLE)
    }
}

/// Puts what a [`Packer`] was given in the place of what a buffer held, unless that is more than `bytes_max`.
pub(crate) fn unpack(packed: &[u8], bytes_max: usize, buffer: &mut Vec<u8>) -> Result<(), Damage> {
    let claimed = claimed_bytes(packed).ok_or(Damage::new("it does not say how large it is"))?;
    Damage::unless(claimed <= bytes_max as u64, "it unpacks to too much")?;
    buffer.clear();
    buffer.reserve_exact(claimed as usize);
    let unpacked = zstd::bulk::Decompressor::new()
        .and_then(|mut it| it.decompress_to_buffer(packed, buffer))
        .map_err(Damage::new)?;
    pace::progress(unpacked);
    Damage::unless(unpacked as u64 == claimed, "it is not as large as it says")
}

/// How much all frames say that they hold.
fn claimed_bytes(mut packed: &[u8]) -> Option<u64> {
    let mut bytes = 0_u64;
    loop {
        bytes = bytes.saturating_add(zstd_safe::get_frame_content_size(packed).ok()??);
        packed = packed.get(zstd_safe::find_frame_compressed_size(packed).ok()?..)?;
        if packed.is_empty() {
            return Some(bytes);
        }
    }
}

#[test]
fn any_length_comes_back_and_packs_alike_whatever_the_thread_has_packed_before() {
    let frame = 1 << FRAME_BYTES_LOG;
    let mut random = fastrand::Rng::with_seed(1);
    let all = Vec::from_iter((0..2 * frame + 1).map(|_| random.u8(..4)));
    let pack = |bytes: &[u8], effort| {
        let mut packer = Packer::new(bytes.len(), effort);
        bytes.chunks(100_003).for_each(|chunk| packer.push(chunk));
        packer.finish()
    };
    for bytes in [0, 1, frame, frame + 1, 2 * frame + 1].map(|length| &all[..length]) {
        SPARE_CONTEXT.take();
        let (packed, mut unpacked) = (pack(bytes, Effort::Least), Vec::new());
        pack(&all[7..300_000], Effort::Some);
        assert!(packed == pack(bytes, Effort::Least));
        unpack(&packed, bytes.len(), &mut unpacked).unwrap();
        assert!(unpacked == bytes);
        assert!(bytes.is_empty() || unpack(&packed, bytes.len() - 1, &mut unpacked).is_err());
    }
}
