//! A kernel that has lost too many disks stays shut and says why, until an operator vouches for it.

use std::collections::BTreeMap;

use crank_client::api::Replica;
use crank_harness::Cluster;
use tidewater::actors::{self, Balance};

use crate::stage::{Trading, open_firm_on, start};

/// Ruins these nodes' disks, and requires the kernel to shut, reopen, and still know an early firm.
fn shuts_and_reopens(nodes: &[u64], ruin: impl Fn(&mut Cluster, u64)) {
    let mut cluster = start(3, 1);
    cluster.send(&actors::open_firm("early", 7, &BTreeMap::new())).unwrap();
    let trading = Trading::begin(&mut cluster);
    // This much work takes several checkpoints.
    trading.goes_on(&mut cluster);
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

    let vouched =
        cluster.crank().args(["vouch", "--kernel", "0", "--accept-loss"]).output().unwrap();
    assert!(vouched.status.success(), "{vouched:?}");
    cluster.wait_until_serving().unwrap();
    assert_eq!(cluster.result::<Balance>(&actors::balance("early")).unwrap().cash, 7);
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn with_two_disks_wiped_it_goes_on_from_the_third() {
    shuts_and_reopens(&[1, 2], |cluster, node| cluster.wipe(node).unwrap());
}

#[test]
fn with_every_log_lost_it_goes_on_from_a_checkpoint() {
    shuts_and_reopens(&[1, 2, 3], |cluster, node| {
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    });
}
