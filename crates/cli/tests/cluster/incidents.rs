//! What fails with nobody there to hear of it can be found through any node.

use crank_client::Method;
use crank_client::api::Outcome::{Refused, Stalled};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::stage::{body, post, problem, setup};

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

    assert_eq!(listed(&cluster, 2, "parked")["parked"], json!([]));
    let unpark = |vat| {
        let path = format!("/v1/kernels/0/parked/{vat}/unpark");
        cluster.http(2, (Method::POST, &path), &[], "").unwrap()
    };
    body(&unpark("00000000000000ff"), 200);
    problem(&unpark("puppet"), 400, Refused);
    problem(&cluster.get(1, "/v1/kernels/1/stalled").unwrap(), 404, Refused);
}
