//! The shared store judges nobody: it takes any replica's released batches, and a clone's too.

use std::fs::rename;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use crank_harness::Cluster;
use crank_kernel::KernelId;
use crank_storage::{ObjectStore, SharedStore};

use crate::stage::{bring_back, is_open, setup, try_to_open};

fn with_store(nodes: u32) -> (Cluster, tempfile::TempDir) {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(nodes, 1).shape(nodes, 1, nodes).flags(flags).start().unwrap();
    let is_used = |_: &Cluster| store.path().join("current").exists().then_some(());
    cluster.wait_for("the store to have history", is_used).unwrap();
    (cluster, store)
}

/// Opens a firm through node 1, and gives the batch.
fn open(cluster: &mut Cluster, firm: &str) -> u64 {
    let opened: serde_json::Value = try_to_open(cluster, 1, firm).unwrap().json().unwrap();
    opened["batch"].as_u64().unwrap()
}

fn wait_until_stored(cluster: &mut Cluster, store: &Path, batch: u64) {
    let has_it = |_: &Cluster| {
        let store = SharedStore::open(Arc::new(ObjectStore::open(store.to_str()?).ok()?));
        store.ok()?.reach(KernelId(0)).ok()?.filter(|it| it.1.0 >= batch)
    };
    cluster.wait_for("the store to have the call", has_it).unwrap();
}

#[test]
fn a_survivor_without_a_leader_sends_what_the_store_has_missed() {
    let (mut cluster, store) = with_store(3);
    let away = cluster.folder().join("away");
    rename(store.path(), &away).unwrap();
    let batch = open(&mut cluster, "late");
    cluster.hash_at(1, 0, batch).unwrap();
    cluster.kill(&[2, 3]).unwrap();
    let has_no_leader =
        |it: &Cluster| it.describe().ok()?.kernels[0].leader.is_none().then_some(());
    cluster.wait_for("the kernel to have no leader", has_no_leader).unwrap();
    bring_back(&away, store.path());
    wait_until_stored(&mut cluster, store.path(), batch);
}

#[test]
fn so_does_one_that_has_restarted() {
    let (mut cluster, store) = with_store(3);
    let away = cluster.folder().join("away");
    rename(store.path(), &away).unwrap();
    let batch = open(&mut cluster, "late");
    cluster.hash_at(1, 0, batch).unwrap();
    cluster.kill(&[2, 3]).and_then(|()| cluster.terminate(&[1])).unwrap();
    bring_back(&away, store.path());
    cluster.restart(&[1]).unwrap();
    wait_until_stored(&mut cluster, store.path(), batch);
}

/// The two have one address, so they run in turn. The store's histories are away as the original starts again, as if that had run all along.
#[test]
fn a_clone_that_reaches_the_store_first_stops_nothing_and_overwrites_nothing() {
    let (mut cluster, store) = with_store(1);
    cluster.terminate(&[1]).unwrap();
    let (original, clone) = (cluster.node(1).data_dir.clone(), cluster.folder().join("clone"));
    assert!(Command::new("cp").arg("-R").args([&original, &clone]).status().unwrap().success());
    let start_on = |cluster: &mut Cluster, folder: &Path| {
        cluster.set_flag(1, "--data-dir", folder.to_str().unwrap()).unwrap();
        cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    };
    start_on(&mut cluster, &clone);
    let last = (0..50).map(|firm| open(&mut cluster, &format!("drill-{firm}"))).max().unwrap();
    wait_until_stored(&mut cluster, store.path(), last);
    cluster.kill(&[1]).unwrap();

    let (histories, away) = (store.path().join("kernels"), cluster.folder().join("away"));
    rename(&histories, &away).unwrap();
    start_on(&mut cluster, &original);
    open(&mut cluster, "live");
    rename(&away, &histories).unwrap();
    let is_beside = |cluster: &Cluster| {
        let has_file = store.path().join("kernels/0/beside").read_dir().ok()?.count() > 0;
        (has_file && cluster.log(1).ok()?.contains("another history")).then_some(())
    };
    cluster.wait_for("the live history to go beside the clone's", is_beside).unwrap();
    cluster.kill(&[1]).unwrap();
    start_on(&mut cluster, &original);
    assert!(is_open(&cluster, "live") && !is_open(&cluster, "drill-0"));
}
