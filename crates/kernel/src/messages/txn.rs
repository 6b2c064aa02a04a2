//! What the parts of [a transaction](crate::txn) say to each other.

pub mod wire;

use std::fmt;

use crank_abi::{Caller, Envelope, Failure, VatId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::api::id::ModuleTag;
use crate::api::name_set::Names;
use crate::api::origin::Origin;
use crate::api::rules::TICK_BITS;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Handover, Lane, Message};
use crate::messages::names::EventNames;
use crate::messages::refusals::{Locking, Refusals};
use crate::{ActorId, EventStamp, KernelId, Time};

/// Names a transaction by the vat in which it began. That vat's kernel is its root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TxnId {
    pub vat: VatId,
    /// It is 0 until it needs a name, which most never do.
    pub number: u64,
}

impl Default for TxnId {
    fn default() -> Self {
        Self { vat: VatId(0), number: 0 }
    }
}

/// One try at a transaction.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub txn: TxnId,
    pub attempt: u32,
}

/// A reading of a logical clock that never runs behind batch time, nor behind a message that it has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogicalTime(pub u64);

impl LogicalTime {
    /// The first of a batch time.
    pub fn at(time: Time) -> Self {
        Self(time.0.saturating_mul(1 << TICK_BITS).min(u64::MAX >> 1))
    }

    pub fn time(self) -> Time {
        Time(self.0 >> TICK_BITS)
    }
}

/// The vat that takes the transactions' own messages for a vat. It lies in the same slot.
///
/// It has its own turns and backlog, and is never paused or blocked. So a transaction always learns what stands in its way, and can let go.
pub(crate) fn side_vat(vat: VatId) -> VatId {
    VatId(vat.0 ^ 1 << 63)
}

/// What stays the same through one attempt, on every kernel. Only the time may move on.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub id: AttemptId,
    /// When it began. The older of two transactions wins a lock. A retry keeps it.
    pub began: LogicalTime,
    /// What its handlers are told the time is.
    pub now: Time,
    pub seed: u64,
    pub origin: Origin,
    pub fuel_factor: u8,
    /// Whether `began` is when its message was sent. That cannot move, since it keeps the message's place in its lane.
    pub is_from_message: bool,
    /// Whether a workflow waits for it, and so needs its undos.
    pub keeps_undos: bool,
    pub placing: Placing,
    /// What earlier attempts have taught it.
    pub lessons: Lessons,
}

/// Whether its root can [move](crate::crank::txn::moves).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Placing {
    #[default]
    Fixed,
    /// A client has begun it, and it has neither moved nor waited for funds.
    Free,
    /// It runs for the request of this record, which waits at that request's kernel.
    MovedFrom(AttemptId),
    /// A client has begun it, and it [can still be refused](crate::crank::txn::overload).
    OnTrial,
}

/// What a transaction does otherwise than at first. Each is learnt once, so none can make it start again for ever.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lessons {
    /// Changes to a split actor's amounts are all made at its home.
    pub avoids_branches: bool,
    /// A join's calls are made one after another.
    pub calls_in_turn: bool,
    /// The lanes for which it has taken a later age.
    pub renewed_for: Vec<Lane>,
    /// The first deadline of each wait for funds that has held it up.
    pub deadlines: Vec<Deadline>,
    /// When it first waited for funds, which is its place in every line.
    pub in_line_since: Option<Time>,
}

impl Lessons {
    /// The time of a last entry among the deadlines that only names the wait which the attempt [checks](crate::txn::extensions).
    pub const CHECKED: Time = Time(0);

    #[inline]
    pub fn checked_wait(&self) -> Option<u32> {
        self.deadlines.last().filter(|it| it.at == Self::CHECKED).map(Deadline::name)
    }
}

/// When a wait for funds ends.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deadline {
    /// Tells it from the transaction's other waits.
    pub wait: u64,
    pub at: Time,
    /// Who has held it up last, and what that party lacks, if it has said.
    pub party: ActorId,
    pub lacks: Option<String>,
    /// While the parties are asked whether they were short at the deadline: until when they may answer.
    pub last_try_ends: Option<Time>,
}

impl Deadline {
    pub fn new(wait: u64, at: Time, party: ActorId) -> Self {
        Self { wait, at, party, lacks: None, last_try_ends: None }
    }

    pub fn wait_of(name: u32, shape: Option<u32>) -> u64 {
        u64::from(shape.unwrap_or(0)) << u32::BITS | u64::from(name)
    }

    /// What its wait is known by, whatever the amounts are.
    pub fn name(&self) -> u32 {
        self.wait as u32
    }

    /// Who is to pay what, and within how long. It has one only while it [may move with the time](crate::txn::extensions).
    pub fn shape(&self) -> Option<u32> {
        Some((self.wait >> u32::BITS) as u32).filter(|it| *it != 0)
    }

    /// When to stop waiting. An attempt may still commit at the deadline itself, but funds must have come before it.
    pub fn ends_at(&self) -> Time {
        self.last_try_ends.unwrap_or(Time(self.at.0.saturating_add(self.lacks.is_none().into())))
    }
}

/// What travels with the one thread of control.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Thread {
    pub path: Path,
    /// The kernels that have a part, apart from the root.
    pub visited: SmallVec<[KernelId; 4]>,
    /// What its handlers have spent. A rerun adds nothing.
    pub fuel: u64,
    /// The earliest deadline of its transfers. The root does not commit after that.
    pub deadline: Option<Box<Deadline>>,
    /// Whether a part has a message, a timer or perhaps a waiting task's wake to send at the commit.
    pub has_sent: bool,
    /// Whether a part other than the root holds amounts at a branch.
    pub is_at_branch: bool,
    pub time_readers: TimeReaders,
    /// When a part has last taken a lock.
    pub locked_at: Time,
    /// How many earlier attempts have let go of a kernel that was silent.
    pub silences: u8,
    /// The most that a method has asked for which one with no mark has forwarded to. It counts if it is more than the terms give.
    pub fuel_factor: u8,
    pub events: EventNames,
    /// Whether a part other than the root has changed anything, even in a call that is dropped.
    pub has_changes: bool,
    pub refusals: Refusals,
    /// The locks that it takes to write even when it reads, as earlier attempts have taught it.
    pub rewrites: Names,
    /// The first few `apply`s and `hold`s that have had their funds, with their deadlines. Those may pass if a later change waits.
    pub funded: Vec<(Need, Time)>,
    /// The names of the waits that have held earlier attempts up, and that this one has asked for again.
    pub repeated: Vec<u32>,
}

/// On which kernels handlers have read [the time](crate::crank::txn::time).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TimeReaders {
    #[default]
    Nobody,
    Root,
    Parts,
}

impl Thread {
    /// Adds what another has done beside it. Both began with so much fuel spent.
    pub fn merge(&mut self, other: Self, fuel_before: u64) {
        self.path.branches |= other.path.branches;
        self.fuel = self.fuel.saturating_add(other.fuel.saturating_sub(fuel_before));
        self.fuel_factor = self.fuel_factor.max(other.fuel_factor);
        self.has_sent |= other.has_sent;
        self.events.add(&other.events);
        self.has_changes |= other.has_changes;
        self.refusals.merge(other.refusals);
        self.is_at_branch |= other.is_at_branch;
        self.time_readers = self.time_readers.max(other.time_readers);
        self.locked_at = self.locked_at.max(other.locked_at);
        for kernel in other.visited {
            if !self.visited.contains(&kernel) {
                self.visited.push(kernel);
            }
        }
    }
}

/// All of that which a rerun must reproduce.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Path {
    /// How often control has left a kernel with calls. That numbers them.
    pub calls: u32,
    /// The calls whose changes are dropped, since a handler around them has failed.
    pub dropped: Dropped,
    /// One bit, by hash, for each actor whose amounts it has changed at a branch.
    pub branches: u64,
    /// How many changes with a deadline it has asked for.
    pub waits: u32,
}

/// A set of calls' numbers, as ranges in rising order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dropped(Vec<(u32, u32)>);

impl Dropped {
    /// Adds the calls from `first` on and before `end`, which are the latest.
    pub fn add(&mut self, first: u32, end: u32) {
        if first < end {
            self.0.retain(|range| range.0 < first);
            match self.0.last_mut() {
                Some(last) if last.1 >= first => last.1 = end,
                _ => self.0.push((first, end)),
            }
        }
    }

    /// Whether these are all of so many calls.
    pub fn are_all(&self, calls: u32) -> bool {
        self.0 == [(0, calls)]
    }

    pub fn contains(&self, call: u32) -> bool {
        let after = self.0.partition_point(|range| range.0 <= call);
        self.0[..after].last().is_some_and(|range| call < range.1)
    }
}

/// As a trace shows them, which counts from 1.
impl fmt::Display for Dropped {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (nth, &(first, end)) in self.0.iter().take(SHOWN_RANGES_MAX).enumerate() {
            let and = if nth == 0 { "" } else { " and " };
            match end - first {
                1 => write!(out, "{and}call {end}")?,
                _ => write!(out, "{and}calls {} to {end}", first + 1)?,
            }
        }
        if self.0.len() > SHOWN_RANGES_MAX { out.write_str(" and more") } else { Ok(()) }
    }
}

/// A long transaction may drop thousands.
const SHOWN_RANGES_MAX: usize = 4;

/// One call inside a transaction.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Call<'a> {
    pub caller: Caller<'a>,
    pub caller_vat: VatId,
    pub envelope: Envelope<'a>,
    pub written_for: ModuleTag,
    pub lineage: Lineage,
    /// How many handlers wait around it.
    pub depth: u8,
    /// Whether it is a message that is [delivered within its transaction](crate::crank::txn::sends).
    pub is_one_way: bool,
}

/// How it has ended. A callee that fails leaves nothing.
pub(crate) type Ended<'a> = Result<Returned<'a>, Failure>;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Returned<'a> {
    #[serde(with = "serde_bytes")]
    pub result: &'a [u8],
    #[serde(borrow)]
    pub handover: Handover<'a>,
}

/// Calls that pass control to a kernel.
#[derive(Debug)]
pub(crate) struct Calls<'a> {
    pub terms: Terms,
    pub thread: Thread,
    pub number: u32,
    /// Whether other kernels have calls of the same number. None of them may then call further.
    pub are_side_by_side: bool,
    pub calls: SmallVec<[Call<'a>; 1]>,
}

/// Passes control back. It is also its sender's vote: that part can now commit whatever happens.
#[derive(Debug)]
pub(crate) struct Replies<'a> {
    pub id: AttemptId,
    pub thread: Thread,
    pub number: u32,
    pub replies: SmallVec<[Ended<'a>; 1]>,
}

/// The root's decision. It is sent to all parts at one logical time, by which a recovery knows its place even if the root's batch is lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub id: AttemptId,
    pub dropped: Dropped,
    /// Whether it may be one leg of a longer trade, and so counts towards the [imbalance](crate::Imbalance).
    pub is_leg: bool,
    /// Whether a part holds amounts at a branch. Otherwise only the reads of actors on its parts' kernels need to know of it.
    pub is_at_branch: bool,
    /// The root's batch time, which is when the transaction has happened.
    pub decided: Time,
}

/// The amounts that a party lacks, and for which a transaction stands in its lines.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Need {
    pub party: ActorId,
    pub changes: Vec<(String, i64)>,
}

/// What a transaction does in a party's lines.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Move {
    /// It waits until this deadline, which format 7 does not name.
    Join(Option<Time>),
    /// This deadline has come, and the transaction has yet to hear how it stood then.
    End(Time),
    /// It has ended at this time.
    Leave(Time),
    /// It is about to wait for a recall, which may last beyond this deadline.
    Announce(Time),
    /// It has its funds here, but waits elsewhere, perhaps beyond this deadline.
    Watch(Time),
}

/// What a root learns when a change must wait, apart from what that lacks.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Surroundings {
    /// One of its parties on each kernel that has any.
    pub parties: Vec<(KernelId, ActorId)>,
    /// The changes that came before it, as in [`Thread::funded`].
    pub funded: Vec<(Need, Time)>,
    /// As in [`Thread::repeated`].
    pub repeated: Vec<u32>,
    /// Its number among the changes with a deadline.
    pub number: u32,
}

/// What a transaction waits behind when it can only let go: a vat that takes no messages, or code that its kernel lacks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Obstacle {
    pub vat: VatId,
    /// The caller, the callee, and the module that the call was written for.
    pub code: Option<(ActorId, ActorId, ModuleTag)>,
}

/// What holds a transaction up that only the kernel which has met it can see the end of.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Barrier {
    /// This vat's kernel does not answer it.
    Silence(VatId),
    /// The messages in a lane that were sent before this time.
    Messages(Lane, LogicalTime),
    /// The rights that a home in this vat has recalled, for the wait with this number.
    Rights(VatId, u64),
}

/// Looks for [a circle](crate::crank::txn::circles) among the roots that block lanes and wait for others.
///
/// It may begin outside the circle. So it moves its mark along whenever its steps have doubled, as in Brent's algorithm.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Search {
    /// The last root that it has passed waits for the messages in this lane that were sent before that time.
    pub lane: Lane,
    pub until: LogicalTime,
    /// It has come round if it meets this one again.
    pub mark: AttemptId,
    /// Of those from the mark on, with the time of its message.
    pub oldest: (LogicalTime, AttemptId),
    pub steps: u32,
}

/// Why an attempt cannot go on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Setback {
    /// An older transaction needs one of its locks.
    Wounded,
    /// A rerun has not done what the first run did.
    Diverged,
    /// A branch must give its rights back, or the home may have refused what the transaction itself has at a branch.
    AtBranch,
    /// One of a join's calls has had to call further.
    NotALeaf,
    /// A message that is ahead of a call may have been sent before the transaction began, although its time is later.
    YoungerAhead(Lane),
    Stuck(Obstacle, Option<Box<Deadline>>),
    /// Several wait for a lock of this vat already.
    Crowded(VatId),
    /// It is to be decided at this vat's kernel.
    Moves(VatId),
    /// What format 7 has for `Short`.
    ShortAsInFormat7(Vec<Need>, Box<Deadline>),
    /// It has passed a transfer's deadline.
    Late(Box<Deadline>),
    /// It has passed a limit or was cancelled, and fails whole.
    Failed(Failure),
    /// It has agreed to a cancel, and is woken if that is called off.
    StandsStill(Option<Box<Deadline>>),
    /// This kernel has met a barrier.
    Behind(KernelId, Barrier, Option<Box<Deadline>>),
    /// It is on trial, and would have to wait at this vat, which is full.
    Overloaded(VatId),
    /// A part has passed a limit, perhaps only because its root had read a stale value.
    PartFailed(Failure),
    /// It was [a check](crate::txn::extensions), and has asked for this deadline, unless it has not come to that wait.
    Checked(Option<Time>),
    /// It destroys actors that other kernels may have [events](crate::crank::txn::events) for, and needs stamps that cover this one.
    Destroys(Box<EventStamp>),
    /// It rests on a refusal that [needed a lock](crate::crank::txn::refusal_order).
    UnlockedRefusal(Locking),
    /// It writes what it has read under this lock before a call, and an older transaction has read that too.
    Rewrites(Names),
    /// It waits for funds or, if the deadline lacks nothing, only until the party knows of that deadline.
    Short(Vec<Need>, Box<Deadline>, Box<Surroundings>),
}

impl Setback {
    /// The same in today's words, if format 7 has reported it.
    pub fn renewed(self) -> Self {
        match self {
            Self::ShortAsInFormat7(needs, deadline) => Self::Short(needs, deadline, Box::default()),
            other => other,
        }
    }

    /// Whether its root then waits to be woken, which may take long.
    pub fn puts_to_sleep(&self) -> bool {
        matches!(self, Self::Stuck(..) | Self::Behind(..) | Self::Short(..) | Self::StandsStill(_))
    }

    /// The deadline that its root is to keep.
    pub fn deadline(&self) -> Option<&Deadline> {
        match self {
            Self::Short(_, deadline, _) | Self::Late(deadline) => Some(deadline),
            Self::Stuck(_, it) | Self::Behind(.., it) | Self::StandsStill(it) => it.as_deref(),
            _ => None,
        }
    }

    /// Whether a root that a request has moved to leaves this to the request's own kernel.
    pub fn is_for_first_root(&self) -> bool {
        use Setback::{Behind, Failed, Late, Short, Stuck};
        matches!(self, Stuck(..) | Behind(..) | Short(..) | Late(_) | Failed(_))
    }
}

/// `Calls`, `Replies` and the first group here wait for a turn. The others are *prompt*: they are delivered
/// in the batch that takes them in, in the order of their stream.
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the largest is the usual one, and none is kept")]
pub(crate) enum TxnMessage<'a> {
    /// To its own kernel: what it has waited for may have gone.
    Retry(TxnId),
    /// To a home's own kernel: the rights have come for the wait with this number.
    Rights(u64),
    /// To the root: funds have come, or the obstacle has gone.
    Wake(TxnId),
    /// To a vat that is in the way. It is answered with a `Wake` once it gets its turn.
    Probe(TxnId, Obstacle),
    /// To a crowded vat: be the root for this request.
    Adopt(Box<(Terms, Message)>),
    /// Follows that: fail the request of this record, unless it has ended.
    FailMoved(AttemptId, Failure),

    /// Drop the part, and pass this on to the kernels that it has called, or that have called it.
    Abort(AttemptId),
    /// To the root, which ignores it once it has decided.
    Report(AttemptId, Setback),
    /// To the root: somebody waits for the sender's part. If that attempt has ended, the answer is `Abort`.
    Awaited(AttemptId),
    /// To the root: an older transaction waits for the sender's part, which itself waits for nobody.
    Pressed(AttemptId),
    /// To the root: the sender's part waits for another transaction.
    Blocked(AttemptId),
    /// What format 7 has for `ChangePlaces`.
    JoinLines(TxnId, Time, Need),
    LeaveLines(TxnId, Time, Need),
    /// To its own kernel: it is time to see whether it must let go, or its deadline has come.
    Check(TxnId),
    /// From a root to the kernel that has met a barrier. It is answered with a `Wake` once that has gone.
    Watch(TxnId, Barrier),
    /// To a party: take or give up these places in its lines, which are as old as that time.
    ChangePlaces(TxnId, Time, Need, Move),
    /// To a party, from itself: go on with the line of this asset.
    ResumeLine(ActorId, String),
    /// To the kernel of a lane: see what the root that blocks it waits for.
    Search(Box<Search>),

    // These have [layouts of their own](wire). They must stay last, or serde would number the others in two ways.
    #[serde(skip)]
    Calls(Calls<'a>),
    #[serde(skip)]
    Replies(Replies<'a>),
    /// From the root to each part: apply what it has saved. It cannot be refused.
    #[serde(skip)]
    Commit(Commit),
}

impl TxnMessage<'_> {
    pub fn is_prompt(&self) -> bool {
        use TxnMessage::{Adopt, Calls, FailMoved, Probe, Replies, Retry, Rights, Wake};
        !matches!(
            self,
            Calls(_)
                | Replies(_)
                | Retry(_)
                | Rights(_)
                | Wake(_)
                | Probe(..)
                | Adopt(_)
                | FailMoved(..)
        )
    }
}

/// As a trace shows it.
impl fmt::Display for TxnMessage<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Calls(Calls { terms, calls, .. }) => {
                write!(out, "attempt {} calls", terms.id.attempt + 1)?;
                for Call { envelope: Envelope { to, method, .. }, .. } in calls.iter().take(1) {
                    write!(out, " {}/{}.{method}", to.actor_type, to.id)?;
                }
                if calls.len() > 1 { write!(out, " and {} more", calls.len() - 1) } else { Ok(()) }
            }
            Self::Replies(it) => write!(out, "attempt {} has its reply", it.id.attempt + 1),
            Self::Retry(_) | Self::Rights(_) | Self::Wake(_) => out.write_str("go on"),
            Self::Probe(..) => out.write_str("say when this vat takes messages again"),
            Self::Adopt(_) => out.write_str("decide this request here"),
            Self::FailMoved(_, failure) => write!(out, "fail it: {}", failure.message),
            Self::Commit(it) if it.dropped.0.is_empty() => out.write_str("commit"),
            Self::Commit(it) => write!(out, "roll back {}, and commit any others", it.dropped),
            Self::Abort(id) => write!(out, "abort attempt {}", id.attempt + 1),
            Self::Report(id, why) => write!(out, "attempt {} ends: {why}", id.attempt + 1),
            Self::Awaited(_) => out.write_str("another waits for this one"),
            Self::Pressed(_) => out.write_str("an older one waits for this one"),
            Self::Blocked(_) => out.write_str("this one waits for another"),
            Self::JoinLines(.., need)
            | Self::ChangePlaces(.., need, Move::Join(_) | Move::Announce(_)) => {
                write!(out, "wait for funds at {}", need.party)
            }
            Self::ChangePlaces(.., need, Move::Watch(_)) => {
                write!(out, "note a deadline at {}", need.party)
            }
            Self::ResumeLine(party, _) => write!(out, "go on with a line at {party}"),
            Self::LeaveLines(.., need) | Self::ChangePlaces(.., need, _) => {
                write!(out, "wait no longer at {}", need.party)
            }
            Self::Watch(..) => out.write_str("say when the way is clear"),
            Self::Search(_) => out.write_str("look for a circle of waits"),
            Self::Check(_) => out.write_str("check for silence and deadlines"),
        }
    }
}

impl fmt::Display for Setback {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::UnlockedRefusal(_) => "it rests on a refusal that funds may have overtaken",
            Self::Wounded => "an older transaction needs its lock",
            Self::Diverged => "what it had read has changed",
            Self::AtBranch => "it must use the home of a split actor",
            Self::NotALeaf => "its calls must be made in turn",
            Self::YoungerAhead(_) => "a message is ahead of its call",
            Self::Stuck(..) => "a callee is paused or down",
            Self::Behind(_, Barrier::Silence(_), _) => "a kernel that it needs is down",
            Self::Behind(_, Barrier::Messages(..), _) => "older messages are ahead of its call",
            Self::Behind(_, Barrier::Rights(..), _) => "a branch has not returned its rights",
            Self::Overloaded(_) => "too many wait for an actor that it needs",
            Self::Crowded(_) => "several wait for a lock that it needs",
            Self::Moves(_) => "it moves to the kernel of a crowded actor",
            Self::Short(..) | Self::ShortAsInFormat7(..) => "it waits for funds",
            Self::Late(_) => "its deadline has passed",
            Self::Failed(failure) | Self::PartFailed(failure) => &failure.message,
            Self::StandsStill(_) => "it may be cancelled",
            Self::Checked(_) => "it has checked whether its deadline was extended",
            Self::Destroys(_) => "it destroys the recipient of one of its events",
            Self::Rewrites(_) => "it writes what an older transaction has read too",
        })
    }
}

#[test]
fn dropped_calls_are_kept_as_few_ranges() {
    let mut dropped = Dropped::default();
    for (first, end) in [(1, 2), (4, 4), (5, 6), (6, 7), (9, 10), (8, 11)] {
        dropped.add(first, end);
    }
    assert_eq!(dropped.0, [(1, 2), (5, 7), (8, 11)]);
    assert_eq!(Vec::from_iter((0..12).filter(|it| dropped.contains(*it))), [1, 5, 6, 8, 9, 10]);
}
