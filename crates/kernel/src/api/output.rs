//! What comes out of a kernel. None of it may leave the replica before the gate lets it.

use std::fmt;

use bytes::Bytes;
use crank_abi::Failure;
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Admissions, Attempt, BatchIndex, Era, EventLog, Fetch, Hash, Packet, Problem,
    RequestId, Time,
};

/// Everything that one batch produced.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outputs {
    /// The batch.
    pub batch: BatchIndex,
    /// The chain hash over this batch and all before it: inputs, deliveries, writes and outputs.
    pub hash: Hash,
    /// For clients, in order.
    pub notices: Vec<Notice>,
    /// The final outcomes that operators have given to stalled requests.
    pub decisions: Vec<Finished>,
    /// For other kernels: whatever their windows had room for, and an ack for each that sent messages.
    pub packets: Vec<Packet>,
    /// For the kernel's feed: the events that have no recipients.
    pub events: Vec<Event>,
    /// For the index: all events.
    pub emitted: EventLog,
    /// For the index too, and no part of the hash.
    pub admitted: Admissions,
    /// The requests that have dropped their changes and answered all the same. It is no part of the hash either.
    pub rolled_back: Vec<crate::KeyDigest>,
    /// Calls to make to the world outside.
    pub fetches: Vec<Fetch>,
    /// How many cranks ran.
    pub deliveries: u64,
    /// What they cost.
    pub fuel_used: u64,
    /// How much of that went to vats that are flooded, or flooding. It is advice for the leader.
    pub flood_fuel: u64,
    /// What is left to do.
    pub pressure: Pressure,
    /// The bytes that `hash` is the hash of.
    pub transcript: Transcript,
}

/// What a leader must know to cut the next batch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Pressure {
    /// The kernel's time.
    pub time: Time,
    /// Whether a batch with no inputs would find work, or a vat rests until some batches have passed.
    pub runnable: bool,
    /// How many vats wait for a turn. Those that rest do not keep a kernel from taking more.
    pub vats_in_line: u64,
    /// When a timer, sleep or timeout next falls due.
    pub next_due: Option<Time>,
    /// Client requests that wait for their first crank.
    pub queued_requests: u64,
    /// Messages sent to other kernels and not yet acknowledged.
    pub unacknowledged: u64,
    /// Stalled tasks that wait for an operator.
    pub stalled_tasks: u64,
    /// The kernel's era.
    pub era: Era,
    /// The version of the rules in force.
    pub rules: u8,
    /// The number of its last cut.
    pub cut: u64,
    /// For how long a repeat of a key is safe.
    pub key_window_ms: u64,
}

/// News for a client.
///
/// Every request or command in a batch gets exactly one of `Refused`, `Saved` and `Done`, in that
/// batch or a later one. `Finished` follows `Saved` when the request ends: at once, and with the first
/// answer, if its key had ended before.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The attempt has had no effect and never will.
    Refused(Attempt, Problem),
    /// The attempt was admitted as this request, or repeats it.
    Saved(Attempt, RequestId),
    /// The command has taken effect.
    Done(Attempt),
    /// A request has its final outcome.
    Finished(Finished),
}

/// A request's final answer, and its receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    /// The request.
    pub request: RequestId,
    /// The batch of its last crank.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    pub hash: Hash,
    /// How it ended.
    pub outcome: Outcome,
}

/// How a request ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// With this result, as CBOR.
    Returned(Bytes),
    /// It left no effect, apart from what the app chose to keep.
    Failed(Failure),
    /// It failed midway and waits for an operator.
    Stalled(Failure),
    /// It failed, and the app's own code took its effects back. The kernel cannot check that nothing is left.
    Compensated(Failure),
}

impl Outcome {
    /// Why it failed, if it left nothing for an operator to mend.
    pub fn clean_failure(&self) -> Option<&Failure> {
        match self {
            Self::Failed(why) | Self::Compensated(why) => Some(why),
            Self::Returned(_) | Self::Stalled(_) => None,
        }
    }
}

/// Something that an actor told the world.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Who emitted it.
    pub actor: ActorId,
    /// What it is about.
    pub topic: String,
    /// Its value, as CBOR.
    pub data: Bytes,
    /// The actors whose feeds it is for. With none, it is for its emitter's and its kernel's.
    pub recipients: Vec<ActorId>,
    /// The place of its crank among those of the batch. A kernel's feed does not keep this, nor the next.
    #[serde(skip)]
    pub crank: u64,
    /// The request that the same crank has answered, if it has answered one.
    #[serde(skip)]
    pub request: Option<RequestId>,
}

impl Event {
    /// The [crank](Self::crank) of one that a recovery has published at its end.
    pub const NO_CRANK: u64 = u64::MAX;

    /// The topic by which filters and scopes go: its own, or that of the event which it [takes back](crate::RETRACTED).
    pub fn subject(topic: &str) -> &str {
        topic.strip_prefix(crate::RETRACTED).unwrap_or(topic)
    }

    /// Whether it is the kernel's own note that its recipient was destroyed. No client is shown one.
    pub fn is_end(&self) -> bool {
        self.actor.address() == crate::api::event_log::ENDS
    }

    /// The actors whose feeds it is in.
    pub fn feeds(&self) -> &[ActorId] {
        if self.recipients.is_empty() {
            std::slice::from_ref(&self.actor)
        } else {
            &self.recipients
        }
    }
}

/// Where a kernel stands between two batches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The last batch that it has run.
    pub batch: BatchIndex,
    /// Its time, as feeds have it. During a recovery's redo, that is ahead of the time that actors see.
    pub time: Time,
    /// Its chain hash.
    pub hash: Hash,
    /// Changes with each reopening and each restore. Within one, a released batch is never replaced.
    pub era: Era,
}

/// One batch, as it was hashed: the hash before it, its inputs, each crank's steps, its outputs, and padding.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transcript(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl fmt::Debug for Transcript {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Transcript({} bytes)", self.0.len())
    }
}
