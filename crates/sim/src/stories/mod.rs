//! Scenarios that read as stories. Each file in `stories/` is a script with what came of it, and runs
//! under the same judge as a seed. `UPDATE_GOLDENFILES=1` writes the outcomes anew, for review.

mod delays;
mod demotions;
mod gaps;
mod hot_contracts;
mod keys_on_disk;
mod links;
mod outages;
mod readers;
mod retractions;
mod sites;
mod sleepers;
mod slow_links;
mod splits;
mod surges;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::time::Duration;

use crank_kernel::{Answer, BatchIndex, KernelId, Key, Outcome, Request};
use crank_node::{Event, Freshness, Intervention, NodeId, Operation, Reply, SavedLog, Until};
use serde_json::Value;

use crate::shape::ms;
use crate::workload::{decode, encode};
use crate::{App, Call, Chance, Death, Disk, Optimize, Shape, Tracing, World};

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(goldenscript::Command)]
enum Command {
    /// Starts a cluster, in which by default every node holds every kernel, and deploys Tidewater.
    Cluster {
        #[arg(key)]
        nodes: u64,
        #[arg(key)]
        kernels: Option<u32>,
        #[arg(key)]
        replicas: Option<usize>,
    },
    /// Node, actor, method and argument. Waits for the answer.
    Call(Node, String, String, Value, #[arg(key = "key")] Option<String>),
    /// Node, actor, view and the member of its result to show. Waits for the answer.
    Read(Node, String, String, String, #[arg(key = "stale", optional)] bool),
    Kill(Vec<Node>),
    PowerOff(Vec<Node>),
    Start(Vec<Node>),
    /// Cuts a node off from all others.
    Isolate(Node),
    Reconnect(Node),
    /// Cuts the link between two nodes, in both directions.
    Cut(Node, Node),
    /// Tells each of two nodes that its connection to the other has closed.
    Disconnect(Node, Node),
    /// Stops a node and its steady clock.
    Suspend(Node),
    Resume(Node),
    Wipe(Vec<Node>),
    /// Has a node that is down find its log damaged. Its archives stay.
    DamageLog(Node),
    BackUp(Node),
    Restore(Node),
    Clock(Node, #[arg(key = "hours", optional)] i64, #[arg(key = "minutes", optional)] i64),
    /// Makes each of a node's syncs take about so long.
    SlowDisk(Node, #[arg(key = "ms")] u64),
    Diverge(Node),
    Repair(Node),
    /// Wants kernel 0 on these nodes, and tells only those that are up.
    Place(Vec<Node>),
    /// Shows where actors are.
    Locate(Vec<String>),
    /// Lets so many seconds pass.
    Wait(u64),
    /// Has a node open firms, one after another, for so many seconds.
    KeepBusy(Node, u64),
    /// Shows how late the time of kernel 0's committed batches has been.
    Lateness,
    /// Shows the replicas of kernel 0.
    Status,
}

/// `n1`, `n2` and so on.
#[derive(Clone, Copy)]
struct Node(NodeId);

struct Stage {
    app: App,
    world: World,
    backups: BTreeMap<NodeId, Disk>,
    keys: u64,
}

impl goldenscript::Runner for Stage {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let world = &mut self.world;
        let ids = |nodes: &[Node]| nodes.iter().map(|node| node.0).collect::<Vec<_>>().into_iter();
        match command {
            Command::Cluster { nodes, kernels, replicas } => {
                self.found(Shape::new(
                    *nodes,
                    kernels.unwrap_or(1),
                    replicas.unwrap_or(*nodes as usize),
                ));
            }
            Command::Call(node, actor, method, argument, key) => {
                return Ok(self.call(*node, call(actor, method, argument.clone()), key.clone()));
            }
            Command::Read(node, actor, view, member, stale) => {
                return Ok(self.read(*node, &call(actor, view, Value::Null), member, *stale));
            }
            Command::Kill(nodes) => ids(nodes).for_each(|node| world.stop(node, Death::Killed)),
            Command::PowerOff(nodes) => ids(nodes).for_each(|id| world.stop(id, Death::PowerLoss)),
            Command::Start(nodes) => ids(nodes).for_each(|node| world.start(node)),
            Command::Isolate(node) => world.cut(&links(world, node.0)),
            Command::Reconnect(node) => world.mend(&links(world, node.0)),
            Command::Cut(Node(one), Node(other)) => {
                world.cut(&[(*one, *other), (*other, *one)].into())
            }
            Command::Disconnect(Node(one), Node(other)) => {
                world.post(*one, Event::PeerLost(*other));
                world.post(*other, Event::PeerLost(*one));
            }
            Command::Suspend(node) => world.pause(node.0, true),
            Command::Resume(node) => world.resume(node.0),
            Command::Wipe(nodes) => ids(nodes).for_each(|id| world.swap_disk(id, Disk::default())),
            Command::DamageLog(node) => {
                let mut disk = world.copy_disk(node.0);
                let lost = SavedLog { damaged: true, ..SavedLog::default() };
                disk.logs.values_mut().for_each(|log| *log = lost.clone());
                world.swap_disk(node.0, disk);
            }
            Command::BackUp(node) => drop(self.backups.insert(node.0, world.copy_disk(node.0))),
            Command::Restore(node) => world.swap_disk(node.0, self.backups[&node.0].clone()),
            Command::Clock(node, hours, minutes) => {
                world.set_clock(node.0, (hours * 60 + minutes) * 60_000)
            }
            Command::SlowDisk(node, sync_ms) => {
                world.machine(node.0).pace.sync = ms(*sync_ms);
            }
            Command::Diverge(node) => world.intervene(node.0, KernelId(0), Intervention::Diverge),
            Command::Repair(node) => world.intervene(node.0, KernelId(0), Intervention::Repair),
            Command::Place(nodes) => {
                world.place(KernelId(0), ids(nodes).collect());
                let up: Vec<_> = world.shape.node_ids().filter(|&id| world.is_up(id)).collect();
                up.into_iter().for_each(|node| world.inform(node));
            }
            Command::Locate(actors) => {
                return Ok(actors.iter().map(|it| self.locate(it)).collect());
            }
            Command::Wait(seconds) => self.wait(Duration::from_secs(*seconds)),
            Command::KeepBusy(node, seconds) => {
                let until = world.now() + Duration::from_secs(*seconds);
                while self.world.now() < until {
                    let (firm, opening) =
                        (format!("firm/{}", self.keys), serde_json::json!({"cash": 1}));
                    assert!(self.call(*node, call(&firm, "open", opening), None).ends_with("done"));
                }
            }
            Command::Lateness => {
                let seconds = world.judge.worst_lateness_ms(KernelId(0)) / 1000;
                return Ok(format!("the latest batch time was {seconds} s late"));
            }
            Command::Status => return Ok(self.status()),
        }
        Ok(String::new())
    }

    fn end_script(&mut self) -> Result<(), Box<dyn Error>> {
        self.world.audit();
        Ok(())
    }
}

impl Stage {
    fn found(&mut self, shape: Shape) {
        self.found_with_seed(shape, 0);
    }

    fn found_with_seed(&mut self, shape: Shape, seed: u64) {
        self.world = World::new(self.app.clone(), shape, Chance::new(seed), Tracing::Off);
        self.wait(ms(3_000));
        for command in self.app.deploy() {
            for kernel in self.world.shape.placement.kernels() {
                let reply = self.ask(Node(NodeId(1)), kernel, Operation::Command(command.clone()));
                assert!(matches!(reply, Reply::Done(_)), "the deploy fails: {reply:?}");
            }
        }
    }

    fn call(&mut self, node: Node, call: Call, key: Option<String>) -> String {
        let (kernel, title) = (self.home(&call), format!("{} {}", call.actor, call.method));
        let operation = self.operation(call, key);
        format!("{title}: {}", spell(self.ask(node, kernel, operation), None))
    }

    fn operation(&mut self, call: Call, key: Option<String>) -> Operation {
        self.keys += 1;
        let key = Key::Text(key.unwrap_or_else(|| self.keys.to_string()));
        let Call { actor, method, argument } = call;
        let argument = encode(&argument);
        let request = Request::new("", &key, actor.address(), &method, &argument);
        Operation::Call(request, Until::Finished)
    }

    fn read(&mut self, node: Node, view: &Call, member: &str, stale: bool) -> String {
        let freshness =
            if stale { Freshness::AtLeast(BatchIndex(0)) } else { Freshness::Linearizable };
        let reply = self.ask(node, self.home(view), Operation::Read(view.view(), freshness));
        format!("{} {member} at n{}: {}", view.actor, node.0, spell(reply, Some(member)))
    }

    fn locate(&self, actor: &str) -> String {
        let kernel = self.home(&call(actor, "", Value::Null));
        let leader = self.world.leader(kernel).expect("the kernel has a leader");
        format!("{actor} is on kernel {kernel}, which n{leader} leads\n")
    }

    fn status(&self) -> String {
        let line = |node| match self.world.status(node, KernelId(0)) {
            None if self.world.is_up(node) => format!("n{node} has no replica\n"),
            None => format!("n{node} is down\n"),
            Some(status) => {
                let leads = if status.leader == Some(node) { ", leads" } else { "" };
                let reason = status.reason.map(|reason| format!(": {reason}")).unwrap_or_default();
                let has_moved = status.members.epoch > 0 || status.members.demoted.is_some();
                let members =
                    if has_moved { format!(" ({})", status.members) } else { String::new() };
                format!("n{node} {:?}{leads}{members}{reason}\n", status.state)
            }
        };
        self.world.shape.node_ids().map(line).collect()
    }

    fn home(&self, call: &Call) -> KernelId {
        self.app.home(&call.actor, self.world.shape.settings.kernels)
    }

    fn ask(&mut self, node: Node, kernel: KernelId, operation: Operation) -> Reply {
        self.world.ask(node.0, kernel, operation, PATIENCE).expect("the node is up");
        let answer = self.world.advance(self.world.now() + PATIENCE * 2);
        answer.and_then(|(_, reply)| reply).expect("every operation is answered")
    }

    fn wait(&mut self, time: Duration) {
        assert!(self.world.advance(self.world.now() + time).is_none(), "nobody is waiting");
    }
}

impl std::str::FromStr for Node {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim_start_matches('n').parse().map(|number| Self(NodeId(number)))
    }
}

fn world(app: &App, shape: Shape) -> World {
    World::new(app.clone(), shape, Chance::new(0), Tracing::Off)
}

fn call(actor: &str, method: &str, argument: Value) -> Call {
    let (actor_type, id) = actor.split_once('/').expect("an actor is type/id");
    Call::new(actor_type, id, method, argument)
}

fn links(world: &World, node: NodeId) -> BTreeSet<(NodeId, NodeId)> {
    let others = world.shape.node_ids().filter(|&other| other != node);
    others.flat_map(|other| [(node, other), (other, node)]).collect()
}

fn spell(reply: Reply, member: Option<&str>) -> String {
    let show = |result: &[u8]| match (decode(result), member) {
        (Value::Null, _) => "done".to_owned(),
        (value, Some(member)) => value[member].to_string(),
        (value, None) => value.to_string(),
    };
    match reply {
        Reply::Finished(finished) => match finished.outcome {
            Outcome::Returned(result) => show(&result),
            Outcome::Failed(failure) | Outcome::Compensated(failure) => {
                format!("failed: {failure}")
            }
            Outcome::Stalled(failure) => format!("stalled: {failure}"),
        },
        Reply::Read(Answer::View(Ok(result)), _) => show(&result),
        Reply::Read(Answer::View(Err(failure)), _) => format!("failed: {failure}"),
        Reply::Combined(combined) => match combined.result {
            Ok(result) => show(&result),
            Err(failure) => format!("failed: {failure}"),
        },
        Reply::Refused(problem) => format!("refused ({:?})", problem.code),
        Reply::Saved(..) => "saved".to_owned(),
        Reply::Unknown(_) => "unknown".to_owned(),
        other => format!("{other:?}"),
    }
}

#[test]
fn every_story_ends_as_it_is_told() -> std::io::Result<()> {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/stories"))? {
        let (app, world) = (app.clone(), world(&app, Shape::new(1, 1, 1)));
        goldenscript::run(
            &mut Stage { app, world, backups: BTreeMap::new(), keys: 0 },
            file?.path(),
        )?;
    }
    Ok(())
}

/// The node hears nothing of the first try, is suspended for longer than the key window, and then sends
/// the call again, since by its steady clock no time has passed.
#[test]
fn a_node_that_was_suspended_does_not_repeat_a_call_whose_key_is_forgotten() {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let mut shape = Shape::new(4, 1, 3);
    shape.settings.key_window_ms = 4_000;
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(shape);
    let (member, door) = (Node(NodeId(1)), Node(NodeId(4)));
    let open =
        |firm: &str| call(firm, "open", serde_json::json!({"cash": 100, "holdings": {"ACME": 1}}));
    assert_eq!(stage.call(door, open("firm/a"), None), "firm/a open: done");

    let answers = (1..=3).map(|node| (NodeId(node), door.0)).collect();
    stage.world.cut(&answers);
    let (Call { actor, method, argument }, key) = (open("firm/b"), Key::Text("once".into()));
    let argument = encode(&argument);
    let request = Request::new("", &key, actor.address(), &method, &argument);
    stage.world.ask(door.0, KernelId(0), Operation::Call(request, Until::Finished), PATIENCE);
    stage.wait(ms(100));
    stage.world.pause(door.0, true);
    for number in 0..60 {
        stage.call(member, open(&format!("firm/c{number}")), None);
        stage.wait(ms(100));
    }
    stage.world.mend(&answers);
    stage.world.resume(door.0);
    let answer = stage.world.advance(stage.world.now() + PATIENCE * 2);
    assert!(matches!(answer, Some((_, Some(Reply::Unknown(_))))), "{answer:?}");
    stage.world.audit();
}

#[test]
fn a_repeat_that_waited_at_its_node_until_its_key_was_forgotten_is_refused() {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let mut shape = Shape::new(4, 1, 3);
    shape.settings.key_window_ms = 300;
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(shape);
    let (member, door) = (Node(NodeId(1)), NodeId(4));
    let links = (1..=3).flat_map(|node| [(NodeId(node), door), (door, NodeId(node))]).collect();
    stage.world.cut(&links);
    stage.wait(ms(3_000));

    let open = |firm: &str| call(firm, "open", serde_json::json!({"cash": 100}));
    assert_eq!(stage.call(member, open("firm/a"), Some("once".into())), "firm/a open: done");
    let (Call { actor, method, argument }, key) = (open("firm/a"), Key::Text("once".into()));
    let argument = encode(&argument);
    let request = Request::new("", &key, actor.address(), &method, &argument);
    stage.world.ask(door, KernelId(0), Operation::Call(request, Until::Finished), PATIENCE);
    // Keys age only while their kernel is in use.
    let until = stage.world.now() + ms(700);
    while stage.world.now() < until {
        stage.call(member, open(&format!("firm/c{}", stage.keys)), None);
    }
    stage.world.mend(&links);
    let answer = stage.world.advance(stage.world.now() + PATIENCE * 2);
    assert!(matches!(answer, Some((_, Some(Reply::Refused(_))))), "{answer:?}");
    stage.world.audit();
}
