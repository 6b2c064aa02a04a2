//! Since when this kernel has waited for a sign of life from a peer.
//!
//! A kernel that is down looks like one that has nothing to say. Only time tells them apart.
//! A wait begins when a decision first depends on the difference, so a kernel that has no such decision to make keeps and sends nothing.

use super::backpressure::Queue;
use crate::api::rules::LAPSE_MS;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, StreamPosition, Time};

pub(crate) struct Waits {
    /// When each began, and the frame that the peer is to acknowledge.
    begun: Table<Queue, (Time, u64)>,
}

impl Waits {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { begun: Table::restore(Section::Waits, saved)? })
    }

    /// Waits for the last frame of a stream to be acknowledged, unless it still waits for an earlier one.
    pub fn await_ack(&mut self, stream: &StreamPosition, now: Time) {
        if self.for_ack(stream).is_none() {
            self.begun.insert(Queue::Kernel(stream.peer), (now, stream.sent));
        }
    }

    pub fn is_ack_overdue(&self, stream: &StreamPosition, now: Time) -> bool {
        self.for_ack(stream).is_some_and(|since| now.0.saturating_sub(since.0) >= LAPSE_MS)
    }

    fn for_ack(&self, stream: &StreamPosition) -> Option<Time> {
        let &(since, frame) = self.begun.get(&Queue::Kernel(stream.peer))?;
        (stream.acked < frame && frame <= stream.sent).then_some(since)
    }
}

impl Part for Waits {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.begun.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.begun.list(listing);
    }
}
