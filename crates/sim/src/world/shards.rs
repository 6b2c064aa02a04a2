//! A process's shards, behind the face of one node.

use std::collections::{BTreeMap, VecDeque};

use crank_kernel::KernelId;
use crank_node::{
    Config, Effect, Event, Instant, Node, Now, ReplicaStatus, SavedLog, Shards, WriteId,
};

/// Sorts events among the shards as the server does. They all take their turn at the same moment,
/// but what one says to another waits for the next.
pub(crate) struct Sharded {
    shards: Shards,
    nodes: Vec<Node>,
    /// Each shard numbers its own writes. These are the log's numbers for them, oldest first.
    writes: VecDeque<(WriteId, usize, WriteId)>,
    last_write: WriteId,
}

impl Sharded {
    /// `config` is that of a node that is not split.
    pub fn new(
        config: &Config,
        count: usize,
        logs: &BTreeMap<KernelId, SavedLog>,
        now: Now,
    ) -> Self {
        let shards = Shards::new(&config.placement, config.me, count);
        let node = |shard| Node::new(Config { shard, ..config.clone() }, logs.clone(), now);
        let nodes = shards.iter().map(node).collect();
        Self { shards, nodes, writes: VecDeque::new(), last_write: WriteId(0) }
    }

    /// Tells every replica that nobody knows more than its group's disks.
    pub fn waive_inquiries(&mut self, now: Now) {
        for node in &mut self.nodes {
            for (kernel, _) in node.reaches() {
                node.handle(now, Event::Reached(kernel, Default::default()));
            }
        }
    }

    pub fn handle(&mut self, now: Now, event: Event) {
        let mut to_all = |event: &dyn Fn() -> Event| {
            self.nodes.iter_mut().for_each(|node| node.handle(now, event()));
        };
        let shard = match &event {
            Event::Client { kernel, .. }
            | Event::Archive(kernel, _)
            | Event::Read(kernel, _)
            | Event::Reached(kernel, _)
            | Event::Fetched { kernel, .. }
            | Event::Intervene(kernel, _) => self.shards.of_kernel(*kernel),
            Event::Ran(ran) => self.shards.of_kernel(ran.kernel()),
            Event::Message(from, message) => match self.shards.of_message(message) {
                Some(shard) => shard,
                None => return to_all(&|| Event::Message(*from, message.clone())),
            },
            Event::PeerLost(peer) => return to_all(&|| Event::PeerLost(*peer)),
            Event::PeerSending(peer) => return to_all(&|| Event::PeerSending(*peer)),
            Event::PeerSuperseded(peer) => return to_all(&|| Event::PeerSuperseded(*peer)),
            Event::DiskLost(peer) => return to_all(&|| Event::DiskLost(*peer)),
            Event::Revoked(number) => return to_all(&|| Event::Revoked(*number)),
            Event::Seal => return to_all(&|| Event::Seal),
            Event::DiskFull(full) => return to_all(&|| Event::DiskFull(*full)),
            Event::Cold(is_cold) => return to_all(&|| Event::Cold(*is_cold)),
            Event::Rules(version) => return to_all(&|| Event::Rules(*version)),
            Event::Memory(memory) => return to_all(&|| Event::Memory(*memory)),
            Event::Place(kernel, wanted) => {
                return to_all(&|| Event::Place(*kernel, wanted.clone()));
            }
            Event::Usage(usage) => return to_all(&|| Event::Usage(*usage)),
            Event::Drain => return to_all(&|| Event::Drain),
            Event::Farewell => return to_all(&|| Event::Farewell),
            Event::Stop(step) => return to_all(&|| Event::Stop(*step)),
            Event::Written(synced) => {
                let done =
                    std::iter::from_fn(|| self.writes.pop_front_if(|write| write.0 <= *synced));
                let latest: BTreeMap<_, _> = done.map(|(_, shard, own)| (shard, own)).collect();
                for (shard, own) in latest {
                    self.nodes[shard].handle(now, Event::Written(own));
                }
                return;
            }
        };
        self.nodes[shard].handle(now, event);
    }

    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        let mut effects = Vec::new();
        for (shard, node) in self.nodes.iter_mut().enumerate() {
            let before = effects.len();
            node.poll(now, &mut effects);
            for effect in &mut effects[before..] {
                if let Effect::Write(write) = effect {
                    self.last_write.0 += 1;
                    self.writes.push_back((self.last_write, shard, write.id));
                    write.id = self.last_write;
                }
            }
        }
        effects
    }

    pub fn deadline(&self) -> Instant {
        self.nodes.iter().map(Node::deadline).min().expect("there is at least one shard")
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.nodes.iter().flat_map(Node::status).collect()
    }

    /// The shard that has a kernel.
    pub fn of(&self, kernel: KernelId) -> &Node {
        &self.nodes[self.shards.of_kernel(kernel)]
    }
}
