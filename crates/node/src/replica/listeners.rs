//! Reads that wait for a kernel's next event.
//!
//! A listener is an ordinary read that the leader puts off until there is something to tell. So the door finds
//! the leader and follows it, the gate holds the answer, and a leader owes nothing to a listener that has gone.

use std::collections::VecDeque;

use crank_kernel::{BatchIndex, Query};

use super::Replica;
use super::executor::Asker;
use super::leader::intake::Origin;
use crate::Instant;

/// Invariant: nobody waits who has not seen `news`.
pub struct Listeners {
    /// The last released batch that may have emitted an event.
    news: BatchIndex,
    /// Each with the batch that it has seen, and when it must be answered. Oldest first.
    waiting: VecDeque<(BatchIndex, Instant, Query, Origin)>,
}

impl Listeners {
    /// For a term that begins with this batch.
    pub fn new(first: BatchIndex) -> Self {
        Self { news: first, waiting: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn into_origins(self) -> impl Iterator<Item = Origin> {
        self.waiting.into_iter().map(|(.., origin)| origin)
    }
}

impl Replica {
    pub(super) fn listen(&mut self, seen: BatchIndex, until: Instant, query: Query, to: Origin) {
        let listeners = &mut self.role.lead_mut().expect("only a leader admits").listeners;
        match listeners.news > seen {
            true => self.executor.ask(listeners.news, query, Asker::Client(to)),
            false => listeners.waiting.push_back((seen, until, query, to)),
        }
    }

    /// A batch with events has passed the gate.
    pub(super) fn tell_listeners(&mut self, news: BatchIndex) {
        let Some(lead) = self.role.lead_mut() else { return };
        lead.listeners.news = news;
        for (seen, until, query, origin) in std::mem::take(&mut lead.listeners.waiting) {
            self.listen(seen, until, query, origin);
        }
    }

    /// Answers those whose doors would soon take the silence for a loss.
    pub(super) fn reassure_listeners(&mut self, now: Instant) {
        let Some(lead) = self.role.lead_mut() else { return };
        while let Some((seen, _, query, origin)) =
            lead.listeners.waiting.pop_front_if(|(_, until, ..)| *until <= now)
        {
            self.executor.ask(seen, query, Asker::Client(origin));
        }
    }
}
