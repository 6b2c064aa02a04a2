//! The reads that a door makes for its rounds, and the kernels that have left them unanswered.

use std::collections::BTreeSet;

use crank_kernel::{KernelId, Query};

use crate::step::{Step, StepId};
use crate::{Freshness, Instant};

/// A read for the door to make. It must get exactly one reply, by about the deadline.
pub struct StepRead {
    pub id: StepId,
    pub query: Query,
    pub freshness: Freshness,
    pub deadline: Instant,
}

#[derive(Default)]
pub struct Steps {
    unsent: Vec<StepRead>,
    unanswered: usize,
    /// Steps take room at the door, and must leave most of it for calls.
    most: usize,
    silent: BTreeSet<KernelId>,
    probed: BTreeSet<KernelId>,
}

impl Steps {
    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    pub fn limit_to(&mut self, most: usize) {
        self.most = most;
    }

    pub fn have_room(&self) -> bool {
        self.unanswered < self.most
    }

    pub fn send(&mut self, id: StepId, query: Query, freshness: Freshness, deadline: Instant) {
        self.unanswered += 1;
        self.unsent.push(StepRead { id, query, freshness, deadline });
    }

    pub fn take_unsent(&mut self) -> Vec<StepRead> {
        std::mem::take(&mut self.unsent)
    }

    /// A step has ended, with or without an answer from its kernel.
    pub fn end(&mut self, id: StepId, is_answered: bool) {
        self.unanswered -= 1;
        if id.step == Step::Probe {
            self.probed.remove(&id.kernel);
        }
        if is_answered {
            self.silent.remove(&id.kernel);
        }
    }

    pub fn is_silent(&self, kernel: KernelId) -> bool {
        self.silent.contains(&kernel)
    }

    pub fn note_silence(&mut self, kernel: KernelId) {
        self.silent.insert(kernel);
    }

    /// Asks a silent kernel for a sign of life, unless it is being asked.
    pub fn probe(&mut self, kernel: KernelId, deadline: Instant) {
        if self.probed.insert(kernel) {
            let id = StepId { round: 0, kernel, step: Step::Probe };
            self.send(id, Query::Ping, Freshness::Linearizable, deadline);
        }
    }
}
