//! Word of lost batches that comes to a replica that has joined: whoever knew of them was away, or the replica was.
//!
//! A batch beyond this replica's log may only be on its way. If a leader still has not reached it a while later, the replica
//! rejoins as after a restart. That is always safe, and ends with the kernel shut if no member has the batch.

use crank_kernel::{BatchIndex, Era};
use rand_core::Rng;

use super::Replica;
use crate::NodeId;
use crate::context::Context;
use crate::id::era_of;
use crate::message::Reading;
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
            self.rejoin_anew(cx, 0);
            self.rejoin.reached(reached, &self.log_summary());
        }
    }

    /// Whether a replica that a peer has just shown to be late may have resumed from a snapshot, and forgotten later promises.
    ///
    /// A leader and its follower speak at every heartbeat, so each would have heard the other's clock run on after the snapshot.
    /// Two followers have no such record of each other. A step of their wall clocks makes one look late too, but leaves its wall clock right.
    pub(super) fn may_be_rolled_back(&self, cx: &Context, peer: NodeId, theirs: Reading) -> bool {
        let has_record =
            self.timer.last_leader().is_some_and(|it| it == peer || it == cx.config.me);
        (!has_record && theirs.is_ahead_of(cx.now.wall))
            || theirs.echo_ms > Some(cx.now.steady.ms())
    }

    /// Abstains, and has its peers forget what it has promised, as after a restart.
    pub(super) fn rejoin_anew(&mut self, cx: &mut Context, salt: u64) {
        self.resign(cx);
        let boot = Boot(cx.random.next_u64() ^ salt);
        self.rejoin = Rejoin::after_restart(cx.config.me, boot, self.label.disk);
        self.placed(cx);
    }
}
