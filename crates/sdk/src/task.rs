//! The executor: one future, and the replies that it waits for.
//!
//! Nothing here is saved on purpose. When a handler waits, the host keeps the guest's memory, with
//! this module's statics in it, and puts it back before the next reply is delivered.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use crank_abi::{Ask, CallId, Failure};

use crate::told::Told;
use crate::{Error, Result, host};

type Handler = Pin<Box<dyn Future<Output = ()>>>;

thread_local! {
    static HANDLER: Cell<Option<Handler>> = const { Cell::new(None) };
    /// One slot for each live [`Reply`], in the order of their ids.
    static SLOTS: RefCell<Vec<(CallId, Slot)>> = const { RefCell::new(Vec::new()) };
}

enum Slot {
    /// We poll the whole handler after each reply, but combinators from other crates may poll only
    /// the futures that woke them.
    Waiting(Option<Waker>),
    Arrived(Result<Vec<u8>>),
}

/// Makes an `async` handler this crank's task.
pub fn spawn(handler: impl Future<Output = ()> + 'static) {
    HANDLER.set(Some(Box::pin(handler)));
}

/// Runs the task as far as it goes, and says whether it waits.
pub fn advance() -> bool {
    let Some(mut handler) = HANDLER.take() else { return false };
    if handler.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
        // It has dropped all that it held, and the host is about to reset the heap.
        std::mem::forget(handler);
        return false;
    }
    let expected = |(_, slot): &(CallId, Slot)| matches!(slot, Slot::Waiting(_));
    assert!(
        SLOTS.with_borrow(|slots| slots.iter().any(expected)),
        "the handler would wait for ever: only calls and sleeps can be awaited"
    );
    HANDLER.set(Some(handler));
    true
}

/// Hands a reply to the future that awaits it, unless that was dropped.
pub fn deliver(call: CallId, reply: Result<&[u8], Failure>) {
    let reply = reply.map(<[u8]>::to_vec).map_err(Error::of_call);
    let before = SLOTS.with_borrow_mut(|slots| {
        let index = find(slots, call).ok()?;
        Some(std::mem::replace(&mut slots[index].1, Slot::Arrived(reply)))
    });
    if let Some(Slot::Waiting(Some(waker))) = before {
        waker.wake();
    }
}

fn find(slots: &[(CallId, Slot)], call: CallId) -> Result<usize, usize> {
    slots.binary_search_by_key(&call, |(call, _)| *call)
}

/// The end of one call or sleep.
pub struct Reply(CallId);

impl Reply {
    /// Asks for a sleep or a request to the outside.
    pub fn to(ask: &Ask<'_>) -> Self {
        Self::expect(Told(&host::ask(ask)).call())
    }

    /// Awaits what the host has just given this id.
    pub fn expect(call: CallId) -> Self {
        SLOTS.with_borrow_mut(|slots| {
            let index = find(slots, call).expect_err("the host never repeats a live call's id");
            slots.insert(index, (call, Slot::Waiting(None)));
        });
        Self(call)
    }
}

impl Future for Reply {
    type Output = Result<Vec<u8>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        SLOTS.with_borrow_mut(|slots| {
            let index = find(slots, self.0).expect("a reply has its slot until it is dropped");
            let waker =
                (!context.waker().will_wake(Waker::noop())).then(|| context.waker().clone());
            match std::mem::replace(&mut slots[index].1, Slot::Waiting(waker)) {
                Slot::Waiting(_) => Poll::Pending,
                Slot::Arrived(reply) => Poll::Ready(reply),
            }
        })
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        // The slot is dropped outside the borrow, since a waker may own other replies.
        let _slot = SLOTS.with_borrow_mut(|slots| find(slots, self.0).map(|at| slots.remove(at)));
    }
}
