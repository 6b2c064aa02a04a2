//! A leader that gets nowhere: why it takes no input, and when it steps down.
//!
//! Heartbeats are small, so they can arrive while batches do not. Without this such a leader would lead for ever.

use std::time::Duration;

use crank_kernel::BatchIndex;

use super::Replica;
use super::leader::quorum::Follower;
use crate::context::Context;
use crate::message::Obstacle;
use crate::{Instant, Remark};

/// Measures for how long a leader has waited with nothing moving.
#[derive(Default)]
pub struct Standstill {
    /// How much the followers had saved, and the leader had run.
    reached: (u64, BatchIndex),
    since: Option<Instant>,
}

impl Standstill {
    fn measure(&mut self, reached: (u64, BatchIndex), now: Instant) -> Duration {
        if std::mem::replace(&mut self.reached, reached) != reached {
            self.since = None;
        }
        now - *self.since.get_or_insert(now)
    }
}

impl Replica {
    /// Why this leader can take no new operation, if it cannot.
    pub(super) fn obstacle(&self, cx: &Context, writes: bool) -> Option<Obstacle> {
        let lead = self.role.lead()?;
        let with_us =
            |test: fn(&Follower) -> bool| self.members.is_quorum(|it| lead.has(cx, it, test));
        // The map takes little room, and no room can be freed until it names the shared store.
        let needs_room = writes && !cx.config.placement.is_control(self.id);
        if !self.executor.has_kernel() || !with_us(|follower| !follower.said.halted) {
            Some(Obstacle::NotRunning)
        } else if self.why_unconfirmed().is_some() {
            Some(Obstacle::Unconfirmed)
        } else if cx.since(lead.progressed) > cx.config.timing.blocked_after() {
            let is_saved = self.consensus.committed() > self.gate.released();
            Some(match is_saved {
                true if lead.lag.holds_after(self.gate.released()) => Obstacle::StandbysBehind,
                true => Obstacle::NotAgreed,
                false => Obstacle::NotSaved,
            })
        } else if self.clock.kept(cx.now).is_none() && writes {
            Some(Obstacle::NoTime)
        } else if needs_room && (cx.disk_full || !with_us(|follower| !follower.said.disk_full)) {
            Some(Obstacle::DisksFull)
        } else if writes && self.is_group_stopping(cx) && !self.owes_checkpoint(cx) {
            Some(Obstacle::Stopping)
        } else {
            None
        }
    }

    /// Steps down if nothing has moved for long, and another leader might do better. None would where
    /// the replicas disagree on a hash, or all take long over a batch.
    pub(super) fn step_down_if_stuck(&mut self, cx: &mut Context) {
        let Some(lead) = self.role.lead_mut() else { return };
        let (me, ran) = (cx.config.me, self.gate.ran());
        let is_unsaved = self.consensus.committed() < self.consensus.last().index;
        let is_ahead = |node| node != me && lead.quorum.follower(node).said.hashes.last() > ran;
        let why = if is_unsaved {
            "its followers answer, but do not save its batches"
        } else if self.members.is_quorum(is_ahead) {
            "its kernel does not run the batches that its followers have run"
        } else {
            lead.standstill = Standstill::default();
            return;
        };
        let reached = (self.consensus.saved_by_followers(), ran);
        if lead.standstill.measure(reached, cx.now.steady) > cx.config.timing.stuck_after() {
            cx.remark(self.id, Remark::Stuck(why));
            self.reluctance.begin(cx);
            self.resign(cx);
            // Otherwise its longer log would win it the next election, with the same batches to send.
            self.consensus.disown_uncommitted();
        }
    }
}
