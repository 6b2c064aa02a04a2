//! Checkpoints, history and exports, damaged or forged. Whatever is accepted must be the truth.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use crank_audit::{Auditor, Export, Options, Origin, Progress};
use crank_kernel::{Batch, BatchIndex, Hash, KernelId};
use crank_node::NodeId;
use crank_node::archive::{Order, Recorded, Report};
use crank_storage::{Archive, ArchiveConfig, MemoryStore, Reader, Tuning, envelope};
use serde_json::Value;

use crate::bend;
use crate::market::{HISTORY, KERNELS, SANDBOX, newborn, settings};

const BATCHES_A_SEGMENT: usize = 6;
const INDEX: &str = "index.json";

type Files = BTreeMap<String, Bytes>;

/// One kernel's archive, and the hash of each of its batches from 0.
struct Kept {
    files: Files,
    hashes: Vec<Hash>,
}

struct Archives([Kept; 2]);

static ARCHIVES: LazyLock<Archives> =
    LazyLock::new(|| Archives([0, 1].map(|id| keep(KernelId(id)))));

static EXPORT: LazyLock<Files> = LazyLock::new(|| {
    let store = MemoryStore::default();
    crank_audit::export(&*ARCHIVES, &store, &Progress::default()).unwrap();
    let mut files = store.files().clone();
    let index = take_index(&mut files);
    let export = forge(files, index, 0..KERNELS as usize).expect("a forger gets past the index");
    let options = Options { kernel: None, until: None, from_start: true, from: None };
    let verdict = Auditor::new(&export, &SANDBOX, &Progress::default()).replay(&options);
    assert!(verdict.ok, "nothing to bend: {:?}", verdict.errors);
    store.files().clone()
});

pub fn load(choices: &mut Unstructured<'_>) -> Result<()> {
    let Kept { files, hashes } = &ARCHIVES.0[0];
    let store = store_of(spoil(files.clone(), choices)?);
    let mut archive = archive(KernelId(0), store.clone());
    let load = Order::Load { at_least: BatchIndex(choices.int_in_range(0..=30)?) };
    for order in [load].into_iter().chain((0..12).map(|_| Order::Tick)) {
        for report in archive.handle(order).expect("damage does not stop a node").reports {
            if let Report::Loaded { kernel, .. } = report {
                assert_eq!(kernel.hash(), hashes[kernel.batch().0 as usize]);
            }
        }
    }
    let reader = Reader::new(KernelId(0), settings(), store);
    let _ = (reader.inventory(Vec::new()), reader.hash(BatchIndex(choices.int_in_range(0..=30)?)));
    Ok(())
}

pub fn replay(choices: &mut Unstructured<'_>) -> Result<()> {
    let mut files = EXPORT.clone();
    let mut index = take_index(&mut files);
    if choices.arbitrary()? {
        files = spoil(files, choices)?;
    } else {
        bend::field(&mut index, choices)?;
    }
    let mended = (0..2).filter(|_| choices.arbitrary().unwrap_or(true));
    let Some(export) = forge(files, index, mended) else { return Ok(()) };
    let until = choices.arbitrary::<Option<u8>>()?.map(|batch| BatchIndex(batch.into()));
    let options = Options { kernel: None, until, from_start: choices.arbitrary()?, from: None };
    for (id, Kept { hashes, .. }) in (0..).zip(&ARCHIVES.0) {
        let options = Options { kernel: Some(KernelId(id)), ..options };
        let verdict = Auditor::new(&export, &SANDBOX, &Progress::default()).replay(&options);
        // With other settings it is another history, which only a hash from outside can tell.
        if let ([end], true) = (&verdict.kernels[..], *export.settings() == settings()) {
            assert_eq!(end.hash, hashes[end.batch.0 as usize]);
        }
    }
    Ok(())
}

fn take_index(files: &mut Files) -> Value {
    envelope::unwrap_json(&files.remove(INDEX).unwrap()).unwrap()
}

/// Makes the index agree with these kernels' files, as a forger would, and opens the result.
fn forge(
    mut files: Files,
    mut index: Value,
    kernels: impl Iterator<Item = usize>,
) -> Option<Export> {
    for kernel in kernels {
        let folder = format!("kernels/{kernel}/");
        let listed = files.iter().filter_map(|(name, file)| {
            Some((name.strip_prefix(&folder)?, Hash::of(file).to_string()))
        });
        index["kernels"][kernel]["files"] = listed.collect();
    }
    files.insert(INDEX.into(), envelope::wrap_json(&index));
    Export::open(store_of(files)).ok()
}

fn spoil(mut files: Files, choices: &mut Unstructured<'_>) -> Result<Files> {
    for _ in 0..choices.int_in_range(1..=3)? {
        let name = files.keys().nth(choices.choose_index(files.len())?).unwrap().clone();
        let file = files.remove(&name).unwrap();
        let (name, file) = match choices.int_in_range(0..=5)? {
            0 => continue,
            1 => (name, bend::bytes(&file, choices)?.into()),
            2 => (name, files.values().nth(choices.choose_index(files.len())?).unwrap().clone()),
            3 => (String::from_utf8_lossy(&bend::bytes(name.as_bytes(), choices)?).into(), file),
            _ => (name, bend::sealed(&file, choices)?),
        };
        files.insert(name, file);
    }
    Ok(files)
}

fn keep(id: KernelId) -> Kept {
    let store = store_of(Files::new());
    let (mut archive, mut kernel) = (archive(id, store.clone()), newborn(id));
    archive.handle(Order::Load { at_least: BatchIndex(0) }).unwrap();
    let mut hashes = vec![kernel.hash()];
    for segment in HISTORY[id.0 as usize].chunks(BATCHES_A_SEGMENT) {
        let run = |batch: &Batch| {
            let outputs = kernel.run(batch).unwrap();
            hashes.push(outputs.hash);
            Recorded { index: outputs.batch, batch: batch.encode(), hash: outputs.hash }
        };
        let batches = segment.iter().map(run).collect();
        archive.handle(Order::Seal { delta: kernel.checkpoint(), batches }).unwrap();
        archive.handle(Order::Keep(kernel.batch())).unwrap();
    }
    let files = store.files().clone();
    let load = Order::Load { at_least: kernel.batch() };
    let reports = self::archive(id, store_of(files.clone())).handle(load).unwrap().reports;
    assert!(reports.iter().any(|it| matches!(it, Report::Loaded { .. })), "nothing to bend");
    Kept { files, hashes }
}

fn archive(kernel: KernelId, store: Arc<MemoryStore>) -> Archive {
    let (settings, sandbox, tuning) = (settings(), SANDBOX.clone(), Tuning::tiny());
    Archive::new(ArchiveConfig { kernel, settings, sandbox, tuning }, store)
}

fn store_of(files: Files) -> Arc<MemoryStore> {
    let store = MemoryStore::default();
    *store.files() = files;
    Arc::new(store)
}

impl Origin for Archives {
    fn kernels(&self) -> u32 {
        KERNELS
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![NodeId(1)]
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let store = store_of(self.0[kernel.0 as usize].files.clone());
        Reader::new(kernel, settings(), store).inventory(Vec::new()).map_err(io::Error::other)
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        Ok(self.0[kernel.0 as usize].files[name].clone())
    }
}
