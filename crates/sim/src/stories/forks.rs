//! Forced recoveries from the log of a deposed leader, which ends in batches that were never committed.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{Answer, Incident, KernelId, Key, Query, Request};
use crank_node::{Freshness, NodeId, Operation, Reply, Until};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, links, world};
use crate::shape::ms;
use crate::workload::{decode, encode};
use crate::{App, Call, Death, Disk, Optimize, Shape};

const PAYER: KernelId = KernelId(0);
const PAYEE: KernelId = KernelId(1);

impl Stage {
    /// The first kernel is on nodes 1 to 3, and the second on nodes 4 to 6.
    fn with_puppets() -> Self {
        let app = App::new(crank_forge::app("probe"), Optimize::None).abridged();
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Self { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(Shape::new(6, 2, 3));
        stage
    }

    fn puppet_on(&self, kernel: KernelId) -> String {
        let is_there = |id: &String| self.home(&perform(id, Value::Null)) == kernel;
        (0..).map(|number| format!("p{number}")).find(is_there).unwrap()
    }

    fn read_now(&mut self, kernel: KernelId, query: Query) -> Answer {
        let door = Node(self.world.leader(kernel).expect("the kernel has a leader"));
        match self.ask(door, kernel, Operation::Read(query, Freshness::Linearizable)) {
            Reply::Read(answer, _) => answer,
            other => panic!("the read fails: {other:?}"),
        }
    }

    fn count(&mut self, id: &str) -> i64 {
        let peek = call(&format!("puppet/{id}"), "peek", json!(["Count"]));
        let Answer::View(Ok(told)) = self.read_now(self.home(&peek), peek.view()) else { panic!() };
        decode(&told)[0].as_str().unwrap().parse().unwrap()
    }

    fn incidents(&mut self, kernel: KernelId) -> Vec<Incident> {
        let list = |query| match self.read_now(kernel, query) {
            Answer::Stalled(all) | Answer::DeadLetters(all) => all,
            other => panic!("not incidents: {other:?}"),
        };
        [Query::Stalled { after: 0 }, Query::DeadLetters { after: 0 }].map(list).concat()
    }
}

fn perform(id: &str, script: Value) -> Call {
    call(&format!("puppet/{id}"), "perform", script)
}

/// Node 1 numbers a payment that it cannot commit, and is suspended. Its successor sends another under that number. The payee's
/// kernel then gets a new leader, which has heard only of node 1, and tells it what it has received. Only node 1's disk survives.
#[test]
fn a_payment_is_listed_if_its_deposed_leader_was_sent_the_ack_of_another() {
    let mut stage = Stage::with_puppets();
    let [deposed, second, third, fourth, fifth, sixth] = [1, 2, 3, 4, 5, 6].map(NodeId);
    let [payer, payee] = [PAYER, PAYEE].map(|kernel| stage.puppet_on(kernel));
    let pay = |sum: i64| perform(&payer, json!([{"Add": -sum}, {"Send": [payee, [{"Add": sum}]]}]));
    for door in [fifth, sixth] {
        stage.call(Node(door), pay(1), None);
    }
    stage.wait(ms(5_000));
    assert_eq!([PAYER, PAYEE].map(|it| stage.world.leader(it)), [Some(deposed), Some(fourth)]);

    let heard = BTreeSet::from([(fifth, deposed), (sixth, deposed)]);
    let cut = &links(&stage.world, deposed) - &heard;
    stage.world.cut(&cut);
    let (Call { actor, method, argument }, key) = (pay(100), Key::Text("lost".into()));
    let argument = encode(&argument);
    let request = Request { principal: String::new(), key, actor, method, argument };
    stage.world.ask(deposed, PAYER, Operation::Call(request, Until::Finished), PATIENCE);
    stage.wait(ms(50));
    stage.world.pause(deposed, true);
    stage.wait(ms(3_000));
    stage.call(Node(second), pay(10), None);
    stage.wait(ms(1_000));
    stage.world.stop(fourth, Death::Killed);
    stage.wait(ms(3_000));
    stage.world.resume(deposed);
    let answer = stage.world.advance(stage.world.now() + PATIENCE * 2);
    assert!(matches!(answer, Some((_, Some(Reply::Unknown(_))))), "{answer:?}");

    stage.world.judge.adjourned = true;
    for node in [second, third] {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, Disk::default());
    }
    stage.wait(ms(100));
    stage.world.mend(&cut);
    [second, third, fourth].into_iter().for_each(|node| stage.world.start(node));
    stage.wait(ms(3_000));
    stage.world.vouch(PAYER);
    stage.wait(ms(10_000));

    assert_eq!((stage.count(&payer), stage.count(&payee)), (-102, 12));
    let [incident] = stage.incidents(PAYER).try_into().expect("the payment is gone unlisted");
    let payment = incident.invocation.unwrap();
    assert_eq!((payment.actor.id, decode(&payment.argument)), (payee, json!([{"Add": 100}])));
    stage.world.assert_histories_replay();
}
