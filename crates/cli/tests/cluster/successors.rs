//! No cluster serves beside the one that it follows.

use std::fs;
use std::path::Path;

use crank_audit::ObjectStore;
use crank_harness::Cluster;
use crank_storage::Whereabouts;
use tempfile::TempDir;

use crate::archive::{passes, path};
use crate::lost_disks::recover;
use crate::stage::{bring_back, crank, is_open, open_firm_on, replica, setup};

/// A cluster of one node with a store, a firm on it, and an export.
struct Original {
    cluster: Cluster,
    store: TempDir,
    firm: String,
    export: String,
}

impl Original {
    fn start() -> Self {
        let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let flags = ["--archive", store.path().to_str().unwrap()];
        let mut cluster = setup(1, 1).shape(1, 1, 1).flags(flags).start().unwrap();
        let (firm, export) = (open_firm_on(&cluster, 0), path(&cluster, "export"));
        passes(&cluster, &["history", "export", &export]);
        until_in_store(&mut cluster, store.path(), Whereabouts::FILE, "peers");
        Self { cluster, store, firm, export }
    }

    /// As if its node could not be reached from where the restore runs.
    fn hide_address(&self) {
        let export = ObjectStore::open(&self.export).unwrap();
        let known = Whereabouts::read(&export).unwrap().unwrap();
        Whereabouts { peers: Vec::new(), ..known }.write(&export).unwrap();
    }

    fn assert_is_dismissed(&mut self) {
        self.cluster.wait_until_ended(1).unwrap();
        assert!(self.cluster.log(1).unwrap().contains("this cluster was restored as"));
    }
}

fn until_in_store(cluster: &mut Cluster, store: &Path, file: &str, words: &str) {
    let has_them = |_: &Cluster| fs::read_to_string(store.join(file)).ok()?.find(words);
    cluster.wait_for(file, has_them).unwrap();
}

/// Starts a node on other ports as an operator would, and not as `crank dev` does.
pub fn begin_restore(export: &str, is_refused: bool) -> Cluster {
    let mut new = setup(1, 1).shape(1, 1, 1).without_app().start().unwrap();
    new.kill(&[1]).and_then(|()| new.wipe(1)).unwrap();
    new.set_flag(1, "--restore", export).and_then(|()| new.restart(&[1])).unwrap();
    match is_refused {
        true => new.wait_until_ended(1).unwrap(),
        false => drop(new.wait_until_serving().unwrap()),
    }
    new
}

/// See `journal/bugs/old-nodes-confirm-beside-the-restored-cluster.md`.
#[test]
#[should_panic(expected = "both clusters confirm requests")]
fn an_old_cluster_without_a_store_confirms_nothing_though_its_successors_call_is_late() {
    let mut old = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let export = path(&old, "export");
    crank(&old, &["history", "export", &export]);
    old.kill(&[1]).unwrap();
    let mut new = begin_restore(&export, false);
    new.pause(&[1]).unwrap();
    old.restart(&[1]).unwrap();
    let serves = old.wait_until_serving().is_ok();
    let opening = tidewater::actors::open_firm("late", 1, &std::collections::BTreeMap::new());
    assert!(!serves || old.send(&opening).is_err(), "both clusters confirm requests");
}

fn assert_is_refused(export: &str, words: &str) {
    let log = begin_restore(export, true).log(1).unwrap();
    assert!(log.contains("is not dead") && log.contains(words), "{log}");
}

#[test]
fn a_restore_is_refused_while_the_old_cluster_runs_and_does_not_stop_that() {
    let mut old = Original::start();
    old.cluster.pause(&[1]).unwrap();
    assert_is_refused(&old.export, "something listens");
    old.cluster.resume(&[1]).unwrap();
    old.hide_address();
    assert_is_refused(&old.export, "answers through its store");
    old.cluster.kill(&[1]).and_then(|()| old.cluster.restart(&[1])).unwrap();
    assert!(is_open(&old.cluster, &old.firm));
}

#[test]
fn an_old_cluster_that_comes_back_stops_and_a_second_restore_finds_the_first() {
    let mut old = Original::start();
    old.cluster.kill(&[1]).unwrap();
    let mut new = begin_restore(&old.export, false);
    let balance = format!("/v1/actors/firm/{}/balance", old.firm);
    new.wait_for("the firm", |it| it.get(1, &balance).ok().filter(|it| it.status == 200)).unwrap();
    old.cluster.restart(&[1]).unwrap();
    old.assert_is_dismissed();
    assert_is_refused(&old.export, "something listens");
}

#[test]
fn an_old_cluster_stops_once_a_store_that_was_away_during_the_restore_is_back() {
    let mut old = Original::start();
    let (store, away) = (old.store.path().to_owned(), old.cluster.folder().join("away"));
    old.hide_address();
    fs::rename(&store, &away).unwrap();
    let _new = begin_restore(&old.export, false);
    old.cluster.expect_to_end(&[1]);
    bring_back(&away, &store);
    old.assert_is_dismissed();
}

#[test]
fn old_clusters_without_a_store_are_stopped_by_the_call_of_the_latest() {
    let mut old = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let export = path(&old, "export");
    passes(&old, &["history", "export", &export]);
    old.kill(&[1]).unwrap();
    let mut second = begin_restore(&export, false);
    let later = path(&second, "export");
    passes(&second, &["history", "export", &later]);
    second.kill(&[1]).unwrap();
    let _third = begin_restore(&later, false);
    second.restart(&[1]).and_then(|()| second.wait_until_ended(1)).unwrap();
    old.restart(&[1]).and_then(|()| old.wait_until_ended(1)).unwrap();
    assert!(old.log(1).unwrap().contains("this cluster was restored as"));
}

#[test]
fn a_node_that_starts_serves_only_on_the_word_of_its_store_or_of_a_peer() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    until_in_store(&mut cluster, store.path(), Whereabouts::FILE, "peers");
    let away = cluster.folder().join("away");
    fs::rename(store.path(), &away).unwrap();
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    cluster.wait_until_serving().unwrap();

    cluster.kill(&[1, 2, 3]).and_then(|()| cluster.restart(&[1, 2, 3])).unwrap();
    for node in [2, 3] {
        let waits = |it: &Cluster| it.log(node).ok()?.find("waiting for the shared store");
        cluster.wait_for("the node to say what it waits for", waits).unwrap();
        assert!(cluster.get(node, "/healthz").is_err());
    }
    bring_back(&away, store.path());
    cluster.wait_until_serving().unwrap();
}

#[test]
fn an_old_node_without_a_store_stops_when_it_calls_on_a_seed_of_the_restored_cluster() {
    let mut cluster = setup(3, 1).start().unwrap();
    let (export, aside) = (path(&cluster, "export"), cluster.folder().join("old-3"));
    passes(&cluster, &["history", "export", &export]);
    cluster.kill(&[1, 2, 3]).unwrap();
    fs::rename(&cluster.node(3).data_dir, &aside).unwrap();
    for node in [1, 2] {
        cluster.wipe(node).unwrap();
    }
    (1..=3).for_each(|node| cluster.set_flag(node, "--restore", &export).unwrap());
    cluster.restart(&[1, 2, 3]).and_then(|()| cluster.wait_until_serving()).unwrap();

    cluster.kill(&[3]).and_then(|()| cluster.wipe(3)).unwrap();
    fs::rename(&aside, &cluster.node(3).data_dir).unwrap();
    cluster.remove_flag(3, "--restore").and_then(|()| cluster.restart(&[3])).unwrap();
    cluster.wait_until_ended(3).unwrap();
    assert!(cluster.log(3).unwrap().contains("this cluster was restored as"));
}

#[test]
fn nodes_that_were_named_as_dead_seal_themselves_by_the_store_alone() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    until_in_store(&mut cluster, store.path(), Whereabouts::FILE, "peers");
    cluster.kill(&[2, 3]).unwrap();
    recover(&mut cluster, &["--dead", "2,3"]);
    until_in_store(&mut cluster, store.path(), "succession.json", "ended");

    cluster.kill(&[1]).and_then(|()| cluster.restart(&[2, 3])).unwrap();
    for node in [2, 3] {
        let is_sealed = |it: &Cluster| replica(it, 0, node)?.reason?.find("sealed");
        cluster.wait_for("the node to be sealed", is_sealed).unwrap();
    }
    let again = cluster.crank().args(["recover", "--dead", "1"]).output().unwrap();
    let said = String::from_utf8_lossy(&again.stderr);
    assert!(!again.status.success() && said.contains("has taken their place"), "{said}");
}

#[test]
fn nodes_that_were_named_as_dead_are_sealed_by_a_call_once_the_survivor_is_replaced() {
    let mut cluster = setup(3, 1).start().unwrap();
    cluster.wait_until_serving().and_then(|_| cluster.kill(&[2, 3])).unwrap();
    recover(&mut cluster, &["--dead", "2,3"]);
    // The dead know only the first node's address.
    cluster.add_node(&[]).unwrap();
    let newcomer = cluster.add_node(&[]).unwrap();
    let has_control = |it: &Cluster| {
        let control = it.describe().ok()?.control?;
        control.replicas.iter().find(|it| it.node == newcomer && it.answers).map(drop)
    };
    cluster.wait_for("the newcomer to hold the control kernel", has_control).unwrap();
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[2, 3])).unwrap();
    for node in [2, 3] {
        let seal = cluster.node(node).data_dir.join("sealed");
        cluster.wait_for("the node to be sealed", |_| seal.exists().then_some(())).unwrap();
    }
}

#[test]
fn a_restore_is_refused_if_nothing_could_tell_the_old_nodes() {
    let mut old = setup(1, 1).shape(1, 1, 1).flags(["--secure"]).start().unwrap();
    let export = path(&old, "export");
    passes(&old, &["history", "export", &export]);
    old.kill(&[1]).unwrap();
    let refusal = || begin_restore(&export, true).log(1).unwrap();
    assert!(refusal().contains("believe only their own authority"));

    let (folder, from_folder) =
        (old.node(1).data_dir.display().to_string(), path(&old, "from-folder"));
    let flags = ["--from", &folder, "--to", &from_folder];
    let report = crate::lost_disks::try_to_recover(&old, &flags).unwrap();
    crate::lost_disks::try_to_recover(
        &old,
        &[&flags[..], &["--accept", report["hash"].as_str().unwrap()]].concat(),
    )
    .unwrap();
    let heeds = |it| Whereabouts::read(&ObjectStore::open(it).unwrap()).unwrap().unwrap().heeds;
    assert_eq!(heeds(&from_folder), heeds(&export));

    // As `crank upgrade` leaves those of format 7.
    let files = ObjectStore::open(&export).unwrap();
    let known = Whereabouts::read(&files).unwrap().unwrap();
    Whereabouts { heeds: None, ..known }.write(&files).unwrap();
    assert!(refusal().contains("are of format 7"));
    fs::remove_file(Path::new(&export).join(Whereabouts::FILE)).unwrap();
    begin_restore(&export, false);
}
