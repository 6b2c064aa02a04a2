//! The threads that run kernels.
//!
//! All kernels share one queue, so one that is slow, or compiles a module, holds up no other. More
//! threads than cores would only take turns at each other's caches.

use std::io;
use std::sync::Arc;

use crank_node::{Event, Ran, Run};

use crate::crash::catch_panic;
use crate::inbox::Inbox;
use crate::pool::Pool;

/// Holds at most one run for each replica, since a run owns its kernel.
pub struct Runs(Arc<Pool<Run>>);

impl Runs {
    /// Starts the threads.
    pub fn start(threads: usize, inbox: &Inbox) -> io::Result<Self> {
        let inbox = inbox.clone();
        let perform = move |run: Run, _: &_| {
            let kernel = run.kernel();
            let ran = catch_panic(|| run.perform());
            let ran = ran.unwrap_or_else(|message| Ran::panicked(kernel, &message));
            inbox.report(kernel, Event::Ran(ran));
        };
        Pool::start("run", threads, perform).map(Self)
    }

    /// Has a run performed, and the node told.
    pub fn submit(&self, run: Run) {
        self.0.submit(run);
    }
}
