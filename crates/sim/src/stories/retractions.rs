//! A recovery takes back a trade that rested on a lost request. Few seeds come to that.

use std::collections::BTreeMap;

use crank_kernel::KernelId;
use crank_node::NodeId;
use serde_json::{Value, json};

use super::{Node, Stage, call, world};
use crate::shape::ms;
use crate::{App, Death, Optimize, Shape};

const LOST: KernelId = KernelId(0);

#[test]
fn the_event_of_a_trade_whose_buyer_is_lost_is_retracted() {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(Shape::new(3, 2, 3));
    let [buyer, seller] = [LOST, KernelId(1)].map(|kernel| {
        let is_there =
            |id: &String| stage.home(&call(&format!("firm/{id}"), "", Value::Null)) == kernel;
        (0..).map(|number| format!("f{number}")).find(is_there).unwrap()
    });
    let ([first, second, third], contract) =
        ([1, 2, 3].map(NodeId), format!("contract/{seller}:c"));
    let must = |stage: &mut Stage, actor: &str, method, argument, end| {
        let answer = stage.call(Node(first), call(actor, method, argument), None);
        assert!(answer.contains(end), "{answer}");
    };
    let opening = json!({"cash": 100, "holdings": {"ACME": 1}});
    must(&mut stage, &format!("firm/{seller}"), "open", opening.clone(), "done");
    stage.wait(ms(500));

    // Only the first two nodes have what follows, and they then lose the buyer's kernel.
    stage.world.stop(third, Death::Killed);
    stage.wait(ms(3_000));
    must(&mut stage, &format!("firm/{buyer}"), "open", opening, "done");
    let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
    must(&mut stage, &contract, "open", terms, "done");
    must(&mut stage, &contract, "settle", json!({"qty": 1, "price": 100}), "settled");
    stage.wait(ms(200));
    stage.world.judge.expects_loss = true;
    [first, second].into_iter().for_each(|node| stage.world.stop(node, Death::PowerLoss));
    for node in [first, second] {
        let mut disk = stage.world.copy_disk(node);
        disk.logs.remove(&LOST);
        disk.files.remove(&LOST);
        stage.world.swap_disk(node, disk);
    }
    [first, second, third].into_iter().for_each(|node| stage.world.start(node));
    stage.wait(ms(3_000));

    let recovered = stage.world.recover().1.expect("the recovered cluster is at rest");
    let balance = recovered.read(&call(&format!("firm/{seller}"), "balance", Value::Null)).unwrap();
    assert_eq!((&balance["cash"], &balance["holdings"]["ACME"]), (&json!(100), &json!(1)));
    let mut reached = stage.world.probes.counts().filter(|(_, count)| *count > 0);
    assert!(reached.any(|(probe, _)| probe.ends_with("events_retracted")));
}
