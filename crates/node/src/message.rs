//! What nodes say to each other.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{BatchIndex, FORMAT, Hash, KernelId, Packet, Time};
use serde::{Deserialize, Serialize};

use crate::archive::Checkpoint;
use crate::consensus::{RaftMessage, Verb};
use crate::date::Date;
use crate::replica::Carriage;
use crate::speed::Speed;
use crate::way::Detour;
use crate::{Build, Entry, Freshness, Members, NodeId, Operation, Position, Reply, rejoin};

/// The version of everything that passes between nodes. Nodes of different versions refuse each other.
///
/// Raise the first term with any change to a message. The second is there because messages carry stored data.
pub const PROTOCOL: u16 = 1 + FORMAT as u16;

/// One message about one kernel. Drivers encode and carry it without looking inside.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) kernel: KernelId,
    pub(crate) body: Body,
    pub(crate) detour: Option<Box<Detour>>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Between confirmed replicas. It counts only if `stamp` is the receiver's too.
    Group { stamp: rejoin::Stamp, reading: Reading, speech: Speech },
    /// Between replicas, about who has restarted and what its disk must hold. A member adds the build
    /// that it has voted with.
    Rejoin(Box<rejoin::Hello>, Option<Voter>),
    /// Between the replicas' archives.
    Archive(Bytes),

    /// To one who spoke to a node as a member: it has no replica, and needs a hello to start one.
    Absent,
    /// To the leader, from a replica that it does not speak to.
    AmINeeded { boot: u64 },
    /// The answer, if it is not.
    Dismissal(Dismissal),

    /// From any node to a replica. The members that it knows of are from batch `since`. With `pass_on`, a
    /// follower passes the question to its leader, whose answer then shows a way round a cut link.
    WhoLeads { since: BatchIndex, pass_on: bool, asked_ms: u64 },
    /// The answer, which only the leader gives. It names the question by the asker's steady clock.
    Leading { term: u64, asked_ms: u64 },
    /// And from any replica, even one that has left, which knows of later members. They are as of `committed`.
    Referral { members: Arc<Members>, committed: Position },
    /// To one who took this replica for the leader of the given term, which is over.
    NotLeading { term: u64 },

    /// From a door to a replica.
    Forward(Forward),
    /// And back. `leading` is the term in which the replica leads, if it does, and `time` is that leader's.
    Return { slip: Slip, response: Response, leading: Option<u64>, time: Option<Time> },

    /// From the leader of another kernel in `term`, to the supposed leader of this one in `receiver_term`.
    Stream { term: u64, receiver_term: u64, packet: Packet, carriage: Carriage },

    /// To one who has asked who leads, from a replica that has known no leader with a majority for so long.
    Leaderless { for_ms: u64 },

    /// From a door whose calls go unanswered, to the leader in `term`: which of them does it hold?
    Inquiry { slip: Slip, term: u64 },

    /// From the leader of another kernel, by a way through carriers that has lost something. The answer goes back by the same.
    WayTrial { from: KernelId, is_answer: bool },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Speech {
    Raft(RaftMessage),
    // Boxed, since every packet and reply is moved about in a message that has room for the largest of these.
    StatusReport(Box<StatusReport>),
    ReleaseNotice(Box<ReleaseNotice>),
    /// The leader of this term has stopped leading, so nobody need wait for a timeout.
    Resigned {
        term: u64,
    },
    /// Nothing but the reading that comes with it, to one whose own was far behind.
    LookAtTheTime,
    /// To the leader of this term, whose heartbeats wait behind a message that takes long to arrive.
    StillListening {
        term: u64,
    },
    /// The speaker's copy of this entry is damaged.
    WantEntry(Position),
    /// The answer, from a peer whose copy is intact.
    Entry(Entry),
    /// The answer from a peer that has never helped to commit it.
    NoEntry(Position),
}

/// What a replica's clocks say.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub wall: Time,
    /// The group's time as it last knew it, carried forward by its steady clock.
    pub kept: Option<Time>,
    /// Its steady clock, and the receiver's in the last message that it had from there.
    pub steady_ms: u64,
    pub echo_ms: Option<u64>,
}

/// The chain hashes of consecutive batches, as one replica computed them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hashes {
    /// The batch before the first.
    pub after: BatchIndex,
    pub hashes: Vec<Hash>,
}

/// What a follower tells its leader: what it computed, and what it holds.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StatusReport {
    /// The term whose leader it is meant for. Another's log may hold other batches.
    pub term: u64,
    /// Its latest hashes, of batches that it knows to be in that leader's log.
    pub hashes: Hashes,
    /// The build that has computed them, and what they count for.
    pub build: Build,
    pub vote: Vote,
    /// It is about to stop, and wants a checkpoint of this batch or a later one.
    pub stops_after: Option<BatchIndex>,
    /// The last batch that has passed its gate.
    pub released: BatchIndex,
    /// Its kept checkpoint.
    pub kept: Option<Checkpoint>,
    /// The checkpoints that it has sealed since.
    pub sealed: Vec<Checkpoint>,
    /// How far its history is whole.
    pub history: BatchIndex,
    /// How far it is whole apart from gaps that every peer has too.
    pub held: BatchIndex,
    pub halted: bool,
    pub disk_full: bool,
    pub memory: crank_kernel::Memory,
    /// It could lead at once.
    pub fit: bool,
    /// Its node is still opening its connections to the rest of the cluster.
    pub is_cold: bool,
    pub speed: Option<Speed>,
    /// It has lately given up leading for being too slow, stuck or hemmed in.
    pub reluctant: bool,
    /// A read waits at its gate, so it wants the notice now and not with the next heartbeat.
    pub eager: bool,
    /// The other members that it has heard lately. Followers do not speak to each other while all is well.
    pub hears: Vec<NodeId>,
}

impl StatusReport {
    /// Whether it may take on a leader's work, by carrying or by leading. A cold one would begin that with dozens of
    /// handshakes, which is no worse only if the leader is cold too.
    pub fn may_take_work(&self, is_leader_cold: bool) -> bool {
        self.fit && (!self.is_cold || is_leader_cold)
    }
}

/// Whether a replica's hashes count towards a majority.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vote {
    #[default]
    Withheld,
    /// Only where a replica that runs this build has computed the same.
    IfSameAs(Build),
    Counts,
}

/// The build that a replica has voted with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voter {
    pub build: Build,
    /// It has voted on no later batch.
    pub through: BatchIndex,
    /// The furthest batch that it knows to be released. Earlier builds may have voted up to there.
    pub released: Option<Outcome>,
}

/// The chain hash after one entry. It covers every earlier result too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub entry: Position,
    pub hash: Hash,
}

/// What a leader tells a follower: what a majority agrees on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleaseNotice {
    /// Between the leader and its furthest follower.
    pub round_trip_ms: u8,
    /// The term in which it leads, unless it is only a caretaker.
    pub leading: Option<u64>,
    /// Agreed hashes for batches that the follower has run and not released.
    pub hashes: Hashes,
    /// The last batch that has passed the leader's gate.
    pub released: BatchIndex,
    /// The last that is committed. Raft tells a follower only of those that it holds.
    pub committed: Position,
    /// The agreed root of a checkpoint that the follower has sealed.
    pub checkpoint: Option<Checkpoint>,
    /// A majority's history holds every batch up to here that is not lost, and the leader a checkpoint no older.
    pub archived: BatchIndex,
    /// With a roll call: the group's time, if the leader knows it.
    pub time: Option<Time>,
    /// Why the leader can take no operation, if it cannot.
    pub blocked: Option<Obstacle>,
    /// The leader has had no report from this follower for long.
    pub is_unheard: bool,
    /// The follower is demoted, or its promotion is not yet committed. Its own log may not show that yet.
    pub is_demoted: bool,
    /// The last [revocation](crate::revocations) that every door must know of.
    pub revocation: u64,
    /// The gate does not wait for this follower, so it may run its batches later.
    pub is_standby: bool,
    /// Its turn to stand for election, if those on standby are sent their entries late and would lose.
    pub turn: Option<u8>,
    /// Should it carry for the leader: the least time between its packets, in microseconds.
    pub carrier_gap_us: u16,
    /// The leader wants a report, even one with no news.
    pub roll_call: bool,
}

/// Why a leader refuses operations.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("no majority of its replicas is running")]
    NotRunning,
    #[error("no majority of its replicas has saved its last batch")]
    NotSaved,
    #[error("no majority of its replicas has agreed on its last batch")]
    NotAgreed,
    #[error(
        "the clocks of its replicas disagree, and none remembers the time; set the wrong clock \
         right, or start another of its replicas"
    )]
    NoTime,
    #[error("its disks are full; free some room on them")]
    DisksFull,
    #[error("too many of its replicas are stopping")]
    Stopping,
    #[error("its last results came from another build, and are not confirmed yet")]
    Unconfirmed,
    #[error(
        "its standbys are too far behind; bring their site back, or run `crank sites lost` for it"
    )]
    StandbysBehind,
}

/// A leader's word that a replica is no member, and holds nothing that the members lack.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dismissal {
    /// The asker's. A later one may have lost the log that would show this to be out of date.
    pub boot: u64,
    /// That was so at this committed entry. A log that goes further may have been taken on again.
    pub as_of: Position,
    /// A committed entry that is no later than the members' checkpoints.
    pub start: Position,
    /// The members from there on.
    pub members: Arc<Members>,
}

/// One try at an operation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Forward {
    pub slip: Slip,
    /// The term in which the door believes that the receiver leads. Nothing for a read that any
    /// replica may answer.
    pub term: Option<u64>,
    /// A call or command without a date is not taken, and only asks the leader for the time.
    pub date: Option<Date>,
    /// The last [revocation](crate::revocations) that the door knew of when it admitted the operation.
    pub revocation: u64,
    /// How long the door waits for this try.
    pub wait: Duration,
    pub operation: Arc<Operation>,
}

/// Names one try at an operation, among all that its node will ever send.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slip {
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    /// The shard whose door sent it.
    pub shard: usize,
    /// The same for every try at the operation.
    pub operation: u64,
    /// Higher for every forward that the door sends.
    pub number: u64,
}

/// What became of one try.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Response {
    Reply(Reply),
    /// The receiver's term is over, and it certainly did not take this try.
    NotTaken,
    /// The receiver's term is over, and it cannot say what became of this try.
    LostTrack,
    /// This try was not taken, since it has no date, or one too far from the kernel's time, which is this.
    TooOld(Time),
    /// The answer to an inquiry: the numbers of the door's earlier tries that will yet be answered, in order.
    Holds(Vec<u64>),
    /// For a combined read: an answer as of the batch behind which its fence stands. That may not have passed the gate, so
    /// the read shows it to nobody until it has proof.
    Fenced {
        at: Position,
        answer: crank_kernel::Answer,
        rest: Rest,
    },
    /// For a combined read: its fence stands behind this batch. The kernel is busy, and the answer follows.
    Standing(Position),
    /// For a combined read: the kernel has stood still for too long, and raises no fence.
    Resting(Rest),
}

/// For how many milliseconds a kernel asks combined reads not to stop it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rest(u16);

impl From<Duration> for Rest {
    fn from(time: Duration) -> Self {
        Self(time.as_millis().try_into().unwrap_or(u16::MAX))
    }
}

impl From<Rest> for Duration {
    fn from(Rest(ms): Rest) -> Self {
        Self::from_millis(ms.into())
    }
}

impl Message {
    /// Whether it is for a leader's next batch, so that nothing is lost if it is handled only at the next beat.
    pub fn is_input(&self) -> bool {
        use Freshness::{Fenced, Lift};
        match &self.body {
            _ if self.is_in_transit() => false,
            Body::Forward(Forward { operation, .. }) => {
                !matches!(**operation, Operation::Read(_, Fenced { .. } | Lift { .. }))
            }
            body => matches!(body, Body::Stream { .. }),
        }
    }

    /// Whether it is a packet from one kernel to another.
    pub fn is_stream(&self) -> bool {
        matches!(self.body, Body::Stream { .. })
    }

    /// Whether it goes through a leader's followers, to save that leader packets.
    pub fn is_carried(&self) -> bool {
        self.detour.as_ref().is_some_and(|it| it.way.is_carried())
    }

    /// The node that wrote it, if it comes through others.
    pub fn relayed_from(&self) -> Option<NodeId> {
        self.detour.as_ref().filter(|it| it.has_arrived).map(|it| it.from)
    }

    /// Whether it may be taken from a peer, by a node that shuts some others out.
    ///
    /// A relay may have missed a removal. So each node on a detour sees to it that the one before it is named, and
    /// takes nothing that names one whom it would not hear directly.
    pub fn is_admissible(&self, peer: NodeId, is_shut_out: impl Fn(NodeId) -> bool) -> bool {
        self.detour.as_deref().is_none_or(|detour| {
            detour.senders().any(|it| it == peer) && !detour.senders().any(is_shut_out)
        })
    }

    /// Whether its receiver is only to pass it on.
    pub(crate) fn is_in_transit(&self) -> bool {
        self.detour.as_ref().is_some_and(|it| !it.has_arrived)
    }

    /// Whether it tells a door what became of an operation for this kernel.
    pub fn is_reply_of(&self, kernel: KernelId) -> bool {
        self.kernel == kernel && matches!(self.body, Body::Return { .. })
    }

    /// Whether it is from one replica of this kernel to another, and so may change what that holds.
    pub fn is_within_group_of(&self, kernel: KernelId) -> bool {
        self.kernel == kernel && !self.body.may_detour()
    }

    /// The kernel, and the batch from which its members date, if this refers a node to them.
    pub fn referral(&self) -> Option<(KernelId, BatchIndex)> {
        let Body::Referral { members, .. } = &self.body else { return None };
        Some((self.kernel, members.since))
    }

    /// Whether it belongs on the connection for bulk transfer, where it delays nothing urgent.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Archive(_))
    }
}

impl Body {
    /// Whether it may go through a relay. What replicas of one group say to each other may not.
    pub fn may_detour(&self) -> bool {
        use Body::*;
        matches!(self, WhoLeads { .. } | Leading { .. } | Referral { .. } | NotLeading { .. })
            || matches!(self, Forward(_) | Return { .. } | Stream { .. } | Leaderless { .. })
            || matches!(self, Inquiry { .. } | WayTrial { .. })
    }
}

impl Hashes {
    pub fn last(&self) -> BatchIndex {
        BatchIndex(self.after.0.saturating_add(self.hashes.len() as u64))
    }

    pub fn iter(&self) -> impl Iterator<Item = (BatchIndex, Hash)> {
        let indexes = (self.after.0..self.last().0).map(|before| BatchIndex(before + 1));
        indexes.zip(self.hashes.iter().copied())
    }

    /// Drops the hashes after this batch.
    pub fn truncate(&mut self, last: BatchIndex) {
        self.hashes.truncate(last.0.saturating_sub(self.after.0).try_into().unwrap_or(usize::MAX));
    }

    pub fn get(&self, batch: BatchIndex) -> Option<Hash> {
        let offset = batch.0.checked_sub(self.after.0)?.checked_sub(1)?;
        self.hashes.get(usize::try_from(offset).ok()?).copied()
    }
}

/// One line, for traces.
impl fmt::Display for Message {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "k{} ", self.kernel)?;
        if let Some(Detour { from, way, to, .. }) = self.detour.as_deref() {
            write!(out, "(n{from} to n{to}, {way:?}) ")?;
        }
        match &self.body {
            Body::Group { speech: Speech::Raft(RaftMessage { term, verb, .. }), .. } => {
                match verb {
                    Verb::Append { after, entries, commit } => {
                        let (after, count) = (after.index, entries.len());
                        write!(out, "t{term} Append {count} after {after}, commit {commit}")
                    }
                    other => write!(out, "t{term} {other:?}"),
                }
            }
            Body::Group { speech: Speech::StatusReport(said), .. } => {
                write!(out, "StatusReport ran {}, released {}", said.hashes.last(), said.released)
            }
            Body::Group { speech: Speech::ReleaseNotice(said), .. } => {
                write!(out, "ReleaseNotice for {}, released {}", said.hashes.last(), said.released)
            }
            Body::Group { speech: Speech::Entry(entry), .. } => {
                write!(out, "Entry {}", entry.position.index)
            }
            Body::Group { speech, .. } => write!(out, "{speech:?}"),
            Body::Archive(bytes) => write!(out, "Archive, {} bytes", bytes.len()),
            Body::Forward(Forward { slip, term, .. }) => {
                write!(out, "Forward {}#{} for term {term:?}", slip.operation, slip.number)
            }
            Body::Stream {
                packet: Packet { from, ack, first, count, probe, resend, .. }, ..
            } => {
                write!(out, "Stream from k{from}: {count} at {first}, ack {ack}")?;
                write!(out, "{}", [", probe", ""][usize::from(!probe)])?;
                write!(out, "{}", [", resend", ""][usize::from(!resend)])
            }
            other => write!(out, "{other:?}"),
        }
    }
}
