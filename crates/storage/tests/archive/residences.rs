//! Processes of one node that meet only at the shared store: the table in `journal/the-store-as-witness.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crank_node::NodeId;
use crank_storage::Stage::{self, Runs, Serves, Starts};
use crank_storage::Tenure::{self, Holds, LeftFor, Outdated, RunsAt, Waits, WaitsFor};
use crank_storage::{
    MemoryStore, Residence, Resident, SharedStore, Store, StoreError, UNANSWERED_LOOKS,
};

/// A data folder, with its last start.
#[derive(Clone)]
struct Folder {
    store: SharedStore,
    node: NodeId,
    last: Resident,
}

impl Folder {
    /// That of a node which serves at "here", and its process.
    fn live() -> (Self, Residence) {
        Self::live_at(Arc::new(MemoryStore::default()), 1)
    }

    fn live_at(store: Arc<dyn Store>, node: u64) -> (Self, Residence) {
        let store = SharedStore::new(store, "test".into(), crank_kernel::Settings::new(1));
        store.claim().unwrap();
        let last = Resident { disk: 1, start: 0, boot: 0, address: "here".into() };
        let mut folder = Self { store, node: NodeId(node), last };
        let mut process = folder.start("here");
        assert_eq!(process.look(Serves, &[]), Ok(Holds));
        (folder, process)
    }

    fn start(&mut self, address: &str) -> Residence {
        static CLOCK: AtomicU64 = AtomicU64::new(1);
        let (start, previous) = (CLOCK.fetch_add(1, Relaxed), self.last.start);
        let disk = self.last.disk + u64::from(self.last.address != address);
        self.last = Resident { disk, start, boot: !start, address: address.into() };
        Residence::new(self.store.clone(), self.node, self.last.clone(), previous)
    }
}

/// Has them look in turn until all is settled. No two may ever hold at once.
fn together<const N: usize>(mut processes: [(&mut Residence, Stage); N]) -> [Tenure; N] {
    let mut last = [const { Waits }; N];
    for _ in 0..2 * UNANSWERED_LOOKS {
        last = processes.each_mut().map(|(it, stage)| it.look(*stage, &[]).unwrap());
        assert!(last.iter().filter(|it| **it == Holds).count() <= 1);
    }
    last
}

fn alone(process: &mut Residence, stage: Stage) -> Tenure {
    let [tenure] = together([(process, stage)]);
    tenure
}

/// Every way in which up to two starts can end without serving. With no stage, the store was down.
fn failed_attempts() -> impl Iterator<Item = Vec<Option<Stage>>> {
    let ends = [None, Some(Starts), Some(Runs)];
    let twice = ends.into_iter().flat_map(move |first| ends.map(|second| vec![first, second]));
    [vec![]].into_iter().chain(ends.map(|end| vec![end])).chain(twice)
}

fn attempt(folder: &mut Folder, address: &str, ends: &[Option<Stage>]) {
    for end in ends {
        let mut process = folder.start(address);
        assert_ne!(end.map(|stage| alone(&mut process, stage)), Some(Holds));
    }
}

#[test]
fn no_copy_holds_beside_a_node_that_serves_nor_when_that_restarts() {
    for address in ["here", "there"] {
        for (is_cold, stage) in
            [false, true].into_iter().flat_map(|it| [(it, Starts), (it, Runs), (it, Serves)])
        {
            // At its own address, a process asks only once it runs.
            let stage = if address == "here" { stage.max(Runs) } else { stage };
            for attempts in failed_attempts() {
                let (mut folder, mut live) = Folder::live();
                let mut copied = folder.clone();
                if is_cold {
                    live = folder.start("here");
                }
                attempt(&mut copied, address, &attempts);
                let (mut copy, expected) = (copied.start(address), [RunsAt("here".into()), Holds]);
                assert_eq!(together([(&mut copy, stage), (&mut live, Serves)]), expected);
                assert_eq!(alone(&mut copy, Serves), expected[0]);
                live = folder.start("here");
                assert_eq!(together([(&mut copy, Serves), (&mut live, Serves)]), expected);
            }
        }
    }
}

#[test]
fn a_copy_that_never_serves_bars_nobody() {
    for (address, attempts) in
        failed_attempts().flat_map(|it| [("here", it.clone()), ("there", it)])
    {
        let (mut folder, _) = Folder::live();
        attempt(&mut folder.clone(), "there", &attempts);
        assert_eq!(alone(&mut folder.start(address), Serves), Holds);
    }
}

#[test]
fn a_move_is_recorded_by_whichever_start_first_serves() {
    for (of_others, own) in
        failed_attempts().flat_map(|it| failed_attempts().map(move |own| (it.clone(), own)))
    {
        let (mut left, _) = Folder::live();
        let mut moved = left.clone();
        attempt(&mut left.clone(), "there", &of_others);
        attempt(&mut moved, "there", &own);
        let mut process = moved.start("there");
        assert_eq!(alone(&mut process, Starts), Tenure::WaitsToMove);
        assert_eq!(process.look(Serves, &[]), Ok(Holds));
        assert_eq!(alone(&mut left.clone().start("elsewhere"), Starts), LeftFor("there".into()));

        assert_eq!(alone(&mut moved.start("there"), Serves), Holds);
        assert_eq!(alone(&mut left.start("here"), Starts), LeftFor("there".into()));
        assert_eq!(alone(&mut moved.start("here"), Serves), Holds);
    }
}

#[test]
fn a_copy_is_outdated_once_its_original_has_served_again() {
    for attempts in failed_attempts() {
        let (mut folder, _) = Folder::live();
        let mut copied = folder.clone();
        attempt(&mut copied, "there", &attempts);
        let mut live = folder.start("here");
        assert_eq!(live.look(Serves, &[]), Ok(Waits));
        assert_eq!(alone(&mut copied.clone().start("there"), Starts), Outdated("here".into()));
        assert_eq!(alone(&mut live, Serves), Holds);
        assert_eq!(alone(&mut copied.start("there"), Serves), Outdated("here".into()));
    }
}

#[test]
fn a_shut_copy_gives_way_to_an_original_that_starts_later() {
    let (mut folder, _) = Folder::live();
    let (mut copy, mut live) = (folder.clone().start("there"), folder.start("here"));
    together([(&mut copy, Runs), (&mut live, Runs)]);
    assert_eq!(together([(&mut copy, Runs), (&mut live, Serves)]), [RunsAt("here".into()), Holds]);
}

#[test]
fn a_holder_answers_even_while_it_has_no_leader() {
    let (mut folder, mut live) = Folder::live();
    let tenures = together([(&mut folder.start("there"), Serves), (&mut live, Runs)]);
    assert_eq!(tenures, [RunsAt("here".into()), Holds]);
}

#[test]
fn of_two_that_began_to_serve_while_the_store_was_down_the_elder_holds_and_neither_stops() {
    let (mut left, _) = Folder::live();
    let (mut moved, mut old) = (left.clone().start("there"), left.start("here"));
    let tenures = together([(&mut old, Serves), (&mut moved, Serves)]);
    assert_eq!(tenures, [RunsAt("there".into()), Holds]);
    assert_eq!(left.start("here").glance(), Ok(Some(LeftFor("there".into()))));
}

#[test]
fn a_replaced_disk_that_still_runs_gives_way_to_its_successor() {
    let (mut folder, mut replaced) = Folder::live();
    folder.last.disk += 100;
    let tenures = together([(&mut folder.start("here"), Serves), (&mut replaced, Serves)]);
    assert_eq!(tenures, [Holds, RunsAt("here".into())]);
}

#[test]
fn the_copy_of_a_node_that_is_down_does_not_hold_if_its_fellow_was_answered() {
    let store = Arc::new(MemoryStore::default());
    let (mut first, mut live) = Folder::live_at(store.clone(), 1);
    let (mut second, _) = Folder::live_at(store, 2);
    let mut copy = second.clone().start("here");
    together([(&mut first.start("here"), Runs), (&mut live, Serves), (&mut copy, Runs)]);
    let fellows = [(first.node, first.last.boot)];
    let mut restarted = second.start("here");
    assert_eq!(alone(&mut restarted, Runs), Waits);
    assert_eq!(copy.look(Serves, &fellows), Ok(WaitsFor(first.node)));
    assert_eq!(alone(&mut restarted, Serves), Holds);
}

/// Says once that a file is missing, as a gateway may.
#[derive(Default)]
struct Gateway {
    store: MemoryStore,
    denies: AtomicBool,
}

impl Store for Gateway {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.store.put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.store.get(name)?.filter(|_| !self.denies.swap(false, Relaxed)))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.store.list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.store.delete(name)
    }
}

#[test]
fn a_false_404_erases_no_move() {
    let gateway = Arc::new(Gateway::default());
    let (mut left, _) = Folder::live_at(gateway.clone(), 1);
    assert_eq!(alone(&mut left.clone().start("there"), Serves), Holds);
    let mut old = left.start("here");
    gateway.denies.store(true, Relaxed);
    assert_eq!(old.look(Serves, &[]), Ok(Waits));
    assert_eq!(old.look(Serves, &[]), Ok(LeftFor("there".into())));
}
