//! A recovery leaves the old history where it lies, and the next generation has all of it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use crank_harness::Cluster;
use tidewater::actors;

use crate::archive::{passes, path};
use crate::lost_disks::{recover, try_to_recover, wait_until_shut};
use crate::stage::{crank, fresh_id, is_open, open_firm_on, post, replica, setup};

/// Opens firms until the third node has taken two more checkpoints.
fn make_history(cluster: &Cluster) {
    let holdings = (0..600).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
    let checkpoint = || loop {
        // A node that misses a survey seems to have no checkpoint.
        if let Some(third) = replica(cluster, 0, 3).filter(|it| it.answers) {
            break third.checkpoint;
        }
    };
    for _ in 0..2 {
        let before = checkpoint();
        while checkpoint() <= before {
            cluster.send(&actors::open_firm(&fresh_id(cluster, 0, "firm"), 1, &holdings)).unwrap();
        }
    }
}

pub fn lose_all_disks_but_the_third(cluster: &mut Cluster) {
    cluster.kill(&cluster.running()).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(cluster, 3);
}

/// The exports that recoveries have sent to a node.
fn sent_to(cluster: &Cluster, node: u64) -> Vec<String> {
    let generations = fs::read_dir(cluster.node(node).data_dir.join("generations")).unwrap();
    generations.map(|it| it.unwrap().path().join("export").display().to_string()).collect()
}

/// The first segment of kernel 0 in a data folder, a store or an export.
fn first_segment(folder: &Path) -> Option<PathBuf> {
    let mut segments = fs::read_dir(folder.join("kernels/0/history")).ok()?.flatten();
    let first =
        segments.find(|it| it.file_name().to_string_lossy().starts_with("0000000000000001-"));
    first.map(|it| it.path())
}

/// Stops the cluster, and flips a bit of that segment.
fn damage_first_segment(cluster: &mut Cluster, folder: &Path) {
    let segment = cluster.wait_for("the first segment", |_| first_segment(folder)).unwrap();
    cluster.kill(&cluster.running()).unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(segment, bytes).unwrap();
}

fn wait_until_new_text_key_is_taken(cluster: &mut Cluster) {
    let key = [("idempotency-key", "a-new-key")];
    let is_taken =
        |it: &Cluster| post(it, 3, "firm/new/open", &key, r#"{"cash": 1}"#).status == 200;
    cluster.wait_for("a new text key to be taken", |it| is_taken(it).then_some(())).unwrap();
}

fn recovers_twice(cluster: &mut Cluster, is_ready: impl Fn(&Cluster) -> Option<()>) {
    let firm = open_firm_on(cluster, 0);
    for _ in 0..2 {
        make_history(cluster);
        cluster
            .wait_until_serving()
            .and_then(|_| cluster.wait_for("the keeper", &is_ready))
            .unwrap();
        lose_all_disks_but_the_third(cluster);
        assert_eq!(recover(cluster, &[])["warnings"], serde_json::json!([]));
    }
    assert!(is_open(cluster, &firm));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn every_replica_has_the_old_history() {
    let mut cluster = setup(3, 1).start().unwrap();
    recovers_twice(&mut cluster, |_| Some(()));
    cluster.kill(&[3]).unwrap();
    cluster
        .wait_for("a leader", |it| it.describe().ok()?.kernels[0].leader.filter(|it| *it != 3))
        .unwrap();
    passes(&cluster, &["history", "export", &path(&cluster, "from-the-others")]);
}

#[test]
fn a_generations_store_has_the_history_that_the_nodes_had_pruned() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster =
        setup(3, 1).flags(["--archive", place, "--local-batches", "1"]).start().unwrap();
    let is_pruned = |it: &Cluster| first_segment(&it.node(3).data_dir).is_none().then_some(());
    recovers_twice(&mut cluster, is_pruned);

    let export = path(&cluster, "from-the-store");
    let is_whole = |it: &Cluster| {
        let ran = it.crank().args(["history", "export", &export, "--from", place]).output();
        ran.unwrap().status.success().then_some(())
    };
    cluster.wait_for("the store to be whole", is_whole).unwrap();
    passes(&cluster, &["replay", &export]);
    assert!(store.path().join("generation-2/kernels/0/tail").exists());
}

#[test]
fn a_segment_that_is_damaged_in_the_store_is_taken_from_the_survivor() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut cluster =
        setup(3, 1).flags(["--archive", store.path().to_str().unwrap()]).start().unwrap();
    make_history(&cluster);
    make_history(&cluster);
    damage_first_segment(&mut cluster, store.path());
    lose_all_disks_but_the_third(&mut cluster);
    recover(&mut cluster, &[]);
    wait_until_new_text_key_is_taken(&mut cluster);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_segment_whose_last_copy_is_damaged_is_reported_and_stops_no_new_key() {
    let mut cluster = setup(3, 1).start().unwrap();
    make_history(&cluster);
    make_history(&cluster);
    let survivor = cluster.node(3).data_dir.clone();
    damage_first_segment(&mut cluster, &survivor);
    lose_all_disks_but_the_third(&mut cluster);
    let report = recover(&mut cluster, &[]);
    assert!(report["warnings"].to_string().contains("have no copy"), "{report}");
    wait_until_new_text_key_is_taken(&mut cluster);
}

#[test]
fn a_node_needs_no_room_for_a_copy_of_the_old_history() {
    let mut cluster = setup(3, 1).start().unwrap();
    make_history(&cluster);
    lose_all_disks_but_the_third(&mut cluster);
    let inode =
        |it: &Cluster| first_segment(&it.node(3).data_dir)?.metadata().ok().map(|it| it.ino());
    let before = inode(&cluster).unwrap();
    recover(&mut cluster, &[]);
    let first = first_segment(Path::new(&sent_to(&cluster, 3)[0]));
    assert!(first.is_none(), "a node is sent the whole history");
    assert_eq!(inode(&cluster), Some(before), "the survivor has made a copy");
}

#[test]
fn old_history_that_only_a_named_source_has_is_sent_to_the_nodes() {
    let mut cluster = setup(3, 1).start().unwrap();
    make_history(&cluster);
    make_history(&cluster);
    let (export, survivor) = (path(&cluster, "old"), cluster.node(3).data_dir.clone());
    passes(&cluster, &["history", "export", &export]);
    damage_first_segment(&mut cluster, &survivor);
    lose_all_disks_but_the_third(&mut cluster);
    assert_eq!(recover(&mut cluster, &["--from", &export])["warnings"], serde_json::json!([]));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_kernel_whose_checkpoint_rests_on_anothers_log_needs_no_older_history() {
    let mut cluster = setup(3, 2).start().unwrap();
    let firm = open_firm_on(&cluster, 0);
    let drill = fresh_id(&cluster, 1, "drill");
    cluster.send(&actors::flood(&drill, &firm, 1, 0)).unwrap();
    make_history(&cluster);
    make_history(&cluster);
    cluster.kill(&[1, 2, 3]).unwrap();
    // As if all but the last of kernel 0's had been pruned, and the store lost.
    for folder in ["history", "checkpoints"] {
        let files = fs::read_dir(cluster.node(3).data_dir.join("kernels/0").join(folder)).unwrap();
        let files = BTreeSet::from_iter(files.map(|it| it.unwrap().path()));
        files.iter().rev().skip(2).for_each(|it| fs::remove_file(it).unwrap());
    }
    lose_all_disks_but_the_third(&mut cluster);
    assert_eq!(recover(&mut cluster, &[])["changed"], serde_json::json!([]));
    assert!(is_open(&cluster, &firm));
}

#[test]
fn a_run_that_has_the_store_again_is_not_taken_for_one_without_it() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(3, 1).flags(["--archive", place]).start().unwrap();
    (1..=3).for_each(|node| cluster.remove_flag(node, "--archive").unwrap());
    lose_all_disks_but_the_third(&mut cluster);
    try_to_recover(&cluster, &[]).unwrap();
    cluster.kill(&[3]).and_then(|()| cluster.set_flag(3, "--archive", place)).unwrap();
    cluster.restart(&[3]).unwrap();
    try_to_recover(&cluster, &[]).unwrap();
    assert_eq!(sent_to(&cluster, 3).len(), 2);
}

/// The nodes' indexes answer, since nothing else can.
#[test]
fn a_recovery_needs_no_store_and_claims_no_empty_place() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [store, away] = ["store", "away"].map(|name| folder.path().join(name));
    let flags = ["--archive", store.to_str().unwrap(), "--local-batches", "1"];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    let key = [("idempotency-key", "an-old-key")];
    assert_eq!(post(&cluster, 1, "firm/old/open", &key, r#"{"cash": 1}"#).status, 200);
    make_history(&cluster);
    let is_pruned = |it: &Cluster| {
        (1..=3).all(|node| first_segment(&it.node(node).data_dir).is_none()).then_some(())
    };
    cluster.wait_for("the nodes to prune", is_pruned).unwrap();
    let leader = cluster.leader(0).unwrap();
    // A follower that fell behind has a gap in its index, which it finds with its next batch.
    open_firm_on(&cluster, 0);
    let has_whole_index = |it: &Cluster, node| {
        let log = it.log(node).unwrap();
        let last = |words| log.rfind(words);
        let filled = last("kernel 0: has copied what its").max(last("kernel 0: has computed what"));
        it.node(node).data_dir.join("index").exists() && last("kernel 0: needs a peer's") <= filled
    };
    let follower = |it: &Cluster| (1..=3).find(|&node| node != leader && has_whole_index(it, node));
    let survivor = cluster.wait_for("a follower with a whole index", follower).unwrap();
    let others = Vec::from_iter((1..=3).filter(|it| *it != survivor));
    cluster.kill(&others).unwrap();
    fs::rename(&store, &away).unwrap();

    let report = recover(&mut cluster, &["--dead", &format!("{},{}", others[0], others[1])]);
    assert!(report["warnings"].to_string().contains("unless the shared store"), "{report}");
    let is_found = |it: &Cluster| {
        it.get(survivor, "/v1/keys/firm/old/an-old-key").ok().filter(|it| it.status == 200)
    };
    cluster.wait_for("the old key's answer", is_found).unwrap();
    assert!(!store.exists(), "an empty place has become the store");

    fs::rename(&away, &store).unwrap();
    let export = path(&cluster, "export");
    let is_whole = |it: &Cluster| {
        it.crank()
            .args(["history", "export", &export])
            .output()
            .ok()
            .filter(|it| it.status.success())
    };
    cluster.wait_for("the store to be read again", is_whole).unwrap();
    passes(&cluster, &["replay", &export]);
}

#[test]
fn the_control_plane_serves_though_a_node_dies_in_the_install() {
    let mut cluster = setup(3, 1).start().unwrap();
    open_firm_on(&cluster, 0);
    lose_all_disks_but_the_third(&mut cluster);
    let report = try_to_recover(&cluster, &[]).unwrap();
    // It cannot load the new history, and so ends before any of its replicas has run.
    fs::remove_file(Path::new(&sent_to(&cluster, 2)[0]).join("index.json")).unwrap();
    cluster.expect_to_end(&[2]);
    let mut accept = cluster.crank();
    accept.args(["recover", "--accept", report["hash"].as_str().unwrap()]);
    let mut accept = accept.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    cluster.wait_until_ended(2).unwrap();
    accept.kill().and_then(|()| accept.wait()).unwrap();
    for node in [1, 3] {
        let has_loaded = |it: &Cluster| replica(it, 0, node)?.reason?.find("nodes lost");
        cluster.wait_for("the others to wait for it", has_loaded).unwrap();
    }
    crank(&cluster, &["nodes", "lost", "2"]);
    cluster.wait_for("the control plane", |it| it.describe().ok()?.control?.leader).unwrap();
}

#[test]
fn a_run_whose_source_has_gained_old_history_is_not_taken_for_the_one_before() {
    let mut cluster = setup(3, 1).start().unwrap();
    make_history(&cluster);
    make_history(&cluster);
    let (export, survivor) = (path(&cluster, "old"), cluster.node(3).data_dir.clone());
    passes(&cluster, &["history", "export", &export]);
    damage_first_segment(&mut cluster, &survivor);
    lose_all_disks_but_the_third(&mut cluster);
    let segment = first_segment(Path::new(&export)).unwrap();
    let intact = fs::read(&segment).unwrap();
    fs::write(&segment, "half a copy").unwrap();
    let first = try_to_recover(&cluster, &["--from", &export]).unwrap();
    assert!(first["warnings"].to_string().contains("have no copy"), "{first}");

    fs::write(&segment, intact).unwrap();
    recover(&mut cluster, &["--from", &export]);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn nodes_write_the_small_files_of_their_store_again() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(3, 1).flags(["--archive", place]).start().unwrap();
    make_history(&cluster);
    lose_all_disks_but_the_third(&mut cluster);
    recover(&mut cluster, &[]);
    crank(&cluster, &["snapshot", &path(&cluster, "snapshot")]);
    let own = store.path().join("generation-1");
    let described = |_: &Cluster| {
        let mut files = fs::read_dir(own.join("snapshots")).ok()?.flatten().map(|it| it.path());
        files.find(|it| it.extension().is_some_and(|it| it == "json"))
    };
    let mut files = vec![cluster.wait_for("the snapshot's description", described).unwrap()];
    files.extend(["inheritance.json", "archive.json", "whereabouts.json"].map(|it| own.join(it)));
    let read = || files.iter().map(|it| fs::read(it).ok()).collect::<Option<Vec<_>>>();
    let intact = cluster.wait_for("the files", |_| read()).unwrap();
    let are_back = |_: &Cluster| read().filter(|it| *it == intact);

    files.iter().for_each(|it| fs::write(it, "rot").unwrap());
    cluster.wait_for("the damaged files to be mended", are_back).unwrap();
    files.iter().for_each(|it| fs::remove_file(it).unwrap());
    cluster.wait_for("the lost files to be back", are_back).unwrap();

    // With no node to mend it, a reader must not take the generation before for the last.
    cluster.kill(&cluster.running()).unwrap();
    fs::remove_file(own.join("archive.json")).unwrap();
    let last = path(&cluster, "last");
    let ran = cluster.crank().args(["recover", "--from", place, "--to", &last]).output().unwrap();
    let words = String::from_utf8_lossy(&ran.stderr);
    assert!(!ran.status.success() && words.contains("there is no archive.json"), "{words}");
}

#[test]
fn a_small_file_that_is_damaged_once_no_node_runs_stops_no_recovery() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(3, 1).flags(["--archive", place]).start().unwrap();
    make_history(&cluster);
    let names = ["archive.json", "whereabouts.json"];
    let is_ready = |_: &Cluster| {
        let has_spares = names.iter().all(|it| store.path().join("spares").join(it).exists());
        first_segment(store.path()).filter(|_| has_spares)
    };
    cluster.wait_for("the spares and a segment", is_ready).unwrap();
    cluster.kill(&cluster.running()).unwrap();
    let last = path(&cluster, "last");
    let hash = || crank(&cluster, &["recover", "--from", place, "--to", &last])["hash"].take();
    let before = hash();
    names.iter().for_each(|it| fs::write(store.path().join(it), "rot").unwrap());
    assert_eq!(hash(), before);
}

#[test]
fn a_report_is_not_accepted_once_the_store_has_a_gap_that_it_does_not_name() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--archive", store.path().to_str().unwrap(), "--local-batches", "1"];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    make_history(&cluster);
    make_history(&cluster);
    let pruned = |it: &Cluster| {
        first_segment(store.path()).filter(|_| first_segment(&it.node(3).data_dir).is_none())
    };
    let segment = cluster.wait_for("the first segment to be pruned", pruned).unwrap();
    lose_all_disks_but_the_third(&mut cluster);
    let first = try_to_recover(&cluster, &[]).unwrap();
    fs::remove_file(segment).unwrap();
    let refusal = try_to_recover(&cluster, &["--accept", first["hash"].as_str().unwrap()]);
    assert!(refusal.unwrap_err().contains("read the report"));
    let report = recover(&mut cluster, &[]);
    assert!(report["warnings"].to_string().contains("have no copy"), "{report}");
}
