//! Which messages an incident stands for that names only their numbers.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Incident, KernelId, Packet};

/// For each stream, the sender's batch by which the frames up to each number had left.
#[derive(Default)]
pub struct Departures(BTreeMap<(KernelId, KernelId), BTreeMap<u64, BatchIndex>>);

/// A stretch of a stream that was too old to be listed one by one.
pub struct Stretch {
    /// The kernel that has the incident, and the one that has lost batches.
    pub witness: KernelId,
    pub loser: KernelId,
    /// Whether the stream leads to the loser.
    pub is_outward: bool,
    /// The sender's batch by which the last of them had left.
    pub left_by: BatchIndex,
}

impl Departures {
    pub fn note(&mut self, packet: &Packet) {
        let stream = self.0.entry((packet.from, packet.to)).or_default();
        let last = packet.first + u64::from(packet.count);
        if packet.count > 0 && stream.last_key_value().is_none_or(|(known, _)| *known < last - 1) {
            stream.insert(last - 1, packet.batch);
        }
    }

    /// Reads such an incident, given the packets that its kernel has sent and taken in.
    pub fn stretch_of(&self, witness: KernelId, incident: &Incident) -> Option<Stretch> {
        let (words, _) = incident.failure.message.split_once(" it; they are too old")?;
        let words = Vec::from_iter(words.split(' '));
        let ["kernel", loser, "lost", .., last, way] = words[..] else {
            panic!("{words:?} name no stretch");
        };
        let number = |word: &str| word.parse::<u64>().expect("it is a number");
        let (loser, is_outward) = (KernelId(number(loser) as u32), way == "to");
        let stream = &self.0[&if is_outward { (witness, loser) } else { (loser, witness) }];
        let (_, &left_by) = stream.range(number(last)..).next().expect("it was in a packet");
        Some(Stretch { witness, loser, is_outward, left_by })
    }
}
