//! A kernel without a majority stops only what needs it.

use crank_client::api::Outcome;
use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::events::{perform, puppets};
use crate::stage::{body, problem};

/// A node of kernel 1.
const SURVIVOR: u64 = 4;

/// Two kernels that have no node in common.
fn start() -> Cluster {
    let setup = puppets(6, 2).shape(6, 2, 3).flags(["--request-timeout-ms", "4000"]);
    let mut cluster = setup.start().unwrap();
    cluster.wait_until_serving().unwrap();
    cluster
}

/// Kills two nodes of kernel 0, and as few of the control kernel's as it can.
fn kill_first_kernel(cluster: &mut Cluster) {
    let overview = body(&cluster.get(SURVIVOR, "/v1/cluster").unwrap(), 200);
    let nodes = |it: &Value| serde_json::from_value::<Vec<u64>>(it["wanted"].clone()).unwrap();
    let (mut doomed, control) = (nodes(&overview["kernels"][0]), nodes(&overview["control"]));
    assert!(nodes(&overview["kernels"][1]).iter().all(|node| !doomed.contains(node)), "{overview}");
    doomed.sort_by_key(|node| control.contains(node));
    cluster.kill(&doomed[..2]).unwrap();
}

/// An actor of kernel 1 that has emitted an event, under the key `k`, since kernel 0 died.
fn emit_beside_a_dead_kernel() -> (Cluster, String) {
    let mut cluster = start();
    let id = cluster.id_on(1, "puppet", "p").unwrap();
    kill_first_kernel(&mut cluster);
    cluster.send(&perform(&id, json!([{"Emit": "news"}])).key("k")).unwrap();
    (cluster, id)
}

#[test]
fn the_other_kernels_serve_even_at_a_node_that_has_restarted_since() {
    let (mut cluster, id) = emit_beside_a_dead_kernel();
    cluster.kill(&[SURVIVOR]).and_then(|()| cluster.restart(&[SURVIVOR])).unwrap();
    cluster.send(&Request::view("puppet", &id, "peek").args(&["Count"]).unwrap()).unwrap();
    let sleep = perform(&id, json!([{"Sleep": 3_600_000}])).until_saved();
    let request = cluster.send(&sleep).unwrap().request.unwrap();
    let vat = json!({"vat": format!("puppet/{id}")}).to_string();
    for (method, path, sent) in [
        (Method::GET, "apps".into(), ""),
        (Method::GET, "cluster".into(), ""),
        (Method::GET, "events?kernel=1&follow=false".into(), ""),
        (Method::GET, format!("keys/puppet/{id}/k"), ""),
        (Method::GET, format!("state/puppet/{id}"), ""),
        (Method::POST, format!("requests/{request}/cancel"), ""),
        (Method::POST, "vats/pause".into(), &vat),
        (Method::POST, "vats/resume".into(), &vat),
    ] {
        let path = format!("/v1/{path}");
        let succeeds = |cluster: &Cluster| {
            let response = cluster.http(SURVIVOR, (method.clone(), &path), &[], sent.to_owned());
            response.ok().filter(|it| it.status == 200)
        };
        cluster.wait_for(&path, succeeds).unwrap();
    }
}

#[test]
fn a_cancel_that_needs_the_dead_kernel_says_what_it_waits_for() {
    let mut cluster = start();
    let [callee, caller] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p").unwrap());
    let call = perform(&caller, json!([{"Call": [callee, [{"Sleep": 3_600_000}]]}]));
    let request = cluster.send(&call.until_saved()).unwrap().request.unwrap();
    kill_first_kernel(&mut cluster);
    let path = format!("/v1/requests/{request}/cancel");
    let cancel = |cluster: &Cluster| {
        cluster.http(SURVIVOR, (Method::POST, &path), &[], "").ok().filter(|it| it.status != 503)
    };
    let answer = cluster.wait_for("the cancel to be taken", cancel).unwrap();
    let detail = problem(&answer, 504, Outcome::Unknown).detail;
    assert!(detail.contains("not decided yet: it waits for a kernel that is down"), "{detail}");
}

/// See `journal/bugs/k63-dead-kernel-stops-all.md`.
#[test]
fn a_feed_does_not_claim_to_be_whole_beside_a_dead_kernel() {
    let (cluster, id) = emit_beside_a_dead_kernel();
    let feed = cluster.get(SURVIVOR, &format!("/v1/feeds/puppet/{id}?follow=false")).unwrap();
    problem(&feed, 503, Outcome::Refused);
}
