//! The executor of workflows: one future, and the replies that it waits for.
//!
//! Nothing here is saved on purpose. When a handler waits, the host keeps the guest's memory, with
//! this module's statics in it, and puts it back before the next reply is delivered.

use std::cell::{Cell, RefCell};
use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use crank_abi::{Ask, CallId, Failure};

use crate::told::Told;
use crate::{Error, Result, bytes, host};

type Handler = Pin<Box<dyn Future<Output = ()>>>;

thread_local! {
    static HANDLER: Cell<Option<Handler>> = const { Cell::new(None) };
    static IS_SPAWNED: Cell<bool> = const { Cell::new(false) };
    static SLOTS: RefCell<Slots> = const { RefCell::new(Slots { all: Vec::new(), gaps: 0 }) };
}

/// One slot for each live [`Reply`], in the order of their ids.
///
/// A slot that is removed leaves a gap, until half are gaps. So 10,000 calls cost no more each than 10.
struct Slots {
    all: Vec<(CallId, Slot)>,
    gaps: usize,
}

enum Slot {
    /// We poll the whole handler after each reply, but combinators from other crates may poll only
    /// the futures that woke them.
    Waiting(Option<Waker>),
    Arrived(Result<Vec<u8>>),
    Gap,
}

impl Slots {
    #[inline(always)]
    fn find(&mut self, call: CallId) -> Option<&mut Slot> {
        // Ids mostly follow one another, and then this is its place.
        let guess = call.0.wrapping_sub(self.all.first()?.0.0) as usize;
        let index = match self.all.get(guess) {
            Some((found, _)) if *found == call => guess,
            _ => self.search(call)?,
        };
        self.all.get_mut(index).map(|(_, slot)| slot).filter(|slot| !matches!(slot, Slot::Gap))
    }

    #[inline(never)]
    fn search(&self, call: CallId) -> Option<usize> {
        self.all.binary_search_by_key(&call, |(call, _)| *call).ok()
    }

    #[inline(always)]
    fn take_reply(&mut self, call: CallId) -> Option<Result<Vec<u8>>> {
        let slot = self.find(call).filter(|slot| matches!(slot, Slot::Arrived(_)))?;
        let Slot::Arrived(reply) = mem::replace(slot, Slot::Gap) else { return None };
        self.count_gap();
        Some(reply)
    }

    fn remove(&mut self, call: CallId) -> Option<Slot> {
        let slot = mem::replace(self.find(call)?, Slot::Gap);
        self.count_gap();
        Some(slot)
    }

    #[inline(always)]
    fn count_gap(&mut self) {
        self.gaps += 1;
        if self.gaps == self.all.len() {
            self.all.drain(..).for_each(mem::forget);
            self.gaps = 0;
        } else if self.gaps > self.all.len() / 2 {
            self.close_gaps();
        }
    }

    #[inline(never)]
    fn close_gaps(&mut self) {
        self.all.retain(|(_, slot)| !matches!(slot, Slot::Gap));
        self.gaps = 0;
    }
}

/// Makes a workflow's handler this crank's task.
pub fn spawn(handler: impl Future<Output = ()> + 'static) {
    IS_SPAWNED.set(true);
    HANDLER.set(Some(Box::pin(handler)));
}

/// Whether the handler is a workflow.
pub fn is_spawned() -> bool {
    IS_SPAWNED.get()
}

/// Whether some future is still to take its reply.
pub fn expects_reply() -> bool {
    SLOTS.with_borrow(|slots| slots.all.len() > slots.gaps)
}

/// Runs the task as far as it goes, and says whether it waits.
pub fn advance() -> bool {
    let Some(mut handler) = HANDLER.take() else { return false };
    if handler.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
        // It has dropped all that it held, and the host is about to reset the heap.
        mem::forget(handler);
        return false;
    }
    let expected = |(_, slot): &(CallId, Slot)| matches!(slot, Slot::Waiting(_));
    assert!(
        SLOTS.with_borrow(|slots| slots.all.iter().rev().any(expected)),
        "the handler would wait for ever: only calls and sleeps can be awaited"
    );
    HANDLER.set(Some(handler));
    true
}

/// Hands a reply to the future that awaits it, unless that was dropped.
pub fn deliver(call: CallId, reply: Result<&[u8], Failure>) {
    let reply = Slot::Arrived(reply.map(bytes::to_vec).map_err(Error::of_call));
    let before = SLOTS.with_borrow_mut(|slots| Some(mem::replace(slots.find(call)?, reply)));
    if let Some(Slot::Waiting(Some(waker))) = before {
        waker.wake();
    }
}

/// The end of one call or sleep. Once that has been given out, it holds nothing.
pub struct Reply(Option<CallId>);

impl Reply {
    /// Asks for a sleep or a request to the outside.
    pub fn to(ask: &Ask<'_>) -> Self {
        Self::expect(Told(&host::ask(ask)).call())
    }

    /// Awaits what the host has just given this id.
    pub fn expect(call: CallId) -> Self {
        SLOTS.with_borrow_mut(|slots| {
            let is_next = slots.all.last().is_none_or(|(last, _)| *last < call);
            assert!(is_next, "the host numbers a task's calls in order");
            if slots.all.capacity() == 0 {
                // Growing from nothing would take two calls more.
                slots.all = Vec::with_capacity(2);
            }
            slots.all.push((call, Slot::Waiting(None)));
        });
        Self(Some(call))
    }
}

impl Future for Reply {
    type Output = Result<Vec<u8>>;

    #[inline(always)]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let call = self.0.expect("a reply is given out once");
        let Some(reply) = SLOTS.with_borrow_mut(|slots| slots.take_reply(call)) else {
            wake_later(call, context.waker());
            return Poll::Pending;
        };
        self.0 = None;
        Poll::Ready(reply)
    }
}

#[inline(never)]
fn wake_later(call: CallId, waker: &Waker) {
    let waiting = Slot::Waiting((!waker.will_wake(Waker::noop())).then(|| waker.clone()));
    // An old waker is dropped outside the borrow, since it may own other replies.
    let _before = SLOTS.with_borrow_mut(|slots| Some(mem::replace(slots.find(call)?, waiting)));
}

impl Drop for Reply {
    #[inline]
    fn drop(&mut self) {
        self.0.into_iter().for_each(abandon);
    }
}

#[inline(never)]
fn abandon(call: CallId) {
    // The slot is dropped outside the borrow, since a waker may own other replies.
    let _slot = SLOTS.with_borrow_mut(|slots| slots.remove(call));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reply_reaches_its_own_future_in_whatever_order_they_come_or_are_dropped() {
        let (mut rng, mut next) = (fastrand::Rng::with_seed(1), 0_u32);
        let mut context = Context::from_waker(Waker::noop());
        // Each with its id, and whether it has been answered.
        let mut open: Vec<(Reply, u32, bool)> = Vec::new();
        for step in 0..20_000 {
            if open.is_empty() || rng.u8(..10) < [1, 5][step / 1000 % 2] {
                next += rng.u32(1..3);
                open.push((Reply::expect(CallId(next)), next, false));
                continue;
            }
            let (mut reply, id, is_answered) = open.swap_remove(rng.usize(..open.len()));
            let answer = id.to_le_bytes();
            match (rng.u8(..4), Pin::new(&mut reply).poll(&mut context)) {
                (_, Poll::Ready(found)) => assert!(is_answered && found == Ok(answer.into())),
                (_, Poll::Pending) if is_answered => panic!("the reply to {id} was lost"),
                (0, Poll::Pending) => {
                    drop(reply);
                    deliver(CallId(id), Ok(&answer));
                }
                (_, Poll::Pending) => {
                    deliver(CallId(id), Ok(&answer));
                    open.push((reply, id, true));
                }
            }
            SLOTS.with_borrow(|slots| {
                assert_eq!(slots.all.len() - slots.gaps, open.len());
                assert!(slots.gaps <= open.len());
            });
        }
    }
}
