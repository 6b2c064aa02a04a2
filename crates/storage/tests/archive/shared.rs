//! Signatures, landmarks and the shared store.

use std::sync::Arc;

use crank_kernel::{BatchIndex, Hash};
use crank_node::archive::Order;
use crank_storage::checkpoint::{Manifest, landmark};
use crank_storage::segment::Segment;
use crank_storage::{Inventory, Reader, SharedStore, Store, Summary, Uploader, UploaderError};

use crate::group::{Disk, Group, KERNEL, SCRIPT};
use crate::script::{SANDBOX, SPAN, settings};

/// A group whose uploaders carry to one store.
pub struct Depot {
    pub group: Group,
    pub disk: Arc<Disk>,
    pub shared: SharedStore,
    pub uploaders: Vec<Uploader>,
}

impl Depot {
    pub fn new(size: usize) -> Self {
        Self::through(size, |disk| disk)
    }

    /// Its members reach the store through something else.
    pub fn through(size: usize, wrap: impl FnOnce(Arc<Disk>) -> Arc<dyn Store>) -> Self {
        let disk = Arc::<Disk>::default();
        let shared = SharedStore::new(wrap(disk.clone()), "ours".into(), settings(1));
        shared.expect(&shared.claim().unwrap());
        let group = Group::sharing(size, shared.kernel(KERNEL));
        let mut depot = Self { group, disk, shared, uploaders: Vec::new() };
        depot.uploaders = (0..size).map(|who| depot.uploader(who)).collect();
        depot
    }

    pub fn reader(&self, who: usize) -> Reader {
        let disk = self.group.members[who].disk.clone();
        Reader::new(KERNEL, settings(1), disk).sharing(self.shared.kernel(KERNEL))
    }

    pub fn uploader(&self, who: usize) -> Uploader {
        Uploader::new(&self.reader(who), self.shared.clone(), 2 * SPAN)
    }

    pub fn round(&mut self, who: usize, leads: bool) -> Result<(), UploaderError> {
        let result = self.uploaders[who].round(leads, Vec::new);
        self.group.order(who, self.uploaders[who].order());
        result
    }

    /// Member 0 leads, and is the last to look.
    pub fn rounds(&mut self, count: usize) {
        for who in (0..count).flat_map(|_| [2, 1, 0]) {
            self.round(who, who == 0).unwrap();
        }
    }

    pub fn keep_until(&mut self, batch: u64) {
        (0..self.uploaders.len()).for_each(|who| self.group.keep_until(who, batch));
    }

    pub fn stored(&self, folder: &str) -> Vec<String> {
        self.shared.kernel(KERNEL).list(folder).unwrap()
    }

    fn set_down(&self, is_down: bool) {
        self.disk.faults.lock().unwrap().dies_after = is_down.then_some(0);
    }
}

#[test]
fn each_file_is_sent_once_and_only_then_pruned() {
    let mut depot = Depot::new(3);
    depot.keep_until(40);
    assert_eq!(depot.group.files(1, "history").len(), 10);
    depot.rounds(2);
    depot.keep_until(200);
    depot.rounds(4);
    assert_eq!(depot.stored("history").len(), 50);
    assert_eq!(depot.disk.faults.lock().unwrap().puts, depot.disk.memory.files().len());
    for who in 0..3 {
        let (member, reader) = (&depot.group.members[who], depot.reader(who));
        assert_eq!((member.history, member.lacking), (200, None));
        assert_eq!(
            (depot.group.files(who, "history").len(), depot.group.files(who, "checkpoints").len()),
            (2, 2)
        );
        assert_eq!(reader.hash(BatchIndex(7)).unwrap(), Some(SCRIPT[6].hash));
        assert!(depot.group.files(who, "landmark-pieces").len() * 2 < depot.stored("pieces").len());
    }

    // Every checkpoint on the way can be restored from there.
    let store = depot.shared.kernel(KERNEL);
    for batch in (4..=200).step_by(28).map(BatchIndex) {
        let manifest =
            Manifest::decode(KERNEL, &store.get(&landmark::name(batch)).unwrap().unwrap());
        let (kernel, _) =
            manifest.unwrap().restore(&settings(1), &SANDBOX, &|id| store.get(&id.name())).unwrap();
        assert_eq!(kernel.hash(), SCRIPT[batch.0 as usize - 1].hash);
    }
}

#[test]
fn a_store_that_fails_at_any_step_delays_and_loses_nothing() {
    let mut depot = Depot::new(1);
    for (steps, batch) in (0..20).zip((20..).step_by(8)) {
        depot.keep_until(batch);
        depot.disk.faults.lock().unwrap().dies_after = Some(steps);
        let _ = depot.round(0, true);
        let mut held = depot.stored("history");
        held.extend(depot.group.files(0, "history"));
        held.sort();
        held.dedup();
        assert_eq!(held.len() as u64, batch / 4, "after {steps} steps");
        if steps % 3 == 0 {
            depot.group.restart(0, batch);
            depot.uploaders[0] = depot.uploader(0);
        }
    }
    depot.set_down(false);
    (0..3).for_each(|_| depot.round(0, true).unwrap());
    assert_eq!(depot.stored("history").len() as u64, depot.group.members[0].kept / 4);
}

#[test]
fn a_follower_steps_in_only_when_the_leader_has_long_sent_nothing() {
    let mut depot = Depot::new(3);
    depot.keep_until(40);
    (0..10).for_each(|_| depot.round(1, false).unwrap());
    assert!(depot.stored("history").is_empty());
    (0..10).for_each(|_| depot.round(1, false).unwrap());
    assert_eq!(depot.stored("history").len(), 10);
}

#[test]
fn a_rebuilt_replica_copies_only_what_the_store_lacks_even_while_that_is_down() {
    let mut depot = Depot::new(3);
    depot.keep_until(40);
    depot.rounds(2);
    depot.set_down(true);
    depot.keep_until(60);
    depot.group.wipe(2);
    depot.group.restart(2, 60);
    assert_eq!(
        depot
            .group
            .until(|group| group.members[2].kept == 60 && group.members[2].lacking.is_none()),
        0
    );
    assert_eq!((depot.group.files(2, "history").len(), depot.group.members[2].history), (5, 60));

    // And it can carry on for the others.
    depot.set_down(false);
    depot.uploaders[2] = depot.uploader(2);
    depot.round(2, true).unwrap();
    assert_eq!(depot.stored("history").len(), 15);
}

#[test]
fn nothing_is_pruned_for_a_copy_that_is_damaged_or_a_store_that_is_another_s() {
    let mut depot = Depot::new(3);
    depot.keep_until(20);
    depot.round(0, true).unwrap();
    depot.disk.flip(&format!("kernels/0/{}", depot.stored("history")[4]));
    assert!(matches!(depot.round(1, false), Err(UploaderError::Occupied(_))));
    assert_eq!(depot.group.files(1, "history").len(), 5);

    let theirs = SharedStore::new(depot.disk.clone(), "theirs".into(), settings(1));
    assert!(theirs.claim().is_err());
    let error = Uploader::new(&depot.reader(2), theirs, 0).round(true, Vec::new).unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
}

/// Puts segments that end at these batches into the store. They follow batch 20 with other hashes than the script's.
pub fn store_another_past(depot: &Depot, ends: &[usize]) -> Vec<String> {
    let mut summary = Summary::default();
    SCRIPT[..20].iter().for_each(|batch| summary.advance(batch));
    let put = |&end: &usize| {
        let mut batches = SCRIPT[summary.batch.0 as usize..end].to_vec();
        batches.iter_mut().for_each(|batch| batch.hash = Hash::default());
        let segment = Segment::new(KERNEL, &mut summary, &batches).unwrap();
        depot.shared.kernel(KERNEL).put(&segment.span().name(), segment.encode()).unwrap();
        segment.span().name()
    };
    ends.iter().map(put).collect()
}

#[test]
fn nothing_is_stored_beside_a_past_that_was_given_up() {
    let mut depot = Depot::new(1);
    depot.keep_until(20);
    depot.round(0, true).unwrap();
    let given_up = store_another_past(&depot, &[23, 30]);
    depot.keep_until(60);
    for name in given_up {
        let result = depot.round(0, true);
        for batch in &SCRIPT[..60] {
            assert_eq!(depot.reader(0).hash(batch.index).unwrap(), Some(batch.hash));
        }
        assert!(result.is_err());
        depot.shared.kernel(KERNEL).delete(&name).unwrap();
    }
    depot.round(0, true).unwrap();
    assert_eq!(depot.stored("history").len(), 15);
}

#[test]
fn a_rebuilt_replica_does_not_fill_its_gaps_with_a_past_that_was_given_up() {
    let mut depot = Depot::new(3);
    depot.keep_until(20);
    depot.rounds(2);
    store_another_past(&depot, &[23, 30]);
    depot.shared.kernel(KERNEL).put(&landmark::name(BatchIndex(30)), "old".into()).unwrap();
    depot.keep_until(40);
    depot.group.wipe(2);
    depot.group.restart(2, 40);
    while depot.group.members[2].kernel.is_none() {
        depot.group.deliver(1);
    }
    let reader = depot.reader(2);
    let inventory = Inventory::decode(&reader.inventory(Vec::new()).unwrap()).unwrap();
    assert_eq!(reader.hash(BatchIndex(22)).unwrap(), None);
    assert!(inventory.spans.iter().all(|span| span.last.0 <= 20));
    assert!(!inventory.landmarks.contains(&BatchIndex(30)));
}

#[test]
fn nothing_is_read_from_another_cluster_s_store() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    depot.round(0, true).unwrap();
    let stranger = SharedStore::new(depot.disk.clone(), "theirs".into(), settings(1));
    let reader = depot.reader(0).sharing(stranger.kernel(KERNEL));
    let error = reader.file(&depot.stored("history")[0]).map(drop).unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
    assert!(reader.hash(BatchIndex(7)).is_err());
}

#[test]
fn a_new_uploader_reads_back_every_segment_that_is_here_and_not_only_the_newest() {
    let mut depot = Depot::new(3);
    depot.keep_until(40);
    depot.round(0, true).unwrap();
    let damaged = depot.stored("history").remove(2);
    depot.disk.flip(&format!("kernels/0/{damaged}"));

    depot.uploaders[1] = depot.uploader(1);
    let result = depot.round(1, false);
    assert!(depot.group.files(1, "history").contains(&damaged), "the intact copy is gone");
    assert!(matches!(result, Err(UploaderError::Occupied(_))));
    assert_eq!(depot.uploaders[1].stored(), BatchIndex(8));

    // The operator does as the error says.
    depot.shared.kernel(KERNEL).delete(&damaged).unwrap();
    depot.round(1, true).unwrap();
    assert_eq!((depot.stored("history").len(), depot.group.files(1, "history").len()), (10, 2));
}

#[test]
fn a_segment_that_arrives_after_the_uploader_has_passed_it_is_read_back_too() {
    let mut depot = Depot::new(3);
    depot.keep_until(40);
    depot.round(0, true).unwrap();
    depot.round(1, false).unwrap();
    depot.uploaders[1] = depot.uploader(1);
    depot.round(1, false).unwrap();
    let (disk, names) = (depot.group.members[1].disk.clone(), depot.stored("history"));
    for name in &names[1..3] {
        disk.put(name, depot.group.members[2].disk.get(name).unwrap().unwrap()).unwrap();
    }
    depot.disk.flip(&format!("kernels/0/{}", names[2]));

    let result = depot.round(1, false);
    assert_eq!(depot.group.files(1, "history"), [&names[1..3], &names[8..]].concat());
    assert!(matches!(result, Err(UploaderError::Occupied(_))));

    // A second flip undoes the first.
    depot.disk.flip(&format!("kernels/0/{}", names[2]));
    depot.round(1, false).unwrap();
    assert_eq!(depot.group.files(1, "history"), names[8..]);
}

#[test]
fn a_lone_replica_rebuilds_its_checkpoint_from_history_that_it_has_pruned() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    depot.round(0, true).unwrap();
    depot.group.members[0].disk.flip("checkpoint");
    depot.group.restart(0, 40);
    assert!(depot.group.remarked(0, "replayed"));
    depot.keep_until(48);
    depot.round(0, true).unwrap();
    assert_eq!(depot.stored("history").len(), 12);
}

#[test]
fn batches_that_no_checkpoint_follows_are_sent_after_a_while_and_once() {
    let mut depot = Depot::new(1);
    depot.keep_until(8);
    (0..20).for_each(|_| depot.uploaders[0].round(true, || SCRIPT[4..11].to_vec()).unwrap());
    let tail = Segment::decode(KERNEL, &depot.shared.inventory(KERNEL).unwrap().tail.unwrap());
    assert_eq!(tail.unwrap().batches().unwrap(), SCRIPT[8..11]);
    // It has replaced the blank tail.
    assert_eq!(depot.disk.faults.lock().unwrap().puts, depot.disk.memory.files().len() + 1);
}

#[test]
fn a_follower_sends_those_batches_if_the_leader_does_not() {
    let mut depot = Depot::new(3);
    depot.keep_until(8);
    (0..40).for_each(|_| depot.uploaders[1].round(false, || SCRIPT[4..11].to_vec()).unwrap());
    let tail = Segment::decode(KERNEL, &depot.shared.inventory(KERNEL).unwrap().tail.unwrap());
    assert_eq!(tail.unwrap().batches().unwrap(), SCRIPT[8..11]);
}

#[test]
fn a_damaged_landmark_is_thrown_away_and_holds_up_nothing() {
    let mut depot = Depot::new(1);
    depot.keep_until(40);
    let names = ["checkpoints", "landmark-pieces"].map(|it| depot.group.files(0, it).remove(2));
    names.iter().for_each(|name| depot.group.members[0].disk.flip(name));
    depot.group.until(|group| names.iter().all(|it| group.members[0].disk.get(it) == Ok(None)));
    depot.round(0, true).unwrap();
    assert!(depot.stored("history").len() == 10 && depot.stored("checkpoints").len() < 10);
}

#[test]
fn a_segment_holds_the_signatures_that_came_before_it_was_kept() {
    let mut group = Depot::new(3).group;
    (0..2).for_each(|who| group.seal_until(who, 4));
    group.deliver(usize::MAX);
    group.order(0, Order::Keep(BatchIndex(4)));
    group.keep_until(2, 4);
    for (who, expected) in [(0, &[0, 1][..]), (2, &[0, 1, 2])] {
        let file = group.members[who].disk.get(&group.files(who, "history")[0]).unwrap().unwrap();
        let segment = Segment::decode(KERNEL, &file).unwrap();
        let (statement, signatures) = segment.signatures().unwrap();
        assert!(signatures.iter().all(|signature| signature.is_for(&statement)));
        assert!(signatures.iter().map(|it| it.node.0).eq(expected.iter().copied()));
    }
}
