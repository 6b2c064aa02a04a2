//! Carrying a group from the members that it has to those that are wanted, one logged step at a time.
//!
//! [`Members`] shows the steps. The log holds the aim too, so a new leader goes on with a change even if
//! it has heard of no placement. No step waits for the gate: a group whose dead and halted members leave
//! it no majority for any hash is mended in just this way.
//!
//! A replica that starts must hear nearly every voter, so a dead one would keep it out for ever. The leader therefore
//! demotes a voter that is away, and promotes it as soon as it is heard again.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex};

use super::Replica;
use super::follow::KEEPING_UP;
use super::leader::lead::Lead;
use super::leader::quorum::Follower;
use crate::archive::Order;
use crate::context::Context;
use crate::message::Body;
use crate::rejoin::name_nodes;
use crate::way::Way;
use crate::{Members, NodeId, Remark, Wanted};

impl Replica {
    /// The members as of the last batch that it knows to be committed.
    pub fn committed_members(&self) -> &Arc<Members> {
        self.consensus.members_at(self.consensus.committed())
    }

    /// Names those members to a node that knows only of the ones from batch `since`, if they are later.
    pub fn refer(&self, cx: &mut Context, (asker, way): (NodeId, Way), since: BatchIndex) {
        let (members, committed) = (self.committed_members(), self.consensus.last_committed());
        if members.since > since {
            cx.send_by(
                way,
                asker,
                self.id,
                Body::Referral { members: Arc::clone(members), committed },
            );
        }
    }

    /// Stops waiting for the disks that an operator has given up, and for no others.
    pub fn follow_lost_disks(&mut self, cx: &mut Context) {
        self.rejoin.count_as_blank(&cx.lost_disks);
        self.follow_members(cx);
    }

    /// The placement is new to this replica.
    pub fn placed(&mut self, cx: &mut Context) {
        self.rejoin.hint(cx.config.placement.group(self.id));
        if cx.config.placement.wanted(self.id).is_some_and(|wanted| wanted.epoch == 0) {
            self.presume_founders(cx);
        }
    }

    /// Takes the wanted members for the group's first, if it knows of none.
    fn presume_founders(&mut self, cx: &mut Context) {
        let wanted = cx.config.placement.group(self.id);
        if !self.members.is_known() && wanted.contains(&cx.config.me) {
            self.consensus.found(Arc::new(Members::founders(wanted)));
            self.follow_members(cx);
        }
    }

    /// Tells the other parts, if the log has come to name other members.
    pub(super) fn follow_members(&mut self, cx: &mut Context) {
        self.consensus.count_without(&cx.lost_disks);
        if Arc::ptr_eq(&self.members, self.consensus.counted_members()) {
            return;
        }
        self.members = Arc::clone(self.consensus.counted_members());
        self.peers = self.members.all().filter(|&node| node != cx.config.me).collect();
        self.timer.seat(&self.members);
        if let Some(lead) = self.role.lead_mut() {
            lead.quorum.seat(&self.members);
        }
        self.name_donors(cx);
    }

    /// Tells the archive whom to fetch from: the peers, and until they have all that was before, the former.
    ///
    /// They are not waited for long, or one that is gone would hold up the log at a gap for good. But a gap keeps
    /// the former from being dismissed, and the leader goes on fetching from those that ask for that, however
    /// long ago they left.
    pub(super) fn name_donors(&mut self, cx: &mut Context) {
        let is_owed = self.archived.max(self.consensus.base()) < self.members.since;
        self.owed_since =
            (is_owed && self.is_serving()).then(|| self.owed_since.unwrap_or(cx.now.steady));
        let patience = cx.config.timing.former_awaited_for();
        let is_awaited = is_owed && self.owed_since.is_none_or(|since| cx.since(since) < patience);
        self.undismissed.retain(|_, asked| cx.since(*asked) < cx.config.timing.undismissed_for());
        let awaited = self.members.former.iter().filter(|_| is_awaited);
        let earlier =
            self.undismissed.keys().filter(|it| !(is_awaited && self.members.former.contains(it)));
        let former =
            awaited.chain(earlier).filter(|&&it| !self.members.contains(it) && it != cx.config.me);
        let is_member = self.members.contains(cx.config.me);
        let is_told = |(members, told, was_member): &(Vec<_>, Vec<_>, _)| {
            *members == self.peers && is_member == *was_member && told.iter().eq(former.clone())
        };
        if !self.donors.as_ref().is_some_and(is_told) && self.members.is_known() {
            let (members, former) = (self.peers.clone(), former.copied().collect::<Vec<_>>());
            // Its archive will now read the whole history, but may be too busy to say so before a node is removed.
            if members.is_empty() && self.donors.as_ref().is_some_and(|(it, ..)| !it.is_empty()) {
                self.keeper.checked = Some(BatchIndex(0));
            }
            self.donors = Some((members.clone(), former.clone(), is_member));
            self.order(cx, Order::Peers { members, former, is_member });
        }
    }

    /// Takes the next step towards the wanted members, if there is one and it is safe.
    pub(super) fn change_members(&mut self, cx: &mut Context, is_tick: bool) {
        let (Some(lead), members) = (self.role.lead(), self.consensus.members()) else { return };
        let wanted = cx.config.placement.wanted(self.id).filter(|it| it.epoch > members.epoch);
        // A voter is missed only after many heartbeats, so in between only a step that was just taken can call for another.
        let is_steady = members.demoted.is_none() && members.since < self.consensus.last().index;
        if !is_tick && wanted.is_none() && is_steady && members.is_settled() {
            return;
        }
        // Until then an earlier leader's change, which this one has never seen, could yet be committed.
        let is_free = self.consensus.committed() >= lead.first.max(members.since);
        // A kernel that is reopened must log that before any checkpoint.
        let is_able = self.executor.has_kernel() && !cx.disk_full;
        if !(is_free && is_able) || lead.transfer.is_under_way() {
            return;
        }
        let since = self.consensus.last().index.next();
        let is_present = |node| node == cx.config.me || self.attendance.is_present(cx, node);
        let is_back = members.demoted.is_some_and(is_present);
        let (next, remark): (_, fn(String) -> Remark) = match wanted {
            // A leader that is on its way out leaves the last step to its successor.
            _ if members.is_joint() && !members.voters.contains(&cx.config.me) => return,
            _ if members.is_joint() => (members.leave_joint(since), Remark::LeftJoint),
            _ if is_back => (members.promote(since), Remark::Promoting),
            Some(Wanted { epoch, members: wanted, standbys, .. }) => (
                Members { standbys: standbys.clone(), ..members.aim(since, *epoch, wanted) },
                Remark::Aimed,
            ),
            None if !members.is_settled() && self.may_promote(cx, lead) => {
                (members.enter_joint(since), Remark::EnteredJoint)
            }
            None => match self.absentee(cx, lead) {
                Some(voter) => (members.demote(since, voter), Remark::Demoting),
                None => return,
            },
        };
        for learner in members.learners().filter(|&node| !next.contains(node)) {
            cx.remark(self.id, Remark::LearnerDropped(learner));
        }
        cx.remark(self.id, remark(next.to_string()));
        // Whoever this leaves out may go once the members' histories reach it, and those end at checkpoints.
        let checkpoint = !next.is_joint();
        self.consensus.propose_members(&Batch {
            members: Some(next),
            checkpoint,
            ..Batch::default()
        });
        self.follow_members(cx);
    }

    /// A voter to demote. The others must be at work, since all rests on them from then on.
    fn absentee(&self, cx: &Context, lead: &Lead) -> Option<NodeId> {
        let is_away = |&node: &NodeId| self.attendance.is_away(cx, node, lead.elected);
        let voter = self.members.voters.iter().copied().rfind(is_away)?;
        (self.consensus.members().can_demote() && self.obstacle(cx, true).is_none())
            .then_some(voter)
    }

    /// False from its demotion until its promotion is complete. Until then the group cannot spare another member.
    pub(super) fn has_its_vote(&self) -> bool {
        !self.may_be_demoted && !self.is_demoted(self.consensus.me())
    }

    /// Whether this replica's log shows a member as demoted, or its promotion as not yet committed.
    pub(super) fn is_demoted(&self, node: NodeId) -> bool {
        [self.consensus.members(), self.committed_members()]
            .iter()
            .any(|it| it.demoted == Some(node))
    }

    pub(super) fn why_leaderless(&self) -> String {
        let Some(demoted) = self.members.demoted else { return "waiting for a leader".to_owned() };
        let others = name_nodes(&self.members.voters);
        format!(
            "waiting for a leader, whom {others} must elect, since node {demoted} was away; if one \
             is gone for good, {}",
            match self.members.halves().any(|half| half.len() == 2) {
                true => "run `crank nodes lost N`",
                false => "start an empty node at its address, or run `crank recover --dead N`",
            }
        )
    }

    /// Whether every learner, and a majority of the wanted, could carry the group from here: they keep
    /// up, have had their hashes checked, and hold the history that the logs no longer do.
    fn may_promote(&self, cx: &Context, lead: &Lead) -> bool {
        let histories = lead.quorum.followers().map(|(_, follower)| follower.said.history);
        let longest = histories.fold(self.keeper.history, BatchIndex::max);
        // A history may have a gap that nobody can fill.
        let whole = lead.quorum.history(self.keeper.history).min(self.archived);
        let history = whole.max(self.consensus.base().min(longest));
        let held = self.archived.max(self.consensus.base().min(self.keeper.held()));
        let is_sound = |follower: &Follower| {
            follower.said.fit
                && follower.heard.is_some_and(|heard| cx.since(heard) < cx.config.timing.live_for())
                && follower.said.released.0.saturating_add(KEEPING_UP + self.round_trips.batches())
                    >= self.gate.released().0
                && follower.said.history >= history
                && follower.said.held >= held
        };
        let is_ready = |&node: &NodeId| match node == cx.config.me {
            true => self.keeper.history >= history && self.keeper.held() >= held,
            false => is_sound(lead.quorum.follower(node)),
        };
        let wanted = &self.members.wanted;
        // The learners of a switch have been members all along, and no others may be at hand to replace a dead one.
        (self.members.is_switching() || self.members.learners().all(|node| is_ready(&node)))
            && wanted.iter().copied().filter(is_ready).count() > wanted.len() / 2
    }
}
