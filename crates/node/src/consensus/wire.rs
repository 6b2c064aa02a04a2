//! Raft's messages in our own types.
//!
//! raft-rs speaks protobuf, but its parser must never see bytes from the network, and its one struct
//! with sixteen fields can say many things that make it panic. These variants say only what we use.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex};
use raft::eraftpb::{self, ConfState, MessageType, Snapshot};
use serde::{Deserialize, Serialize};

use crate::id::BOUND;
use crate::{Entry, Members, NodeId, Position};

/// About what an entry costs to send beyond its batch, so that empty ones count towards size limits.
pub const ENTRY_OVERHEAD_BYTES: u64 = 32;

/// One Raft message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub term: u64,
    pub verb: Verb,
    /// With a `SkipTo`, or an `Append` from the very start: who the members are there.
    pub members: Option<Arc<Members>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    Append {
        after: Position,
        entries: Vec<Entry>,
        commit: u64,
    },
    Appended {
        through: u64,
    },
    Rejected {
        after: u64,
        hint: Position,
    },
    /// The entries that the follower needs next were cut: it must go on from here.
    SkipTo(Position),
    /// `round` numbers the reads that wait for a majority to answer this heartbeat.
    Heartbeat {
        commit: u64,
        round: Option<u64>,
    },
    Alive {
        round: Option<u64>,
    },
    AskVote {
        ballot: Ballot,
        last: Position,
    },
    Vote {
        trial: bool,
        granted: bool,
    },
    /// The leader hands over: campaign at once.
    TakeOver,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// A pre-vote, which changes nobody's term.
    Trial,
    Real,
    /// After a `TakeOver`. Voters answer even though they hear from a leader.
    Invited,
}

impl RaftMessage {
    pub fn from_raft(mut message: eraftpb::Message) -> Self {
        let position = |index| Position { term: message.log_term, index: BatchIndex(index) };
        let (at, hint) = (position(message.index), position(message.reject_hint));
        let round = decode_round(&message.context);
        let granted = !message.reject;
        let verb = match message.msg_type {
            MessageType::MsgAppend => Verb::Append {
                after: at,
                entries: message.take_entries().into_iter().map(from_raft_entry).collect(),
                commit: message.commit,
            },
            MessageType::MsgAppendResponse if granted => Verb::Appended { through: message.index },
            MessageType::MsgAppendResponse => Verb::Rejected { after: message.index, hint },
            MessageType::MsgSnapshot => Verb::SkipTo(snapshot_position(message.get_snapshot())),
            MessageType::MsgHeartbeat => Verb::Heartbeat { commit: message.commit, round },
            MessageType::MsgHeartbeatResponse => Verb::Alive { round },
            MessageType::MsgRequestPreVote => Verb::AskVote { ballot: Ballot::Trial, last: at },
            MessageType::MsgRequestVote if message.context.is_empty() => {
                Verb::AskVote { ballot: Ballot::Real, last: at }
            }
            MessageType::MsgRequestVote => Verb::AskVote { ballot: Ballot::Invited, last: at },
            MessageType::MsgRequestPreVoteResponse => Verb::Vote { trial: true, granted },
            MessageType::MsgRequestVoteResponse => Verb::Vote { trial: false, granted },
            MessageType::MsgTimeoutNow => Verb::TakeOver,
            other => unreachable!("only a leader is asked to do what would send {other:?}"),
        };
        Self { term: message.term, verb, members: None }
    }

    pub fn into_raft(self, from: NodeId, to: NodeId) -> eraftpb::Message {
        let mut message = eraftpb::Message { from: from.0, term: self.term, ..Default::default() };
        message.msg_type = match self.verb {
            Verb::Append { after, entries, commit } => {
                (message.log_term, message.index) = (after.term, after.index.0);
                message.entries = entries.into_iter().map(to_raft_entry).collect();
                message.commit = commit;
                MessageType::MsgAppend
            }
            Verb::Appended { through } => {
                message.index = through;
                MessageType::MsgAppendResponse
            }
            Verb::Rejected { after, hint } => {
                (message.reject, message.index) = (true, after);
                (message.log_term, message.reject_hint) = (hint.term, hint.index.0);
                MessageType::MsgAppendResponse
            }
            Verb::SkipTo(base) => {
                message.set_snapshot(snapshot(base, to));
                MessageType::MsgSnapshot
            }
            Verb::Heartbeat { commit, round } => {
                (message.commit, message.context) = (commit, encode_round(round).into());
                MessageType::MsgHeartbeat
            }
            Verb::Alive { round } => {
                message.context = encode_round(round).into();
                MessageType::MsgHeartbeatResponse
            }
            Verb::AskVote { ballot, last } => {
                (message.log_term, message.index) = (last.term, last.index.0);
                if ballot == Ballot::Invited {
                    message.context = raft::CAMPAIGN_TRANSFER.into();
                }
                match ballot {
                    Ballot::Trial => MessageType::MsgRequestPreVote,
                    Ballot::Real | Ballot::Invited => MessageType::MsgRequestVote,
                }
            }
            Verb::Vote { trial, granted } => {
                message.reject = !granted;
                match trial {
                    true => MessageType::MsgRequestPreVoteResponse,
                    false => MessageType::MsgRequestVoteResponse,
                }
            }
            Verb::TakeOver => MessageType::MsgTimeoutNow,
        };
        message
    }

    /// The entries that it carries.
    pub fn entries(&self) -> &[Entry] {
        if let Verb::Append { entries, .. } = &self.verb { entries } else { &[] }
    }

    /// Whether both acknowledge entries, and this one makes the other needless.
    pub fn acknowledges_more_than(&self, other: &Self) -> bool {
        let both = (&self.verb, &other.verb);
        matches!(both, (Verb::Appended { through: more }, Verb::Appended { through }) if more >= through)
            && self.term == other.term
    }

    /// Whether only a leader says this.
    pub fn is_from_leader(&self) -> bool {
        matches!(self.verb, Verb::Append { .. } | Verb::SkipTo(_) | Verb::Heartbeat { .. })
    }

    /// Whether a correct peer could have said this to a replica in `term` whose log ends at `last`.
    /// raft-rs panics on much that fails this test.
    pub fn is_plausible(&self, term: u64, last: BatchIndex) -> bool {
        let sound = |at: &Position| at.term <= self.term && at.is_plausible();
        let within = |index: u64| index <= last.0 || self.term != term;
        (1..BOUND).contains(&self.term)
            && self.members.as_ref().is_none_or(|members| members.is_sound())
            && match &self.verb {
                Verb::Append { after, entries, .. } => {
                    let mut previous = *after;
                    sound(after)
                        && entries.iter().all(|Entry { position, batch }| {
                            let follows = position.index == previous.index.next()
                                && position.term >= previous.term;
                            previous = *position;
                            follows && sound(position) && Batch::is_intact(batch)
                        })
                }
                Verb::Appended { through } => within(*through),
                Verb::Rejected { after, hint } => within(*after) && within(hint.index.0),
                Verb::SkipTo(base) => sound(base) && base.term > 0 && self.members.is_some(),
                Verb::Heartbeat { commit, .. } => *commit <= last.0 || self.term < term,
                Verb::AskVote { last, .. } => sound(last),
                Verb::Alive { .. } | Verb::Vote { .. } | Verb::TakeOver => true,
            }
    }
}

pub fn to_raft_entry(Entry { position, batch }: Entry) -> eraftpb::Entry {
    eraftpb::Entry {
        term: position.term,
        index: position.index.0,
        data: batch,
        ..Default::default()
    }
}

pub fn from_raft_entry(entry: eraftpb::Entry) -> Entry {
    let position = Position { term: entry.term, index: BatchIndex(entry.index) };
    Entry { position, batch: entry.data }
}

/// What raft-rs takes the members to be, for the moment until it is handed the real ones.
pub fn alone(me: NodeId) -> ConfState {
    ConfState::from(([me.0], []))
}

pub fn snapshot(base: Position, receiver: NodeId) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (base.term, base.index.0);
    metadata.set_conf_state(alone(receiver));
    snapshot
}

pub fn snapshot_position(snapshot: &Snapshot) -> Position {
    let metadata = snapshot.get_metadata();
    Position { term: metadata.term, index: BatchIndex(metadata.index) }
}

pub fn encode_round(round: Option<u64>) -> Vec<u8> {
    round.map_or_else(Vec::new, |round| round.to_le_bytes().to_vec())
}

pub fn decode_round(context: &[u8]) -> Option<u64> {
    context.try_into().ok().map(u64::from_le_bytes)
}
