//! The order of undos, for a task that has failed and for an operator's retry.
//!
//! They go out one at a time, newest first, since any of them may wait and could then be overtaken. But a task knows only
//! in which order it *heard* of the changes, and in a join an older one's reply may come last. Three things make up for that:
//!
//! - An app's undo names the crank that registered it, so those of one actor are put in their true order.
//! - Changes to amounts commute, unless there is too little. So an undo that an escrow refuses is tried again, if another
//!   has been made since. Each further pass follows a success, so there are no more passes than undos.
//! - Those that are still refused are then tried [together](JointUndo).
//!
//! Those that are [withheld](crate::tasks::mark) or in doubt get no turn, and are listed as if they had failed.

use std::collections::BTreeMap;
use std::mem;

use crank_abi::{Envelope, Failure};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::api::rules::FAILURE_BYTES_MAX;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::encode;
use crate::messages::message::Verdict;
use crate::tasks::joint_undo::JointUndo;
use crate::tasks::undo::{Status, Undo, Undos};

/// A task's failure tells of no more failed undos than this.
const REASONS_MAX: usize = 32;

const WITHHELD: &str =
    "; some undos are withheld, since a change that has no undo may have done their work already";
const IN_DOUBT: &str = "; an undo is withheld, since its step may have changed nothing: it has only reordered a record, or changed a value both before and after a kept change to it";

/// The undos that are still to be made, by whatever their owner knows them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct UndoQueue<T> {
    /// The rest of this pass. The last goes first.
    left: Vec<T>,
    refused: Vec<T>,
    /// Whether an undo has been made after one of those was refused.
    has_hope: bool,
}

impl<T: Copy> UndoQueue<T> {
    pub fn new(oldest_first: Vec<T>) -> Self {
        Self { left: oldest_first, refused: Vec::new(), has_hope: false }
    }

    /// The one whose turn it is.
    pub fn current(&self) -> Option<T> {
        self.left.last().copied()
    }

    /// Ends that turn.
    pub fn advance(&mut self, has_failed: bool, is_escrows: bool) {
        let ended = self.left.pop();
        self.refused.extend(ended.filter(|_| has_failed && is_escrows));
        self.has_hope |= !has_failed && !self.refused.is_empty();
        if self.left.is_empty() && mem::take(&mut self.has_hope) {
            // The next pass goes the other way, so two suffice for a chain that was heard of backwards.
            self.left = mem::take(&mut self.refused);
        }
    }
}

/// How far a failed task has come with its undos, which it knows by their places in its list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Unwinding {
    failure: Failure,
    queue: UndoQueue<u32>,
    /// Those that are withheld, and then those whose last try has failed, and left no effect.
    failed: Vec<u32>,
    withheld: usize,
    /// One that stalled has partly happened, so it must not be made again. It has its own incident.
    has_stalled: bool,
    reasons: Vec<(u32, String)>,
    /// Those that were sent together, once it has come to that.
    joint: Vec<u32>,
}

impl Unwinding {
    pub fn new(mut failure: Failure, undos: &mut Undos) -> Result<Self, Fault> {
        let (mut order, withheld) = (oldest_first(undos)?, undos.take_withheld()?);
        let mut failed = Vec::from_iter(order.extract_if(.., |it| withheld.contains(it)));
        failure.message.extend((!failed.is_empty()).then_some(WITHHELD));
        let is_in_doubt = |it: &mut u32| undos.list()[*it as usize].is_in_doubt();
        let in_doubt = Vec::from_iter(order.extract_if(.., is_in_doubt));
        failure.message.extend((!in_doubt.is_empty()).then_some(IN_DOUBT));
        failed.extend(in_doubt);
        failed.reverse();
        let (queue, reasons) = (UndoQueue::new(order), Vec::new());
        Ok(Self {
            failure,
            queue,
            withheld: failed.len(),
            failed,
            has_stalled: false,
            reasons,
            joint: Vec::new(),
        })
    }

    pub fn current(&self) -> Option<u32> {
        self.queue.current()
    }

    /// Hears how the current undo has ended.
    pub fn hear(&mut self, verdict: &Verdict<'_>, is_escrows: bool) {
        let Some(place) = self.current() else { return };
        let has_failed = matches!(verdict, Verdict::Failed(_));
        self.failed.retain(|it| *it != place);
        self.failed.extend(has_failed.then_some(place));
        self.has_stalled |= matches!(verdict, Verdict::Stalled(_));
        self.reasons.retain(|it| it.0 != place);
        if let Verdict::Failed(why) | Verdict::Stalled(why) = verdict
            && self.reasons.len() < REASONS_MAX
            && self.failure().message.len() <= FAILURE_BYTES_MAX
        {
            self.reasons.push((place, why.to_string()));
        }
        self.queue.advance(has_failed, is_escrows);
    }

    /// Follows the last turn. Gives one undo for all that escrows have refused, if there are several and it has not been tried.
    pub fn join_refused(&mut self, undos: &Undos) -> Result<Option<Undo>, Fault> {
        let (withheld, refused) = self.failed.split_at(self.withheld);
        let (mut sum, mut parts, mut others) =
            (JointUndo::default(), Vec::new(), withheld.to_vec());
        for &place in refused.iter().filter(|_| self.joint.is_empty()) {
            let is_part = sum.add(undos.list()[place as usize].envelope()?);
            if is_part { &mut parts } else { &mut others }.push(place);
        }
        let (&[first, _, ..], Some(argument)) = (&parts[..], &sum.into_argument()) else {
            return Ok(None);
        };
        (self.joint, self.failed) = (parts, others);
        let first = &undos.list()[first as usize];
        let envelope = Envelope { argument, ..first.envelope()? };
        let message = Stored::new(encode(&mut Vec::new(), &envelope));
        Ok(Some(Undo { message, lineage: first.lineage.repair(0), ..*first }))
    }

    /// Hears how that has ended.
    pub fn hear_of_joint(&mut self, verdict: &Verdict<'_>) {
        match verdict {
            Verdict::Returned { .. } => self.reasons.retain(|it| !self.joint.contains(&it.0)),
            Verdict::Stalled(_) => self.has_stalled = true,
            _ => self.failed.extend(&self.joint),
        }
    }

    pub fn failed(&self) -> &[u32] {
        &self.failed
    }

    pub fn leaves_effects(&self) -> bool {
        self.has_stalled || !self.failed.is_empty()
    }

    /// The task's own, and then those of its undos.
    pub fn failure(&self) -> Failure {
        let mut failure = self.failure.clone();
        for (_, why) in &self.reasons {
            failure.message += &format!("; then an undo call failed: {why}");
        }
        failure
    }
}

/// The places of the undos that are to be sent.
fn oldest_first(undos: &Undos) -> Result<Vec<u32>, Fault> {
    let (mut order, mut by_actor) = (Vec::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for (place, undo) in (0..).zip(undos.list()) {
        if matches!(undo.status, Status::AwaitsFetch(_)) || undos.is_list_only() {
            continue;
        }
        if let Some(crank) = undo.registered_in()? {
            let to = undo.envelope()?.to;
            let (turns, made) = by_actor.entry((crank.kernel, to.actor_type, to.id)).or_default();
            turns.push(order.len());
            made.push((crank.batch, crank.position, place));
        }
        order.push(place);
    }
    for (turns, mut made) in by_actor.into_values() {
        made.sort_unstable();
        turns.into_iter().zip(made).for_each(|(turn, (.., place))| order[turn] = place);
    }
    Ok(order)
}
