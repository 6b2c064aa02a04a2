//! What a kernel keeps so that [the time which a transaction reads](crate::crank::txn::time) fits the serial order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::messages::refusals::Refusals;
use crate::messages::txn::{Path, Thread};
use crate::txn::locks::Lock;
use crate::txn::record::Kernels;

/// Beyond so many actors, all of a kernel's count as having been shown the latest of their times.
const ACTORS_AHEAD_MAX: usize = 4096;
/// The first lead is at most this, and each further one at most so many times the last. A pass that has waited long for a
/// lock says little about the next.
const FIRST_LEAD_MS_MAX: u64 = 32;
const LEAD_GROWTH_MAX: u64 = 8;

/// The actors that have been shown a later time than their kernel's, by one whose clock is ahead. Each goes by the lock on its existence.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimesAhead {
    by_actor: BTreeMap<Lock, Time>,
    of_all: Option<Time>,
}

/// Begins the tape of a root that runs its transaction once more, for a later time or a later refusal. All earlier calls are dropped, and all locks are kept.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pass {
    path: Path,
    visited: Kernels,
    is_at_branch: bool,
    /// How many have come before.
    number: u8,
    /// A hash of how the last of them has ended, if this one is for a refusal.
    pub ending: Option<u64>,
    /// By how much its time is ahead of its start.
    lead_ms: u64,
    /// When that time will have come, by the root's clock. It must not end before.
    pub not_before: Time,
}

impl TimesAhead {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.by_actor.is_empty() && self.of_all.is_none()
    }

    pub fn of(&self, actor: Lock) -> Time {
        self.by_actor.get(&actor).copied().max(self.of_all).unwrap_or_default()
    }

    pub fn note(&mut self, actor: Lock, time: Time) {
        if self.by_actor.len() < ACTORS_AHEAD_MAX || self.by_actor.contains_key(&actor) {
            self.by_actor.insert(actor, time.max(self.of(actor)));
        } else {
            self.of_all = self.of_all.max(Some(time));
        }
    }

    /// Forgets the times that have come.
    pub fn catch_up(&mut self, now: Time) {
        self.by_actor.retain(|_, time| *time > now);
        self.of_all.take_if(|time| *time <= now);
    }
}

impl Pass {
    /// The pass after one that has left this thread, and whose time was too early by so much.
    ///
    /// A second pass usually needs only the locks of the first. One that is too early again has taken others, such as that of a row whose
    /// key is the time. The next then gets a time by which it should have them all.
    pub fn after(thread: Thread, last: Option<&Self>, early_ms: u64, now: Time) -> Self {
        let Thread { mut path, visited, is_at_branch, .. } = thread;
        path.dropped.add(0, path.calls);
        path.waits = 0;
        let lead_ms = last.map_or(0, |Self { lead_ms, .. }| {
            let most = lead_ms.saturating_mul(LEAD_GROWTH_MAX).max(FIRST_LEAD_MS_MAX);
            lead_ms.saturating_add(early_ms).saturating_mul(2).min(most)
        });
        let (visited, not_before) = (visited[..].into(), Time(now.0.saturating_add(lead_ms)));
        let number = last.map_or(1, |it| it.number.saturating_add(1));
        Self { path, visited, is_at_branch, number, ending: None, lead_ms, not_before }
    }

    pub fn lead_ms(&self) -> u64 {
        self.lead_ms
    }

    /// What control begins with.
    pub fn thread(&self) -> Thread {
        let (path, visited) = (self.path.clone(), self.visited[..].into());
        let refusals = Refusals { pass: self.number, ..Refusals::default() };
        Thread { path, visited, is_at_branch: self.is_at_branch, refusals, ..Thread::default() }
    }
}

#[test]
fn a_time_ahead_is_kept_until_it_has_come_however_many_actors_have_one() {
    let (mut times, actor) = (TimesAhead::default(), |it| Lock::of_root(crate::KernelId(it)));
    times.note(actor(0), Time(9));
    times.note(actor(0), Time(8));
    assert_eq!([0, 1].map(|it| times.of(actor(it))), [Time(9), Time(0)]);
    (1..5000).for_each(|it| times.note(actor(it), Time(20)));
    times.catch_up(Time(19));
    assert!(times.by_actor.len() < ACTORS_AHEAD_MAX && times.of(actor(4999)) == Time(20));
    times.catch_up(Time(20));
    assert!(times.is_empty());
}
