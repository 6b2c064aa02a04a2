//! What clients ask of a node, and what they get back.

use crank_kernel::{
    Answer, BatchIndex, Command, Directive, Finished, Hash, Problem, Query, Request, RequestId,
};
use serde::{Deserialize, Serialize};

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
}
