//! A kernel whose disks are all old copies stays shut if anything else in the cluster shows that.

use std::fs;
use std::process::Command;

use crank_harness::Cluster;
use tidewater::actors;

use crate::lost_disks::{recover, wait_until_shut};
use crate::stage::{crank, expect_notices, fresh_id, hosts, open_firm_on, replica, setup, start};

pub fn back_up(cluster: &mut Cluster, nodes: &[u64]) {
    cluster.kill(nodes).unwrap();
    for folder in nodes.iter().map(|&node| &cluster.node(node).data_dir) {
        let copied =
            Command::new("cp").arg("-R").args([folder, &folder.with_extension("old")]).status();
        assert!(copied.unwrap().success());
    }
    cluster.restart(nodes).and_then(|()| cluster.wait_until_serving()).unwrap();
}

pub fn put_back(cluster: &mut Cluster, nodes: &[u64]) {
    for &node in nodes {
        cluster.wipe(node).unwrap();
        let folder = &cluster.node(node).data_dir;
        fs::rename(folder.with_extension("old"), folder).unwrap();
    }
    cluster.restart(nodes).unwrap();
}

#[test]
fn another_kernel_shows_the_loss_even_after_it_has_restarted() {
    let mut cluster = start(6, 2);
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let [ours, theirs] = [0, 1].map(|kernel| hosts(&kernels[kernel]));
    let (drill, firm) = (fresh_id(&cluster, 0, "drill"), open_firm_on(&cluster, 1));
    back_up(&mut cluster, &ours);
    cluster.send(&actors::flood(&drill, &firm, 5, 0)).unwrap();
    expect_notices(&mut cluster, &drill, &firm, 5);

    cluster.kill(&cluster.all()).and_then(|()| cluster.restart(&theirs)).unwrap();
    cluster.leader(1).unwrap();
    put_back(&mut cluster, &ours);
    wait_until_shut(&mut cluster, ours[0]);
    let kernel = &recover(&mut cluster, &[])["kernels"][0];
    assert!(kernel["known"].as_u64() > kernel["batch"].as_u64(), "{kernel}");
}

#[test]
fn the_shared_store_shows_the_loss() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(1, 1).shape(1, 1, 1).flags(["--archive", place]).start().unwrap();
    back_up(&mut cluster, &[1]);
    open_firm_on(&cluster, 0);
    let batch = replica(&cluster, 0, 1).unwrap().batch.unwrap();
    let files = std::sync::Arc::new(crank_audit::ObjectStore::open(place).unwrap());
    let shared = crank_audit::SharedStore::open(files).unwrap();
    let has_it =
        |_: &Cluster| (shared.reach(crank_kernel::KernelId(0)).ok()??.1.0 >= batch).then_some(());
    cluster.wait_for("the store to have the batch", has_it).unwrap();

    cluster.kill(&[1]).unwrap();
    put_back(&mut cluster, &[1]);
    wait_until_shut(&mut cluster, 1);
    recover(&mut cluster, &[]);
    // What was given up shuts it no more.
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    cluster.wait_until_serving().unwrap();
}

#[test]
fn a_copy_from_when_the_kernel_had_one_replica_does_not_take_itself_for_the_group() {
    let mut cluster = setup(3, 1).shape(3, 1, 1).start().unwrap();
    let first = cluster.leader(0).unwrap();
    back_up(&mut cluster, &[first]);
    crank(&cluster, &["replicas", "3"]);
    let has_grown = |cluster: &Cluster| {
        let kernel = cluster.describe().ok()?.kernels.remove(0);
        (kernel.replicas.len() == 3 && !kernel.is_moving()).then_some(())
    };
    cluster.wait_for("three replicas", has_grown).unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.wait_until_serving().unwrap();

    let [second, third] = [first % 3 + 1, (first + 1) % 3 + 1];
    cluster.kill(&cluster.all()).and_then(|()| cluster.restart(&[second])).unwrap();
    cluster.wait_for("a witness", |cluster| cluster.get(second, "/healthz").ok()).unwrap();
    put_back(&mut cluster, &[first]);
    let has_decided = |cluster: &Cluster| {
        let own = replica(cluster, 0, first)?;
        let waits = own.reason.is_some_and(|it| it.contains("has not heard from node"));
        (waits || own.answers).then_some(waits)
    };
    assert!(cluster.wait_for("the copy to decide", has_decided).unwrap(), "it serves by itself");
    cluster.restart(&[third]).unwrap();
    let answer = |cluster: &Cluster| {
        cluster
            .get(first, &format!("/v1/actors/firm/{firm}/cash"))
            .ok()
            .filter(|it| it.status < 500)
    };
    assert_eq!(cluster.wait_for("the copy's first answer", answer).unwrap().status, 200);
    cluster.wait_until_serving().unwrap();
}

#[test]
fn a_node_whose_folder_is_taken_from_under_it_stops_and_rejoins() {
    let mut cluster = start(3, 1);
    cluster.expect_to_end(&[3]);
    std::fs::rename(&cluster.node(3).data_dir, cluster.folder().join("away")).unwrap();
    cluster.wait_until_ended(3).unwrap();
    // Its last writes may have made some of the folder again.
    let _ = cluster.wipe(3);
    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
}

#[test]
fn a_lone_replica_whose_log_ends_before_its_checkpoint_does_not_serve() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    back_up(&mut cluster, &[1]);
    let firm = (0..10).map(|_| open_firm_on(&cluster, 0)).max().unwrap();
    cluster.terminate(&[1]).unwrap();
    let folder = &cluster.node(1).data_dir;
    fs::remove_dir_all(folder.join("log")).unwrap();
    fs::rename(folder.with_extension("old").join("log"), folder.join("log")).unwrap();
    cluster.restart(&[1]).unwrap();
    wait_until_shut(&mut cluster, 1);
    recover(&mut cluster, &[]);
    assert!(crate::stage::is_open(&cluster, &firm));
    open_firm_on(&cluster, 0);
}

/// Nothing is left that knows of the batch.
#[test]
#[should_panic(expected = "a confirmed firm is gone")]
fn a_kernel_whose_only_disk_is_an_old_copy_does_not_serve_without_what_it_confirmed() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    back_up(&mut cluster, &[1]);
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1]).unwrap();
    put_back(&mut cluster, &[1]);
    cluster.wait_until_serving().unwrap();
    assert!(crate::stage::is_open(&cluster, &firm), "a confirmed firm is gone");
}
