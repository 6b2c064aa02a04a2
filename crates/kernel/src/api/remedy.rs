//! What an operator can do about an incident.

use bytes::Bytes;
use crank_abi::Envelope;
use serde::{Deserialize, Serialize};

use crate::parts::{ESCROW, wire};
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
            Self::Decide(Outcome::Failed(why) | Outcome::Stalled(why)) => why.message.len(),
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

impl From<Envelope<'_>> for Invocation {
    fn from(Envelope { to, method, argument }: Envelope<'_>) -> Self {
        let actor = ActorId::new(to.actor_type, to.id);
        let shown = if method == ESCROW { wire::to_shown(argument) } else { None };
        let argument = shown.map_or_else(|| Bytes::copy_from_slice(argument), Bytes::from);
        Self { actor, method: method.into(), argument }
    }
}

impl Invocation {
    pub(crate) fn envelope(&self) -> Envelope<'_> {
        Envelope { to: self.actor.address(), method: &self.method, argument: &self.argument }
    }

    /// The argument as it is sent, and not as it is shown.
    pub(crate) fn sent_argument(&self) -> Bytes {
        let sent = if self.method == ESCROW { wire::from_shown(&self.argument) } else { None };
        sent.map_or_else(|| self.argument.clone(), Bytes::from)
    }
}
