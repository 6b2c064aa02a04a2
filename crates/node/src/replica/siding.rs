//! Where packets wait that have overtaken others.
//!
//! A kernel takes only the next number of a stream, and asks for all that follows a gap again, which costs
//! two batches and two journeys. But when a packet has merely taken a quicker way than the one before, as
//! after a change of courier, the gap closes by itself in a moment. So it gets that moment.

use std::collections::BTreeMap;

use crank_kernel::{Era, Packet};

use crate::Instant;

/// With more than this waiting, the gap is taken to be real.
const PACKETS_MAX: usize = 64;

/// One for each peer.
#[derive(Default)]
pub struct Siding {
    /// The sender's era, and the number that would follow the last packet that was let through.
    next: Option<(Era, u64)>,
    /// By their first number, and then their count.
    waiting: BTreeMap<(u64, u32), Packet>,
    due: Option<Instant>,
}

impl Siding {
    /// Passes on a packet and those that waited for it, or keeps it until `due` at the latest.
    pub fn admit(&mut self, packet: Packet, due: Instant, mut pass: impl FnMut(Packet)) {
        if self.is_early(&packet) && !packet.probe && !packet.resend {
            let place = (packet.first, packet.count);
            if self.waiting.get(&place).is_none_or(|twin| twin.ack <= packet.ack) {
                self.waiting.insert(place, packet);
            }
            self.due.get_or_insert(due);
            if self.waiting.len() > PACKETS_MAX {
                self.give_up(pass);
            }
            return;
        }
        self.let_through(packet, &mut pass);
        while self.waiting.values().next().is_some_and(|first| !self.is_early(first)) {
            let (_, first) = self.waiting.pop_first().expect("it was just seen");
            self.let_through(first, &mut pass);
        }
        self.due = self.due.filter(|_| !self.waiting.is_empty());
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Passes on all that waits, so that the kernel sees the gap.
    pub fn give_up(&mut self, mut pass: impl FnMut(Packet)) {
        self.due = None;
        for packet in std::mem::take(&mut self.waiting).into_values() {
            self.let_through(packet, &mut pass);
        }
    }

    fn is_early(&self, packet: &Packet) -> bool {
        self.next.is_some_and(|(era, next)| packet.era == era && packet.first > next)
    }

    fn let_through(&mut self, packet: Packet, pass: &mut impl FnMut(Packet)) {
        let after = (packet.era, packet.first.saturating_add(packet.count.into()));
        self.next = self.next.max(Some(after).filter(|_| !packet.is_tally()));
        pass(packet);
    }
}

#[cfg(test)]
mod tests {
    use crank_kernel::KernelId;

    use super::*;

    fn admit(siding: &mut Siding, first: u64) -> Vec<u64> {
        let packet = Packet {
            from: KernelId(0),
            to: KernelId(1),
            era: Era::default(),
            batch: Default::default(),
            ack: 0,
            first,
            count: 1,
            messages: Default::default(),
            probe: false,
            resend: false,
        };
        let mut passed = Vec::new();
        siding.admit(packet, Instant::default(), |packet| passed.push(packet.first));
        passed
    }

    #[test]
    fn packets_that_overtake_are_put_back_in_order() {
        let mut siding = Siding::default();
        let passed = [7, 9, 10, 8, 8].map(|first| admit(&mut siding, first));
        assert_eq!(passed, [vec![7], vec![], vec![], vec![8, 9, 10], vec![8]]);
        assert_eq!(siding.due(), None);
    }

    #[test]
    fn a_gap_that_stays_is_shown_to_the_kernel() {
        let (mut siding, mut passed) = (Siding::default(), Vec::new());
        let _ = [1, 3].map(|first| admit(&mut siding, first));
        assert!(siding.due().is_some());
        siding.give_up(|packet| passed.push(packet.first));
        assert_eq!((passed, admit(&mut siding, 4)), (vec![3], vec![4]));
    }
}
