//! The threads that run kernels.
//!
//! All kernels share one queue, so one that is slow, or compiles a module, holds up no other. More
//! threads than cores would only take turns at each other's caches.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crank_node::{Event, Ran, Run};

use crate::crash::catch_panic;
use crate::inbox::Inbox;
use crate::pool::Pool;

/// Holds at most one run for each replica, since a run owns its kernel.
pub struct Runs(Arc<Pool<Run>>, Duration);

impl Runs {
    /// Starts the threads.
    pub fn start(threads: usize, inbox: &Inbox) -> io::Result<Self> {
        let inbox = inbox.clone();
        let grain = Duration::from_micros(crate::mailbox::knob("CW_GRAIN", 500));
        let perform = move |mut run: Run, pool: &Pool<Run>| {
            let began = Instant::now();
            loop {
                let kernel = run.kernel();
                let ran = catch_panic(|| run.perform());
                let ran = ran.unwrap_or_else(|message| Ran::panicked(kernel, &message));
                inbox.leave(kernel, Event::Ran(ran));
                let next = (began.elapsed() < grain).then(|| pool.try_next()).flatten();
                let Some(next) = next else { return inbox.wake() };
                if next.estimate() > grain {
                    inbox.wake();
                }
                run = next;
            }
        };
        Pool::start("run", threads, perform).map(|pool| Self(pool, grain))
    }

    /// Has runs performed, and the node told.
    pub fn submit(&self, runs: Vec<Run>) {
        if !runs.is_empty() {
            let work: Duration = runs.iter().map(|run| run.estimate().min(self.1)).sum();
            let threads = work.as_nanos().div_ceil(self.1.as_nanos()) as usize;
            self.0.submit_all(runs, threads);
        }
    }
}
