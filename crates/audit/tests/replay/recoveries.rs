//! A recovery needs only a checkpoint and what follows it, and writes nothing that the nodes could not load.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use crank_audit::{Exported, Origin, Progress, Recovery, RecoveryError, SnapshotCut, Sources};
use crank_kernel::KernelId;
use crank_node::{Entry, NodeId, Position, Remnant};
use crank_storage::{Inventory, MemoryStore, Store, StoreError};

use crate::script::{SANDBOX, SPAN};
use crate::{Cluster, SCRIPTS, restore, settings};

/// One node, whose kernel 0 has caught up from a checkpoint, and has yet to fetch its history.
fn caught_up(reached: usize) -> Cluster {
    let cluster = Cluster::new(&SCRIPTS, &[reached; 3]);
    for node in &cluster.0 {
        node[0].0.files().retain(|name, _| !name.starts_with("history/"));
    }
    cluster
}

fn recover(
    cluster: impl Origin + 'static,
    store: Arc<dyn Store>,
) -> Result<Exported, RecoveryError> {
    let origin: Box<dyn Origin> = Box::new(cluster);
    let (sources, progress) =
        (Sources::gather(vec![("nodes".into(), origin)])?, Progress::default());
    Recovery::plan((&sources, &[]), (&SANDBOX, &progress), &Default::default())?.write(store)
}

#[test]
fn a_checkpoint_with_no_history_before_it_is_enough_to_recover() {
    // With batches after that checkpoint, and with none.
    for reached in [30, 28] {
        let store = MemoryStore::default();
        let written = recover(caught_up(reached), Arc::new(store.clone())).unwrap();
        assert!(written.short.concat().contains("batches 1 to 28 of kernel 0"), "{written:?}");
        restore(&store, 0, Some(&MemoryStore::default())).unwrap();
    }
}

#[test]
fn such_a_checkpoint_is_exported_and_restored() {
    let store = MemoryStore::default();
    assert!(caught_up(30).export(&store).unwrap().short[0].starts_with("batches 1 to 28"));
    restore(&store, 0, None).unwrap();
}

/// It loses the pieces of checkpoints as they are written.
struct Forgetful(MemoryStore);

impl Store for Forgetful {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        if name.contains("pieces/") { Ok(()) } else { self.0.put(name, bytes) }
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.0.delete(name)
    }
}

#[test]
fn a_new_history_that_does_not_load_is_an_error_and_no_export() {
    let store = MemoryStore::default();
    let written = recover(Cluster::new(&SCRIPTS, &[30; 3]), Arc::new(Forgetful(store.clone())));
    assert!(matches!(written, Err(RecoveryError::Unusable(..))), "{written:?}");
    assert_eq!(store.get("index.json").unwrap(), None);
}

#[test]
fn files_that_other_programs_leave_are_no_snapshots() {
    let store = MemoryStore::default();
    let id = "20270110T120000Z-4b98";
    for name in [id.to_owned(), format!("._{id}"), format!("{id} (1)"), format!("old/{id}x")] {
        store.put(&SnapshotCut::file_name(&name), Bytes::new()).unwrap();
    }
    assert!(SnapshotCut::ids_in(&store).unwrap().iter().eq([id]));
}

/// The three nodes, after a hundred that hold nothing.
struct Crowd(Cluster);

impl Origin for Crowd {
    fn kernels(&self) -> u32 {
        self.0.kernels()
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        (1..=103).rev().map(NodeId).collect()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        match node.0 {
            ..=3 => self.0.inventory(node, kernel),
            _ => Ok(Inventory::of_copy(settings(2), Vec::new(), Vec::new()).encode()),
        }
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        assert!(node.0 <= 3, "node {node} is asked for {name}");
        self.0.file(node, kernel, name)
    }
}

#[test]
fn nodes_that_have_nothing_of_a_kernel_are_asked_for_no_file() {
    let store = MemoryStore::default();
    recover(Crowd(Cluster::new(&SCRIPTS, &[30; 3])), Arc::new(store.clone())).unwrap();
    restore(&store, 0, None).unwrap();
}

/// One node, which was killed after it had sealed its first segment and before it kept that checkpoint. Its logs have so many batches.
struct BeforeFirstCheckpoint(Cluster, usize);

impl BeforeFirstCheckpoint {
    fn with_logs_of(batches: usize) -> Self {
        let cluster = Cluster::new(&SCRIPTS, &[SPAN as usize]);
        cluster.0[0].iter().for_each(|(store, _)| store.delete("checkpoint").unwrap());
        Self(cluster, batches)
    }
}

impl Origin for BeforeFirstCheckpoint {
    fn kernels(&self) -> u32 {
        self.0.kernels()
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![NodeId(1)]
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        self.0.inventory(node, kernel)
    }

    fn holding(&self, node: NodeId, kernel: KernelId) -> io::Result<(Bytes, Remnant)> {
        let entries = SCRIPTS[kernel.0 as usize][..self.1].iter().map(|it| Entry {
            position: Position { index: it.index, ..Position::default() },
            batch: it.batch.clone(),
        });
        let log = Remnant { entries: entries.collect(), ..Remnant::default() };
        Ok((self.inventory(node, kernel)?, log))
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        self.0.file(node, kernel, name)
    }
}

#[test]
fn a_survivor_that_had_yet_to_keep_its_first_checkpoint_is_recovered_from_its_log() {
    let logged = SPAN + 2;
    let survivor = BeforeFirstCheckpoint::with_logs_of(logged as usize);
    let written = recover(survivor, Arc::new(MemoryStore::default())).unwrap();
    assert!(written.short.is_empty(), "{written:?}");
    assert!(written.kernels.iter().all(|it| it.batch.0 > logged), "{written:?}");
}

#[test]
fn a_segment_that_neither_a_checkpoint_nor_a_log_vouches_for_stops_a_recovery() {
    let survivor = BeforeFirstCheckpoint::with_logs_of(SPAN as usize - 1);
    let error = recover(survivor, Arc::new(MemoryStore::default())).unwrap_err();
    assert!(error.to_string().contains("may have been given up"), "{error}");
}
