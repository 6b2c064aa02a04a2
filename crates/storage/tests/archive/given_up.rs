//! Segments of a past that a forced recovery gave up never count as history.

use crank_kernel::{Batch, Era};
use crank_node::archive::{Order, Recorded};
use crank_storage::checkpoint::{MANIFEST, Manifest};
use crank_storage::segment::Segment;
use crank_storage::{Reader, Store, Summary};

use crate::group::{Group, KERNEL, SCRIPT};
use crate::{is_loaded, script, two_ahead};

/// Puts segments on a disk that go on from batch 8 with other batches, and end at the given ones.
fn plant(group: &Group, who: usize, ends: &[usize]) -> Vec<Segment> {
    let mut summary = Summary::default();
    SCRIPT[..8].iter().for_each(|batch| summary.advance(batch));
    let other = |real: &Recorded| Recorded {
        index: real.index,
        batch: Batch::default().encode(),
        hash: Default::default(),
    };
    let segment = |&end: &usize| {
        let batches: Vec<_> = SCRIPT[summary.batch.0 as usize..end].iter().map(other).collect();
        let segment = Segment::new(KERNEL, &mut summary, &batches).unwrap();
        group.members[who].disk.put(&segment.span().name(), segment.encode()).unwrap();
        segment
    };
    ends.iter().map(segment).collect()
}

/// Returns how many of the first 24 hashes a member gives. Each must be right.
fn count_hashes(group: &Group, who: usize) -> usize {
    let reader = Reader::new(KERNEL, script::settings(1), group.members[who].disk.clone());
    let is_given = |real: &&Recorded| {
        let hash = reader.hash(real.index).unwrap();
        hash.inspect(|&hash| assert_eq!(hash, real.hash, "batch {}", real.index)).is_some()
    };
    SCRIPT[..24].iter().filter(is_given).count()
}

/// Member 2 fetches checkpoint 24 and its history, and restarts after so many messages.
fn catch_up(group: &mut Group, messages: usize) {
    group.restart(2, 24);
    group.deliver(messages);
    count_hashes(group, 2);
    group.restart(2, 24);
    group.until(|group| {
        count_hashes(group, 2);
        is_loaded(2)(group) && group.members[2].history == 24
    });
    assert_eq!(count_hashes(group, 2), 24);
    assert_eq!(group.files(2, "history"), group.files(1, "history"));
}

#[test]
fn a_replica_that_fetches_a_later_checkpoint_replaces_its_given_up_segments() {
    for ends in [&[12][..], &[10], &[14], &[11, 12, 19], &[12, 16, 20, 24], &[12, 26]] {
        for messages in [0, 40, 60, usize::MAX] {
            let mut group = two_ahead(24);
            group.keep_until(2, 8);
            let planted = plant(&group, 2, ends);
            catch_up(&mut group, messages);

            let files = group.members[2].disk.memory.files();
            let is_on_disk = |it: &Segment| files.values().any(|file| *file == it.encode());
            assert!(planted.iter().all(is_on_disk), "one of {ends:?} was deleted");
        }
    }
}

#[test]
fn a_damaged_segment_joins_no_given_up_one_to_the_history() {
    let mut group = two_ahead(24);
    group.keep_until(2, 8);
    let last = plant(&group, 2, &[12, 16, 20, 24])[3].span().name();
    group.members[2].disk.flip(&last);
    (0..2).for_each(|who| group.members[who].disk.delete(&last).unwrap());
    group.restart(2, 24);
    group.until(is_loaded(2));
    assert_eq!(count_hashes(&group, 2), 0);
}

/// The segments beyond the start of its log may be of another past.
#[test]
fn a_lone_replica_without_a_manifest_replays_no_further_than_its_log_needs() {
    let mut group = Group::new(1);
    group.keep_until(0, 16);
    group.members[0].disk.flip(MANIFEST);
    group.restart(0, 8);
    group.until(is_loaded(0));
    assert_eq!(group.members[0].kept, 8);
}

#[test]
fn a_wiped_replica_keeps_no_segment_that_a_left_out_peer_gave_it() {
    let mut group = two_ahead(24);
    plant(&group, 0, &[12, 16, 20, 24]);
    catch_up(&mut group, usize::MAX);
}

#[test]
fn a_damaged_segment_is_not_mended_with_one_of_another_past() {
    let mut group = two_ahead(24);
    group.keep_until(2, 24);
    let name = plant(&group, 0, &[12, 16, 20, 24])[1].span().name();
    group.members[2].disk.flip(&name);
    group.until(|group| group.remarked(2, "gap_filled"));
    assert!(group.same_files(1, 2));
}

#[test]
fn segments_before_a_gap_are_kept_but_give_no_hashes() {
    let mut group = two_ahead(24);
    group.keep_until(2, 8);
    plant(&group, 2, &[12]);
    let lost = &group.files(0, "history")[3];
    (0..2).for_each(|who| group.members[who].disk.delete(lost).unwrap());
    group.restart(2, 24);
    group.until(|group| is_loaded(2)(group) && group.members[2].lacking.is_none());
    assert_eq!((count_hashes(&group, 2), group.files(2, "history").len()), (8, 5));
}

/// A crash came before their manifest, so nothing shows that the group kept them.
#[test]
fn segments_beyond_a_readable_checkpoint_are_not_replayed() {
    let mut group = Group::new(1);
    group.keep_until(0, 8);
    let manifest = group.members[0].disk.get("checkpoint").unwrap().unwrap();
    group.keep_until(0, 12);
    group.members[0].disk.put("checkpoint", manifest).unwrap();
    group.restart(0, 10);
    assert!(group.remarked(0, "stranded") && !is_loaded(0)(&group));
}

#[test]
fn a_replica_that_goes_on_from_its_own_checkpoint_keeps_its_given_up_segments() {
    for ends in [&[12][..], &[10], &[14], &[11, 12, 19], &[12, 16, 20, 24], &[12, 26]] {
        let mut group = Group::new(1);
        group.keep_until(0, 8);
        let planted = plant(&group, 0, ends);
        group.restart(0, 8);
        group.keep_until(0, 24);
        assert_eq!((count_hashes(&group, 0), group.files(0, "history").len()), (24, 6));

        // They outlast the replica too, since no peer is given them.
        group.order(0, crank_node::archive::Order::Erase);
        let files = group.members[0].disk.memory.files();
        let is_on_disk = |it: &Segment| files.values().any(|file| *file == it.encode());
        assert!(planted.iter().all(is_on_disk), "one of {ends:?} was deleted");
    }
}

#[test]
fn an_erasure_keeps_given_up_segments_that_the_new_history_has_not_reached() {
    let mut group = Group::new(1);
    group.keep_until(0, 8);
    let planted = plant(&group, 0, &[12, 16, 20]);
    group.restart(0, 8);
    group.keep_until(0, 12);
    group.order(0, Order::Erase);
    assert_eq!((group.files(0, "given-up").len(), group.files(0, "history").len()), (3, 0));
    let files = group.members[0].disk.memory.files();
    assert!(planted.iter().all(|it| files.values().any(|file| *file == it.encode())));
}

#[test]
fn an_erasure_that_found_no_room_ends_once_there_is_some() {
    erase_on_a_full_disk(|group| group.order(0, Order::Tick));
}

#[test]
fn an_erasure_that_found_no_room_sets_no_more_aside_after_a_restart() {
    erase_on_a_full_disk(|group| {
        group.boot(0);
        group.order(0, Order::Erase);
    });
}

fn erase_on_a_full_disk(once_there_is_room: fn(&mut Group)) {
    let mut group = Group::new(1);
    group.keep_until(0, 8);
    plant(&group, 0, &[12]);
    group.boot(0);
    let disk = group.members[0].disk.clone();
    disk.faults.lock().unwrap().fills_after = Some(0);
    group.order(0, Order::Erase);
    disk.faults.lock().unwrap().fills_after = None;
    once_there_is_room(&mut group);
    assert!(group.files(0, "history").is_empty(), "the history is still there");
    assert_eq!(group.files(0, "given-up").len(), 1);
}

#[test]
fn an_erasure_keeps_the_segments_before_a_gap_once_the_kernel_was_reopened() {
    let mut group = Group::new(1);
    group.keep_until(0, 20);
    let disk = group.members[0].disk.clone();
    let mut manifest = Manifest::decode(KERNEL, &disk.get(MANIFEST).unwrap().unwrap()).unwrap();
    manifest.summary.era = Era(1);
    disk.put(MANIFEST, manifest.encode()).unwrap();
    disk.delete(&group.files(0, "history")[2]).unwrap();
    group.boot(0);
    group.order(0, Order::Erase);
    assert_eq!(group.files(0, "given-up").len(), 2);
}

/// A former member is still asked for history. It has erased its own, and will archive no more.
#[test]
fn a_gap_is_not_waited_for_from_a_former_member() {
    let mut group = two_ahead(24);
    let lost = &group.files(0, "history")[3];
    (0..2).for_each(|who| group.members[who].disk.delete(lost).unwrap());
    group.order(2, crank_node::archive::Order::Erase);
    group.restart(0, 24);
    group.until(|group| is_loaded(0)(group) && group.members[0].lacking.is_none());
}

/// A lone replica moves to another node, which was told that this one lacks the segment.
#[test]
fn an_erasure_keeps_a_segment_that_was_withheld_for_a_read_error() {
    for has_passed in [true, false] {
        let mut group = Group::new(1);
        group.keep_until(0, 20);
        let (name, disk) = (group.files(0, "history").remove(1), group.members[0].disk.clone());
        let file = disk.get(&name).unwrap().unwrap();
        disk.put(&name, crank_storage::UNREADABLE).unwrap();
        group.until(|group| group.remarked(0, "file_damaged"));
        if has_passed {
            disk.put(&name, file).unwrap();
        }
        group.order(0, Order::Erase);
        let kept = group.files(0, "given-up");
        assert!(kept.len() == 1 && kept[0].contains(&name["history".len()..]), "{kept:?}");
    }
}
