//! Two processes of one node that cannot reach each other, and meet only at the shared store.

use std::fs::rename;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use crank_client::api::{Kernel, Replica};
use crank_harness::{Cluster, PATIENCE};
use crank_kernel::KernelId;
use crank_storage::{Moment, ObjectStore, SharedStore};

use crate::backups::{is_refused, readdress};
use crate::lost_disks::{recover, wait_until_shut};
use crate::stage::{is_open, open_firm_on, setup, try_to_open};

fn with_store(nodes: u32) -> (Cluster, tempfile::TempDir) {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(nodes, 1).shape(nodes, 1, nodes).flags(flags).start().unwrap();
    let is_used = |_: &Cluster| store.path().join("current").exists().then_some(());
    cluster.wait_for("the store to have history", is_used).unwrap();
    (cluster, store)
}

fn copy_of(cluster: &Cluster, folder: &Path, name: &str) -> String {
    let copy = cluster.folder().join(name);
    let copied = Command::new("cp").arg("-R").args([folder, &copy]).status();
    assert!(copied.unwrap().success());
    copy.display().to_string()
}

/// How far the store has the kernel's history.
fn reach(store: &Path) -> Option<Moment> {
    let store = SharedStore::open(Arc::new(ObjectStore::open(store.to_str()?).ok()?));
    store.ok()?.reach(KernelId(0)).ok()
}

/// Opens a firm through node 1, and waits until the store has that.
fn open_and_archive(cluster: &mut Cluster, store: &Path, firm: &str) {
    let opened: serde_json::Value = try_to_open(cluster, 1, firm).unwrap().json().unwrap();
    let batch = opened["batch"].as_u64().unwrap();
    let has_it = |_: &Cluster| reach(store).filter(|it| it.1.0 >= batch);
    cluster.wait_for("the store to have the call", has_it).unwrap();
}

/// Moves the stopped node, kills it as soon as it serves, and gives it its first folder and address again.
fn move_and_crash(cluster: &mut Cluster) {
    let original = cluster.node(1).clone();
    let copy = copy_of(cluster, &original.data_dir, "copy");
    cluster.set_flag(1, "--data-dir", &copy).unwrap();
    readdress(cluster, 1);
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    cluster.kill(&[1]).unwrap();
    cluster.set_flag(1, "--data-dir", original.data_dir.to_str().unwrap()).unwrap();
    cluster.set_flag(1, "--advertise", &original.peer).unwrap();
}

#[test]
fn a_move_is_recorded_though_the_node_restarts_before_the_operator_vouches() {
    let (mut cluster, store) = with_store(1);
    cluster.pause(&[1]).unwrap();
    let snapshot = copy_of(&cluster, &cluster.node(1).data_dir, "snapshot");
    cluster.resume(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    open_and_archive(&mut cluster, store.path(), "later");
    cluster.kill(&[1]).unwrap();
    let mut line = cluster.node(1).command.clone();
    line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);

    cluster.set_flag(1, "--data-dir", &snapshot).unwrap();
    readdress(&mut cluster, 1);
    cluster.restart(&[1]).unwrap();
    wait_until_shut(&mut cluster, 1);
    // Nothing depends on this. It lets the node look at the store a few times while it is shut.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.terminate(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    wait_until_shut(&mut cluster, 1);
    recover(&mut cluster, &[]);
    cluster.kill(&[1]).unwrap();
    is_refused(&cluster, &line, "has moved to");
}

/// The store is away as the copy starts, so nothing can refuse it.
fn a_copy_that_serves_does_not_archive(is_namesake: bool) {
    let (mut cluster, store) = with_store(1);
    // Nobody finds it at its address.
    cluster.set_flag(1, "--peer-listen", "127.0.0.1:0").unwrap();
    cluster.terminate(&[1]).unwrap();
    let (copy, peer) =
        (copy_of(&cluster, &cluster.node(1).data_dir, "copy"), cluster.node(1).peer.clone());
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    let away = cluster.folder().join("away");
    rename(store.path(), &away).unwrap();
    let flags = [("--data-dir", &*copy), ("--advertise", &peer)];
    let copy = cluster.add_node(&flags[..1 + usize::from(is_namesake)]).unwrap();
    let mut last = 0;
    for firm in 0..100 {
        let open = |cluster: &Cluster| {
            let opened = try_to_open(cluster, copy, &format!("copy-{firm}")).ok()?;
            opened.json::<serde_json::Value>().ok()?["batch"].as_u64()
        };
        last = cluster.wait_for("the copy to serve", open).unwrap();
    }
    rename(&away, store.path()).unwrap();
    let has_archived = || reach(store.path()).is_some_and(|it| it.1.0 >= last);
    let is_settled = |cluster: &Cluster| {
        let gives_way = cluster.log(copy).ok()?.contains("another process runs as node 1");
        (gives_way || has_archived()).then_some(())
    };
    cluster.wait_for("the copy to reach the store", is_settled).unwrap();
    open_and_archive(&mut cluster, store.path(), "live");
    assert!(!has_archived(), "the store has the copy's calls");
}

#[test]
fn a_copy_that_is_answered_late_does_not_archive() {
    a_copy_that_serves_does_not_archive(false);
}

#[test]
fn a_copy_with_its_original_s_address_does_not_archive() {
    a_copy_that_serves_does_not_archive(true);
}

#[test]
fn folders_that_a_whole_cluster_has_left_behind_do_not_start_until_they_are_copied_back() {
    let (mut cluster, _store) = with_store(1);
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&[1]).unwrap();
    move_and_crash(&mut cluster);
    let mut line = cluster.node(1).command.clone();
    line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);
    is_refused(&cluster, &line, "has moved to");

    let moved = cluster.folder().join("copy").display().to_string();
    cluster.set_flag(1, "--data-dir", &moved).unwrap();
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn nor_do_they_start_if_the_store_has_moved_with_the_cluster() {
    let (mut cluster, store) = with_store(1);
    cluster.terminate(&[1]).unwrap();
    let mut line = cluster.node(1).command.clone();
    line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);
    let moved = copy_of(&cluster, store.path(), "moved");
    cluster.set_flag(1, "--archive", &moved).unwrap();
    move_and_crash(&mut cluster);
    is_refused(&cluster, &line, "has moved to");
}

#[test]
fn a_copy_that_reaches_only_the_store_is_refused_while_its_node_runs() {
    let (mut cluster, _store) = with_store(1);
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&[1]).unwrap();
    let original = cluster.node(1).clone();
    let copy = copy_of(&cluster, &original.data_dir, "copy");
    cluster.set_flag(1, "--data-dir", &copy).unwrap();
    readdress(&mut cluster, 1);
    let mut line = cluster.node(1).command.clone();
    let http = line.iter().position(|word| word == "--http").unwrap() + 1;
    line[http] = "127.0.0.1:0".into();
    line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);

    cluster.set_flag(1, "--data-dir", original.data_dir.to_str().unwrap()).unwrap();
    cluster.set_flag(1, "--advertise", &original.peer).unwrap();
    // Nobody finds it at its address.
    cluster.set_flag(1, "--peer-listen", "127.0.0.1:0").unwrap();
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    (0..2).for_each(|_| is_refused(&cluster, &line, "node 1 still runs at"));
    assert!(is_open(&cluster, &firm));
}

fn force_a_recovery(cluster: &mut Cluster) {
    let are_shut = |cluster: &Cluster| {
        let described = cluster.describe().ok()?;
        let says_so = |it: &Replica| it.reason.as_ref().is_some_and(|it| it.starts_with("shut"));
        let is_shut = |it: &Kernel| it.leader.is_none() && it.replicas.iter().all(says_so);
        (is_shut(&described.kernels[0]) && is_shut(&described.control?)).then_some(())
    };
    cluster.wait_for("both kernels to be shut", are_shut).unwrap();
    recover(cluster, &[]);
}

/// The two sides have the same addresses, so they run in turn. The first disks serve until the store shows what the others did.
#[test]
fn replaced_disks_that_serve_by_themselves_stop_once_the_store_tells_of_a_forced_recovery() {
    let (mut cluster, store) = with_store(3);
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1, 2, 3]).unwrap();
    let keep = |node| copy_of(&cluster, &cluster.node(node).data_dir, &format!("first-{node}"));
    let (first, earlier) = ([1, 2, 3].map(keep), copy_of(&cluster, store.path(), "earlier"));
    [2, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    force_a_recovery(&mut cluster);
    let has_both = |_: &Cluster| {
        let store = SharedStore::open(Arc::new(ObjectStore::open(store.path().to_str()?).ok()?));
        (store.ok()?.reopenings().ok()?.len() == 2).then_some(())
    };
    cluster.wait_for("the store to hear of it", has_both).unwrap();
    cluster.terminate(&[1, 2, 3]).unwrap();

    let swap_in = |other: &Path, name| {
        let away = Path::new(&earlier).with_file_name(name);
        rename(store.path(), &away).and_then(|()| rename(other, store.path())).unwrap();
        away
    };
    let later = swap_in(earlier.as_ref(), "later");
    (1..).zip(&first).for_each(|(node, it)| cluster.set_flag(node, "--data-dir", it).unwrap());
    cluster.restart(&[1, 2, 3]).and_then(|()| cluster.wait_until_serving()).unwrap();
    swap_in(&later, "earlier");
    force_a_recovery(&mut cluster);
    assert!(is_open(&cluster, &firm));
}
