//! What waits in lanes and travels on streams.
//!
//! A message is encoded once, by the crank that sends it. From then on queues, packets and
//! checkpoints share or copy those bytes, and only the crank that delivers it reads them.

use std::ops::RangeInclusive;

use crank_abi::{CallId, Caller, Cause, Envelope, Failure, TimerId, VatId, home_id};
use serde::{Deserialize, Serialize};

use crate::admission::keys::Claim;
use crate::api::id::{InVat, ModuleTag, TaskId};
use crate::api::origin::{Account, Origin};
use crate::api::slots::Slots;
use crate::checkpoint::stored::Stored;
use crate::messages::cancel::Cancel;
use crate::messages::lineage::Lineage;
use crate::messages::txn::LogicalTime;
use crate::parts::{ESCROW, wire};
use crate::{Attempt, Fault, KernelId, KeyDigest, Source, Time, escrow};

/// Names the FIFO from one sender to one vat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Lane {
    pub to: VatId,
    pub from: Sender,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Sender {
    /// All clients of one principal, by its hash.
    Client(u64),
    Vat(VatId),
    /// The vat's own timers, sleeps and timeouts, and answers from the world outside.
    Clock,
    /// News of lost batches. This lane goes before all others of its vat.
    Kernel,
}

impl Sender {
    /// The kernel of a vat.
    pub fn kernel(self, slots: Slots) -> Option<KernelId> {
        if let Self::Vat(vat) = self { Some(slots.owner(vat)) } else { None }
    }
}

/// An encoded [`Letter`], and the lane that it belongs in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Message {
    pub lane: Lane,
    pub letter: Stored,
    /// While it is the first of its lane, that lane goes before the others of its vat.
    pub is_urgent: bool,
}

impl Message {
    pub fn new(lane: Lane, letter: &Letter<'_>, scratch: &mut Vec<u8>) -> Self {
        Self::sent_at(lane, letter, LogicalTime(0), scratch)
    }

    /// One from a vat. A [transaction](crate::txn) goes by this time, to tell which messages its calls must follow.
    pub fn sent_at(
        lane: Lane,
        letter: &Letter<'_>,
        time: LogicalTime,
        scratch: &mut Vec<u8>,
    ) -> Self {
        // What the parts of a split actor say to each other relieves its load, or ends work that was admitted.
        let is_urgent = matches!(&letter.body, Body::Start(start) if start.is_escrows());
        scratch.clear();
        letter.write(scratch);
        if time != LogicalTime(0) {
            Letter::add_time(scratch, time);
        }
        Self { lane, letter: Stored::new(&scratch[..]), is_urgent }
    }

    #[inline(always)]
    pub fn sent(&self) -> LogicalTime {
        Letter::time_of(self.letter.unchecked())
    }

    /// The [alias](Start::alias) of a start.
    pub fn alias(&self) -> Option<Lineage> {
        Letter::alias_of(self.letter.unchecked())
    }

    pub fn open(&self) -> Result<Letter<'_>, Fault> {
        Letter::read(self.letter.read()?).ok_or_else(not_a_letter)
    }

    /// How much backlog it makes: one, and one more for each KiB, so that quotas bound memory.
    pub fn weight(&self) -> u64 {
        1 + self.letter.len() as u64 / 1024
    }
}

#[cold]
pub(crate) fn not_a_letter() -> Fault {
    Fault::Damaged("not a valid letter".into())
}

/// What a message says.
#[derive(Debug)]
pub(crate) struct Letter<'a> {
    pub source: Source,
    pub body: Body<'a>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body<'a> {
    /// Run a method.
    Start(#[serde(borrow)] Start<'a>),
    /// A method has ended.
    Reply(Waiter, #[serde(borrow)] Verdict<'a>),
    /// A task's sleep is over, or its call has timed out.
    Wake(TaskId, CallId),
    /// A request is to be cancelled.
    Cancel(#[serde(borrow)] Cancel<'a>),
    /// An encoded [`TxnMessage`](crate::messages::txn::TxnMessage), and whom it counts against.
    Txn(Account, #[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Start<'a> {
    #[serde(borrow)]
    pub caller: Caller<'a>,
    #[serde(borrow)]
    pub envelope: Envelope<'a>,
    pub manner: Manner,
    pub lineage: Lineage,
    /// Names it in a redo, if an earlier message may have had its lineage. Only [a letter's own layout](crate::messages::letter) has room for it.
    #[serde(skip)]
    pub alias: Option<Lineage>,
    /// What the handler that forwarded it has left.
    #[serde(borrow)]
    pub handover: Handover<'a>,
    /// The module whose method its sender had in mind.
    pub written_for: ModuleTag,
    pub origin: Origin,
    /// Only [a letter's own layout](crate::messages::letter) has room for it.
    #[serde(skip)]
    pub premise: Option<Premise>,
}

/// What must still be true of its receiver for a message to change it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Premise {
    /// For an undo: it is the actor that made the change.
    Lives(Life),
    /// For an undo that was registered after a `destroy`: nobody has taken the name.
    IsVacant,
    /// For the forward of an isolated method: its count of writes still stands here.
    IsUnwritten(u64),
    /// For an undo of the `destroy` itself: nobody else has taken the name. The actor gets back this life, and the waiting
    /// handlers from the first of these numbers to the second.
    Revives(Life, Option<(TaskId, TaskId)>),
    /// For an undo from before version 3 of the rules: its name [has not passed to another](crate::tasks::turnover).
    IsFromBefore,
    /// For a forward to another [forwarder](crate::crank::txn::forwards): it draws from this seed, as it did when it led to a workflow.
    DrawsFrom(u64),
}

/// Tells an actor from all others that have had its name. It is the lineage of its first undo, which a restore does not change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Life(pub Lineage);

impl<'a> Start<'a> {
    /// A message for the active module, which comes after no effects and from no request.
    const NOBODY: Handle = Handle { vat: VatId(0), waiter: Waiter::Client(KeyDigest([0; 16])) };

    pub fn new(caller: Caller<'a>, envelope: Envelope<'a>, manner: Manner) -> Self {
        let (lineage, handover, written_for, origin) = Default::default();
        let (alias, premise) = (None, None);
        Self { caller, envelope, manner, handover, lineage, alias, written_for, origin, premise }
    }

    /// A call of a transaction's, as it is routed. It has no handle, but only a module whose result its caller can read may take it.
    pub fn nested(caller: Caller<'a>, envelope: Envelope<'a>, written_for: ModuleTag) -> Self {
        Self { written_for, ..Self::new(caller, envelope, Manner::Call(Self::NOBODY)) }
    }

    pub fn is_nested(&self) -> bool {
        matches!(self.manner, Manner::Call(handle) if handle == Self::NOBODY)
    }

    /// Whether one actor sends it to another, and not to a part of itself.
    pub fn is_for_another_actor(&self) -> bool {
        let (Caller::Actor(from), to) = (self.caller, self.envelope.to) else { return false };
        (from.actor_type, home_id(from.id)) != (to.actor_type, home_id(to.id))
    }
}

/// How a method comes to be run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Manner {
    /// A client asks, and is not admitted yet. The time is that of its arrival, by the keys' clock.
    Request(Attempt, Claim, Time),
    Call(Handle),
    OneWay,
    /// With the split in which a branch has set it, or 0.
    Timer(TimerId, u64),
    /// A timer has fallen due at a branch after that split, and [is passed to its home](crate::crank::parts::branch_timers).
    BranchTimer(u64),
}

impl Manner {
    /// An actor's timer may run any of its methods.
    pub fn is_timer(self) -> bool {
        matches!(self, Self::Timer(..) | Self::BranchTimer(_))
    }
}

/// The right to answer once. Guests never see one, so they can neither forge nor copy it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Handle {
    pub vat: VatId,
    pub waiter: Waiter,
}

impl Handle {
    /// All that one call of a task may have.
    pub fn all_of(InVat(task, vat): InVat<TaskId>, id: CallId) -> RangeInclusive<Self> {
        let with =
            |stamp| Self { vat, waiter: Waiter::Task(task, CallName { id, stamp: Stamp(stamp) }) };
        with([0; 4])..=with([u8::MAX; 4])
    }

    /// What it is looked up by. A request's id does not name its vat.
    pub fn key(self) -> Self {
        if let Waiter::Client(_) = self.waiter { Self { vat: VatId(0), ..self } } else { self }
    }
}

/// Who waits for an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Waiter {
    Client(KeyDigest),
    Task(TaskId, CallName),
    /// An incident, by its number, and which of its repairs.
    Repair(u64, u32, Stamp),
}

/// Which of a task's calls a reply is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CallName {
    pub id: CallId,
    pub stamp: Stamp,
}

/// Tells a call from one with the same numbers that lost batches have made, and whose reply may yet come.
///
/// It is part of the random seed of the batch that made the call. What no other kernel can answer has the default.
///
/// Its last bit says whether the call is part of [a trade](crate::inspect::in_flight). So a failure tells that too, after its caller has ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(pub(super) [u8; 4]);

impl Stamp {
    pub fn of_batch(seed: u64) -> Self {
        Self::of_call(seed, false)
    }

    pub fn of_call(seed: u64, is_in_trade: bool) -> Self {
        Self((seed as u32 & (u32::MAX >> 1) | u32::from(is_in_trade) << 31).to_le_bytes())
    }

    pub fn is_in_trade(self) -> bool {
        u32::from_le_bytes(self.0) >> 31 == 1
    }
}

/// The name of a sleep, or of a call to the outside.
impl From<CallId> for CallName {
    fn from(id: CallId) -> Self {
        Self { id, stamp: Stamp::default() }
    }
}

/// What a handler that has succeeded leaves to whoever goes on with its request, for [undo](crate::tasks::undo).
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Handover<'a> {
    /// Whether anything may have changed, with or without an undo.
    pub has_effects: bool,
    /// Whether something may have changed that has no undo.
    pub is_marked: bool,
    /// Whether an escrow may have changed. A close [waits](crate::inspect::in_flight) for such a request.
    pub has_changed_escrow: bool,
    /// The encoded undos and perhaps a byte of flags, or no bytes.
    #[serde(with = "serde_bytes")]
    pub undos: &'a [u8],
}

impl Handover<'_> {
    /// Effects that cannot be taken back.
    pub const MARKED: Self =
        Self { has_effects: true, is_marked: true, has_changed_escrow: false, undos: &[] };
}

/// How a method ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Verdict<'a> {
    Returned {
        #[serde(with = "serde_bytes")]
        result: &'a [u8],
        #[serde(borrow)]
        handover: Handover<'a>,
        /// Whom it counts against while it waits.
        account: Account,
    },
    Failed(Failure),
    Stalled(Failure),
    /// A repair has failed before it sent anything, so its lineage can be used again.
    FailedAtOnce(Failure, Lineage),
    /// A stall, with details that are no longer read.
    StalledInFormat6(Failure, Vec<u8>),
    /// It has failed, and the app's own code has taken its changes back.
    Compensated(Failure),
    /// It has timed out and never ran. This is its letter, for a dead letter should its caller have ended.
    Withdrawn(Failure, #[serde(with = "serde_bytes")] &'a [u8]),
}

impl Verdict<'_> {
    /// Why the method has not returned.
    pub fn failure(&self) -> Option<&Failure> {
        match self {
            Self::Returned { .. } => None,
            Self::Failed(why)
            | Self::Stalled(why)
            | Self::FailedAtOnce(why, _)
            | Self::StalledInFormat6(why, _)
            | Self::Withdrawn(why, _)
            | Self::Compensated(why) => Some(why),
        }
    }

    pub fn has_stalled(&self) -> bool {
        matches!(self, Self::Stalled(_) | Self::StalledInFormat6(..))
    }

    /// Whether the method has succeeded, and may have changed something.
    pub fn tells_of_effects(&self) -> bool {
        matches!(self, Self::Returned { handover, .. } if handover.has_effects)
    }
}

impl<'a> Start<'a> {
    /// Whether this is from one part of an actor to another, or to itself.
    #[inline]
    pub fn is_escrows(&self) -> bool {
        self.envelope.method == ESCROW
    }

    /// Whether such a message is a branch's that leaves a change to the home.
    pub fn asks_for_change(&self) -> bool {
        matches!(wire::read(self.envelope.argument), Some(escrow::Message::Change { .. }))
    }

    /// What it is for, if it is a [transfer](crate::crank::transfers).
    pub fn transfer_aim(&self) -> Option<escrow::Aim> {
        match self.is_escrows().then(|| wire::read(self.envelope.argument))?? {
            escrow::Message::Transfer(transfer) => Some(transfer.aim),
            _ => None,
        }
    }

    /// Whether a call could fail in place of running, as far as its method goes.
    pub fn is_optional(&self) -> bool {
        !self.is_escrows() || self.transfer_aim().is_some_and(|it| it != escrow::Aim::Undo)
    }

    /// Whether nothing would be left if it did, since whatever has come before it has an undo that needs no funds.
    pub fn may_be_dropped(&self) -> bool {
        let Handover { has_effects, is_marked, has_changed_escrow, .. } = self.handover;
        self.is_optional() && !is_marked && !(has_effects && has_changed_escrow)
    }

    /// Whether it is between parts, and one-way. After lost batches, the actor's recovery takes the place of such messages.
    pub fn is_between_parts(&self) -> bool {
        self.is_escrows() && matches!(self.manner, Manner::OneWay)
    }

    pub fn cause(&self) -> Cause<'a> {
        let Envelope { method, argument, .. } = self.envelope;
        Cause::Start { caller: self.caller, method, argument }
    }
}
