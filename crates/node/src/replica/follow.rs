//! What a replica does while another leads: says what it computed, and hears what was agreed.

use std::time::Duration;

use crank_kernel::BatchIndex;

use super::Replica;
use super::role::Role;
use crate::NodeId;
use crate::context::Context;
use crate::message::{ReleaseNotice, Speech, StatusReport};
use crate::routes::Leader;
use crate::status::MEND;
use crate::way::Way;

/// The most hashes in one report: far more than a leader has batches in flight.
const REPORT_HASHES: u64 = 64;

/// A follower that is further behind than this is catching up, apart from the batches that are on their way.
pub const KEEPING_UP: u64 = 64;

impl Replica {
    pub(super) fn hear_notice(&mut self, cx: &mut Context, from: NodeId, notice: ReleaseNotice) {
        self.hear_of_commit(notice.committed);
        if let Some(term) = notice.leading {
            cx.routes.heard(self.id, Leader { node: from, term }, Way::Direct, cx.now.steady);
        }
        if let Some(following) = self.role.following_mut()
            && self.consensus.leader() == Some(from)
        {
            following.is_called |= notice.roll_call;
            following.pace.set(notice.is_standby);
            following.carrier_gap = Duration::from_micros(notice.carrier_gap_us.into());
            self.timer.set_turn(notice.turn);
            self.round_trips.follow(Duration::from_millis(notice.round_trip_ms.into()));
            self.archived = notice.archived;
            self.blocked = notice.blocked;
            following.is_unheard = notice.is_unheard;
            self.may_be_demoted = notice.is_demoted;
            self.demanded_revocation = notice.revocation;
            following.leader_released = notice.leading.map(|_| notice.released);
            if let Some(time) = notice.time {
                self.clock.follow(time, cx.now);
            }
        }
        if !self.executor.has_kernel() {
            return;
        }
        if let Some(term) = notice.leading.filter(|&term| term == self.consensus.term()) {
            self.votes.hear_leader(term, notice.released);
        }
        // What a majority once agreed on stays true, so even a deposed leader is believed.
        let mut agreed = notice.hashes;
        agreed.truncate(self.ran_in_log_of(notice.leading));
        let comparison = self.gate.compare(&agreed);
        self.gate.release(comparison.same_through.unwrap_or_default());
        if let Some(batch) = comparison.differs_at {
            self.outvoted(cx, batch);
        } else if let Some(agreed) = notice.checkpoint {
            self.checkpoint_agreed(cx, agreed);
        }
    }

    /// How many of the batches that were run are known to be in the log of a term's leader. Only
    /// for those does another hash mean divergence, and not just another batch.
    fn ran_in_log_of(&self, term: Option<u64>) -> BatchIndex {
        match term == Some(self.started.term) {
            true => self.gate.ran(),
            false => self.gate.ran().min(self.consensus.committed().max(self.gate.released())),
        }
    }

    /// Tells the leader what is new. It is of no use before the acknowledgement that is about to
    /// follow it, so it waits to share that packet, unless the disk is slow.
    pub(super) fn report_status(&mut self, cx: &mut Context, has_spoken: bool) {
        let Some(leader) = self.consensus.leader().filter(|&leader| leader != cx.config.me) else {
            return;
        };
        let called = self.role.following_mut().is_some_and(|it| std::mem::take(&mut it.is_called));
        let vote = self.vote();
        self.owes_report |= std::mem::replace(&mut self.told_vote, vote) != vote;
        let is_timely = has_spoken || self.consensus.is_synced() || self.is_on_standby();
        if !(called || (self.owes_report && is_timely)) {
            return;
        }
        self.owes_report = false;
        let term = self.consensus.term();
        let (ran, released) = (self.ran_in_log_of(Some(term)), self.gate.released());
        let after =
            released.0.min(ran.0.saturating_sub(1)).max(ran.0.saturating_sub(REPORT_HASHES));
        let has_kernel = self.executor.has_kernel();
        let is_heard = |&peer: &NodeId| peer != leader && self.attendance.hears(cx, peer);
        let report = StatusReport {
            term,
            hashes: match has_kernel {
                true => self.gate.hashes(BatchIndex(after), ran),
                false => Default::default(),
            },
            build: cx.config.build,
            vote,
            stops_after: self.stops_after,
            released,
            kept: self.keeper.kept(),
            sealed: self.keeper.sealed().to_vec(),
            history: self.keeper.history,
            held: self.keeper.held(),
            halted: self.label.halt.is_some(),
            disk_full: cx.disk_full,
            memory: cx.memory,
            fit: has_kernel && self.is_fit(cx) && self.rejoin.is_caught_up() && !self.is_behind(),
            is_cold: cx.is_cold,
            speed: cx.speed(),
            reluctant: self.reluctance.holds(cx.now.steady),
            eager: self.gate.answers_held() > 0 || self.votes.earlier_build().is_some(),
            hears: self.peers.iter().copied().filter(is_heard).collect(),
        };
        self.say(cx, leader, Speech::StatusReport(Box::new(report)));
    }

    /// Whether its leader has put it on [standby](super::standby), and nothing else wants its kernel or its word.
    pub(super) fn is_on_standby(&self) -> bool {
        self.role.following().is_some_and(|following| following.pace.is_standby())
            && self.consensus.leader().is_some()
            && self.executor.has_kernel()
            && self.executor.queries() == 0
            && self.stops_after.is_none()
            && !self.keeper.is_backed_up()
            && !self.is_behind()
    }

    /// For how long after a packet to its leader it keeps what it [carries](super::carriers) for that.
    pub fn carrier_gap(&self) -> Duration {
        self.role.following().map(|following| following.carrier_gap).unwrap_or_default()
    }

    /// Whether its kernel has much to run before it has run all that is committed.
    pub(super) fn is_behind(&self) -> bool {
        self.gate.ran().0 + KEEPING_UP < self.consensus.committed().0
    }

    /// Whether it lacks no batch that its leader had committed a few seconds ago.
    pub fn is_level(&self) -> bool {
        self.role.is_leader() || self.level.1
    }

    /// For how long it has known no leader with a majority, if that is longer than a late heartbeat explains.
    /// One that has known none since it started says nothing, since its group may be about to open.
    pub fn leaderless_for(&self, cx: &Context) -> Option<Duration> {
        let is_member = !self.role.is_leader() && !self.is_retired();
        self.timer.last_leader()?;
        Some(self.timer.vacancy(cx))
            .filter(|it| is_member && *it > cx.config.timing.leaderless_after())
    }

    pub(super) fn has_long_heard_no_leader(&self, cx: &Context) -> bool {
        !self.role.is_leader() && self.timer.silence(cx) > cx.config.timing.out_of_touch_after()
    }

    /// Why its group cannot count on this replica, and what mends that. Whatever it was last told is then out of date.
    pub(super) fn out_of_touch(&self, cx: &Context) -> Option<String> {
        if self.has_long_heard_no_leader(cx) {
            let remedy = &format!("; start the replicas that are down, or {MEND}s to them");
            Some(self.why_leaderless() + if self.members.demoted.is_none() { remedy } else { "" })
        } else if self.attendance.has_just_woken(cx)
            && !self.members.is_quorum(|it| it == cx.config.me)
        {
            Some("may have been suspended, and has not heard from its group since".into())
        } else {
            self.role
                .following()
                .is_some_and(|following| following.is_unheard)
                .then(|| format!("its leader does not hear it; {MEND} between the two"))
        }
    }

    pub(super) fn is_serving(&self) -> bool {
        let released = self.gate.released();
        let keeps_up = match &self.role {
            Role::Leader(lead) => released >= lead.first,
            Role::Follower(following) => following.leader_released.is_some_and(|theirs| {
                released > BatchIndex(0)
                    && released.0 + KEEPING_UP + self.round_trips.batches() >= theirs.0
            }),
        };
        let is_whole = self.rejoin.is_caught_up();
        self.executor.has_kernel() && is_whole && keeps_up && self.votes.earlier_build().is_none()
    }
}
