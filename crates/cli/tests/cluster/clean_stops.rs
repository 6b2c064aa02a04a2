//! A node that is told to stop leaves no client without an answer.

use std::thread;

use crank_client::api::Outcome;
use crank_harness::Cluster;

use crate::events::puppets;
use crate::stage::{CALM, body, post, problem};

#[test]
fn a_call_that_outlasts_a_clean_stop_is_sent_to_another_node_and_runs_once() {
    let mut cluster = puppets(3, 1).flags(CALM).start().unwrap();
    let pid = cluster.node(2).pid.to_string();
    let (script, key) = (r#"[{"Add": 1}, {"Sleep": 3600000}]"#, ("idempotency-key", "k"));
    let count = |cluster: &Cluster| {
        let count = cluster.get(1, "/v1/actors/puppet/a/peek?args=%5B%22Count%22%5D").unwrap();
        body(&count, 200)["result"][0].clone()
    };
    let answer = thread::scope(|scope| {
        let call = scope.spawn(|| post(&cluster, 2, "puppet/a/perform", &[key], script));
        while count(&cluster) != "1" && !call.is_finished() {}
        assert!(std::process::Command::new("kill").arg(pid).status().unwrap().success());
        call.join().unwrap()
    });
    let problem = problem(&answer, 504, Outcome::Unknown);
    assert!(problem.detail.contains("retry at another with the same key"), "{problem:?}");
    cluster.wait_until_ended(2).unwrap();
    let repeat = post(&cluster, 1, "puppet/a/perform", &[key, ("prefer", "respond-async")], script);
    assert!(body(&repeat, 202)["request"].is_string());
    assert_eq!(count(&cluster), "1");
}

#[test]
fn the_logs_say_that_a_restart_has_dropped_lines() {
    let mut cluster = crate::stage::setup(1, 1).shape(1, 1, 1).start().unwrap();
    cluster.terminate(&[1]).unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert_eq!(crate::stage::body(&cluster.get(1, "/v1/logs").unwrap(), 200)["gap"], true);
}

#[test]
fn a_node_that_a_balancer_probes_still_serves_after_it_has_said_that_it_stops() {
    let mut cluster = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    let probe = |cluster: &Cluster| cluster.get(1, "/readyz/traffic").unwrap().status;
    cluster.wait_for("the node to be ready", |it| (probe(it) == 200).then_some(())).unwrap();
    let pid = cluster.node(1).pid.to_string();
    assert!(std::process::Command::new("kill").arg(pid).status().unwrap().success());
    while probe(&cluster) == 200 {}
    body(&post(&cluster, 1, "puppet/a/perform", &[], r#"[{"Add": 1}]"#), 200);
    cluster.wait_until_ended(1).unwrap();
}
