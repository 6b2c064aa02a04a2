//! Packets between bare kernels, and what befalls them.

use crank_kernel::Packet;
use fastrand::Rng;

/// In calm weather each link has a delay of its own. In a storm, packets are also lost, repeated and reordered.
pub(crate) struct Network {
    random: Rng,
    is_stormy: bool,
    /// Decides each link's delay.
    salt: u64,
    /// Each with the step at which it arrives, in the order sent.
    in_flight: Vec<(u64, Packet)>,
}

impl Network {
    pub fn new(mut random: Rng, is_stormy: bool) -> Self {
        Self { salt: random.u64(..), random, is_stormy, in_flight: Vec::new() }
    }

    pub fn send(&mut self, packet: Packet, now: u64) {
        let link = u64::from(packet.from.0) << 8 | u64::from(packet.to.0);
        let mut arrival = now + [0, 0, 3, 15][Rng::with_seed(self.salt ^ link).usize(..4)];
        if self.is_stormy {
            if self.random.u8(..10) == 0 {
                return;
            }
            if self.random.u8(..5) == 0 {
                self.in_flight.push((now + self.random.u64(..100), packet.clone()));
            }
            arrival += self.random.u64(..12);
        }
        self.in_flight.push((arrival, packet));
    }

    /// The packets that have reached a kernel.
    pub fn collect(&mut self, kernel: usize, now: u64) -> Vec<Packet> {
        let is_due =
            |(at, packet): &mut (u64, Packet)| packet.to.0 as usize == kernel && *at <= now;
        let mut arrived = Vec::from_iter(self.in_flight.extract_if(.., is_due).map(|it| it.1));
        if self.is_stormy {
            self.random.shuffle(&mut arrived);
        }
        arrived
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }
}
