//! Reads with `min_batch` at a replica whose group has no leader.
//!
//! A view runs on the last batch that was run, and nothing that the gate has not released may be shown. A replica that
//! is left alone has often run further. When it is asked, it therefore loads its kernel again, and runs it only
//! as far as it had released, until there is a leader.

use crank_kernel::BatchIndex;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Whether it can answer as of its last released batch. The wait keeps a reload out of an ordinary failover.
    pub(super) fn can_read_alone(&self, cx: &Context, at_least: BatchIndex) -> bool {
        let own = (self.executor.has_kernel()).then(|| self.released());
        self.consensus.leader().is_none()
            && self.timer.vacancy(cx) > cx.config.timing.out_of_touch_after()
            && self.rejoin.is_caught_up()
            && self.label.halt.is_none()
            && self.pinned.or(own).is_some_and(|(batch, _)| batch >= at_least.max(BatchIndex(1)))
    }

    /// Holds the kernel at its last released batch, and returns that.
    pub(super) fn pin(&mut self, cx: &mut Context) -> BatchIndex {
        let released = self.released();
        let (batch, _) = *self.pinned.get_or_insert(released);
        if self.started.index > batch {
            self.drop_kernel(cx);
        }
        batch
    }

    /// Releases again what the kernel has computed again, and lets it go on once there is a leader.
    pub(super) fn heed_pin(&mut self) {
        let Some((batch, hash)) = self.pinned else { return };
        if self.executor.has_kernel() && self.gate.hash(batch) == Some(hash) {
            self.gate.release(batch);
        }
        if self.consensus.leader().is_some() || !self.rejoin.is_caught_up() {
            self.pinned = None;
        }
    }
}
