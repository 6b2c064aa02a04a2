//! Waiting for several things.
//!
//! In a transaction they run one after another, in the order given. Bare calls are put to the host together, which may
//! then make them side by side where that gives the same result.
//!
//! In a workflow they run side by side. Futures are polled in the order given, so their calls are sent in that order, in one crank.
//! Both functions wait for every future, failed or not: nothing is left running behind the handler.
//!
//! Where all that is joined are bare calls, no reply but the last can move the handler on. The kernel is
//! told so, and keeps the others for it, which saves restoring and storing the task for each.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::{FusedFuture, maybe_done};

use crate::call::{AnyCall, make_together};
use crate::isolation::OpenJoin;
use crate::question::{Question, Tag};
use crate::{Call, Data, transaction};

/// What can be joined: a [`Call`], or any future.
pub trait Branch: IntoFuture {
    /// Whether it makes one call when it is first polled, and does nothing with the reply but keep it.
    #[doc(hidden)]
    const IS_CALL: bool = false;

    /// That call.
    #[doc(hidden)]
    fn as_call(&mut self) -> Option<AnyCall<'_>> {
        None
    }
}

impl<F: Future> Branch for F {}

impl<T: Data> Branch for Call<T> {
    const IS_CALL: bool = true;

    fn as_call(&mut self) -> Option<AnyCall<'_>> {
        Some(self.as_any())
    }
}

/// Up to so many branches, it is cheaper to poll them all after each reply than to find out which it was for.
const FEW: usize = 64;

/// Waits for two calls or futures, and gives both results.
pub async fn join<A: Branch, B: Branch>(mut first: A, mut second: B) -> (A::Output, B::Output) {
    if transaction::is_open() {
        if let (Some(one), Some(other)) = (first.as_call(), second.as_call()) {
            make_together(vec![one, other]);
        }
        return (first.await, second.await);
    }
    let _open = OpenJoin::new();
    let mut first = pin!(maybe_done(first.into_future()));
    let mut second = pin!(maybe_done(second.into_future()));
    if A::IS_CALL && B::IS_CALL {
        await_together(2);
    }
    poll_fn(|context| {
        let one = first.as_mut().poll(context);
        let other = second.as_mut().poll(context);
        if one.is_ready() { other } else { Poll::Pending }
    })
    .await;
    first.take_output().zip(second.take_output()).expect("both have ended")
}

/// Waits for any number of calls or futures, and gives their results in the same order.
// The `futures` crate's own turns to a scheduler above 30, which yields by waking itself. Here
// only a reply ever wakes a task.
pub async fn join_all<B: Branch>(branches: impl IntoIterator<Item = B>) -> Vec<B::Output> {
    if transaction::is_open() {
        // Boxed, so that a waiting workflow keeps no room for it.
        return Box::pin(run_in_turn(branches.into_iter().collect())).await;
    }
    let futures = branches.into_iter().map(B::into_future);
    let mut branches: Vec<_> = futures.map(maybe_done).map(Box::pin).collect();
    let _open = OpenJoin::new();
    if B::IS_CALL && branches.len() > 1 {
        await_together(branches.len());
    }
    if branches.len() <= FEW {
        poll_fn(|context| {
            let mut finished = true;
            for branch in &mut branches {
                finished &= Pin::new(branch).poll(context).is_ready();
            }
            if finished { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    } else {
        let (mut open, woken) = (branches.len(), Woken::all(branches.len()));
        poll_fn(|context| {
            woken.poll_each(context, |place, context| {
                let branch = &mut branches[place];
                if !branch.is_terminated() && branch.as_mut().poll(context).is_ready() {
                    open -= 1;
                }
            });
            if open == 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
    branches.iter_mut().filter_map(|branch| branch.as_mut().take_output()).collect()
}

async fn run_in_turn<B: Branch>(mut branches: Vec<B>) -> Vec<B::Output> {
    if B::IS_CALL {
        make_together(branches.iter_mut().filter_map(B::as_call).collect());
    }
    let mut results = Vec::with_capacity(branches.len());
    for branch in branches {
        results.push(branch.await);
    }
    results
}

/// Which branches of a large join have been woken, so that a reply does not cost a poll of every one.
struct Woken(Mutex<(Vec<u64>, Waker)>);

struct BranchWaker {
    join: Arc<Woken>,
    place: usize,
}

impl Woken {
    fn all(branches: usize) -> Arc<Self> {
        let word = |first: usize| u64::MAX >> (first + 64).saturating_sub(branches);
        let bits = (0..branches).step_by(64).map(word).collect();
        Arc::new(Self(Mutex::new((bits, Waker::noop().clone()))))
    }

    /// Has those polled in their order. One that an earlier one wakes is polled in the same pass.
    fn poll_each(
        self: &Arc<Self>,
        outer: &Context<'_>,
        mut poll: impl FnMut(usize, &mut Context<'_>),
    ) {
        self.lock().1.clone_from(outer.waker());
        let mut from = 0;
        while let Some(place) = self.take_next(from) {
            let waker = Waker::from(Arc::new(BranchWaker { join: Arc::clone(self), place }));
            poll(place, &mut Context::from_waker(&waker));
            from = place + 1;
        }
    }

    fn take_next(&self, from: usize) -> Option<usize> {
        let (bits, mut wanted) = (&mut self.lock().0, u64::MAX << (from % 64));
        for (nth, word) in bits.iter_mut().enumerate().skip(from / 64) {
            if *word & wanted != 0 {
                let bit = (*word & wanted).trailing_zeros();
                *word &= !(1 << bit);
                return Some(64 * nth + bit as usize);
            }
            wanted = u64::MAX;
        }
        None
    }

    fn lock(&self) -> MutexGuard<'_, (Vec<u64>, Waker)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wake for BranchWaker {
    fn wake(self: Arc<Self>) {
        let mut join = self.join.lock();
        join.0[self.place / 64] |= 1 << (self.place % 64);
        let outer = join.1.clone();
        drop(join);
        outer.wake();
    }
}

fn await_together(calls: usize) {
    let mut question = Question::new(Tag::Together);
    question.number(calls as u64);
    question.tell();
}

#[test]
fn a_large_join_polls_only_the_branch_that_a_reply_is_for_even_inside_another() {
    use std::cell::Cell;

    use crank_abi::CallId;

    use crate::task::{Reply, deliver};

    const SIDE: u32 = 100;
    let polls = &Cell::new(0);
    let branch = |id: u32| async move {
        let mut reply = Reply::expect(CallId(id));
        let counted = |context: &mut Context<'_>| {
            polls.set(polls.get() + 1);
            Pin::new(&mut reply).poll(context)
        };
        poll_fn(counted).await
    };
    let row = |row: u32| join_all((0..SIDE).map(move |column| branch(row * SIDE + column)));
    let mut all = Box::pin(join_all((0..SIDE).map(row)));
    let mut poll = || all.as_mut().poll(&mut Context::from_waker(Waker::noop()));
    let mut ids = Vec::from_iter(0..SIDE * SIDE);
    fastrand::Rng::with_seed(1).shuffle(&mut ids);
    for id in ids {
        assert!(poll().is_pending());
        deliver(CallId(id), Ok(&id.to_le_bytes()));
    }
    let Poll::Ready(results) = poll() else { panic!("every reply has come") };
    assert!(
        results.into_iter().flatten().eq((0..SIDE * SIDE).map(|id| Ok(id.to_le_bytes().into())))
    );
    assert_eq!(polls.get(), 2 * SIDE * SIDE);
}
