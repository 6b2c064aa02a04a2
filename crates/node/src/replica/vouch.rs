//! What an operator's vouching does to a replica, and what it does to one that was left out.
//!
//! Vouching may give up committed batches, so afterwards there may be two pasts. To tell them apart it
//! moves the group into a new *era*, which is the high part of the Raft term. Whoever leads in an era
//! that its kernel has not heard of logs a `Reopen` before anything else, so no crash can lose that duty.

use crank_kernel::{BatchIndex, Era};

use super::Replica;
use crate::Remark;
use crate::context::Context;
use crate::id::{era_of, first_term_of};

impl Replica {
    pub(super) fn vouch(&mut self, cx: &mut Context) {
        if self.is_left_out() {
            return;
        }
        // The clock makes it later than an era that only lost disks knew of.
        let known = era_of(self.consensus.term()).max(self.kernel_era());
        let seconds = u32::try_from(cx.now.wall.0 / 1000).unwrap_or(0);
        let era = Era(seconds.max(known.0.saturating_add(1)));
        self.resign(cx);
        self.presume_founders(cx);
        self.consensus.abstain_through(first_term_of(era));
        self.office.vacant(cx);
        self.rejoin.vouch();
        cx.remark(self.id, Remark::Vouched);
    }

    /// Whether its kernel takes no packets yet, since its streams may not be what its peers remember.
    pub(super) fn is_reconciling(&self) -> bool {
        self.executor.pressure().reconciling || self.is_reopening()
    }

    /// Whether its kernel has yet to run the batch that begins the era.
    pub(super) fn is_reopening(&self) -> bool {
        self.kernel_era() < era_of(self.consensus.term())
    }

    pub(super) fn is_left_out(&self) -> bool {
        self.label.halt.as_ref().is_some_and(|halt| halt.left_out)
    }

    /// Halts if the kept checkpoint stands where the log has batches of a later era.
    ///
    /// A log that starts beyond the checkpoint counts as such, so this must come before the replica cuts
    /// its own log. A cut beyond the checkpoint drops the kernel in the same poll.
    pub(super) fn check_descent(&mut self, cx: &mut Context) {
        let kept = self.keeper.kept_batch();
        if kept > BatchIndex(0) && self.kernel_era() < era_of(self.consensus.term_near(kept)) {
            self.leave_out(cx);
        }
    }

    /// Halts for good. The disk is left as it is, for it may hold the only copy of what was given up.
    pub(super) fn leave_out(&mut self, cx: &mut Context) {
        let reason = "its kernel was reopened without it, so its disk may hold batches that were \
                      given up; stop the node, move its data folder away and start it again";
        self.halt(cx, reason.to_owned(), None);
        self.label.halt.iter_mut().for_each(|halt| halt.left_out = true);
    }

    fn kernel_era(&self) -> Era {
        self.executor.pressure().era
    }
}
