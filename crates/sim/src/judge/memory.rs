//! A bound on the log that a replica holds. All of it is in memory as well as on disk.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::NodeId;

use crate::Shape;
use crate::world::Machine;

/// A replica may hold this many checkpoints' or batches' worth of what another has cut from its log.
const UNITS_MAX: u64 = 64;

/// It may hold more until it hears that it need not. That takes no longer than both of these.
const NEWS_TIME: Duration = Duration::from_secs(1);
const NEWS_BATCHES: u64 = 32;

/// Checks that a replica lets go of its log, however far behind its own archive is.
pub(super) struct Memory {
    /// The size of a batch or of what calls for a checkpoint, whichever is larger.
    unit_bytes: u64,
    /// How far any replica has cut each kernel's log.
    cuts: BTreeMap<KernelId, BatchIndex>,
    replicas: BTreeMap<(NodeId, KernelId), Replica>,
}

#[derive(Default)]
struct Replica {
    /// How often it has loaded its kernel since it started. Each further load doubles its bound.
    loads: u32,
    /// Since when it has been over its bound, and where its log ended then.
    over: Option<(Duration, BatchIndex)>,
}

impl Memory {
    pub fn new(Shape { limits, .. }: &Shape) -> Self {
        let unit_bytes = limits.checkpoint_bytes.max(limits.batch_bytes as u64);
        Self { unit_bytes, cuts: BTreeMap::new(), replicas: BTreeMap::new() }
    }

    pub fn started(&mut self, node: NodeId) {
        self.replicas.retain(|&(other, _), _| other != node);
    }

    pub fn loaded(&mut self, node: NodeId, kernel: KernelId) {
        self.replicas.entry((node, kernel)).or_default().loads += 1;
    }

    pub fn cut(&mut self, kernel: KernelId, through: BatchIndex) {
        let furthest = self.cuts.entry(kernel).or_default();
        *furthest = through.max(*furthest);
    }

    pub fn inspect(&mut self, now: Duration, machine: &Machine, kernel: KernelId) {
        let entries = machine.log.synced.get(&kernel).map_or(&[][..], |log| &log.entries);
        let (Some(last), Some(&cut)) = (entries.last(), self.cuts.get(&kernel)) else { return };
        let spare = entries.iter().take_while(|entry| entry.position.index <= cut);
        let bytes: u64 = spare.map(|entry| self.unit_bytes.min(entry.batch.len() as u64)).sum();
        let replica = self.replicas.entry((machine.id, kernel)).or_default();
        if bytes <= (UNITS_MAX * self.unit_bytes) << replica.loads.saturating_sub(1).min(16) {
            replica.over = None;
            return;
        }
        let (since, end) = *replica.over.get_or_insert((now, last.position.index));
        assert!(
            now < since + NEWS_TIME || last.position.index.0 < end.0 + NEWS_BATCHES,
            "n{} holds {bytes} bytes of kernel {kernel}'s log that others have cut, and takes more",
            machine.id,
        );
    }
}
