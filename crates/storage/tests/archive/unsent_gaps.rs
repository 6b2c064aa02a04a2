//! A segment that every replica has lost before any had sent it.

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash};
use crank_node::archive::Order;
use crank_storage::checkpoint::Manifest;
use crank_storage::segment::Segment;
use crank_storage::{Store, Summary, UploaderError};

use crate::group::{KERNEL, SCRIPT};
use crate::script::{SANDBOX, settings};
use crate::shared::{Depot, store_another_past};

/// Loses batches 5 to 8 of 20, and returns their file.
fn lose_a_segment(size: usize) -> (Depot, String, Bytes) {
    let mut depot = Depot::new(size);
    depot.keep_until(20);
    let name = depot.group.files(0, "history").remove(1);
    let file = depot.group.members[0].disk.get(&name).unwrap().unwrap();
    depot.group.members.iter().for_each(|it| it.disk.delete(&name).unwrap());
    depot
        .group
        .until(|group| group.members.iter().all(|it| it.history == 4 && it.lacking.is_none()));
    (depot, name, file)
}

/// Returns what the last of the leader's rounds came to.
fn many_rounds(depot: &mut Depot) -> Result<(), UploaderError> {
    for who in (0..100).flat_map(|_| 0..depot.uploaders.len()).collect::<Vec<_>>() {
        let _ = depot.round(who, who == 0);
    }
    depot.round(0, true)
}

#[test]
fn history_after_a_segment_that_was_lost_before_it_was_sent_is_stored() {
    let (mut depot, ..) = lose_a_segment(1);
    for (batch, restarts) in [(20, false), (60, false), (100, true)] {
        depot.keep_until(batch);
        if restarts {
            depot.group.restart(0, batch);
            depot.uploaders[0] = depot.uploader(0);
        }
        assert!(matches!(many_rounds(&mut depot), Err(UploaderError::Gap(BatchIndex(5)))));
        assert_eq!(
            depot.stored("history").len() as u64,
            batch / 4 - 1,
            "later history is not sent"
        );
        assert_eq!((depot.group.files(0, "history").len(), depot.group.members[0].history), (2, 4));
        for recorded in &SCRIPT[..batch as usize] {
            let hash = (!(5..=8).contains(&recorded.index.0)).then_some(recorded.hash);
            assert_eq!(depot.reader(0).hash(recorded.index).unwrap(), hash);
        }
    }
}

#[test]
fn a_rebuilt_replica_fetches_nothing_that_was_pruned_beyond_a_gap_and_the_gap_can_still_be_filled()
{
    let (mut depot, name, file) = lose_a_segment(3);
    depot.keep_until(60);
    assert!(many_rounds(&mut depot).is_err());
    assert_eq!(depot.disk.faults.lock().unwrap().puts, depot.disk.memory.files().len());
    depot.group.wipe(2);
    depot.group.restart(2, 60);
    depot.uploaders[2] = depot.uploader(2);
    depot.group.until(|group| group.members[2].kept == 60 && group.members[2].lacking.is_none());
    assert_eq!((depot.group.files(2, "history").len(), depot.group.members[2].history), (2, 4));

    depot.group.members[1].disk.put(&name, file).unwrap();
    depot.group.restart(1, 60);
    depot.group.until(|group| group.members.iter().all(|it| it.history == 60));
    many_rounds(&mut depot).unwrap();
    assert_eq!(depot.stored("history").len(), 15);
    for who in 0..3 {
        assert_eq!(depot.uploaders[who].stored(), BatchIndex(60));
        assert_eq!(depot.group.files(who, "history").len(), 2);
    }
}

#[test]
fn a_segment_of_another_past_does_not_fill_a_gap_whose_successors_were_pruned() {
    let (mut depot, name, _) = lose_a_segment(2);
    depot.keep_until(60);
    assert!(many_rounds(&mut depot).is_err());
    let mut summary = Summary::default();
    SCRIPT[..4].iter().for_each(|batch| summary.advance(batch));
    let mut batches = SCRIPT[4..8].to_vec();
    batches[3].hash = Hash::default();
    let wrong = Segment::new(KERNEL, &mut summary, &batches).unwrap().encode();

    // Member 1 comes back with a disk from that past.
    depot.group.wipe(1);
    depot.group.members[1].disk.put(&name, wrong).unwrap();
    depot.group.restart(1, 60);
    while depot.group.members[1].kernel.is_none() {
        depot.group.deliver(1);
    }
    depot.group.order(0, Order::Tick);
    depot.group.until(|group| !group.files(1, "given-up").is_empty());
    assert!(depot.group.members.iter().all(|it| it.history == 4));
    assert!(many_rounds(&mut depot).is_err() && !depot.stored("history").contains(&name));
}

#[test]
fn nothing_beyond_a_gap_is_stored_after_or_beside_a_past_that_was_given_up() {
    for end in [24, 26] {
        let (mut depot, ..) = lose_a_segment(1);
        let rival = store_another_past(&depot, &[end]);
        depot.keep_until(60);
        let name = depot.group.files(0, "history").remove(4);
        depot.group.members[0].disk.delete(&name).unwrap();
        assert!(matches!(many_rounds(&mut depot), Err(UploaderError::Occupied(_))));
        assert_eq!(depot.stored("history").last(), rival.last());
    }
}

#[test]
fn a_segment_beyond_a_gap_that_the_store_loses_is_sent_again_before_it_is_pruned() {
    let (mut depot, ..) = lose_a_segment(1);
    assert!(many_rounds(&mut depot).is_err());
    let name = depot.group.files(0, "history").remove(0);
    depot.shared.kernel(KERNEL).delete(&name).unwrap();
    depot.keep_until(60);
    assert!(many_rounds(&mut depot).is_err());
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (14, 2));
}

/// Throws away all landmarks, as if none had been made.
fn drop_landmarks(depot: &Depot) {
    for name in depot.group.files(0, "checkpoints") {
        depot.group.members[0].disk.delete(&name).unwrap();
    }
}

fn lose_the_store(depot: &Depot) {
    for name in ["history", "checkpoints", "pieces"].iter().flat_map(|it| depot.stored(it)) {
        depot.shared.kernel(KERNEL).delete(&name).unwrap();
    }
}

/// The batches of the store's checkpoints, each of which must load.
fn stored_checkpoints(depot: &Depot) -> Vec<u64> {
    let store = depot.shared.kernel(KERNEL);
    let load = |name: &String| {
        let manifest = Manifest::decode(KERNEL, &store.get(name).unwrap().unwrap()).unwrap();
        manifest.restore(&settings(1), &SANDBOX, &|id| store.get(&id.name())).unwrap();
        manifest.checkpoint.batch.0
    };
    depot.stored("checkpoints").iter().map(load).collect()
}

#[test]
fn the_store_gets_one_checkpoint_after_a_segment_that_was_never_sent() {
    let (mut depot, ..) = lose_a_segment(1);
    for batch in [20, 60] {
        depot.keep_until(batch);
        drop_landmarks(&depot);
        assert!(many_rounds(&mut depot).is_err());
        assert_eq!(stored_checkpoints(&depot), [20]);
    }
}

#[test]
fn a_replaced_store_gets_one_checkpoint() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    many_rounds(&mut depot).unwrap();
    lose_the_store(&depot);
    depot.uploaders[0] = depot.uploader(0);
    for batch in [40, 60] {
        depot.keep_until(batch);
        drop_landmarks(&depot);
        assert!(matches!(many_rounds(&mut depot), Err(UploaderError::Lost(BatchIndex(1)))));
        assert_eq!(stored_checkpoints(&depot), [40]);
    }
}

#[test]
fn a_store_that_is_replaced_before_the_restart_gets_the_old_pieces_of_its_checkpoint() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    many_rounds(&mut depot).unwrap();
    lose_the_store(&depot);
    depot.keep_until(44);
    let _ = depot.round(0, true);
    drop_landmarks(&depot);
    depot.uploaders[0] = depot.uploader(0);
    assert!(many_rounds(&mut depot).is_err());
    assert_eq!(stored_checkpoints(&depot), [44]);
}
