//! Decides whether the witnesses heard so far are enough, and what follows from their testimony.
//!
//! Whatever a replica once helped a majority to decide, some other member of that majority must be
//! heard who still remembers it. There are two ways to be sure of that:
//!
//! - Hear from so many members that have **joined** that every majority holds one of them: both of
//!   two, or three of four. Each remembers, in its log or in its floor.
//! - Hear from **every** member, joined or not. Each majority holds a good disk, so long as only a
//!   minority are bad. This is how a whole group restarts, and how a new one forms.
//!
//! The replica may also have forgotten who the members are. So those that it must hear are the ones named
//! by the **furthest log heard of**, whoever's that is, and in a joint group it must hear enough of both
//! halves. That suffices because no group can be left without a majority of its own voters: had the
//! group moved on, one of these witnesses would have shown a further log, which names others to hear.
//!
//! A demoted member is no voter, so the first way does without it. The second does not: voters that have not
//! joined may all be copies from during the demotion, and it alone may hold what came after.

use std::sync::Arc;

use crank_kernel::BatchIndex;
use serde::{Deserialize, Serialize};

use crate::{Members, NodeId, Position};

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Log {
    /// Its current term.
    pub term: u64,
    /// Its last entry, or else its checkpoint. In a new group, the default.
    pub last: Position,
    /// The last that its log names, committed or not. A blank disk knows none, unless it is to found.
    pub members: Arc<Members>,
    /// The last entry that it knows to be committed, which it may lack.
    pub committed: Position,
    /// Its newest checkpoint, which may have outlived its log. `None` while that is being loaded.
    pub checkpoint: Option<BatchIndex>,
}

/// Where some log ends, and who the members are by then.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// Its last entry.
    pub last: Position,
    /// The last members that it names.
    pub members: Arc<Members>,
}

/// What a witness says of itself. The default is that of a blank disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony {
    /// Its log. `committed` includes hearsay, and so may lie beyond `last`.
    pub log: Log,
    /// Its disk.
    pub disk: Disk,
    /// Its floor, if it has joined.
    pub floor: Option<Tip>,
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

impl Testimony {
    /// The end of its log.
    pub(super) fn tip(&self) -> Tip {
        Tip { last: self.log.last, members: Arc::clone(&self.log.members) }
    }

    /// The furthest that it answers for: its log, or its floor.
    pub fn reach(&self) -> Tip {
        self.floor.clone().filter(|floor| floor.last > self.log.last).unwrap_or_else(|| self.tip())
    }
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
        floor: Tip,
    },
    Shut(Loss),
}

pub(super) type Witness = (NodeId, Testimony);

/// Each witness's testimony, the replica's own last.
type Heard = [Witness];

/// The verdict that keeps every promise.
pub(super) fn on_evidence(heard: &Heard) -> Verdict {
    let members = furthest_tip(heard, Testimony::tip).members.with_all_seats();
    let are_all_heard = members.is_known() && members.halves().all(|half| hears_all(heard, half));
    match (are_all_heard.then(|| of_all(heard, &members)), floor_by_overlap(heard)) {
        // Each is safe, and the lower may spare it a wait for what only a demoted member holds.
        (Some(Verdict::Join { term, floor }), Some(lower)) if lower.last < floor.last => {
            Verdict::Join { term, floor: lower }
        }
        (Some(verdict), _) => verdict,
        (None, Some(floor)) => Verdict::Join { term: highest_term(heard), floor },
        (None, None) => Verdict::Wait,
    }
}

/// The furthest that the witnesses answer for, if each set of voters is heard in one of the two ways.
fn floor_by_overlap(heard: &Heard) -> Option<Tip> {
    let members = furthest_tip(heard, Testimony::reach).members;
    let (seated, mut witnesses) = (members.with_all_seats(), Vec::new());
    for (voters, seats) in members.halves().zip(seated.halves()) {
        if have_enough_joined(heard, voters) {
            witnesses.extend(voters);
        } else if hears_all(heard, seats) && lost(heard, seats).len() < majority(seats) {
            witnesses.extend(seats);
        } else {
            return None;
        }
    }
    members.is_known().then(|| furthest_tip(among(heard, &witnesses), Testimony::reach))
}

fn hears_all(heard: &Heard, half: &[NodeId]) -> bool {
    among(heard, half).count() == half.len()
}

/// Whether every majority of these voters holds a peer that has joined.
fn have_enough_joined(heard: &Heard, half: &[NodeId]) -> bool {
    let (_, peers) = heard.split_last().expect("a replica hears itself");
    let joined = among(peers, half).filter(|(_, witness)| witness.floor.is_some()).count();
    joined + majority(half) > half.len()
}

/// The verdict when no log that was heard names any members. Blank disks may be newcomers, whom the members
/// have yet to find. Damaged ones have run before.
pub(super) fn on_silence(heard: &Heard, wanted: &[NodeId]) -> Verdict {
    let damaged = among(heard, wanted).filter(|(_, witness)| witness.disk == Disk::Damaged);
    if !hears_all(heard, wanted) || damaged.count() < majority(wanted) {
        return Verdict::Wait;
    }
    Verdict::Shut(Loss::Disks { nodes: lost(heard, wanted), survives: Position::default() })
}

/// Only voters set a floor. What a learner alone holds was not committed, and it may never be back.
fn by_logs(heard: &Heard, members: &Members) -> Verdict {
    let floor = furthest_tip(voters(heard, members), Testimony::tip);
    Verdict::Join { term: highest_term(heard), floor }
}

/// With every log in view floors are beside the point: what no log holds was not committed.
fn of_all(heard: &Heard, members: &Members) -> Verdict {
    let survives = furthest_tip(voters(heard, members), Testimony::tip).last;
    let committed = furthest(heard, |witness| witness.log.committed);
    let founders = &members.voters;
    let damaged = among(heard, founders).filter(|(_, witness)| witness.disk == Disk::Damaged);
    let (_, own) = heard.last().expect("a replica hears itself");
    let may_found = own.log.members.is_known() && damaged.count() < majority(founders);
    let too_many = |half| Some(lost(heard, half)).filter(|nodes| nodes.len() >= majority(half));

    if committed > survives {
        Verdict::Shut(Loss::Batches { committed, survives })
    } else if survives == Position::default() && may_found && !lost(heard, founders).is_empty() {
        Verdict::Found
    } else if let Some(nodes) = members.halves().find_map(too_many) {
        Verdict::Shut(Loss::Disks { nodes, survives })
    } else {
        by_logs(heard, members)
    }
}

fn majority(half: &[NodeId]) -> usize {
    half.len() / 2 + 1
}

fn among<'a>(heard: &'a Heard, half: &[NodeId]) -> impl Iterator<Item = &'a Witness> {
    heard.iter().filter(|(node, _)| half.contains(node))
}

fn voters<'a>(heard: &'a Heard, members: &Members) -> impl Iterator<Item = &'a Witness> {
    heard.iter().filter(|&&(node, _)| members.is_voter(node))
}

/// Those whose disks are known to be bad.
fn lost(heard: &Heard, half: &[NodeId]) -> Vec<NodeId> {
    let is_bad = |node: &NodeId| among(heard, &[*node]).any(|(_, it)| it.disk != Disk::Whole);
    half.iter().copied().filter(is_bad).collect()
}

/// Of logs that are all empty, any that knows of members is the furthest.
pub(super) fn furthest_tip<'a>(
    heard: impl IntoIterator<Item = &'a Witness>,
    tip: impl Fn(&Testimony) -> Tip,
) -> Tip {
    let tips = heard.into_iter().map(|(_, witness)| tip(witness));
    tips.max_by_key(|tip| (tip.last, tip.members.is_known(), tip.members.epoch)).unwrap_or_default()
}

pub(super) fn highest_term(heard: &Heard) -> u64 {
    let terms = heard.iter().map(|(_, witness)| witness.log.term.max(witness.log.last.term));
    terms.max().unwrap_or_default()
}

pub(super) fn furthest(heard: &Heard, position: impl Fn(&Testimony) -> Position) -> Position {
    heard.iter().map(|(_, witness)| position(witness)).max().unwrap_or_default()
}

/// "node 2" or "nodes 2, 3".
pub(crate) fn name_nodes(nodes: &[NodeId]) -> String {
    let numbers: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
    format!("{} {}", if nodes.len() == 1 { "node" } else { "nodes" }, numbers.join(", "))
}
