//! Two machines that run as one node: one that was taken for dead, and the empty one that has replaced it.
//!
//! They take turns. While one runs, the other stands still and hears nothing. The server's rules for incarnations
//! are modelled here, for disks alone. So this tests what the replicas make of those rules, and not the server's code.

use std::collections::BTreeMap;
use std::mem::swap;
use std::sync::Arc;

use crank_node::{Event, NodeId};

use super::network::Letter;
use super::{Chore, Machine, Room, Step, World};
use crate::judge::Absentee;
use crate::probe::Probe;

/// How many times each node's disk has been replaced, as far as one machine knows.
pub(crate) type Disks = Arc<BTreeMap<NodeId, u64>>;

/// The machine that stands still.
pub(super) struct Double {
    machine: Machine,
    record: Absentee,
    /// Its work that has fallen due meanwhile.
    chores: Vec<Chore>,
}

impl World {
    pub(crate) fn has_double(&self, node: NodeId) -> bool {
        self.doubles.contains_key(&node)
    }

    /// Starts an empty machine as a node that is up.
    pub(crate) fn begin_double(&mut self, node: NodeId) {
        self.resume(node);
        let mut machine = Machine::new(node, &self.shape, &mut self.chance);
        let old = &self.machines[&node];
        (machine.boots, machine.disks) = (old.boots, old.disks.clone());
        *Arc::make_mut(&mut machine.disks).entry(node).or_default() += 1;
        self.doubles
            .insert(node, Double { machine, record: Absentee::default(), chores: Vec::new() });
        self.change_places(node);
        self.start(node);
    }

    /// Lets the other machine run, if there is one.
    pub(crate) fn change_places(&mut self, node: NodeId) {
        let Some(mut double) = self.doubles.remove(&node) else { return };
        self.resume(node);
        let (machine, other) = (self.machine(node), &mut double.machine);
        swap(&mut machine.log, &mut other.log);
        swap(&mut machine.stores, &mut other.stores);
        swap(&mut machine.placement, &mut other.placement);
        swap(&mut machine.retired, &mut other.retired);
        swap(&mut machine.disks, &mut other.disks);
        swap(&mut machine.boots, &mut other.boots);
        swap(&mut machine.process, &mut other.process);
        machine.process.iter_mut().for_each(|it| it.wake_at = std::time::Duration::MAX);
        let (boot, is_full) = (machine.boots, machine.room != Room::Plenty);
        self.tell(format_args!("n{node} is now the machine of boot {boot}"));
        self.judge.change_places(node, &mut double.record);
        for chore in double.chores.drain(..) {
            self.agenda.add(self.now, Step::Chore(node, boot, chore));
        }
        self.doubles.insert(node, double);
        self.post(node, Event::DiskFull(is_full));
        self.begin_sync(node);
    }

    /// Switches the machine that was replaced off for good.
    pub(crate) fn end_double(&mut self, node: NodeId) {
        if self.doubles.get(&node).is_some_and(|it| it.machine.boots > self.machines[&node].boots) {
            self.change_places(node);
        }
        let tickets = self.doubles.remove(&node).into_iter().flat_map(|it| it.record.open);
        self.replies.extend(tickets.map(|lost| (lost, None)));
    }

    /// Keeps the chore of a process that does not run now, if that may run again.
    pub(super) fn put_off(&mut self, node: NodeId, boot: u64, chore: Chore) {
        if let Some(double) = self.doubles.get_mut(&node).filter(|it| it.machine.boots == boot) {
            double.chores.push(chore);
        }
    }

    /// Delivers a message behind all that its sender knew of disks, unless either end is known to be replaced.
    pub(super) fn arrive(&mut self, Letter { from, to, message, disks }: Letter) {
        let known = self.machines[&to].disks.clone();
        if known.get(&from) > disks.get(&from) || disks.get(&to) > known.get(&to) {
            return self.probes.reach_if(self.has_double(from), Probe::ReplacedMachineBarred);
        }
        for (&node, &disk) in disks.iter().filter(|(node, disk)| known.get(node) < Some(disk)) {
            Arc::make_mut(&mut self.machine(to).disks).insert(node, disk);
            self.post(to, Event::PeerSuperseded(node));
        }
        self.post(to, Event::Message(from, message));
    }
}
