//! The threads that drive a node's shards.
//!
//! The first thread has all shards. While they have little to do, it [leaves most rounds to others](super::shared_worker).
//! While they have [much](Threshold::THREAD_FOR_EACH_SHARD), it lends each other thread one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::metrics::Metrics;
use crate::runtime::bell::Bell;
use crate::runtime::driver::Driver;
use crate::runtime::hands::Hands;
use crate::runtime::pacer::cpu_time;
use crate::runtime::threshold::Threshold;
use crate::runtime::worker::Worker;

/// To read a thread's CPU time takes a system call.
const COUNT_EVERY: Duration = Duration::from_millis(4);

/// What all of the threads have.
pub struct NodeThreads {
    hands: Arc<Hands>,
    metrics: Arc<Metrics>,
    first_bell: Arc<Bell>,
    is_apart: AtomicBool,
    /// Their CPU time, all together, since the first thread last looked.
    busy_ns: AtomicU64,
}

/// Any thread but the first, as the first sees it.
struct Helper {
    lend: Sender<Driver>,
    bell: Arc<Bell>,
}

/// When a thread last added to `busy_ns`, and its CPU time then.
type Counted = (Instant, Duration);

impl NodeThreads {
    /// Starts a thread for each shard.
    pub fn start(drivers: Vec<Driver>, hands: Arc<Hands>, metrics: Arc<Metrics>) -> io::Result<()> {
        let ((is_apart, busy_ns), first_bell) = (Default::default(), Arc::new(Bell::new()?));
        let shared = Arc::new(Self { hands, metrics, first_bell, is_apart, busy_ns });
        let named = || thread::Builder::new().name("node".to_owned());
        let ((give_back, given_back), mut helpers) = (channel(), Vec::new());
        for _ in 1..drivers.len() {
            let ((lend, lent), bell) = (channel(), Arc::new(Bell::new()?));
            let (shared, give_back, own_bell) = (shared.clone(), give_back.clone(), bell.clone());
            named().spawn(move || shared.help(&own_bell, &lent, &give_back))?;
            helpers.push(Helper { lend, bell });
        }
        named().spawn(move || shared.lead(drivers, &helpers, &given_back)).map(drop)
    }

    /// The life of the first thread.
    fn lead(&self, drivers: Vec<Driver>, helpers: &[Helper], given_back: &Receiver<Driver>) {
        let shared = self.hands.inbox.shared_worker();
        let mut seat = shared.seat(self.worker(&self.first_bell));
        drivers.into_iter().for_each(|driver| seat.worker.take(driver));
        let mut load = Threshold::new(Threshold::THREAD_FOR_EACH_SHARD, Instant::now());
        let mut counted = (Instant::now(), cpu_time());
        loop {
            given_back.try_iter().for_each(|driver| seat.worker.take(driver));
            let now = Instant::now();
            load.add(Duration::from_nanos(self.busy_ns.swap(0, Relaxed)));
            self.spread(&mut seat.worker, helpers, load.is_passed(now));
            if seat.worker.may_sleep(now) {
                MutexGuard::unlocked(&mut seat, || self.first_bell.wait());
            } else {
                shared.do_round(&mut seat, now);
                if !helpers.is_empty() {
                    self.count(&mut counted, now);
                }
                // A light node's rest costs a wake-up only if mail comes in it.
                if !shared.is_light() || !seat.worker.may_sleep(Instant::now()) {
                    rest(&seat.worker);
                }
            }
        }
    }

    /// Lends the shards out, or has them given back.
    fn spread(&self, worker: &mut Worker, helpers: &[Helper], is_busy: bool) {
        match (self.is_apart.load(Relaxed), is_busy) {
            (false, true) if worker.has_all_shards() => {
                self.is_apart.store(true, Relaxed);
                for (helper, driver) in helpers.iter().zip(worker.give_up(1)) {
                    helper.lend.send(driver).expect("the other threads live");
                }
            }
            (true, false) => {
                self.is_apart.store(false, Relaxed);
                helpers.iter().for_each(|helper| helper.bell.ring());
            }
            _ => {}
        }
    }

    /// The life of any other.
    fn help(&self, bell: &Arc<Bell>, lent: &Receiver<Driver>, give_back: &Sender<Driver>) {
        for driver in lent {
            let (mut worker, mut counted) = (self.worker(bell), (Instant::now(), cpu_time()));
            worker.take(driver);
            while self.is_apart.load(Relaxed) {
                let now = Instant::now();
                if worker.may_sleep(now) {
                    bell.wait();
                } else {
                    worker.do_round(now);
                    self.count(&mut counted, now);
                    rest(&worker);
                }
            }
            worker.give_up(0).for_each(|it| give_back.send(it).expect("the first thread lives"));
            self.first_bell.ring();
        }
    }

    fn worker(&self, bell: &Arc<Bell>) -> Worker {
        Worker::new(Arc::clone(&self.hands), Arc::clone(&self.metrics), Arc::clone(bell))
    }

    fn count(&self, counted: &mut Counted, now: Instant) {
        if now - counted.0 >= COUNT_EVERY {
            let (_, before) = std::mem::replace(counted, (now, cpu_time()));
            self.busy_ns.fetch_add(counted.1.saturating_sub(before).as_nanos() as u64, Relaxed);
        }
    }
}

/// Nobody has to wake a thread that sleeps so, and one round then serves all that has come.
fn rest(worker: &Worker) {
    thread::sleep(worker.rests_until() - Instant::now());
}
