//! A kernel that has lost too many disks stays shut and says why, until an operator recovers the cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use crank_client::api::{Outcome, Replica};
use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::actors::{self, Balance, Trade};

use crate::stage::{
    Trading, body, expect_notices, fresh_id, hosts, is_open, open_firm_on, post, problem, replica,
    setup, start, try_to_open,
};

/// Runs `crank recover` with these flags, and gives its JSON or its error.
pub fn try_to_recover(cluster: &Cluster, flags: &[&str]) -> Result<Value, String> {
    let line = ["recover", "--json", "--timeout-ms", "180000"];
    let ran = cluster.crank().args(line).args(flags).output().unwrap();
    match ran.status.success() {
        true => Ok(serde_json::from_slice(&ran.stdout).unwrap()),
        false => Err(String::from_utf8_lossy(&ran.stderr).into()),
    }
}

/// Seals the cluster, accepts the report, and gives that.
pub fn recover(cluster: &mut Cluster, flags: &[&str]) -> Value {
    let report = try_to_recover(cluster, flags).unwrap();
    let accept = [flags, &["--accept", report["hash"].as_str().unwrap()]].concat();
    assert_eq!(try_to_recover(cluster, &accept).unwrap()["installed"], true);
    cluster.wait_until_serving().unwrap();
    report
}

pub fn wait_until_shut(cluster: &mut Cluster, node: u64) {
    let is_shut =
        |cluster: &Cluster| replica(cluster, 0, node)?.reason?.starts_with("shut").then_some(());
    cluster.wait_for("the kernel to say that it is shut", is_shut).unwrap();
}

/// Sends notices from a new drill, and waits until the firm has had so many in all.
fn notify(cluster: &mut Cluster, (from, firm): (u32, &str), count: u64, total: u64) {
    let drill = fresh_id(cluster, from, "drill");
    cluster.send(&actors::flood(&drill, firm, count - 1, 0)).unwrap();
    expect_notices(cluster, &drill, firm, total - 1);
}

/// Settles a trade between firms on two kernels.
fn settles_between(cluster: &Cluster, one: u32, other: u32) {
    let [buyer, seller] = [one, other].map(|kernel| fresh_id(cluster, kernel, "firm"));
    let (contract, shares) =
        (fresh_id(cluster, other, "contract"), [("ACME".to_owned(), 5)].into());
    cluster.send(&actors::open_firm(&buyer, 100, &BTreeMap::new())).unwrap();
    cluster.send(&actors::open_firm(&seller, 0, &shares)).unwrap();
    cluster.send(&actors::open_contract(&contract, &buyer, &seller, "ACME")).unwrap();
    cluster.send(&actors::settle(&contract, Trade { qty: 2, price: 10 })).unwrap();
    let cash = |firm| cluster.result::<Balance>(&actors::balance(firm)).unwrap().cash;
    assert_eq!((cash(&buyer), cash(&seller)), (80, 20));
}

/// Waits until these nodes have a checkpoint of all that kernel 0 has committed so far. It takes work to bring one on.
fn wait_for_checkpoint(cluster: &mut Cluster, nodes: &[u64]) {
    let committed = |cluster: &Cluster| {
        replica(cluster, 0, cluster.describe().ok()?.kernels[0].leader?)?.committed
    };
    let batch = cluster.wait_for("a leader", committed).unwrap();
    for &node in nodes {
        let has_it =
            |cluster: &Cluster| (replica(cluster, 0, node)?.checkpoint? >= batch).then_some(());
        cluster.wait_for("a checkpoint", has_it).unwrap();
    }
}

/// Ruins these nodes' disks, and requires the kernel to shut, be recovered, and still know an early firm.
fn shuts_and_is_recovered(nodes: &[u64], ruin: impl Fn(&mut Cluster, u64)) {
    let mut cluster = start(3, 1);
    cluster.send(&actors::open_firm("early", 7, &BTreeMap::new())).unwrap();
    let trading = Trading::begin(&mut cluster);
    trading.goes_on(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[1, 2, 3]);
    trading.finish();
    cluster.wait_until_serving().unwrap();

    cluster.kill(&cluster.all()).unwrap();
    nodes.iter().for_each(|&node| ruin(&mut cluster, node));
    cluster.restart(&cluster.all()).unwrap();
    let is_shut =
        |replica: &Replica| replica.reason.as_ref().is_some_and(|it| it.starts_with("shut"));
    let all_shut = |cluster: &Cluster| {
        cluster.describe().ok()?.kernels[0].replicas.iter().all(is_shut).then_some(())
    };
    cluster.wait_for("every replica to say that it is shut", all_shut).unwrap();

    recover(&mut cluster, &[]);
    assert_eq!(cluster.result::<Balance>(&actors::balance("early")).unwrap().cash, 7);
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn with_two_disks_wiped_it_goes_on_from_the_third() {
    shuts_and_is_recovered(&[1, 2], |cluster, node| cluster.wipe(node).unwrap());
}

#[test]
fn with_every_log_lost_it_goes_on_from_a_checkpoint() {
    shuts_and_is_recovered(&[1, 2, 3], |cluster, node| {
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    });
}

/// The disks are as a crash leaves them after segments were written, and before their manifest was.
#[test]
fn segments_beyond_the_checkpoint_that_it_goes_on_from_are_not_exported() {
    let mut cluster = start(3, 1);
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-RT").args([from, to]).status().unwrap().success());
    };
    let archive = |cluster: &Cluster, node| cluster.node(node).data_dir.join("kernels/0");
    let earlier = |cluster: &Cluster, node| cluster.folder().join(format!("earlier-{node}"));
    Trading::begin(&mut cluster).finish();
    cluster.kill(&cluster.all()).unwrap();
    (1..=3).for_each(|node| copy(&archive(&cluster, node), &earlier(&cluster, node)));
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();
    let holdings = (0..600).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
    let checkpoint = |cluster: &Cluster| replica(cluster, 0, 1).unwrap().checkpoint;
    for _ in 0..2 {
        let before = checkpoint(&cluster);
        while checkpoint(&cluster) == before {
            let firm = fresh_id(&cluster, 0, "firm");
            cluster.send(&actors::open_firm(&firm, 1, &holdings)).unwrap();
        }
    }

    cluster.kill(&cluster.all()).unwrap();
    for node in 1..=3 {
        copy(&earlier(&cluster, node), &archive(&cluster, node));
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    }
    cluster.restart(&cluster.all()).unwrap();
    (1..=3).for_each(|node| wait_until_shut(&mut cluster, node));
    recover(&mut cluster, &[]);
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

/// Kernel 0 goes back to before a firm was opened there, which has since paid a firm on kernel 1.
#[test]
fn a_trade_that_rests_on_a_lost_request_is_revoked_and_all_others_stand() {
    // Kernel 0 alone has both nodes 1 and 3.
    let mut cluster = start(5, 5);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    let [early, late, seller] = [0, 0, 1].map(|kernel| fresh_id(&cluster, kernel, "firm"));
    let [funded, unfunded] = [1, 1].map(|kernel| fresh_id(&cluster, kernel, "contract"));
    cluster.send(&actors::open_firm(&early, 100, &BTreeMap::new())).unwrap();
    cluster.send(&actors::open_firm(&seller, 0, &[("ACME".to_owned(), 9)].into())).unwrap();
    cluster.send(&actors::open_contract(&funded, &early, &seller, "ACME")).unwrap();
    cluster.send(&actors::open_contract(&unfunded, &late, &seller, "ACME")).unwrap();
    notify(&mut cluster, (1, &early), 100, 100);
    notify(&mut cluster, (0, &seller), 100, 100);
    let committed = replica(&cluster, 0, cluster.describe().unwrap().kernels[0].leader.unwrap());
    cluster.hash_at(2, 0, committed.unwrap().committed.unwrap()).unwrap();
    cluster.terminate(&[2]).unwrap();

    cluster.send(&actors::open_firm(&late, 100, &BTreeMap::new())).unwrap();
    let settle = |cluster: &Cluster, contract: &str| {
        let path = format!("contract/{contract}/settle");
        post(cluster, 4, &path, &[("Idempotency-Key", "the-trade")], r#"{"qty": 2, "price": 10}"#)
    };
    let [stands, revoked] = [&funded, &unfunded].map(|it| body(&settle(&cluster, it), 200));
    notify(&mut cluster, (1, &early), 50, 150);
    notify(&mut cluster, (0, &seller), 70, 170);
    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    let refused = try_to_open(&cluster, 2, &fresh_id(&cluster, 0, "firm")).unwrap();
    problem(&refused, 503, Outcome::Refused);

    let plan = try_to_recover(&cluster, &["--plan"]).unwrap();
    open_firm_on(&cluster, 1);
    let wrong = try_to_recover(&cluster, &["--accept", &"0".repeat(64)]).unwrap_err();
    assert!(wrong.contains("not the hash"), "{wrong}");
    let meanwhile = open_firm_on(&cluster, 1);
    let sealed = try_to_recover(&cluster, &[]).unwrap();
    // A seal outlasts a restart.
    cluster.kill(&[4]).and_then(|()| cluster.restart(&[4])).unwrap();
    let report = recover(&mut cluster, &[]);
    assert_eq!((&report["hash"], &report["changed"]), (&sealed["hash"], &plan["changed"]));
    let [changed] = &report["changed"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!((&changed["request"], &changed["key"]), (&revoked["request"], &json!("the-trade")));
    assert_eq!(
        (&changed["before"]["result"], &changed["after"]["outcome"]),
        (&revoked["result"], &json!("revoked"))
    );

    problem(&settle(&cluster, &unfunded), 410, Outcome::Revoked);
    let path = format!("/v1/requests/{}", revoked["request"].as_str().unwrap());
    problem(&cluster.get(5, &path).unwrap(), 410, Outcome::Revoked);
    let again = body(&settle(&cluster, &funded), 200);
    assert_eq!((&again["request"], &again["result"]), (&stands["request"], &stands["result"]));
    let balance = |firm| cluster.result::<Balance>(&actors::balance(firm)).unwrap();
    assert_eq!(
        (balance(&early).cash, balance(&seller).cash, balance(&early).notices),
        (80, 20, 150)
    );
    assert!(is_open(&cluster, &meanwhile) && !is_open(&cluster, &late));
    // The notices of a lost request go with it, and both streams go on.
    assert_eq!(balance(&seller).notices, 100);
    assert!(
        report["lost"].as_array().unwrap().iter().any(|it| it["calls"][0]["method"] == "notice")
    );
    notify(&mut cluster, (0, &seller), 30, 130);
    notify(&mut cluster, (1, &early), 9, 159);

    // To give either command again does no harm.
    try_to_recover(&cluster, &["--accept", report["hash"].as_str().unwrap()]).unwrap();
    assert!(try_to_recover(&cluster, &[]).unwrap_err().contains("nothing to recover"));
    cluster.kill(&cluster.all()).and_then(|()| cluster.restart(&cluster.all())).unwrap();
    settles_between(&cluster, 0, 1);
    notify(&mut cluster, (0, &seller), 10, 140);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn when_the_survivor_has_everything_no_kernel_moves_back_and_trading_goes_on() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(3, 3).flags(["--archive", place]).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    for _ in 0..2 {
        // Whatever is committed from now on is on node 3.
        cluster.kill(&[1]).unwrap();
        trading.goes_on(&mut cluster);
        cluster.kill(&[3]).and_then(|()| cluster.kill(&[2])).unwrap();
        [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
        cluster.restart(&cluster.all()).unwrap();
        wait_until_shut(&mut cluster, 3);

        let report = recover(&mut cluster, &[]);
        assert_eq!((&report["changed"], &report["redone"]), (&json!([]), &json!(0)));
        trading.goes_on(&mut cluster);
    }
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();

    // The store of the last generation is enough for a restore.
    let (firm, restored) = (open_firm_on(&cluster, 0), cluster.folder().join("restored"));
    let batch =
        replica(&cluster, 0, cluster.describe().unwrap().kernels[0].leader.unwrap()).unwrap().batch;
    let flags = ["--from", place, "--to", restored.to_str().unwrap()];
    let has_it = |cluster: &Cluster| {
        (try_to_recover(cluster, &flags).ok()?["kernels"][0]["batch"].as_u64() >= batch)
            .then_some(())
    };
    cluster.wait_for("the store to have the firm", has_it).unwrap();
    cluster.kill(&cluster.all()).unwrap();
    let report = try_to_recover(&cluster, &flags).unwrap();
    try_to_recover(
        &cluster,
        &[&flags[..], &["--accept", report["hash"].as_str().unwrap()]].concat(),
    )
    .unwrap();
    let next = setup(3, 3).flags(["--restore", flags[3]]).start().unwrap();
    assert!(is_open(&next, &firm));
}

#[test]
fn a_dead_nodes_folder_is_a_source_and_that_node_cannot_serve_again() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&[3]).unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1]).and_then(|()| cluster.wipe(1)).and_then(|()| cluster.pause(&[2])).unwrap();
    cluster.restart(&[3]).and_then(|()| cluster.restart(&[1])).unwrap();
    let paused = try_to_recover(&cluster, &["--dead", "2"]).unwrap_err();
    assert!(paused.contains("node 2 is not dead"), "{paused}");

    cluster.kill(&[2]).unwrap();
    let folder = cluster.node(2).data_dir.clone();
    recover(&mut cluster, &["--dead", "2", "--from", folder.to_str().unwrap()]);
    assert!(is_open(&cluster, &firm));
    open_firm_on(&cluster, 0);
    assert!(cluster.describe().unwrap().nodes.iter().all(|node| node.id != 2));
}

#[test]
fn a_disk_from_before_a_recovery_is_set_aside_and_its_node_catches_up() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    crate::old_disks::back_up(&mut cluster, &[3]);
    cluster.kill(&[1, 2]).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2]).unwrap();
    wait_until_shut(&mut cluster, 1);
    recover(&mut cluster, &[]);
    let firm = open_firm_on(&cluster, 0);

    cluster.kill(&[3]).unwrap();
    crate::old_disks::put_back(&mut cluster, &[3]);
    cluster.wait_until_serving().unwrap();
    let kept = std::fs::read_dir(cluster.node(3).data_dir.join("generations")).unwrap();
    assert!(kept.flatten().any(|it| it.path().join("before/log").exists()));
    cluster.kill(&[1]).unwrap();
    assert!(is_open(&cluster, &firm));
}

/// A recovery lacks node 2's disk, which has batches that no other has. That disk comes back, after
/// `ruin`, either soon or when the others have cut their logs.
fn a_disk_with_given_up_batches_is_set_aside(comes_back_late: bool, ruin: impl Fn(&Path)) {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&[3]).unwrap();
    let forgotten = open_firm_on(&cluster, 0);
    let trading = Trading::begin(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[2]);
    trading.finish();
    cluster.kill(&[1, 2]).unwrap();
    let old = cluster.node(2).data_dir.with_extension("old");
    assert!(
        Command::new("cp")
            .arg("-R")
            .args([&cluster.node(2).data_dir, &old])
            .status()
            .unwrap()
            .success()
    );
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);
    recover(&mut cluster, &[]);
    let later = open_firm_on(&cluster, 0);
    if comes_back_late {
        let trading = Trading::begin(&mut cluster);
        (0..3).for_each(|_| trading.goes_on(&mut cluster));
        trading.finish();
    }

    ruin(&old);
    cluster.kill(&[2]).unwrap();
    crate::old_disks::put_back(&mut cluster, &[2]);
    // Whatever the node itself answers, from its start until it has caught up, is of the new history.
    let path = format!("/v1/actors/firm/{forgotten}/cash?min_batch=1");
    let has_caught_up = |cluster: &Cluster| {
        let status = cluster.get(2, &path).ok()?.status;
        assert_ne!(status, 200, "the returning node shows a firm that was given up");
        (status == 422 && cluster.get(2, "/readyz").ok()?.status == 200).then_some(())
    };
    cluster.wait_for("node 2 to catch up", has_caught_up).unwrap();
    for other in [1, 3] {
        cluster.wait_until_serving().and_then(|_| cluster.kill(&[other])).unwrap();
        assert!(is_open(&cluster, &later) && !is_open(&cluster, &forgotten));
        open_firm_on(&cluster, 0);
        cluster.restart(&[other]).unwrap();
    }
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_disk_with_given_up_batches_brings_none_back_when_it_returns_soon() {
    a_disk_with_given_up_batches_is_set_aside(false, |_| {});
}

#[test]
fn a_disk_with_given_up_batches_brings_none_back_when_it_returns_late() {
    a_disk_with_given_up_batches_is_set_aside(true, |_| {});
}

#[test]
fn a_checkpoint_with_given_up_batches_brings_none_back_even_without_its_log() {
    a_disk_with_given_up_batches_is_set_aside(false, |folder| {
        std::fs::remove_dir_all(folder.join("log")).unwrap()
    });
}

#[test]
fn a_checkpoint_beyond_the_surviving_log_is_what_it_goes_on_from() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&[3]).unwrap();
    let kept = open_firm_on(&cluster, 0);
    let trading = Trading::begin(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[2]);
    trading.finish();
    cluster.kill(&[1, 2]).and_then(|()| cluster.wipe(1)).unwrap();
    std::fs::remove_dir_all(cluster.node(2).data_dir.join("log")).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);

    recover(&mut cluster, &[]);
    assert!(is_open(&cluster, &kept));
    settles_between(&cluster, 0, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn the_requests_of_a_log_without_its_checkpoint_are_named_as_lost() {
    let mut cluster = start(3, 1);
    let trading = Trading::begin(&mut cluster);
    // By then the log no longer begins at the first batch.
    (0..3).for_each(|_| trading.goes_on(&mut cluster));
    wait_for_checkpoint(&mut cluster, &[3]);
    trading.finish();
    let last = cluster.send(&actors::open_firm("last", 1, &BTreeMap::new())).unwrap().batch;
    cluster.hash_at(3, 0, last.unwrap()).unwrap();
    cluster.terminate(&[3]).and_then(|()| cluster.kill(&[1, 2])).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    std::fs::remove_dir_all(cluster.node(3).data_dir.join("kernels")).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);

    let report = recover(&mut cluster, &[]);
    assert!(report["kernels"][0]["batch"].as_u64() < last, "{}", report["kernels"]);
    assert!(report["lost"].as_array().unwrap().iter().any(|it| it["actor"] == "firm/last"));
}

/// With `has_store`, the recovery finds the batches that the survivor lacks in the store. Without, it cannot read the store, and gives them up.
fn a_survivor_is_behind_the_store(has_store: bool) {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (place, away) = (store.path().join("store"), store.path().join("away"));
    let flags = ["--checkpoint-bytes", "200000", "--archive"];
    let mut cluster = setup(5, 1).flags(flags).flags([&place]).start().unwrap();
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    // The size of the requests decides where the segments end.
    let open_firms = |cluster: &Cluster, count: usize, kilobytes: usize| {
        let holdings = (0..kilobytes * 10).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
        for _ in 0..count {
            cluster.send(&actors::open_firm(&fresh_id(cluster, 0, "firm"), 1, &holdings)).unwrap();
        }
    };
    let wait_until_stored = |cluster: &mut Cluster, node, batch| {
        let is_stored =
            |cluster: &Cluster| (replica(cluster, 0, node)?.stored? >= batch).then_some(());
        cluster.wait_for("the store", is_stored).unwrap();
    };
    open_firms(&cluster, 4, 60);
    wait_until_stored(&mut cluster, 2, 1);
    cluster.terminate(&[2]).unwrap();
    let only_stored =
        cluster.send(&actors::open_firm("stored", 1, &BTreeMap::new())).unwrap().batch;
    open_firms(&cluster, 12, 60);
    wait_until_stored(&mut cluster, 1, only_stored.unwrap());

    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    if !has_store {
        try_to_recover(&cluster, &[]).unwrap();
        std::fs::rename(&place, &away).unwrap();
    }
    let report = recover(&mut cluster, &[]);
    assert_eq!(report["warnings"] == json!([]), has_store, "{report}");
    if !has_store {
        assert!(Command::new("cp").arg("-RT").args([&away, &place]).status().unwrap().success());
    }
    assert_eq!(is_open(&cluster, "stored"), has_store);
    let later = cluster.send(&actors::open_firm("later", 1, &BTreeMap::new())).unwrap().batch;
    open_firms(&cluster, 40, 20);
    wait_until_stored(&mut cluster, 2, later.unwrap());
    cluster.audit(&cluster.folder().join("export")).unwrap();

    cluster.kill(&cluster.all()).unwrap();
    let restored = cluster.folder().join("restored");
    let flags = ["--from", place.to_str().unwrap(), "--to", restored.to_str().unwrap()];
    let hash = try_to_recover(&cluster, &flags).unwrap()["hash"].clone();
    try_to_recover(&cluster, &[&flags[..], &["--accept", hash.as_str().unwrap()]].concat())
        .unwrap();
    let next = setup(3, 1).flags(["--restore", flags[3]]).start().unwrap();
    assert_eq!((is_open(&next, "stored"), is_open(&next, "later")), (has_store, true));
}

#[test]
fn batches_that_only_the_shared_store_has_are_kept() {
    a_survivor_is_behind_the_store(true);
}

#[test]
fn batches_that_were_given_up_are_not_mixed_with_the_new_ones_in_the_shared_store() {
    a_survivor_is_behind_the_store(false);
}
