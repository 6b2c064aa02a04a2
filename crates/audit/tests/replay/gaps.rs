//! Histories and exports that have lost a file.

use std::sync::Arc;

use crank_audit::{Export, ExportError, History, Live, Options, Progress, SharedStore, export};
use crank_kernel::{BatchIndex, KernelId};
use crank_storage::segment::Span;
use crank_storage::{MemoryStore, Reader, Store, Uploader, UploaderError};

use crate::script::{SANDBOX, settings};
use crate::{Cluster, FROM_START, Outage, SCRIPTS, assert_ends_at, exported, replay, restore};

const LOST: Span = Span { first: BatchIndex(5), last: BatchIndex(8) };

fn with_gap() -> Cluster {
    let cluster = Cluster::new(&SCRIPTS, &[30]);
    cluster.0[0][0].0.delete(&LOST.name()).unwrap();
    cluster
}

#[test]
fn all_that_follows_a_gap_is_exported_and_restored() {
    let (files, [live, stored]) = (exported(), [(); 2].map(|()| MemoryStore::default()));
    files.delete(&format!("kernels/0/{}", LOST.name())).unwrap();
    let shared = SharedStore::new(Arc::new(files), "it".into(), settings(2));
    shared.claim().unwrap();
    let results = [with_gap().export(&live), export(&shared, &stored, &Progress::default())];
    for (store, result) in [live, stored].iter().zip(results) {
        assert!(result.unwrap().short.concat().contains(" to 8 of kernel 0"));
        let disk = restore(store, 0, None).unwrap();
        let hash = Reader::new(KernelId(0), settings(2), Arc::new(disk)).hash(BatchIndex(30));
        assert_eq!(hash.unwrap(), Some(SCRIPTS[0][29].hash));
        for options in [FROM_START, Options::default()] {
            assert!(replay(store, options).errors[0].error.contains("made without these"));
        }
        // The segment turns up.
        assert!(Cluster::new(&SCRIPTS, &[30]).export(store).unwrap().short.is_empty());
        assert_ends_at(&replay(store, FROM_START), 30);
    }
}

#[test]
fn a_restore_keeps_the_first_checkpoint_after_a_gap() {
    let (export, shared) = (MemoryStore::default(), MemoryStore::default());
    with_gap().export(&export).unwrap();
    let checkpoints = Export::open(Arc::new(export.clone())).unwrap().checkpoints(KernelId(0));
    let entry = checkpoints.into_iter().find(|&it| it > LOST.last).unwrap();
    restore(&export, 0, Some(&shared)).unwrap();
    for store in [restore(&export, 0, None).unwrap(), shared] {
        assert!(store.get(&crank_storage::checkpoint::landmark::name(entry)).unwrap().is_some());
    }
}

#[test]
fn a_gap_with_no_checkpoint_after_it_gives_no_export() {
    let cluster = with_gap();
    let disk = &cluster.0[0][0].0;
    disk.files().retain(|name, _| !name.contains("pieces/"));
    let error = cluster.export(&MemoryStore::default()).unwrap_err();
    assert!(matches!(error, ExportError::Missing(KernelId(0), BatchIndex(5))), "{error}");
}

#[test]
fn a_second_export_replaces_any_file_of_the_first_that_has_rotted() {
    let (cluster, store) = (Cluster::new(&SCRIPTS, &[30]), exported());
    let whole = store.files().clone();
    for name in store.list("kernels/1").unwrap() {
        store.put(&name, "rot".into()).unwrap();
        cluster.export(&store).unwrap();
        assert!(*store.files() == whole, "{name}");
    }
}

#[test]
fn an_export_can_be_made_from_an_export() {
    let (first, second) = (Export::open(Arc::new(exported())).unwrap(), MemoryStore::default());
    assert!(export(&first, &second, &Progress::default()).unwrap().short.is_empty());
    assert_ends_at(&replay(&second, FROM_START), 30);
}

#[test]
fn an_outage_of_the_store_fails_only_the_reads_of_what_was_pruned() {
    let (cluster, kernel) = (Outage(Cluster::new(&SCRIPTS, &[30, 30])), KernelId(0));
    cluster.0.0.iter().for_each(|node| node[0].0.delete(&LOST.name()).unwrap());
    let live = Live::open(&cluster).unwrap();
    let (restored, _) = live.restore(kernel, BatchIndex(28), &SANDBOX, 0).unwrap();
    assert_eq!(restored.hash(), SCRIPTS[0][27].hash);
    let pruned = live.outline(kernel).unwrap().span(LOST.first).unwrap();
    assert!(live.segment(kernel, pruned).unwrap_err().error.contains("SlowDown"));
}

#[test]
fn an_export_is_continued_though_its_end_lies_in_a_gap() {
    let store = MemoryStore::default();
    Cluster::new(&SCRIPTS, &[6]).export(&store).unwrap();
    assert!(with_gap().export(&store).unwrap().short[0].starts_with("batches 7 to 8 of kernel 0"));
    restore(&store, 0, None).unwrap();
}

#[test]
fn a_kernel_that_is_restored_past_a_gap_sends_its_latest_batches_to_its_new_store() {
    let (export, files) = (MemoryStore::default(), MemoryStore::default());
    with_gap().export(&export).unwrap();
    let disk = restore(&export, 0, Some(&files)).unwrap();
    let shared = SharedStore::new(Arc::new(MemoryStore::default()), "it".into(), settings(2));
    shared.expect(&shared.claim().unwrap());
    for (name, file) in files.files().clone() {
        shared.kernel(KernelId(0)).put(&name, file).unwrap();
    }
    let reader = Reader::new(KernelId(0), settings(2), Arc::new(disk));
    let (mut uploader, mut asks) = (Uploader::new(&reader, shared, 1), 0);
    for _ in 0..10 {
        let round = uploader.round(true, || {
            asks += 1;
            Vec::new()
        });
        assert!(matches!(round, Err(UploaderError::Lost(_))), "{round:?}");
    }
    assert!(asks > 0);
}
