//! An operator looks into kernels under load, and sets them. All of it outlasts a crash, and replays.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use crank_client::Method;
use crank_client::api::Outcome::{Refused, Unknown};
use crank_harness::Cluster;
use crank_kernel::RULES;
use serde_json::{Value, json};

use crate::combined_reads::open_split_firm;
use crate::stage::{
    CALM, Trading, body, crank, fresh_id, hosts, problem, setup, try_to_open, with_workflow,
};

fn column(rows: &Value, name: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn the_hottest_firm_is_found_paused_and_resumed_and_no_trade_suffers() {
    pause_the_hottest_firm(with_workflow(setup(3, 3)), |cluster, firm| {
        let is_its = |to: &Value| to.as_str().map(crank_abi::home_id) == Some(firm);
        column(&crank(cluster, &["top"])["lanes"], "to").iter().any(is_its)
    });
}

#[test]
fn nor_does_a_transaction_that_waits_for_it() {
    pause_the_hottest_firm(setup(3, 3), |cluster, _| {
        crank(cluster, &["tasks"])["tasks"].to_string().contains(r#""callee""#)
    });
}

fn pause_the_hottest_firm(app: crank_harness::Setup, has_waiter: fn(&Cluster, &str) -> bool) {
    let mut cluster = app.flags(CALM).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    // Heat is sampled, so at first any vat may lead, or none.
    let hottest = |cluster: &Cluster| {
        let top = crank(cluster, &["top"]);
        let firm = top["vats"][0]["vat"].as_str().filter(|it| it.starts_with("firm/"))?;
        Some(crank_abi::home_id(firm).to_owned())
    };
    let hottest = cluster.wait_for("a firm to be the hottest", hottest).unwrap();

    // Only a trade that is under way as the pause begins will wait.
    let waits = |cluster: &Cluster| {
        crank(cluster, &["vat", "resume", &hottest]);
        crank(cluster, &["vat", "pause", &hottest, "--note", "margin call"]);
        has_waiter(cluster, &hottest).then_some(())
    };
    cluster.wait_for("a trade to wait for the paused vat", waits).unwrap();
    // If the firm has split, its branches are listed too.
    let paused = &crank(&cluster, &["vat", "list"])["paused"];
    assert!(column(paused, "vat").contains(&json!(hottest)), "{paused}");
    assert!(column(paused, "note").iter().all(|note| note == "margin call"), "{paused}");
    crank(&cluster, &["vat", "resume", &hottest]);

    crank(&cluster, &["quotas", "--window-messages", "64"]);
    assert_eq!(column(&crank(&cluster, &["rules"])["kernels"], "rules"), [RULES; 3]);
    crank(&cluster, &["rules", &RULES.to_string()]);
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn the_pause_of_a_split_firm_is_confirmed_only_once_every_branch_has_stopped() {
    let mut cluster = setup(3, 3).shape(3, 3, 1).start().unwrap();
    let victim = hosts(&cluster.wait_until_serving().unwrap().kernels[2]);
    assert_ne!(victim, [1]);
    let (split, whole) = (open_split_firm(&cluster, 0, &[].into()), fresh_id(&cluster, 0, "firm"));
    body(&try_to_open(&cluster, 1, &whole).unwrap(), 200);
    let pull = |cluster: &Cluster, lever: &str, firm: &str| {
        let vat = json!({"vat": format!("firm/{firm}")}).to_string();
        cluster.http(1, (Method::POST, &format!("/v1/vats/{lever}")), &[], vat).unwrap()
    };
    let paused = |cluster: &Cluster, kernel: u32| {
        let standing = cluster.get(1, &format!("/v1/kernels/{kernel}/standing")).unwrap();
        column(&body(&standing, 200)["paused"], "vat")
    };

    cluster.kill(&victim).unwrap();
    body(&pull(&cluster, "pause", &whole), 200);
    assert!(problem(&pull(&cluster, "pause", &split), 504, Unknown).detail.contains("[2]"));
    assert_eq!(paused(&cluster, 1), [format!("firm/{split}@branch-1")]);

    cluster.restart(&victim).unwrap();
    cluster.wait_until_serving().unwrap();
    let is_confirmed = |it: &Cluster| (pull(it, "pause", &split).status == 200).then_some(());
    cluster.wait_for("the pause", is_confirmed).unwrap();
    assert_eq!(paused(&cluster, 2), [format!("firm/{split}@branch-2")]);
    body(&pull(&cluster, "resume", &split), 200);
    assert_eq!([0, 1, 2].map(|kernel| paused(&cluster, kernel).len()), [1, 0, 0]);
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

#[test]
fn a_command_that_is_repeated_with_its_key_does_not_undo_a_later_one() {
    let cluster = setup(3, 1).flags(CALM).start().unwrap();
    let give = |node, path, key, order: Value| {
        let headers = [("idempotency-key", key)];
        body(&cluster.http(node, (Method::POST, path), &headers, order.to_string()).unwrap(), 200)
    };
    for (node, key, seconds) in [(1, "first", 1000), (2, "second", 2000), (3, "first", 1000)] {
        give(node, "/v1/kernels/0/quotas", key, json!({"vat_backlog": seconds}));
        give(node, "/v1/policy", key, json!({"heal_after_s": seconds}));
    }
    assert_eq!(column(&crank(&cluster, &["quotas"])["quotas"], "vat_backlog"), [2000]);
    assert_eq!(body(&cluster.get(3, "/v1/policy").unwrap(), 200)["heal_after_s"], 2000);
}

fn order(cluster: &Cluster, path: &str, key: &str, order: Value) -> Value {
    let headers = [("idempotency-key", key)];
    body(&cluster.http(1, (Method::POST, path), &headers, order.to_string()).unwrap(), 200)
}

#[test]
fn an_order_that_changed_nothing_has_spent_its_key() {
    let cluster = setup(3, 1).flags(CALM).start().unwrap();
    for (key, seconds) in [("before", 1000), ("first", 1000), ("second", 2000), ("first", 1000)] {
        order(&cluster, "/v1/policy", key, json!({"heal_after_s": seconds}));
    }
    assert_eq!(body(&cluster.get(1, "/v1/policy").unwrap(), 200)["heal_after_s"], 2000);
}

#[test]
fn an_order_that_changed_nothing_overtakes_an_earlier_one() {
    let cluster = setup(3, 1).flags(CALM).start().unwrap();
    let late = r#"{"heal_after_s": 2000}"#;
    order(&cluster, "/v1/policy", "before", json!({"heal_after_s": 1000}));
    // The node asks for the body once it has dated the order.
    let mut socket = TcpStream::connect(cluster.node(1).url.trim_start_matches("http://")).unwrap();
    let head = "POST /v1/policy HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue";
    write!(socket, "{head}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", late.len())
        .unwrap();
    socket.read_exact(&mut [0]).unwrap();
    // This is the fault's length, and no wait for a condition.
    thread::sleep(Duration::from_millis(500));
    order(&cluster, "/v1/policy", "later", json!({"heal_after_s": 1000}));
    socket.write_all(late.as_bytes()).unwrap();
    socket.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(body(&cluster.get(1, "/v1/policy").unwrap(), 200)["heal_after_s"], 1000);
}

#[test]
fn a_repeat_of_an_order_is_done_although_it_could_not_be_given_now() {
    let mut cluster = setup(3, 1).shape(3, 1, 1).flags(CALM).start().unwrap();
    let holder =
        body(&cluster.get(1, "/v1/cluster").unwrap(), 200)["kernels"][0]["wanted"][0].clone();
    let other = holder.as_u64().unwrap() % 3 + 1;
    order(&cluster, "/v1/kernels/0/leader", "first", json!({"node": holder}));
    let moves = |cluster: &Cluster| {
        let shift = json!({"from": holder, "to": other}).to_string();
        let answer = cluster.http(1, (Method::POST, "/v1/kernels/0/move"), &[], shift).ok()?;
        (answer.status == 200).then_some(())
    };
    cluster.wait_for("the move to be saved", moves).unwrap();
    order(&cluster, "/v1/kernels/0/leader", "first", json!({"node": holder}));
}

#[test]
fn new_rules_that_the_map_has_taken_are_not_called_refused() {
    let mut cluster = setup(4, 2).flags(CALM).start().unwrap();
    let described = body(&cluster.get(1, "/v1/cluster").unwrap(), 200);
    let wanted =
        |group: &Value| serde_json::from_value::<Vec<u64>>(group["wanted"].clone()).unwrap();
    let (first, control) = (wanted(&described["kernels"][0]), wanted(&described["control"]));
    let (shared, own): (Vec<u64>, Vec<u64>) = first.iter().partition(|node| control.contains(node));
    cluster.kill(&[own[0], shared[0]]).unwrap();

    let door = shared[1];
    let is_refused = |cluster: &Cluster| (try_on_kernel_0(cluster, door)? == 503).then_some(());
    cluster.wait_for("kernel 0 to refuse commands", is_refused).unwrap();
    let adopt = |cluster: &Cluster| {
        let rules = json!({"rules": RULES}).to_string();
        let answer = cluster.http(door, (Method::POST, "/v1/rules"), &[], rules).ok()?;
        let has_changed = body(&cluster.get(door, "/v1/policy").ok()?, 200)["rules"] == RULES;
        has_changed.then_some(answer)
    };
    problem(&cluster.wait_for("the map to take the rules", adopt).unwrap(), 504, Unknown);
}

fn try_on_kernel_0(cluster: &Cluster, node: u64) -> Option<u16> {
    let answer = cluster.http(node, (Method::POST, "/v1/kernels/0/quotas"), &[], "{}").ok()?;
    Some(answer.status)
}
