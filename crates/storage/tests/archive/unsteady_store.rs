//! A shared store that goes away, rots, loses files or takes a write late.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::archive::Order;

use crank_storage::segment::Segment;
use crank_storage::{MemoryStore, SharedStore, Store, StoreError, Uploader, UploaderError};

use crate::group::{Disk, KERNEL, SCRIPT};
use crate::script::settings;
use crate::shared::Depot;

/// Leads to the store for so many more operations, and then to the folder under it.
struct Mount {
    store: Arc<Disk>,
    mount_point: MemoryStore,
    operations_left: Arc<AtomicI64>,
}

impl Mount {
    fn place(&self) -> &dyn Store {
        if self.operations_left.fetch_sub(1, Relaxed) > 0 {
            &*self.store
        } else {
            &self.mount_point
        }
    }
}

impl Store for Mount {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.place().put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.place().get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.place().list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.place().delete(name)
    }
}

#[test]
fn nothing_is_left_to_the_mount_point_whenever_the_mount_drops() {
    let (mount_point, left) = (MemoryStore::default(), Arc::new(AtomicI64::new(i64::MAX)));
    // A node that knew no better has even claimed it, for this very cluster.
    SharedStore::new(Arc::new(mount_point.clone()), "ours".into(), settings(1)).claim().unwrap();
    let operations_left = Arc::clone(&left);
    let mut depot =
        Depot::through(1, |store| Arc::new(Mount { store, mount_point, operations_left }));
    for (operations, batch) in (0..90).zip((12..).step_by(4)) {
        depot.keep_until(batch);
        left.store(operations, Relaxed);
        let result = depot.round(0, true);
        assert_eq!(result.is_err(), left.load(Relaxed) < 0, "after {operations} operations");
        if operations % 3 == 0 {
            left.store(0, Relaxed);
            depot.uploaders[0] = depot.uploader(0);
            let error = depot.round(0, true).unwrap_err().to_string();
            assert!(error.contains("not this cluster's store"), "{error}");
        }

        left.store(i64::MAX, Relaxed);
        depot.round(0, true).unwrap();
        assert_eq!(
            depot.stored("history").len() as u64,
            batch / 4,
            "after {operations} operations"
        );
    }
}

#[test]
fn nothing_is_left_to_the_mount_point_of_a_kernel_s_own_mount() {
    let mut depot = Depot::new(1);
    depot.keep_until(8);
    depot.round(0, true).unwrap();
    let mounted = depot.disk.memory.files().clone();
    let empty =
        |disk: &Disk| disk.list("kernels").unwrap().iter().try_for_each(|it| disk.delete(it));
    empty(&depot.disk).unwrap();
    depot.keep_until(40);
    for restarts in [false, false, true, false] {
        if restarts {
            depot.uploaders[0] = depot.uploader(0);
        }
        let error = depot.round(0, true).unwrap_err().to_string();
        assert!(error.contains("is a mount missing?"), "{error}");
    }
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (0, 10));

    empty(&depot.disk).unwrap();
    mounted.into_iter().try_for_each(|(name, file)| depot.disk.put(&name, file)).unwrap();
    depot.round(0, true).unwrap();
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (10, 2));
}

/// A lone replica whose segments are all stored, and the name of one that it still has too.
pub fn stored_but_not_yet_pruned() -> (Depot, String) {
    let mut depot = Depot::new(1);
    depot.keep_until(20);
    depot.round(0, true).unwrap();
    let name = depot.group.files(0, "history").remove(0);
    assert!(depot.stored("history").contains(&name));
    (depot, name)
}

#[test]
fn a_segment_that_rots_in_the_store_after_it_was_compared_is_not_pruned() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.disk.flip(&format!("kernels/0/{name}"));
    depot.keep_until(60);
    let result = depot.round(0, true);
    assert!(depot.group.files(0, "history").contains(&name), "the intact copy is gone");
    assert!(matches!(result, Err(UploaderError::Occupied(_))));
    assert_eq!(depot.stored("history").len(), 15, "later history is still sent");
}

#[test]
fn a_segment_that_the_store_loses_is_sent_again_before_it_is_pruned() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.shared.kernel(KERNEL).delete(&name).unwrap();
    depot.keep_until(60);
    assert!(matches!(depot.round(0, true), Err(UploaderError::Lost(_))));
    assert!(depot.group.files(0, "history").contains(&name), "the only copy is gone");
    depot.round(0, true).unwrap();
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (15, 2));
}

#[test]
fn a_store_that_has_lost_what_was_pruned_is_reported() {
    let (mut depot, _) = stored_but_not_yet_pruned();
    depot.shared.kernel(KERNEL).delete(&depot.stored("history")[1]).unwrap();
    depot.uploaders[0] = depot.uploader(0);
    assert!(matches!(depot.round(0, true), Err(UploaderError::Lost(BatchIndex(5)))));
}

/// Has a member lead for so many rounds, with the script up to a batch. Says where the store's tail then ends.
fn lead(depot: &mut Depot, who: usize, rounds: usize, until: usize) -> Option<u64> {
    for _ in 0..rounds {
        depot.uploaders[who].round(true, || SCRIPT[..until].to_vec()).unwrap();
    }
    let tail = depot.shared.inventory(KERNEL).unwrap().tail?;
    Some(Segment::decode(KERNEL, &tail).ok()?.span().last.0)
}

#[test]
fn a_deposed_leader_does_not_set_the_tail_back() {
    let mut depot = Depot::new(3);
    depot.keep_until(8);
    assert_eq!(lead(&mut depot, 1, 6, 11), Some(11));
    assert_eq!(lead(&mut depot, 0, 6, 10), Some(11));
    assert_eq!(lead(&mut depot, 0, 6, 12), Some(12));
}

#[test]
fn a_quiet_kernel_s_tail_is_sent_again_if_it_is_damaged_lost_or_old() {
    let mut depot = Depot::new(1);
    depot.keep_until(8);
    let store = depot.shared.kernel(KERNEL);
    lead(&mut depot, 0, 6, 10);
    let old = store.get("tail").unwrap().unwrap();
    assert_eq!(lead(&mut depot, 0, 6, 11), Some(11));
    depot.disk.flip("kernels/0/tail");
    assert_eq!(lead(&mut depot, 0, 15, 11), Some(11));
    store.delete("tail").unwrap();
    assert_eq!(lead(&mut depot, 0, 15, 11), Some(11));
    store.put("tail", old).unwrap();
    assert_eq!(lead(&mut depot, 0, 15, 11), Some(11));
}

#[test]
fn a_place_that_is_not_agreed_on_is_written_but_not_relied_on() {
    for is_the_store in [true, false] {
        let (mut depot, place) = (Depot::new(1), Arc::new(MemoryStore::default()));
        depot.shared = SharedStore::new(place.clone(), "ours".into(), settings(1));
        let id = depot.shared.claim().unwrap();
        depot.uploaders[0] = depot.uploader(0);
        depot.keep_until(40);
        depot.round(0, true).unwrap();
        assert_eq!(
            (depot.stored("history").len(), depot.group.files(0, "history").len()),
            (10, 10)
        );
        assert_eq!(depot.uploaders[0].stored(), BatchIndex(0));

        depot.shared.expect(if is_the_store { &id } else { "another" });
        assert_eq!(depot.round(0, true).is_ok(), is_the_store);
        assert_eq!(depot.group.files(0, "history").len(), if is_the_store { 2 } else { 10 });
        assert_eq!(depot.uploaders[0].stored().0, if is_the_store { 40 } else { 0 });
    }
}

#[test]
fn a_replica_that_is_erased_keeps_the_segments_that_it_cannot_read_back() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.disk.flip(&format!("kernels/0/{name}"));
    depot.group.order(0, Order::Erase);
    let kept = depot.group.files(0, "given-up");
    assert!(kept.len() == 1 && kept[0].contains(&name["history".len()..]), "{kept:?}");
    assert!(depot.group.files(0, "history").is_empty());

    let (mut depot, _) = stored_but_not_yet_pruned();
    depot.disk.delete("store-id").unwrap();
    depot.group.order(0, Order::Erase);
    assert_eq!(depot.group.files(0, "given-up").len(), 2);
}

#[test]
fn a_disk_without_a_free_block_is_pruned_until_there_is_room_to_say_so() {
    let mut depot = Depot::new(1);
    depot.keep_until(60);
    let disk = depot.group.members[0].disk.clone();
    disk.faults.lock().unwrap().capacity = Some(disk.memory.files().len());
    depot.round(0, true).unwrap();
    assert_eq!((depot.group.files(0, "history").len(), depot.group.members[0].history), (2, 60));
    depot.group.restart(0, 60);
    assert_eq!(depot.group.members[0].history, 60);
}

#[test]
fn a_disk_that_stays_full_is_pruned_and_notes_that_once_it_has_room() {
    let mut depot = Depot::new(1);
    depot.keep_until(60);
    let disk = depot.group.members[0].disk.clone();
    disk.faults.lock().unwrap().fills_after = Some(0);
    depot.round(0, true).unwrap();
    assert!(depot.uploaders[0].has_compared(), "or its archive would not be told again");
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (15, 2));
    depot.group.order(0, Order::Tick);
    assert_eq!(depot.group.members[0].history, 60);
    assert!(!depot.group.remarked(0, "history_lost"));
    disk.heal();
    depot.group.order(0, Order::Tick);
    depot.group.restart(0, 60);
    assert_eq!(depot.group.members[0].history, 60);
}

#[test]
fn a_replica_that_stops_before_it_has_noted_what_it_pruned_learns_it_from_the_store() {
    let mut depot = Depot::new(1);
    depot.keep_until(60);
    depot.group.members[0].disk.faults.lock().unwrap().fills_after = Some(0);
    depot.round(0, true).unwrap();
    depot.group.members[0].disk.heal();
    depot.group.restart(0, 60);
    depot.uploaders[0] = depot.uploader(0);
    depot.round(0, true).unwrap();
    assert_eq!((depot.group.files(0, "history").len(), depot.group.members[0].history), (2, 60));
}

#[test]
fn a_stored_segment_that_cannot_be_read_is_set_aside_and_not_deleted() {
    let (mut depot, name) = stored_but_not_yet_pruned();
    depot.group.members[0].disk.put(&name, crank_storage::UNREADABLE).unwrap();
    depot.group.until(|group| !group.files(0, "history").contains(&name));
    assert_eq!(depot.group.files(0, "given-up").len(), 1);
}

#[test]
fn later_history_is_stored_and_pruned_while_the_store_lacks_an_old_segment() {
    let (mut depot, _) = stored_but_not_yet_pruned();
    let (store, name) = (depot.shared.kernel(KERNEL), depot.stored("history").remove(1));
    let file = store.get(&name).unwrap().unwrap();
    store.delete(&name).unwrap();
    depot.uploaders[0] = depot.uploader(0);
    depot.keep_until(60);
    for _ in 0..40 {
        assert!(matches!(depot.round(0, true), Err(UploaderError::Lost(BatchIndex(5)))));
    }
    assert_eq!((depot.stored("history").len(), depot.group.files(0, "history").len()), (14, 2));
    store.put(&name, file).unwrap();
    assert!((0..20).any(|_| depot.round(0, true).is_ok()));
}

#[test]
fn a_store_that_was_moved_gets_what_was_pruned_after_the_copy() {
    let (mut depot, _) = stored_but_not_yet_pruned();
    let copy = Arc::<Disk>::default();
    for name in
        [depot.disk.list("kernels").unwrap(), vec!["store-id".into(), "begun-0".into()]].concat()
    {
        copy.put(&name, depot.disk.get(&name).unwrap().unwrap()).unwrap();
    }
    depot.keep_until(60);
    (0..3).for_each(|_| depot.round(0, true).unwrap());
    let moved = depot.shared.at(copy);
    let held = || moved.kernel(KERNEL).list("history").unwrap();
    let round = |former| {
        let uploader = Uploader::new(&depot.reader(0), moved.clone(), 1);
        uploader.moved_from(vec![former]).round(true, Vec::new)
    };
    let (folder, before) = (moved.kernel(KERNEL), held());
    let id = folder.get("store-id").unwrap().unwrap();
    folder.delete("store-id").unwrap();
    assert!(round(depot.shared.clone()).is_err() && held() == before, "it fills a mount point");
    folder.put("store-id", id).unwrap();
    // As soon as anything has been fetched, the store shows that it lacks the rest.
    let copied = held();
    for operations in (0..10_000).step_by(10).take_while(|_| held() == copied) {
        let (store, mount_point) = (depot.disk.clone(), MemoryStore::default());
        let mount =
            Mount { store, mount_point, operations_left: Arc::new((operations + 3).into()) };
        _ = round(depot.shared.at(Arc::new(mount)));
    }
    assert!(!depot.stored("history").starts_with(&held()));
    round(depot.shared.clone()).unwrap();
    for folder in ["history", "checkpoints", "pieces"] {
        assert_eq!(moved.kernel(KERNEL).list(folder).unwrap(), depot.stored(folder));
    }
}

#[test]
fn a_replica_that_has_not_heard_how_much_is_stored_keeps_what_the_store_has_lost_when_it_is_erased()
{
    let mut depot = Depot::new(2);
    depot.keep_until(20);
    depot.round(0, true).unwrap();
    depot.shared.kernel(KERNEL).delete(&depot.stored("history")[1]).unwrap();
    depot.group.order(1, Order::Erase);
    assert_eq!(depot.group.files(1, "given-up").len(), 1, "the last copy is gone");
}

#[test]
fn a_later_generations_store_names_the_file_of_its_id() {
    let empty = SharedStore::new(Arc::new(MemoryStore::default()), "ours".into(), settings(1));
    empty.expect("abc");
    let said = empty.of_generation(2).confirm().unwrap_err().to_string();
    assert!(said.contains("its id abc is in STORE/generation-2/store-id"), "{said}");
}
