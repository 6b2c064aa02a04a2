//! The chain hash: one hash over everything that a kernel has ever taken in and done.

use std::collections::BTreeSet;

use crank_abi::VatId;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::rules::SMALL_OUTCOME_BYTES;
use crate::collections::encoding::{NUMBER_BYTES_MAX, append, write_within};
use crate::collections::prefetch::prefetch_lines;
use crate::{
    Batch, BatchIndex, Finished, Hash, Input, KernelId, Notice, Outcome, RequestId, Transcript,
};

/// More than an ordinary input and all that comes of it take, so that a transcript is seldom moved.
const BYTES_AN_INPUT: usize = 2048;

/// Writes one batch's [`Transcript`], starting from the hash of the one before.
#[derive(Default)]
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
    Image,
}

/// A notice, as it is hashed.
#[derive(Serialize)]
enum Spelt<'a> {
    Whole(&'a Notice),
    /// The request that the notice before has saved has ended in this batch.
    Ended(&'a Outcome),
    /// A large result is spelt out once, in the batch in which its request ends. Each repeat has only its checksum.
    Repeated(RequestId, BatchIndex, Hash, u64),
}

impl Chain {
    pub fn new(
        rules: u8,
        before: Hash,
        kernel: KernelId,
        index: BatchIndex,
        batch: &Batch,
    ) -> Self {
        let messages =
            |input: &Input| if let Input::Packet(it) = input { it.count as usize } else { 1 };
        let messages: usize = batch.inputs.iter().map(messages).sum();
        let mut chain =
            Self(Vec::with_capacity(BYTES_AN_INPUT * (messages + 1).next_multiple_of(2).min(64)));
        chain.prefetch();
        let Batch { members, time, fuel, seed, memory, inputs, checkpoint: _ } = batch;
        chain.add(Link::Inputs, &(rules, before, kernel, index, members, time, fuel, seed, memory));
        Input::write_all(inputs, &mut chain.0);
        chain
    }

    pub fn add(&mut self, link: Link, value: &impl Serialize) {
        self.0.push(link as u8);
        append(&mut self.0, value);
    }

    /// Adds a vat and the checksum of a message for it, and then any fuel.
    #[inline]
    pub fn add_message(&mut self, link: Link, vat: VatId, checksum: u64, fuel: Option<u64>) {
        write_within(&mut self.0, 17 + NUMBER_BYTES_MAX, |pen| {
            let pen =
                pen.byte(link as u8).raw([vat.0, checksum].map(u64::to_le_bytes).as_flattened());
            match fuel {
                Some(fuel) => pen.number(fuel),
                None => pen,
            }
        });
    }

    /// Adds a batch's notices, and returns how many bytes of repeated results that leaves out.
    pub fn add_notices(&mut self, notices: &[Notice], index: BatchIndex) -> u64 {
        self.add(Link::Outputs, &notices.len());
        let (mut saved, mut large, mut left_out) = (None, BTreeSet::new(), 0);
        for notice in notices {
            let mut spelt = Spelt::Whole(notice);
            if let &Notice::Finished(Finished { request, batch, hash, ref outcome }) = notice {
                if let Outcome::Returned(result) = outcome
                    && result.len() > SMALL_OUTCOME_BYTES
                    && (batch < index || !large.insert(request))
                {
                    spelt = Spelt::Repeated(request, batch, hash, xxh3_64(result));
                    left_out += result.len() as u64;
                } else if batch == index && saved == Some(request) {
                    spelt = Spelt::Ended(outcome);
                }
            }
            saved = if let Notice::Saved(_, request) = notice { Some(*request) } else { None };
            append(&mut self.0, &spelt);
        }
        left_out
    }

    /// Adds pieces that are spelt already, each after its link.
    pub fn add_steps(&mut self, steps: &[u8]) {
        self.0.extend_from_slice(steps);
    }

    /// Fetches the room that the next crank will write to. A transcript outlives its batch, so it is cold.
    pub fn prefetch(&mut self) {
        let room = self.0.spare_capacity_mut();
        room.first_chunk::<512>().inspect(|room| prefetch_lines(*room));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// BLAKE3 hashes four chunks side by side in about the time of one, and what is left over one by one. So
    /// zeros that fill the last four make it sooner done.
    pub fn finish(mut self) -> Transcript {
        if self.0.len() > 2 * blake3::CHUNK_LEN {
            self.0.resize(self.0.len().next_multiple_of(4 * blake3::CHUNK_LEN), 0);
        }
        Transcript(self.0)
    }
}
