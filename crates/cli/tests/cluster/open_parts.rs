//! Whoever has a transaction's answer finds all that it did, also on kernels that have yet to hear of its commit.

use crank_client::Request;
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::events::frames;
use crate::stage::{CALM, body, fresh_id, setup};

/// The commit is one batch behind the answer, so each reader gets many chances to come between the two.
const ROUNDS: usize = 20;

/// Has a cell of kernel 0 make one on kernel 1, which emits an event. Each time, it then gives that cell's id to `finds`.
fn read_after_each_answer(finds: fn(&Cluster, &str) -> bool) {
    let cells = setup(3, 2).without_app().app(crank_forge::app_path("oracle")).flags(CALM);
    let cluster = cells.start().unwrap();
    let root = fresh_id(&cluster, 0, "cell");
    cluster.send(&Request::call("cell", &root, "open").args(&"").unwrap()).unwrap();
    for round in 0..ROUNDS {
        let cell = fresh_id(&cluster, 1, "cell");
        let job = json!({"path": "r", "program": format!("open {cell} call {cell} {{ emit }}")});
        cluster.send(&Request::call("cell", &root, "run").args(&job).unwrap()).unwrap();
        assert!(finds(&cluster, &cell), "round {round}");
    }
}

fn get(cluster: &Cluster, path: &str) -> Value {
    body(&cluster.get(1, path).unwrap(), 200)
}

#[test]
fn a_list_has_the_actor_that_it_made() {
    read_after_each_answer(|cluster, cell| {
        get(cluster, &format!("/v1/actors/cell?prefix={cell}"))["ids"] == json!([cell])
    });
}

#[test]
fn that_actors_details_have_its_state() {
    read_after_each_answer(|cluster, cell| {
        !get(cluster, &format!("/v1/state/cell/{cell}"))["root"].is_null()
    });
}

#[test]
fn a_feed_and_a_kernels_events_that_end_have_its_event() {
    fn has_one(cluster: &Cluster, path: &str) -> bool {
        frames(&cluster.get(1, path).unwrap().body).len() == 1
    }
    read_after_each_answer(|it, cell| has_one(it, &format!("/v1/feeds/cell/{cell}?follow=false")));
    read_after_each_answer(|it, cell| {
        has_one(it, &format!("/v1/events?kernel=1&follow=false&id={cell}"))
    });
}
