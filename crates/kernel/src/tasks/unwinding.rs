//! Which of a failed task's undos go out, and in what order: all of them, newest first, or none.
//!
//! They go one at a time, since any of them may wait and could then be overtaken. The first that fails ends the series, since
//! the older ones may rest on it. Neighbouring undos of amounts go out as [their sum](JointUndo). A join may hear of changes
//! out of order, so a sum that is refused takes in the next older undos of amounts, and has failed only when there are none.
//!
//! What the kernel has done for a crank that was never committed is no change of the task's, and is taken back in any case.

use std::collections::BTreeMap;

use crank_abi::{Envelope, Failure};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::encode;
use crate::messages::message::Verdict;
use crate::tasks::joint_undo::JointUndo;
use crate::tasks::undo::{Status, Undo, Undos};

const NONE_SENT: &str = "; its undos were not sent, since they would not take back all that it did";

/// How far a failed task has come with its undos, which it knows by their places in its list. Each list has the newest first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Unwinding {
    failure: Failure,
    under_way: Vec<u32>,
    /// Those that are still to be sent, but with the newest last.
    left: Vec<u32>,
    /// Those that are left to an operator.
    owed: Vec<u32>,
    /// An undo that stalled has partly happened, so it must not be made again. It has its own incident.
    has_stalled: bool,
}

impl Unwinding {
    /// Plans the undos of a task that has failed. A hold that it leaves open is a change with no undo.
    pub fn new(mut failure: Failure, undos: &Undos, has_holds: bool) -> Result<Self, Fault> {
        let sends_none = undos.is_marked() || has_holds;
        let (mut left, mut owed, mut releases) = (Vec::new(), Vec::new(), Vec::new());
        for place in oldest_first(undos)? {
            let undo = &undos.list()[place as usize];
            if undo.is_for_unheard_hold() {
                releases.push(place);
            } else if sends_none && (!undo.is_unheard() || undo.is_transfer()?) {
                owed.push(place);
            } else {
                left.push(place);
            }
        }
        // These go first, so that no failure keeps them back.
        left.append(&mut releases);
        owed.reverse();
        failure.message.extend((!owed.is_empty()).then_some(NONE_SENT));
        Ok(Self::midway(failure, Vec::new(), left, owed, false))
    }

    pub(super) fn midway(
        failure: Failure,
        under_way: Vec<u32>,
        left: Vec<u32>,
        owed: Vec<u32>,
        has_stalled: bool,
    ) -> Self {
        Self { failure, under_way, left, owed, has_stalled }
    }

    /// The call to make now, if any is left.
    pub fn next(&mut self, undos: &Undos) -> Result<Option<Undo>, Fault> {
        let undo_at = |place: &u32| &undos.list()[*place as usize];
        let Some(newest) = self.left.last().map(undo_at) else { return Ok(None) };
        let mut sum = JointUndo::default();
        for undo in self.left.iter().rev().map(undo_at) {
            if !sum.add(undo.envelope()?) {
                break;
            }
        }
        let (count, undo) = match &sum.finish() {
            Some((count, argument)) => {
                let envelope = Envelope { argument, ..newest.envelope()? };
                let message = Stored::new(encode(&mut Vec::new(), &envelope));
                (*count, Undo { message, ..*newest })
            }
            None => (1, newest.clone()),
        };
        self.under_way = self.left.drain(self.left.len() - count..).rev().collect();
        Ok(Some(undo))
    }

    /// How many undos that call makes.
    pub fn under_way(&self) -> usize {
        self.under_way.len()
    }

    /// Hears how that call has ended.
    pub fn hear(&mut self, verdict: &Verdict<'_>, undos: &Undos) -> Result<(), Fault> {
        let ended = std::mem::take(&mut self.under_way);
        let Some(why) = verdict.failure() else { return Ok(()) };
        if !verdict.has_stalled() && self.widen(&ended, undos)? {
            return Ok(());
        }
        self.failure.message += &format!("; then an undo call failed: {why}");
        self.has_stalled |= verdict.has_stalled();
        let unmade = ended.into_iter().filter(|_| !verdict.has_stalled());
        self.owed.splice(..0, unmade.chain(self.left.drain(..).rev()));
        Ok(())
    }

    /// Puts refused undos of amounts back, beside the next older ones. Says whether there are any.
    fn widen(&mut self, refused: &[u32], undos: &Undos) -> Result<bool, Fault> {
        let envelope = |place: &u32| undos.list()[*place as usize].envelope();
        let mut sum = JointUndo::default();
        for place in refused {
            if !sum.add(envelope(place)?) {
                return Ok(false);
            }
        }
        let mut older = 0..0;
        for (nth, place) in self.left.iter().enumerate().rev() {
            match sum.add(envelope(place)?) {
                true => older = nth..older.end.max(nth + 1),
                false if older.is_empty() => {}
                false => break,
            }
        }
        if older.is_empty() || refused.is_empty() || sum.finish().is_none() {
            return Ok(false);
        }
        let older = Vec::from_iter(self.left.drain(older));
        self.left.extend(older.into_iter().chain(refused.iter().rev().copied()));
        Ok(true)
    }

    pub fn has_more(&self) -> bool {
        !self.left.is_empty()
    }

    pub fn owed(&self) -> &[u32] {
        &self.owed
    }

    pub fn leaves_effects(&self) -> bool {
        self.has_stalled || !self.owed.is_empty()
    }

    /// The task's own, and what became of its undos.
    pub fn failure(&self) -> &Failure {
        &self.failure
    }
}

/// The places of the undos whose changes were made.
///
/// A task knows only in which order it *heard* of changes, and in a join an older one's reply may come last. But an app's undo
/// names the crank that registered it, so those of one actor are put in their true order.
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
