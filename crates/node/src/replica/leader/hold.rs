//! Keeps new requests out of the log while the day is being closed, so that the trades under way can end.

use std::time::Duration;

use crank_kernel::Input;

use super::waiting_room::Queued;
use crate::{Instant, Limits};

/// It lasts no longer than its bounds allow, whatever becomes of whoever asked for it. No result depends on it.
pub struct Hold {
    until: Instant,
    waiting: Vec<Queued>,
    /// How many more requests it has room for, and how many bytes.
    room: (usize, usize),
}

impl Hold {
    pub fn new(now: Instant, span: Duration, limits: &Limits) -> Self {
        let room = (limits.queued_requests, limits.queued_bytes());
        Self { until: now + span, waiting: Vec::new(), room }
    }

    pub fn deadline(&self) -> Instant {
        self.until
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until || self.room.0 == 0 || self.room.1 == 0
    }

    /// Keeps a request, and gives any other input back.
    pub fn keep(&mut self, queued: Queued) -> Option<Queued> {
        if !matches!(queued.input, Input::Request(_)) {
            return Some(queued);
        }
        self.room = (self.room.0.saturating_sub(1), self.room.1.saturating_sub(queued.bytes));
        self.waiting.push(queued);
        None
    }

    pub fn waiting(&self) -> &[Queued] {
        &self.waiting
    }

    pub fn into_waiting(self) -> Vec<Queued> {
        self.waiting
    }
}
