//! Work that is under way, and where a kernel stood at a cut.

use serde::{Deserialize, Serialize};

use crate::{
    BatchIndex, Hash, Imbalance, Invocation, KernelId, RequestId, Source, StreamPosition, Time,
};

/// One piece of unfinished work.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InFlight {
    /// What it is.
    pub kind: InFlightKind,
    /// The method that it runs or is to run. A reply has none.
    pub invocation: Option<Invocation>,
    /// What caused it. A trace of that leads to its request.
    pub source: Source,
    /// The request that it is to answer, if that is one of this kernel's.
    pub request: Option<RequestId>,
    /// When a task began or stalled, or when a timer is due.
    pub time: Option<Time>,
    /// The kernel to which it was sent, and its number in that stream. That kernel may have taken it in already.
    pub sent: Option<(KernelId, u64)>,
    /// What it means for a close.
    pub bearing: Bearing,
}

/// What a piece of unfinished work means for a close.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bearing {
    /// It waits for a time, a condition or funds, or has not begun. That matters only if the escrows do not add up.
    Suspect,
    /// One actor has sent it, and the other has not taken it in. It may carry half of a trade, so an operator must accept it.
    Undelivered,
    /// It is part of a trade that is half made. No close has any.
    OpenTrade,
    /// A whole transaction has been decided, and one of its parts has yet to hear that. The history up to the cut lacks that part.
    Committing,
}

impl InFlight {
    /// Whether it was sent from that kernel, and another has taken it in by the same cut. That one then accounts for it.
    pub fn has_arrived<'a>(
        &self,
        from: KernelId,
        streams_of: impl Fn(KernelId) -> &'a [StreamPosition],
    ) -> bool {
        self.sent.is_some_and(|(to, number)| {
            streams_of(to).iter().any(|stream| stream.peer == from && stream.received >= number)
        })
    }
}

/// The kinds of unfinished work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum InFlightKind {
    /// A handler that waits.
    Task,
    /// A client's request that has not had its first crank, or whose transaction is undecided.
    Request,
    /// A call from an actor.
    Call,
    /// A one-way message.
    Message,
    /// The reply to a call.
    Reply,
    /// A timer.
    Timer,
    /// A task that failed midway, and waits for an operator.
    Stalled,
    /// A one-way message that has failed, and waits for an operator.
    DeadLetter,
}

impl InFlightKind {
    /// What people call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Task => "task",
            Self::Request => "request",
            Self::Call => "call",
            Self::Message => "message",
            Self::Reply => "reply",
            Self::Timer => "timer",
            Self::Stalled => "stalled",
            Self::DeadLetter => "dead_letter",
        }
    }
}

/// Where one kernel stood at a cut.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutEnd {
    /// The cut's number.
    pub number: u64,
    /// The kernel's last batch before it.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    pub hash: Hash,
    /// The time of the batch after it.
    pub time: Time,
    pub(crate) streams: Vec<StreamPosition>,
    /// Of each bearing, some that lie here, and the last that was sent to each peer. They have no arguments.
    pub(crate) work: Vec<InFlight>,
}

impl CutEnd {
    /// Some of the trades that are open at a cut, and none only if none is. It takes every kernel's end, in order.
    pub fn open_trades(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        Self::work_at(ends).filter(|work| work.bearing == Bearing::OpenTrade)
    }

    /// Likewise, the messages between actors that belong to no open trade.
    pub fn undelivered(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        Self::work_at(ends).filter(|work| work.bearing == Bearing::Undelivered)
    }

    /// Likewise, the commits of whole transactions that are on their way.
    pub fn commits(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        Self::work_at(ends).filter(|work| work.bearing == Bearing::Committing)
    }

    /// Likewise, all other work but the open trades, since any may complete a trade.
    pub fn suspects(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        Self::work_at(ends)
            .filter(|work| matches!(work.bearing, Bearing::Suspect | Bearing::Undelivered))
    }

    /// Whether amounts are unaccounted for since the last close, which unfinished work may be about to put right.
    pub fn are_in_doubt(ends: &[Self], imbalance: Option<Imbalance>, last: Imbalance) -> bool {
        imbalance != Some(last) && Self::suspects(ends).next().is_some()
    }

    fn work_at(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        (0..).map(KernelId).zip(ends).flat_map(move |(from, end)| {
            let streams_of = move |to: KernelId| &ends[to.0 as usize].streams[..];
            end.work.iter().filter(move |work| !work.has_arrived(from, streams_of))
        })
    }
}
