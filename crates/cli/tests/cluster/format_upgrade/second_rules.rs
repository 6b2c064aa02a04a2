//! The documented upgrade within format 6, from the last build that knew only rules 1 and 2.

use std::path::Path;
use std::process::Command;

use crank_forge::OldRelease;
use crank_harness::{Cluster, Setup};
use serde_json::{Value, json};
use tidewater::actors;

use super::market::Market;
use super::{NEW, PATIENT, passes};
use crate::feeds::feed;
use crate::stage::expect_notices;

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
