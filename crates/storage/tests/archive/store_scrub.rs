//! History that only the shared store has is read back.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_storage::checkpoint::{Manifest, landmark};
use crank_storage::segment::Span;
use crank_storage::{Rot, Scrub, Store, StoreError};

use crate::group::KERNEL;
use crate::script::{SANDBOX, settings};
use crate::shared::Depot;

fn pruned() -> Depot {
    prune(Depot::new(1))
}

fn prune(mut depot: Depot) -> Depot {
    depot.keep_until(40);
    depot.round(0, true).unwrap();
    assert_eq!(depot.group.files(0, "history").len(), 2);
    depot
}

/// What some passes find.
fn scrub(depot: &Depot, chance: u64) -> Vec<Rot> {
    let mut scrub = Scrub::new(&depot.reader(0), &depot.shared);
    let mut found: Vec<_> = (0..300).flat_map(|_| scrub.round(chance).unwrap()).collect();
    found.dedup();
    found
}

#[test]
fn a_flipped_bit_in_any_file_of_the_history_is_found_until_the_file_is_put_back() {
    let depot = pruned();
    let store = depot.shared.kernel(KERNEL);
    let names = ["history", "checkpoints", "pieces"].map(|folder| depot.stored(folder));
    assert!(names.iter().all(|names| !names.is_empty()));
    for (name, chance) in names.concat().into_iter().zip(0..) {
        let file = store.get(&name).unwrap().unwrap();
        depot.disk.flip(&format!("kernels/0/{name}"));
        assert_eq!(scrub(&depot, chance), [Rot::File(name.clone())]);
        store.put(&name, file).unwrap();
    }
    assert_eq!(scrub(&depot, 0), []);
}

#[test]
fn a_segment_that_has_gone_is_found_wherever_it_was() {
    for (index, first, last) in [(0, 1, 4), (3, 13, 16), (9, 37, 40)] {
        let depot = pruned();
        depot.disk.delete(&format!("kernels/0/{}", depot.stored("history")[index])).unwrap();
        let lost = Span { first: BatchIndex(first), last: BatchIndex(last) };
        assert_eq!(scrub(&depot, 0), [Rot::Batches(lost)]);
    }
}

/// Gives and lists nothing whose name has this in it.
struct Frozen(Arc<dyn Store>, Arc<Mutex<String>>);

impl Frozen {
    fn reach(&self, name: &str) -> Result<&dyn Store, StoreError> {
        let is_frozen = name.contains(&*self.1.lock().unwrap());
        if is_frozen { Err(StoreError::Failed("frozen".into())) } else { Ok(&*self.0) }
    }
}

impl Store for Frozen {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.reach(name)?.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.reach(folder)?.list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.0.delete(name)
    }
}

#[test]
fn a_file_that_cannot_be_read_is_reported_and_hides_no_other_but_an_outage_is_no_damage() {
    let frozen = Arc::new(Mutex::new("nothing".to_owned()));
    let depot = prune(Depot::through(1, |disk| Arc::new(Frozen(disk, frozen.clone()))));
    let names = depot.stored("history");
    frozen.lock().unwrap().clone_from(&names[0]);
    depot.disk.flip(&format!("kernels/0/{}", names[1]));
    let cause = StoreError::Failed("frozen".into());
    let expected = [Rot::Unreadable(names[0].clone(), cause.clone()), Rot::File(names[1].clone())];
    assert_eq!(scrub(&depot, 0)[..2], expected);

    let mut scrub = Scrub::new(&depot.reader(0), &depot.shared);
    while scrub.round(0).unwrap().is_empty() {}
    frozen.lock().unwrap().clear();
    assert_eq!(scrub.round(0), Err(cause));
}

#[test]
fn a_restore_can_begin_after_whatever_the_scrub_has_found() {
    let mut depot = pruned();
    let (store, last) = (depot.shared.kernel(KERNEL), landmark::name(BatchIndex(40)));
    let mend = |depot: &mut Depot| {
        scrub(depot, 0).iter().for_each(|rot| depot.uploaders[0].note_damage(rot));
        (0..20).for_each(|_| depot.round(0, true).unwrap());
        let file = store.get(&last).unwrap().expect("no checkpoint follows the damage");
        let manifest = Manifest::decode(KERNEL, &file).unwrap();
        manifest.restore(&settings(1), &SANDBOX, &|id| store.get(&id.name())).unwrap();
        manifest
    };
    let lose_landmarks = |depot: &Depot| {
        depot.stored("checkpoints").iter().for_each(|it| store.delete(it).unwrap());
    };
    let segments = depot.stored("history");
    lose_landmarks(&depot);
    depot.disk.flip(&format!("kernels/0/{}", segments[1]));
    let piece = mend(&mut depot).pieces().next().unwrap();
    for name in [piece.name(), last.clone()] {
        depot.disk.flip(&format!("kernels/0/{name}"));
        mend(&mut depot);
    }
    store.delete(&segments[2]).unwrap();
    lose_landmarks(&depot);
    mend(&mut depot);

    let puts = |depot: &Depot| depot.disk.faults.lock().unwrap().puts;
    let before = puts(&depot);
    mend(&mut depot);
    assert_eq!(puts(&depot), before, "old damage has it sent again");
}
