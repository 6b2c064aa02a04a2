//! Decides what follows from an operator's word that the replicas within reach hold all that is worth keeping.
//!
//! That word excuses lost batches, but not a second leader. So it counts only once it has reached a majority of the
//! voters, and the nodes out of reach cannot be a majority by themselves. Until then it changes nothing, and it soon lapses.
//!
//! A survivor that has missed a move may name voters that have since been removed from the cluster. Those can elect
//! nobody, so it adds a batch to its own log that seats the wanted nodes instead. All then weigh that log like any other.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::verdict::{Testimony, Tip, Verdict, Witness, furthest_tip, highest_term};
use crate::id::{era_of, first_term_of};
use crate::{Members, NodeId, Position, Wanted};

/// How many ticks the operator has to vouch for the other replicas too.
pub(super) const LAPSE_TICKS: u8 = 60;

/// An operator's word, at a replica that has yet to act on it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Vouch {
    wanted: Wanted,
    removed: BTreeSet<NodeId>,
    /// Those that the operator was shown, or that have answered with something to keep. The operator has not
    /// given them up, so they must still be there when the replica decides.
    sources: BTreeSet<NodeId>,
    ticks_left: u8,
}

pub(super) enum Trust {
    Given(Verdict),
    /// The replica's own log is the furthest, and must first name these members, in this term.
    Reseat(u64, Members),
    /// All is as it should be, but for a checkpoint that is still being loaded. That may take long.
    Loading,
    Withheld,
}

impl Vouch {
    pub fn new(mut wanted: Wanted, removed: BTreeSet<NodeId>, sources: BTreeSet<NodeId>) -> Self {
        wanted.leaving.retain(|node| !removed.contains(node));
        Self { wanted, removed, sources, ticks_left: LAPSE_TICKS }
    }

    /// Every node that may have a replica, by the placement.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.wanted.members.iter().chain(&self.wanted.leaving).copied()
    }

    pub fn sources(&self) -> impl Iterator<Item = NodeId> {
        self.sources.iter().copied()
    }

    pub fn tick(&mut self) {
        self.ticks_left = self.ticks_left.saturating_sub(1);
    }

    pub fn is_overdue(&self) -> bool {
        self.ticks_left == 0
    }

    /// Writes off whatever these witnesses do not hold. Learners and former members count here, since one
    /// may have the last copy of what the voters committed.
    pub fn weigh(&mut self, heard: &[Witness]) -> Trust {
        let sources = || heard.iter().filter(|witness| !is_hollow(witness));
        self.sources.extend(heard.iter().filter(|it| is_source(it)).map(|(node, _)| node));
        let is_heard = |node| heard.iter().any(|&(witness, _)| witness == node);
        let is_vouched = |node| heard.iter().any(|(id, it)| *id == node && it.vouched.is_some());

        let latest = furthest_tip(heard, Testimony::tip).members;
        let Tip { last, members } = furthest_tip(sources(), Testimony::tip);
        let presumed = if latest.is_known() { latest.seats() } else { self.wanted.members.clone() };
        let is_named = members.is_known() && last != Position::default();
        let is_orphaned = is_named && are_gone(&members, &self.removed);
        let members = match (is_named, is_orphaned) {
            (_, true) => Members::founders(&self.wanted.members).into(),
            (true, _) => members,
            _ => Members::founders(&presumed).into(),
        };
        let era = heard.iter().filter_map(|(_, it)| it.vouched).max().unwrap_or_default();
        let has_reopened =
            heard.iter().any(|(_, it)| it.vouched.is_none() && era_of(it.log.last.term) >= era);
        if has_reopened
            || !members.is_quorum(is_vouched)
            || (latest.is_known()
                && !latest.is_quorum(is_vouched)
                && !are_gone(&latest, &self.removed))
            || (is_orphaned && !self.holders().all(is_heard))
            || self.wanted.may_serve_without(is_heard)
            || !self.sources.iter().copied().all(is_heard)
        {
            return Trust::Withheld;
        }

        let kept =
            |(node, it): &Witness| Some((it.log.checkpoint?, members.contains(*node), *node));
        let Some(kept) = sources().map(kept).collect::<Option<Vec<_>>>() else {
            return Trust::Loading;
        };
        let term = highest_term(heard).max(first_term_of(era));
        Trust::Given(match kept.into_iter().max() {
            Some((index, _, keeper)) if index > last.index => {
                // The batch's own term went with the logs. No log reaches it, so the last that is left will do:
                // every member picks the same, and it is of the era that is ending.
                let last = Position { term: last.term.max(1), index };
                Verdict::Resume {
                    term: term + 1,
                    start: Tip { last, members: with(members, keeper) },
                }
            }
            _ if is_orphaned => return self.reseat(heard, last, (first_term_of(era), members)),
            _ => Verdict::Join { term, floor: Tip { last, members } },
        })
    }

    /// Nobody is elected in an era's first term, and of all the holders only one may write in it.
    fn reseat(
        &self,
        heard: &[Witness],
        last: Position,
        (term, members): (u64, Arc<Members>),
    ) -> Trust {
        let is_furthest = |node: &NodeId| {
            heard.iter().any(|it| it.0 == *node && it.1.log.last == last && !is_hollow(it))
        };
        let (me, own) = heard.last().expect("a replica hears itself");
        if self.holders().filter(is_furthest).min() != Some(*me) || highest_term(heard) >= term {
            return Trust::Withheld;
        }
        // With the old epoch, the first leader still takes the placement up, and so orders a checkpoint.
        let (since, epoch) = (last.index.next(), own.log.members.epoch);
        Trust::Reseat(term, Members { since, epoch, ..Arc::unwrap_or_clone(with(members, *me)) })
    }
}

/// Whether so many of these voters have been removed that the rest can never be a majority.
pub fn are_gone(members: &Members, removed: &BTreeSet<NodeId>) -> bool {
    members.is_known() && !members.is_quorum(|node| !removed.contains(&node))
}

/// Whether it has left the group or has yet to be named by its log, and has no state to go with that log.
fn is_hollow((node, Testimony { log, .. }): &Witness) -> bool {
    log.checkpoint.is_none() && log.members.is_known() && !log.members.contains(*node)
}

/// Whether it has something to keep.
pub fn is_source(witness @ (_, Testimony { log, .. }): &Witness) -> bool {
    let has_checkpoint = log.checkpoint.is_some_and(|it| it > BatchIndex(0));
    !is_hollow(witness) && (log.last != Position::default() || has_checkpoint)
}

/// Only members are asked for files. The group votes this one out again once it has them.
fn with(mut members: Arc<Members>, keeper: NodeId) -> Arc<Members> {
    if !members.contains(keeper) {
        let voters = &mut Arc::make_mut(&mut members).voters;
        voters.push(keeper);
        voters.sort();
    }
    members
}
