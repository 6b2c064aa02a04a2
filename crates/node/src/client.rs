//! What clients ask of a node, and what they get back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_abi::Failure;
use crank_kernel::{
    Answer, BatchIndex, Code, Command, Directive, Finished, Hash, KernelId, NAME_BYTES_MAX,
    Problem, Query, Request, RequestId, VALUE_BYTES_MAX,
};
use serde::{Deserialize, Serialize};

use crate::sizes::{INPUT_BYTES_MAX, encoded_bytes};

/// The driver's name for one operation. Each gets exactly one [`Reply`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something to do on one kernel. Any node takes any operation, and finds the leader itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Call an actor.
    Call(Request, Until),
    /// Read.
    Read(Query, Freshness),
    /// Change the kernel itself.
    Command(Command),
    /// The same, on an operator's word.
    Directive(Box<Directive>),
}

impl Operation {
    /// Refuses what is too large. A kernel would too, but only after the log and the network had carried it.
    pub(crate) fn check_sizes(&self) -> Result<(), Problem> {
        match self {
            Self::Call(request, _) => {
                let key_bytes = request.text_key_bytes().unwrap_or(0);
                check_size("an idempotency key", key_bytes, NAME_BYTES_MAX)?;
                check_call(
                    request.principal(),
                    request.address(),
                    request.method(),
                    request.argument(),
                )
            }
            Self::Read(Query::View { principal, actor, view, argument }, _) => {
                check_call(principal, actor.address(), view, argument)
            }
            _ => check_size("an operation", encoded_bytes(self), INPUT_BYTES_MAX),
        }
    }
}

fn check_call(
    principal: &str,
    actor: crank_abi::Address<'_>,
    method: &str,
    argument: &[u8],
) -> Result<(), Problem> {
    check_size("a principal", principal.len(), NAME_BYTES_MAX)?;
    check_size("an actor's type", actor.actor_type.len(), NAME_BYTES_MAX)?;
    check_size("an actor's id", actor.id.len(), NAME_BYTES_MAX)?;
    check_size("a method's name", method.len(), NAME_BYTES_MAX)?;
    check_size("an argument", argument.len(), VALUE_BYTES_MAX)
}

fn check_size(what: &str, bytes: usize, limit: usize) -> Result<(), Problem> {
    if bytes > limit {
        return Err(Problem::new(Code::TooLarge, format!("{what} may have at most {limit} bytes")));
    }
    Ok(())
}

/// How long a call waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// Until it is saved and admitted.
    Saved,
    /// Until its outcome is final.
    Finished,
}

/// How recent a read must be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    /// It reflects every answer that anyone got before it began.
    Linearizable,
    /// It reflects at least this batch. Any replica may answer.
    AtLeast(BatchIndex),
    /// The same, from the leader, which first waits a while for a later batch to emit an event.
    News(BatchIndex),
    /// Linearizable, and the leader first logs a [cut](Command::Cut), which the answer reflects as a rule.
    Cutting {
        /// The cut's number.
        number: u64,
        /// For how long it is to keep new requests waiting. Zero lets them go.
        hold: Duration,
    },
    /// Between nodes: a linearizable view that needs branches. The leader's door makes it, within this time.
    Combined(Duration),
    /// Between nodes: the leader answers without its gate, and runs no further batch until the fence is lifted.
    Fenced {
        /// The number of the round that asks, at its door.
        round: u64,
        /// How long the fence may hold a batch back.
        lease: Duration,
    },
    /// Between nodes: linearizable, but refused by the leader of any other term.
    InTerm(u64),
    /// Between nodes: lifts a fence. It is refused if the fence has fallen, and linearizable otherwise.
    Lift {
        /// The round that raised the fence.
        round: u64,
        /// The batch that its answer named.
        at: crate::Position,
    },
}

/// The end of an operation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The call is saved, as of the batch with this chain hash.
    Saved(RequestId, BatchIndex, Hash),
    /// The call has ended.
    Finished(Finished),
    /// The read's answer, and the batch that it reflects.
    Read(Answer, BatchIndex),
    /// The command took effect in this batch or before.
    Done(BatchIndex),
    /// This operation has had no effect and never will.
    Refused(Problem),
    /// It may have been saved: send it again, with the same key.
    Unknown(Problem),
    /// The answer to a [`Query::View`] that needed the branches of a split actor.
    Combined(Combined),
}

/// Whom a leader refuses for load.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overload {
    /// Whoever has too much waiting for one actor, method or view.
    Sender,
    /// All calls and linearizable views that this principal sends to actors of this type.
    Kernel,
    /// A view for which a round of combined reads has no time left.
    Round,
}

impl Overload {
    fn detail(self) -> &'static str {
        match self {
            Self::Sender => "too many requests like this one are waiting; retry after a pause",
            Self::Kernel => crank_abi::KERNEL_IS_FULL,
            Self::Round => "too many costly views of busy actors are waiting; retry after a pause",
        }
    }

    /// Whether this is what a refusal was made from.
    pub fn is(self, problem: &Problem) -> bool {
        problem.code == Code::Overloaded && problem.detail == self.detail()
    }
}

impl From<Overload> for Problem {
    fn from(overload: Overload) -> Self {
        Self::new(Code::Overloaded, overload.detail())
    }
}

/// The end of a combined read. Identical reads that shared a pass get the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Combined {
    /// The view's result as CBOR, or how it or the view of a branch failed.
    pub result: Result<Bytes, Failure>,
    /// The batch of the home's kernel that it reflects.
    pub batch: BatchIndex,
    /// The batch at which each branch was read, by kernel, or 0 if the result does not rest on that kernel.
    /// Empty if the view of one failed, or the actor is whole and no other kernel's transaction has voted there.
    pub branches: Arc<[BatchIndex]>,
}

impl Combined {
    /// The latest batch that it reflects of each kernel that was read, in the order of the kernels.
    pub fn batches(&self, home: KernelId) -> impl Iterator<Item = (KernelId, BatchIndex)> {
        let branches = (0..).map(KernelId).zip(self.branches.iter().copied());
        let before = branches.clone().take(home.0 as usize);
        let all = before.chain([(home, self.batch)]).chain(branches.skip(home.0 as usize + 1));
        all.filter(|(_, batch)| batch.0 > 0)
    }
}
