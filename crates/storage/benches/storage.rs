//! What the log and the archive cost, in the system's temporary folder: `cargo bench -p crank-storage`.

#[path = "../tests/archive/script.rs"]
mod script;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Kernel, KernelId, Settings};
use crank_node::archive::{Order, Report};
use crank_node::{Entry, NodeId, Position, Write, WriteId};
use crank_storage::{
    Archive, ArchiveConfig, Folder, Identity, ObjectStore, OnDamage, Store, StoreError, Tuning,
};

fn main() {
    log(1, 4096);
    log(64, 1024);
    archive();
}

/// One entry for each replica in each write, for three laps of the files.
fn log(replicas: u32, entry_bytes: usize) {
    let (_root, folder) = folder();
    let hosted: Vec<_> = (0..replicas).map(KernelId).collect();
    let (mut log, _) = folder.open_log(&hosted, OnDamage::Refuse).unwrap();
    let lap_bytes = crank_storage::LogSizes::for_replicas(hosted.len()).total_bytes;
    let lap = lap_bytes / (entry_bytes * hosted.len()) as u64;
    let batch = Bytes::from(vec![7; entry_bytes]);
    let time_write = |index: u64| {
        let position = Position { term: 1, index: BatchIndex(index) };
        let write = |&kernel: &KernelId| Write {
            id: WriteId(index * 1000 + u64::from(kernel.0)),
            kernel,
            clear: false,
            cut: index.is_multiple_of(1000).then(|| BatchIndex(index - 500)),
            entries: vec![Entry { position, batch: batch.clone() }],
            label: Bytes::from_static(&[0; 40]),
        };
        let writes: Vec<_> = hosted.iter().map(write).collect();
        timed(|| log.write(&writes).unwrap()).1
    };
    let mut waits: Vec<_> = (1..=3 * lap).map(time_write).collect();
    for (name, waits) in ["new files", "", "recycled"].iter().zip(waits.chunks_mut(lap as usize)) {
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        if !name.is_empty() {
            println!("log, {replicas} x {entry_bytes} B, {name}: p50 {p50:.0?}, p99 {p99:.0?}");
        }
    }
    drop(log);
    let (_, opening) = timed(|| folder.open_log(&hosted, OnDamage::Refuse).unwrap());
    println!("log, {replicas} replicas, {} MiB of files: opens in {opening:.0?}", lap_bytes >> 20);
}

/// An hour of batch time, so four windows of keys, with a checkpoint every four seconds.
fn archive() {
    const BATCHES: u64 = 3600;
    const TRADES: u64 = 200;
    let (_root, folder) = folder();
    let (kernel, sandbox) = (KernelId(0), script::SANDBOX.clone());
    let settings =
        Settings { key_window_ms: Settings::new(1).key_window_ms, ..script::settings(1) };
    let script = script::script(kernel, settings.clone(), BATCHES, TRADES);
    let store = Arc::new(Counted(folder.store(kernel).unwrap(), Mutex::default()));
    let config = ArchiveConfig { kernel, settings, sandbox, tuning: Tuning::default() };
    let mut archive = Archive::new(config, store.clone());

    let mut kernel = load(&mut archive);
    let (mut seals, mut keeps, mut fresh_bytes) = (Vec::new(), Vec::new(), 0);
    for batches in script.chunks(script::SPAN as usize) {
        for recorded in batches {
            kernel.run(&Batch::decode(&recorded.batch).unwrap()).unwrap();
        }
        let seal = Order::Seal { delta: kernel.checkpoint(), batches: batches.to_vec() };
        seals.push(timed(|| archive.handle(seal).unwrap()).1);
        let first_put = store.1.lock().unwrap().len();
        keeps.push(timed(|| archive.handle(Order::Keep(kernel.batch())).unwrap()).1);
        // What is written before the segment is the new layer. What comes after is merging.
        let puts = store.1.lock().unwrap();
        let fresh = puts[first_put..].iter().take_while(|(name, _)| name.starts_with("pieces"));
        fresh_bytes += fresh.map(|(_, bytes)| bytes).sum::<usize>();
    }
    for (name, mut waits) in [("seal", seals), ("keep", keeps)] {
        waits.sort();
        println!(
            "{name}: p50 {:.1?}, slowest {:.1?}",
            waits[waits.len() / 2],
            waits[waits.len() - 1]
        );
    }

    let written = |folder| {
        let puts = store.1.lock().unwrap();
        puts.iter().filter(|(name, _)| name.starts_with(folder)).map(|put| put.1).sum::<usize>()
    };
    let logged: usize = script.iter().map(|recorded| recorded.batch.len()).sum();
    let each = |bytes: usize| bytes as u64 / (BATCHES * TRADES);
    println!("a settlement: {} B of log, {} B of history", each(logged), each(written("history")));
    println!("  {} B of new layers, {} B with merging", each(fresh_bytes), each(written("pieces")));
    let pieces = store.list("pieces").unwrap();
    let on_disk: usize = pieces.iter().map(|name| store.get(name).unwrap().unwrap().len()).sum();
    let live: usize = kernel.records().iter().map(|(key, value)| key.len() + value.len()).sum();
    println!(
        "checkpoint: {} KiB of records, {} KiB on disk in {} pieces, loads in {:.0?}",
        live >> 10,
        on_disk >> 10,
        pieces.len(),
        timed(|| load(&mut archive)).1
    );
}

fn load(archive: &mut Archive) -> Box<Kernel> {
    match archive.handle(Order::Load { at_least: BatchIndex(0) }).unwrap().reports.remove(0) {
        Report::Loaded { kernel, .. } => kernel,
        other => panic!("{other:?}"),
    }
}

fn folder() -> (tempfile::TempDir, Folder) {
    let root = tempfile::tempdir().unwrap();
    let identity =
        Identity { cluster: "bench".into(), node: NodeId(1), settings: Settings::new(1) };
    let folder = Folder::open(root.path(), &identity).unwrap();
    (root, folder)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

/// Notes the name and size of every `put`.
struct Counted(ObjectStore, Mutex<Vec<(String, usize)>>);

impl Store for Counted {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.1.lock().unwrap().push((name.into(), bytes.len()));
        self.0.put(name, bytes)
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
