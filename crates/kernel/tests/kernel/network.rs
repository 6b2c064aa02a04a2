//! Packets between kernels, and what can befall them.

use crank_kernel::{KernelId, Packet};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

/// How badly the network and the leaders behave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    /// Kernels take turns, with ample fuel, and each packet arrives once and at once.
    Calm,
    /// Kernels run in any order, on any budget. Packets are delayed, dropped, repeated and recut.
    Stormy,
}

/// How often each mishap happened, so that a test can show that it was tested.
#[derive(Debug, Default)]
pub struct Mishaps {
    pub dropped: u64,
    pub repeated: u64,
    pub overtaken: u64,
    pub recut: u64,
}

#[derive(Default)]
pub struct Network {
    /// Each with the step at which it arrives, in the order sent.
    in_flight: Vec<(u64, Packet)>,
    /// A kernel that nothing reaches.
    pub cut_off: Option<KernelId>,
    /// The packets from the first of these kernels to the second stay on their way.
    pub stalled: Option<(KernelId, KernelId)>,
    pub mishaps: Mishaps,
}

impl Network {
    pub fn send(&mut self, packet: Packet, step: u64, weather: Weather, random: &mut StdRng) {
        if self.cut_off == Some(packet.to) {
            return;
        }
        if weather == Weather::Calm {
            return self.in_flight.push((step, packet));
        }
        if random.random_bool(0.1) {
            return self.mishaps.dropped += 1;
        }
        if random.random_bool(0.2) {
            self.mishaps.repeated += 1;
            self.in_flight.push((step + random.random_range(0..100), packet.clone()));
        }
        self.in_flight.push((step + random.random_range(0..12), packet));
    }

    /// The packets that have reached a kernel, to go into one batch.
    pub fn collect(
        &mut self,
        to: KernelId,
        step: u64,
        weather: Weather,
        random: &mut StdRng,
    ) -> Vec<Packet> {
        let due = |(at, packet): &mut (u64, Packet)| {
            packet.to == to && *at <= step && self.stalled != Some((packet.from, to))
        };
        let mut arrived: Vec<_> =
            self.in_flight.extract_if(.., due).map(|(_, packet)| packet).collect();
        if weather == Weather::Stormy {
            arrived.shuffle(random);
            let swapped =
                |pair: &&[Packet]| pair[0].from == pair[1].from && pair[0].first > pair[1].first;
            self.mishaps.overtaken += arrived.windows(2).filter(swapped).count() as u64;
        }
        arrived
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }
}
