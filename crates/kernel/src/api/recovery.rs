//! What a recovery puts into a kernel's log, besides ordinary inputs.
//!
//! After the cut, each kernel's new history has three stretches:
//!
//! 1. An [echo](RecoveryInput::Echo) of each batch that is given up, under that batch's number. It runs nothing, and publishes
//!    that batch's events in their old places. So every cursor that a reader has still means what it did.
//! 2. The redo, whose events are muted. In it, no [step](crate::api::handler_log) runs before it has been given its [`Turn`].
//! 3. Its [end](RecoveryInput::End), and the events by which the redo differs from the echoes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attempt, BatchIndex, Digest, Hash, Outcome, Request, RequestId, Time};

/// The topic of the event that takes another back begins with this, and ends with the other's topic.
pub const RETRACTED: &str = "retracted:";

/// What a client is told of a request that a recovery has taken back.
pub const REVOKED: &str =
    "this request rested on one that was lost, and a recovery has taken its effects away";

/// A request that was first admitted beyond the cut of a recovery. It is admitted at once, whatever its key's age or the load.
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
    /// Whether it is a single step that has taken effect before. If it now fails or drops its changes, it is withdrawn: its key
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
    /// Has the kernel choose as it did the first time.
    Recall {
        /// Each with the name of what it was for.
        choices: Vec<(u64, Recalled)>,
        /// The [last numbers](crate::Kernel::last_numbers) that it gave out. New ones come after them.
        last_numbers: [u64; 2],
    },
    /// The redo is over.
    End {
        /// This kernel's requests whose answers are no longer the first.
        changed: Vec<RequestId>,
    },
    /// Publishes events that no crank of this batch has emitted.
    Publish(Vec<RecordedEvent>),
    /// Lets these steps run: now and in this order, or else when they arrive.
    Turns(Vec<Turn>),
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

/// Lets one step of a redo run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Its name.
    #[serde(with = "crank_abi::words")]
    pub step: u64,
    /// The time that it is told.
    pub time: Time,
    /// Its seed.
    #[serde(with = "crank_abi::words")]
    pub seed: u64,
    /// How it must end.
    pub ending: StepEnd,
}

/// How a step of a redo must end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepEnd {
    /// In any way.
    Open,
    /// It has failed or dropped its changes. So it runs no code, and gives this again.
    LeavesNothing(Box<Outcome>),
    /// It is all of a request. It fails as revoked unless its first handler does this again.
    Repeats(Digest),
    /// It brings a reply to a task, which a cancel has failed before its handler could hear that.
    IsCancelled,
    /// It is no delivery: a cancel has failed a task that waited in this vat.
    Cancels(crank_abi::VatId),
}

/// Something that a kernel has chosen, and that follows neither from a step's turn nor from its actors' state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recalled {
    /// A change of an amount was refused.
    Refusal,
    /// Its deadline had passed, while this party was waited for.
    Late(Box<crate::ActorId>),
    /// The number of a timer, of an incident, or of a task that was cancelled.
    Number(u64),
    /// A part of a transaction ran this module, and its kernel took another release before the commit.
    Module(Hash),
    /// Such things are acted on, though a redo otherwise leaves their work to turns and recalled choices.
    Heeded,
    /// A workflow has had to wait for a change of its own amounts.
    Wait,
}

impl Recalled {
    /// The name under which cancels are [heeded](Self::Heeded).
    pub const CANCELS: u64 = 0;
    /// The same for the withdrawals of calls that have timed out.
    pub const WITHDRAWALS: u64 = 1;
    /// The same for deadlines, once all has been redone that is known to have been decided.
    pub const DEADLINES: u64 = 2;
}
