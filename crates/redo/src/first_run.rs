//! What a kernel's surviving batches did the first time.

use std::borrow::Cow;

use bytes::Bytes;
use crank_kernel::{
    Batch, BatchIndex, Era, Fetch, Hash, Input, KernelId, KeyDigest, Notice, Packet, Time,
};

use crate::{Error, Survivors};

/// One kernel's batches after its floor.
pub struct FirstRun {
    pub id: KernelId,
    pub floor: BatchIndex,
    /// The kernel's era and time after the last of them.
    pub era: Era,
    pub time: Time,
    /// The hash of the last of them, or of the floor.
    pub hash: Hash,
    batches: Vec<Ran>,
}

/// A batch, and what came of it.
pub struct Ran {
    pub index: BatchIndex,
    pub bytes: Bytes,
    pub batch: Batch,
    pub hash: Hash,
    /// The kernel's time, which never goes back.
    pub time: Time,
    pub notices: Vec<Notice>,
    /// The requests that have answered and dropped their changes.
    pub rolled_back: Vec<KeyDigest>,
    pub fetches: Vec<Fetch>,
}

impl FirstRun {
    pub fn of(survivors: &dyn Survivors, id: KernelId) -> Result<Self, Error> {
        let mut kernel = survivors.at_floor(id)?;
        let (floor, mut batches) = (kernel.batch(), Vec::new());
        for surviving in survivors.tail(id) {
            let index = kernel.batch().next();
            let fault = |fault| Error::Fault(id, index, fault);
            let batch = Batch::decode(&surviving.batch).map_err(fault)?;
            let outputs = kernel.run(&batch).map_err(fault)?;
            if surviving.hash.is_some_and(|recorded| recorded != outputs.hash) {
                return Err(Error::Diverged(id, index));
            }
            batches.push(Ran {
                index,
                bytes: surviving.batch.clone(),
                batch,
                hash: outputs.hash,
                time: outputs.pressure.time,
                notices: outputs.notices,
                rolled_back: outputs.rolled_back,
                fetches: outputs.fetches,
            });
        }
        let (era, time, hash) = (kernel.pressure().era, kernel.pressure().time, kernel.hash());
        Ok(Self { id, floor, era, time, hash, batches })
    }

    /// The last batch that survives.
    pub fn end(&self) -> BatchIndex {
        BatchIndex(self.floor.0 + self.batches.len() as u64)
    }

    /// The batches after one that is not before the floor.
    pub fn after(&self, batch: BatchIndex) -> &[Ran] {
        &self.batches[(batch.0 - self.floor.0) as usize..]
    }

    /// The batches from the floor up to and including one.
    pub fn through(&self, batch: BatchIndex) -> &[Ran] {
        &self.batches[..(batch.0 - self.floor.0) as usize]
    }

    /// Whether a packet of this kernel's has left from a batch that survives.
    pub fn has_sent(&self, packet: &Packet) -> bool {
        packet.batch <= self.floor
            || self.get(packet.batch).is_some_and(|it| it.hash.short() == packet.hash)
    }

    /// Any batch that survives, even one before the floor.
    pub fn batch<'a>(
        &'a self,
        survivors: &dyn Survivors,
        index: BatchIndex,
    ) -> Result<Cow<'a, Batch>, Error> {
        match self.get(index) {
            Some(ran) => Ok(Cow::Borrowed(&ran.batch)),
            None => survivors.earlier(self.id, index).map(Cow::Owned),
        }
    }

    fn get(&self, index: BatchIndex) -> Option<&Ran> {
        self.batches.get(index.0.checked_sub(self.floor.0 + 1)? as usize)
    }
}

impl Ran {
    pub fn packets(&self) -> impl Iterator<Item = &Packet> {
        self.batch.inputs.iter().filter_map(|input| match input {
            Input::Packet(packet) => Some(packet),
            _ => None,
        })
    }
}
