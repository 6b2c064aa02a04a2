//! One machine, and the process that runs on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::archive::Order;
use crank_node::{Config, Event, NodeId, Placement, ReplicaStatus, Shard};
use crank_storage::{Archive, ArchiveConfig};

use super::clocks::Clocks;
use super::doubles::Disks;
use super::log::Log;
use super::shards::Sharded;
use super::store::FaultyStore;
use crate::{App, Chance, Pace, Shape};

/// What outlives a process: the disk, the clocks and their troubles.
pub(crate) struct Machine {
    pub id: NodeId,
    pub clocks: Clocks,
    pub log: Log,
    /// One for every kernel.
    pub stores: BTreeMap<KernelId, Arc<FaultyStore>>,
    /// The placement as it was last told it, which is on its disk too.
    pub placement: Placement,
    /// The kernels whose replicas have said, on this disk, that they have left their groups.
    pub retired: BTreeSet<KernelId>,
    pub disks: Disks,
    pub pace: Pace,
    pub room: Room,
    /// Its archives finish no order for now.
    pub is_archive_stuck: bool,
    /// The power fails at the persistence step that brings this to zero.
    pub tripwire: Option<u64>,
    /// How many processes have been started here.
    pub boots: u64,
    pub process: Option<Process>,
}

/// How much room there is on a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    Plenty,
    /// The node is warned. Writes to the log still succeed, and those of archives only now and then.
    Short,
    /// Writes to the log wait, and those of archives fail.
    None,
}

/// What the server is around a node.
pub(crate) struct Process {
    pub node: Sharded,
    /// What has happened since the node last had its turn.
    pub inbox: VecDeque<Event>,
    /// When it next has one. Any other wake-up on the agenda is stale.
    pub wake_at: Duration,
    pub paused: bool,
    pub syncing: bool,
    pub archives: BTreeMap<KernelId, Archivist>,
}

/// An archive with its queue. It is at work whenever the queue is not empty.
pub(crate) struct Archivist {
    pub archive: Archive,
    pub orders: VecDeque<Order>,
}

impl Machine {
    pub fn new(id: NodeId, shape: &Shape, chance: &mut Chance) -> Self {
        let uptime = chance.within(Duration::from_secs(100));
        Self {
            id,
            clocks: Clocks::new(uptime, chance.between(0..=40) as i64 - 20),
            log: Log::default(),
            stores: shape.placement.kernels().map(|kernel| (kernel, Arc::default())).collect(),
            placement: shape.placement.clone(),
            retired: BTreeSet::new(),
            disks: Disks::default(),
            pace: shape.pace,
            room: Room::Plenty,
            is_archive_stuck: false,
            tripwire: None,
            boots: 0,
            process: None,
        }
    }

    /// Starts a process on whatever the disk holds.
    pub fn boot(&mut self, now: Duration, shape: &Shape, app: &App, boot: u64) {
        let Shape { timing, limits, settings, .. } = shape;
        let (me, timing, limits) = (self.id, *timing, *limits);
        let config = Config {
            me,
            boot,
            build: Default::default(),
            placement: self.placement.clone(),
            shard: Shard::whole(),
            rules: shape.rules,
            timing,
            limits,
        };
        let archives = self.stores.iter().map(|(&kernel, store)| {
            let config = ArchiveConfig {
                kernel,
                settings: settings.clone(),
                sandbox: app.sandbox.clone(),
                tuning: shape.tuning,
            };
            let archive = Archive::new(config, store.clone());
            (kernel, Archivist { archive, orders: VecDeque::new() })
        });
        self.boots += 1;
        self.process = Some(Process {
            node: Sharded::new(&config, shape.shards, &self.log.synced, self.clocks.read(now)),
            inbox: VecDeque::new(),
            wake_at: Duration::MAX,
            paused: false,
            syncing: false,
            archives: archives.collect(),
        });
    }

    /// Counts one persistence step. True if the power fails at it.
    pub fn trips(&mut self) -> bool {
        self.tripwire = self.tripwire.map(|steps| steps - 1);
        self.tripwire == Some(0)
    }

    /// How its replicas say they are doing. Nothing while it is down.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        self.process.as_ref().map(|process| process.node.status()).unwrap_or_default()
    }

    /// Whether the node has handled every event.
    pub fn is_idle(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.inbox.is_empty())
    }

    /// Whether a replica has asked its archive if a halt still stands, and has had no answer.
    pub fn is_checking_halt(&self, kernel: KernelId) -> bool {
        let mut orders = self.process.iter().flat_map(|process| &process.archives[&kernel].orders);
        orders.any(|order| matches!(order, Order::LookBeyond(_)))
    }

    /// Whether the node has handled every event, and all that it asked to write is synced.
    pub fn is_settled(&self) -> bool {
        self.is_idle() && self.log.unsynced.is_empty()
    }
}
