//! What `#[actor]` implements, and the steps that its dispatcher is made of.

use crank_abi::{ActorType, Ask, FailureKind};
use serde::Serialize;

use crate::call::Call;
use crate::codec::Codec;
use crate::draft::FirstRows;
use crate::encoding::{Data, check_parts, check_sendable};
use crate::migration::Step;
use crate::question::{Question, Tag};
use crate::{Caller, Error, Result, cbor, crank, host, roll_back, transaction};

/// A type of actor. The type's value is the actor's state. Implement it with [`actor`](macro@crate::actor).
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not an actor",
    note = "put `#[crankworks::actor]` on the `impl` block that has its methods"
)]
pub trait Actor: Data + State + 'static {
    /// The `type` of `type/id`.
    const NAME: &'static str;

    /// The changes that its state's shape has had, oldest first.
    #[doc(hidden)]
    const MIGRATIONS: &'static [Step];

    /// Whether it has an escrow.
    #[doc(hidden)]
    const SPLITS: bool;

    /// What others call it through: it has one method for each of the actor's.
    type Ref<'a>: From<Handle<'a>>;

    /// The state of an actor that has none stored, unless a constructor has to make it.
    #[doc(hidden)]
    fn initial() -> Option<Self>;

    /// Runs a method, or spawns it if it is a workflow.
    #[doc(hidden)]
    fn start(method: &str, argument: &[u8]);

    /// This type's part of the manifest.
    #[doc(hidden)]
    fn describe() -> ActorType;
}

/// What `#[state]` implements.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not an actor's state",
    note = "put `#[crankworks::state]` on its definition"
)]
pub trait State: Sized {
    /// How its root value is encoded.
    const CODEC: Codec<Self>;

    /// The names of the fields that are maps.
    const MAP_NAMES: &[&str];

    /// Its maps' part of the manifest.
    fn maps() -> Vec<crank_abi::Map>;

    /// Binds its maps to the actor's rows.
    fn bind_maps(&mut self, first_rows: FirstRows);

    /// Panics unless it still has those maps.
    fn check_maps(&self);
}

/// The result of a handler that may leave the answering to another: see [`Call::forward`].
#[must_use = "return it from the handler"]
pub enum Answer<T> {
    /// Answer with this.
    Value(T),
    /// Make this call, and let its result go straight to our caller.
    Forward(Call<T>),
    /// For a workflow: fail with this error, but keep this crank's changes, with which the handler has itself taken back all
    /// its effects. The caller hears `failed`, and no undo is sent. The kernel takes the handler's word for it.
    Undone(Error),
}

/// An actor's name, which is all that a typed reference holds.
#[derive(Debug, Clone)]
pub struct Handle<'a> {
    pub(crate) actor_type: &'static str,
    /// With no id, the actor that is running.
    pub(crate) id: Option<&'a str>,
    /// The kernel of the branch that is meant, if one is.
    pub(crate) branch: Option<u32>,
}

/// Runs one method's handler as a function of its own. A call is priced by the callee's size, and its frame is memory to reset.
#[inline(never)]
pub fn handle(bytes: &[u8], handler: impl FnOnce(&[u8])) {
    handler(bytes);
}

/// Says that the handler will never wait, so that nothing it frees can become part of a task.
#[inline(always)]
pub fn open_nursery() {
    #[cfg(target_arch = "wasm32")]
    crate::allocator::guest::open_nursery();
}

/// Decodes a method's argument, or fails the crank.
#[inline(always)]
pub fn argument<T: Data>(bytes: &[u8], codec: Codec<T>) -> T {
    codec.receive(bytes).unwrap_or_else(|error| bad_argument(&error))
}

#[cold]
#[inline(never)]
fn bad_argument(error: &cbor::Error) -> ! {
    host::fail(FailureKind::BadArgument, format!("the argument does not fit: {error}"))
}

/// Checks that a method with no argument was given none: `null`, or `{}`.
pub fn no_argument(bytes: &[u8]) {
    if !matches!(bytes, [0xf6 | 0xf7 | 0xa0]) {
        host::fail(FailureKind::BadArgument, "this method takes no argument");
    }
}

/// Fails a crank that names no method of its actor.
#[cold]
#[inline(never)]
pub fn unknown_method(actor_type: &str, method: &str) -> ! {
    host::fail(FailureKind::UnknownMethod, format!("{actor_type} has no method `{method}`"))
}

/// Spends the reply handle on the result of the method at this path, which has no decoder.
#[inline(always)]
pub fn answer<T: Serialize>(result: Result<Answer<T>>, path: &str) {
    answer_if(result, Codec::SERDE, path, check_parts);
}

/// The same, for a result that an actor can decode.
#[inline(always)]
pub fn answer_data<T: Data>(result: Result<Answer<T>>, codec: Codec<T>, path: &str) {
    answer_if(result, codec, path, |value| check_sendable(value, "result"));
}

#[inline(always)]
fn answer_if<T: Serialize>(
    result: Result<Answer<T>>,
    codec: Codec<T>,
    path: &str,
    check_untagged: impl FnOnce(&T),
) {
    match result {
        Ok(Answer::Value(value)) => {
            let tag = if roll_back::is_asked() {
                roll_back::check_answer(path, &value);
                Tag::RollBack
            } else {
                Tag::Return
            };
            let mut question = Question::new(tag);
            question.measured(
                #[inline(always)]
                |bytes| {
                    codec.send_onto(bytes, &value, |value| {
                        // A client is given only the JSON, in which a variant has no name to lose.
                        if matches!(crank::with(|crank| crank.caller()), Caller::Actor { .. }) {
                            check_untagged(value);
                        }
                    });
                },
            );
            question.tell();
        }
        Ok(Answer::Forward(call)) => {
            assert!(!roll_back::is_asked(), "a method that rolls back cannot forward");
            let message = call.into_message();
            crate::isolation::note_call(&message);
            message.tell(Tag::Forward);
        }
        Ok(Answer::Undone(error)) => undone(&error),
        Err(error) => fail(&error),
    }
}

#[cold]
#[inline(never)]
fn undone(error: &Error) {
    transaction::require_workflow("answer `Undone`");
    assert!(!roll_back::is_asked(), "a method that rolls back has nothing to undo");
    host::tell(&Ask::Undone(error.message()));
}

/// An error passed on from a callee loses its kind: that the callee could not decode its argument says nothing about ours.
#[cold]
#[inline(never)]
fn fail(error: &Error) -> ! {
    host::fail(FailureKind::Error, error.message())
}
