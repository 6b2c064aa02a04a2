//! What goes into a kernel. The log holds these and nothing else.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ActorId, Hash, Packet, Time};

/// One entry of a kernel's log.
///
/// The default batch, which stands for the entries that consensus writes for itself, has no inputs
/// and no fuel, so it moves the index and the chain and nothing else.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The time. Should it be earlier than the last batch's, the kernel keeps that one.
    pub time: Time,
    /// Cranks start until this much fuel is spent. Work left over goes on in the next batch.
    pub fuel: u64,
    /// Where the actors' randomness comes from.
    pub seed: u64,
    /// Whether every replica takes a checkpoint after this batch. It changes no result.
    pub checkpoint: bool,
    /// Taken in, in this order, before the first crank.
    pub inputs: Vec<Input>,
}

/// One thing from outside.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// From a client.
    Request(Request),
    /// From another kernel.
    Packet(Packet),
    /// From the cluster or its operator.
    Command(Command),
}

/// A client's call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Who calls. Empty where the cluster has no tokens.
    pub principal: String,
    /// Every request has a key: the node that takes one without makes one up.
    pub key: Key,
    /// The receiver.
    pub actor: ActorId,
    /// The method to run.
    pub method: String,
    /// Its argument, as canonical CBOR, so that equal values are equal bytes.
    pub argument: Bytes,
}

/// An idempotency key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// A UUID. One of version 7 carries its own age, so it can be refused once it is too old.
    Uuid([u8; 16]),
    /// Any other text.
    Text(String),
}

/// A change to the kernel itself. Doing one twice is the same as doing it once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The first step of a deploy: check this module and keep it.
    Install {
        /// The `.wasm` file.
        module: Bytes,
    },
    /// The second step, once every kernel has taken the first: start new deliveries on it.
    Activate {
        /// The hash of the `.wasm` file.
        module: Hash,
    },
}

/// What a kernel is born with. Every replica and every replay must be given the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many kernels the cluster has.
    pub kernels: u32,
    /// How long a key is kept, in batch time.
    pub key_window_ms: u64,
}

impl Settings {
    /// The defaults, for a cluster of so many kernels.
    pub fn new(kernels: u32) -> Self {
        Self { kernels, key_window_ms: 15 * 60 * 1000 }
    }
}

impl Batch {
    /// The bytes that the log and the history hold.
    pub fn encode(&self) -> Bytes {
        todo!()
    }

    /// The reverse of [`encode`](Self::encode). No bytes at all are the default batch.
    pub fn decode(_bytes: &Bytes) -> Result<Self, crate::Fault> {
        todo!()
    }
}
