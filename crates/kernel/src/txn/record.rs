//! All that one kernel knows of one open transaction.

use crank_abi::{Caller, Envelope, Failure, VatId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::api::name_set::Names;
use crate::api::rules::WAITS_BEFORE_LOCKING;
use crate::api::slots::Slots;
use crate::checkpoint::stored::Stored;
use crate::collections::format_7;
use crate::collections::prefetch::prefetch;
use crate::messages::message::{Body, Handle, Lane, Message, Waiter};
use crate::messages::refusals::Locking;
use crate::messages::txn::{Deadline, LogicalTime, Need, Terms, TxnId, TxnMessage};
use crate::txn::extensions::Extensions;
use crate::txn::holds::Holds;
use crate::txn::locks::{Age, Claimant, Lock, Mode};
use crate::txn::prepared::Prepared;
use crate::txn::tape::Tape;
use crate::{ActorId, BatchIndex, DeliveryId, EventStamp, Fault, KernelId, KeyDigest, Time};

pub(crate) type Kernels = SmallVec<[KernelId; 2]>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub terms: Terms,
    /// Nothing for any other part.
    pub root: Option<Root>,
    pub wait: Wait,
    /// When to see whether it must let go, or its deadline has come.
    pub check_at: Option<Time>,
    /// The crank that has left it so.
    pub last_crank: Option<DeliveryId>,
    /// A root takes none until a rerun has differed, or it has had to wait repeatedly.
    pub takes_locks: bool,
    /// How many of its attempts have let go of a kernel that was silent.
    #[serde(deserialize_with = "format_7::added")]
    pub silences: u8,
    /// Whether it [goes on where it has stopped](crate::crank::txn::long).
    #[serde(deserialize_with = "format_7::added")]
    pub is_long: bool,
    /// At the root: which refusals [take their locks](crate::crank::txn::refusal_order).
    #[serde(deserialize_with = "format_7::added")]
    pub locking: Locking,

    // The rest is of the present attempt.
    pub tape: Tape,
    /// One that was first shared and then exclusive is here twice.
    pub locks: Vec<(Lock, Mode)>,
    pub holds: Holds,
    /// A root commits by running, and has any only while it is long.
    pub prepared: Prepared,
    /// The kernels that must hear of an abort from here.
    pub peers: Kernels,
    /// The reasons for which it has flushed other roots, the lanes whose locks it has waited for, and what it knows of refusals.
    pub flushed: Vec<Lock>,
    /// The earliest deadline of its transfers that is known here.
    pub deadline: Option<Box<Deadline>>,
    pub told_root: Told,
    /// At the root.
    pub strife: Strife,
    /// Whether it has replied to a call.
    pub has_served: bool,
    /// At the own kernel of a request that has moved.
    pub answer: Option<Answer>,
    /// When it has last taken a lock.
    #[serde(deserialize_with = "format_7::added")]
    pub locked_at: Time,
    /// Whether it has taken a lock or a hold since its pass began.
    #[serde(deserialize_with = "format_7::added")]
    pub has_grown: bool,
}

/// What a request is answered with if its transaction commits.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub result: Stored,
    pub has_rolled_back: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Root {
    /// What began it. Each run is a delivery of this.
    pub message: Message,
    pub handle: Option<Handle>,
    /// For a client's request: whether its key is spent.
    pub is_admitted: bool,
    /// Whether the messages behind it wait.
    pub blocks_lane: bool,
    /// For how many locks it has waited in turn, since it last made a call.
    pub waits: u8,
    /// Where a part has met a crowd. Its own calls may not show that vat.
    pub crowded: Option<VatId>,
    /// What it is to fail with.
    pub doom: Option<Box<Failure>>,
    /// The parties in whose lines it has places.
    pub needs: Vec<Need>,
    /// Those that have yet to end. One of format 7 lasts as long as its transaction.
    #[serde(deserialize_with = "format_7::added")]
    pub claims: Vec<Claim>,
    /// If its last attempt has let go behind messages: their lane, and the time before which they were sent.
    #[serde(deserialize_with = "format_7::added")]
    pub behind: Option<Box<(Lane, LogicalTime)>>,
    /// Nothing until an attempt has ended.
    #[serde(deserialize_with = "format_7::added")]
    pub extensions: Option<Box<Extensions>>,
    /// The first stamp of each attempt, if its [events](crate::crank::txn::events) need any.
    #[serde(deserialize_with = "format_7::added")]
    pub stamp: Option<Box<EventStamp>>,
    /// The locks that its attempts take to write even when they read.
    #[serde(deserialize_with = "format_7::added")]
    pub rewrites: Names,
    /// Its last wait for funds, with one party on each kernel that has any.
    #[serde(deserialize_with = "format_7::added")]
    pub parties: Option<(u64, Vec<(KernelId, ActorId)>)>,
}

/// What a root claims at one party.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub need: Need,
    pub until: Time,
    /// The name of its wait, and that one's number among the changes with a deadline.
    pub wait: u32,
    pub number: u32,
}

/// How a root makes one lane wait for another.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    /// The lane of its own message, and when that was sent.
    pub blocked: Lane,
    pub sent: LogicalTime,
    /// It waits for the messages in this lane that were sent before that time.
    pub awaited: Lane,
    pub until: LogicalTime,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) enum Wait {
    /// Control is elsewhere, and these kernels owe replies to the calls with this number.
    Replies { number: u32, missing: Kernels },
    /// It has answered every call.
    Decision,
    /// For a lock on an actor of this vat. It keeps its claim until it has run again.
    Lock { lock: Lock, mode: Mode, vat: VatId, is_woken: bool },
    /// For the older messages in the lane of a call.
    Messages(Lane),
    /// For the decisions that these roots had made by this batch, since they may cover a change that it would refuse.
    /// It does not wait twice for the same reason.
    Flush { batch: BatchIndex, kernels: Kernels, reason: Lock, vat: VatId },
    /// For rights that a home has recalled.
    Rights { ticket: u64, vat: VatId },
    /// At a root that holds nothing: for funds, or for a callee that is paused or down.
    Wake,
    /// At a root that holds nothing: for the end of the transaction that this vat's kernel now runs for its request.
    Moved(VatId),
    /// It is in the queue.
    #[default]
    Turn,
    /// At a root: until the time that its handlers were told has come.
    Time(Time),
    /// For all messages in a lane, of which the oldest was sent at this time.
    Lane(Lane, LogicalTime),
    /// For the open debits of an asset, without which a change would have so much to spare.
    Debits { lock: Lock, vat: VatId, slack: u64, until: Time },
}

/// What a root has heard of its attempt's waits. An older transaction waits for a younger one, unless that is itself waiting:
/// only then can the two be in a circle.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Strife {
    /// Whether an older transaction waits for one of its locks.
    pub is_pressed: bool,
    /// The kernels on which its parts may be waiting.
    pub blocked: Kernels,
}

/// What a part has said to its root because of those that wait for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Told {
    #[default]
    Nothing,
    /// It will ask at its next check whether its attempt is still open.
    Due,
    Awaited,
    Wounded,
}

impl Record {
    /// Makes it blank, but keeps its room.
    pub fn clear(&mut self) {
        self.end_attempt();
        self.locks.clear();
        self.holds.clear();
        (self.terms, self.root, self.wait, self.silences, self.is_long) = Default::default();
        self.locking = Locking::default();
        (self.check_at, self.last_crank, self.takes_locks) = (None, None, false);
    }

    /// Whether it has too much room to be used again.
    pub fn is_stretched(&self) -> bool {
        self.locks.capacity().max(self.tape.capacity()).max(self.flushed.capacity()) > 64
    }

    /// Forgets the present attempt, apart from its locks and holds.
    pub fn end_attempt(&mut self) {
        let Self {
            terms: _,
            root: _,
            wait: _,
            check_at: _,
            last_crank: _,
            takes_locks: _,
            silences: _,
            is_long: _,
            locking: _,
            locks: _,
            holds: _,
            tape,
            prepared,
            peers,
            flushed,
            deadline,
            told_root,
            strife,
            has_served,
            answer,
            locked_at,
            has_grown,
        } = self;
        tape.clear();
        *prepared = Prepared::default();
        peers.clear();
        flushed.clear();
        strife.blocked.clear();
        (*deadline, *told_root, strife.is_pressed, *has_served, *answer) = Default::default();
        (*locked_at, *has_grown) = Default::default();
    }

    /// Forgets what holds only for the pass that has ended.
    pub fn end_pass(&mut self) {
        self.tape.clear();
        self.flushed.clear();
        self.has_grown = false;
    }

    /// Fetches what it keeps on the heap.
    pub fn prefetch_lists(&self) {
        self.root.iter().for_each(|root| root.message.letter.prefetch());
        self.tape.prefetch();
        self.holds.prefetch();
        prefetch(&self.locks[..]);
        prefetch(&self.prepared.writes[..]);
    }

    pub fn id(&self) -> TxnId {
        self.terms.id.txn
    }

    pub fn age(&self) -> Age {
        Age { began: self.terms.began, txn: self.id() }
    }

    /// A root goes by the handler that has begun it, and any other part by the first that was called there.
    /// It has none if a workflow is listed in its place: with a crank that waits, or with the funds that it waits for.
    pub fn listed_handler(&self) -> Result<Option<(Caller<'_>, Envelope<'_>)>, Fault> {
        let first = self.root.as_ref().map(|it| &it.message).or(self.tape.first_arrival());
        Ok(match first.map(Message::open).transpose()?.map(|it| it.body) {
            Some(Body::Start(start)) if start.is_escrows() && self.awaited_funds().is_some() => {
                None
            }
            Some(Body::Start(start)) => Some((start.caller, start.envelope)),
            Some(Body::Txn(_, bytes))
                if let Some(TxnMessage::Calls(it)) = TxnMessage::read(bytes) =>
            {
                it.calls.first().map(|call| (call.caller, call.envelope))
            }
            _ => None,
        })
    }

    /// If it stands in line: at which party, for which asset, and until when.
    pub fn awaited_funds(&self) -> Option<(&ActorId, &str, Time)> {
        let Deadline { party, lacks, at, .. } = self.deadline.as_deref()?;
        matches!(self.wait, Wait::Wake).then_some((party, lacks.as_deref()?, *at))
    }

    /// When it is to run again, even if nothing else has happened. It has dealt with the deadlines up to `since`.
    pub fn wakes_at(&self, since: Time) -> Option<Time> {
        match self.wait {
            Wait::Time(at) | Wait::Debits { until: at, .. } => Some(at),
            // It then gives up the claims of a wait that has ended.
            Wait::Wake => {
                self.root.as_ref()?.claims.iter().map(|it| it.until).filter(|it| *it > since).min()
            }
            _ => None,
        }
    }

    /// The lane whose messages it waits for, as far as those are older than that age.
    pub fn awaited_lane(&self) -> Option<(Lane, Age)> {
        match self.wait {
            Wait::Messages(lane) => Some((lane, self.age())),
            Wait::Lane(lane, _) => Some((lane, Age { began: LogicalTime(u64::MAX), ..self.age() })),
            _ => None,
        }
    }

    /// Whether anybody could be waiting for it: for a lock, an amount or its lane.
    pub fn holds_up_others(&self) -> bool {
        self.holds_any() || self.root.as_ref().is_some_and(|root| root.blocks_lane)
    }

    /// It has one if it blocks a lane, and only other messages can end its wait.
    #[inline]
    pub fn link(&self) -> Option<Link> {
        let root = self.root.as_ref().filter(|it| it.blocks_lane)?;
        let (awaited, until) = match self.wait {
            Wait::Messages(lane) => (lane, self.terms.began),
            Wait::Wake => **root.behind.as_ref()?,
            _ => return None,
        };
        Some(Link { blocked: root.message.lane, sent: root.message.sent(), awaited, until })
    }

    /// Whether its next run would show that something which it has read has changed. A long one does not look again, and undos that
    /// have left with a reply are not on the tape.
    pub fn can_run_anew(&self) -> bool {
        !(self.is_long || self.terms.keeps_undos && self.has_served)
    }

    /// Whether it waits for a lock that it will keep.
    pub fn waits_to_keep(&self) -> bool {
        self.takes_locks && matches!(self.wait, Wait::Lock { .. })
    }

    pub fn claimant(&self) -> (Claimant, Age) {
        (if self.takes_locks { Claimant::Keeps } else { Claimant::Passes }, self.age())
    }

    /// The workflow's call that it is to answer.
    pub fn caller(&self) -> Option<Handle> {
        self.root.as_ref()?.handle.filter(|it| !matches!(it.waiter, Waiter::Client(_)))
    }

    /// The key of the client's request that it is to answer.
    pub fn key(&self) -> Option<KeyDigest> {
        if let Waiter::Client(key) = self.root.as_ref()?.handle?.waiter { Some(key) } else { None }
    }

    /// Whether its attempt may have locks or holds, here or on another kernel.
    pub fn holds_any(&self) -> bool {
        self.tape.len() > 0 || !self.locks.is_empty() || !self.holds.is_empty()
    }

    /// For a part: its root's kernel, and the kernel that has first called it. An abort comes by way of that.
    pub fn upstream(&self, slots: Slots) -> Option<[KernelId; 2]> {
        let caller = self.tape.first_arrival().filter(|_| self.root.is_none())?.lane.from;
        Some([slots.owner(self.id().vat), caller.kernel(slots)?])
    }

    /// The kernels on whose answering it depends.
    pub fn awaited_kernels(&self, slots: Slots) -> impl Iterator<Item = KernelId> {
        self.wait.kernels().iter().copied().chain(self.upstream(slots).into_iter().flatten())
    }

    /// Its deadline, unless that is a last try's and the parties are being asked. They are late only if they are paused or down.
    pub fn running_deadline(&self) -> Option<&Deadline> {
        let is_only_slow = matches!(
            self.wait,
            Wait::Replies { .. } | Wait::Lock { .. } | Wait::Flush { .. } | Wait::Turn
        );
        self.deadline.as_deref().filter(|it| !(is_only_slow && it.last_try_ends.is_some()))
    }

    /// Precedes a root's next wait. One that waits for lock after lock begins to keep them, or that could go on for ever.
    pub fn count_wait(&mut self, wait: &Wait) {
        let Some(root) = &mut self.root else { return };
        root.waits = match (&self.wait, wait) {
            // Its claim has let only older ones pass.
            (Wait::Lock { lock: last, .. }, Wait::Lock { lock, .. }) if last == lock => root.waits,
            (_, Wait::Lock { .. }) => root.waits.saturating_add(1),
            (_, Wait::Replies { .. }) => 0,
            _ => root.waits,
        };
        self.takes_locks |= root.waits >= WAITS_BEFORE_LOCKING;
    }

    pub fn add_peer(&mut self, kernel: KernelId) {
        if !self.peers.contains(&kernel) {
            self.peers.push(kernel);
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        let message = self.root.as_ref().map_or(0, |root| root.message.letter.len());
        let small = size_of::<Self>() + message + 64 * self.locks.len() + 128 * self.holds.len();
        small as u64 + self.tape.bytes() + self.prepared.bytes()
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.root.iter().try_for_each(|root| root.message.letter.check())?;
        self.answer.iter().try_for_each(|answer| answer.result.check())?;
        self.tape.check().and_then(|()| self.prepared.check())
    }
}

impl Root {
    /// One that nobody waits for, and that has not waited yet.
    pub fn new(message: Message) -> Self {
        let (handle, blocks_lane, waits, crowded, doom, needs) = Default::default();
        let (is_admitted, claims) = (true, Vec::new());
        Self {
            message,
            handle,
            is_admitted,
            blocks_lane,
            waits,
            crowded,
            doom,
            needs,
            claims,
            behind: None,
            extensions: None,
            stamp: None,
            rewrites: Names::default(),
            parties: None,
        }
    }

    /// Notes that it has places.
    pub fn add_claim(&mut self, claim: Claim) {
        self.claims.retain(|it| it.need != claim.need);
        self.add_places(claim.need.clone());
        self.claims.push(claim);
    }

    /// The same for places that claim nothing, and so last as long as it does.
    pub fn add_places(&mut self, need: Need) {
        if !self.needs.contains(&need) {
            self.needs.push(need);
        }
    }

    /// What is left of a deadline while a kernel is silent that no call waits for, such as the root of an older place.
    ///
    /// A last try is late only for its parties. Otherwise that kernel has yet to say whether one was short.
    pub fn deadline_behind(
        &self,
        silent: KernelId,
        deadline: Box<Deadline>,
    ) -> Option<Box<Deadline>> {
        match &self.parties {
            Some((wait, parties))
                if *wait as u32 == deadline.name() && deadline.last_try_ends.is_some() =>
            {
                let party = parties.iter().find(|it| it.0 == silent)?.1.clone();
                Some(Box::new(Deadline { party, ..*deadline }))
            }
            _ => Some(deadline),
        }
    }
}

impl Wait {
    /// Whether it may be waiting for another transaction, on this kernel.
    pub fn is_blocking(&self) -> bool {
        !matches!(self, Self::Replies { .. } | Self::Decision | Self::Time(_))
    }

    /// The kernels that owe it an answer.
    pub fn kernels(&self) -> &[KernelId] {
        match self {
            Self::Replies { missing: kernels, .. } | Self::Flush { kernels, .. } => kernels,
            _ => &[],
        }
    }

    /// The vat whose backlog it counts towards.
    pub fn vat(&self) -> Option<VatId> {
        match *self {
            Self::Lock { vat, .. }
            | Self::Flush { vat, .. }
            | Self::Rights { vat, .. }
            | Self::Debits { vat, .. } => Some(vat),
            Self::Messages(lane) | Self::Lane(lane, _) => Some(lane.to),
            Self::Replies { .. }
            | Self::Decision
            | Self::Wake
            | Self::Turn
            | Self::Moved(_)
            | Self::Time(_) => None,
        }
    }
}
