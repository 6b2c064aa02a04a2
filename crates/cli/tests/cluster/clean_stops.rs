//! A node that is told to stop leaves no client without an answer.

use std::thread;

use crank_harness::Cluster;

use crate::events::puppets;
use crate::stage::{CALM, body, post};

#[test]
fn a_call_that_outlasts_a_clean_stop_is_answered_as_saved() {
    let mut cluster = puppets(3, 1).flags(CALM).start().unwrap();
    let pid = cluster.node(2).pid.to_string();
    let answer = thread::scope(|scope| {
        let script = r#"[{"Add": 1}, {"Sleep": 3600000}]"#;
        let call = scope.spawn(|| post(&cluster, 2, "puppet/a/perform", &[], script));
        let has_begun = |cluster: &Cluster| {
            let count = cluster.get(1, "/v1/actors/puppet/a/peek?args=%5B%22Count%22%5D").unwrap();
            body(&count, 200)["result"][0] == "1"
        };
        while !has_begun(&cluster) && !call.is_finished() {}
        assert!(std::process::Command::new("kill").arg(pid).status().unwrap().success());
        call.join().unwrap()
    });
    assert!(body(&answer, 202)["request"].is_string());
    cluster.wait_until_ended(2).unwrap();
}

#[test]
fn the_logs_say_that_a_restart_has_dropped_lines() {
    let mut cluster = crate::stage::setup(1, 1).shape(1, 1, 1).start().unwrap();
    cluster.terminate(&[1]).unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert_eq!(crate::stage::body(&cluster.get(1, "/v1/logs").unwrap(), 200)["gap"], true);
}
