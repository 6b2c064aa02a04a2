//! A recovery copies only checkpoints and what follows them, and the history is whole all the same.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use crank_audit::Export;
use crank_harness::Cluster;
use crank_kernel::{BatchIndex, KernelId};
use tidewater::actors;

use crate::archive::{passes, path};
use crate::lost_disks::{recover, try_to_recover, wait_until_shut};
use crate::stage::{crank, fresh_id, is_open, open_firm_on, replica, setup};

/// Opens firms until the third node has taken two more checkpoints.
fn make_history(cluster: &Cluster) {
    let holdings = (0..600).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
    let checkpoint = || replica(cluster, 0, 3).and_then(|it| it.checkpoint);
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

/// Two recoveries, neither of which sends the first segment.
fn recovers_twice_with_no_copy(cluster: &mut Cluster, is_ready: impl Fn(&Cluster) -> Option<()>) {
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
    for export in sent_to(cluster, 3) {
        let first = Export::at(&export).unwrap().before_first_segment(KernelId(0)).unwrap();
        assert!(first.batch > BatchIndex(0), "{export}");
    }
    assert!(is_open(cluster, &firm));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn the_survivor_keeps_the_old_history_and_the_others_fetch_it() {
    let mut cluster = setup(3, 1).start().unwrap();
    recovers_twice_with_no_copy(&mut cluster, |_| Some(()));
    cluster.kill(&[3]).unwrap();
    cluster
        .wait_for("a leader", |it| it.describe().ok()?.kernels[0].leader.filter(|it| *it != 3))
        .unwrap();
    passes(&cluster, &["history", "export", &path(&cluster, "from-the-others")]);
}

#[test]
fn a_generations_store_reads_the_old_history_from_the_earlier_ones() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster =
        setup(3, 1).flags(["--archive", place, "--local-batches", "1"]).start().unwrap();
    let segments =
        |folder: &Path| fs::read_dir(folder.join("kernels/0/history")).into_iter().flatten();
    let begins_with_first = |folder: &Path| {
        segments(folder)
            .any(|it| it.unwrap().file_name().to_string_lossy().starts_with("0000000000000001-"))
    };
    let is_pruned = |it: &Cluster| (!begins_with_first(&it.node(3).data_dir)).then_some(());
    recovers_twice_with_no_copy(&mut cluster, is_pruned);

    let export = path(&cluster, "from-the-store");
    let is_whole = |it: &Cluster| {
        let ran = it.crank().args(["history", "export", &export, "--from", place]).output();
        (segments(&store.path().join("generation-2")).count() > 0 && ran.unwrap().status.success())
            .then_some(())
    };
    cluster.wait_for("the store to be whole", is_whole).unwrap();
    passes(&cluster, &["replay", &export]);
    let holders =
        ["", "generation-1", "generation-2"].map(|it| begins_with_first(&store.path().join(it)));
    assert_eq!(holders, [true, false, false]);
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
