//! The cluster that a seed builds.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use crank_kernel::{Quotas, Settings};
use crank_node::{Limits, NodeId, Placement, Timing, Wanted};
use crank_storage::Tuning;

use crate::Chance;

/// A key window that outlasts every run.
const LONG_WINDOW_MS: u64 = 900_000;

/// A cluster's size, its configuration and the speed of its machines.
#[derive(Debug, Clone)]
pub struct Shape {
    /// How many nodes there are. They are numbered from 1.
    pub nodes: u64,
    /// They are dealt out to so many sites.
    pub sites: u64,
    /// Between any two of those.
    pub site_round_trip: Duration,
    /// How many shards each is split into.
    pub shards: usize,
    /// Where the replicas are.
    pub placement: Placement,
    /// What the kernels are born with.
    pub settings: Settings,
    /// The version of the rules that the cluster is founded under.
    pub rules: u8,
    /// The nodes' timeouts.
    pub timing: Timing,
    /// The nodes' limits.
    pub limits: Limits,
    /// The archives' sizes.
    pub tuning: Tuning,
    /// How long things usually take.
    pub pace: Pace,
    /// How often the archives get a tick besides the node's own, which makes them less patient.
    pub archive_tick: Duration,
    /// Whether messages go through their encoding. That is slower, so some seeds skip it.
    pub encodes: bool,
    /// Whether threads wait for cores, so that nodes save packets.
    pub is_contended: bool,
}

/// How long a healthy machine usually takes over each kind of work.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// For a message to reach another node.
    pub message: Duration,
    /// To sync the log.
    pub sync: Duration,
    /// To perform a run.
    pub run: Duration,
    /// A run takes this many times its own estimate on top, so that a kernel can be given too much.
    pub run_estimates: u32,
    /// To carry out an order to an archive.
    pub archive: Duration,
}

impl Shape {
    /// A cluster with the production defaults, on ordinary machines. Its leaders log no switch of the rules.
    pub fn new(nodes: u64, kernels: u32, replicas: usize) -> Self {
        let ids: Vec<NodeId> = (1..=nodes).map(NodeId).collect();
        let millisecond = Duration::from_millis(1);
        Self {
            nodes,
            sites: 1,
            site_round_trip: Duration::ZERO,
            shards: 1,
            placement: Placement::spread(&ids, kernels, replicas),
            settings: Settings::new(kernels),
            rules: crank_kernel::FIRST_RULES,
            timing: Timing::default(),
            limits: Limits::default(),
            tuning: Tuning::default(),
            pace: Pace {
                message: millisecond,
                sync: millisecond,
                run: millisecond,
                run_estimates: 0,
                archive: millisecond * 5,
            },
            archive_tick: Duration::from_secs(3_600),
            encodes: true,
            is_contended: false,
        }
    }

    /// A small cluster whose limits are so tight that what is rare in production, such as a
    /// checkpoint, a cut log or a full queue, happens all the time.
    pub(crate) fn draw(chance: &mut Chance) -> Self {
        let replicas = chance.pick(&[1, 3, 3, 3, 3, 3, 5, 5]);
        let nodes = replicas as u64 + chance.pick(&[0, 0, 0, 1, 2, 4]);
        let kernels = chance.pick(&[1, 1, 2, 2, 2, 3, 4]);
        let heartbeat = Duration::from_millis(chance.between(30..=100));
        // Where keys expire, batches are short, so that requests wait in queues while their keys age.
        let forgets_keys = chance.one_in(4);
        let fuel_max = if forgets_keys { 500_000 } else { 20_000_000 };
        let mut usually = |most_ms| chance.time(Duration::from_micros(100), ms(most_ms));
        Self {
            pace: Pace {
                message: usually(8),
                sync: usually(15),
                run: usually(8),
                run_estimates: 0,
                archive: usually(30),
            },
            timing: Timing { heartbeat, election: heartbeat * chance.between(5..=8) as u32 },
            limits: Limits {
                operations: chance.scale(8..=2_000) as usize,
                queued_requests: chance.scale(2..=500) as usize,
                batches_in_flight: chance.between(1..=12),
                beat: std::time::Duration::from_micros(chance.between(0..=3000)),
                // The few packets of a seed then need no carriers, one and all in turn, or always all.
                direct_packets: if heartbeat.as_millis().is_multiple_of(3) { 30 } else { 0 },
                batch_bytes: chance.scale(64..=65_535) as usize,
                batch_fuel: chance.scale(100_000..=fuel_max),
                checkpoint_bytes: chance.scale(512..=65_535),
                checkpoint_fuel: chance.scale(1_000_000..=1_000_000_000),
            },
            tuning: Tuning {
                piece_bytes: chance.scale(512..=65_535) as usize,
                chunk_bytes: chance.scale(2_048..=262_143) as usize,
                sealed_bytes: chance.scale(1 << 13..=1 << 30) as usize,
                supply_bytes_per_tick: chance.scale(1 << 16..=1 << 24) as usize,
                ..Tuning::default()
            },
            archive_tick: chance.time(ms(60), ms(4_000)),
            settings: Settings {
                quotas: Quotas {
                    vat_backlog: chance.scale(4..=10_000),
                    kernel_backlog: chance.scale(8..=65_535),
                    window_messages: chance.scale(2..=4_096),
                    window_bytes: chance.scale(256..=1 << 22),
                    ..Quotas::default()
                },
                key_window_ms: if forgets_keys {
                    chance.scale(256..=8_000)
                } else {
                    LONG_WINDOW_MS
                },
                kernels,
            },
            encodes: chance.one_in(3),
            shards: chance.pick(&[1, 1, 2, 3]).min(kernels as usize),
            // No draw of its own, which would give the seeds that once failed other faults.
            is_contended: heartbeat.as_millis().is_multiple_of(2),

            ..Self::new(nodes, kernels, replicas)
        }
    }

    /// The same in several sites. If each has as many nodes, every kernel's replicas are spread evenly over them.
    pub fn in_sites(self, sites: u64, site_round_trip: Duration) -> Self {
        Self { sites, site_round_trip, ..self }
    }

    /// The same with other nodes: either voters in one site and room for standbys in another, or three sites of which none has a majority.
    pub(crate) fn draw_sites(self, has_standbys: bool, chance: &mut Chance) -> Self {
        let replicas = chance.pick(&[3, 3, 5]);
        let (sites, each) = if has_standbys { (2, replicas + 1) } else { (3, 2) };
        let round_trip = chance.time(ms(1), self.timing.election / 8);
        let mut shape = Self { nodes: sites * each, ..self }.in_sites(sites, round_trip);
        let group = |_| {
            let mut members = Vec::from_iter(shape.node_ids());
            if has_standbys {
                members = chance.shuffled(shape.site(0));
            } else {
                members.rotate_left(chance.index(shape.nodes as usize));
            }
            members.truncate(replicas as usize);
            Wanted { members, ..Wanted::default() }
        };
        shape.placement = Placement::new(shape.placement.kernels().map(group).collect());
        shape
    }

    /// The nodes of one site. The sites are numbered from 0.
    pub fn site(&self, site: u64) -> BTreeSet<NodeId> {
        self.node_ids().filter(|&node| self.site_of(node) == site).collect()
    }

    /// The site of one node.
    pub fn site_of(&self, node: NodeId) -> u64 {
        (node.0 - 1) % self.sites
    }

    /// Every node.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.nodes).map(NodeId)
    }

    /// How many replicas each kernel has.
    pub fn replicas(&self) -> usize {
        self.placement.kernels().map(|kernel| self.placement.group(kernel).len()).min().unwrap_or(0)
    }

    /// Whether keys expire within a run.
    pub(crate) fn forgets_keys(&self) -> bool {
        self.settings.key_window_ms < LONG_WINDOW_MS
    }

    /// Has it keep every key for longer than any seed takes.
    pub(crate) fn keep_keys(&mut self) {
        self.settings.key_window_ms = 100 * LONG_WINDOW_MS;
        self.rules = crank_kernel::RULES;
    }

    /// How many of a group make a majority.
    pub fn majority(&self) -> usize {
        self.replicas() / 2 + 1
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (nodes, kernels, replicas) = (self.nodes, self.settings.kernels, self.replicas());
        write!(formatter, "{kernels} kernels x {replicas} replicas on {nodes} nodes")
    }
}

/// So many milliseconds.
pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
