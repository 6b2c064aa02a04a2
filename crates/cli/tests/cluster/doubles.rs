//! Two processes of one node that cannot reach each other, and meet only at the shared store.

use std::fs::rename;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use crank_client::api::{Kernel, Replica};
use crank_harness::{Cluster, PATIENCE};
use crank_storage::{ObjectStore, SharedStore};

use crate::backups::{is_refused, readdress, try_a_move};
use crate::stage::{is_open, open_firm_on, setup};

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

#[test]
fn folders_that_a_whole_cluster_has_left_behind_do_not_start_until_they_are_copied_back() {
    let (mut cluster, _store) = with_store(1);
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&[1]).unwrap();
    try_a_move(&mut cluster, 1);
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
    try_a_move(&mut cluster, 1);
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
    crate::lost_disks::vouch(cluster, "0,1");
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
