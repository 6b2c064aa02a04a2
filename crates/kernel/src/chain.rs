//! The chain hash: one hash over everything that a kernel has ever taken in and done.

use serde::Serialize;

use crate::encoding::append;
use crate::{Batch, BatchIndex, Hash, KernelId, RULES};

/// BLAKE3 hashes many kilobytes side by side several times faster than it does small pieces.
const FLUSH_BYTES: usize = 32 << 10;

/// Hashes one batch, starting from the hash of the one before.
pub(crate) struct Chain {
    hasher: blake3::Hasher,
    pending: Vec<u8>,
}

/// What the next piece is, so that no two histories spell the same bytes.
#[derive(Clone, Copy)]
pub(crate) enum Link {
    Inputs,
    Write,
    Message,
    Alarm,
    Task,
    Failure,
    Crank,
    Outputs,
}

impl Chain {
    pub fn new(before: Hash, kernel: KernelId, index: BatchIndex, batch: &Batch) -> Self {
        let mut chain =
            Self { hasher: blake3::Hasher::new(), pending: Vec::with_capacity(16 << 10) };
        let Batch { members, time, fuel, seed, inputs, checkpoint: _ } = batch;
        chain.add(Link::Inputs, &(RULES, before, kernel, index, members, time, fuel, seed, inputs));
        chain
    }

    pub fn add(&mut self, link: Link, value: &impl Serialize) {
        self.pending.push(link as u8);
        append(&mut self.pending, value);
        if self.pending.len() >= FLUSH_BYTES {
            let whole = self.pending.len() - self.pending.len() % FLUSH_BYTES;
            self.hasher.update(&self.pending[..whole]);
            self.pending.drain(..whole);
        }
    }

    pub fn finish(&mut self) -> Hash {
        Hash(*self.hasher.update(&self.pending).finalize().as_bytes())
    }
}
