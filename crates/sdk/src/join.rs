//! Waiting for several things side by side.
//!
//! Futures are polled in the order given, so their calls are sent in that order, in one crank.
//! Both functions wait for every future, failed or not: nothing is left running behind the handler.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use futures_util::future::maybe_done;

/// Waits for two futures, and gives both results.
pub fn join<A: Future, B: Future>(
    first: A,
    second: B,
) -> impl Future<Output = (A::Output, B::Output)> {
    futures_util::future::join(first, second)
}

/// Waits for any number of futures, and gives their results in the same order.
// The `futures` crate's own turns to a scheduler above 30, which yields by waking itself. Here
// only a reply ever wakes a task.
pub async fn join_all<F: Future>(futures: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    let mut branches: Vec<_> = futures.into_iter().map(maybe_done).map(Box::pin).collect();
    poll_fn(|context| {
        let mut finished = true;
        for branch in &mut branches {
            finished &= Pin::new(branch).poll(context).is_ready();
        }
        if finished { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    branches.iter_mut().filter_map(|branch| branch.as_mut().take_output()).collect()
}
