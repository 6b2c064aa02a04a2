//! What a replica does while another leads: says what it computed, and hears what was agreed.

use crank_kernel::BatchIndex;

use super::Replica;
use crate::NodeId;
use crate::context::Context;
use crate::message::{Speech, Testimony, Verdict};
use crate::routes::Leader;

/// The most hashes in one testimony: far more than a leader has batches in flight.
const TESTIMONY_HASHES: u64 = 64;

/// A follower that is further behind than this is catching up.
const KEEPING_UP: u64 = 64;

impl Replica {
    pub(super) fn hear_verdict(&mut self, cx: &mut Context, from: NodeId, verdict: Verdict) {
        if let Some(term) = verdict.leading {
            cx.routes.heard(self.id, Leader { node: from, term }, cx.now.steady);
        }
        if self.consensus.leader() == Some(from) {
            self.owes_testimony |= verdict.roll_call;
            self.archived = verdict.archived;
            self.leader_released = verdict.leading.map(|_| verdict.released);
            if let Some(time) = verdict.time {
                self.clock.follow(time, cx.now.steady);
            }
        }
        if !self.executor.has_kernel() {
            return;
        }
        // What a majority once agreed on stays true, so even a deposed leader is believed.
        let comparison = self.gate.compare(&verdict.hashes);
        self.gate.release(comparison.same_through.unwrap_or_default());
        if let Some(batch) = comparison.differs_at {
            self.outvoted(cx, batch);
        } else if let Some(agreed) = verdict.checkpoint {
            self.checkpoint_agreed(cx, agreed);
        }
    }

    pub(super) fn testify(&mut self, cx: &mut Context) {
        let Some(leader) = self.consensus.leader().filter(|&leader| leader != cx.config.me) else {
            return;
        };
        if !std::mem::take(&mut self.owes_testimony) {
            return;
        }
        let (ran, released) = (self.gate.ran(), self.gate.released());
        let after =
            released.0.min(ran.0.saturating_sub(1)).max(ran.0.saturating_sub(TESTIMONY_HASHES));
        let has_kernel = self.executor.has_kernel();
        let testimony = Testimony {
            hashes: match has_kernel {
                true => self.gate.hashes(BatchIndex(after), ran),
                false => Default::default(),
            },
            released,
            kept: self.keeper.kept(),
            sealed: self.keeper.sealed().to_vec(),
            history: self.keeper.history,
            halted: self.label.halt.is_some(),
            disk_full: cx.disk_full,
            fit: has_kernel && cx.is_fit() && self.rejoin.is_caught_up() && !self.is_behind(),
            eager: self.gate.answers_held() > 0,
        };
        self.say(cx, leader, Speech::Testimony(testimony));
    }

    /// Whether its kernel has much to run before it has run all that is committed.
    pub(super) fn is_behind(&self) -> bool {
        self.gate.ran().0 + KEEPING_UP < self.consensus.committed().0
    }

    pub(super) fn is_serving(&self) -> bool {
        let released = self.gate.released();
        let keeps_up = match &self.lead {
            Some(lead) => released >= lead.first,
            None => self.leader_released.is_some_and(|theirs| {
                released > BatchIndex(0) && released.0 + KEEPING_UP >= theirs.0
            }),
        };
        self.executor.has_kernel() && self.rejoin.is_caught_up() && keeps_up
    }
}
