//! A read error may pass, so it costs nothing that cannot be had again.

use crank_kernel::BatchIndex;
use crank_node::archive::{Evidence, Order};
use crank_storage::Store;

use crate::group::{Group, KERNEL};
use crate::is_loaded;
use crate::shared::Depot;
use crate::unsteady_store::stored_but_not_yet_pruned;

/// Member 0 has the only copy of a segment, and finds that it cannot read it. Returns its name.
fn withhold_a_segment(group: &mut Group) -> String {
    group.keep_until(0, 20);
    let name = group.files(0, "history").remove(1);
    group.members[0].disk.jam(&name);
    group.until(|group| group.remarked(0, "file_damaged"));
    name
}

fn has_content(group: &Group, file: &[u8]) -> bool {
    group.members[0].disk.memory.files().values().any(|it| it == file)
}

#[test]
fn a_segment_is_offered_again_once_it_can_be_read() {
    let mut group = Group::new(2);
    withhold_a_segment(&mut group);
    group.restart(1, 20);
    group.until(|group| group.remarked(1, "history_lost"));
    group.members[0].disk.heal();
    group.until(|group| group.members.iter().all(|it| it.history == 20));
    assert_eq!(group.files(0, "history"), group.files(1, "history"));
    assert!(group.files(0, "given-up").is_empty());
}

#[test]
fn a_restart_just_before_an_erasure_loses_no_segment_that_was_withheld() {
    let mut group = Group::new(1);
    let name = withhold_a_segment(&mut group);
    group.members[0].disk.heal();
    let file = group.members[0].disk.get(&name).unwrap().unwrap();
    group.boot(0);
    group.order(0, Order::Erase);
    assert!(has_content(&group, &file));
}

#[test]
fn a_segment_that_the_store_has_lost_is_sent_again_once_it_can_be_read() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.group.members[0].disk.jam(&name);
    depot.group.until(|group| group.remarked(0, "file_damaged"));
    depot.shared.kernel(KERNEL).delete(&name).unwrap();
    depot.group.members[0].disk.heal();
    depot.group.restart(0, 20);
    depot.group.until(|group| group.files(0, "history").contains(&name));
    depot.uploaders[0] = depot.uploader(0);
    depot.round(0, true).unwrap();
    assert!(depot.stored("history").contains(&name));
}

#[test]
fn a_damaged_segment_is_kept_although_it_counts_as_stored() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.group.members[0].disk.flip(&name);
    let file = depot.group.members[0].disk.get(&name).unwrap().unwrap();
    depot.group.until(|group| group.remarked(0, "file_damaged"));
    assert!(has_content(&depot.group, &file));
}

/// A lone replica is erased, and has the last copy of a segment that counts as stored.
fn erasure_keeps_the_last_copy(trouble: impl FnOnce(&mut Group)) {
    let (mut depot, name) = stored_but_not_yet_pruned();
    let file = depot.group.members[0].disk.get(&name).unwrap().unwrap();
    depot.shared.kernel(KERNEL).delete(&name).unwrap();
    trouble(&mut depot.group);
    for _ in 0..2 {
        depot.group.order(0, Order::Erase);
        assert!(has_content(&depot.group, &file));
        depot.group.members[0].disk.heal();
    }
    assert!(depot.group.files(0, "history").is_empty());
}

#[test]
fn an_erasure_on_a_full_disk_keeps_what_the_store_has_lost() {
    erasure_keeps_the_last_copy(|group| {
        group.members[0].disk.faults.lock().unwrap().fills_after = Some(0);
    });
}

#[test]
fn an_erasure_that_cannot_read_how_much_is_stored_keeps_what_the_store_has_lost() {
    erasure_keeps_the_last_copy(|group| {
        group.members[0].disk.jam("stored");
        group.boot(0);
    });
}

#[test]
fn a_landmark_outlasts_a_read_error() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    let names = ["checkpoints", "landmark-pieces"].map(|it| depot.group.files(0, it).remove(2));
    names.iter().for_each(|name| depot.group.members[0].disk.jam(name));
    (0..20).for_each(|_| depot.group.order(0, Order::Tick));
    assert!(depot.group.remarked(0, "file_damaged"));
    depot.group.members[0].disk.heal();
    depot.round(0, true).unwrap();
    assert_eq!(depot.stored("checkpoints").len(), 10);
}

/// The history has a gap, so nothing else can bring the kernel back.
#[test]
fn a_checkpoint_that_could_not_be_read_is_tried_again() {
    for is_manifest in [true, false] {
        let mut group = Group::new(1);
        group.keep_until(0, 20);
        let (disk, piece) = (group.members[0].disk.clone(), group.files(0, "pieces").remove(0));
        disk.delete(&group.files(0, "history")[1]).unwrap();
        disk.jam(if is_manifest { "checkpoint" } else { &piece });
        group.restart(0, 20);
        assert!(group.remarked(0, "stranded"));
        disk.heal();
        group.until(is_loaded(0));
    }
}

#[test]
fn a_folder_that_cannot_be_listed_does_not_stop_the_node() {
    for folder in ["history", "pieces", "given-up", "checkpoints", "landmark-pieces"] {
        let mut depot = Depot::new(1);
        depot.keep_until(20);
        depot.group.members[0].disk.faults.lock().unwrap().unlistable = Some(folder);
        depot.group.restart(0, 20);
        depot.keep_until(40);
        (0..20).for_each(|_| depot.group.order(0, Order::Tick));
        let _ = depot.round(0, true);
        assert!(depot.group.is_up(0), "the node stops");
        assert!(
            depot.group.remarked(0, "file_damaged") && !depot.group.remarked(0, "history_lost")
        );
        assert_eq!(is_loaded(0)(&depot.group), folder != "history");

        depot.group.members[0].disk.heal();
        depot.group.until(is_loaded(0));
        depot.keep_until(60);
        assert_eq!(depot.group.members[0].history, 60);
    }
}

#[test]
fn an_erasure_that_cannot_list_the_history_keeps_what_the_store_has_lost() {
    erasure_keeps_the_last_copy(|group| {
        group.members[0].disk.faults.lock().unwrap().unlistable = Some("history");
    });
}

#[test]
fn segments_that_can_be_read_again_come_back_together() {
    let mut group = Group::new(1);
    group.keep_until(0, 100);
    group.files(0, "history").iter().for_each(|name| group.members[0].disk.jam(name));
    group.until(|group| group.files(0, "given-up").len() == 25);
    group.members[0].disk.heal();
    assert!(group.until(|group| group.members[0].history == 100) <= 8);
}

/// A start has moved them back from a folder that could not be listed.
#[test]
fn segments_come_back_for_a_former_member_and_for_a_replica_that_has_lost_its_checkpoint() {
    for is_member in [false, true] {
        let mut group = Group::new(1);
        group.keep_until(0, 20);
        let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
        for name in &segments {
            disk.copy(name, &format!("{}-unreadable", name.replace("history", "given-up")))
                .unwrap();
            disk.delete(name).unwrap();
        }
        group.boot(0);
        if is_member {
            group.files(0, "pieces").iter().for_each(|name| disk.delete(name).unwrap());
            group.restart(0, 20);
            group.until(is_loaded(0));
        }
        group.until(|group| group.files(0, "history") == segments);
    }
}

/// The bad inode was the manifest's own, so a start has moved back everything but that.
#[test]
fn a_lone_replica_that_has_lost_its_manifest_replays_the_segments_that_were_set_aside() {
    replays_what_was_set_aside(false, 20);
}

/// What lies beyond the start of its log may have been given up, which only the manifest could tell.
#[test]
fn so_does_one_that_cannot_read_its_manifest_as_far_as_it_must() {
    [20, 12].into_iter().for_each(|needed| replays_what_was_set_aside(true, needed));
}

fn replays_what_was_set_aside(has_manifest: bool, needed: u64) {
    let mut group = Group::new(1);
    group.keep_until(0, 20);
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    for name in &segments {
        disk.copy(name, &format!("{}-unreadable", name.replace("history", "given-up"))).unwrap();
        disk.delete(name).unwrap();
    }
    match has_manifest {
        true => disk.jam("checkpoint"),
        false => disk.delete("checkpoint").unwrap(),
    }
    group.restart(0, needed);
    group.until(is_loaded(0));
    let expected = segments[..segments.len() * needed as usize / 20].to_vec();
    assert_eq!((group.files(0, "history"), group.members[0].history), (expected, needed));
}

#[test]
fn evidence_is_called_saved_only_once_there_was_room_for_it() {
    let mut group = Group::new(1);
    group.members[0].disk.faults.lock().unwrap().fills_after = Some(0);
    group.order(0, Order::Preserve(Evidence { batch: BatchIndex(7), transcripts: Vec::new() }));
    assert_eq!(group.members[0].preserved, None);
    group.members[0].disk.heal();
    group.until(|group| group.members[0].preserved == Some(7));
    assert!(group.members[0].disk.get("evidence").unwrap().is_some());
}
