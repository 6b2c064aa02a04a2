//! When a replica may halt, and when it may cease to be halted.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::{NodeId, ReplicaState, ReplicaStatus};

use crate::Probes;
use crate::probe::Probe;
use crate::world::Machine;

type Replica = (NodeId, KernelId);

/// Follows each replica's own reports.
#[derive(Default)]
pub(crate) struct Replicas {
    /// Those that were ever made to diverge. Any other that halts has found a bug.
    drilled: BTreeSet<Replica>,
    /// Those that have said that they are halted, with the boot in which they did.
    halted: BTreeMap<Replica, u64>,
    /// Those whose archives have saved a halt. They may lose their logs, and must still answer nobody.
    stopped: BTreeSet<Replica>,
    reached: BTreeMap<Replica, (BatchIndex, Hash)>,
}

/// The halts of a machine that stands still, as in [`Replicas`].
#[derive(Default)]
pub(super) struct Halts(BTreeMap<Replica, u64>, BTreeSet<Replica>);

impl Replicas {
    /// Makes these a node's halts, and returns those that were.
    pub(super) fn replace_halts(&mut self, node: NodeId, Halts(halted, stopped): Halts) -> Halts {
        let before = Halts(
            self.halted.extract_if(.., |replica, _| replica.0 == node).collect(),
            self.stopped.extract_if(.., |replica| replica.0 == node).collect(),
        );
        self.halted.extend(halted);
        self.stopped.extend(stopped);
        before
    }

    pub fn may_halt(&mut self, node: NodeId, kernel: KernelId) {
        self.drilled.insert((node, kernel));
    }

    pub fn may_unhalt(&mut self, node: NodeId, kernel: KernelId) {
        self.halted.remove(&(node, kernel));
        self.stopped.remove(&(node, kernel));
    }

    pub fn is_halted(&self, node: NodeId, kernel: KernelId) -> bool {
        self.halted.contains_key(&(node, kernel)) || self.stopped.contains(&(node, kernel))
    }

    pub fn must_not_answer(&mut self, node: NodeId, kernel: KernelId) {
        self.stopped.insert((node, kernel));
    }

    /// Checks a report. True if its batch and hash are new.
    pub fn inspect(
        &mut self,
        machine: &Machine,
        status: &ReplicaStatus,
        probes: &mut Probes,
    ) -> bool {
        let replica @ (node, kernel) = (machine.id, status.kernel);
        if status.state == ReplicaState::Halted {
            let reason = status.reason.as_ref().expect("a halted replica says why");
            assert!(
                self.drilled.contains(&replica),
                "promise 2: kernel {kernel} halts on n{node}, which nobody made diverge: {reason}"
            );
            // An order to repair may be waiting in its inbox, or its archive may be about to find that
            // there was one, of which the log has lost the record.
            if machine.is_idle() && !machine.is_checking_halt(kernel) {
                let boot = *self.halted.entry(replica).or_insert(machine.boots);
                probes.reach_if(boot < machine.boots, Probe::HaltedAcrossRestart);
            }
        } else {
            let is_forgotten = status.answers && self.stopped.contains(&replica);
            assert!(
                !self.halted.contains_key(&replica) && !is_forgotten,
                "promise 5: kernel {kernel} had halted on n{node}, and runs again unrepaired"
            );
        }
        let reached = (status.batch, status.hash);
        self.reached.insert(replica, reached) != Some(reached)
    }
}
