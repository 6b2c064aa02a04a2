//! Waiting for several things side by side.
//!
//! Futures are polled in the order given, so their calls are sent in that order, in one crank.
//! Both functions wait for every future, failed or not: nothing is left running behind the handler.
//!
//! Where all that is joined are bare calls, no reply but the last can move the handler on. The kernel is
//! told so, and keeps the others for it, which saves restoring and storing the task for each.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use futures_util::future::maybe_done;

use crate::question::{Question, Tag};
use crate::{Call, Data};

/// What can be joined: a [`Call`], or any future.
pub trait Branch: IntoFuture {
    /// Whether it makes one call when it is first polled, and does nothing with the reply but keep it.
    #[doc(hidden)]
    const IS_CALL: bool = false;
}

impl<F: Future> Branch for F {}

impl<T: Data> Branch for Call<T> {
    const IS_CALL: bool = true;
}

/// Waits for two calls or futures, and gives both results.
pub async fn join<A: Branch, B: Branch>(first: A, second: B) -> (A::Output, B::Output) {
    let both = futures_util::future::join(first.into_future(), second.into_future());
    if A::IS_CALL && B::IS_CALL {
        await_together(2);
    }
    both.await
}

/// Waits for any number of calls or futures, and gives their results in the same order.
// The `futures` crate's own turns to a scheduler above 30, which yields by waking itself. Here
// only a reply ever wakes a task.
pub async fn join_all<B: Branch>(branches: impl IntoIterator<Item = B>) -> Vec<B::Output> {
    let futures = branches.into_iter().map(B::into_future);
    let mut branches: Vec<_> = futures.map(maybe_done).map(Box::pin).collect();
    if B::IS_CALL && branches.len() > 1 {
        await_together(branches.len());
    }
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

fn await_together(calls: usize) {
    let mut question = Question::new(Tag::Together);
    question.number(calls as u64);
    question.tell();
}
