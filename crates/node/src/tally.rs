//! What a node counts as it goes, for whoever asks. Nothing that the node does depends on it.

use std::time::Duration;

use crate::Histogram;

/// Where inputs have waited at this node's leaders, and how much those have done, since it started.
///
/// A batch is run while it is being saved, so an input waits `gathering`, then the longer of `saving`
/// and `running`, and then `gate`. A batch counts once for each input in it, since each of them waited.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tally {
    /// From a client's input reaching the leader until it is put in a batch.
    pub gathering: Histogram,
    /// From the cutting of a batch until a majority has saved it.
    pub saving: Histogram,
    /// From the cutting of a batch until the leader has run it, behind those that came before.
    pub running: Histogram,
    /// From when both are done until a majority has agreed on its hash.
    pub gate: Histogram,
    /// Batches that were released.
    pub batches: u64,
    /// The deliveries in them.
    pub deliveries: u64,
    /// Packets for other kernels that went through carriers.
    pub carried_packets: u64,
    /// Views that a replica here did not run, since an identical one had just been run.
    pub shared_views: u64,
    /// Reads of split actors that came in here and were answered with their branches.
    pub combined_reads: u64,
    /// The rounds of fences that were begun for them.
    pub passes: u64,
    /// For how long batches have waited behind fences here.
    pub fenced: Duration,
}

impl Tally {
    /// Counts all that another shard has counted.
    pub fn add(&mut self, other: &Self) {
        self.gathering.add(&other.gathering);
        self.saving.add(&other.saving);
        self.running.add(&other.running);
        self.gate.add(&other.gate);
        self.batches += other.batches;
        self.deliveries += other.deliveries;
        self.carried_packets += other.carried_packets;
        self.shared_views += other.shared_views;
        self.combined_reads += other.combined_reads;
        self.passes += other.passes;
        self.fenced += other.fenced;
    }
}
