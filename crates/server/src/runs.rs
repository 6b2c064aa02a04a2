//! The threads that run kernels.
//!
//! A kernel always runs on the same thread, by default one of its own. What it allocated in one batch is
//! then freed where it was made, and a kernel that is slow, or compiles a module, holds up no other.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use crank_node::{Event, Run};

use crate::crash::fail;
use crate::inbox::Inbox;
use crate::pool::Pool;

type Thread = OnceLock<Arc<Pool<Run>>>;

/// Holds at most one run for each replica, since a run owns its kernel.
pub struct Runs {
    /// Each kernel is dealt the next of `threads` when it first runs here, which starts that if need be.
    by_kernel: Vec<Thread>,
    threads: Vec<Thread>,
    dealt: AtomicUsize,
    inbox: Inbox,
}

impl Runs {
    /// For a cluster of so many kernels, on at most so many threads.
    pub fn new(kernels: usize, threads: usize, inbox: &Inbox) -> Self {
        let (by_kernel, threads) =
            (vec![Thread::new(); kernels], vec![Thread::new(); threads.min(kernels)]);
        Self { by_kernel, threads, dealt: AtomicUsize::new(0), inbox: inbox.clone() }
    }

    /// Has a run performed, and the node told.
    pub fn submit(&self, run: Run) {
        self.by_kernel[run.kernel().0 as usize].get_or_init(|| self.deal()).submit(run);
    }

    fn deal(&self) -> Arc<Pool<Run>> {
        let inbox = self.inbox.clone();
        let perform = move |run: Run, _: &_| inbox.report(run.kernel(), Event::Ran(run.perform()));
        let start = || {
            Pool::start("run", 1, perform)
                .unwrap_or_else(|error| fail(format_args!("no thread can be started: {error}")))
        };
        let next = self.dealt.fetch_add(1, Relaxed) % self.threads.len();
        Arc::clone(self.threads[next].get_or_init(start))
    }
}
