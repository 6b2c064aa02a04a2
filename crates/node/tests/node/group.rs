//! A driver whose disks, kernels and network take no time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crank_kernel::{
    ActorId, BatchIndex, Hash, Kernel, KernelId, Key, Optimize, RequestParts, Sandbox, Settings,
    Time,
};
use crank_node::archive::{Checkpoint, Order, Recorded, Report};
use crank_node::sizes::FRAME_BYTES_MAX;
use crank_node::{
    Build, Config, Effect, Event, Instant, Intervention, Limits, Node, NodeId, Now, Operation,
    Placement, Remark, ReplicaState, ReplicaStatus, Reply, SavedLog, Shard, Stop, Ticket, Timing,
    Until, Usage,
};

use crate::checkpoints::Checkpoints;

/// This build keeps keys for one minute, and all others for fifteen.
pub const OTHER_RULES: Build = Build(2);
pub const KERNEL: KernelId = KernelId(0);
pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

pub struct Group {
    /// A larger message is dropped, as the server drops it.
    pub frame_bytes: usize,
    pub largest_message_bytes: usize,
    /// This node's kernel never comes back from a run.
    pub frozen: Option<NodeId>,
    /// This node's runs wait in `waiting` for as long as it is named here.
    pub slow: Option<NodeId>,
    /// This node's evidence of a divergence waits there likewise.
    pub preserving: Option<NodeId>,
    /// So do these nodes' loads.
    pub loading: Vec<NodeId>,
    /// And this node's reads of its log.
    pub reading: Option<NodeId>,
    waiting: Vec<(NodeId, Effect)>,
    /// If there is this list, each run's result waits in it for the next step of time.
    pub late_runs: Option<Vec<(NodeId, Event)>>,
    /// These nodes' writes take so long.
    pub write_times: BTreeMap<NodeId, Duration>,
    unsynced: Vec<(Duration, NodeId, Event)>,
    /// These two nodes hear nothing from each other.
    pub cut: Option<[NodeId; 2]>,
    /// Each node's archive says this of its history when it seals a checkpoint, and zeros if it is not named.
    pub histories: BTreeMap<NodeId, Hash>,
    /// The checkpoints that archives were told to keep.
    pub kept: Vec<(NodeId, BatchIndex)>,
    /// Without these, no checkpoint is ever kept, and every load starts from the first batch.
    pub checkpoints: Option<Checkpoints>,
    /// What each node runs from its next start, if not build 0.
    pub builds: BTreeMap<NodeId, Build>,
    down: Vec<NodeId>,
    /// If there is this list, it gets the messages for nodes that are down, each with its receiver.
    pub backlog: Option<Vec<(NodeId, Event)>>,
    /// Every load on this node panics.
    pub unloadable: Option<NodeId>,
    /// Every run on this node finds no memory.
    pub out_of_memory: Option<NodeId>,
    /// One message of each kind and size that was sent, encoded.
    pub samples: BTreeMap<(u8, usize), Vec<u8>>,
    /// From their next start, the nodes take the kernel for the one that keeps the cluster map.
    pub is_control: bool,
    pub replies: Vec<Reply>,
    /// How many runs have been performed.
    pub runs: usize,
    pub remarks: Vec<(NodeId, Remark)>,
    pub disks: BTreeMap<NodeId, SavedLog>,
    limits: Limits,
    members: Vec<NodeId>,
    boots: u64,
    /// For how long both clocks of each node have stood still.
    slept: BTreeMap<NodeId, Duration>,
    nodes: BTreeMap<NodeId, Node>,
    events: VecDeque<(NodeId, Event)>,
    sandbox: Sandbox,
    elapsed: Duration,
    tickets: u64,
}

impl Group {
    /// A group that serves, led by node 1.
    pub fn start() -> Self {
        Self::with_limits(Limits::default())
    }

    pub fn with_limits(limits: Limits) -> Self {
        Self::of(&NODES, limits)
    }

    pub fn of(members: &[NodeId], limits: Limits) -> Self {
        let mut group = Self {
            frame_bytes: FRAME_BYTES_MAX,
            largest_message_bytes: 0,
            frozen: None,
            slow: None,
            preserving: None,
            loading: Vec::new(),
            reading: None,
            waiting: Vec::new(),
            late_runs: None,
            write_times: BTreeMap::new(),
            unsynced: Vec::new(),
            cut: None,
            histories: BTreeMap::new(),
            kept: Vec::new(),
            checkpoints: None,
            builds: BTreeMap::new(),
            down: Vec::new(),
            backlog: None,
            unloadable: None,
            out_of_memory: None,
            samples: BTreeMap::new(),
            is_control: false,
            replies: Vec::new(),
            runs: 0,
            remarks: Vec::new(),
            disks: BTreeMap::new(),
            limits,
            members: members.to_vec(),
            boots: 0,
            slept: BTreeMap::new(),
            nodes: BTreeMap::new(),
            events: VecDeque::new(),
            sandbox: crank_code_cache::sandbox(Optimize::None).unwrap(),
            elapsed: Duration::ZERO,
            tickets: 0,
        };
        members.iter().for_each(|&node| group.boot(node));
        group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
        group
    }

    /// Starts a node, or starts it again, with what its disk holds.
    pub fn boot(&mut self, me: NodeId) {
        self.boots += 1;
        self.down.retain(|&node| node != me);
        self.late_runs.iter_mut().for_each(|runs| runs.retain(|(node, _)| *node != me));
        let placement = Placement::spread(&self.members, 1, self.members.len());
        let config = Config {
            me,
            boot: self.boots,
            build: self.builds.get(&me).copied().unwrap_or_default(),
            placement: if self.is_control { placement.with_control(KERNEL) } else { placement },
            shard: Shard::whole(),
            rules: crank_kernel::FIRST_RULES,
            timing: Timing::default(),
            limits: self.limits,
        };
        let logs = self.disks.get(&me).map(|log| (KERNEL, log.clone())).into_iter().collect();
        self.nodes.insert(me, Node::new(config, logs, self.now()));
    }

    /// The node does nothing until it is started again.
    pub fn kill(&mut self, node: NodeId) {
        self.down.push(node);
    }

    /// Lets a node that was [killed](Self::kill) go on, as after a pause.
    pub fn resume(&mut self, node: NodeId) {
        self.down.retain(|&it| it != node);
    }

    /// Gives a node the memory, the disk and the clocks that it has in a group whose run has been the same so far.
    pub fn roll_back(&mut self, node: NodeId, mut earlier: Self) {
        self.slept.insert(node, self.elapsed - earlier.elapsed);
        self.nodes.extend(earlier.nodes.remove_entry(&node));
        self.disks.extend(earlier.disks.remove_entry(&node));
    }

    /// Ends the run of the [slow](Self::slow) node, and says how many that has called for without a poll.
    pub fn end_slow_run(&mut self) -> usize {
        let Some((node, Effect::Run(run))) = self.waiting.pop() else { panic!("no run waits") };
        let (now, shard) = (self.now(), self.nodes.get_mut(&node).unwrap());
        shard.handle(now, Event::Ran(run.perform()));
        self.waiting.extend(shard.take_runs().map(|run| (node, Effect::Run(run))));
        self.waiting.len()
    }

    pub fn has_done(&self, node: NodeId, step: Stop) -> bool {
        self.nodes[&node].has_done(step)
    }

    pub fn intervene(&mut self, node: NodeId, intervention: Intervention) {
        self.post(node, Event::Intervene(KERNEL, intervention));
    }

    pub fn status(&self, node: NodeId) -> ReplicaStatus {
        self.nodes[&node].status().remove(0)
    }

    pub fn is_level(&self, node: NodeId) -> bool {
        self.nodes[&node].is_level(KERNEL)
    }

    pub fn tail(&self, node: NodeId) -> Option<Vec<Recorded>> {
        self.nodes[&node].tail(KERNEL)
    }

    /// Whether every replica serves under this leader.
    pub fn is_served_by(&self, leader: NodeId) -> bool {
        let mut statuses = self.members.iter().map(|&node| self.status(node));
        statuses.all(|it| (it.state, it.leader) == (ReplicaState::Serving, Some(leader)))
    }

    pub fn post(&mut self, node: NodeId, event: Event) {
        self.events.push_back((node, event));
    }

    pub fn ask(&mut self, node: NodeId, operation: Operation) {
        self.tickets += 1;
        let (ticket, patience) = (Ticket(self.tickets), Duration::from_secs(5));
        self.post(
            node,
            Event::Client { ticket, kernel: KERNEL, operation, age: Duration::ZERO, patience },
        );
    }

    /// Asks, and waits for the reply.
    pub fn perform(&mut self, node: NodeId, operation: Operation) -> Reply {
        self.replies.clear();
        self.ask(node, operation);
        self.wait_until("there is a reply", |group| !group.replies.is_empty());
        self.replies.remove(0)
    }

    #[track_caller]
    pub fn wait_until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let end = self.elapsed + Duration::from_secs(60);
        while !is_so(self) {
            let statuses = || Vec::from_iter(self.members.iter().map(|&node| self.status(node)));
            assert!(self.elapsed < end, "it never came true that {what}: {:#?}", statuses());
            self.elapsed += Duration::from_millis(10);
            self.settle();
        }
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.elapsed + time;
        self.wait_until("time has passed", |group| group.elapsed >= end);
    }

    pub fn now(&self) -> Now {
        clocks_after(self.elapsed)
    }

    fn settle(&mut self) {
        let (elapsed, slept) = (self.elapsed, self.slept.clone());
        let now = |node| clocks_after(elapsed - slept.get(&node).copied().unwrap_or_default());
        self.events.extend(self.late_runs.iter_mut().flat_map(std::mem::take));
        let synced = self.unsynced.extract_if(.., |(due, ..)| *due <= self.elapsed);
        self.events.extend(synced.map(|(_, node, event)| (node, event)));
        for (node, effect) in std::mem::take(&mut self.waiting) {
            self.carry_out(node, effect);
        }
        loop {
            for (node, event) in self.events.drain(..).filter(|(node, _)| !self.down.contains(node))
            {
                self.nodes.get_mut(&node).unwrap().handle(now(node), event);
            }
            let running = self.members.iter().filter(|node| !self.down.contains(node));
            for node in Vec::from_iter(running.copied()) {
                let mut effects = Vec::new();
                self.nodes.get_mut(&node).unwrap().poll(now(node), &mut effects);
                effects.into_iter().for_each(|effect| self.carry_out(node, effect));
            }
            if self.events.is_empty() {
                return;
            }
        }
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Send(to, _) if self.cut == Some([node, to]) || self.cut == Some([to, node]) => {
            }
            Effect::Send(to, message) if self.down.contains(&to) && self.backlog.is_some() => {
                self.backlog.get_or_insert_default().push((to, Event::Message(node, message)));
            }
            Effect::Send(to, message) => {
                let encoded = postcard::to_allocvec(&message).unwrap();
                let bytes = encoded.len();
                self.samples.entry((encoded[1], bytes)).or_insert(encoded);
                self.largest_message_bytes = self.largest_message_bytes.max(bytes);
                if bytes <= self.frame_bytes {
                    self.post(to, Event::Message(node, message));
                }
            }
            // No log is ever cut.
            Effect::Write(write) => {
                let disk = self.disks.entry(node).or_default();
                if let Some(first) = write.entries.first() {
                    disk.entries.retain(|entry| entry.position.index < first.position.index);
                }
                disk.entries.extend(write.entries);
                disk.label = Some(write.label);
                let written = Event::Written(write.id);
                match self.write_times.get(&node) {
                    Some(&syncing) => {
                        let usage = Event::Usage(Usage::of_sync(syncing));
                        let due = self.elapsed + syncing;
                        self.unsynced.extend([usage, written].map(|event| (due, node, event)));
                    }
                    None => self.post(node, written),
                }
            }
            Effect::Read(..) if self.reading == Some(node) => self.waiting.push((node, effect)),
            Effect::Read(_, index) => {
                let entry = self.disks[&node].entries[index.0 as usize - 1].clone();
                self.post(node, Event::Read(KERNEL, entry));
            }
            Effect::Run(_) if self.slow == Some(node) => self.waiting.push((node, effect)),
            Effect::Archive(_, Order::Load { .. }) if self.loading.contains(&node) => {
                self.waiting.push((node, effect));
            }
            Effect::Run(_) if self.out_of_memory == Some(node) => {
                let fault = crank_sandbox::Fault::Shortage("no stack for guests".into());
                self.post(node, Event::Ran(crank_node::Ran::failed(KERNEL, fault.into())));
            }
            Effect::Run(run) if self.frozen != Some(node) => {
                self.runs += 1;
                let ran = Event::Ran(run.perform());
                match &mut self.late_runs {
                    Some(late) => late.push((node, ran)),
                    None => self.post(node, ran),
                }
            }
            Effect::Archive(_, Order::Load { .. }) if self.unloadable == Some(node) => {
                self.post(node, Event::Archive(KERNEL, Report::Panicked("in a restore".into())));
            }
            Effect::Archive(_, Order::Load { at_least }) => {
                let loaded = self.checkpoints.as_mut().map(|it| it.load(node, at_least));
                let ((batch, records), mut settings) =
                    (loaded.unwrap_or_default(), Settings::new(1));
                if self.builds.get(&node) == Some(&OTHER_RULES) {
                    settings.key_window_ms = 60_000;
                }
                let kernel =
                    Kernel::restore(KERNEL, settings, self.sandbox.clone(), records.into_iter());
                let (kernel, (root, history)) = (Box::new(kernel.unwrap()), Default::default());
                let checkpoint = Checkpoint { batch, root, history };
                self.post(node, Event::Archive(KERNEL, Report::Loaded { kernel, checkpoint }));
            }
            Effect::Archive(_, Order::Seal { delta, .. }) => {
                let history = self.histories.get(&node).copied().unwrap_or_default();
                let checkpoint =
                    Checkpoint { batch: delta.batch(), root: Hash::default(), history };
                if let Some(checkpoints) = &mut self.checkpoints {
                    checkpoints.seal(node, delta);
                }
                self.post(node, Event::Archive(KERNEL, Report::Sealed(checkpoint)));
            }
            Effect::Archive(_, Order::Preserve(_)) if self.preserving == Some(node) => {
                self.waiting.push((node, effect));
            }
            Effect::Archive(_, Order::Preserve(evidence)) => {
                self.post(node, Event::Archive(KERNEL, Report::Preserved(evidence.batch)));
            }
            Effect::Archive(_, Order::Keep(batch)) => {
                self.kept.push((node, batch));
                if let Some(checkpoints) = &mut self.checkpoints {
                    checkpoints.keep(node, batch);
                    self.post(node, Event::Archive(KERNEL, Report::Kept(batch)));
                }
            }
            Effect::Inquire(_) => self.post(node, Event::Reached(KERNEL, Default::default())),
            Effect::Reply(_, reply) => self.replies.push(reply),
            Effect::Remark(_, remark) => self.remarks.push((node, remark)),
            _ => {}
        }
    }
}

fn clocks_after(elapsed: Duration) -> Now {
    Now { steady: Instant(elapsed), wall: Time(1_800_000_000_000 + elapsed.as_millis() as u64) }
}

/// A call, which a kernel refuses as being of an unknown type unless `change` gives it another reason.
pub fn call(change: impl FnOnce(&mut RequestParts)) -> Operation {
    let mut request = RequestParts {
        principal: String::new(),
        key: Key::Text("key".into()),
        actor: ActorId::new("firm", "a"),
        method: "open".into(),
        argument: Default::default(),
    };
    change(&mut request);
    Operation::Call(request.into(), Until::Finished)
}
