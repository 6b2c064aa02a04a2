//! How a replica that is no longer a member finds out, deletes its data, and may be taken on again.
//!
//! Nobody tells it, for it may be down for a year. Any replica that has long had no leader looks for one,
//! as a door would, and asks. The leader dismisses it once a majority's histories reach the batch that
//! named the present members, which is later than any that the asker can hold alone.
//!
//! What stays on its disk is an empty log that starts at that batch. So it has forgotten nothing in Raft's
//! sense: it remains a sound witness, and refers whoever still takes it for a member to those that are.

use std::sync::Arc;

use crank_kernel::BatchIndex;
use rand_core::Rng;

use super::Replica;
use super::gate::Gate;
use super::group::Mark;
use super::votes::Votes;
use crate::archive::Order;
use crate::consensus::{Consensus, Memory};
use crate::context::Context;
use crate::message::{Body, Dismissal};
use crate::rejoin::{Boot, Disk, Hello, Rejoin};
use crate::{NodeId, Position, Remark};

impl Replica {
    pub fn is_retired(&self) -> bool {
        self.label.retired
    }

    /// Asks the leader whether it is still a member, if no leader speaks to it.
    pub(super) fn ask_if_needed(&mut self, cx: &mut Context) {
        let is_lonely = self.timer.silence(cx) > cx.config.timing.out_of_touch_after();
        if is_lonely && !self.role.is_leader() {
            cx.routes.want(self.id, cx.now.steady);
            if let Some(leader) = cx.routes.live_leader(self.id, cx.now.steady) {
                cx.send(leader.node, self.id, Body::AmINeeded { boot: cx.config.boot });
            }
        }
    }

    pub fn consider_dismissal(&mut self, cx: &mut Context, asker: NodeId, boot: u64) {
        let (Some(lead), members) = (self.role.lead(), self.consensus.members()) else { return };
        let is_coming = |wanted: &crate::Wanted| {
            let is_named =
                wanted.members.contains(&asker) || wanted.standbys.nodes.contains(&asker);
            wanted.epoch > members.epoch && is_named
        };
        let is_needed =
            members.contains(asker) || cx.config.placement.wanted(self.id).is_some_and(is_coming);
        let as_of = self.consensus.last_committed();
        let held = lead.quorum.history(self.keeper.checked_history());
        if !is_needed && as_of.index >= lead.first.max(members.since) && held >= members.since {
            let index = members.since.max(self.consensus.base());
            let start = Position { term: self.consensus.term_near(index), index };
            let dismissal = Dismissal { boot, as_of, start, members: Arc::clone(members) };
            cx.send(asker, self.id, Body::Dismissal(dismissal));
        } else if !is_needed {
            self.undismissed.insert(asker, cx.now.steady);
        }
    }

    pub fn hear_dismissal(&mut self, cx: &mut Context, dismissal: Dismissal) {
        let (me, last) = (cx.config.me, self.consensus.last());
        let is_current = dismissal.boot == cx.config.boot && last <= dismissal.as_of;
        if self.is_retired() || !is_current || !dismissal.is_plausible(me) {
            return;
        }
        let Dismissal { as_of, start, members, .. } = dismissal;
        cx.remark(self.id, Remark::Retired);
        self.drop_kernel(cx);
        let term = self.consensus.term().max(as_of.term);
        let memory = Memory { term, vote: Some(me), base: start, committed: start.index };
        self.consensus = Consensus::new(me, members, memory, Vec::new());
        self.consensus.clear_disk();
        (self.label.retired, self.label.halt, self.label.disk) = (true, None, Disk::Whole);
        (self.label.is_hollow, self.mark, self.halt_mark) = (true, Mark::Settled, Mark::Settled);
        // As after a restart, so that nobody goes on counting the entries that it has dropped.
        self.rejoin = Rejoin::new(me, Boot(cx.random.next_u64()), Disk::Whole);
        self.gate = Gate::new(BatchIndex(0), Default::default());
        self.votes = Votes::new(cx.config.build, Default::default(), true);
        (self.archived, self.role, self.unpreserved) = (BatchIndex(0), Default::default(), None);
        self.placed(cx);
        self.follow_members(cx);
        self.erase(cx);
    }

    /// It is ordered again at each start, in case a crash cut it short.
    pub(super) fn erase(&mut self, cx: &mut Context) {
        (self.erasing, self.loading, self.keeper) = (true, false, Default::default());
        self.order(cx, Order::Erase);
    }

    /// Comes back if it is summoned by one who has heard of more than it has.
    pub(super) fn heed_summons(&mut self, cx: &mut Context, hello: &Hello) {
        if hello.summons && hello.testimony.reach().last > self.consensus.last() {
            self.recall(cx);
        }
    }

    pub(super) fn recall(&mut self, cx: &mut Context) {
        if self.is_retired() {
            cx.remark(self.id, Remark::Recalled);
            (self.label.retired, self.label_changed) = (false, true);
            self.timer = super::ElectionTimer::new(cx, &self.members);
        }
    }

    /// Whether it has any use for a kernel. One that is recalled has none until its log names it.
    pub(super) fn wants_kernel(&self, cx: &Context) -> bool {
        let is_free = self.consensus.base() == BatchIndex(0);
        !self.is_retired() && (is_free || self.members.contains(cx.config.me))
    }
}

impl Dismissal {
    fn is_plausible(&self, me: NodeId) -> bool {
        let Self { as_of, start, members, .. } = self;
        let is_sound = as_of.is_plausible() && start.is_plausible() && members.is_sound();
        is_sound && start <= as_of && members.since <= start.index && !members.contains(me)
    }
}
