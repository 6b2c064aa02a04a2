//! What fails with nobody there to hear of it can be found through any node.

use crank_client::api::Outcome::{Refused, Stalled};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::lost_disks::{vouch, wait_until_shut};
use crate::stage::{CALM, body, crank, fresh_id, post, problem, setup};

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

#[test]
fn a_repair_that_may_repeat_a_lost_payment_shows_it_and_needs_consent() {
    // Kernel 0 alone has both nodes 1 and 3.
    let mut cluster = setup(5, 5).start().unwrap();
    let probe = std::fs::read(crank_forge::app_path("probe")).unwrap();
    cluster.with_client(async |client| client.deploy(probe).await).unwrap();
    let [payer, payee] = [0, 1].map(|kernel| fresh_id(&cluster, kernel, "puppet"));
    let perform = |cluster: &Cluster, script: Value| {
        crank(cluster, &["call", &format!("puppet/{payer}"), "perform", &script.to_string()])
    };
    let pay = json!([{"Add": i64::MAX}, {"Call": [payee, [{"Add": 5}]]}]);
    perform(&cluster, json!([{"Add": 1}, {"Send": [payer, pay]}]));
    let letter =
        |cluster: &Cluster| crank(cluster, &["incidents", "list"])["dead_letters"].get(0).cloned();
    let is_closed = |cluster: &Cluster| letter(cluster).is_none().then_some(());
    let name = format!("0:{}", cluster.wait_for("a dead letter", letter).unwrap()["number"]);
    let mended = perform(&cluster, json!([{"Add": -1}]));

    // The retry pays, and then the batches that had it are lost.
    cluster.hash_at(2, 0, mended["batch"].as_u64().unwrap()).unwrap();
    cluster.terminate(&[2]).unwrap();
    perform(&cluster, json!([{"Call": [payee, []]}]));
    let retry = ["incidents", "retry", &name];
    crank(&cluster, &retry);
    cluster.wait_for("the retry", is_closed).unwrap();
    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    vouch(&mut cluster, "0");

    let payment = format!(r#"still stands: puppet/{payee} perform [{{"Add":5}}] (incident 1:"#);
    let shows_payment = |cluster: &Cluster| {
        let refused = cluster.crank().args(retry).output().unwrap();
        let said = String::from_utf8_lossy(&refused.stderr);
        assert!(refused.status.code() == Some(1) && said.contains("--accept-repeat"), "{said}");
        said.contains(&payment).then_some(())
    };
    cluster.wait_for("the payment to be listed", shows_payment).unwrap();
    crank(&cluster, &["incidents", "retry", &name, "--accept-repeat"]);
    cluster.wait_for("the retry", is_closed).unwrap();
    let logbook = crank(&cluster, &["logbook"]);
    assert_eq!(logbook["logbook"].as_array().unwrap().last().unwrap()["of"]["accept_repeat"], true);
}
