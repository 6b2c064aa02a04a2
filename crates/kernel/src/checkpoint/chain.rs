//! The chain hash: one hash over everything that a kernel has ever taken in and done.

use std::collections::BTreeSet;

use crank_abi::VatId;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::rules::SMALL_OUTCOME_BYTES;
use crate::collections::encoding::{NUMBER_BYTES_MAX, append, write_within};
use crate::{
    Batch, BatchIndex, Finished, Hash, Input, KernelId, Notice, Outcome, RequestId, Transcript,
};

/// A transcript beyond this takes its buffer with it. A full batch of ordinary cranks has a quarter as much.
const KEPT_BYTES_MAX: usize = 1 << 20;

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
    pub fn begin(
        &mut self,
        rules: u8,
        before: Hash,
        kernel: KernelId,
        index: BatchIndex,
        batch: &Batch,
    ) {
        let Batch { members, time, fuel, seed, memory, inputs, checkpoint: _ } = batch;
        self.0.clear();
        self.add(Link::Inputs, &(rules, before, kernel, index, members, time, fuel, seed, memory));
        Input::write_all(inputs, &mut self.0);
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

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// BLAKE3 hashes four chunks side by side in about the time of one, and what is left over one by one. So
    /// zeros that fill the last four make it sooner done.
    pub fn finish(&mut self) -> (Transcript, Hash) {
        if self.0.len() > 2 * blake3::CHUNK_LEN {
            self.0.resize(self.0.len().next_multiple_of(4 * blake3::CHUNK_LEN), 0);
        }
        let hash = Hash::of(&self.0);
        let is_kept = self.0.capacity() <= KEPT_BYTES_MAX;
        (Transcript(if is_kept { self.0.clone() } else { std::mem::take(&mut self.0) }), hash)
    }
}
