//! Random writes, and what the logs must hold after them.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, Position, SavedLog, Write, WriteId};
use fastrand::Rng;

pub const KERNELS: [KernelId; 4] = [KernelId(0), KernelId(1), KernelId(2), KernelId(3)];

pub type Logs = BTreeMap<KernelId, (Option<Bytes>, Vec<Entry>)>;

/// Makes up writes, and knows what the logs must hold after them.
pub struct Model {
    pub logs: Logs,
    pub random: Rng,
    writes: u64,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let logs = KERNELS.map(|kernel| (kernel, Default::default())).into();
        Self { logs, random: Rng::with_seed(seed), writes: 0 }
    }

    /// Mostly appends, but also cuts, overwrites, and clears with a jump in either direction.
    pub fn write(&mut self, kernel: KernelId, entry_bytes: usize) -> Write {
        self.writes += 1;
        let random = &mut self.random;
        let (label, log) = self.logs.get_mut(&kernel).unwrap();
        let index = |entry: &Entry| entry.position.index.0;
        let mut next = log.last().map_or_else(|| random.u64(1..500), |last| index(last) + 1);
        let clear = random.u8(..40) == 0;
        if clear {
            log.clear();
            next = random.u64(1..500);
        }
        let cut = (random.u8(..8) == 0).then(|| (next + 1).saturating_sub(random.u64(..8)));
        log.retain(|entry| Some(index(entry)) > cut);
        if !log.is_empty() && random.u8(..10) == 0 {
            next = index(&log[random.usize(..log.len())]);
        }
        let entries: Vec<_> = (next..next + random.u64(..4))
            .map(|index| Entry {
                position: Position { term: self.writes, index: BatchIndex(index) },
                batch: (0..random.usize(..entry_bytes)).map(|_| random.u8(..)).collect(),
            })
            .collect();
        log.retain(|entry| entries.is_empty() || index(entry) < next);
        log.extend(entries.clone());
        let label = label.insert(self.writes.to_string().into()).clone();
        Write { id: WriteId(self.writes), kernel, clear, cut: cut.map(BatchIndex), entries, label }
    }
}

pub fn contents(saved: BTreeMap<KernelId, SavedLog>) -> Logs {
    assert!(saved.values().all(|log| !log.damaged));
    saved.into_iter().map(|(kernel, log)| (kernel, (log.label, log.entries))).collect()
}
