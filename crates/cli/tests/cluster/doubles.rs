//! Two processes of one node that cannot reach each other, and meet only at the shared store.

use std::process::Command;

use crank_harness::{Cluster, PATIENCE};

use crate::backups::{is_refused, readdress, try_a_move};
use crate::stage::{is_open, open_firm_on, replica, setup, try_to_open};

fn with_store(nodes: u32) -> (Cluster, tempfile::TempDir) {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(nodes, 1).shape(nodes, 1, nodes).flags(flags).start().unwrap();
    let is_used = |_: &Cluster| store.path().join("current").exists().then_some(());
    cluster.wait_for("the store to have history", is_used).unwrap();
    (cluster, store)
}

fn copy_of(cluster: &Cluster, node: u64, name: &str) -> String {
    let copy = cluster.folder().join(name);
    let copied = Command::new("cp").arg("-R").args([&cluster.node(node).data_dir, &copy]).status();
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
fn a_copy_that_reaches_only_the_store_is_refused_while_its_node_runs() {
    let (mut cluster, _store) = with_store(1);
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&[1]).unwrap();
    let (original, copy) = (cluster.node(1).clone(), copy_of(&cluster, 1, "copy"));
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

/// Nodes 2 and 3 are replaced and a recovery is forced. The first disks then run without the store, which comes back.
#[test]
fn replaced_disks_that_serve_by_themselves_stop_once_the_store_tells_of_a_forced_recovery() {
    let (mut cluster, store) = with_store(3);
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1, 2, 3]).unwrap();
    let first = [1, 2, 3].map(|node| (node, copy_of(&cluster, node, &format!("first-{node}"))));
    [2, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    let is_shut = |node| {
        move |cluster: &Cluster| {
            replica(cluster, 0, node)?.reason?.starts_with("shut").then_some(())
        }
    };
    cluster.wait_for("the kernel to be shut", is_shut(2)).unwrap();
    crate::lost_disks::vouch(&mut cluster, "0,1");
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&cluster.all()).unwrap();

    let away = cluster.folder().join("store");
    std::fs::rename(store.path(), &away).unwrap();
    first.iter().for_each(|(node, folder)| cluster.set_flag(*node, "--data-dir", folder).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    let confirms = |cluster: &Cluster| try_to_open(cluster, 2, "x").is_ok_and(|it| it.status < 500);
    cluster.wait_for("the first disks to serve", |it| confirms(it).then_some(())).unwrap();
    std::fs::rename(&away, store.path()).unwrap();
    cluster.wait_for("them to stop", |it| (!confirms(it)).then_some(())).unwrap();

    cluster.wait_for("the kernel to be shut again", is_shut(1)).unwrap();
    crate::lost_disks::vouch(&mut cluster, "0,1");
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}
