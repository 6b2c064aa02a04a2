//! The archive, with a real kernel, through crashes, damage, full disks and a bad network.

mod flips;
mod given_up;
mod group;
mod halts;
mod memory;
mod panics;
mod read_errors;
mod script;
mod scrub;
mod shared;
mod store_scrub;
mod tails;
mod unsent_gaps;
mod unsteady_store;
mod verdicts;

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::NodeId;
use crank_node::archive::Order;
use crank_storage::{Inventory, Reader, Store, checkpoint::Manifest};

use group::{Group, KERNEL, SCRIPT};

fn is_loaded(who: usize) -> impl Fn(&Group) -> bool {
    move |group| group.members[who].kernel.is_some()
}

/// Members 0 and 1 have kept a checkpoint; 2 has nothing.
fn two_ahead(batch: u64) -> Group {
    let mut group = Group::new(3);
    (0..2).for_each(|who| group.keep_until(who, batch));
    group
}

fn manifest(group: &Group, who: usize) -> Manifest {
    Manifest::decode(KERNEL, &group.members[who].disk.get("checkpoint").unwrap().unwrap()).unwrap()
}

#[test]
fn every_checkpoint_restores_the_state_and_leaves_no_garbage() {
    let mut group = Group::new(1);
    for batch in (20..=400).step_by(20) {
        group.keep_until(0, batch);
        let records = group.members[0].kernel.as_ref().unwrap().records();
        assert_eq!(group.files(0, "pieces").len(), manifest(&group, 0).pieces().count());
        group.restart(0, batch);
        assert!(group.members[0].kernel.as_ref().unwrap().records() == records);
        assert_eq!((group.members[0].kept, group.members[0].history), (batch, batch));
    }
    assert!(group.remarked(0, "merged_newest") && group.remarked(0, "merged_all"));
    assert!(!group.remarked(0, "unloadable"));

    let reader = Reader::new(KERNEL, script::settings(1), group.members[0].disk.clone());
    assert_eq!(reader.hash(BatchIndex(77)).unwrap(), Some(SCRIPT[76].hash));
    assert_eq!(reader.hash(BatchIndex(401)).unwrap(), None);
    assert_eq!(reader.file("../../identity.json").unwrap(), None);
}

#[test]
fn what_is_sealed_but_not_kept_never_reaches_the_disk() {
    let mut group = Group::new(1);
    group.keep_until(0, 8);
    let before = group.members[0].disk.memory.files().clone();
    group.seal_until(0, 20);
    group.order(0, Order::Tick);
    assert!(*group.members[0].disk.memory.files() == before);

    group.order(0, Order::Keep(BatchIndex(16)));
    group.order(0, Order::Load { at_least: BatchIndex(0) });
    assert_eq!((group.members[0].kept, group.members[0].history), (16, 16));
    group.keep_until(0, 24);
}

/// A crash came between the segments and their manifest, and a forced recovery may have given them up.
#[test]
fn a_replica_that_runs_without_a_checkpoint_offers_no_segment() {
    for is_missing in [true, false] {
        let mut group = two_ahead(8);
        let disk = group.members[0].disk.clone();
        if is_missing {
            disk.delete("checkpoint").unwrap()
        } else {
            disk.flip("checkpoint")
        }
        group.restart(0, 0);

        let reader = Reader::new(KERNEL, script::settings(1), disk);
        let inventory =
            Inventory::decode(&reader.inventory(SCRIPT[..2].to_vec()).unwrap()).unwrap();
        assert_eq!((inventory.spans, inventory.landmarks), (vec![], vec![]));
        assert_eq!(reader.hash(BatchIndex(3)).unwrap(), None);
    }
}

#[test]
fn a_peer_is_given_no_segment_beyond_the_kept_checkpoint() {
    let mut group = two_ahead(8);
    group.members[0].disk.delete("checkpoint").unwrap();
    group.restart(0, 0);
    for name in group.files(1, "history") {
        group.members[1].disk.delete(&name).unwrap();
    }
    group.restart(1, 8);
    for _ in 0..20 {
        (0..3).for_each(|who| group.order(who, Order::Tick));
        group.deliver(usize::MAX);
    }
    assert_eq!((group.members[1].history, group.members[1].lacking), (0, Some(1)));

    group.keep_until(0, 8);
    group.until(|group| group.members[1].history == 8);
}

#[test]
fn a_crash_at_any_step_loses_nothing_that_was_kept() {
    for steps in 0.. {
        let mut group = Group::new(1);
        group.keep_until(0, 4);
        group.members[0].disk.faults.lock().unwrap().dies_after = Some(steps);
        group.keep_until(0, 40);
        if group.is_up(0) {
            assert!(group.remarked(0, "merged_newest") || group.remarked(0, "merged_all"));
            break;
        }
        let (kept, history) = (group.members[0].kept, group.members[0].history);
        group.restart(0, kept);
        assert!(group.members[0].kept >= kept && group.members[0].history >= history);
        group.keep_until(0, 44);
        group.restart(0, 44);
        assert_eq!((group.members[0].kept, group.members[0].history), (44, 44));
        assert!(!group.remarked(0, "unloadable"), "after {steps} steps");
    }
}

#[test]
fn a_disk_that_fills_at_any_step_is_waited_out() {
    let mut merge_was_put_off = false;
    for puts in 0..90 {
        let mut group = Group::new(1);
        group.keep_until(0, 4);
        group.members[0].disk.faults.lock().unwrap().fills_after = Some(puts);
        group.keep_until(0, 48);
        group.order(0, Order::Tick);
        assert!(group.members[0].kept < 48 && group.remarked(0, "archive_disk_full"));
        merge_was_put_off |= group.remarked(0, "merge_put_off");

        group.members[0].disk.faults.lock().unwrap().fills_after = None;
        assert_eq!(group.until(|group| group.members[0].kept == 48), 1);
        group.restart(0, 48);
        assert_eq!((group.members[0].kept, group.members[0].history), (48, 48));
        assert!(!group.remarked(0, "unloadable"));
    }
    assert!(merge_was_put_off);
}

#[test]
fn an_empty_replica_gets_checkpoint_and_history_over_a_bad_network() {
    let mut group = two_ahead(60);
    group.lossy = true;
    group.restart(2, 40);
    group.until(|group| group.members[2].history == 60);
    assert!(group.same_files(0, 2));

    // From here on it cuts the very same pieces as the others.
    (0..3).for_each(|who| group.keep_until(who, 120));
    group.until(|group| group.same_files(0, 2));
}

#[test]
fn every_disk_can_be_replaced_as_soon_as_the_last_lacks_nothing_and_that_takes_no_tick() {
    let mut group = Group::new(3);
    (0..3).for_each(|who| group.keep_until(who, 60));
    let whole = group.members[0].disk.memory.files().clone();
    for who in 0..3 {
        group.wipe(who);
        group.restart(who, 60);
        while !is_loaded(who)(&group) || group.members[who].lacking.is_some() {
            assert!(!group.network.is_empty(), "member {who} waits for a tick");
            group.deliver(1);
        }
    }
    assert!((0..3).all(|who| *group.members[who].disk.memory.files() == whole));
}

#[test]
fn a_gap_is_waited_for_until_every_peer_has_said_that_it_has_it_too() {
    let mut group = two_ahead(40);
    let segment = &group.files(0, "history")[2];
    (0..2).for_each(|who| group.members[who].disk.flip(segment));
    group.stop(2);
    group.until(|group| group.remarked(0, "peer_silent"));
    assert_eq!(group.members[0].lacking, Some(9));

    // It has not come as far as that batch, which may well be in its log.
    group.restart(2, 0);
    for _ in 0..10 {
        group.order(0, Order::Tick);
        group.deliver(usize::MAX);
    }
    assert_eq!(group.members[0].lacking, Some(9));

    group.restart(2, 40);
    group.until(|group| group.members.iter().all(|member| member.lacking.is_none()));
    assert!(group.remarked(0, "history_lost") && group.members[0].history == 8);
}

#[test]
fn a_replica_that_has_left_its_group_gives_no_gap_up() {
    for is_member in [true, false] {
        let mut group = two_ahead(40);
        let segment = &group.files(0, "history")[2];
        for who in 0..2 {
            group.members[who].disk.memory.files().remove(segment);
            group.boot(who);
            group.order(who, Order::Load { at_least: BatchIndex(40) });
        }
        let members = vec![crank_node::NodeId(1)];
        group.order(0, Order::Peers { members, former: Vec::new(), is_member });
        group.deliver(usize::MAX);
        assert_eq!(group.remarked(0, "history_lost"), is_member);
    }
}

#[test]
fn a_gap_is_not_given_up_before_the_peers_are_known() {
    let mut group = two_ahead(40);
    let segment = &group.files(0, "history")[2];
    group.members[0].disk.memory.files().remove(segment);
    group.boot(0);
    group.order(0, Order::Load { at_least: BatchIndex(40) });
    assert!(group.members[0].lacking == Some(9) && !group.remarked(0, "history_lost"));

    group.introduce(0);
    group.deliver(usize::MAX);
    assert!(group.members[0].lacking.is_none() && group.same_files(0, 1));
}

#[test]
fn a_transfer_survives_a_restart_after_every_piece_and_writes_none_twice() {
    let mut group = two_ahead(60);
    let pieces = manifest(&group, 0).pieces().count();
    // It dies at the second write of every life, with that piece fetched in vain.
    for _ in 0..=pieces {
        group.restart(2, 60);
        group.members[2].disk.faults.lock().unwrap().dies_after = Some(1);
        group.deliver(usize::MAX);
    }
    // Its last life loaded the kernel, and ended at the first segment of its history.
    assert!(group.members[2].kept == 60 && group.remarked(2, "pieces_reused"));
    assert_eq!(group.members[2].disk.faults.lock().unwrap().puts, pieces + 1);
    group.restart(2, 60);
    assert!(is_loaded(2)(&group));
}

/// A transfer resumes by the piece, so lives that are too short for the largest never finish it.
#[test]
fn a_transfer_cut_short_inside_a_piece_keeps_its_whole_pieces() {
    for messages in (0..).map(|power| 3_usize.pow(power)) {
        let mut group = two_ahead(60);
        let pieces = manifest(&group, 0).pieces().count();
        group.restart(2, 60);
        group.deliver(messages);
        if is_loaded(2)(&group) {
            assert!(messages > 2 * pieces, "no piece took more than one exchange");
            break;
        }
        // What was on its way to the last life reaches the next.
        group.restart(2, 60);
        group.until(|group| group.same_files(0, 2));
        let files = group.members[2].disk.memory.files().len();
        assert_eq!(group.members[2].disk.faults.lock().unwrap().puts, files, "cut at {messages}");
        assert!(is_loaded(2)(&group));
    }
}

#[test]
fn a_transfer_survives_its_donor_dying() {
    let mut group = two_ahead(60);
    group.restart(2, 60);
    group.deliver(20);
    group.stop(0);
    assert!(group.until(is_loaded(2)) <= 5);
    assert!(group.remarked(2, "peer_silent") && !group.remarked(2, "fetch_abandoned"));
}

#[test]
fn a_transfer_survives_its_donor_moving_on() {
    for donor_restarts in [false, true] {
        let mut group = two_ahead(60);
        group.stop(1);
        group.restart(2, 60);
        group.deliver(20);
        group.keep_until(0, 400);
        if donor_restarts {
            group.restart(0, 400);
        }
        group.until(is_loaded(2));
        // The lease is in the donor's memory. Without it, the transfer begins again.
        assert_eq!(group.members[2].kept, if donor_restarts { 400 } else { 60 });
        group.until(|group| group.files(0, "pieces").len() == manifest(group, 0).pieces().count());
    }
}

#[test]
fn the_scrub_finds_and_mends_any_file() {
    let mut group = two_ahead(40);
    let names: Vec<_> = group.members[0].disk.memory.files().keys().cloned().collect();
    for (place, name) in names.iter().enumerate() {
        let disk = &group.members[0].disk;
        if place % 3 == 1 {
            disk.delete(name).unwrap()
        } else {
            disk.flip(name)
        }
        group.until(|group| group.same_files(0, 1));
    }
    assert_eq!(group.members[0].history, 40);
    assert!(group.remarked(0, "piece_mended") && !group.remarked(0, "archive_broken"));
}

#[test]
fn two_damaged_replicas_mend_each_other_and_pass_no_damage_on() {
    let mut group = two_ahead(40);
    group.stop(2);
    // A load need not read the files of keys, and their names may come first.
    let keys: Vec<_> = manifest(&group, 0).files().iter().map(|id| id.name()).collect();
    for who in 0..2 {
        for folder in ["pieces", "history"] {
            let mut names = group.files(who, folder);
            names.retain(|name| !keys.contains(name));
            group.members[who].disk.flip(&names[who]);
        }
    }
    (0..2).for_each(|who| group.restart(who, 40));
    assert!(!is_loaded(0)(&group) && !is_loaded(1)(&group));
    group.until(|group| is_loaded(0)(group) && is_loaded(1)(group) && group.same_files(0, 1));
    assert!(!group.remarked(0, "garbled") && !group.remarked(0, "replayed"));
}

#[test]
fn a_gap_that_no_one_can_fill_holds_up_no_other() {
    let mut group = two_ahead(40);
    let segments = group.files(0, "history");
    (0..2).for_each(|who| group.members[who].disk.flip(&segments[2]));
    group.restart(2, 40);
    group.until(|group| group.files(2, "history").len() == segments.len() - 1);
    assert!(group.members.iter().all(|member| member.history == 8));
}

#[test]
fn a_piece_that_no_peer_has_takes_a_whole_checkpoint_but_only_if_all_say_so() {
    let mut group = two_ahead(40);
    group.keep_until(1, 400);
    group.stop(2);
    let theirs = group.files(1, "pieces");
    // A file of keys would expire before the peers have all answered.
    let keys: Vec<_> = manifest(&group, 0).files().iter().map(|id| id.name()).collect();
    let is_only_mine = |name: &String| !theirs.contains(name) && !keys.contains(name);
    let mine = group.files(0, "pieces").into_iter().find(is_only_mine).unwrap();
    group.members[0].disk.flip(&mine);
    group.until(|group| group.remarked(0, "peer_silent"));
    group.keep_until(0, 200);
    assert_eq!(group.members[0].kept, 200);

    group.restart(2, 0);
    group.until(|group| group.remarked(0, "archive_broken"));
    group.order(0, Order::Load { at_least: BatchIndex(200) });
    group.until(|group| group.same_files(0, 1));
}

#[test]
fn a_checkpoint_that_does_not_match_its_root_is_not_installed() {
    let mut group = two_ahead(40);
    let mut forged = manifest(&group, 0);
    forged.checkpoint.root.0[0] ^= 1;
    group.members[0].disk.put("checkpoint", forged.encode()).unwrap();
    group.restart(0, 44);
    group.restart(2, 40);
    group.until(is_loaded(2));
    assert!(group.remarked(2, "fetch_abandoned"));
    assert_eq!(manifest(&group, 2), manifest(&group, 1));
}

#[test]
fn a_lone_replica_rebuilds_its_checkpoint_from_its_history() {
    let mut group = Group::new(1);
    for (batch, lose_manifest) in [(40, true), (80, false)] {
        group.keep_until(0, batch);
        let records = group.members[0].kernel.as_ref().unwrap().records();
        let name = if lose_manifest { "checkpoint" } else { &group.files(0, "pieces")[0] };
        group.members[0].disk.flip(name);
        for remarks in [true, false] {
            group.members[0].remarks.clear();
            group.restart(0, batch);
            assert_eq!(group.remarked(0, "replayed"), remarks);
            assert!(group.members[0].kernel.as_ref().unwrap().records() == records);
        }
    }
    group.members[0].disk.flip("checkpoint");
    group.members[0].disk.flip(&group.files(0, "history")[3]);
    group.restart(0, 80);
    group.until(|group| group.remarked(0, "stranded"));
    assert!(!is_loaded(0)(&group));
}

#[test]
fn nothing_that_a_peer_sends_does_harm() {
    let mut group = two_ahead(20);
    let mut random = fastrand::Rng::with_seed(7);
    group.restart(2, 20);
    for _ in 0..20_000 {
        let Some((from, to, bytes)) = group.network.front().cloned() else {
            if is_loaded(2)(&group) && random.bool() {
                group.members[2].disk.memory.files().retain(|_, _| random.bool());
                group.restart(2, 20);
            }
            (0..3).for_each(|who| group.order(who, Order::Tick));
            continue;
        };
        // Changed, and then given a good checksum, so that it gets past the envelope.
        let mut forged = bytes[..bytes.len() - 16].to_vec();
        for _ in 0..random.u8(1..4) {
            let at = random.usize(6..forged.len().min(60));
            forged[at] = if random.bool() { 0xff } else { random.u8(..) };
        }
        forged.extend(xxhash_rust::xxh3::xxh3_128(&forged).to_le_bytes());
        if random.u8(..10) == 0 {
            group.order(to, Order::Peer(NodeId(from as u64), Bytes::from(forged)));
        }
        group.deliver(1);
    }
    assert!(group.remarked(2, "garbled") && (0..3).all(|who| group.is_up(who)));
    group.until(|group| is_loaded(2)(group) && group.members[2].history == 20);
    group.keep_until(2, 24);
}

#[test]
fn a_transfer_keeps_to_its_ration() {
    let ticks_to_fetch = |supply_bytes_per_tick| {
        let mut group = two_ahead(200);
        for who in 0..2 {
            group.members[who].config.tuning.supply_bytes_per_tick = supply_bytes_per_tick;
            group.restart(who, 200);
        }
        group.restart(2, 200);
        let ticks = group.until(|group| group.members[2].history == 200);
        assert!(!group.remarked(2, "peer_silent"), "a donor that holds back is not taken for dead");
        (ticks, group.files(2, "history").len())
    };
    let ((unhindered, _), (rationed, segments)) = (ticks_to_fetch(usize::MAX), ticks_to_fetch(1));
    assert!(unhindered < segments && segments <= rationed, "{unhindered} and {rationed} ticks");
}

#[test]
fn an_erased_archive_is_empty_and_can_be_filled_again() {
    let mut group = two_ahead(40);
    group.order(1, Order::Erase);
    assert!(group.members[1].disk.memory.files().is_empty());

    group.order(1, Order::Load { at_least: BatchIndex(40) });
    group.until(|group| is_loaded(1)(group) && group.same_files(0, 1));
}

#[test]
fn a_segment_that_could_not_be_read_back_is_neither_written_nor_counted() {
    let mut group = Group::new(1);
    group.keep_until(0, 8);
    group.members[0].config.tuning.segment_bytes = 100;
    group.restart(0, 8);
    group.keep_until(0, 12);
    assert_eq!(group.files(0, "history").len(), 2);
    assert_eq!((group.members[0].kept, group.members[0].history), (8, 8));
    assert!(group.remarked(0, "archive_broken"));
}
