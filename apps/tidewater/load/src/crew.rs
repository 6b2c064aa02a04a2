//! The threads that do the sending. Each has a runtime and connections of its own, so a request
//! never crosses threads and wakes nobody else.

use std::time::Duration;

use anyhow::{Context, Result};
use crank_client::{Client, Config};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Builder, Runtime};

/// How long a request of the opening or the close is tried. Neither is timed, and both must finish.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
/// How many of those requests are in flight, and by default how many when saturating.
pub(crate) const BULK_IN_FLIGHT: usize = 4_096;

pub(crate) struct Crew {
    workers: Vec<(Client, Runtime)>,
}

impl Crew {
    pub fn connect(config: &Config, threads: usize) -> Result<Self> {
        let worker = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let client = runtime.block_on(Client::connect(config.clone()));
            Ok((client.context("cannot reach the cluster")?, runtime))
        };
        Ok(Self { workers: (0..threads).map(worker).collect::<Result<_>>()? })
    }

    pub fn size(&self) -> usize {
        self.workers.len()
    }

    /// Runs `work` on this thread.
    pub fn alone<T>(&self, work: impl AsyncFnOnce(&Client) -> T) -> T {
        let (client, runtime) = &self.workers[0];
        runtime.block_on(tokio::task::unconstrained(work(client)))
    }

    /// Runs `work` on every thread, each with the next of `inputs`.
    pub fn together<I: Send, T: Send>(
        &self,
        inputs: impl IntoIterator<Item = I>,
        work: impl AsyncFn(&Client, I) -> T + Sync,
    ) -> Vec<T> {
        std::thread::scope(|scope| {
            let threads = self.workers.iter().zip(inputs).map(|((client, runtime), input)| {
                // One future holds thousands of requests. With Tokio's budget of 128 wake-ups a
                // turn, it would poll all that are ready again for every 128 that it may finish.
                let work = &work;
                scope.spawn(|| runtime.block_on(tokio::task::unconstrained(work(client, input))))
            });
            let threads: Vec<_> = threads.collect();
            let joined = threads.into_iter().map(|thread| thread.join());
            joined.map(|end| end.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
        })
    }

    /// Runs `work` on every item, `in_flight` at a time. A thread stops at its first error.
    pub fn each<I: Sync>(
        &self,
        items: &[I],
        in_flight: usize,
        work: impl AsyncFn(&Client, &I) -> Result<()> + Sync,
    ) -> Result<()> {
        let ends = self.together(0.., async |client, worker| {
            let items = stream::iter(items.iter().skip(worker).step_by(self.size())).map(Ok);
            let limit = in_flight.div_ceil(self.size());
            items.try_for_each_concurrent(limit, |item| work(client, item)).await
        });
        ends.into_iter().collect()
    }
}
