//! What a crank did, for whoever watches.
//!
//! Only inputs are logged. A transcript is made by running them again with
//! [`Kernel::run_observed`](crate::Kernel::run_observed). Each message carries the few bytes of its
//! [`Source`], which is enough to join the transcripts of all kernels into one tree per request.

use bytes::Bytes;
use crank_abi::{Failure, LogLevel, VatId};
use serde::{Deserialize, Serialize};

use crate::actors::{Place, Written};
use crate::message::{Body, Message, Verdict};
use crate::stored::Stored;
use crate::{Attempt, BatchIndex, Event, Fault, Invocation, KernelId, Outcome, RequestId};

/// Names one crank in the whole cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeliveryId {
    /// The kernel that ran it.
    pub kernel: KernelId,
    /// The batch.
    pub batch: BatchIndex,
    /// Its place among that batch's cranks, from 0.
    pub position: u64,
}

/// What caused a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    /// A client's request, in the log of the same kernel.
    Request(Attempt),
    /// The crank that sent the message, or set the timer or timeout.
    Delivery(DeliveryId),
}

/// What a message says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Run a method.
    Start(Invocation),
    /// A call has ended.
    Reply(Outcome),
    /// A sleep is over, or a call has timed out.
    Wake,
}

/// One change to an actor's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The map and the row's key, or nothing for the root value.
    pub row: Option<(String, Bytes)>,
    /// The value before.
    pub before: Option<Bytes>,
    /// The value after.
    pub after: Option<Bytes>,
}

/// One crank.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// Its name.
    pub id: DeliveryId,
    /// What caused it.
    pub source: Source,
    /// The vat whose turn it was.
    pub vat: VatId,
    /// What was delivered.
    pub content: Content,
    /// The request that it admitted, if it was the first crank of one.
    pub admitted: Option<RequestId>,
    /// The handler that it started or went on with, if any.
    pub handler: Option<Invocation>,
    /// The writes that were kept.
    pub writes: Vec<Write>,
    /// The messages that were sent, replies and undo calls included.
    pub sends: Vec<Content>,
    /// The events that were emitted.
    pub events: Vec<Event>,
    /// The log lines, which are kept even if the crank failed.
    pub logs: Vec<(LogLevel, String)>,
    /// What it cost.
    pub fuel: u64,
    /// Why the crank was rolled back, if it failed.
    pub failure: Option<Failure>,
    /// How the handler ended, if it did so in this crank.
    pub outcome: Option<Outcome>,
}

impl Delivery {
    pub(crate) fn begin(id: DeliveryId, message: &Message) -> Result<Self, Fault> {
        Ok(Self {
            id,
            source: message.open()?.source,
            vat: message.lane.to,
            content: Content::of(message)?,
            admitted: None,
            handler: None,
            writes: Vec::new(),
            sends: Vec::new(),
            events: Vec::new(),
            logs: Vec::new(),
            fuel: 0,
            failure: None,
            outcome: None,
        })
    }
}

impl Write {
    /// Nothing for a timer's entry, which is the kernel's own.
    pub(crate) fn of(
        Written { place, before, after, .. }: &Written,
    ) -> Result<Option<Self>, Fault> {
        let row = match place {
            Place::Root => None,
            Place::Row(row) => {
                let (map, key) = row.map_and_key();
                Some((String::from_utf8_lossy(map).into_owned(), Bytes::copy_from_slice(key)))
            }
            Place::Timer(_) => return Ok(None),
        };
        let copy = |value: &Stored| value.read().map(|bytes| Bytes::copy_from_slice(bytes));
        let [before, after] = [before, after].map(|value| value.as_ref().map(copy).transpose());
        Ok(Some(Self { row, before: before?, after: after? }))
    }
}

impl Content {
    pub(crate) fn of(message: &Message) -> Result<Self, Fault> {
        Ok(match message.open()?.body {
            Body::Start(start) => Self::Start(start.envelope.into()),
            Body::Reply(_, verdict) => Self::Reply(verdict.into()),
            Body::Wake(..) => Self::Wake,
        })
    }
}

impl From<Verdict<'_>> for Outcome {
    fn from(verdict: Verdict<'_>) -> Self {
        match verdict {
            Verdict::Returned { result, .. } => Self::Returned(Bytes::copy_from_slice(result)),
            Verdict::Failed(failure) => Self::Failed(failure),
            Verdict::Stalled(failure) => Self::Stalled(failure),
        }
    }
}
