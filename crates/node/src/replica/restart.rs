//! A replica across a restart: the checkpoint of a clean stop, and what it does when it starts on another build.
//!
//! A build whose results differ can take over only where it has no batch to run again. So a replica that is about
//! to stop asks its leader for a checkpoint. If the group cannot go on without those that are stopping, that
//! checkpoint is the leader's last batch. [`Votes`](super::votes) keeps every other case safe.

use crank_kernel::BatchIndex;

use super::Replica;
use super::leader::quorum::Follower;
use crate::context::Context;
use crate::message::{Obstacle, Vote};
use crate::{Remark, Stop};

impl Replica {
    pub fn prepare_to_stop(&mut self, step: Stop) {
        match step {
            Stop::Checkpoint => self.stops_after = Some(self.consensus.last_with_work()),
            Stop::Close => self.votes.close(&self.gate, &self.consensus),
        }
        self.owes_report = true;
    }

    /// Whether the step is done, or cannot be.
    pub fn is_prepared_to_stop(&self, cx: &Context, step: Stop) -> bool {
        match step {
            Stop::Checkpoint => !self.awaits_last_checkpoint(cx),
            Stop::Close => self.votes.is_saved(),
        }
    }

    fn awaits_last_checkpoint(&self, cx: &Context) -> bool {
        let Some(own) = self.stops_after.filter(|_| self.executor.has_kernel()) else {
            return false;
        };
        let is_last = self.is_group_stopping(cx) || self.blocked == Some(Obstacle::Stopping);
        let wanted = if is_last { self.consensus.last_with_work() } else { own };
        if self.keeper.kept_batch() < wanted {
            let is_leaderless = !self.role.is_leader() && self.timer.last_leader().is_none()
                || self.leaderless_for(cx).is_some();
            return !is_leaderless || self.keeper.is_keeping();
        }
        // Only a leader can tell its followers that a checkpoint is agreed on, and there will be no other.
        let patience = cx.config.timing.stopping_patience();
        let lacks_it = |follower: &Follower| {
            follower.heard.is_some_and(|heard| cx.since(heard) < patience)
                && follower.said.kept.is_some_and(|kept| kept.batch < wanted)
        };
        is_last && self.followers().any(lacks_it)
    }

    /// Whether this leader's group will have no majority once those that are stopping have gone.
    pub(super) fn is_group_stopping(&self, cx: &Context) -> bool {
        let Some(lead) = self.role.lead().filter(|_| self.last_stop().is_some()) else {
            return false;
        };
        let is_new = self.awaits_first_reports(cx);
        let stays = |follower: &Follower| {
            (is_new || follower.heard.is_some())
                && follower.said.stops_after.is_none()
                && !follower.said.halted
        };
        !self.members.is_quorum(|node| match node == cx.config.me {
            true => self.stops_after.is_none(),
            false => lead.has(cx, node, stays),
        })
    }

    /// Whether a replica that is stopping needs a checkpoint that this leader has yet to order.
    pub(super) fn owes_checkpoint(&self, cx: &Context) -> bool {
        let (Some(lead), Some(asked)) = (self.role.lead(), self.last_stop()) else { return false };
        let wanted =
            if self.is_group_stopping(cx) { self.consensus.last_with_work() } else { asked };
        wanted > lead.checkpoint.max(self.keeper.handed()) && !self.awaits_first_reports(cx)
    }

    /// Whether this leader is too new to know which of its followers are up.
    fn awaits_first_reports(&self, cx: &Context) -> bool {
        let patience = cx.config.timing.stopping_patience();
        self.role.lead().is_some_and(|lead| cx.since(lead.elected) < patience)
            && self.followers().any(|follower| follower.heard.is_none())
    }

    fn last_stop(&self) -> Option<BatchIndex> {
        self.followers().map(|follower| follower.said.stops_after).fold(self.stops_after, Ord::max)
    }

    fn followers(&self) -> impl Iterator<Item = &Follower> {
        self.role
            .lead()
            .into_iter()
            .flat_map(|lead| lead.quorum.followers())
            .map(|(_, follower)| follower)
    }

    /// What this replica's hashes count for.
    pub(super) fn vote(&self) -> Vote {
        self.votes.vote(&self.gate, &self.consensus)
    }

    /// Notes the last released hash for the next write, and says whether that is news.
    pub(super) fn note_released(&mut self) -> bool {
        self.executor.has_kernel()
            && self.gate.released() > BatchIndex(0)
            && self.votes.note_released(&self.gate, &self.consensus)
    }

    /// Halts if a batch after this one has just been run again, with another result than was released.
    pub(super) fn halt_if_contradicted(&mut self, cx: &mut Context, before: BatchIndex) {
        let Some(batch) = self.votes.contradicted(before, &self.gate, &self.consensus) else {
            return self.halt_if_peer_is_contradicted(cx);
        };
        let (own, earlier) = (cx.config.build, self.votes.earlier_build());
        let reason = match earlier {
            Some(earlier) => format!(
                "build {own} computes other results up to batch {batch} than build {earlier} has \
                 released; start the nodes on build {earlier} again, which they keep as \
                 programs/{earlier}, and stop them all with \
                 SIGTERM before you change builds, or run `crank repair` if this kernel serves"
            ),
            None => format!(
                "it computes other results up to batch {batch} than it has released, on the same \
                 build {own}; test this machine's memory, and run `crank repair`"
            ),
        };
        self.halt(cx, reason, None);
    }

    fn halt_if_peer_is_contradicted(&mut self, cx: &mut Context) {
        if let Some(batch) = self.votes.contradicted_peer(&self.gate, &self.consensus) {
            let reason = format!(
                "its hash of batch {batch} differs from the one that a peer has released, perhaps \
                 on another build; run `crank repair`"
            );
            self.halt(cx, reason, None);
        }
    }

    /// Why this replica does not serve, if it has run its whole log and waits for its results to be confirmed.
    pub(super) fn why_unconfirmed(&self) -> Option<String> {
        let earlier = self.votes.earlier_build()?;
        let has_run_all = self.leader().is_some() && self.gate.ran() >= self.consensus.last().index;
        (self.executor.has_kernel() && has_run_all).then(|| {
            format!(
                "build {earlier} may have released results that this build cannot check; if this \
                 lasts, start one of the kernel's nodes on that build until the kernel serves. If no \
                 build ends it, run `crank recover` with the one whose results are to stand"
            )
        })
    }

    /// Logs that once, when it has kept the kernel from releasing anything for a while.
    pub(super) fn report_if_unconfirmed(&mut self, cx: &mut Context) {
        let Some(why) = self.why_unconfirmed() else { return self.unconfirmed_ticks = 0 };
        let timing = cx.config.timing;
        let is_long = |ticks| timing.heartbeat * ticks > timing.blocked_after();
        if !is_long(self.unconfirmed_ticks) {
            self.unconfirmed_ticks += 1;
            if is_long(self.unconfirmed_ticks) {
                cx.remark(self.id, Remark::Shut(why));
            }
        }
    }
}
