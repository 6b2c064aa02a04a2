//! What fails with nobody there to hear of it can be found through any node.

use crank_client::api::Outcome::{Refused, Stalled};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::stage::{CALM, body, crank, post, problem, setup};

fn listed(cluster: &Cluster, node: u64, path: &str) -> Value {
    body(&cluster.get(node, &format!("/v1/kernels/0/{path}")).unwrap(), 200)
}

#[test]
fn dead_letters_and_stalled_tasks_are_listed() {
    // This test does not retry, so a busy machine must not cause an election.
    let mut cluster = setup(3, 1).flags(["--election-ms", "4000"]).start().unwrap();
    let probe = std::fs::read(crank_forge::app_path("probe")).unwrap();
    cluster.with_client(async |client| client.deploy(probe).await).unwrap();
    assert_eq!(listed(&cluster, 1, "dead-letters")["dead_letters"], json!([]));

    body(&post(&cluster, 1, "puppet/a/perform", &[], r#"[{"Send": ["b", ["Panic"]]}]"#), 200);
    let first =
        |cluster: &Cluster| listed(cluster, 2, "dead-letters")["dead_letters"].get(0).cloned();
    let letter = cluster.wait_for("a dead letter", first).unwrap();
    let invocation = json!({"type": "puppet", "id": "b", "method": "perform", "args": ["Panic"]});
    assert_eq!((&letter["code"], &letter["invocation"]), (&json!("actor_panic"), &invocation));
    let next_page = format!("dead-letters?after={}", letter["number"]);
    assert_eq!(listed(&cluster, 3, &next_page)["dead_letters"], json!([]));

    let no_undo = r#"[{"Call": ["b", [{"Add": 1}]]}, "Refuse"]"#;
    let answer = post(&cluster, 1, "puppet/a/perform", &[], no_undo);
    problem(&answer, 500, Stalled);
    let task = &listed(&cluster, 3, "stalled")["stalled"][0];
    assert_eq!((&task["code"], &task["invocation"]["id"]), (&json!("actor_error"), &json!("a")));
    assert_eq!(task["delivery"]["batch"], body(&answer, 500)["batch"]);

    let is_counted = |cluster: &Cluster| {
        let page = String::from_utf8(cluster.get(2, "/metrics").ok()?.body.into()).ok()?;
        page.contains("crank_replica_stalled_tasks{kernel=\"0\"} 1\n").then_some(())
    };
    cluster.wait_for("a node that no client has asked to count the stall", is_counted).unwrap();

    assert_eq!(listed(&cluster, 2, "parked")["parked"], json!([]));
    problem(&cluster.get(1, "/v1/kernels/1/stalled").unwrap(), 404, Refused);
}

#[test]
fn a_stalled_request_is_finished_by_hand_and_its_client_learns_the_outcome() {
    let mut cluster = setup(3, 2).flags(CALM).start().unwrap();
    let probe = std::fs::read(crank_forge::app_path("probe")).unwrap();
    cluster.with_client(async |client| client.deploy(probe).await).unwrap();
    let half = r#"[{"Call": ["b", [{"Add": -5}]]}, "Panic"]"#;
    let request = body(&post(&cluster, 1, "puppet/a/perform", &[], half), 500)["request"].clone();

    let stalled = |cluster: &Cluster| crank(cluster, &["incidents", "list"])["stalled"][0].clone();
    let task = stalled(&cluster);
    assert_eq!(task["request"], request);
    let name = &format!("{}:{}", task["kernel"], task["number"]);
    for _copy in 0..2 {
        let owed =
            ["incidents", "call", name, "puppet/c", "perform", r#"[{"Add": 5}]"#, "--key", "k"];
        crank(&cluster, &owed);
    }
    let mended = |cluster: &Cluster| {
        (stalled(cluster)["repairs"][0]["ended"]["outcome"] == "returned").then_some(())
    };
    cluster.wait_for("the repair", mended).unwrap();
    for (args, key) in [(r#"[{"Add": 6}]"#, "k"), (r#"[{"Add": 1, "Add": 2}]"#, "new")] {
        let other = ["incidents", "call", name, "puppet/c", "perform", args, "--key", key];
        assert!(!cluster.crank().args(other).output().unwrap().status.success(), "{args}");
    }
    crank(&cluster, &["incidents", "succeed", name, r#"["by hand"]"#, "--note", "ticket 41"]);

    assert_eq!(
        crank(&cluster, &["read", "puppet/c", "peek", r#"["Count"]"#])["result"],
        json!(["5"])
    );
    assert_eq!(stalled(&cluster), Value::Null);
    let outcome = cluster.get(2, &format!("/v1/requests/{}", request.as_str().unwrap())).unwrap();
    assert_eq!(body(&outcome, 200)["result"], json!(["by hand"]));
    let logbook = crank(&cluster, &["logbook"]);
    let last = logbook["logbook"].as_array().unwrap().last().unwrap();
    assert_eq!((&last["command"], &last["note"]), (&json!("decide"), &json!("ticket 41")));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
