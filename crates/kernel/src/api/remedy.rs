//! What an operator can do about an incident.

use bytes::Bytes;
use crank_abi::Envelope;
use serde::{Deserialize, Serialize};

use crate::{ActorId, Outcome};

/// One thing to do about an incident.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    /// Deliver a dead letter again, which closes it if that succeeds. For a stalled task, make again
    /// the undo calls that failed.
    Retry,
    /// Make a call in the name of a stalled task's actor, such as a commit that it still owes.
    Call(Invocation),
    /// Close a stalled task, and give this outcome to whoever asks after its request from now on. Its holds are
    /// committed if that is a result, and otherwise released.
    Decide(Outcome),
    /// Close it, and release its holds.
    Discard,
}

impl Remedy {
    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::Call(call) => call.argument.len(),
            Self::Decide(Outcome::Returned(result)) => result.len(),
            Self::Decide(
                Outcome::Failed(why) | Outcome::Compensated(why) | Outcome::Stalled(why),
            ) => why.message.len(),
            Self::Retry | Self::Discard => 0,
        }
    }
}

/// A method of an actor, with its argument.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation {
    /// The actor.
    pub actor: ActorId,
    /// The method.
    pub method: String,
    /// Its argument, as CBOR.
    pub argument: Bytes,
}

impl Invocation {
    pub(crate) fn envelope(&self) -> Envelope<'_> {
        Envelope { to: self.actor.address(), method: &self.method, argument: &self.argument }
    }
}
