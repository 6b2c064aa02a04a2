//! History that only the shared store has is read back.

use crank_kernel::BatchIndex;
use crank_storage::segment::Span;
use crank_storage::{Rot, Scrub, Store};

use crate::group::KERNEL;
use crate::shared::Depot;

fn pruned() -> Depot {
    let mut depot = Depot::new(1);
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
