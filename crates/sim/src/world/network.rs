//! The wires between machines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use crank_node::sizes::encoded_bytes;
use crank_node::{Message, NodeId};

use super::doubles::Disks;
use crate::{Chance, Shape};

/// How many messages are kept to be echoed.
const ECHOES_MAX: usize = 64;

/// A message on its way.
#[derive(Clone)]
pub(crate) struct Letter {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
    pub disks: Disks,
}

/// The odds of each mishap, for every message.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Weather {
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
    /// For a message between archives, which check what they get. The rest trust their connection.
    pub garbling: f64,
    /// That it is kept for an echo.
    pub echo: f64,
    /// That the news of a death does not reach a peer.
    pub missed_alarm: f64,
}

/// Decides whether and when each message arrives. In fair weather it is like TCP: two connections
/// for each pair of nodes, one of them for bulk, and each keeps its order.
pub(crate) struct Network {
    chance: Chance,
    latency: Duration,
    pub weather: Weather,
    /// What each connection carries, if that is limited.
    pub bytes_per_second: Option<u32>,
    /// From whom to whom every message takes so much longer.
    pub delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// From whom to whom nothing passes, and for how many reasons, since partitions overlap.
    cuts: BTreeMap<(NodeId, NodeId), u32>,
    /// The nodes whose traffic is held up, in and out, and until when.
    clogs: BTreeMap<NodeId, Duration>,
    /// When the last message on each connection arrives.
    connections: BTreeMap<(NodeId, NodeId, bool), Duration>,
    echoes: Vec<Letter>,
}

impl Network {
    pub fn new(chance: Chance, shape: &Shape) -> Self {
        let pairs = shape.node_ids().flat_map(|from| shape.node_ids().map(move |to| (from, to)));
        let distant = pairs.filter(|&(from, to)| shape.site_of(from) != shape.site_of(to));
        Self {
            chance,
            latency: shape.pace.message,
            weather: Weather::default(),
            bytes_per_second: None,
            delays: distant.map(|pair| (pair, shape.site_round_trip / 2)).collect(),
            cuts: BTreeMap::new(),
            clogs: BTreeMap::new(),
            connections: BTreeMap::new(),
            echoes: Vec::new(),
        }
    }

    /// When a message that is sent now arrives: never, once or twice.
    pub fn arrivals(&mut self, now: Duration, letter: &Letter) -> [Option<Duration>; 2] {
        let Letter { from, to, .. } = *letter;
        // Even a message that is lost now may turn up later.
        if self.chance.odds(self.weather.echo) {
            if self.echoes.len() == ECHOES_MAX {
                self.echoes.swap_remove(self.chance.index(ECHOES_MAX));
            }
            self.echoes.push(letter.clone());
        }
        if self.cuts.contains_key(&(from, to)) || self.chance.odds(self.weather.loss) {
            return [None, None];
        }
        let clogs = [from, to].into_iter().filter_map(|node| self.clogs.get(&node).copied());
        let mut arrival = clogs.fold(now, Duration::max) + self.chance.about(self.latency);
        arrival += self.delays.get(&(from, to)).copied().unwrap_or_default();
        let crossing = self.crossing(&letter.message);
        if self.chance.odds(self.weather.reordering) {
            arrival += self.detour();
        } else {
            let last = self.connections.entry((from, to, letter.message.is_bulk())).or_default();
            arrival = arrival.max(*last) + crossing;
            *last = arrival;
        }
        let again = self.chance.odds(self.weather.duplication).then(|| arrival + self.detour());
        [Some(arrival), again]
    }

    /// The time from the arrival of a message's first byte to that of its last.
    pub fn crossing(&self, message: &Message) -> Duration {
        let time = |rate| Duration::from_secs(encoded_bytes(message) as u64) / rate;
        self.bytes_per_second.map_or(Duration::ZERO, time)
    }

    /// When `peer` sees its connection close, if `dead` dies now.
    pub fn alarm(&mut self, now: Duration, dead: NodeId, peer: NodeId) -> Option<Duration> {
        let missed = self.chance.odds(self.weather.missed_alarm);
        let heard = !missed && !self.cuts.contains_key(&(dead, peer));
        heard.then(|| now + self.chance.about(self.latency))
    }

    /// Perhaps flips a bit.
    pub fn garble(&mut self, bytes: &mut Bytes) {
        if self.chance.odds(self.weather.garbling) {
            let mut garbled = bytes.to_vec();
            garbled[self.chance.index(bytes.len())] ^= 1 << self.chance.between(0..=7);
            *bytes = garbled.into();
        }
    }

    /// A message from the past, if any was kept.
    pub fn echo(&mut self) -> Option<Letter> {
        (!self.echoes.is_empty()).then(|| self.chance.pick(&self.echoes))
    }

    pub fn forget_echoes(&mut self) {
        self.echoes.clear();
    }

    pub fn cut(&mut self, links: &BTreeSet<(NodeId, NodeId)>) {
        for &link in links {
            *self.cuts.entry(link).or_default() += 1;
        }
    }

    pub fn mend(&mut self, links: &BTreeSet<(NodeId, NodeId)>) {
        self.cuts.retain(|link, reasons| {
            *reasons -= u32::from(links.contains(link));
            *reasons > 0
        });
    }

    pub fn cut_links(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.cuts.keys().copied()
    }

    pub fn clog(&mut self, node: NodeId, until: Duration) {
        self.clogs.insert(node, until);
    }

    /// Fair weather, and no cuts. What is under way still arrives when it was going to.
    pub fn heal(&mut self) {
        self.weather = Weather::default();
        self.cuts.clear();
        self.clogs.clear();
    }

    fn detour(&mut self) -> Duration {
        self.chance.time(self.latency, self.latency + Duration::from_millis(300))
    }
}
