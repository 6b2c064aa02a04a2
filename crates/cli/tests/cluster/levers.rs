//! An operator looks into kernels under load, and sets them. All of it outlasts a crash, and replays.

use crank_client::Method;
use crank_client::api::Outcome::Refused;
use crank_harness::Cluster;
use crank_kernel::RULES;
use serde_json::{Value, json};

use crate::stage::{CALM, Trading, body, crank, problem, setup, try_to_open};

fn column(rows: &Value, name: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn the_hottest_firm_is_found_paused_and_resumed_and_no_trade_suffers() {
    let mut cluster = setup(3, 3).flags(CALM).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    let hottest = crank(&cluster, &["top"])["vats"][0]["vat"].as_str().unwrap().to_owned();
    assert!(hottest.starts_with("firm/"), "{hottest}");

    crank(&cluster, &["vat", "pause", &hottest, "--note", "margin call"]);
    let waits = |cluster: &Cluster| {
        column(&crank(cluster, &["top"])["lanes"], "to").contains(&json!(hottest)).then_some(())
    };
    cluster.wait_for("a lane to the paused vat", waits).unwrap();
    let paused = &crank(&cluster, &["vat", "list"])["paused"][0];
    assert_eq!((&paused["vat"], &paused["note"]), (&json!(hottest), &json!("margin call")));
    crank(&cluster, &["vat", "resume", &hottest]);

    crank(&cluster, &["quotas", "--window-messages", "64"]);
    assert_eq!(column(&crank(&cluster, &["rules"])["kernels"], "rules"), [1; 3]);
    crank(&cluster, &["rules", &RULES.to_string()]);
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn what_an_operator_has_set_is_still_set_after_every_node_was_killed() {
    let mut cluster = setup(3, 2).flags(CALM).start().unwrap();
    crank(&cluster, &["vat", "pause", "firm/f1"]);
    crank(&cluster, &["vat", "limit", "contract#17", "50"]);
    crank(&cluster, &["quotas", "--kernel", "1", "--vat-backlog", "77"]);
    crank(&cluster, &["rules", &RULES.to_string()]);
    let order = |path, body: Value| cluster.http(2, (Method::POST, path), &[], body.to_string());
    problem(&order("/v1/rules", json!({"rules": RULES + 1})).unwrap(), 409, Refused);
    problem(&order("/v1/vats/pause", json!({"vat": "contract#4096"})).unwrap(), 400, Refused);
    problem(&order("/v1/kernels/0/quotas", json!({"window_bytes": 0})).unwrap(), 400, Refused);

    cluster.kill(&cluster.all()).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();
    assert_eq!(column(&crank(&cluster, &["quotas"])["quotas"], "vat_backlog"), [10_000, 77]);
    assert_eq!(column(&crank(&cluster, &["rules"])["kernels"], "rules"), [RULES; 2]);
    assert_eq!(column(&crank(&cluster, &["vat", "list"])["limits"], "vat"), ["contract#17"]);
    assert_eq!(problem(&try_to_open(&cluster, 1, "f1").unwrap(), 503, Refused).code, "paused");
    crank(&cluster, &["vat", "resume", "firm/f1"]);
    body(&try_to_open(&cluster, 1, "f1").unwrap(), 200);
}

#[test]
fn an_operator_sees_an_actors_state_tasks_and_timers() {
    let cluster = setup(3, 2).flags(CALM).start().unwrap();
    crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
    let script =
        json!([{"Add": 7}, {"Fill": [0, 3, 2]}, {"After": [9_000_000, []]}, {"Sleep": 9_000_000}]);
    crank(&cluster, &["call", "puppet/a", "perform", &script.to_string(), "--async"]);
    let look =
        |query: &str| body(&cluster.get(2, &format!("/v1/state/puppet/{query}")).unwrap(), 200);

    let actor = look("a?most=2");
    assert_eq!((&actor["vat"], &actor["root"]["value"]["count"]), (&json!("puppet/a"), &json!(7)));
    assert_eq!(column(&actor["maps"][0]["rows"], "key"), [0, 1]);
    assert_eq!(
        (&actor["task_count"], &actor["tasks"][0]["invocation"]["args"]),
        (&json!(1), &script)
    );
    assert_eq!(column(&actor["timers"], "due_ms"), column(&actor["tasks"], "wakes_ms"));

    let rest = look(&format!("a?map=rows&from={}", actor["maps"][0]["next"].as_str().unwrap()));
    let rows = json!([{"key": 2, "shape": 0, "value": "xx"}]);
    assert_eq!(rest["maps"], json!([{"name": "rows", "rows": rows, "next": null}]));
    assert_eq!(look("nobody")["root"], Value::Null);
}
