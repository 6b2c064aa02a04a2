//! What can be known of a history without running it, carried forward from batch to batch.
//!
//! The chain hash covers what a kernel *did*, so it takes a replay to check it. A [`Summary`] follows
//! from the recorded bytes alone. Each segment and each checkpoint holds one, so whoever has any of them
//! can go on from there: to sign, to check a signature, or to cut the kernels' histories consistently.

use std::collections::BTreeMap;

use crank_kernel::{Batch, BatchIndex, Era, Hash, Input, KernelId, Members};
use crank_node::archive::Recorded;
use serde::{Deserialize, Serialize};

/// How far a kernel has come. A recovery may use batch numbers again, so the era counts first.
pub type Moment = (Era, BatchIndex);

/// A history from its first batch up to some batch. The default is that of no batches.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The last batch.
    pub batch: BatchIndex,
    /// A BLAKE3 chain over every batch's bytes and recorded hash. It is what replicas sign.
    pub digest: Hash,
    /// The era of the last batch.
    pub era: Era,
    /// The group, as last named.
    pub members: Members,
    /// The latest moment of each other kernel from which a packet was taken in.
    pub heard: BTreeMap<KernelId, Moment>,
    /// The last batch that is [in the earlier format](crate::Earlier), or 0.
    pub seam: BatchIndex,
}

impl Summary {
    /// Takes in the next batch.
    pub fn advance(&mut self, recorded: &Recorded) {
        let mut digest = blake3::Hasher::new();
        // BLAKE3 hashes chunks side by side only if it is given them at once, so the long part comes first.
        digest.update(&recorded.batch).update(&recorded.hash.0).update(&self.digest.0);
        (self.batch, self.digest) = (recorded.index, Hash(*digest.finalize().as_bytes()));

        // One that cannot be read is still covered by the digest, and fails whoever runs it.
        let batch = Batch::decode(&recorded.batch).unwrap_or_default();
        if let Some(members) = batch.members {
            self.members = members;
        }
        for input in &batch.inputs {
            if let Input::Packet(packet) = input {
                let heard = self.heard.entry(packet.from).or_default();
                *heard = (*heard).max((packet.era, packet.batch));
            } else if let Input::Command(crank_kernel::Command::Recovered { era }) = input {
                self.era = *era;
            }
        }
    }

    /// The summary once these batches have followed.
    pub fn after(&self, batches: &[Recorded]) -> Self {
        let mut summary = self.clone();
        batches.iter().for_each(|batch| summary.advance(batch));
        summary
    }

    /// Stands for all of it. This is what replicas compare, beside the root, before they keep a checkpoint.
    pub fn fingerprint(&self) -> Hash {
        Hash::of(&postcard::to_allocvec(self).expect("a summary encodes"))
    }

    /// How far the kernel has come.
    pub fn moment(&self) -> Moment {
        (self.era, self.batch)
    }
}
