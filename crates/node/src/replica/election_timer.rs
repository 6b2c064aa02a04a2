//! When a replica stands for election.
//!
//! Raft's answer is "after a random timeout". That is the fallback here. A replica that *knows* its
//! leader has gone, because it resigned or its connection closed, stands at once; the pre-vote makes a
//! false alarm harmless. Replicas take turns in the order of the group, so that votes seldom split.

use std::time::Duration;

use rand_core::Rng;

use crate::context::Context;
use crate::{Instant, Members, NodeId};

/// An election is given at most so many times the usual time.
const PATIENCE_FACTOR_MAX: u32 = 8;

pub struct ElectionTimer {
    me: NodeId,
    /// The voters, in order of preference.
    group: Vec<NodeId>,
    /// This replica's place in another order, if the last leader has given one.
    turn: Option<u8>,
    /// The last leader heard from, and when. Before any, when the replica started.
    last_leader: Option<NodeId>,
    heard: Instant,
    /// If that leader was this replica, for how long it had had no majority by then.
    alone_for: Duration,
    campaign_at: Instant,
    /// Campaigns since then.
    campaigns: u32,
    /// The votes that it has cast since then, for itself or for others.
    ballots: u32,
    round_trip: Duration,
}

impl ElectionTimer {
    pub fn new(cx: &Context, members: &Members) -> Self {
        let (me, now, group) = (cx.config.me, cx.now.steady, Vec::new());
        let mut timer = Self {
            me,
            group,
            turn: None,
            last_leader: None,
            heard: now,
            alone_for: Duration::ZERO,
            campaign_at: now,
            campaigns: 0,
            ballots: 0,
            round_trip: Duration::ZERO,
        };
        timer.seat(members);
        timer
    }

    pub fn seat(&mut self, members: &Members) {
        self.group = members.all().filter(|&node| members.is_voter(node)).collect();
    }

    pub fn set_turn(&mut self, turn: Option<u8>) {
        self.turn = turn;
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    pub fn campaign_at(&self) -> Instant {
        self.campaign_at
    }

    pub fn last_leader(&self) -> Option<NodeId> {
        self.last_leader
    }

    /// How long it has been since there was a leader.
    pub fn silence(&self, cx: &Context) -> Duration {
        cx.since(self.heard)
    }

    /// A leader has spoken, or this replica still leads.
    pub fn heard(&mut self, cx: &mut Context, leader: NodeId) {
        self.turn.take_if(|_| self.last_leader != Some(leader));
        (self.last_leader, self.heard, self.campaigns) = (Some(leader), cx.now.steady, 0);
        (self.alone_for, self.ballots) = (Duration::ZERO, 0);
        self.wait(cx, cx.config.timing.election);
    }

    /// This replica has just resigned, since its followers have fallen silent.
    pub fn was_deserted(&mut self, cx: &Context) {
        self.alone_for = cx.config.timing.election + cx.config.timing.heartbeat;
    }

    /// How long it has been since there was a leader with a majority.
    pub fn vacancy(&self, cx: &Context) -> Duration {
        self.silence(cx) + self.alone_for
    }

    /// There is known to be no leader.
    pub fn vacant(&mut self, cx: &mut Context) {
        self.wait(cx, Duration::ZERO);
    }

    /// Someone else is being elected, or this replica cannot stand just now.
    pub fn wait(&mut self, cx: &mut Context, pause: Duration) {
        let contenders = self.group.iter().filter(|&&node| Some(node) != self.last_leader);
        let turn = contenders.take_while(|&&node| node != self.me).count() as u32;
        let turn = self.turn.map_or(turn, u32::from);
        let slot = cx.config.timing.campaign_turn(self.round_trip);
        let jitter = slot / 4 * (cx.random.next_u32() % 256) / 256;
        self.campaign_at = cx.now.steady + pause + slot * turn + jitter;
    }

    /// This replica has voted, and gives that election time to end. If several in a row have not, disks or links may be too slow
    /// for that time, and each would be cut short by the next for ever. So from the third on, each gets longer.
    pub fn voted(&mut self, cx: &mut Context, is_candidate: bool) {
        let timing = cx.config.timing;
        let usual = if is_candidate { timing.candidacy() } else { timing.election };
        self.wait(cx, usual * self.ballots.clamp(1, PATIENCE_FACTOR_MAX));
        self.ballots = self.ballots.saturating_add(1);
    }

    /// A peer has asked whether it could win, and its log is good enough for this replica. It gets a turn before this one stands.
    pub fn give_way(&mut self, cx: &Context) {
        self.campaign_at =
            self.campaign_at.max(cx.now.steady + cx.config.timing.campaign_turn(self.round_trip));
    }

    /// The same, but its log is too short. It has given up on the leader too, so it would now vote for this replica.
    pub fn step_forward(&mut self, cx: &Context) {
        if self.ballots == 0 {
            self.campaign_at = cx.now.steady;
        }
    }

    /// This replica has stood. Each failure buys the next campaign more time, for slow disks and
    /// distant peers.
    pub fn campaigned(&mut self, cx: &mut Context) {
        let timing = cx.config.timing;
        let pause = timing.first_campaign_pause(self.round_trip) * (1 << self.campaigns.min(8));
        self.campaigns = self.campaigns.saturating_add(1);
        let pause = pause.min(timing.election);
        let spread = pause / 2 * (cx.random.next_u32() % 256) / 256;
        self.wait(cx, pause + spread);
    }
}
