//! What a recovery puts into a kernel's log, besides ordinary inputs.
//!
//! After the cut, each kernel's new history has three stretches:
//!
//! 1. An [echo](RecoveryInput::Echo) of each batch that is given up, under that batch's number. It runs nothing, and publishes
//!    that batch's events in their old places. So every cursor that a reader has still means what it did.
//! 2. The redo, whose events are muted.
//! 3. Its [end](RecoveryInput::End), and the events by which the redo differs from the echoes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attempt, BatchIndex, Hash, Outcome, Request, RequestId, Time};

/// The topic of the event that takes another back begins with this, and ends with the other's topic.
pub const RETRACTED: &str = "retracted:";

/// A request that was first admitted beyond the cut of a recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redo {
    /// As its client sent it.
    pub request: Request,
    /// The batch that first admitted it, so that it keeps its id.
    pub admitted: BatchIndex,
    /// Where it first came in, and that batch's seed, so that its calls to the outside keep their keys.
    pub first: (Attempt, u64),
    /// The answer that its key is to keep, if it must not run.
    pub outcome: Option<Outcome>,
    /// Whether it is a transaction that has taken effect before. If it now fails or drops its changes, it is withdrawn: its key
    /// is freed, and no notice tells of its end. So it can be tried again.
    pub is_on_trial: bool,
}

/// Any other input of a recovery. None has a notice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryInput {
    /// Stands in the place of a batch that is given up.
    Echo {
        /// That batch, so that its receipts can be checked.
        batch: Bytes,
        /// The hash that it had.
        hash: Hash,
        /// The time that it had.
        time: Time,
        /// Its events, unless no reader can have had them.
        events: Vec<RecordedEvent>,
    },
    /// Follows the last echo.
    EndEra(EraEnd),
    /// Has handlers told what they were told the first time.
    Recall {
        /// For the handlers that are to run soon.
        values: Vec<FirstValues>,
        /// The runs whose values are no longer needed.
        forget: Vec<u64>,
    },
    /// The redo is over.
    End {
        /// This kernel's requests whose answers are no longer the first.
        changed: Vec<RequestId>,
    },
    /// Publishes events that no crank of this batch has emitted.
    Publish(Vec<RecordedEvent>),
}

/// An [`Event`](crate::Event) as an input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedEvent {
    /// As [`EncodedEvent::bytes`](crate::EncodedEvent::bytes) gives it.
    pub bytes: Bytes,
    /// Its [crank](crate::Event::crank) and its [request](crate::Event::request).
    pub origin: (u64, Option<RequestId>),
}

/// Where the events of the era before a recovery end. A reader whose cursor lies further on has had events that are lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraEnd {
    /// The sum of all kernels' eras, as the cursors of actors' feeds have it.
    pub stamp: u32,
    /// Later than any batch that survives. The next era's events begin at this time.
    pub time: Time,
    /// For each kernel, the last batch whose events survive, and its time.
    pub kernels: Vec<(BatchIndex, Time)>,
}

/// The time and the seed that one run of a handler was given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstValues {
    /// Names the run by what caused it, so a redo gives it the same name.
    #[serde(with = "crank_abi::words")]
    pub run: u64,
    /// The time.
    pub time: Time,
    /// The seed.
    #[serde(with = "crank_abi::words")]
    pub seed: u64,
}
