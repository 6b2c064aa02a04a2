//! What an operator's vouching does to a replica, and what it does to one that was left out.
//!
//! Vouching may give up committed batches, so afterwards there may be two pasts. To tell them apart it
//! moves each replica that joins on its strength into a new *era*, the high part of the Raft term. Whoever leads in an era
//! that its kernel has not heard of logs a `Reopen` before anything else, so no crash can lose that duty.

use std::sync::Arc;

use crank_kernel::{BatchIndex, Era};
use rand_core::Rng;

use super::Replica;
use super::group::Mark;
use crate::Remark;
use crate::archive::Halt;
use crate::consensus::{Consensus, Memory};
use crate::context::Context;
use crate::id::{era_after, era_of};
use crate::rejoin::{Boot, Disk, Rejoin, are_gone};

impl Replica {
    pub(super) fn vouch(&mut self, cx: &mut Context) {
        let wanted = cx.config.placement.wanted(self.id).filter(|_| !self.is_left_out());
        let Some(wanted) = wanted.cloned() else { return };
        if self.label.is_hollow {
            // A survivor that has missed a move needs the votes of those that left, which their records would deny it.
            // The placement must then stand in for the record, and say where the group may still be serving.
            if wanted.epoch < self.members.epoch {
                return;
            }
            self.recall(cx);
            self.drop_log(cx);
        }
        // The clock makes it later than an era that only lost disks knew of.
        let known = era_of(self.consensus.term()).max(self.kernel_era());
        let known = self.late_proof.map_or(known, |((proven, _), _)| proven.max(known));
        let seconds = u32::try_from(cx.now.wall.0 / 1000).unwrap_or(0);
        let era = era_after(known, seconds);
        self.resign(cx);
        if are_gone(&self.members, &cx.removed) && self.rejoin.is_caught_up() {
            // Only a replica that is rejoining hears witnesses, and this one may have to seat other voters.
            self.rejoin = Rejoin::new(cx.config.me, Boot(cx.random.next_u64()), self.label.disk);
            self.placed(cx);
        }
        self.rejoin.vouch(era, &wanted, &cx.removed, self.sources.awaited(cx, &wanted));
        self.vouched_at = Some(self.consensus.last());
        cx.remark(self.id, Remark::Vouched);
    }

    /// Stops waiting for a checkpoint that nobody has, if an operator has vouched and the log can do without it.
    ///
    /// A leader may have told of a later checkpoint than the log needs. Then an earlier one will do.
    ///
    /// Or a leader made this replica skip ahead, and was lost before its checkpoint was fetched. Such a log
    /// holds no batch, and only keeps the group from using the checkpoints that are left. So the replica
    /// goes on as one that has lost its log.
    pub(super) fn settle_for_less_if_vouched(&mut self, cx: &mut Context) {
        let (base, last) = (self.consensus.base(), self.consensus.last());
        if !self.loading || self.vouched_at != Some(last) {
            return;
        }
        if last.index == base {
            self.drop_log(cx);
            self.vouch(cx);
        } else if self.archived > base {
            (self.archived, self.loading) = (base, false);
        }
    }

    /// Drops a log that only records where the replica left its group, if the group has been reopened since.
    /// That record may be of a past that was given up, but it holds no batch, so nothing need be kept.
    pub(super) fn drop_hollow_log_before(&mut self, cx: &mut Context, term: u64) -> bool {
        let is_outdated = self.label.is_hollow && self.is_of_era_before(term);
        // Whatever this leader adds is saved together with that.
        self.label.is_hollow &= term < self.consensus.term();
        if is_outdated {
            self.drop_log(cx);
        }
        is_outdated
    }

    /// Whether it has a log that may hold what was given up before this term.
    pub(super) fn is_of_era_before(&self, term: u64) -> bool {
        let last = self.consensus.last();
        last.index > BatchIndex(0) && era_of(last.term).max(self.label.checked_era) < era_of(term)
    }

    fn drop_log(&mut self, cx: &mut Context) {
        let me = cx.config.me;
        self.drop_kernel(cx);
        let memory = Memory { term: self.consensus.term(), vote: Some(me), ..Memory::default() };
        self.consensus = Consensus::new(me, Arc::clone(&self.members), memory, Vec::new());
        self.consensus.clear_disk();
        (self.label.disk, self.label.is_hollow, self.mark) = (Disk::Damaged, false, Mark::Settled);
        // As after a restart, so that nobody goes on counting the log that it has dropped.
        self.rejoin = Rejoin::new(me, Boot(cx.random.next_u64()), Disk::Damaged);
        (self.archived, self.role, self.loading) = (BatchIndex(0), Default::default(), false);
        self.placed(cx);
    }

    /// Whether its kernel takes no packets yet, since its streams may not be what its peers remember.
    pub(super) fn is_reconciling(&self) -> bool {
        self.executor.pressure().reconciling || self.is_reopening()
    }

    pub(super) fn why_reconciling(&self) -> &'static str {
        match self.executor.pressure().awaits_histories {
            true => {
                "was reopened, and waits to compare its streams with other kernels' histories; if that \
                     lasts, see that their leaders can read the shared store"
            }
            false => "was reopened, and waits to compare its streams with every other kernel's",
        }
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
    /// A log that starts beyond the checkpoint counts as such unless the disk was checked for that era, so
    /// this must come before the replica cuts its own log. Such a cut drops the kernel in the same poll.
    pub(super) fn check_descent(&mut self, cx: &mut Context) {
        let kept = self.keeper.kept_batch();
        let is_excused = self.consensus.starts_after(kept)
            && era_of(self.consensus.term_near(kept)) <= self.label.checked_era;
        if self.is_checkpoint_of_earlier_era() && !is_excused {
            self.leave_out(cx);
        }
    }

    /// Notes the era that this disk is seen to belong to, before the leader of `term` may drop its log.
    ///
    /// A disk that holds nothing can only be filled by the leaders of that term's era or a later one.
    /// The note is saved with the next write, so no later than the skip that relies on it.
    pub(super) fn note_checked_era(&mut self, term: u64) {
        let committed = self.consensus.last_committed();
        let is_checkpoint_in_log = self.executor.has_kernel()
            && self.keeper.kept_batch() <= committed.index
            && !self.is_checkpoint_of_earlier_era();
        if is_checkpoint_in_log {
            let era = era_of(if committed.index == BatchIndex(0) { term } else { committed.term });
            self.label.checked_era = self.label.checked_era.max(era);
        }
    }

    fn is_checkpoint_of_earlier_era(&self) -> bool {
        let kept = self.keeper.kept_batch();
        kept > BatchIndex(0) && self.kernel_era() < era_of(self.consensus.term_near(kept))
    }

    /// Halts for good. The disk is left as it is, for it may hold the only copy of what was given up.
    pub(super) fn leave_out(&mut self, cx: &mut Context) {
        let reason = "its kernel was reopened without it, so its disk may hold batches that were \
                      given up; stop the node, move its data folder away and start it again";
        cx.remark(self.id, Remark::Halted(reason.to_owned()));
        let (reason, released) = (reason.to_owned(), self.released());
        self.stop(cx, Halt { reason, diverged_at: None, released, left_out: true });
        // From now on it is a witness with nothing to say, like a disk that is lost.
        (self.label.disk, self.mark) = (Disk::Damaged, Mark::Settled);
        self.rejoin = Rejoin::new(cx.config.me, Boot(cx.random.next_u64()), Disk::Damaged);
    }

    fn kernel_era(&self) -> Era {
        self.executor.pressure().era
    }
}
