//! The chain hash: one hash over everything that a kernel has ever taken in and done.

use serde::Serialize;

use crate::encoding::append;
use crate::{Batch, BatchIndex, Hash, KernelId, Transcript};

/// Writes one batch's [`Transcript`], starting from the hash of the one before.
pub(crate) struct Chain(Vec<u8>);

/// What the next piece is, so that no two histories spell the same bytes.
/// [`Transcript::steps`] reads those that a crank adds.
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
    pub fn new(
        rules: u8,
        before: Hash,
        kernel: KernelId,
        index: BatchIndex,
        batch: &Batch,
    ) -> Self {
        let mut chain = Self(Vec::with_capacity(16 << 10));
        let Batch { members, time, fuel, seed, inputs, checkpoint: _ } = batch;
        chain.add(Link::Inputs, &(rules, before, kernel, index, members, time, fuel, seed, inputs));
        chain
    }

    pub fn add(&mut self, link: Link, value: &impl Serialize) {
        self.0.push(link as u8);
        append(&mut self.0, value);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> Transcript {
        Transcript(self.0)
    }
}
