//! Decides whether the witnesses heard so far are enough, and what follows from their testimony.
//!
//! Whatever a replica once helped a majority to decide, some other member of that majority must be
//! heard who still remembers it. There are two ways to be sure of that:
//!
//! - Hear from so many members that have **joined** that every majority holds one of them: both of
//!   two, or three of four. Each remembers, in its log or in its floor.
//! - Hear from **every** member, joined or not. Each majority holds a good disk, so long as only a
//!   minority are bad. This is how a whole group restarts, and how a new one forms.

use crank_kernel::BatchIndex;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Position};

/// What a replica's disk says of itself. This is all that the protocol saves.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Disk {
    /// It bears no mark: it is new or was wiped, and has not caught up since.
    #[default]
    Blank,
    /// It is known to have lost something, and has not caught up since. This mark must be saved no
    /// later than the damage is cleared away.
    Damaged,
    /// Nothing is known against it. It may still be an old copy.
    Whole,
}

/// Where a replica stands, counting what it has not saved yet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Log {
    /// Its current term.
    pub term: u64,
    /// Its last entry, or else its checkpoint. In a new group, the default.
    pub last: Position,
    /// The last entry that it knows to be committed.
    pub committed: Position,
    /// Its newest checkpoint, which may have outlived its log. `None` while that is being loaded.
    pub checkpoint: Option<BatchIndex>,
}

/// What a witness says of itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony {
    /// Its log. `committed` includes hearsay, and so may lie beyond `last`.
    pub log: Log,
    /// Its disk.
    pub disk: Disk,
    /// Its floor, if it has joined.
    pub floor: Option<Position>,
}

/// Evidence that more than a minority of a group's disks have gone bad.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Loss {
    /// The disks that are blank or damaged could have committed a batch by themselves.
    #[error(
        "the disks of {} are blank or damaged, so committed batches after {} may be lost",
        name_nodes(.nodes), .survives.index
    )]
    Disks {
        /// Whose they are.
        nodes: Vec<NodeId>,
        /// The end of the furthest log that is left.
        survives: Position,
    },
    /// A batch that was known to be committed is in no member's log.
    #[error("batch {} was committed, but the furthest log ends at {}", .committed.index, .survives.index)]
    Batches {
        /// The last that is known to have been committed.
        committed: Position,
        /// The end of the furthest log that is left.
        survives: Position,
    },
}

impl Loss {
    /// The end of the furthest log that is left.
    pub fn survives(&self) -> Position {
        let (Self::Disks { survives, .. } | Self::Batches { survives, .. }) = self;
        *survives
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Wait,
    /// The group is new. Each member marks its disk, and none joins until all have. From then on
    /// a blank disk is a lost one, never one that was slow to start.
    Found,
    Join {
        term: u64,
        floor: Position,
    },
    /// A checkpoint lies beyond every log, so each log starts again here.
    Resume {
        term: u64,
        start: Position,
    },
    Shut(Loss),
}

/// Each witness's testimony, the replica's own last.
type Heard = [(NodeId, Testimony)];

/// The verdict that keeps every promise.
pub(super) fn on_evidence(heard: &Heard, members: usize) -> Verdict {
    let majority = members / 2 + 1;
    if heard.len() == members {
        return of_all(heard, majority);
    }
    let (_, peers) = heard.split_last().expect("a replica hears itself");
    let joined = peers.iter().filter(|(_, witness)| witness.floor.is_some()).count();
    if joined + majority <= members {
        return Verdict::Wait;
    }
    let floor = furthest(heard, |witness| witness.log.last.max(witness.floor.unwrap_or_default()));
    Verdict::Join { term: highest_term(heard), floor }
}

/// The verdict once an operator has written off whatever these witnesses do not hold.
pub(super) fn on_trust(heard: &Heard, members: usize) -> Verdict {
    let checkpoints = heard.iter().map(|(_, witness)| witness.log.checkpoint);
    let Some(checkpoints) = checkpoints.collect::<Option<Vec<_>>>() else {
        return on_evidence(heard, members);
    };
    let index = checkpoints.into_iter().max().unwrap_or_default();
    let last = furthest(heard, |witness| witness.log.last);
    if index > last.index {
        // The batch's own term went with the logs. No log reaches it, so the last that is left will do:
        // every member picks the same, and it is of the era that is ending.
        let start = Position { term: last.term.max(1), index };
        return Verdict::Resume { term: highest_term(heard) + 1, start };
    }
    by_logs(heard)
}

fn by_logs(heard: &Heard) -> Verdict {
    Verdict::Join { term: highest_term(heard), floor: furthest(heard, |witness| witness.log.last) }
}

/// With every log in view floors are beside the point: what no log holds was not committed.
fn of_all(heard: &Heard, majority: usize) -> Verdict {
    let survives = furthest(heard, |witness| witness.log.last);
    let committed = furthest(heard, |witness| witness.log.committed);
    let lost = heard.iter().filter(|(_, witness)| witness.disk != Disk::Whole);
    let mut nodes: Vec<NodeId> = lost.map(|&(node, _)| node).collect();
    nodes.sort();
    let damaged = heard.iter().filter(|(_, witness)| witness.disk == Disk::Damaged).count();
    let is_new = survives == Position::default() && damaged < majority;

    if committed > survives {
        Verdict::Shut(Loss::Batches { committed, survives })
    } else if is_new && !nodes.is_empty() {
        Verdict::Found
    } else if nodes.len() >= majority {
        Verdict::Shut(Loss::Disks { nodes, survives })
    } else {
        by_logs(heard)
    }
}

fn highest_term(heard: &Heard) -> u64 {
    let terms = heard.iter().map(|(_, witness)| witness.log.term.max(witness.log.last.term));
    terms.max().unwrap_or_default()
}

pub(super) fn furthest(heard: &Heard, position: impl Fn(&Testimony) -> Position) -> Position {
    heard.iter().map(|(_, witness)| position(witness)).max().unwrap_or_default()
}

/// "node 2" or "nodes 2, 3".
pub(super) fn name_nodes(nodes: &[NodeId]) -> String {
    let numbers: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
    format!("{} {}", if nodes.len() == 1 { "node" } else { "nodes" }, numbers.join(", "))
}
