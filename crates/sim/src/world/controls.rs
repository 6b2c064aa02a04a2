//! What can be done to the world from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Event, Intervention, NodeId, Placement, ReplicaState, SavedLog};
use crank_storage::{HALT, Store};

use super::store::Files;
use super::{Chore, Room, Step, World};
use crate::probe::Probe;

/// How a process ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Death {
    /// It is killed, and its peers see their connections close.
    Killed,
    /// Its machine goes dark, and nobody is told.
    PowerLoss,
}

/// A copy of all that is durable on one machine. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub(crate) logs: BTreeMap<KernelId, SavedLog>,
    pub(crate) files: BTreeMap<KernelId, Files>,
    /// Without one, the node is told what it was last told.
    pub(crate) placement: Option<Placement>,
}

impl World {
    /// Whether a node's process runs, or is merely paused.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.machines[&node].process.is_some()
    }

    /// Starts a node, unless it is up.
    pub fn start(&mut self, node: NodeId) {
        if self.is_up(node) {
            return;
        }
        self.tell(format_args!("n{node} starts"));
        let machine = self.machines.get_mut(&node).expect("there is such a node");
        machine.boot(self.now, &self.shape, &self.app, self.chance.between(0..=u64::MAX));
        // All who know more than a group's disks may be out of reach, so no other promise may rest on their word.
        if let Some(process) = machine.process.as_mut().filter(|_| self.known_batches.is_none()) {
            process.node.waive_inquiries(machine.clocks.read(self.now));
        }
        self.judge.started(node, machine.clocks.read(self.now).steady);
        if machine.room != Room::Plenty {
            self.post(node, Event::DiskFull(true));
        }
        let first_tick = self.chance.within(self.shape.archive_tick);
        self.later(node, first_tick, Chore::Tick);
        self.wake_soon(node);
    }

    /// Ends a node's process. Of its unsynced writes, the first few may survive.
    pub fn stop(&mut self, node: NodeId, death: Death) {
        self.end_double(node);
        let machine = self.machines.get_mut(&node).expect("there is such a node");
        if machine.process.is_none() {
            return;
        }
        let statuses = machine.statuses();
        let recovering = statuses.iter().any(|status| status.state == ReplicaState::CatchingUp);
        self.probes.reach_if(recovering && machine.boots > 1, Probe::CrashWhileRecovering);
        machine.process = None;
        machine.tripwire = None;
        machine.clocks.resume(self.now);
        for store in machine.stores.values().filter(|_| death == Death::PowerLoss) {
            let returned = store.folder().lose_power(&mut self.chance);
            self.probes.reach_if(returned, Probe::DeletedFileReturned);
        }

        let unsynced = machine.log.unsynced.len();
        let none = machine.room == Room::None || self.chance.one_in(2);
        let surviving = if none { 0 } else { self.chance.index(unsynced + 1) };
        self.make_durable(node, surviving);
        self.machine(node).log.unsynced.clear();
        self.probes.reach_if(surviving > 0, Probe::UnsyncedWritesSurvived);
        self.probes.reach_if(surviving < unsynced, Probe::UnsyncedWritesLost);
        self.tell(format_args!("n{node} ends: {death:?}, keeping {surviving}/{unsynced} writes"));

        self.replies.extend(self.judge.clients.orphan(node).into_iter().map(|lost| (lost, None)));
        for peer in self.shape.node_ids().filter(|&peer| death == Death::Killed && peer != node) {
            if let Some(time) = self.network.alarm(self.now, node, peer) {
                self.agenda.add(time, Step::Alarm { dead: node, peer });
            }
        }
    }

    /// Stops a process in its tracks. If it is `suspended`, its steady clock stops too.
    pub fn pause(&mut self, node: NodeId, suspended: bool) {
        let now = self.now;
        let machine = self.machine(node);
        let Some(process) = &mut machine.process else { return };
        (process.paused, process.wake_at) = (true, Duration::MAX);
        if suspended {
            machine.clocks.suspend(now);
        }
        self.tell(format_args!("n{node} is {}", if suspended { "suspended" } else { "paused" }));
    }

    /// Lets a paused process go on. It finds its connections in any order, each with its backlog.
    pub fn resume(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).expect("there is such a node");
        let Some(process) = machine.process.as_mut().filter(|process| process.paused) else {
            return;
        };
        process.paused = false;
        machine.clocks.resume(self.now);
        let mut turns = BTreeMap::new();
        process.inbox.make_contiguous().sort_by_cached_key(|event| {
            let source = match event {
                Event::Message(peer, _) | Event::PeerLost(peer) => Some(*peer),
                Event::Client { .. } => None,
                _ => Some(node),
            };
            *turns.entry(source).or_insert_with(|| self.chance.between(0..=u64::MAX))
        });
        self.tell(format_args!("n{node} resumes"));
        self.wake_soon(node);
    }

    /// Lets nothing pass over these links, each from one node to another.
    pub fn cut(&mut self, links: &BTreeSet<(NodeId, NodeId)>) {
        self.tell(format_args!("cut {:?}", Links(links)));
        self.network.cut(links);
    }

    /// Undoes one [`cut`](Self::cut).
    pub fn mend(&mut self, links: &BTreeSet<(NodeId, NodeId)>) {
        self.tell(format_args!("mend {:?}", Links(links)));
        self.network.mend(links);
    }

    /// A copy of a node's disk, as a loss of power would leave it.
    pub fn copy_disk(&self, node: NodeId) -> Disk {
        let machine = &self.machines[&node];
        let files = machine.stores.iter().map(|(&id, store)| (id, store.folder().files.clone()));
        Disk {
            logs: machine.log.synced.clone(),
            files: files.collect(),
            placement: Some(machine.placement.clone()),
        }
    }

    /// Gives a node another disk.
    ///
    /// # Panics
    /// If the node is up.
    pub fn swap_disk(&mut self, node: NodeId, mut disk: Disk) {
        assert!(!self.is_up(node), "a disk is swapped while its node is down");
        let machine = self.machines.get_mut(&node).expect("there is such a node");
        machine.log.synced = disk.logs;
        machine.retired.clear();
        if let Some(placement) = disk.placement {
            machine.placement = placement;
        }
        for (&kernel, store) in &machine.stores {
            let halt = store.get(HALT);
            store.folder().replace(disk.files.remove(&kernel).unwrap_or_default());
            let is_kept = matches!(halt, Ok(Some(_))) && halt == store.get(HALT);
            let stands = is_kept && self.judge.replicas.is_halted(node, kernel);
            self.judge.replicas.may_unhalt(node, kernel);
            if stands {
                self.judge.replicas.must_not_answer(node, kernel);
            }
        }
    }

    /// Sets a node's wall clock so far ahead of the true time.
    pub fn set_clock(&mut self, node: NodeId, error_ms: i64) {
        self.tell(format_args!("n{node}'s clock jumps to {error_ms:+} ms"));
        self.machine(node).clocks.error_ms = error_ms;
    }

    /// Lets much time pass in an instant, while every node is down. No message lasts that long.
    pub(crate) fn skip(&mut self, time: Duration) {
        assert!(!self.shape.node_ids().any(|node| self.is_up(node)), "a node would notice");
        self.tell(format_args!("{time:?} pass"));
        self.agenda.retain(|step| !matches!(step, Step::Arrive(_)));
        self.network.forget_echoes();
        self.judge.skipped += time;
        self.machines.values_mut().for_each(|machine| machine.clocks.skipped += time);
    }

    /// Acts as the operator on one replica.
    pub fn intervene(&mut self, node: NodeId, kernel: KernelId, intervention: Intervention) {
        self.tell(format_args!("n{node} k{kernel} operator: {intervention:?}"));
        match intervention {
            Intervention::Diverge => self.judge.replicas.may_halt(node, kernel),
            Intervention::Repair => self.judge.replicas.may_unhalt(node, kernel),
            _ => {}
        }
        self.post(node, Event::Intervene(kernel, intervention));
    }

    pub(crate) fn set_room(&mut self, node: NodeId, room: Room) {
        let before = std::mem::replace(&mut self.machine(node).room, room);
        if before != room {
            self.tell(format_args!("n{node}'s room on disk: {room:?}"));
            self.post(node, Event::DiskFull(room != Room::Plenty));
            self.begin_sync(node);
        }
    }

    /// Delivers a message from the past once more.
    pub(crate) fn echo(&mut self) {
        if let Some(letter) = self.network.echo() {
            self.probes.reach(Probe::EchoDelivered);
            self.agenda.add(self.now, Step::Arrive(Box::new(letter)));
        }
    }
}

/// Prints links as `1>2`.
struct Links<'a>(&'a BTreeSet<(NodeId, NodeId)>);

impl std::fmt::Debug for Links<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.iter().try_for_each(|(from, to)| write!(formatter, "{from}>{to} "))
    }
}
