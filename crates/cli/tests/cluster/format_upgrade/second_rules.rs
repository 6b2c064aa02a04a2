//! The documented upgrade within format 6, from the last build that knew only rules 1 and 2.

use std::path::Path;
use std::process::Command;

use crank_client::Method;
use crank_client::api::Outcome;
use crank_forge::OldRelease;
use crank_harness::{Cluster, Setup};
use serde_json::{Value, json};
use tidewater::actors;

use super::market::Market;
use super::{NEW, PATIENT, passes};
use crate::feeds::feed;
use crate::old_disks::{back_up, put_back};
use crate::stage::{expect_notices, fresh_id, hosts, open_firm_on, problem, replica};

fn new_crank(cluster: &Cluster, words: &[&str]) -> Value {
    let mut command = Command::new(NEW);
    cluster.enclose(&mut command).env("CRANK_URL", cluster.urls());
    passes(command.args(words).arg("--json"))
}

#[test]
fn a_cluster_that_was_killed_under_load_changes_its_build_and_rules_under_load() {
    let old = OldRelease::of_second_rules().unwrap();
    let setup = Setup::new(old.crank()).inside(env!("CARGO_TARGET_TMPDIR")).shape(3, 3, 3);
    let setup = setup.app(old.app("tidewater")).flags(["--checkpoint-bytes", "20000"]);
    let mut cluster = setup.start().unwrap();
    let market = Market::open(&cluster);
    market.trade_during(&mut cluster, |cluster| market.await_answers(cluster, 100));
    let heard = feed(&cluster, "f1", &json!("0")).unwrap();
    market.trade_during(&mut cluster, |cluster| {
        market.await_answers(cluster, 300);
        cluster.send(&actors::flood("d", "f1", 5000, 2000)).unwrap();
        cluster.kill(&cluster.all()).unwrap();
    });

    // After a crash, the same build starts first.
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    for node in cluster.all() {
        market.trade_during(&mut cluster, |cluster| {
            market.await_answers(cluster, 50);
            cluster.terminate(&[node]).unwrap();
            cluster.set_program(node, Path::new(NEW)).unwrap();
            cluster.restart(&[node]).and_then(|()| cluster.wait_until_serving()).unwrap();
        });
    }
    market.trade_during(&mut cluster, |cluster| {
        market.await_answers(cluster, 50);
        new_crank(cluster, &["rules", &crank_kernel::RULES.to_string(), PATIENT[0], PATIENT[1]]);
        market.await_answers(cluster, 100);
        let module = crank_forge::app_path("tidewater");
        new_crank(cluster, &["deploy", module.to_str().unwrap(), PATIENT[0], PATIENT[1]]);
        market.await_answers(cluster, 100);
    });

    market.check(&cluster);
    expect_notices(&mut cluster, "d", "f1", 5000);
    let later = feed(&cluster, "f1", &heard.last().unwrap()["cursor"]).unwrap();
    assert!(!later.is_empty());
    assert_eq!([heard, later].concat(), feed(&cluster, "f1", &json!("0")).unwrap());
    let [export, keys, receipts] =
        ["export", "keys", "receipts"].map(|it| crate::archive::path(&cluster, it));
    new_crank(&cluster, &["history", "export", &export]);
    new_crank(&cluster, &["history", "keys", &keys]);
    let count = market.write_receipts(Path::new(&receipts));
    let replay = ["replay", &export, "--from-start", "--keys", &keys, "--receipts", &receipts];
    assert_eq!(new_crank(&cluster, &replay)["receipts"], count);
}

fn start_old(nodes: u32, kernels: u32, replicas: u32) -> Cluster {
    let old = OldRelease::of_second_rules().unwrap();
    let setup = Setup::new(old.crank()).inside(env!("CARGO_TARGET_TMPDIR"));
    setup.shape(nodes, kernels, replicas).app(old.app("tidewater")).start().unwrap()
}

/// Returns once the map says that every node knows the new rules.
fn change_build(cluster: &mut Cluster) {
    cluster.terminate(&cluster.all()).unwrap();
    cluster.all().into_iter().for_each(|node| cluster.set_program(node, Path::new(NEW)).unwrap());
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    for node in cluster.all() {
        let all_know = |cluster: &Cluster| {
            let listed: Value = cluster.get(node, "/v1/nodes").ok()?.json().ok()?;
            let knows = |it: &Value| it["rules"] == crank_kernel::RULES;
            listed["nodes"].as_array()?.iter().all(knows).then_some(())
        };
        cluster.wait_for("the map to have the new build", all_know).unwrap();
    }
}

#[test]
fn a_switch_of_rules_locks_no_build_out_while_a_kernel_does_not_serve() {
    let mut cluster = start_old(3, 1, 1);
    change_build(&mut cluster);
    let host = cluster.leader(0).unwrap();
    cluster.terminate(&[host]).unwrap();
    let (route, rules) = ((Method::POST, "/v1/rules"), json!({"rules": crank_kernel::RULES}));
    let answer = cluster.http(host % 3 + 1, route, &[], rules.to_string()).unwrap();
    problem(&answer, 503, Outcome::Refused);
}

#[test]
fn disks_from_before_the_upgrade_ask_the_upgraded_nodes_what_is_lost() {
    let mut cluster = start_old(6, 2, 3);
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let [ours, theirs] = [1, 0].map(|kernel| hosts(&kernels[kernel]));
    let (drill, firm) = (fresh_id(&cluster, 1, "drill"), open_firm_on(&cluster, 0));
    back_up(&mut cluster, &ours);
    change_build(&mut cluster);
    cluster.send(&actors::flood(&drill, &firm, 5, 0)).unwrap();
    expect_notices(&mut cluster, &drill, &firm, 5);

    cluster.kill(&cluster.all()).and_then(|()| cluster.restart(&theirs)).unwrap();
    cluster.leader(0).unwrap();
    put_back(&mut cluster, &ours);
    let is_shut =
        |cluster: &Cluster| replica(cluster, 1, ours[0])?.reason?.starts_with("shut").then_some(());
    cluster.wait_for("the kernel to say that it is shut", is_shut).unwrap();
}
