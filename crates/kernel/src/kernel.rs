//! The kernel.

use bytes::Bytes;
use crank_sandbox::Sandbox;

use crate::{Answer, Batch, BatchIndex, Delta, Hash, KernelId, Outputs, Pressure, Query, Settings};

/// Hosts vats, and runs one crank at a time.
pub struct Kernel;

/// Something is wrong with this replica, not with any actor. The kernel must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A stored value, a record or a batch is not what was written.
    #[error("damaged state: {0}")]
    Damaged(String),
    /// This machine could not run the guest.
    #[error(transparent)]
    Sandbox(#[from] crank_sandbox::Fault),
}

#[allow(missing_docs, unused_variables)]
impl Kernel {
    /// A kernel before its first batch. As a checkpoint it is the empty set of records.
    pub fn new(id: KernelId, settings: Settings, sandbox: Sandbox) -> Self {
        todo!()
    }

    /// A kernel from all the records of a checkpoint, in the order of their keys.
    pub fn restore(
        id: KernelId,
        settings: Settings,
        sandbox: Sandbox,
        records: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<Self, Fault> {
        todo!()
    }

    /// Runs the next batch.
    pub fn run(&mut self, batch: &Batch) -> Result<Outputs, Fault> {
        todo!()
    }

    /// Answers from the state after the last batch.
    pub fn query(&self, query: &Query) -> Result<Answer, Fault> {
        todo!()
    }

    /// What has changed since the last call, or since the kernel was made or restored.
    pub fn checkpoint(&mut self) -> Delta {
        todo!()
    }

    /// Checks the next so many stored values against their checksums, going round and round.
    pub fn scrub(&mut self, values: usize) -> Result<(), Fault> {
        todo!()
    }

    /// For fault drills: silently alters the next write to an actor's state.
    pub fn diverge(&mut self) {
        todo!()
    }

    /// The last batch that was run.
    pub fn batch(&self) -> BatchIndex {
        todo!()
    }

    /// Its chain hash.
    pub fn hash(&self) -> Hash {
        todo!()
    }

    /// What it left to do.
    pub fn pressure(&self) -> Pressure {
        todo!()
    }
}
