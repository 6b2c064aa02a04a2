//! Forced recoveries after which a peer has forgotten most of what the lost batches sent it, and its history is searched.

use std::collections::BTreeMap;

use crank_kernel::{ActorId, Answer, Command, KernelId, Key, Query, Request};
use crank_node::{Freshness, NodeId, Operation, Reply, Until};
use crank_storage::{Store, segment};
use serde_json::{Value, json};

use super::{Node, Stage, call, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Death, Optimize, Shape};

const LOSER: KernelId = KernelId(0);
const PEER: KernelId = KernelId(1);
const DOOR: Node = Node(NodeId(3));
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

impl Stage {
    fn actor_on(&self, kernel: KernelId, actor_type: &str, stem: &str) -> ActorId {
        let mut actors = (0..).map(|number| ActorId::new(actor_type, format!("{stem}{number}")));
        actors.find(|it| self.app.home(it, self.world.shape.settings.kernels) == kernel).unwrap()
    }

    fn pull(&mut self, command: Command) {
        let reply = self.ask(DOOR, LOSER, Operation::Command(command));
        assert!(matches!(reply, Reply::Done(_)), "{reply:?}");
    }

    /// Leaves a call waiting at a paused drill, which is to pass it on to the peer.
    fn leave_waiting(&mut self, stem: &str) -> ActorId {
        let paused = self.actor_on(LOSER, "drill", stem);
        let [first, second] = ["first", "second"].map(|it| self.actor_on(PEER, "drill", it));
        self.pull(Command::Pause(self.app.vat(&paused)));
        let argument = encode(&json!({"path": [second.id, paused.id, second.id]}));
        let (principal, key, method) = (String::new(), Key::Text(stem.into()), "relay".into());
        let request = Request { principal, key, actor: first, method, argument };
        self.ask(DOOR, PEER, Operation::Call(request, Until::Saved));
        self.wait(ms(1_000));
        paused
    }
}

/// Gives the drills whose calls were written off. Only the one that is called `touched` has run in the lost batches.
fn written_off(checkpoint_bytes: u64, loses_history: bool) -> Vec<String> {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let mut shape = Shape::new(3, 16, 3);
    shape.limits.checkpoint_bytes = checkpoint_bytes;
    shape.tuning.supply_bytes_per_tick = 1;
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(shape);
    let (drill, firm) = (stage.actor_on(LOSER, "drill", "d"), stage.actor_on(PEER, "firm", "f"));
    stage.call(DOOR, call(&firm.to_string(), "open", json!({"cash": 1})), None);
    let [touched, _] = ["touched", "untouched"].map(|stem| stage.leave_waiting(stem));
    let mut old = stage.world.copy_disk(DOOR.0);

    stage.pull(Command::Resume(stage.app.vat(&touched)));
    for _ in 0..12 {
        let flood: Value = json!({"firm": firm.id, "count": 250});
        stage.call(DOOR, call(&drill.to_string(), "flood", flood), None);
        stage.wait(ms(100));
    }
    stage.world.judge.adjourned = true;
    stage.world.judge.expects_loss = loses_history;
    stage.world.judge.replicas.may_be_left_out = true;
    for node in NODES.into_iter().rev() {
        stage.world.stop(node, Death::Killed);
        let mut disk = stage.world.copy_disk(node);
        disk.logs.remove(&LOSER);
        disk.files.remove(&LOSER);
        disk.logs.extend(old.logs.remove_entry(&LOSER));
        disk.files.extend(old.files.remove_entry(&LOSER));
        stage.world.swap_disk(node, disk);
        let store = &stage.world.machine(node).stores[&PEER];
        for name in store.list(segment::FOLDER).unwrap().iter().filter(|_| loses_history) {
            store.delete(name).unwrap();
        }
    }
    NODES.into_iter().for_each(|node| stage.world.start(node));
    stage.wait(ms(3_000));
    stage.world.vouch(LOSER);
    stage.wait(ms(20_000));
    assert_eq!(stage.status().matches("Serving").count(), 3, "{}", stage.status());
    stage.world.assert_histories_replay();

    let read = Operation::Read(Query::Stalled { after: 0 }, Freshness::Linearizable);
    let Reply::Read(Answer::Stalled(all), _) = stage.ask(DOOR, LOSER, read) else { panic!() };
    let mut drills = Vec::from_iter(all.into_iter().map(|it| it.invocation.unwrap().actor.id));
    drills.iter_mut().for_each(|id| id.retain(char::is_alphabetic));
    drills.sort();
    drills
}

#[test]
fn a_request_goes_on_unless_a_peers_log_or_segments_have_a_trace_of_it() {
    for checkpoint_bytes in [2_000, 64 << 20] {
        assert_eq!(written_off(checkpoint_bytes, false), ["touched"]);
    }
}

#[test]
fn a_kernel_reopens_and_gives_up_what_was_ready_if_no_replica_of_a_peer_has_its_history() {
    assert_eq!(written_off(2_000, true), ["touched", "untouched"]);
}
