//! Machines, the network between them, and time.
//!
//! This file is the server's part: it hands each node its events, and carries out the node's effects
//! after a delay that the seed draws. `persistence.rs` does the disks, and `controls.rs` is how faults
//! get in.

mod clocks;
mod controls;
mod doubles;
mod generation;
mod inquiry;
mod log;
mod machine;
mod network;
mod outside;
mod persistence;
mod placing;
mod recovery;
mod shards;
mod store;
mod survey;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use crank_kernel::{ActorId, KernelId, Time};
use crank_node::archive::Order;
use crank_node::sizes::{FRAME_BYTES_MAX, encoded_bytes};
use crank_node::{
    Effect, Event, NodeId, Operation, Remark, ReplicaStatus, Reply, Run, Ticket, Usage,
};

pub use self::recovery::Recovered;
use crate::agenda::Agenda;
use crate::judge::Judge;
use crate::probe::{NEVER, Probe, Site};
use crate::trace::Trace;
use crate::{App, Chance, Probes, Shape, Tracing};
pub(crate) use clocks::true_time;
pub use controls::{Death, Disk};
pub(crate) use machine::{Machine, Room};
pub(crate) use network::Weather;
use network::{Letter, Network};
use outside::Outside;
pub use outside::Server;

/// How long a node usually takes to get to an event. Those that come meanwhile share its poll.
const REACTION: Duration = Duration::from_micros(60);

/// How often the judge looks at what each replica says of itself.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(40);

/// How often an archive that is stuck is looked at again.
const STUCK_INTERVAL: Duration = Duration::from_millis(100);

/// How often a server reports a message that is slowly arriving.
const SLOW_FRAME: Duration = Duration::from_millis(100);

/// A cluster and all that surrounds it, with a judge looking on.
pub struct World {
    pub(crate) shape: Shape,
    /// Every group that each kernel was ever wanted in. The last is in `shape`.
    pub(crate) groups: BTreeMap<KernelId, Vec<Vec<NodeId>>>,
    pub(crate) app: App,
    pub(crate) judge: Judge,
    pub(crate) probes: Probes,
    pub(crate) machines: BTreeMap<NodeId, Machine>,
    pub(crate) network: Network,
    pub(crate) trace: Trace,
    /// When anything was last written to any disk.
    pub(crate) last_write: Duration,
    /// How many steps have been taken.
    pub(crate) steps: u64,
    /// The last commit of each kernel that is known outside its group, if inquiries are answered.
    pub(crate) known_batches: Option<BTreeMap<KernelId, crank_storage::Moment>>,
    /// A kernel whose runs do not end, on any node.
    pub(crate) dead_kernel: Option<KernelId>,
    now: Duration,
    chance: Chance,
    agenda: Agenda<Step>,
    outside: Outside,
    doubles: BTreeMap<NodeId, doubles::Double>,
    replies: VecDeque<(Ticket, Option<Reply>)>,
}

enum Step {
    Arrive(Box<Letter>),
    Alarm {
        dead: NodeId,
        peer: NodeId,
    },
    /// A message that takes long to cross has partly arrived.
    Trickle {
        from: NodeId,
        to: NodeId,
    },
    /// Work of the process with that boot number, which ends with it.
    Chore(NodeId, u64, Chore),
    Inspect,
}

enum Chore {
    Wake,
    /// A sync ends that began when so many writes were waiting.
    Sync(usize),
    Run(Box<Run>),
    Archive(KernelId),
    /// A server outside has answered.
    Hear(Box<Event>),
    Tick,
}

impl World {
    /// A new cluster whose nodes have all just started.
    pub fn new(app: App, shape: Shape, mut chance: Chance, tracing: Tracing) -> Self {
        let machines = shape.node_ids().map(|id| (id, Machine::new(id, &shape, &mut chance)));
        let mut world = Self {
            machines: machines.collect(),
            groups: shape
                .placement
                .kernels()
                .map(|id| (id, vec![shape.placement.group(id).to_vec()]))
                .collect(),
            network: Network::new(chance.fork(), &shape),
            judge: Judge::new(&shape),
            probes: Probes::default(),
            trace: Trace::new(tracing),
            last_write: Duration::ZERO,
            steps: 0,
            known_batches: None,
            dead_kernel: None,
            now: Duration::ZERO,
            agenda: Agenda::new(),
            outside: Outside::default(),
            doubles: BTreeMap::new(),
            replies: VecDeque::new(),
            chance,
            shape,
            app,
        };
        world.agenda.add(INSPECTION_INTERVAL, Step::Inspect);
        world.shape.node_ids().for_each(|node| world.start(node));
        world
    }

    /// The true time since the run began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// What a wall clock should say.
    pub(crate) fn true_time(&self) -> Time {
        true_time(self.now, self.judge.skipped)
    }

    /// The kernel on which an actor lives.
    pub(crate) fn home(&self, actor: &ActorId) -> KernelId {
        self.app.home(actor, self.shape.settings.kernels)
    }

    /// Lets time pass until `until`, or until a client's operation ends: with a reply, or with none
    /// because its node died.
    pub fn advance(&mut self, until: Duration) -> Option<(Ticket, Option<Reply>)> {
        while self.replies.is_empty() {
            let Some((due, step)) = self.agenda.take(until) else {
                self.now = self.now.max(until);
                break;
            };
            self.now = due;
            self.steps += 1;
            self.step(step);
        }
        self.replies.pop_front()
    }

    /// Hands a node an operation, unless it is down.
    pub fn ask(
        &mut self,
        node: NodeId,
        kernel: KernelId,
        operation: Operation,
        patience: Duration,
    ) -> Option<Ticket> {
        self.machines[&node].process.as_ref()?;
        let ticket = self.judge.clients.asked(
            (self.now, self.judge.skipped),
            node,
            kernel,
            operation.clone(),
        );
        self.tell(format_args!("n{node} k{kernel} asked #{} {operation:?}", ticket.0));
        self.post(node, Event::Client { ticket, kernel, operation, age: Duration::ZERO, patience });
        Some(ticket)
    }

    /// What a replica says of itself, unless its node is down.
    pub fn status(&self, node: NodeId, kernel: KernelId) -> Option<ReplicaStatus> {
        self.machines[&node].statuses().into_iter().find(|status| status.kernel == kernel)
    }

    /// The node that leads a kernel in the highest term, as far as the nodes that are up know.
    pub fn leader(&self, kernel: KernelId) -> Option<NodeId> {
        self.claimants(kernel).pop()
    }

    /// The nodes that believe that they lead a kernel, in the order of their terms.
    pub(crate) fn claimants(&self, kernel: KernelId) -> Vec<NodeId> {
        let claims = self.shape.node_ids().filter_map(|node| {
            let status = self.status(node, kernel)?;
            (status.leader == Some(node)).then_some((status.term, node))
        });
        claims.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Adds a line to the run's story.
    pub(crate) fn tell(&mut self, text: fmt::Arguments<'_>) {
        self.trace.story(self.now, text);
    }

    fn step(&mut self, step: Step) {
        match step {
            Step::Arrive(letter) => self.arrive(*letter),
            Step::Alarm { dead, peer } => self.post(peer, Event::PeerLost(dead)),
            Step::Trickle { from, to } => self.post(to, Event::PeerSending(from)),
            Step::Chore(node, boot, chore) => {
                let machine = &self.machines[&node];
                if machine.boots == boot && machine.process.is_some() {
                    self.carry_out(node, chore);
                } else {
                    self.put_off(node, boot, chore);
                }
            }
            Step::Inspect => {
                let is_contended = self.shape.is_contended;
                for machine in self.machines.values() {
                    self.judge.inspect(self.now, machine, &mut self.probes);
                }
                let usage = Usage { cpu_wait: INSPECTION_INTERVAL / 4, ..Usage::default() };
                for node in self.shape.node_ids().filter(|_| is_contended) {
                    self.post(node, Event::Usage(usage));
                }
                self.agenda.add(self.now + INSPECTION_INTERVAL, Step::Inspect);
            }
        }
    }

    fn carry_out(&mut self, node: NodeId, chore: Chore) {
        match chore {
            Chore::Wake => self.take_turn(node),
            Chore::Sync(writes) => self.finish_sync(node, writes),
            Chore::Run(ref run) if self.dead_kernel == Some(run.kernel()) => {
                self.later(node, STUCK_INTERVAL, chore);
            }
            Chore::Run(run) => self.post(node, Event::Ran(run.perform())),
            Chore::Archive(_) if self.machines[&node].is_archive_stuck => {
                self.later(node, STUCK_INTERVAL, chore);
            }
            Chore::Archive(kernel) => self.work_archive(node, kernel),
            Chore::Hear(answer) => self.post(node, *answer),
            Chore::Tick => {
                for kernel in self.kernels_of(node) {
                    self.order(node, kernel, Order::Tick);
                }
                self.later(node, self.shape.archive_tick, Chore::Tick);
            }
        }
    }

    /// Puts an event in a node's inbox. It is lost if the node is down.
    pub(crate) fn post(&mut self, node: NodeId, event: Event) {
        if let Event::DiskLost(lost) = event {
            self.judge.give_up(lost);
        }
        let Some(process) = &mut self.machine(node).process else { return };
        process.inbox.push_back(event);
        self.wake_soon(node);
    }

    fn wake_soon(&mut self, node: NodeId) {
        let reaction = self.chance.about(REACTION);
        self.wake_by(node, self.now + reaction);
    }

    fn wake_by(&mut self, node: NodeId, time: Duration) {
        let Some(process) = &mut self.machine(node).process else { return };
        if time < process.wake_at && !process.paused {
            process.wake_at = time;
            self.later(node, time - self.now, Chore::Wake);
        }
    }

    /// One round of the server's loop: handle, poll, carry out.
    fn take_turn(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).expect("chores are for machines that exist");
        let Some(process) = &mut machine.process else { return };
        if process.wake_at != self.now {
            return;
        }
        process.wake_at = Duration::MAX;
        let clocks = machine.clocks.read(self.now);
        // A server polls when its queue is empty for a moment, which may be before all has come.
        let events = if self.chance.one_in(4) { self.chance.scale(1..=64) } else { u64::MAX };
        for mut event in (0..events).map_while(|_| process.inbox.pop_front()) {
            // A server knows for how long it was away.
            if let Event::Client { ticket, kernel, age, .. } = &mut event {
                *age = self.now - self.judge.clients.sent_at(*ticket);
                let door = process.node.of(*kernel);
                let places = self.shape.limits.operations.saturating_sub(door.read_steps());
                let shares_door = |other| std::ptr::eq(process.node.of(other), door);
                self.judge.clients.arriving(node, clocks.steady, places, shares_door);
            }
            match &event {
                Event::Message(from, message) => {
                    self.trace.detail(self.now, format_args!("n{node} <- n{from} {message}"));
                }
                _ => self.trace.detail(self.now, format_args!("n{node} <- {event:?}")),
            }
            self.judge.handling(self.now, node, clocks.steady, &event);
            process.node.handle(clocks, event);
        }
        let effects = process.node.poll(clocks);
        self.judge.polled(node, clocks.steady);

        let deadline = machine.clocks.when(self.now, process.node.deadline());
        let wake_at = if process.inbox.is_empty() { deadline } else { self.now };
        self.wake_by(node, wake_at.max(self.now + REACTION));
        for effect in effects {
            if self.is_up(node) {
                self.effect(node, effect);
            }
        }
    }

    fn effect(&mut self, node: NodeId, effect: Effect) {
        match &effect {
            Effect::Reply(..) | Effect::Remark(..) => {}
            Effect::Send(to, message) => {
                self.trace.detail(self.now, format_args!("n{node} -> n{to} {message}"));
            }
            Effect::Write(write) => {
                self.trace.detail(self.now, format_args!("n{node} -> {}", log::Outline(write)));
            }
            _ => self.trace.detail(self.now, format_args!("n{node} -> {effect:?}")),
        }
        match effect {
            Effect::Send(to, message) if to == node => {
                self.post(node, Event::Message(node, message))
            }
            Effect::Send(to, message) => {
                let probe =
                    if message.is_stream() { Probe::StreamCarried } else { Probe::ReadCarried };
                self.probes.reach_if(message.is_carried(), probe);
                let disks = self.machines[&node].disks.clone();
                self.send(Letter { from: node, to, message, disks });
            }
            Effect::Reply(ticket, reply) => {
                self.tell(format_args!("n{node} answers #{} {reply:?}", ticket.0));
                let time = self.machines[&node].clocks.read(self.now).steady;
                self.judge.clients.check_wait(time, node, ticket, &reply);
                self.judge.answered(self.now, node, ticket, &reply, &mut self.probes);
                self.replies.push_back((ticket, Some(reply)));
            }
            Effect::Write(write) => {
                self.judge.writing(self.now, &self.machines[&node], &write, &mut self.probes);
                self.last_write = self.now;
                self.machine(node).log.unsynced.push_back(write);
                if !self.trips(node, Probe::CrashAtWrite) {
                    self.begin_sync(node);
                }
            }
            Effect::Read(kernel, index) => {
                if let Some(entry) = self.machines[&node].log.read(kernel, index) {
                    self.post(node, Event::Read(kernel, entry));
                }
            }
            Effect::Run(run) => {
                let pace = self.machines[&node].pace;
                let time = self.chance.about(pace.run) + run.estimate() * pace.run_estimates;
                self.later(node, time, Chore::Run(Box::new(run)));
            }
            Effect::Archive(kernel, mut order) => {
                if let Order::Peer(_, bytes) = &mut order {
                    self.network.garble(bytes);
                }
                self.judge.ordered(self.now, node, kernel, &order);
                self.order(node, kernel, order);
            }
            Effect::Inquire(kernel) => self.inquire(node, kernel),
            Effect::CallOut(call) => self.call_out(node, *call),
            // An answer may always be on its way already, so the node must bear getting them all.
            Effect::HangUp(_) | Effect::Index(..) => {}
            Effect::Remark(kernel, remark) => {
                self.tell(format_args!("n{node} k{kernel} {remark}"));
                assert_ne!(remark.name(), NEVER, "n{node} {remark}, but all its peers are correct");
                self.probes.remark(Site::Node, remark.name());
                self.note_move(node, kernel, &remark);
                let wrong = self.machines[&node].clocks.error_ms.abs() > 60_000;
                let leads = matches!(remark, Remark::Elected { .. });
                self.probes.reach_if(wrong && leads, Probe::WrongClockLed);
            }
        }
    }

    fn send(&mut self, mut letter: Letter) {
        let Letter { from, message, .. } = &letter;
        let bytes = encoded_bytes(message);
        assert!(bytes <= FRAME_BYTES_MAX, "n{from} sends {bytes} bytes, which no frame can hold");
        if self.shape.encodes {
            let bytes = postcard::to_allocvec(&letter.message).expect("every message encodes");
            letter.message = postcard::from_bytes(&bytes).expect("what was encoded decodes");
        }
        let [arrival, again] = self.network.arrivals(self.now, &letter);
        if let Some(again) = again {
            self.agenda.add(again, Step::Arrive(Box::new(letter.clone())));
        }
        if let Some(arrival) = arrival {
            let (from, to, crossing) =
                (letter.from, letter.to, self.network.crossing(&letter.message));
            let moments = (1..).map(|count| SLOW_FRAME * count).take_while(|&it| it < crossing);
            for moment in moments.filter(|_| !letter.message.is_bulk()) {
                self.agenda.add(arrival - crossing + moment, Step::Trickle { from, to });
            }
            self.agenda.add(arrival, Step::Arrive(Box::new(letter)));
        }
    }

    fn later(&mut self, node: NodeId, delay: Duration, chore: Chore) {
        self.agenda.add(self.now + delay, Step::Chore(node, self.machines[&node].boots, chore));
    }

    pub(crate) fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("there is such a node")
    }

    fn process(&mut self, node: NodeId) -> &mut machine::Process {
        self.machine(node).process.as_mut().expect("the node is up")
    }
}
