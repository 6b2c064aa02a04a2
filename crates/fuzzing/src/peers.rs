//! Three live nodes and their archives, whose messages are bent on the way.
//!
//! Peers are trusted not to lie, so no promise is checked here: that is the simulator's work. But a
//! peer with a bug, or of another version, must not be able to make a node panic or spin.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use crank_kernel::{KernelId, Query, Time};
use crank_node::archive::Report;
use crank_node::{
    Config, Effect, Event, Flip, Freshness, Instant, Intervention, Limits, Message, Node, NodeId,
    Now, Operation, Placement, SavedLog, Shard, Ticket, Timing, Until,
};
use crank_storage::{Archive, ArchiveConfig, MemoryStore, Tuning};

use crate::market::{KERNELS, SANDBOX, START, deploy, request, settings};
use crate::{bend, log};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const STEPS_MAX: usize = 100;
/// Far more than any calm exchange takes. A bent one may echo for as long as time stands still.
const DELIVERIES_MAX: usize = 400;

#[derive(Default, Clone)]
struct Disk {
    logs: BTreeMap<KernelId, SavedLog>,
    stores: [MemoryStore; KERNELS as usize],
}

struct Machine {
    node: Node,
    archives: Vec<Archive>,
    disk: Disk,
}

#[derive(Default)]
struct World {
    machines: BTreeMap<NodeId, Machine>,
    in_flight: VecDeque<(NodeId, NodeId, Message)>,
    elapsed: Duration,
    serial: u64,
    requests: u64,
}

pub fn talk(choices: &mut Unstructured<'_>) -> Result<()> {
    let mut world = World::default();
    NODES.into_iter().for_each(|id| world.boot(id, Disk::default()));
    world.run_calmly(4);
    for (kernel, command) in (0..KERNELS).flat_map(|kernel| deploy().map(|it| (kernel, it))) {
        world.ask(NODES[0], KernelId(kernel), Operation::Command(command));
        world.deliver(DELIVERIES_MAX);
        // A leader that has just cut a batch lets this long go by, at most, before the next.
        world.pass(Limits::default().beat);
        world.deliver(DELIVERIES_MAX);
    }
    let statuses = world.machines.values().flat_map(|machine| machine.node.status());
    statuses.for_each(|replica| assert!(replica.committed.0 >= 2, "nothing to bend: {replica:?}"));

    for _ in 0..STEPS_MAX.min(choices.len() / 2) {
        let (node, kernel) = (*choices.choose(&NODES)?, KernelId(choices.int_in_range(0..=1)?));
        match choices.int_in_range(0..=15)? {
            0..=2 => world.deliver(choices.int_in_range(1..=64)?),
            3 => world.pass(Duration::from_millis(*choices.choose(&[100, 1_000])?)),
            4 | 5 => {
                let (kernel, request) = request(world.requests);
                world.requests += 1;
                world.ask(node, kernel, Operation::Call(request, Until::Finished));
            }
            6 => world.ask(node, kernel, Operation::Read(Query::Streams, Freshness::Linearizable)),
            7 => {
                let disk = world.machines.remove(&node).unwrap().disk;
                world.boot(node, if choices.arbitrary()? { disk } else { Disk::default() });
            }
            8 => {
                let (back, in_hash) = (choices.int_in_range(0..=3)?, choices.arbitrary()?);
                let all = [
                    Intervention::Repair,
                    Intervention::Diverge,
                    Intervention::Flip(Flip { back, in_hash, bit: choices.arbitrary()? }),
                ];
                world.handle(node, Event::Intervene(kernel, choices.choose(&all)?.clone()));
            }
            9 => world.run_calmly(2),
            _ if world.in_flight.is_empty() => {}
            10 => drop(world.in_flight.pop_front()),
            _ => {
                let at = choices.choose_index(world.in_flight.len())?;
                let (from, to, message) = world.in_flight[at].clone();
                let from =
                    if choices.ratio(1, 16)? { NodeId(choices.int_in_range(0..=4)?) } else { from };
                world.handle(to, Event::Message(from, bend_message(message, choices)?));
            }
        }
    }
    world.run_calmly(3);
    Ok(())
}

fn bend_message(message: Message, choices: &mut Unstructured<'_>) -> Result<Message> {
    let mut tree = serde_json::to_value(&message).unwrap();
    let Some(sealed) = tree["body"].get_mut("Archive") else {
        return bend::value(message, choices);
    };
    let bytes: Vec<u8> = serde_json::from_value(sealed.take()).unwrap();
    *sealed = bend::sealed(&bytes, choices)?.to_vec().into();
    Ok(serde_json::from_value(tree).unwrap())
}

impl World {
    fn boot(&mut self, me: NodeId, disk: Disk) {
        self.serial += 1;
        let placement = Placement::spread(&NODES, KERNELS, NODES.len());
        let limits = Limits { checkpoint_bytes: 500, ..Limits::default() };
        let (boot, shard, timing) = (self.serial, Shard::whole(), Timing::default());
        let config = Config {
            me,
            boot,
            build: Default::default(),
            shard,
            placement,
            rules: crank_kernel::FIRST_RULES,
            timing,
            limits,
        };
        let archive = |(kernel, store): (u32, &MemoryStore)| {
            let (settings, sandbox, tuning) = (settings(), SANDBOX.clone(), Tuning::tiny());
            let config = ArchiveConfig { kernel: KernelId(kernel), settings, sandbox, tuning };
            Archive::new(config, Arc::new(store.clone()))
        };
        let archives = (0..).zip(&disk.stores).map(archive).collect();
        let node = Node::new(config, disk.logs.clone(), self.now());
        self.machines.insert(me, Machine { node, archives, disk });
    }

    fn now(&self) -> Now {
        Now { steady: Instant(self.elapsed), wall: Time(START.0 + self.elapsed.as_millis() as u64) }
    }

    fn ask(&mut self, node: NodeId, kernel: KernelId, operation: Operation) {
        self.serial += 1;
        let (ticket, patience) = (Ticket(self.serial), Duration::from_secs(2));
        self.handle(
            node,
            Event::Client { ticket, kernel, operation, age: Duration::ZERO, patience },
        );
    }

    fn run_calmly(&mut self, heartbeats: usize) {
        // In longer steps all replicas would stand for election at once, every time.
        for _ in 0..heartbeats * 4 {
            self.pass(Timing::default().heartbeat / 4);
            self.deliver(DELIVERIES_MAX);
        }
    }

    fn pass(&mut self, time: Duration) {
        self.elapsed += time;
        NODES.into_iter().for_each(|node| self.work(node, VecDeque::new()));
    }

    fn deliver(&mut self, count: usize) {
        for _ in 0..count {
            let Some((from, to, message)) = self.in_flight.pop_front() else { return };
            self.handle(to, Event::Message(from, message));
        }
    }

    fn handle(&mut self, node: NodeId, event: Event) {
        self.work(node, [event].into());
    }

    /// Runs a node until it waits for its peers. Its disk and its kernels take no time.
    fn work(&mut self, me: NodeId, mut events: VecDeque<Event>) {
        let (now, mut effects) = (self.now(), Vec::new());
        let Some(Machine { node, archives, disk }) = self.machines.get_mut(&me) else { return };
        loop {
            events.drain(..).for_each(|event| node.handle(now, event));
            node.poll(now, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Send(to, message) => self.in_flight.push_back((me, to, message)),
                    Effect::Write(write) => {
                        events.push_back(Event::Written(write.id));
                        let SavedLog { label, entries, .. } =
                            disk.logs.entry(write.kernel).or_default();
                        log::apply(write, label, entries);
                    }
                    Effect::Run(run) => events.push_back(Event::Ran(run.perform())),
                    Effect::Archive(kernel, order) => {
                        let handled =
                            archives[kernel.0 as usize].handle(order).expect("no store fails");
                        let event = |report: Report| Event::Archive(kernel, report);
                        events.extend(handled.reports.into_iter().map(event));
                    }
                    Effect::Inquire(kernel) => {
                        events.push_back(Event::Reached(kernel, Default::default()))
                    }
                    Effect::Reply(..) | Effect::Remark(..) => {}
                    Effect::CallOut(_)
                    | Effect::HangUp(_)
                    | Effect::Index(..)
                    | Effect::Read(..) => {}
                }
            }
            if events.is_empty() {
                return;
            }
        }
    }
}
