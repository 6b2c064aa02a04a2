//! The guest's half of a transaction.
//!
//! A transaction never waits. The host runs each callee inside the ask that calls it, so every future is ready at its
//! first poll, and any combinator runs its arms in program order. If a callee is on another kernel, the host ends this
//! run and later begins the handler again, with the earlier replies at hand. Nothing here can tell.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Waker};

use crank_abi::FailureKind;

use crate::call::Message;
use crate::question::{Question, Tag};
use crate::told::Told;
use crate::{Error, Result, bytes, crank, host, isolation, roll_back, root};

/// Calls are put to the host in groups of about this size, which is well below the most that one ask can hold.
const GROUP_BYTES: usize = 256 << 10;

thread_local! {
    static IS_OPEN: Cell<bool> = const { Cell::new(false) };
    static HAS_READ_TIME: Cell<bool> = const { Cell::new(false) };
}

/// Tells the host that the handler's result may depend on the time.
#[inline]
pub(crate) fn note_time_read() {
    if !HAS_READ_TIME.replace(true) {
        Question::new(Tag::ReadTime).tell();
    }
}

/// Says that the handler is a transaction.
#[inline(always)]
pub fn begin_transaction() {
    IS_OPEN.set(true);
    isolation::watch_first_read();
}

/// Whether the handler is an `async` transaction, or one that is marked `#[atomic]`.
#[inline(always)]
pub(crate) fn is_open() -> bool {
    IS_OPEN.get()
}

/// Runs an `async` handler to its end.
#[inline(always)]
pub fn run_transaction(handler: impl Future<Output = ()>) {
    let is_done = pin!(handler).poll(&mut Context::from_waker(Waker::noop())).is_ready();
    assert!(is_done, "a transaction can await only calls, changes to its escrow and transfers");
}

/// The first statement of an `async` transaction, which a workflow could otherwise run as a plain function.
#[inline(always)]
pub fn require_transaction(method: &str) {
    if !is_open() {
        refuse_inlining(method);
    }
}

/// Fails a transaction that tries what only a workflow can do.
#[inline(always)]
pub(crate) fn require_workflow(what: &str) {
    if is_open() {
        refuse(what);
    }
}

/// Makes a call, and has its reply read where the host has put it.
#[inline(always)]
pub(crate) fn call<T>(message: Message, read: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    require_stored_state();
    roll_back::check_call();
    message.into_question(Tag::CallNow).ask(|answer| {
        take_own_state(answer);
        read(answer.result().map_err(Error::of_call)?)
    })
}

/// Makes calls as if one after another. The host may make them side by side.
pub(crate) fn call_all(messages: &[Message]) -> Vec<Result<Vec<u8>>> {
    require_stored_state();
    roll_back::check_call();
    let mut replies = Vec::with_capacity(messages.len());
    while replies.len() < messages.len() {
        let (rest, mut size) = (&messages[replies.len()..], 0);
        let fits = |message: &&Message| {
            size += message.encoded().len();
            size <= GROUP_BYTES
        };
        let group = &rest[..rest.iter().take_while(fits).count().max(1)];
        let mut question = Question::new(Tag::CallAllNow);
        question.number(group.len() as u64);
        group.iter().for_each(|message| question.encoded(message.encoded()));
        question.ask(|answer| {
            take_own_state(answer);
            let reply = |_| answer.result().map(bytes::to_vec).map_err(Error::of_call);
            replies.extend(group.iter().map(reply));
        });
    }
    replies
}

/// A callee may call this actor back, and must then find what the handler has written.
#[inline(always)]
fn require_stored_state() {
    assert!(!root::is_lent(), "await a call after `ctx.with` has ended, and not inside it");
}

/// Reads a [`Called`](crank_abi::Called) up to its first reply.
#[inline(always)]
fn take_own_state(answer: &mut Told<'_>) {
    if let crank_abi::OwnState::Touched(root) = answer.called() {
        replace_root(root);
    }
}

#[cold]
#[inline(never)]
fn replace_root(root: Option<&[u8]>) {
    crank::with(|crank| crank.set_root(root.map(<[u8]>::to_vec)));
}

#[cold]
#[inline(never)]
fn refuse(what: &str) -> ! {
    let advice = format!(
        "a transaction cannot {what}: make the method a workflow, by marking it `#[isolated]` or `#[overlapping]`"
    );
    host::fail(FailureKind::Violation, advice)
}

#[cold]
#[inline(never)]
fn refuse_inlining(method: &str) -> ! {
    let advice = format!(
        "`{method}` is a transaction, and would not be one inside this method: call it, as `ctx.me().{method}(..).await`"
    );
    host::fail(FailureKind::Violation, advice)
}
