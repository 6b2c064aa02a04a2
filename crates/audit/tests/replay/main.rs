//! Exports from real archives to a real folder, and replays it, whole and tampered with.

mod gaps;
mod recoveries;
#[path = "../../../storage/tests/archive/script.rs"]
mod script;

use std::sync::{Arc, LazyLock, Mutex};
use std::{fs, io};

use bytes::Bytes;
use crank_audit::{
    Auditor, Export, ExportError, Exported, ObjectStore, Options, Origin, Progress, RestoreError,
    SharedStore, Verdict, export,
};
use crank_kernel::{Batch, BatchIndex, Hash, KernelId};
use crank_node::NodeId;
use crank_node::archive::{Order, Recorded, Report};
use crank_storage::segment::{Segment, Span};
use crank_storage::{
    Archive, ArchiveConfig, MemoryStore, Reader, Store, StoreError, Tuning, envelope,
};
use script::{SANDBOX, SPAN, script, settings};
use serde_json::{Value, json};

static SCRIPTS: LazyLock<[Vec<Recorded>; 2]> =
    LazyLock::new(|| [0, 1].map(|kernel| script(KernelId(kernel), settings(2), 30, 5)));

const FROM_START: Options = Options { kernel: None, until: None, from_start: true, from: None };

/// For each node and kernel, an archive's store and the replica's tail.
struct Cluster(Vec<[(MemoryStore, Vec<Recorded>); 2]>);

impl Cluster {
    /// Each node has got as far as one of these batches.
    fn new(scripts: &[Vec<Recorded>; 2], reached: &[usize]) -> Self {
        let node = |&reached| [0, 1].map(|id| archive(id, &scripts[id as usize][..reached]));
        Self(reached.iter().map(node).collect())
    }

    fn reader(&self, node: NodeId, kernel: KernelId) -> io::Result<(Reader, Vec<Recorded>)> {
        let node = self.0.get(node.0 as usize - 1).ok_or(io::ErrorKind::ConnectionRefused)?;
        let (store, tail) = node[kernel.0 as usize].clone();
        Ok((Reader::new(kernel, settings(2), Arc::new(store)), tail))
    }

    fn export(&self, store: &dyn Store) -> Result<Exported, ExportError> {
        export(self, store, &Progress::default())
    }
}

impl Origin for Cluster {
    fn kernels(&self) -> u32 {
        2
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        [3, 1, 2].map(NodeId).into()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let (reader, tail) = self.reader(node, kernel)?;
        Ok(reader.inventory(tail).unwrap())
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        Ok(self.reader(node, kernel)?.0.file(name).unwrap().ok_or(io::ErrorKind::NotFound)?)
    }
}

fn archive(id: u32, script: &[Recorded]) -> (MemoryStore, Vec<Recorded>) {
    let store = MemoryStore::default();
    let (kernel, sandbox, tuning) = (KernelId(id), SANDBOX.clone(), Tuning::tiny());
    let config = ArchiveConfig { kernel, settings: settings(2), sandbox, tuning };
    let mut archive = Archive::new(config, Arc::new(store.clone()));
    let mut reports = archive.handle(Order::Load { at_least: BatchIndex(0) }).unwrap().reports;
    let Report::Loaded { mut kernel, .. } =
        reports.remove(reports.iter().position(|it| matches!(it, Report::Loaded { .. })).unwrap())
    else {
        panic!("not loaded")
    };
    let spans = script.chunks_exact(SPAN as usize);
    let tail = spans.remainder().to_vec();
    for batches in spans {
        for recorded in batches {
            kernel.run(&Batch::decode(&recorded.batch).unwrap()).unwrap();
        }
        let delta = kernel.checkpoint();
        archive.handle(Order::Seal { delta, batches: batches.to_vec() }).unwrap();
        archive.handle(Order::Keep(kernel.batch())).unwrap();
    }
    (store, tail)
}

fn exported() -> MemoryStore {
    let store = MemoryStore::default();
    Cluster::new(&SCRIPTS, &[30]).export(&store).unwrap();
    store
}

fn replay(store: &(impl Store + Clone + 'static), options: Options) -> Verdict {
    let export = Export::open(Arc::new(store.clone())).unwrap();
    Auditor::new(&export, &SANDBOX, &Progress::default()).replay(&options)
}

fn assert_ends_at(verdict: &Verdict, batch: usize) {
    assert!(verdict.ok, "{verdict:?}");
    let ends: Vec<_> = verdict.kernels.iter().map(|end| (end.batch, end.hash)).collect();
    assert_eq!(ends, SCRIPTS.each_ref().map(|all| (all[batch - 1].index, all[batch - 1].hash)));
}

/// A store in which every read of a name with this in it fails.
#[derive(Clone)]
struct Throttled(MemoryStore, &'static str);

impl Throttled {
    fn check(&self, name: &str) -> Result<&MemoryStore, StoreError> {
        if name.contains(self.1) { Err(StoreError::Failed("SlowDown".into())) } else { Ok(&self.0) }
    }
}

impl Store for Throttled {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.check(name)?.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.check(folder)?.list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.0.delete(name)
    }
}

/// Exports from a shared store, whose files lie as those of an export do.
fn export_from(files: impl Store + 'static) -> Result<Exported, ExportError> {
    let shared = SharedStore::new(Arc::new(files), "it".into(), settings(2));
    shared.claim().unwrap();
    export(&shared, &MemoryStore::default(), &Progress::default())
}

#[test]
fn a_read_that_fails_is_reported_with_its_cause_and_not_as_an_absent_file() {
    let files = exported();
    for folder in ["/history/", "/checkpoints/", "/pieces/"] {
        let throttled = Throttled(files.clone(), folder);
        let error = export_from(throttled.clone()).expect_err(folder).to_string();
        assert!(error.contains("from the shared store: SlowDown"), "{error}");
        let verdict = replay(&throttled, FROM_START);
        assert!(verdict.errors[0].error.contains("SlowDown"), "{verdict:?}");
    }
    let error = Cluster::new(&SCRIPTS, &[4]).export(&Throttled(files, "index")).unwrap_err();
    assert!(matches!(error, ExportError::Store(_)), "{error}");
}

#[test]
fn a_checkpoint_that_lacks_a_piece_is_named() {
    let files = exported();
    assert!(export_from(files.clone()).unwrap().incomplete_checkpoints.is_empty());
    files.delete(&files.list("kernels/1/pieces").unwrap()[0]).unwrap();
    let incomplete = export_from(files).unwrap().incomplete_checkpoints;
    assert!(incomplete[0].starts_with("kernels/1/checkpoints/"), "{incomplete:?}");
}

/// A cluster whose shared store is down, and whose node 1 goes down once it has listed its files.
struct Outage(Cluster);

impl Origin for Outage {
    fn kernels(&self) -> u32 {
        self.0.kernels()
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        self.0.replicas(kernel)
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let (reader, tail) = self.0.reader(node, kernel)?;
        let store = Throttled(MemoryStore::default(), "");
        Ok(reader.sharing(Arc::new(store)).inventory(tail).unwrap())
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        match node {
            NodeId(1) => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => self.0.file(node, kernel, name),
        }
    }
}

#[test]
fn an_outage_fails_an_export_only_if_no_other_copy_is_found_and_is_then_named() {
    let (cluster, store) = (Outage(Cluster::new(&SCRIPTS, &[30, 30])), MemoryStore::default());
    export(&cluster, &store, &Progress::default()).unwrap();
    assert!(store.files().keys().eq(exported().files().keys()));

    for [_, (disk, _)] in &cluster.0.0 {
        disk.delete(&disk.list("history").unwrap()[0]).unwrap();
    }
    let error = export(&cluster, &MemoryStore::default(), &Progress::default()).unwrap_err();
    assert!(error.to_string().contains("from the shared store: SlowDown"), "{error}");
}

/// Replaces or removes one of kernel 1's files, and makes the index agree, as a forger would.
fn forge(store: &MemoryStore, name: &str, file: Option<Bytes>) {
    let mut index: Value = envelope::unwrap_json(&store.files()["index.json"]).unwrap();
    let files = index["kernels"][1]["files"].as_object_mut().unwrap();
    files.remove(name).unwrap();
    if let Some(file) = file {
        files.insert(name.into(), Hash::of(&file).to_string().into());
        store.put(&format!("kernels/1/{name}"), file).unwrap();
    }
    store.put("index.json", envelope::wrap_json(&index)).unwrap();
}

#[test]
fn a_folder_replays_to_the_replicas_hashes_from_either_start() {
    let folder = tempfile::tempdir().unwrap();
    let store = ObjectStore::create(folder.path().join("export")).unwrap();
    Cluster::new(&SCRIPTS, &[14, 30]).export(&store).unwrap();
    assert!(fs::read_to_string(folder.path().join("export/index.json")).is_ok());

    let (full, quick) = (replay(&store, FROM_START), replay(&store, Options::default()));
    assert_ends_at(&full, 30);
    assert_ends_at(&quick, 30);
    let deliveries = full.kernels[0].deliveries;
    assert!(deliveries > 100);
    assert_eq!(
        serde_json::to_value(&quick).unwrap()["kernels"][0],
        json!({"kernel": 0, "batch": 30, "hash": SCRIPTS[0][29].hash.to_string(),
               "deliveries": deliveries, "from": 28})
    );
    for until in [1, 7, 28, 29] {
        let options = Options { until: Some(BatchIndex(until)), ..Options::default() };
        assert_ends_at(&replay(&store, options), until as usize);
    }

    let (seen, progress) = (Mutex::new(Vec::new()), Progress::default());
    let options = Options { kernel: Some(KernelId(1)), ..FROM_START };
    let export = Export::open(Arc::new(store.clone())).unwrap();
    Auditor::new(&export, &SANDBOX, &progress).replay_with(&options, |id, kernel| {
        seen.lock().unwrap().push((id, kernel.batch()));
    });
    assert_eq!(seen.into_inner().unwrap(), [(KernelId(1), BatchIndex(30))]);
    assert_eq!((progress.done(), progress.total()), (30, 30));
    assert!(!replay(&store, Options { kernel: Some(KernelId(2)), ..FROM_START }).ok);
}

#[test]
fn a_cluster_that_has_done_nothing_exports_too() {
    let store = MemoryStore::default();
    Cluster::new(&SCRIPTS, &[0]).export(&store).unwrap();
    assert!(replay(&store, FROM_START).ok);
}

#[test]
fn any_file_changed_cut_or_missing_is_named() {
    let store = exported();
    let files = store.files().clone();
    for (name, sound) in &files {
        let flipped = |at: usize| {
            let mut bytes = sound.to_vec();
            bytes[at] ^= 1;
            Some(Bytes::from(bytes))
        };
        let cut = Some(sound.slice(..sound.len() - 1));
        for file in [flipped(0), flipped(sound.len() / 2), flipped(sound.len() - 1), cut, None] {
            store.files().remove(name);
            store.files().extend(file.map(|file| (name.clone(), file)));
            if name == "index.json" {
                assert!(Export::open(Arc::new(store.clone())).is_err());
                continue;
            }
            for options in
                [Options::default(), Options { until: Some(BatchIndex(1)), ..FROM_START }]
            {
                let verdict = replay(&store, options);
                let [finding] = &verdict.errors[..] else { panic!("{name}: {verdict:?}") };
                assert!(!verdict.ok && finding.file == *name, "{name}: {finding}");
                let span = Span::parse(name.splitn(3, '/').last().unwrap());
                assert_eq!(finding.batch, span.map_or(BatchIndex(28), |span| span.first));
            }
        }
        store.put(name, sound.clone()).unwrap();
    }
}

#[test]
fn a_forgery_with_good_checksums_is_caught_by_running_it() {
    let honest = &SCRIPTS[1][8..12];
    let mut altered = honest.to_vec();
    let batch = Batch::decode(&altered[1].batch).unwrap();
    altered[1].batch = Batch { inputs: batch.inputs[1..].to_vec(), ..batch }.encode();
    let segment = |batches, root: Option<Hash>| {
        let mut summary = crank_storage::Summary::default();
        SCRIPTS[1][..8].iter().for_each(|batch| summary.advance(batch));
        let segment = Segment::new(KernelId(1), &mut summary, batches)?;
        Some(root.into_iter().fold(segment, |it, root| it.attested(root, vec![])).encode())
    };

    let middle = Span { first: BatchIndex(9), last: BatchIndex(12) }.name();
    let tail = Span { first: BatchIndex(29), last: BatchIndex(30) }.name();
    for (name, file, batch, words) in [
        (&middle, segment(&altered, None), 10, "hash"),
        (&middle, segment(honest, Some(Hash::of(b"root"))), 12, "root"),
        (&middle, None, 9, "no segment"),
        (&tail, None, 29, "does not end"),
    ] {
        let store = exported();
        forge(&store, name, file);
        let findings = match Export::open(Arc::new(store.clone())) {
            Err(crank_audit::IndexError::Incomplete(finding)) => vec![finding],
            _ => replay(&store, FROM_START).errors,
        };
        let [finding] = &findings[..] else { panic!("{findings:?}") };
        assert_eq!((finding.kernel, finding.batch), (KernelId(1), BatchIndex(batch)));
        assert!(finding.error.contains(words), "{finding}");
    }
}

#[test]
fn an_export_takes_each_file_from_whoever_has_it_intact() {
    let cluster = Cluster::new(&SCRIPTS, &[30, 30]);
    let names: Vec<_> = cluster.0[0][0].0.files().keys().cloned().collect();
    for (place, name) in names.iter().enumerate() {
        cluster.0[place % 2][0].0.put(name, "rot".into()).unwrap();
    }
    let store = MemoryStore::default();
    cluster.export(&store).unwrap();
    assert!(*store.files() == *exported().files());

    // A checkpoint can be done without; a batch cannot.
    let ruin = |name| cluster.0.iter().for_each(|node| node[0].0.delete(name).unwrap());
    ruin(names.last().unwrap());
    let store = MemoryStore::default();
    cluster.export(&store).unwrap();
    assert_ends_at(&replay(&store, Options::default()), 30);
    ruin(&names[2]);
    let error = cluster.export(&MemoryStore::default()).unwrap_err();
    assert!(matches!(error, ExportError::Missing(KernelId(0), BatchIndex(5))), "{error}");
    let error = Cluster(Vec::new()).export(&store).unwrap_err();
    assert!(matches!(error, ExportError::Unreachable(..)), "{error}");
}

/// Node 3, which is asked first, holds segments that a forced recovery gave up, and its manifest is lost.
#[test]
fn given_up_segments_of_a_replica_without_a_manifest_are_not_exported() {
    let given_up = [0, 1].map(|kernel| script(KernelId(kernel), settings(2), 40, 4));
    let mut cluster = Cluster::new(&SCRIPTS, &[30, 30]);
    cluster.0.extend(Cluster::new(&given_up, &[40]).0);
    cluster.0[2].iter().for_each(|(store, _)| store.put("checkpoint", "rot".into()).unwrap());
    let store = MemoryStore::default();
    cluster.export(&store).unwrap();
    assert!(*store.files() == *exported().files());
}

#[test]
fn an_export_fails_if_no_checkpoint_or_tail_shows_which_segments_are_history() {
    let cluster = Cluster::new(&SCRIPTS, &[28, 28]);
    cluster.0.iter().for_each(|node| node[0].0.put("checkpoint", "rot".into()).unwrap());
    let error = cluster.export(&MemoryStore::default()).unwrap_err();
    assert!(error.to_string().contains("may have been given up"), "{error}");
}

/// Node 3, which is asked first, has a checkpoint of another past.
#[test]
fn an_export_takes_only_segments_that_join_the_latest_checkpoint() {
    let given_up = [0, 1].map(|kernel| script(KernelId(kernel), settings(2), 20, 4));
    let mut cluster = Cluster::new(&SCRIPTS, &[30, 30]);
    cluster.0.extend(Cluster::new(&given_up, &[20]).0);
    let store = MemoryStore::default();
    cluster.export(&store).unwrap();
    assert!(*store.files() == *exported().files());

    let name = Span { first: BatchIndex(5), last: BatchIndex(8) }.name();
    cluster.0[..2].iter().for_each(|node| node[0].0.delete(&name).unwrap());
    let store = MemoryStore::default();
    let short = cluster.export(&store).unwrap().short;
    assert_eq!(short, ["batches 1 to 8 of kernel 0 have no copy that joins its history"]);
    assert!(!store.files().contains_key(&format!("kernels/0/{name}")));
    let whole = exported().files().clone();
    assert!(store.list("kernels").unwrap().iter().all(|name| store.files()[name] == whole[name]));
}

#[test]
fn a_second_export_adds_to_the_first_and_never_overwrites_another_history() {
    let store = MemoryStore::default();
    let first = Cluster::new(&SCRIPTS, &[18]).export(&store).unwrap();
    let earlier = store.files().clone();
    let second = Cluster::new(&SCRIPTS, &[30]).export(&store).unwrap();
    assert!(second.bytes < first.bytes);
    // It is what one export would have made, and has the first one's checkpoint besides.
    let both = store.files().clone();
    let mut expected = earlier;
    expected.retain(|name, _| name.contains("/checkpoints/") || name.contains("/pieces/"));
    expected.extend(exported().files().clone());
    expected.insert("index.json".into(), both["index.json"].clone());
    assert!(both == expected, "{:?}", both.keys());
    assert_ends_at(&replay(&store, FROM_START), 30);

    let others = [0, 1].map(|kernel| script(KernelId(kernel), settings(2), 32, 4));
    for cluster in [Cluster::new(&others, &[32]), Cluster::new(&SCRIPTS, &[29])] {
        assert!(matches!(cluster.export(&store), Err(ExportError::Occupied(_))));
        assert!(*store.files() == both);
    }
}

/// A cluster that was founded on it could never be exported.
#[test]
fn a_checkpoint_with_a_false_summary_is_not_passed_and_then_restored() {
    use crank_storage::checkpoint::{Manifest, landmark};
    let (store, name) = (exported(), landmark::name(BatchIndex(28)));
    let file = store.files()[&format!("kernels/1/{name}")].clone();
    let mut manifest = Manifest::decode(KernelId(1), &file).unwrap();
    manifest.summary.digest = Hash::of(b"another past");
    manifest.checkpoint.history = manifest.summary.fingerprint();
    forge(&store, &name, Some(manifest.encode()));
    assert!(!replay(&store, FROM_START).ok && !replay(&store, Options::default()).ok);
    assert!(restore(&store, 0, None).is_ok() && restore(&store, 1, None).is_err());
}

#[test]
fn a_segment_with_a_false_summary_is_neither_passed_nor_restored() {
    // The first has no segment before it, and the last no checkpoint after it.
    for (first, last) in [(1, 4), (13, 16), (29, 30)] {
        let (store, span) = (exported(), Span { first: BatchIndex(first), last: BatchIndex(last) });
        let true_one = Export::open(Arc::new(store.clone())).unwrap().segment(KernelId(1), span);
        let true_one = true_one.unwrap();
        let mut before = true_one.before().clone();
        before.era.0 += 1;
        let forged = Segment::new(KernelId(1), &mut before, &true_one.batches().unwrap()).unwrap();
        forge(&store, &span.name(), Some(forged.encode()));
        assert!(!replay(&store, FROM_START).ok && !replay(&store, Options::default()).ok);
        assert!(restore(&store, 1, None).is_err());
    }
}

#[test]
fn a_restore_leaves_on_the_disk_only_what_the_shared_store_does_not_take() {
    let without_checkpoint = exported();
    forge(&without_checkpoint, "checkpoints/0000000000000028", None);
    for export in [exported(), without_checkpoint] {
        let shared = MemoryStore::default();
        let counts =
            |disk: MemoryStore| [&disk, &shared].map(|it| it.list("history").unwrap().len());
        let disk = restore(&export, 1, Some(&shared)).unwrap();
        let reader = Reader::new(KernelId(1), settings(2), Arc::new(disk.clone()));
        let reader = reader.sharing(Arc::new(shared.clone()));
        assert!(SCRIPTS[1].iter().all(|it| reader.hash(it.index).unwrap() == Some(it.hash)));
        assert_eq!(counts(disk), [1, 8]);

        shared.put(&shared.list("history").unwrap()[2], "rot".into()).unwrap();
        assert_eq!(counts(restore(&export, 1, Some(&shared)).unwrap()), [7, 8]);
    }
}

/// Restores a kernel onto a new disk.
fn restore(
    export: &MemoryStore,
    kernel: u32,
    shared: Option<&MemoryStore>,
) -> Result<MemoryStore, RestoreError> {
    let (export, disk) = (Export::open(Arc::new(export.clone())).unwrap(), MemoryStore::default());
    let store: Arc<dyn Store> = Arc::new(disk.clone());
    let (kernel, sandbox, tuning) = (KernelId(kernel), SANDBOX.clone(), Tuning::tiny());
    let config = ArchiveConfig { kernel, settings: settings(2), sandbox, tuning };
    let mut archive = Archive::new(config, Arc::clone(&store));
    if let Some(shared) = shared {
        archive = archive.sharing(Arc::new(shared.clone()));
    }
    let restored = export.restore_into(kernel, &store, archive, &SANDBOX)?;
    restored.begin(&Auditor::new(&export, &SANDBOX, &Progress::default()).sequel(1)?).map(|_| disk)
}

#[test]
fn a_tail_that_other_replicas_contradict_is_not_exported() {
    for spoiled in 0..3 {
        // Batches 29 and 30 are in the tails. The spoiled replica is as far as any other, or the furthest.
        for others in [30, 29] {
            let reached = [0, 1, 2].map(|node| if node == spoiled { 30 } else { others });
            let mut cluster = Cluster::new(&SCRIPTS, &reached);
            cluster.0[spoiled][1].1[0].hash.0[0] ^= 1;
            let store = MemoryStore::default();
            let exported = cluster.export(&store).unwrap();
            assert_eq!(exported.kernels[1].batch, BatchIndex(others as u64));
            assert!(replay(&store, FROM_START).ok);
        }
    }
    let mut cluster = Cluster::new(&SCRIPTS, &[30, 30]);
    cluster.0[0][1].1[0].hash.0[0] ^= 1;
    let error = cluster.export(&MemoryStore::default()).unwrap_err();
    assert!(matches!(error, ExportError::Disputed(KernelId(1), BatchIndex(29))), "{error}");
}

/// A store whose key may not delete.
struct Keeping(MemoryStore);

impl Store for Keeping {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.list(folder)
    }

    fn delete(&self, _: &str) -> Result<(), StoreError> {
        Err(StoreError::Failed("AccessDenied".into()))
    }
}

#[test]
fn an_export_grows_under_a_key_that_may_not_delete() {
    let store = Keeping(MemoryStore::default());
    assert_eq!(Cluster::new(&SCRIPTS, &[13, 13, 13]).export(&store).unwrap().left_over, None);
    let grown = Cluster::new(&SCRIPTS, &[30, 30, 30]).export(&store).unwrap();
    assert!(grown.short.is_empty() && grown.left_over.unwrap().contains("AccessDenied"));
}
