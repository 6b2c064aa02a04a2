//! Disks that fail under a running node: a write that tears, a sync or a read that fails, no room.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use crank_client::api::{Kernel, Outcome};
use crank_harness::Cluster;
use tidewater::actors;

use crate::mishaps::{Mishap, Mishaps};
use crate::stage::{
    Trading, crank, is_open, open_firm_on, problem, setup, start, try_to_open, wait_for_lead,
};

/// With no peer to hide behind: the mishap ends the node, which has confirmed nothing that it lacks.
fn ends_a_lone_node(mishap: Mishap) -> Cluster {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let mishaps = Mishaps::of(&mut cluster, 1);
    let saved = open_firm_on(&cluster, 0);
    mishaps.set(mishap, true);
    let attempt = try_to_open(&cluster, 1, "unconfirmed");
    assert!(attempt.is_err(), "{attempt:?}");
    cluster.wait_until_ended(1).unwrap();

    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &saved));
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
    cluster
}

#[test]
fn a_torn_tail_is_dropped_and_is_not_taken_for_damage() {
    let cluster = ends_a_lone_node(Mishap::WriteTears);
    assert!(!is_open(&cluster, "unconfirmed"));
    assert!(!cluster.log(1).unwrap().contains("damaged"), "{}", cluster.log(1).unwrap());
}

#[test]
fn a_failed_sync_stops_the_node_before_it_confirms() {
    let cluster = ends_a_lone_node(Mishap::SyncFails);
    assert!(
        cluster.log(1).unwrap().contains("stopping: the log cannot be written"),
        "{}",
        cluster.log(1).unwrap()
    );
}

#[test]
fn settlements_go_on_when_a_leaders_write_tears_or_its_sync_fails() {
    let mut cluster = start(3, 2);
    let trading = Trading::begin(&mut cluster);
    for mishap in [Mishap::WriteTears, Mishap::SyncFails] {
        let mishaps = Mishaps::of(&mut cluster, 1);
        wait_for_lead(&mut cluster, 1);
        mishaps.set(mishap, true);
        cluster.wait_until_ended(1).unwrap();
        trading.goes_on(&mut cluster);
        cluster.restart(&[1]).unwrap();
        cluster.wait_until_serving().unwrap();
    }
    assert!(!cluster.node(1).data_dir.join("log.damaged").exists());
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn full_disks_refuse_input_and_recover_when_there_is_room() {
    let mut cluster = start(3, 2);
    let disks = [1, 2, 3].map(|node| Mishaps::of(&mut cluster, node));
    let trading = Trading::begin(&mut cluster);
    let fill = |cluster: &mut Cluster, node: u64| {
        disks[node as usize - 1].set(Mishap::DiskFull, true);
        let noticed =
            |cluster: &Cluster| cluster.log(node).unwrap().contains("short of room").then_some(());
        cluster.wait_for("a node to find its disk full", noticed).unwrap();
    };
    fill(&mut cluster, 1);
    trading.goes_on(&mut cluster);

    fill(&mut cluster, 2);
    let mut tries = 0;
    let refused = cluster.wait_for("a refusal", |cluster| {
        tries += 1;
        let firm = format!("try-{tries}");
        let response = try_to_open(cluster, 3, &firm).unwrap();
        // One that was sent before the leader knew may be `unknown`. None may be confirmed.
        (response.status != 504).then(|| (problem(&response, 503, Outcome::Refused), firm))
    });
    let (_, refused) = refused.unwrap();

    disks.iter().for_each(|disk| disk.set(Mishap::DiskFull, false));
    trading.goes_on(&mut cluster);
    trading.finish();
    assert!(!is_open(&cluster, &refused));
    cluster.send(&actors::open_firm(&refused, 1, &BTreeMap::new())).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

/// Trades until node 3 has a segment of kernel 0, and returns its path.
fn first_segment(cluster: &mut Cluster) -> PathBuf {
    let trading = Trading::begin(cluster);
    let history = cluster.node(3).data_dir.join("kernels/0/history");
    let oldest = |_: &Cluster| {
        let paths = fs::read_dir(&history).ok()?.flatten().map(|entry| entry.path());
        paths.filter(|path| !path.to_string_lossy().contains('#')).min()
    };
    let path = cluster.wait_for("a segment", oldest).unwrap();
    trading.finish();
    path
}

#[test]
fn a_segment_on_a_bad_sector_is_fetched_again_while_the_node_runs() {
    let mut cluster = start(3, 1);
    let mishaps = Mishaps::of(&mut cluster, 3);
    let path = first_segment(&mut cluster);
    // While it is open, no other file gets its inode.
    let file = fs::File::open(&path).unwrap();
    let inode = file.metadata().unwrap().ino();
    mishaps.set(Mishap::BadInode, inode.cast_signed());
    let is_new = |_: &Cluster| fs::metadata(&path).ok().filter(|it| it.ino() != inode);
    cluster.wait_for("a peer's copy", is_new).unwrap();
    cluster.wait_until_serving().unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_history_that_cannot_be_listed_is_set_aside_at_a_start_and_fetched_again() {
    let mut cluster = start(3, 1);
    let mishaps = Mishaps::of(&mut cluster, 3);
    let path = first_segment(&mut cluster);
    let history = path.parent().unwrap();
    mishaps.set(Mishap::BadInode, fs::metadata(history).unwrap().ino().cast_signed());
    let listing =
        |it: &Cluster| it.get(3, "/v1/node/kernels/0/history").ok().filter(|it| it.status == 503);
    assert!(
        String::from_utf8_lossy(&cluster.wait_for("an error", listing).unwrap().body)
            .contains("cannot list history/")
    );
    Mishaps::restart(&mut cluster, 3);
    assert!(path.exists() && history.with_extension("unlistable-1").exists());
}

/// Only node 3 has some segment of kernel 0, and cannot read it for now.
fn with_a_last_copy() -> (Cluster, Mishaps) {
    let mut cluster = start(4, 1);
    let mishaps = Mishaps::of(&mut cluster, 3);
    let path = first_segment(&mut cluster);
    let name = path.strip_prefix(&cluster.node(3).data_dir).unwrap();
    let copies = [1, 2].map(|node| cluster.node(node).data_dir.join(name));
    cluster.wait_for("its copies", |_| copies.iter().all(|it| it.exists()).then_some(())).unwrap();
    // No copy may be mended from another meanwhile.
    cluster.terminate(&[1, 2]).unwrap();
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    mishaps.set(Mishap::BadInode, fs::metadata(&path).unwrap().ino().cast_signed());
    cluster.restart(&[1, 2]).unwrap();
    cluster.wait_until_serving().unwrap();
    (cluster, mishaps)
}

#[test]
fn a_drain_does_not_end_until_its_node_has_handed_on_a_segment_that_only_it_has() {
    let (mut cluster, mishaps) = with_a_last_copy();
    let mut drain = cluster.crank().args(["nodes", "drain", "3"]).spawn().unwrap();
    let has_left = |it: &Cluster| {
        let cluster = it.describe().ok().filter(|it| it.kernels[0].former == [3])?;
        let holds = |it: &Kernel| it.wanted.contains(&3) || it.leaving.contains(&3);
        (!cluster.all_kernels().any(holds)).then_some(())
    };
    cluster.wait_for("node 3 to be voted out", has_left).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let ended = drain.try_wait().unwrap();
    assert!(!ended.is_some_and(|it| it.success()), "its operator may empty that disk now");
    mishaps.set(Mishap::BadInode, 0);
    let is_filled = |it: &Cluster| it.describe().ok().filter(|it| it.kernels[0].former.is_empty());
    cluster.wait_for("the gap to be filled", is_filled).unwrap();
    // On a busy machine the first may have lost its patience.
    drain.wait().unwrap();
    crank(&cluster, &["nodes", "drain", "3"]);
}

#[test]
fn a_node_is_not_removed_until_it_has_handed_on_a_segment_that_only_it_has() {
    let (mut cluster, mishaps) = with_a_last_copy();
    crank(&cluster, &["nodes", "remove", "--no-wait", "3"]);
    let has_left = |it: &Cluster| it.describe().ok().filter(|it| it.kernels[0].former == [3]);
    cluster.wait_for("node 3 to be voted out", has_left).unwrap();
    cluster.expect_to_end(&[3]);
    mishaps.set(Mishap::BadInode, 0);
    cluster.wait_until_ended(3).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
