//! The threads that run kernels.
//!
//! A kernel always runs on the same thread, by default one of its own. What it allocated in one batch is
//! then freed where it was made, and a kernel that is slow, or compiles a module, holds up no other.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crank_kernel::KernelId;
use crank_node::{Event, Run};

use crate::inbox::Inbox;
use crate::pool::Pool;

/// Holds at most one run for each replica, since a run owns its kernel.
pub struct Runs(BTreeMap<KernelId, Arc<Pool<Run>>>);

impl Runs {
    /// Starts a thread for each kernel or, if there are more kernels than `threads`, deals them out.
    pub fn start(kernels: &[KernelId], threads: usize, inbox: &Inbox) -> io::Result<Self> {
        let inbox = inbox.clone();
        let perform = move |run: Run, _: &_| inbox.report(run.kernel(), Event::Ran(run.perform()));
        let pools = (0..threads.min(kernels.len())).map(|_| Pool::start("run", 1, perform.clone()));
        let pools = pools.collect::<io::Result<Vec<_>>>()?;
        Ok(Self(kernels.iter().copied().zip(pools.into_iter().cycle()).collect()))
    }

    /// Has a run performed, and the node told.
    pub fn submit(&self, run: Run) {
        self.0[&run.kernel()].submit(run);
    }
}
