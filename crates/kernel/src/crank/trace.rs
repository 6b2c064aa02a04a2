//! What a crank did, for whoever watches.
//!
//! Only inputs are logged. What came of them is found by running them again with
//! [`Kernel::run_observed`](crate::Kernel::run_observed). Each message carries the few bytes of its
//! [`Source`], which is enough to join the deliveries of all kernels into one tree per request.

use std::ops::Range;

use bytes::Bytes;
use crank_abi::{Caller, Failure, LogLevel, VatId};
use serde::{Deserialize, Serialize};

use crate::actors::{Place, Value, Written};
use crate::api::id::Due;
use crate::api::slots::Slots;
use crate::messages::message::{Body, Message, Verdict};
use crate::messages::txn::TxnMessage;
use crate::parts::rows::{shown_name, shown_value};
use crate::tasks::format_6::bare_result;
use crate::{
    ActorId, DeliveryId, Event, Fault, Fetch, Invocation, KernelId, Outcome, RequestId, Source,
    Time, Trial,
};

/// What a message says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Run a method.
    Start(Invocation),
    /// A call has ended.
    Reply(Outcome),
    /// A sleep is over, a call has timed out, or what a condition read has been written.
    Wake,
    /// One step in cancelling a request, in words.
    Cancel(String),
    /// A transaction's calls to another kernel, their replies, its commit, or its move to another root, in words.
    Transaction(String),
    /// Anything else that is said of an open transaction, in words. Whoever has something to say sends it, so it is not foreseen.
    Signal(String),
}

/// A call inside a transaction, which has run in its caller's crank or in that of a part.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NestedCall {
    /// What was called.
    pub handler: Invocation,
    /// How many handlers waited around it, on any kernel.
    pub depth: u8,
    /// The root value that it found, if its actor had one.
    pub root: Option<Bytes>,
    /// How it ended, unless the run was interrupted first.
    pub outcome: Option<Outcome>,
}

/// A message that a crank sent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sent {
    /// The vat that is to get it.
    pub vat: VatId,
    /// That vat's kernel.
    pub kernel: KernelId,
    /// What it says.
    pub content: Content,
}

/// A timer, sleep or timeout that a crank set.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Alarm {
    /// When it falls due.
    pub due: Time,
    /// The vat that it is for.
    pub vat: VatId,
    /// Tells it from that vat's other alarms.
    pub number: u64,
    /// What is delivered then, unless it is cancelled.
    pub content: Content,
    /// Whether it is the timeout of a condition, which a write may ring before it is due.
    pub may_ring_early: bool,
}

/// An alarm that a crank cancelled.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cancelled {
    /// Its [number](Alarm::number).
    pub number: u64,
    /// Whether it was in its lane already, from where it is still delivered, to no effect.
    pub has_rung: bool,
}

/// A message that came from batches which are lost, and has now come again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Repeated {
    /// The lost crank that sent it. Its name may since have gone to another.
    pub cause: DeliveryId,
    /// Its number in the stream from that kernel came after this one.
    pub after: u64,
    /// When the loss was found.
    pub time: Time,
    /// What it said.
    pub content: Content,
}

/// One change to an actor's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// Whose state it is. A transaction's crank may write several actors.
    pub actor: ActorId,
    /// The map and the row's key, or nothing for the root value.
    pub row: Option<(String, Bytes)>,
    /// The value before.
    pub before: Option<Bytes>,
    /// The value after.
    pub after: Option<Bytes>,
}

/// One crank.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Delivery {
    /// Its name.
    pub id: DeliveryId,
    /// The time of its batch.
    pub time: Time,
    /// What caused it.
    pub source: Source,
    /// The vat whose turn it was.
    pub vat: VatId,
    /// That of its handler. It differs if a root runs again, since that is a turn of the vat's transactions.
    pub handlers_vat: VatId,
    /// What was delivered.
    pub content: Content,
    /// Who asked for it, if it starts a method: `type/id`, or a client's principal.
    pub caller: Option<String>,
    /// The request that it admitted, if it was the first crank of one.
    pub admitted: Option<RequestId>,
    /// The handler that it started or went on with, if any.
    pub handler: Option<Invocation>,
    /// The request that it gave its final outcome, if any.
    pub finished: Option<RequestId>,
    /// The root value that the handler found, if it ran and its actor had one.
    pub root: Option<Bytes>,
    /// The calls that ran inside it, in the order in which they began. A later run of a transaction makes them again.
    pub calls: Vec<NestedCall>,
    /// How many earlier attempts its transaction has had.
    pub attempt: u32,
    /// The cranks that had left the transactions open which this one has gone on with, or has ended.
    pub resumed: Vec<DeliveryId>,
    /// Whether it has left one open.
    pub leaves_open: bool,
    /// The writes that were kept.
    pub writes: Vec<Write>,
    /// The messages that were sent, replies and undo calls included.
    pub sends: Vec<Sent>,
    /// The kernels of the actors that it has looked for, and to which it will probably cause messages.
    pub located: Vec<KernelId>,
    /// The alarms that were set.
    pub alarms: Vec<Alarm>,
    /// The alarms that were cancelled.
    pub cancelled: Vec<Cancelled>,
    /// The numbers of the incidents that it opened.
    pub incidents: Vec<u64>,
    /// The events that were emitted.
    pub events: Vec<Event>,
    /// The calls that were made to the world outside.
    pub fetches: Vec<Fetch>,
    /// The log lines, which are kept even if the crank failed.
    pub logs: Vec<(LogLevel, String)>,
    /// What it cost.
    pub fuel: u64,
    /// Why the crank was rolled back, if it failed.
    pub failure: Option<Failure>,
    /// Whether a migration failed, a cancel is undecided or its turn in a redo has not come, so that its message stays to be delivered again.
    pub is_held_back: bool,
    /// The message that was delivered in this one's stead, if any.
    pub repeats: Option<Repeated>,
    /// How the handler ended, if it did so in this crank.
    pub outcome: Option<Outcome>,
    /// Its part of its batch's [`Transcript`](crate::Transcript).
    pub transcript: Range<usize>,
    /// What a [`Candidate`](crate::Candidate) made of it, if one is being tried and has its actor's type.
    pub trial: Option<Trial>,
}

impl Delivery {
    pub(crate) fn begin(
        id: DeliveryId,
        time: Time,
        message: &Message,
        transcript_at: usize,
    ) -> Result<Self, Fault> {
        let letter = message.open()?;
        let caller = match letter.body {
            Body::Start(start) => Some(match start.caller {
                Caller::Client(principal) => principal.to_owned(),
                Caller::Actor(actor) => format!("{}/{}", actor.actor_type, actor.id),
            }),
            _ => None,
        };
        Ok(Self {
            id,
            time,
            source: letter.source,
            caller,
            vat: message.lane.to,
            handlers_vat: message.lane.to,
            content: Content::of(message)?,
            admitted: None,
            handler: None,
            finished: None,
            root: None,
            calls: Vec::new(),
            attempt: 0,
            resumed: Vec::new(),
            leaves_open: false,
            writes: Vec::new(),
            sends: Vec::new(),
            located: Vec::new(),
            alarms: Vec::new(),
            cancelled: Vec::new(),
            incidents: Vec::new(),
            events: Vec::new(),
            fetches: Vec::new(),
            logs: Vec::new(),
            fuel: 0,
            failure: None,
            is_held_back: false,
            repeats: None,
            outcome: None,
            transcript: transcript_at..transcript_at,
            trial: None,
        })
    }
}

impl Sent {
    pub(crate) fn of(message: &Message, slots: Slots) -> Result<Self, Fault> {
        let vat = message.lane.to;
        Ok(Self { vat, kernel: slots.owner(vat), content: Content::of(message)? })
    }
}

impl Alarm {
    pub(crate) fn of((due, number): Due, message: &Message) -> Result<Self, Fault> {
        Ok(Self {
            due,
            vat: message.lane.to,
            number,
            content: Content::of(message)?,
            may_ring_early: false,
        })
    }
}

impl Write {
    /// Nothing for a timer's entry, which is the kernel's own.
    pub(crate) fn of(
        Written { actor, place, before, after }: &Written<'_>,
    ) -> Result<Option<Self>, Fault> {
        if let Place::Timer(_) = place {
            return Ok(None);
        }
        let map = if let Place::Row(row) = place { row.map() } else { "" };
        let copy = |value: Value<'_>| value.read().map(|it| shown_value(map, it));
        let [before, after] = [before, after].map(|value| value.map(copy).transpose());
        let actor = actor.address().ok_or_else(|| Fault::Damaged("an actor's name".into()))?;
        let actor = ActorId::new(actor.actor_type, actor.id);
        Ok(Some(Self { actor, row: row_of(place), before: before?, after: after? }))
    }

    /// What some writes come to in all: for each actor the root value first, then each row that changed, in order.
    pub fn net(mut writes: Vec<Self>) -> Vec<Self> {
        writes.sort_by(|a, b| (&a.actor, &a.row).cmp(&(&b.actor, &b.row)));
        writes.dedup_by(|later, earlier| {
            let same_place = (&later.actor, &later.row) == (&earlier.actor, &earlier.row);
            if same_place {
                earlier.after = later.after.take();
            }
            same_place
        });
        writes.retain(|write| write.before != write.after);
        writes
    }
}

/// The map and the key, if the place is a row.
pub(crate) fn row_of(place: &Place) -> Option<(String, Bytes)> {
    let Place::Row(row) = place else { return None };
    Some((shown_name(row.map()).into(), Bytes::copy_from_slice(row.map_and_key().1)))
}

impl Content {
    pub(crate) fn of(message: &Message) -> Result<Self, Fault> {
        Ok(match message.open()?.body {
            Body::Start(start) => Self::Start(start.envelope.into()),
            Body::Reply(_, verdict) => Self::Reply(verdict.into()),
            Body::Wake(..) => Self::Wake,
            Body::Cancel(cancel) => Self::Cancel(cancel.to_string()),
            Body::Txn(_, bytes) => match TxnMessage::read(bytes) {
                Some(
                    it @ (TxnMessage::Calls(_)
                    | TxnMessage::Replies(_)
                    | TxnMessage::Commit(_)
                    | TxnMessage::Adopt(_)),
                ) => Self::Transaction(it.to_string()),
                other => Self::Signal(other.map(|it| it.to_string()).unwrap_or_default()),
            },
        })
    }
}

impl From<Verdict<'_>> for Outcome {
    fn from(verdict: Verdict<'_>) -> Self {
        match verdict {
            Verdict::Returned { result, .. } => {
                Self::Returned(Bytes::copy_from_slice(bare_result(result)))
            }
            Verdict::Failed(failure)
            | Verdict::FailedAtOnce(failure, _)
            | Verdict::Withdrawn(failure, _) => Self::Failed(failure),
            Verdict::Compensated(failure) => Self::Compensated(failure),
            Verdict::Stalled(failure) | Verdict::StalledInFormat6(failure, _) => {
                Self::Stalled(failure)
            }
        }
    }
}
