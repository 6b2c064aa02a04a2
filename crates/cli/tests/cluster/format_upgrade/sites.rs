//! What format 7 added to a cluster: sites, standbys, and generations with stores of their own.

use std::path::Path;

use crank_harness::Cluster;
use serde_json::Value;

use super::market::Market;
use super::{audit, new_setup, old_setup, passes, upgrade, with_old};
use crate::archive::path;
use crate::lost_disks::{recover, wait_until_shut};
use crate::sites::wait_for_sites;
use crate::stage::crank;

#[test]
fn sites_and_standbys_carry_over_and_the_sites_can_switch() {
    let mut old = old_setup("tidewater", 6, 2).flags(["--sites", "2", "--secure"]).start().unwrap();
    let market = Market::open(&old);
    crank(&old, &["policy", "--standby", "b"]);
    wait_for_sites(&mut old, 1, "a3:2 b3:0");
    market.trade_during(&mut old, |old| {
        market.await_answers(old, 200);
        old.kill(&old.all()).unwrap();
    });
    old.close().unwrap();

    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(6, 2).start_after(prepare).unwrap();
    wait_for_sites(&mut new, 1, "a3:2 b3:0");
    new.wait_until_serving().unwrap();
    crank(&new, &["sites", "switch", "b"]);
    wait_for_sites(&mut new, 1, "b3:2 a3:0");
    market.check(&new);
}

#[test]
fn a_cluster_that_was_recovered_keeps_its_history_and_its_closes_in_the_new_store() {
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [old_store, store] = ["old", "new"].map(|it| root.path().join(it));
    let flags = ["--local-batches", "1", "--archive"];
    let mut old = old_setup("tidewater", 3, 2).flags(flags).flags([&old_store]).start().unwrap();
    // Whatever is committed from now on is on node 2.
    old.wait_until_serving().and_then(|_| old.kill(&[1])).unwrap();
    let market = Market::open(&old);
    old.kill(&[3]).unwrap();
    [1, 3].into_iter().for_each(|node| old.wipe(node).unwrap());
    old.restart(&[1, 3]).unwrap();
    wait_until_shut(&mut old, 1);
    recover(&mut old, &[]);
    market.trade_during(&mut old, |old| market.await_answers(old, 200));
    let close = crank(&old, &["snapshot", &path(&old, "close"), "--close"])["id"].clone();
    let description = format!("generation-1/snapshots/{}.json", close.as_str().unwrap());
    let is_stored = |_: &Cluster| old_store.join(&description).exists().then_some(());
    old.wait_for("the store to describe the close", is_stored).unwrap();
    old.kill(&old.all()).and_then(|()| old.close()).unwrap();

    let prepare = |folder: &Path| {
        let mut upgrade = upgrade(&old, old.folder(), folder);
        passes(upgrade.arg("--old-archive").arg(&old_store).arg("--archive").arg(&store));
        assert!(store.join(&description).exists());
    };
    let mut new = new_setup(3, 2).flags(flags).flags([&store]).start_after(prepare).unwrap();
    std::fs::remove_dir_all(&old_store).unwrap();
    market.trade_during(&mut new, |new| market.await_answers(new, 100));
    market.check(&new);
    audit(&mut new, &market);

    let export = path(&new, "stored");
    let has_history = |new: &Cluster| {
        let mut command = new.crank();
        command.args(["history", "export", "--json", &export, "--from"]).arg(&store);
        let report: Value = serde_json::from_slice(&command.output().unwrap().stdout).ok()?;
        (report["kernels"][0]["batch"].as_u64()? > 0).then_some(())
    };
    new.wait_for("the store to have the history", has_history).unwrap();
    passes(with_old(&new, &["replay"]).arg(export));
}
