//! Handing leadership over: to get it off a node that is unfit, slow or being removed, and to keep leaders spread evenly.

use rand_core::Rng;

use super::jury::Juror;
use super::lead::Lead;
use crate::context::Context;
use crate::replica::Replica;
use crate::{Instant, NodeId, Remark};

/// A successor may be this many batches behind the leader's kernel, and no more.
const NEAR_ENOUGH: u64 = 16;

/// In election timeouts: for how long a leader must be much slower than a follower before it gives way,
/// and for how long it then stays away. A handover costs its clients a few round trips.
const SLOW_FOR: u32 = 1;
pub const RELUCTANT_FOR: u32 = 30;

/// In election timeouts: for how long a leader that is hemmed in waits for followers that load or catch up.
const AWAITED_FOR: u32 = 30;

#[derive(Default)]
pub struct Succession {
    /// Since when a follower has been much quicker.
    slow_since: Option<Instant>,
    handover: Option<Handover>,
    /// Since when the group's preferred leader has been ready.
    preferred_ready: Option<Instant>,
    /// After a handover that failed.
    not_before: Instant,
}

struct Handover {
    successor: NodeId,
    began: Instant,
    /// Raft has been told. Until then, the batches in flight are given a moment to be answered.
    announced: bool,
}

impl Succession {
    /// While it is, no batch is cut.
    pub fn is_under_way(&self) -> bool {
        self.handover.is_some()
    }
}

impl Replica {
    /// Whether this is a good place to lead from: the node is fit, and the archive keeps up. A kernel
    /// waits for its archive in the end, and a leader's would make the whole group wait.
    pub(in crate::replica) fn is_fit(&self, cx: &Context) -> bool {
        let is_long = |since| cx.since(since) > cx.config.timing.election;
        cx.is_fit() && !self.keeper.behind_since().is_some_and(is_long)
    }

    /// Whether this leader can take no input, and cannot hear some followers that another might. It
    /// keeps its office on the word of replicas that are halted or full, so no election would help.
    fn is_hemmed_in(&self, cx: &Context) -> bool {
        self.lead.as_ref().is_some_and(|lead| {
            cx.since(lead.elected) > cx.config.timing.election * 2
                && self.members.halves().flatten().any(|&voter| !lead.has(cx, voter, |_| true))
                && self.obstacle(cx, true).is_some()
                && !self.awaits_followers(cx, lead)
        })
    }

    /// Whether it hears a sound majority, of which some are only not ready yet, as after their restart.
    fn awaits_followers(&self, cx: &Context, lead: &Lead) -> bool {
        let is_sound = |juror: &Juror| !juror.said.halted && !juror.said.disk_full;
        let is_coming = |juror: &Juror| is_sound(juror) && !juror.said.fit;
        let mut followers = self.members.halves().flatten().filter(|&&it| it != cx.config.me);
        cx.since(lead.progressed) < cx.config.timing.election * AWAITED_FOR
            && self.members.is_quorum(|it| lead.has(cx, it, is_sound))
            && followers.any(|&it| lead.has(cx, it, is_coming))
    }

    pub(in crate::replica) fn arrange_succession(&mut self, cx: &mut Context) {
        let (now, timing) = (cx.now.steady, cx.config.timing);
        let (is_fit, is_hemmed_in) = (self.is_fit(cx), self.is_hemmed_in(cx));
        let Some(lead) = &mut self.lead else { return };
        let succession = &mut lead.succession;

        if succession.handover.is_none() && now >= succession.not_before {
            let has_kernel = self.executor.has_kernel();
            let is_ready = |(_, juror): &(NodeId, &Juror)| {
                let is_near =
                    juror.said.hashes.last().0.saturating_add(NEAR_ENOUGH) >= self.gate.ran().0;
                juror.said.fit
                    && (is_near || !has_kernel)
                    && juror.heard.is_some_and(|heard| now - heard < timing.heartbeat * 2)
            };
            let members = &self.members;
            // Not to one that is about to be removed, unless there is no leading from here.
            let can_lead = has_kernel && is_fit && !is_hemmed_in;
            let stays = |node: &NodeId| members.voters.contains(node);
            let ready = lead.jury.jurors().filter(is_ready).map(|(node, _)| node);
            let ready = ready.filter(|&it| stays(&it) || (members.is_voter(it) && !can_lead));
            let (lag, said) =
                (cx.lag.read(now, timing.election), |node| &lead.jury.juror(node).said);
            let willing =
                |node: &NodeId| !said(*node).reluctant && !said(*node).lag.is_worse_than(lag);
            // Followers whose kernels keep this leader waiting would lead no better, however soon they write.
            let behind = lead.stopwatch.last_waits().followers;
            let quicker =
                ready.clone().filter(|&node| lag.is_much_worse_than(said(node).lag.plus(behind)));
            let quicker = quicker.filter(willing).min_by_key(|&node| said(node).lag);
            succession.slow_since = quicker.map(|_| succession.slow_since.unwrap_or(now));
            let is_slow =
                succession.slow_since.is_some_and(|since| now - since > timing.election * SLOW_FOR);
            let successor = if is_slow {
                self.reluctant_until = now + timing.election * RELUCTANT_FOR;
                cx.remark(self.id, Remark::TooSlow);
                quicker
            } else if can_lead && !stays(&cx.config.me) {
                ready.min_by_key(|&node| members.all().position(|member| member == node))
            } else if can_lead {
                // A node that has only just come back may be about to go again.
                let preferred = members.wanted[0];
                let is_ready = ready.filter(willing).any(|node| node == preferred);
                succession.preferred_ready =
                    is_ready.then(|| succession.preferred_ready.unwrap_or(now));
                let settled = |since: &Instant| now - *since > timing.election * 2;
                succession.preferred_ready.filter(settled).map(|_| preferred)
            } else {
                // Any of them, so that one node does not inherit them all.
                let ready: Vec<_> = ready.collect();
                if has_kernel && is_hemmed_in && !ready.is_empty() {
                    // Or, as the preferred leader, it would get the lead back and be hemmed in again.
                    self.reluctant_until = now + timing.election * RELUCTANT_FOR;
                }
                (cx.random.next_u32() as usize).checked_rem(ready.len()).map(|pick| ready[pick])
            };
            succession.handover =
                successor.map(|successor| Handover { successor, began: now, announced: false });
        }

        let Some(handover) = &mut succession.handover else { return };
        let drained = self.gate.released() >= self.consensus.last().index;
        let mut jurors = lead.jury.jurors();
        let is_in_vain =
            jurors.any(|(it, juror)| it == handover.successor && juror.said.stops_after.is_some());
        if is_in_vain || now - handover.began > timing.election {
            self.consensus.cancel_handover();
            *succession =
                Succession { not_before: now + timing.election * 4, ..Succession::default() };
            cx.remark(self.id, Remark::HandoverFailed);
        } else if !handover.announced && (drained || now - handover.began >= timing.heartbeat) {
            handover.announced = true;
            self.consensus.hand_over(handover.successor);
            cx.remark(self.id, Remark::HandingOver(handover.successor));
        }
    }
}
