//! A bit that flips in one replica's memory never becomes history.

use std::time::Duration;

use crank_kernel::{Hash, Key};
use crank_node::archive::Recorded;
use crank_node::{Event, Flip, Intervention, Limits, NodeId, Remark, ReplicaState};

use crate::group::{Group, KERNEL, NODES, call};

fn log_a_call(group: &mut Group, key: &str) {
    group.ask(NODES[0], call(|request| request.key = Key::Text(key.into())));
    let before = group.status(NODES[0]).committed;
    group.wait_until("it is committed", |group| group.status(NODES[0]).committed > before);
}

fn wait_until_level(group: &mut Group) {
    group.wait_until("all serve at one batch", |group| {
        let statuses = NODES.map(|node| group.status(node));
        let last = statuses.iter().map(|it| it.committed).max();
        statuses.iter().all(|it| it.state == ReplicaState::Serving && Some(it.batch) == last)
    });
}

/// Returns how many bytes the batch has.
fn flip_is_mended(node: NodeId, has_run: bool, flip: Flip) -> usize {
    let mut group = Group::start();
    wait_until_level(&mut group);
    if !has_run {
        // The kernel is kept busy with an earlier batch.
        group.slow = Some(node);
        log_a_call(&mut group, "earlier");
    }
    log_a_call(&mut group, "flipped");
    let batch = group.status(NODES[0]).committed;
    if has_run {
        wait_until_level(&mut group);
    }
    group.post(node, Event::Intervene(KERNEL, Intervention::Flip(flip)));
    group.slow = None;

    let has_noticed = |group: &Group| {
        let mut remarks = group.remarks.iter();
        remarks.any(|(by, remark)| *by == node && matches!(remark, Remark::MemoryDamaged(_)))
    };
    let seen = std::cell::RefCell::new(Vec::new());
    group.wait_until("it notices", |group| {
        seen.borrow_mut().extend(group.tail(node).into_iter().flatten());
        has_noticed(group)
    });
    wait_until_level(&mut group);
    let tails = NODES.map(|node| group.tail(node).unwrap());
    assert!(tails.iter().all(|tail| *tail == tails[0]), "{flip:?}");
    assert!(seen.take().iter().all(|recorded| tails[0].contains(recorded)), "{flip:?}");
    assert!(!group.remarks.iter().any(|(_, remark)| matches!(remark, Remark::Halted(_))));
    tails[0][batch.0 as usize - 1].batch.len()
}

#[test]
fn a_flip_in_any_byte_of_a_batch_is_mended_before_or_after_it_has_run() {
    for (node, has_run) in [(0, true), (0, false), (1, true), (1, false)] {
        let (mut byte, mut bytes) = (0, 1);
        while byte < bytes {
            let flip = Flip { back: 0, in_hash: false, bit: byte * 8 + byte % 8 };
            (byte, bytes) = (byte + 1, flip_is_mended(NODES[node], has_run, flip) as u32);
        }
    }
}

#[test]
fn a_flip_that_has_reached_the_disk_is_mended_from_a_peer_after_a_restart() {
    // The second byte begins the members, which the log is searched for before anything runs.
    // No search finds two bits.
    let places = [(0, 1), (0, 30), (1, 1), (1, 30)];
    for ((node, byte), bits) in places.into_iter().flat_map(|place| [(place, 1), (place, 3)]) {
        let mut group = Group::start();
        log_a_call(&mut group, "flipped");
        wait_until_level(&mut group);
        let sound = group.tail(NODES[node]).unwrap();
        let entry = group.disks.get_mut(&NODES[node]).unwrap().entries.last_mut().unwrap();
        let mut bytes = entry.batch.to_vec();
        bytes[byte] ^= bits;
        entry.batch = bytes.into();
        group.boot(NODES[node]);
        wait_until_level(&mut group);
        assert!(group.tail(NODES[node]).unwrap().starts_with(&sound));
    }
}

#[test]
fn a_batch_that_is_damaged_in_every_memory_is_mended_from_the_disks() {
    // No search finds two bits.
    [1, 2].into_iter().for_each(is_mended_from_the_disks);
}

fn is_mended_from_the_disks(bits: u32) {
    let mut group = Group::start();
    log_a_call(&mut group, "flipped");
    wait_until_level(&mut group);
    let sound = group.tail(NODES[0]).unwrap();
    for (node, bit) in NODES.into_iter().zip(200..) {
        for bit in (0..bits).map(|it| bit + 8 * it) {
            let flip = Flip { back: 0, in_hash: false, bit };
            group.post(node, Event::Intervene(KERNEL, Intervention::Flip(flip)));
        }
    }
    group.wait_until("all notice", |group| NODES.map(|it| group.tail(it)) == [None, None, None]);
    group.wait_until("all are mended", |group| NODES.iter().all(|&it| group.tail(it).is_some()));
    wait_until_level(&mut group);
    assert!(NODES.into_iter().all(|node| group.tail(node).unwrap().starts_with(&sound)));
}

#[test]
fn a_flip_in_a_hash_is_computed_again() {
    for (node, back) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        flip_is_mended(NODES[node], true, Flip { back, in_hash: true, bit: 77 });
    }
}

#[test]
fn a_replica_with_the_majoritys_root_and_another_history_keeps_nothing_and_halts() {
    for node in [NODES[0], NODES[1]] {
        let mut group = Group::with_limits(Limits { checkpoint_bytes: 1, ..Limits::default() });
        group.histories.insert(node, Hash([1; 32]));
        log_a_call(&mut group, "key");
        group.wait_until("it halts", |group| group.status(node).state == ReplicaState::Halted);
        assert!(group.status(node).reason.unwrap().contains("its history at batch"));
        group.wait_until("the others keep theirs", |group| group.kept.len() >= 2);
        assert!(group.kept.iter().all(|(keeper, _)| *keeper != node));
    }
}

#[test]
fn a_lone_replica_finds_a_bit_that_flipped_before_it_reached_the_disk() {
    for place in [0, 1, 30, usize::MAX] {
        let mut group = Group::of(&NODES[..1], Limits::default());
        log_a_call(&mut group, "flipped");
        let sound = group.tail(NODES[0]).unwrap();
        let entry = group.disks.get_mut(&NODES[0]).unwrap().entries.last_mut().unwrap();
        let mut bytes = entry.batch.to_vec();
        bytes[place.min(entry.batch.len() - 1)] ^= 16;
        entry.batch = bytes.into();
        group.boot(NODES[0]);
        group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
        assert!(group.tail(NODES[0]).unwrap().starts_with(&sound));
    }
}

/// Flips some bits of the last entry on the first node's disk.
fn flip_on_disk(group: &mut Group, bits: u8) {
    let entry = group.disks.get_mut(&NODES[0]).unwrap().entries.last_mut().unwrap();
    let mut bytes = entry.batch.to_vec();
    bytes[30] ^= bits;
    entry.batch = bytes.into();
}

fn restart_with_flips(group: &mut Group, bits: u8) {
    flip_on_disk(group, bits);
    group.boot(NODES[0]);
}

/// Of two voters, the first restarts with a damaged batch that the second never got. Returns the tail before that batch.
fn flip_an_unsent_batch(bits: u8) -> (Group, Vec<Recorded>) {
    let mut group = Group::of(&NODES[..2], Limits::default());
    log_a_call(&mut group, "confirmed");
    let sound = group.tail(NODES[0]).unwrap();
    let logged = group.disks[&NODES[0]].entries.len();
    group.cut = Some([NODES[0], NODES[1]]);
    group.ask(NODES[0], call(|request| request.key = Key::Text("flipped".into())));
    group.wait_until("it is saved", |group| group.disks[&NODES[0]].entries.len() > logged);
    restart_with_flips(&mut group, bits);
    group.cut = None;
    (group, sound)
}

fn both_serve(group: &Group) -> bool {
    NODES[..2].iter().all(|&node| group.status(node).state == ReplicaState::Serving)
}

#[test]
fn a_flipped_batch_that_no_peer_was_given_does_not_stop_a_group_that_needs_its_holder() {
    let (mut group, sound) = flip_an_unsent_batch(16);
    group.wait_until("both serve", both_serve);
    NODES[..2].iter().for_each(|&node| group.boot(node));
    group.wait_until("both serve again", both_serve);
    assert!(NODES[..2].iter().all(|&node| group.tail(node).unwrap().starts_with(&sound)));
}

/// No search finds two bits.
#[test]
fn two_flipped_bits_in_a_batch_that_no_peer_was_given_do_not_stop_two_voters() {
    let (mut group, sound) = flip_an_unsent_batch(17);
    group.pass(Duration::from_secs(60));
    assert!(both_serve(&group), "the group waits for a batch that was never committed");
    NODES[..2].iter().for_each(|&node| group.boot(node));
    NODES[..2].iter().for_each(|&node| wait_until_it_has(&mut group, node, &sound));
}

/// A peer that has restarted may be on an old disk, so its lack proves nothing.
#[test]
fn two_voters_that_wait_for_a_damaged_batch_go_on_once_its_holder_is_started_empty() {
    let (mut group, sound) = flip_an_unsent_batch(17);
    group.boot(NODES[1]);
    group.pass(Duration::from_secs(60));
    assert!(group.status(NODES[0]).reason.unwrap().contains("is damaged"));
    group.disks.remove(&NODES[0]);
    group.boot(NODES[0]);
    NODES[..2].iter().for_each(|&node| wait_until_it_has(&mut group, node, &sound));
}

#[test]
fn a_confirmed_batch_with_two_flipped_bits_is_not_dropped_while_its_other_holder_is_silent_or_blank()
 {
    for is_wiped in [false, true] {
        let mut group = Group::of(&NODES[..2], Limits::default());
        log_a_call(&mut group, "confirmed");
        let logged = group.disks[&NODES[0]].entries.len();
        if is_wiped {
            group.disks.remove(&NODES[1]);
            group.boot(NODES[1]);
        } else {
            group.cut = Some([NODES[0], NODES[1]]);
        }
        restart_with_flips(&mut group, 17);
        group.pass(Duration::from_secs(60));
        assert!(!has_dropped(&group));
        assert_eq!(group.disks[&NODES[0]].entries.len(), logged);
    }
}

/// The first two nodes confirm a call, and the second comes back with a disk from before it. Returns the first one's tail.
fn confirm_and_roll_back(members: usize) -> (Group, Vec<Recorded>) {
    let mut group = Group::of(&NODES[..members], Limits::default());
    let old = group.disks[&NODES[1]].clone();
    group.cut = Some([NODES[0], NODES[2]]);
    group.perform(NODES[0], call(|request| request.key = Key::Text("confirmed".into())));
    let sound = group.tail(NODES[0]).unwrap();
    group.cut = None;
    group.disks.insert(NODES[1], old);
    group.boot(NODES[1]);
    (group, sound)
}

fn flip_twice(group: &mut Group) {
    for bit in [240, 244] {
        let flip = Flip { back: 0, in_hash: false, bit };
        group.post(NODES[0], Event::Intervene(KERNEL, Intervention::Flip(flip)));
    }
}

fn has_dropped(group: &Group) -> bool {
    group.remarks.iter().any(|(_, remark)| matches!(remark, Remark::LogDamaged))
}

#[track_caller]
fn wait_until_it_has(group: &mut Group, node: NodeId, sound: &[Recorded]) {
    group.wait_until("it serves with as many batches", |group| {
        let status = group.status(node);
        status.state == ReplicaState::Serving && status.batch.0 >= sound.len() as u64
    });
    assert!(group.tail(node).unwrap().starts_with(sound), "a confirmed batch is lost");
}

/// Only one disk is bad. The other has the batch intact, but is slow to say so.
#[test]
fn a_batch_is_not_dropped_before_its_holders_own_disk_has_been_heard() {
    for members in [2, 3] {
        let (mut group, sound) = confirm_and_roll_back(members);
        group.boot(NODES[0]);
        group.reading = Some(NODES[0]);
        flip_twice(&mut group);
        group.pass(Duration::from_secs(50));
        assert!(group.remarks.iter().any(|(_, it)| matches!(it, Remark::MemoryDamaged(_))));
        group.reading = None;
        for node in NODES.into_iter().take(members) {
            wait_until_it_has(&mut group, node, &sound);
        }
    }
}

#[test]
fn a_batch_that_is_known_to_be_committed_is_not_dropped_though_no_intact_copy_is_left() {
    for members in [2, 3] {
        let (mut group, _) = confirm_and_roll_back(members);
        flip_on_disk(&mut group, 17);
        flip_twice(&mut group);
        group.pass(Duration::from_secs(50));
        assert!(group.status(NODES[0]).reason.unwrap().contains("is damaged"));
        assert!(!has_dropped(&group));
        assert!(NODES.into_iter().take(members).all(|it| group.status(it).leader.is_none()));
    }
}

/// Its holder has restarted, so that nobody knows of the commit. The peer looks like one that never got the batch.
#[test]
fn a_group_does_not_go_on_without_a_damaged_batch_that_a_rolled_back_peer_has_forgotten() {
    for members in [2, 3] {
        let (mut group, _) = confirm_and_roll_back(members);
        restart_with_flips(&mut group, 17);
        group.pass(Duration::from_secs(60));
        assert!(!has_dropped(&group));
        assert!(NODES.into_iter().take(members).all(|it| group.status(it).leader.is_none()));
        assert!(group.status(NODES[0]).reason.unwrap().contains("is damaged"));
    }
}
