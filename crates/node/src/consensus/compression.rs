//! Compresses the batches that a leader sends to several followers.

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use super::{RaftMessage, Verb};
use crate::{Position, trial};

/// Less than this costs next to nothing beside the packet that it goes in.
const BYTES_MIN: usize = 4 << 10;
/// More would hold up the node's thread for over ten milliseconds.
const BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct Compression {
    compressor: Option<Compressor<'static>>,
    decompressor: Option<Decompressor<'static>>,
}

impl Compression {
    pub fn pack(&mut self, message: &RaftMessage) -> Option<Vec<Bytes>> {
        let bytes: usize = message.entries().iter().map(|it| it.batch.len()).sum();
        if !(BYTES_MIN..=BYTES_MAX).contains(&bytes) || trial::get(trial::PACK) == 0 {
            return None;
        }
        let compressor = self.compressor.get_or_insert_with(Compressor::default);
        compressor.set_compression_level(trial::get(trial::PACK) as i32).ok()?;
        let pack = |it: &crate::Entry| compressor.compress(&it.batch).ok().map(Bytes::from);
        let packed: Vec<_> =
            trial::timed(7, || message.entries().iter().map(pack).collect::<Option<_>>())?;
        trial::count(5, bytes as u64);
        trial::count(6, packed.iter().map(|it| it.len() as u64).sum());
        Some(packed)
    }

    pub fn unpack(&mut self, mut message: RaftMessage) -> Option<RaftMessage> {
        let Verb::Append { entries, .. } = &mut message.verb else { return None };
        let decompressor = self.decompressor.get_or_insert_with(Decompressor::default);
        for entry in entries {
            let size = zstd::zstd_safe::get_frame_content_size(&entry.batch).ok()?? as usize;
            let plain =
                trial::timed(8, || decompressor.decompress(&entry.batch, size.min(BYTES_MAX)));
            entry.batch = plain.ok()?.into();
        }
        Some(message)
    }
}

impl RaftMessage {
    pub fn span(&self) -> Option<(Position, Position)> {
        Some((self.entries().first()?.position, self.entries().last()?.position))
    }

    pub fn with_batches(mut self, batches: impl IntoIterator<Item = Bytes>) -> Self {
        if let Verb::Append { entries, .. } = &mut self.verb {
            entries.iter_mut().zip(batches).for_each(|(entry, batch)| entry.batch = batch);
        }
        self
    }
}
