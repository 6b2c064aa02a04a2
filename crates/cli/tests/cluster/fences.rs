//! A cluster that was taken for dead, and one that is restored from its shared store.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use crank_harness::Cluster;
use crank_kernel::{BatchIndex, Era, KernelId};
use crank_storage::{ObjectStore, SharedStore};

use crate::stage::{post, setup};

/// A cluster of one node, its store, and an export from that.
fn exported(parent: &tempfile::TempDir) -> (Cluster, PathBuf, String) {
    let store = parent.path().join("store");
    fs::create_dir(&store).unwrap();
    let place = store.to_str().unwrap();
    let mut old = setup(1, 1).shape(1, 1, 1).flags(["--archive", place]).start().unwrap();
    let export = parent.path().join("export").display().to_string();
    let is_exported = |old: &Cluster| {
        let (status, report) =
            crate::archive::offline(old, &["history", "export", &export, "--from", place]);
        (status == 0 && report["kernels"][0]["batch"] != 0).then_some(())
    };
    old.wait_for("an export from the store", is_exported).unwrap();
    (old, store, export)
}

fn folder() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Restores an export, with `--rehearsal` on all nodes but these.
fn restore(nodes: u32, export: &str, in_earnest: &[u64]) -> Cluster {
    let new = setup(nodes, 1).shape(nodes, 1, nodes).without_app().flags(["--restore", export]);
    let mut new = new.start().unwrap();
    new.kill(&new.all()).unwrap();
    new.all().into_iter().for_each(|node| new.wipe(node).unwrap());
    in_earnest.iter().for_each(|&node| new.remove_switch(node, "--rehearsal").unwrap());
    new.restart(&new.all()).and_then(|()| new.wait_until_serving()).unwrap();
    new
}

#[test]
fn no_node_of_a_cluster_that_was_founded_as_a_rehearsal_stops_the_live_one() {
    let parent = folder();
    let (_old, store, export) = exported(&parent);
    restore(3, &export, &[2, 3]);
    assert!(!store.join("superseded").exists());
}

#[test]
fn a_store_that_was_away_during_the_restore_is_fenced_when_it_returns() {
    let parent = folder();
    let ((mut old, store, export), away) = (exported(&parent), parent.path().join("away"));
    old.kill(&[1]).unwrap();
    fs::rename(&store, &away).unwrap();
    let mut new = restore(1, &export, &[1]);
    fs::rename(&away, &store).unwrap();
    new.wait_for("the fence", |_| store.join("superseded").exists().then_some(())).unwrap();
}

#[test]
fn a_cluster_that_was_frozen_through_a_restore_confirms_nothing_as_it_wakes() {
    use std::io::{Read, Write};

    let parent = folder();
    let (mut old, _, export) = exported(&parent);
    assert_eq!(post(&old, 1, "firm/a/open", &[], r#"{"cash": 1}"#).status, 200);
    old.pause(&[1]).unwrap();
    // Each of its two foundings listens for three seconds, so this is a long freeze.
    let _new = restore(1, &export, &[1]);
    let host = old.node(1).url.replace("http://", "");
    let mut client = std::net::TcpStream::connect(&host).unwrap();
    write!(client, "GET /v1/actors/firm/a/cash HTTP/1.1\r\nhost: {host}\r\n\r\n").unwrap();
    old.resume(&[1]).unwrap();
    old.expect_to_end(&[1]);
    let mut answer = String::new();
    let _ = client.read_to_string(&mut answer);
    assert!(!answer.starts_with("HTTP/1.1 200"), "{answer}");
    old.wait_until_ended(1).unwrap();
}

#[test]
fn a_cluster_whose_store_has_moved_since_the_export_stops_too() {
    let parent = folder();
    let ((mut old, store, export), moved) = (exported(&parent), parent.path().join("moved"));
    old.terminate(&[1]).unwrap();
    let copied = std::process::Command::new("cp").arg("-R").args([&store, &moved]).status();
    assert!(copied.unwrap().success());
    old.set_flag(1, "--archive", moved.to_str().unwrap()).unwrap();
    old.restart(&[1]).and_then(|()| old.wait_until_serving()).unwrap();
    old.expect_to_end(&[1]);
    let _new = restore(1, &export, &[1]);
    old.wait_until_ended(1).unwrap();
}

#[test]
fn an_export_from_a_store_that_has_only_heard_of_a_forced_recovery_is_short() {
    let parent = folder();
    let (mut old, store, export) = exported(&parent);
    old.kill(&[1]).unwrap();
    let place = store.to_str().unwrap();
    let store = SharedStore::open(Arc::new(ObjectStore::open(place).unwrap())).unwrap();
    store.note_reopening(KernelId(0), (Era(1), BatchIndex(2))).unwrap();
    let (status, report) =
        crate::archive::offline(&old, &["history", "export", &export, "--from", place]);
    assert!(status == 1 && report.to_string().contains("before its forced recovery"), "{report}");
}

#[test]
fn a_restore_does_not_wait_for_an_old_store_that_hangs() {
    let parent = folder();
    let (mut old, store, export) = exported(&parent);
    old.kill(&[1]).unwrap();
    // To open a pipe that nobody writes to never ends.
    let owner = store.join("archive.json");
    fs::remove_file(&owner).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(owner).status().unwrap().success());
    restore(1, &export, &[1]);
}
