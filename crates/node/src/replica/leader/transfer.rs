//! Leader transfer: when a leader hands over, and to whom.
//!
//! | The leader | Its successor |
//! |---|---|
//! | cannot lead: its node drains, or its disk is full or stuck, or it has no kernel or no quorum that works | any voter that is ready, in its own site if there is one |
//! | is being removed | the first voter that stays |
//! | was elected with many batches still to run | the first voter that has run them |
//! | runs on a machine that is [much slower](crate::speed) than a follower's | that follower |
//! | loses much more time to its host than a near follower that has no other kernel | the one of those that loses least |
//! | is not the group's preferred leader | that one, once it is ready and no slower |
//!
//! Load is no reason, since it would move with the lead.

use std::time::Duration;

use rand_core::Rng;

use super::lead::Lead;
use super::quorum::Follower;
use crate::context::Context;
use crate::message::Obstacle;
use crate::replica::Replica;
use crate::speed::Speed;
use crate::{Instant, Members, NodeId, Remark};

/// A successor may be this many batches behind the leader's kernel, apart from those that are on their way.
const NEAR_ENOUGH: u64 = 16;

const RELUCTANCE_DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub struct Transfer {
    stage: Stage,
    /// Since when a follower has been much quicker.
    slow_since: Option<Instant>,
    /// The longest that a batch has waited for the followers' kernels since it last looked for a successor.
    longest_wait: Duration,
    /// Since when the group's preferred leader has been ready.
    preferred_since: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// There is none, and none begins before this.
    Idle(Instant),
    /// The batches in flight are given a moment to be answered.
    Draining { successor: NodeId, began: Instant },
    /// Raft has been told.
    Announced { successor: NodeId, began: Instant },
}

/// Keeps the lead away from a replica that has failed in it. A machine can be quick enough to follow and too slow
/// to lead, which only leading shows. So each further failure doubles the time.
#[derive(Default)]
pub struct Reluctance {
    until: Instant,
    span: Duration,
}

impl Default for Stage {
    fn default() -> Self {
        Self::Idle(Instant::default())
    }
}

impl Transfer {
    /// While it is, no batch is cut.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Idle(_))
    }
}

impl Reluctance {
    pub fn holds(&self, now: Instant) -> bool {
        now < self.until
    }

    pub fn begin(&mut self, cx: &Context) {
        let first = cx.config.timing.first_reluctance();
        // A leader that is hemmed in fails only after it has waited for its followers.
        let is_repeat = !self.span.is_zero()
            && cx.since(self.until) < self.span + cx.config.timing.followers_awaited_for();
        self.span = match is_repeat {
            true => (self.span * 2).min(first * (1 << RELUCTANCE_DOUBLINGS_MAX)),
            false => first,
        };
        self.until = cx.now.steady + self.span;
    }
}

impl Replica {
    /// Whether this is a good place to lead from: the node is fit, and the archive keeps up. A kernel waits for its archive
    /// in the end, and a leader's would make the whole group wait. One that only lacks CPU would lack it anywhere.
    pub(in crate::replica) fn is_fit(&self, cx: &Context) -> bool {
        let is_long = |since| cx.since(since) > cx.config.timing.election;
        let is_behind = self.keeper.behind_since().is_some_and(is_long);
        cx.is_fit() && (!is_behind || cx.speed().is_some_and(Speed::is_short_of_cpu))
    }

    /// The preferred leader looks for reasons that can wait only at a heartbeat.
    pub(in crate::replica) fn arrange_transfer(&mut self, cx: &mut Context, is_tick: bool) {
        let (now, timing) = (cx.now.steady, cx.config.timing);
        let Some(Lead { transfer, stopwatch, .. }) = self.role.lead_mut() else { return };
        transfer.longest_wait = transfer.longest_wait.max(stopwatch.last_waits().followers);
        let mut stage = transfer.stage;
        if matches!(stage, Stage::Idle(not_before) if now >= not_before)
            && (is_tick || !self.may_stay(cx))
            && let Some(successor) = self.choose_successor(cx)
        {
            stage = Stage::Draining { successor, began: now };
        }
        let lead = self.role.lead_mut().expect("it leads");
        let (Stage::Draining { successor, began } | Stage::Announced { successor, began }) = stage
        else {
            return;
        };
        let is_stopping =
            |(it, follower): (_, &Follower)| it == successor && follower.is_stopping();
        let is_drained = self.gate.released() >= self.consensus.last().index;
        if lead.quorum.followers().any(is_stopping) || now - began > timing.election {
            self.consensus.cancel_handover();
            lead.transfer = Transfer::default();
            stage = Stage::Idle(now + timing.transfer_pause());
            cx.remark(self.id, Remark::HandoverFailed);
        } else if matches!(stage, Stage::Draining { .. })
            && (is_drained || now - began >= timing.heartbeat)
        {
            stage = Stage::Announced { successor, began };
            self.consensus.hand_over(successor);
            cx.remark(self.id, Remark::HandingOver(successor));
        }
        lead.transfer.stage = stage;
    }

    fn may_stay(&self, cx: &Context) -> bool {
        let (me, members) = (cx.config.me, &self.members);
        self.executor.has_kernel()
            && cx.is_fit()
            && members.wanted[0] == me
            && members.voters.contains(&me)
    }

    fn choose_successor(&mut self, cx: &mut Context) -> Option<NodeId> {
        let (now, timing, me) = (cx.now.steady, cx.config.timing, cx.config.me);
        let (has_kernel, is_hemmed_in) = (self.executor.has_kernel(), self.is_hemmed_in(cx));
        let can_lead = has_kernel && self.is_fit(cx) && !is_hemmed_in;
        let is_overloaded = self.role.lead()?.intake.is_refusing();
        let (is_behind, near_enough) = (self.is_behind(), NEAR_ENOUGH + self.round_trips.batches());
        let (Lead { quorum, transfer, .. }, members) = (self.role.lead_mut()?, &self.members);

        let is_ready = |&(node, follower): &(NodeId, &Follower)| {
            let is_near =
                follower.said.hashes.last().0.saturating_add(near_enough) >= self.gate.ran().0;
            // Not one that is about to be removed, unless there is no leading from here.
            (members.voters.contains(&node) || (members.is_voter(node) && !can_lead))
                && follower.said.fit
                && (is_near || !has_kernel)
                && follower.heard.is_some_and(|heard| now - heard < timing.successor_heard_within())
        };
        // A cold one is taken only if the lead must move, and no other is ready.
        let is_cold = cx.is_cold;
        let is_warm = |(_, follower): &(NodeId, &Follower)| follower.said.may_take_work(is_cold);
        let takes_any = (!can_lead || !members.voters.contains(&me))
            && !quorum.followers().any(|it| is_ready(&it) && is_warm(&it));
        let mut ready = quorum.followers().filter(|it| is_ready(it) && (takes_any || is_warm(it)));
        if !can_lead {
            // The other kernels' leaders are in this site. But what hems a leader in would hem its neighbour in too.
            let is_neighbour = |node| cx.config.placement.are_in_one_site(self.id, me, node);
            let stays = !is_hemmed_in && ready.clone().any(|(node, _)| is_neighbour(node));
            let ready = Vec::from_iter(ready.filter(|&(node, _)| !stays || is_neighbour(node)));
            // Any of them, so that one node does not inherit them all.
            let pick = (cx.random.next_u32() as usize).checked_rem(ready.len())?;
            if has_kernel && is_hemmed_in {
                self.reluctance.begin(cx);
            }
            return Some(ready[pick].0);
        }
        if !members.voters.contains(&me) {
            return most_preferred(members, ready);
        }
        // An election compares logs, and saving one is far quicker than running it.
        if is_behind {
            let committed = self.consensus.committed().0;
            let has_run = |(_, follower): &(NodeId, &Follower)| {
                follower.said.hashes.last().0.saturating_add(near_enough) >= committed
            };
            if let Some(successor) = most_preferred(members, ready.clone().filter(has_run)) {
                return Some(successor);
            }
        }

        // Followers whose kernels keep this leader waiting would lead no better, however soon they write.
        let (ours, behind) = (cx.speed(), std::mem::take(&mut transfer.longest_wait));
        let speeds = |follower: &Follower| {
            ours.zip(follower.said.speed).filter(|_| !follower.said.reluctant)
        };
        let is_quicker = |(_, follower): &(NodeId, &Follower)| {
            speeds(follower)
                .is_some_and(|(ours, its)| ours.is_much_slower_than(its.delayed_by(behind)))
        };
        // A slow leader hears its followers late, so only the successor need have been heard just now.
        let is_slow =
            quorum.followers().any(|it| is_quicker(&it) && members.voters.contains(&it.0));
        if has_lasted(&mut transfer.slow_since, is_slow, now, timing.slow_for())
            && let Some(successor) = most_preferred(members, ready.clone().filter(is_quicker))
        {
            self.reluctance.begin(cx);
            cx.remark(self.id, Remark::TooSlow);
            return Some(successor);
        }

        // A host takes more from a machine that asks for all it can get, and would from the successor too.
        let placement = &cx.config.placement;
        let is_free = |node| !placement.is_control(self.id) && placement.is_only_for(node, self.id);
        // In another site it would cost every trade more than the host does.
        let near = ready.clone().filter(|&(node, _)| !self.round_trips.is_distant(node));
        let spared = near.filter_map(|(node, follower)| {
            let (ours, its) = speeds(follower)?;
            (ours.is_robbed_much_more_than(its)
                && !its.is_slower_than(ours)
                && is_free(node)
                && (!is_overloaded || ours.is_mostly_robbed()))
            .then_some((its.stolen_ppm(), node))
        });
        if let Some((_, successor)) = spared.min() {
            // No other would be given the lead back without a reason.
            if members.wanted[0] == me {
                self.reluctance.begin(cx);
            }
            cx.remark(self.id, Remark::BusyHost);
            return Some(successor);
        }

        // A node that has only just come back may be about to go again.
        let preferred = members.wanted[0];
        let is_back = ready.any(|(node, follower)| {
            let is_slower = speeds(follower).is_some_and(|(ours, its)| {
                its.is_slower_than(ours) || (its.is_robbed_more_than(ours) && is_free(me))
            });
            node == preferred && !follower.said.reluctant && !is_slower
        });
        has_lasted(&mut transfer.preferred_since, is_back, now, timing.preferred_back_for())
            .then_some(preferred)
    }

    /// Whether this leader can take no input, and cannot hear some followers that another might. It
    /// stays leader on the word of replicas that are halted or full, so no election would help.
    fn is_hemmed_in(&self, cx: &Context) -> bool {
        self.role.lead().is_some_and(|lead| {
            let misses_voter = || {
                self.members.halves().flatten().any(|&voter| !lead.has(cx, voter, |_| true))
                    && self.obstacle(cx, true).is_some()
                    && !self.awaits_followers(cx, lead)
            };
            let is_behind_a_cut = |&node: &NodeId| {
                self.misses_standby(cx, node) && self.attendance.is_present(cx, node)
            };
            let misses_standby = || {
                self.members.standbys.nodes.iter().any(is_behind_a_cut)
                    && matches!(self.obstacle(cx, true), Some(Obstacle::StandbysBehind))
            };
            cx.since(lead.elected) > cx.config.timing.blocked_after()
                && (misses_voter() || misses_standby())
        })
    }

    /// Whether it hears a sound majority, of which some are only not ready yet, as after their restart.
    fn awaits_followers(&self, cx: &Context, lead: &Lead) -> bool {
        let is_sound = |follower: &Follower| !follower.said.halted && !follower.said.disk_full;
        let is_coming = |follower: &Follower| is_sound(follower) && !follower.said.fit;
        let mut followers = self.members.halves().flatten().filter(|&&it| it != cx.config.me);
        cx.since(lead.progressed) < cx.config.timing.followers_awaited_for()
            && self.members.is_quorum(|it| lead.has(cx, it, is_sound))
            && followers.any(|&it| lead.has(cx, it, is_coming))
    }
}

fn most_preferred<'a>(
    members: &Members,
    candidates: impl Iterator<Item = (NodeId, &'a Follower)> + Clone,
) -> Option<NodeId> {
    members.all().find(|&member| candidates.clone().any(|(node, _)| node == member))
}

/// Notes whether something is so, and says whether it has been without a break for longer than `span`.
fn has_lasted(since: &mut Option<Instant>, is_so: bool, now: Instant, span: Duration) -> bool {
    *since = is_so.then(|| since.unwrap_or(now));
    since.is_some_and(|since| now - since > span)
}
