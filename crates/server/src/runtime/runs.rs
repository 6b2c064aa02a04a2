//! The threads that run kernels.
//!
//! All kernels share one queue, so one that is slow, or compiles a module, holds up only its own thread. More
//! threads than cores would only take turns at each other's caches. The control kernel has a thread to itself, so
//! that a token can be revoked however busy its holder keeps the others.
//!
//! A beat brings many short runs at once, and waking a thread for each would cost about as much as the runs. So
//! one thread is woken for each [`SLICE`] of work, and it wakes the node once for all that it did in that time.
//! If a run that looked short is slow, the others of its slice wait for about [`PATIENCE`](crate::runtime::pool::PATIENCE):
//! the node looks that often while several runs are out, takes the results that were left, and has more threads woken.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crank_kernel::KernelId;
use crank_node::{Event, Ran, Run};

use crate::crash::catch_panic;
use crate::runtime::inbox::Inbox;
use crate::runtime::pool::Pool;
use crate::tracer::Tracer;

/// About as long as a sync of the log, which a batch must wait for anyway.
const SLICE: Duration = Duration::from_micros(500);
/// After a run of this length a wake-up hardly counts, and the kernel is likely to have more to do. Its next run must not wait for a round.
const LONG_RUN: Duration = Duration::from_millis(2);

/// Holds at most one run for each replica, since a run owns its kernel.
pub struct Runs {
    shared: Arc<Pool<Run>>,
    control: (KernelId, Arc<Pool<Run>>),
}

impl Runs {
    /// Starts the threads.
    pub fn start(threads: usize, control: KernelId, inbox: &Inbox) -> io::Result<Self> {
        let start = |name, threads| {
            let inbox = inbox.clone();
            Pool::start(name, threads, move |run, pool: &_| perform_slice(run, pool, &inbox))
        };
        Ok(Self { shared: start("run", threads)?, control: (control, start("control", 1)?) })
    }

    /// Has runs performed, and the node told. Even a call with no runs wakes threads for those that have waited long.
    pub fn submit(&self, runs: &mut Vec<Run>) {
        let (control, pool) = &self.control;
        runs.extract_if(.., |run| run.kernel() == *control).for_each(|run| pool.submit(run));
        let work: Duration = runs.iter().map(|run| run.estimate().min(SLICE)).sum();
        self.shared.submit_all(runs.drain(..), work.as_nanos().div_ceil(SLICE.as_nanos()) as usize);
    }
}

fn perform_slice(first: Run, pool: &Pool<Run>, inbox: &Inbox) {
    let (began, mut next) = (Instant::now(), Some(first));
    while let Some(run) = next {
        let kernel = run.kernel();
        let ran = catch_panic(|| match Tracer::get() {
            None => run.perform(),
            Some(tracer) => tracer.perform(run),
        });
        let ran = ran.unwrap_or_else(|message| Ran::panicked(kernel, &message));
        inbox.leave(kernel, Event::Ran(ran));
        next = pool.next_if(|run| began.elapsed() + run.estimate() <= SLICE);
    }
    match began.elapsed() < LONG_RUN {
        true => pool.finish_with(|| inbox.hurry()),
        false => inbox.hurry_elsewhere(),
    }
}
