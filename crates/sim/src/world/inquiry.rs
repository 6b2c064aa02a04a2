//! Stands in for the other nodes and the shared store, which a restarted group asks how far its kernel had got.

use crank_kernel::KernelId;
use crank_node::{Event, NodeId};
use crank_storage::Moment;

use super::{Chore, World};

impl World {
    /// Lets them learn of the furthest commit that a running replica knows of, and returns all that they know.
    pub(crate) fn note_reach(&mut self, kernel: KernelId) -> Moment {
        let Some(known) = &mut self.known_batches else { return Moment::default() };
        let running = self.machines.values().filter_map(|machine| machine.process.as_ref());
        let reaches = running.flat_map(|it| it.node.of(kernel).reaches());
        let known = known.entry(kernel).or_default();
        *known = reaches.filter(|it| it.0 == kernel).map(|it| it.1).fold(*known, Ord::max);
        *known
    }

    pub(super) fn inquire(&mut self, node: NodeId, kernel: KernelId) {
        let answer = Event::Reached(kernel, self.note_reach(kernel));
        if self.known_batches.is_none() {
            return self.post(node, answer);
        }
        self.probes.reach(crate::probe::Probe::InquiryAnswered);
        let time = self.chance.within(self.shape.timing.election);
        self.later(node, time, Chore::Hear(Box::new(answer)));
    }
}
