//! What clients do, and what must be true afterwards.

use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, BatchIndex, BranchRead, BranchResults, Outcome, Query};
use serde_json::Value;

use crate::judge::Replay;
use crate::{Chance, World};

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

    /// Perhaps one more call of an actor, for a client that sends it many at once.
    fn another(&mut self, chance: &mut Chance, actor: &ActorId) -> Option<Call> {
        match self.next(chance) {
            Action::Call(call) if call.actor == *actor => Some(call),
            _ => None,
        }
    }

    /// Whether clients try to cancel some of its calls.
    fn is_cancelled(&self) -> bool {
        false
    }

    /// Calls on actors of their own, for a time in which one kernel is down. They never fail, however often they are made.
    fn calls_for_outage(&self, _: &mut Chance) -> OutageCalls {
        OutageCalls::default()
    }

    /// Panics unless all is well, once the cluster has healed and come to rest.
    fn check(&self, aftermath: &Aftermath<'_>);

    /// Panics unless the books follow from the answers that stand, after a recovery.
    fn check_recovered(&self, _: &crate::Recovered<'_>) {}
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

/// See [`Workload::calls_for_outage`].
#[derive(Default)]
pub struct OutageCalls {
    /// These are made first.
    pub set_up: Vec<Call>,
    /// Each with all the other actors that it needs.
    pub calls: Vec<(Call, Vec<ActorId>)>,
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
    pub(crate) world: &'a World,
    pub(crate) replays: &'a [Replay],
    pub(crate) ended: Vec<Ended>,
    pub(crate) readings: &'a [Reading],
}

/// A call that was admitted.
#[derive(Debug)]
pub struct Ended {
    /// The call.
    pub call: Call,
    /// Its result, or how it failed.
    pub result: Result<Value, Outcome>,
    /// When it ran.
    pub times: Times,
}

/// When a call ran, by the simulator's own clock, which is the same for all kernels.
#[derive(Debug, Clone, Copy)]
pub struct Times {
    /// When the batch that carried it was cut. It had no effect before.
    pub began: Duration,
    /// When the batch that ended it was cut.
    pub ended: Duration,
    /// That batch, and the place of its last crank there.
    pub crank: (BatchIndex, u64),
    /// When any client was first shown that batch, or a later one of its kernel.
    pub confirmed: Option<Duration>,
}

/// A read that was answered.
#[derive(Debug)]
pub struct Reading {
    /// The view.
    pub view: Call,
    /// Its result, unless it failed.
    pub result: Option<Value>,
    /// Whether it had to reflect all that was confirmed before it was sent.
    pub is_linearizable: bool,
    /// When it was sent.
    pub sent: Duration,
    /// When it was answered.
    pub answered: Duration,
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
    pub fn ended(&self) -> &[Ended] {
        &self.ended
    }

    /// Each of its reads that was answered.
    pub fn readings(&self) -> &[Reading] {
        self.readings
    }

    /// The calls of one method, with their results. Panics if any failed.
    pub fn returned(&self, method: &str) -> impl Iterator<Item = (&Call, &Value)> {
        let calls = self.ended.iter().filter(move |ended| ended.call.method == method);
        calls.map(|Ended { call, result, .. }| match result {
            Ok(value) => (call, value),
            Err(outcome) => panic!("{call:?} ended as {outcome:?}"),
        })
    }

    /// When something happened that a batch of this kernel has done by itself.
    pub(crate) fn times_of(&self, replay: &Replay, batch: BatchIndex) -> Times {
        let confirmed = self.world.judge.clients.first_shown(replay.id(), batch);
        Times {
            began: replay.cut_at(batch),
            ended: replay.cut_at(batch),
            crank: (batch, 0),
            confirmed,
        }
    }

    /// Reads the final state. Panics if the view fails.
    pub fn read(&self, view: &Call) -> Value {
        let kernel = self.world.home(&view.actor);
        let home = &self.replays[kernel.0 as usize];
        let answer = match home.query(&view.view()) {
            Answer::NeedsBranches(read) => {
                let branch = branch_query(&view.actor, &read);
                let replays = self.replays.iter().take(read.branches as usize);
                home.query(&combination(&view.view(), read, replays.map(|it| it.query(&branch))))
            }
            answer => answer,
        };
        match answer {
            Answer::View(Ok(result)) => decode(&result),
            other => panic!("{view:?} gives {other:?}"),
        }
    }
}

/// What a combined read asks each kernel.
pub(crate) fn branch_query(actor: &ActorId, read: &BranchRead) -> Query {
    Query::Branch { actor: actor.clone(), view: read.view.clone(), argument: read.argument.clone() }
}

/// The last step of a combined read of a view, given the answers of the branches.
pub(crate) fn combination(
    view: &Query,
    read: BranchRead,
    answers: impl Iterator<Item = Answer>,
) -> Query {
    let Query::View { principal, actor, view, argument } = view.clone() else {
        panic!("{view:?} has no branches");
    };
    let result = |answer| match answer {
        Answer::Branch(result) => result,
        other => panic!("a branch of {actor} answers {other:?}"),
    };
    let branches = Box::new(BranchResults { read, results: answers.map(result).collect() });
    Query::Combine { principal, actor, view, argument, branches }
}

/// A value as CBOR.
pub(crate) fn encode(value: &Value) -> Bytes {
    serde_cbor_2::to_vec(value).expect("CBOR can express all that JSON can").into()
}

/// The reverse of [`encode`].
pub(crate) fn decode(bytes: &[u8]) -> Value {
    serde_cbor_2::from_slice(bytes).expect("actors answer in CBOR that JSON can express")
}
