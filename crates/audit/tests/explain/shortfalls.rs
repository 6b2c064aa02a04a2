//! Exports from a shared store that lacks some of the history.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use crank_audit::{
    AuditError, Auditor, History, Live, Origin, Progress, SharedStore, Subject, export,
};
use crank_kernel::{Batch, BatchIndex, Era, Hash, Input, KernelId, NodeId, Packet, Settings, Time};
use crank_node::archive::Recorded;
use crank_storage::segment::{Segment, Span};
use crank_storage::{Inventory, MemoryStore, Reader, Store, Uploader};

use crate::cluster::SANDBOX;
use crate::network::Weather;
use crate::record::{Record, logs, tangle};

/// A store with the history of three kernels, whose time passes so many times as fast as it did. Kernel 1
/// has only this share of its segments there. The last of each kernel is its tail.
fn store(speed: u64, percent: usize) -> (SharedStore, MemoryStore) {
    let (settings, files) = (Settings::new(3), MemoryStore::default());
    let cluster = tangle(&settings, Weather::Calm, 1);
    let record = Record::of(&cluster);
    let store = SharedStore::new(Arc::new(files.clone()), "it".into(), settings);
    store.claim().unwrap();
    for (id, mut log) in (0..).map(KernelId).zip(logs(&cluster)) {
        log.iter_mut().for_each(|batch| batch.time.0 *= speed);
        let mut spans = record.outline(id).unwrap().spans;
        spans.truncate(if id.0 == 1 { spans.len() * percent / 100 } else { spans.len() });
        let mut summary = Default::default();
        for &span in &spans {
            let mut batches = record.segment(id, span).unwrap().batches().unwrap();
            batches.iter_mut().for_each(|it| it.batch = log[it.index.0 as usize - 1].encode());
            let segment = Segment::new(id, &mut summary, &batches).unwrap();
            let name = if Some(&span) == spans.last() { "tail".into() } else { span.name() };
            store.kernel(id).put(&name, segment.encode()).unwrap();
        }
    }
    (store, files)
}

fn shortfalls(store: &SharedStore) -> String {
    export(store, &MemoryStore::default(), &Progress::default()).unwrap().short.join("\n")
}

#[test]
fn an_export_is_short_if_a_tail_is_damaged_or_missing() {
    let (store, files) = store(1, 100);
    assert_eq!(shortfalls(&store), "");
    let mut tail = files.files()["kernels/1/tail"].to_vec();
    tail[100] ^= 1;
    files.put("kernels/1/tail", tail.into()).unwrap();
    assert!(shortfalls(&store).contains("the tail of kernel 1"));
    files.delete("kernels/1/tail").unwrap();
    assert!(shortfalls(&store).contains("the tail of kernel 1"));
}

#[test]
fn an_export_is_short_if_a_peer_has_heard_of_a_forced_recovery_that_the_store_lacks() {
    let (store, _) = store(1, 100);
    let (from, to, folder) = (KernelId(1), KernelId(0), store.kernel(KernelId(0)));
    let tail = Segment::decode(to, &folder.get("tail").unwrap().unwrap()).unwrap();
    let (mut batches, era) = (tail.batches().unwrap(), Era(1));
    let (batch, cut, ack, first, count, messages, probe, resend) = Default::default();
    let question =
        Packet { from, to, era, batch, hash: 0, cut, ack, first, count, messages, probe, resend };
    let time = Batch::decode(&batches.last().unwrap().batch).unwrap().time;
    let batch = Batch { time, inputs: vec![Input::Packet(question)], ..Batch::default() }.encode();
    batches.push(Recorded { index: tail.span().last.next(), batch, hash: Hash::default() });
    let tail = Segment::new(to, &mut tail.before().clone(), &batches).unwrap();
    folder.put("tail", tail.encode()).unwrap();
    assert!(shortfalls(&store).contains("kernel 1 ends before its forced recovery"));
}

#[test]
fn an_export_is_short_if_one_kernel_holds_the_others_back_by_more_than_a_few_seconds() {
    assert_eq!(shortfalls(&store(1, 50).0), "");
    let words = shortfalls(&store(1000, 50).0);
    assert!(
        words.contains("of kernel 0, which took") && words.contains("of kernel 1 that"),
        "{words}"
    );
}

#[test]
fn an_export_ends_before_a_gap_in_the_store_and_goes_on_once_that_is_filled() {
    let ((store, files), exported) = (store(1, 100), MemoryStore::default());
    let export = || export(&store, &exported, &Progress::default()).unwrap();
    let names = files.list("kernels/1/history").unwrap();
    let (name, file) = files.files().remove_entry(&names[1]).unwrap();
    let gap = Span::parse(name.strip_prefix("kernels/1/").unwrap()).unwrap().first;
    let short = export();
    assert!(short.short[0].contains(&format!("lacks batch {gap} of kernel 1")), "{short:?}");
    assert!(short.kernels[1].batch < gap);

    files.put(&name, file).unwrap();
    assert!(export().short.is_empty());
    // The export has it now, so the store need not.
    files.delete(&name).unwrap();
    assert!(export().short.is_empty());
}

#[test]
fn an_export_tells_a_kernel_that_could_not_upload_from_an_idle_one() {
    let (store, _) = store(1, 100);
    let turn = |kernel, after_ms: u32, batches: &[Recorded]| {
        let disk = Arc::new(MemoryStore::default());
        let reader = Reader::new(KernelId(kernel), store.settings().clone(), disk);
        let mut uploader = Uploader::new(&reader, store.clone(), 1);
        (0..5).for_each(|_| uploader.round(true, || batches.to_vec()).unwrap());
        uploader.mark_current(Time(1_900_000_000_000 + u64::from(after_ms))).unwrap();
    };
    let mark = |kernel, after_ms| {
        // A kernel that is not exported uploads, and so moves the store's own mark.
        let batch = Batch::default().encode();
        turn(
            3 + after_ms,
            after_ms,
            &[Recorded { index: BatchIndex(1), batch, hash: Hash::default() }],
        );
        turn(kernel, after_ms, &[]);
    };
    (0..3).for_each(|kernel| mark(kernel, 0));
    assert_eq!(shortfalls(&store), "");
    [0, 2].into_iter().for_each(|kernel| mark(kernel, 3_600_000));
    assert!(shortfalls(&store).starts_with("kernel 1 stopped writing"));
    mark(1, 3_590_000);
    assert_eq!(shortfalls(&store), "");
}

/// Replicas that have what a store has, and hear no leader.
struct Leaderless(SharedStore);

impl Origin for Leaderless {
    fn kernels(&self) -> u32 {
        self.0.kernels()
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        self.0.replicas(kernel)
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(Inventory { may_be_behind: true, ..self.0.inventory(kernel).unwrap() }.encode())
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        self.0.file(node, kernel, name)
    }
}

#[test]
fn a_replica_that_may_be_behind_proves_no_absence() {
    let record = Record::of(&tangle(&Settings::new(3), Weather::Calm, 1));
    let mut late = record.deliveries.iter().find_map(|it| it.admitted).unwrap();
    late.batch.0 += 1_000_000;
    let ends = vec![serde_json::json!({"batch": 1_000_000, "hash_start": ""}); 3];
    let snapshot = serde_json::json!({"id": "s", "time_ms": 0, "close": false, "kernels": ends});
    let (snapshot, folder) =
        (serde_json::from_value(snapshot).unwrap(), tempfile::tempdir().unwrap());
    let are_absent = |origin: &dyn Origin| {
        let history = Live::open(origin).unwrap();
        let auditor = Auditor::new(&history, &SANDBOX, &record.progress);
        let errors = [
            auditor.trace(Subject::Request(late), 100).err(),
            auditor.tabulate_snapshot(&snapshot, folder.path()).err(),
        ];
        errors.map(|error| matches!(error.unwrap(), AuditError::Absent(_)))
    };
    let (store, _) = store(1, 100);
    assert_eq!(are_absent(&store), [true; 2]);
    assert_eq!(are_absent(&Leaderless(store)), [false; 2]);
}
