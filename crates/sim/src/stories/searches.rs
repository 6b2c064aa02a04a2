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

    /// Whether all tallies have come, and only the peer is awaited.
    fn is_searching(&mut self, door: Node) -> bool {
        let read = Operation::Read(Query::Recoveries, Freshness::Linearizable);
        matches!(self.ask(door, LOSER, read), Reply::Read(Answer::Recoveries(all), _)
            if all.last().is_some_and(|it| it.gaps.len() == 15 && it.awaited == [PEER]))
    }

    /// Gives the loser's leader and the peer's, once the search has begun.
    fn await_search(&mut self) -> [NodeId; 2] {
        for _ in 0..200 {
            self.wait(ms(50));
            if self.is_searching(DOOR) {
                return [LOSER, PEER].map(|kernel| self.world.leader(kernel).unwrap());
            }
        }
        panic!("no search begins");
    }
}

/// Gives the drills whose calls were written off. Only the one that is called `touched` has run in the lost batches.
fn written_off(
    checkpoint_bytes: u64,
    loses_history: bool,
    after_vouch: impl FnOnce(&mut Stage),
) -> Vec<String> {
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
    after_vouch(&mut stage);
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
        assert_eq!(written_off(checkpoint_bytes, false, |_| {}), ["touched"]);
    }
}

#[test]
fn a_kernel_reopens_and_gives_up_what_was_ready_if_no_replica_of_a_peer_has_its_history() {
    assert_eq!(written_off(2_000, true, |_| {}), ["touched", "untouched"]);
}

#[test]
fn a_search_outlasts_a_new_leader_at_either_end() {
    for (end, is_killed) in [(0, true), (1, true), (0, false), (1, false)] {
        let change_leader = |stage: &mut Stage| {
            let leader = stage.await_search()[end];
            match is_killed {
                true => stage.world.stop(leader, Death::Killed),
                false => stage.world.pause(leader, true),
            }
            stage.wait(ms(4_000));
            if is_killed { stage.world.start(leader) } else { stage.world.resume(leader) }
        };
        assert_eq!(written_off(2_000, false, change_leader), ["touched"], "{end} {is_killed}");
    }
}

#[test]
fn a_search_outlasts_a_restart_of_all_and_a_second_vouch() {
    for wipes in [false, true] {
        let restart = |stage: &mut Stage| {
            let [leader, _] = stage.await_search();
            for node in NODES {
                stage.world.stop(node, Death::PowerLoss);
                let mut disk = stage.world.copy_disk(node);
                if wipes && node != leader {
                    disk.logs.remove(&LOSER);
                    disk.files.remove(&LOSER);
                }
                stage.world.swap_disk(node, disk);
            }
            NODES.into_iter().for_each(|node| stage.world.start(node));
            stage.wait(ms(3_000));
            stage.world.vouch(LOSER);
        };
        assert_eq!(written_off(2_000, false, restart), ["touched"], "{wipes}");
    }
}

#[test]
fn a_search_goes_around_a_link_that_is_cut_between_the_two_leaders() {
    for (from, to) in [(0, 1), (1, 0)] {
        let cut = |stage: &mut Stage| {
            let leaders = stage.await_search();
            assert_ne!(leaders[0], leaders[1]);
            stage.wait(ms(3_500));
            assert!(stage.is_searching(Node(leaders[0])));
            stage.world.cut(&[(leaders[from], leaders[to])].into());
        };
        // A history that is gone makes the search last ten seconds.
        assert_eq!(written_off(2_000, true, cut), ["touched", "untouched"], "{from}");
    }
}
