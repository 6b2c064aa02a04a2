//! Word of lost batches that comes after a restarted group has gone on, since whoever knew of them was away.
//!
//! A batch beyond this replica's log may only be on its way. If a leader still has not reached it a while later, the replica
//! rejoins as after a restart. That is always safe, and ends with the kernel shut if no member has the batch.

use crank_kernel::{BatchIndex, Era};
use rand_core::Rng;

use super::Replica;
use crate::context::Context;
use crate::id::era_of;
use crate::rejoin::{Boot, Rejoin};

impl Replica {
    pub fn hear_of_reach(&mut self, cx: &mut Context, reached: (Era, BatchIndex)) {
        self.rejoin.reached(reached, &self.log_summary());
        self.obey_rejoin(cx);
        self.late_proof = self.late_proof.max(Some((reached, cx.now.steady)));
    }

    pub(super) fn heed_late_proof(&mut self, cx: &mut Context) {
        let known = self.consensus.last().max(self.told_committed);
        self.late_proof.take_if(|(reached, _)| *reached <= (era_of(known.term), known.index));
        let Some((reached, heard)) = self.late_proof else { return };
        let is_led = self.leader().is_some() && self.is_serving();
        if is_led && cx.since(heard) > cx.config.timing.out_of_touch_after() {
            self.resign(cx);
            self.rejoin =
                Rejoin::after_restart(cx.config.me, Boot(cx.random.next_u64()), self.label.disk);
            self.placed(cx);
            self.rejoin.reached(reached, &self.log_summary());
        }
    }
}
