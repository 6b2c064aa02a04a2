//! The threads that drive a node's shards.
//!
//! Each round takes in all the mail that has come, polls once, and hands out the effects. So the
//! busier the node, the more a round carries, and each round costs at most one wake-up of the log and
//! one system call for each peer. A busy node also rests a little between rounds, so that there are fewer.
//!
//! The first thread has all shards, and lends each other thread one [while it is busy](Spread).

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::metrics::Metrics;
use crate::runtime::driver::Driver;
use crate::runtime::hands::{Chores, Hands};
use crate::runtime::pacer::cpu_time;
use crate::runtime::spread::Spread;
use crate::runtime::usage::UsageMeter;

/// To read a thread's CPU time takes a system call.
const COUNT_EVERY: Duration = Duration::from_millis(4);

/// What all of the threads have.
pub struct NodeThreads {
    hands: Arc<Hands>,
    metrics: Arc<Metrics>,
    is_apart: AtomicBool,
    /// Their CPU time, all together, since the first thread last looked.
    busy_ns: AtomicU64,
}

/// One thread, with the shards that it has just now.
struct Worker {
    shared: Arc<NodeThreads>,
    drivers: Vec<Driver>,
    chores: Chores,
    meter: UsageMeter,
    /// When it last added to `busy_ns`, and its CPU time then.
    counted: (Instant, Duration),
}

impl NodeThreads {
    /// Starts a thread for each shard.
    pub fn start(drivers: Vec<Driver>, hands: Arc<Hands>, metrics: Arc<Metrics>) -> io::Result<()> {
        let (is_apart, busy_ns) = Default::default();
        let shared = Arc::new(Self { hands, metrics, is_apart, busy_ns });
        let named = || thread::Builder::new().name("node".to_owned());
        let ((give_back, given_back), mut helpers) = (channel(), Vec::new());
        for _ in 1..drivers.len() {
            let ((lend, lent), shared, give_back) = (channel(), shared.clone(), give_back.clone());
            let helper = named().spawn(move || help(&shared, &lent, &give_back))?;
            helpers.push((lend, helper.thread().clone()));
        }
        named().spawn(move || Worker::new(shared, drivers).lead(&helpers, &given_back)).map(drop)
    }
}

/// The life of any thread but the first. It gets a shard together with the thread that lends it.
fn help(shared: &Arc<NodeThreads>, lent: &Receiver<(Driver, Thread)>, give_back: &Sender<Driver>) {
    for (driver, lender) in lent {
        let mut worker = Worker::new(Arc::clone(shared), vec![driver]);
        while shared.is_apart.load(Relaxed) {
            worker.step();
        }
        worker.drivers.drain(..).for_each(|it| give_back.send(it).expect("the first thread lives"));
        lender.unpark();
    }
}

impl Worker {
    fn new(shared: Arc<NodeThreads>, drivers: Vec<Driver>) -> Self {
        drivers.iter().for_each(Driver::move_here);
        let counted = (Instant::now(), cpu_time());
        Self { shared, drivers, chores: Chores::default(), meter: UsageMeter::new(), counted }
    }

    /// The life of the first thread.
    fn lead(
        mut self,
        helpers: &[(Sender<(Driver, Thread)>, Thread)],
        given_back: &Receiver<Driver>,
    ) {
        let mut spread = Spread::new(Instant::now());
        loop {
            self.drivers.extend(given_back.try_iter().inspect(Driver::move_here));
            let NodeThreads { is_apart, busy_ns, .. } = &*self.shared;
            let take_busy = || Duration::from_nanos(busy_ns.swap(0, Relaxed));
            match (is_apart.load(Relaxed), spread.is_apart(Instant::now(), take_busy)) {
                (false, true) if self.drivers.len() > helpers.len() => {
                    is_apart.store(true, Relaxed);
                    for ((lend, _), driver) in helpers.iter().zip(self.drivers.drain(1..)) {
                        lend.send((driver, thread::current())).expect("the other threads live");
                    }
                }
                (true, false) => {
                    is_apart.store(false, Relaxed);
                    helpers.iter().for_each(|(_, helper)| helper.unpark());
                }
                _ => {}
            }
            self.step();
        }
    }

    /// Does a round if a shard needs one, and otherwise sleeps until one may.
    fn step(&mut self) {
        let began = Instant::now();
        let due = self.drivers.iter().map(Driver::due).min().expect("it has a shard");
        if due > began && self.drivers.iter().all(Driver::may_sleep) {
            thread::park_timeout(due - began);
            return self.meter.note_wake(Instant::now() - due);
        }
        let (NodeThreads { hands, metrics, busy_ns, .. }, now) = (&*self.shared, Driver::now());
        let usage = self.meter.read(began);
        for driver in &mut self.drivers {
            driver.poll(now, usage, hands, &mut self.chores);
        }
        // What takes longest is set going first: the sync, the network, the kernels, and replies last.
        self.chores.carry_out(hands, metrics, self.drivers.iter().any(Driver::has_runs_out));
        self.drivers.iter_mut().for_each(|driver| driver.sort_replies(hands));
        self.drivers.iter_mut().for_each(Driver::send_replies);
        metrics.rounds.add(1);
        if began - self.counted.0 >= COUNT_EVERY {
            let (_, before) = std::mem::replace(&mut self.counted, (began, cpu_time()));
            busy_ns.fetch_add(self.counted.1.saturating_sub(before).as_nanos() as u64, Relaxed);
        }
        // Nobody has to wake a thread that sleeps so, and one round then serves all that has come.
        let rest = self.drivers.iter().map(Driver::rests_until).max().expect("it has a shard");
        thread::sleep(self.drivers.iter().map(Driver::due).fold(rest, Ord::min) - Instant::now());
    }
}
