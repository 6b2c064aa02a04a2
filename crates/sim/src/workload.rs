//! What clients do, and what must be true afterwards.

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, Outcome, Query};
use serde_json::Value;

use crate::Chance;
use crate::app::App;
use crate::judge::Replay;

/// A stream of calls and reads, with the app's own idea of what is right.
///
/// Workloads compose: a seed runs several at once, each on actors of its own. The simulator makes
/// up the keys, retries, and checks that every answer is the one that the log gives, so a workload
/// need only know its app.
pub trait Workload {
    /// Calls that must all have returned before the first of [`next`](Self::next).
    fn set_up(&mut self, chance: &mut Chance) -> Vec<Call>;

    /// One more thing to do.
    fn next(&mut self, chance: &mut Chance) -> Action;

    /// Panics unless all is well, once the cluster has healed and come to rest.
    fn check(&self, aftermath: &Aftermath<'_>);
}

/// A method or view of an actor, with its argument.
#[derive(Debug, Clone, PartialEq)]
pub struct Call {
    /// The actor.
    pub actor: ActorId,
    /// The method or view.
    pub method: String,
    /// The argument. Null if there is none.
    pub argument: Value,
}

/// One thing that a client does.
#[derive(Debug, Clone)]
pub enum Action {
    /// Call a method.
    Call(Call),
    /// Read a view.
    Read(Call),
}

/// What came of one workload.
pub struct Aftermath<'a> {
    pub(crate) app: &'a App,
    pub(crate) replays: &'a [Replay],
    pub(crate) ended: Vec<(Call, Result<Value, Outcome>)>,
}

impl Call {
    /// A call of `actor_type/id`.
    pub fn new(actor_type: &str, id: &str, method: &str, argument: Value) -> Self {
        Self { actor: ActorId::new(actor_type, id), method: method.to_owned(), argument }
    }

    /// The same as a question for a kernel.
    pub fn view(&self) -> Query {
        let (actor, view, argument) = (self.actor.clone(), self.method.clone(), &self.argument);
        Query::View { principal: String::new(), actor, view, argument: encode(argument) }
    }
}

impl Aftermath<'_> {
    /// Each of the workload's calls that was admitted, once, with its result or how it failed. That
    /// includes those whose clients gave up without an answer.
    pub fn ended(&self) -> &[(Call, Result<Value, Outcome>)] {
        &self.ended
    }

    /// The calls of one method, with their results. Panics if any failed.
    pub fn returned(&self, method: &str) -> impl Iterator<Item = (&Call, &Value)> {
        let calls = self.ended.iter().filter(move |(call, _)| call.method == method);
        calls.map(|(call, result)| match result {
            Ok(value) => (call, value),
            Err(outcome) => panic!("{call:?} ended as {outcome:?}"),
        })
    }

    /// Reads the final state. Panics if the view fails.
    pub fn read(&self, view: &Call) -> Value {
        let kernel = self.app.home(&view.actor, self.replays.len() as u32);
        match self.replays[kernel.0 as usize].query(&view.view()) {
            Answer::View(Ok(result)) => decode(&result),
            other => panic!("{view:?} gives {other:?}"),
        }
    }
}

/// A value as CBOR.
pub(crate) fn encode(value: &Value) -> Bytes {
    serde_cbor_2::to_vec(value).expect("CBOR can express all that JSON can").into()
}

/// The reverse of [`encode`].
pub(crate) fn decode(bytes: &[u8]) -> Value {
    serde_cbor_2::from_slice(bytes).expect("actors answer in CBOR that JSON can express")
}
