//! Some of a node's shards, and their rounds.
//!
//! Each round takes in all the mail that has come, polls once, and hands out the effects. So the
//! busier the node, the more a round carries, and each round costs at most one wake-up of the log and
//! one system call for each peer. A busy node also rests a little between rounds, so that there are fewer.

use std::sync::Arc;
use std::time::Instant;

use crate::metrics::Metrics;
use crate::runtime::bell::Bell;
use crate::runtime::driver::Driver;
use crate::runtime::hands::{Chores, Hands};
use crate::runtime::pool::PATIENCE;
use crate::runtime::usage::UsageMeter;

/// The shards that one of the node's threads has just now.
pub struct Worker {
    hands: Arc<Hands>,
    metrics: Arc<Metrics>,
    /// That thread's.
    bell: Arc<Bell>,
    drivers: Vec<Driver>,
    chores: Chores,
    meter: UsageMeter,
    last_round: Instant,
    /// When it meant to do the next round at the latest, if it has gone to sleep since the last.
    sleeps_until: Option<Instant>,
}

impl Worker {
    /// One with no shards, for the calling thread.
    pub fn new(hands: Arc<Hands>, metrics: Arc<Metrics>, bell: Arc<Bell>) -> Self {
        let (drivers, chores, sleeps_until) = Default::default();
        let (meter, last_round) = (UsageMeter::new(), Instant::now());
        Self { hands, metrics, bell, drivers, chores, meter, last_round, sleeps_until }
    }

    pub fn take(&mut self, driver: Driver) {
        driver.receive_at(&self.bell);
        self.drivers.push(driver);
    }

    /// Gives up all shards but the first so many.
    pub fn give_up(&mut self, kept: usize) -> impl Iterator<Item = Driver> {
        self.drivers.drain(kept..)
    }

    pub fn has_all_shards(&self) -> bool {
        self.drivers.len() == self.hands.inbox.shard_count()
    }

    /// The calling thread does some of its rounds, so it counts when that thread waits for a core.
    pub fn count_this_thread(&mut self) {
        self.meter.count_this_thread();
    }

    /// Whether no shard needs a round now. If so, the bell rings when one does.
    pub fn may_sleep(&mut self, now: Instant) -> bool {
        let due = self.due();
        let may_sleep = due > now && self.drivers.iter().all(Driver::may_sleep);
        if may_sleep {
            self.sleep_until(due);
        }
        may_sleep
    }

    pub fn sleep_until(&mut self, due: Instant) {
        self.sleeps_until = Some(due);
        self.bell.set_alarm(due);
    }

    /// Has its own thread go on.
    pub fn wake_thread(&self) {
        self.bell.ring();
    }

    pub fn do_round(&mut self, began: Instant) {
        if let Some(due) = self.sleeps_until.take() {
            self.meter.note_wake(began - due);
        }
        let (now, usage) = (Driver::now(), self.meter.read(began));
        let (hands, metrics) = (&*self.hands, &*self.metrics);
        for driver in &mut self.drivers {
            driver.poll(now, usage, hands, &mut self.chores);
        }
        // What takes longest is set going first: the sync, the network, the kernels, and replies last.
        self.chores.carry_out(hands, metrics, self.drivers.iter().any(|it| it.runs_out() > 0));
        self.drivers.iter_mut().for_each(|driver| driver.sort_replies(hands));
        self.drivers.iter_mut().for_each(Driver::send_replies);
        metrics.rounds.add(1);
        self.last_round = began;
    }

    /// Until when mail had better gather after the last round.
    pub fn rests_until(&self) -> Instant {
        let rest = self.drivers.iter().map(Driver::rests_until).max().expect("it has a shard");
        rest.min(self.due())
    }

    fn due(&self) -> Instant {
        let due = self.drivers.iter().map(Driver::due).min().expect("it has a shard");
        // A run may wait behind a slow one, unless it is the only one.
        let runs_out: usize = self.drivers.iter().map(Driver::runs_out).sum();
        match runs_out > usize::from(self.has_all_shards()) {
            true => due.min(self.last_round + PATIENCE),
            false => due,
        }
    }
}
