//! What a day's idempotency keys cost, with real archives on a real disk.
//!
//! Kernels are filled with keys, and then take turns with as many that have none. Their histories are left out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use crank_kernel::{BatchIndex, Kernel, KernelId, Key, Settings, Time};
use crank_node::archive::{Order, Recorded, Report};
use crank_storage::checkpoint::{MANIFEST, Manifest};
use crank_storage::{Archive, ArchiveConfig, ObjectStore, Store, Tuning};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::json;
use tempfile::TempDir;

use crate::exchange::{self, Contract, Exchange, START, Spent, cpu_time};
use crate::{Bench, resident_bytes};

/// As at Tidewater's peak.
const KEYS_A_BATCH: usize = 10;
const KEYS_A_CHECKPOINT: usize = 30_000;
const CONTRACTS: usize = 100;

/// One kernel with its archive.
struct Replica {
    exchange: Exchange,
    archive: Archive,
    folder: TempDir,
    kept: BatchIndex,
}

pub fn run(bench: &Bench, keys: usize, kernels: usize) -> Result<()> {
    let found = || (0..kernels).map(|_| Replica::new(bench)).collect::<Result<Vec<_>>>();
    let (mut full, mut empty) = (found()?, found()?);
    // The first keys use up the memory that the compiler has freed.
    full.par_iter_mut().try_for_each(|replica| replica.fill(keys / kernels / 10))?;
    let before = settled_bytes()?;
    full.par_iter_mut().try_for_each(|replica| replica.fill(keys / kernels * 9 / 10))?;
    let memory = settled_bytes()?.saturating_sub(before) as f64 / (0.9 * keys as f64);
    let disk = full.iter().map(Replica::file_bytes).sum::<Result<u64>>()? as f64 / keys as f64;
    let longest = full.iter().map(|it| it.exchange.spent.longest_batch).max().unwrap_or_default();
    println!(
        "{keys} keys on {kernels} kernels: {memory:.2} B of memory and {disk:.1} B of disk each; \
         longest batch {longest:.1?}"
    );

    let repeats = (bench.settlements / 10).div_ceil(kernels);
    let began = Instant::now();
    full.iter_mut().try_for_each(|replica| replica.repeat(repeats))?;
    println!("a repeat: {:.1?}", began.elapsed() / (repeats * kernels) as u32);

    for (name, key) in [("UUIDv7", uuid_v7 as fn(u128, Time) -> Key), ("text", text)] {
        let mut cpu = [Duration::ZERO; 2];
        let rounds = bench.settlements.div_ceil(kernels * KEYS_A_BATCH);
        for _ in 0..rounds {
            for (replicas, cpu) in [&mut full, &mut empty].into_iter().zip(&mut cpu) {
                *cpu += replicas.iter_mut().map(|it| it.settle(key)).sum::<Result<Duration>>()?;
            }
        }
        let [with, without] = cpu.map(|cpu| cpu / (rounds * kernels * KEYS_A_BATCH) as u32);
        println!("a settlement under a new {name} key: {with:.2?}, against {without:.2?}");
    }

    full.iter_mut().try_for_each(Replica::checkpoint)?;
    let used = cpu_time();
    for replica in &mut full {
        replica.exchange.kernels[0] = load(&mut replica.archive)?;
    }
    println!("loading them all: {:.2?} of CPU", cpu_time() - used);
    full.iter().chain(&empty).try_for_each(|replica| replica.exchange.check_books())
}

impl Replica {
    fn new(bench: &Bench) -> Result<Self> {
        let (folder, sandbox) = (tempfile::tempdir()?, bench.sandbox.clone());
        let (settings, tuning) = (Settings::new(1), Tuning::default());
        let config = ArchiveConfig { kernel: KernelId(0), settings, sandbox, tuning };
        let mut archive = Archive::new(config, Arc::new(ObjectStore::open(folder.path())?));
        let mut exchange = Exchange::on(vec![load(&mut archive)?], &bench.module)?;
        exchange.key = uuid_v7;
        ["buyer", "seller"].into_iter().try_for_each(|firm| exchange.open_firm(firm, 0..1))?;
        (0..CONTRACTS).try_for_each(|number| exchange.ask_to_open(contract(number)))?;
        exchange.expect(CONTRACTS, &json!(null))?;
        Ok(Self { exchange, archive, folder, kept: BatchIndex(0) })
    }

    fn fill(&mut self, keys: usize) -> Result<()> {
        for _ in 0..keys / KEYS_A_BATCH {
            self.exchange.spend_keys(KEYS_A_BATCH)?;
            let batches = self.exchange.kernels[0].batch().0 - self.kept.0;
            if batches as usize * KEYS_A_BATCH >= KEYS_A_CHECKPOINT {
                self.checkpoint()?;
            }
        }
        Ok(())
    }

    fn checkpoint(&mut self) -> Result<()> {
        let delta = self.exchange.kernels[0].checkpoint();
        let indexes = std::mem::replace(&mut self.kept, delta.batch()).0 + 1..=self.kept.0;
        let blank = |index| Recorded { index, batch: Bytes::new(), hash: Default::default() };
        let batches = indexes.map(BatchIndex).map(blank).collect();
        self.archive.handle(Order::Seal { delta, batches })?;
        self.archive.handle(Order::Keep(self.kept))?;
        Ok(())
    }

    /// Sends earlier requests again, at random. None may run.
    fn repeat(&mut self, count: usize) -> Result<()> {
        let (exchange, mut random) = (&mut self.exchange, SmallRng::seed_from_u64(1));
        let last = exchange.requests;
        exchange.spent = Spent::default();
        for _ in 0..count {
            exchange.requests = random.random_range(2 + CONTRACTS as u128..last);
            exchange.spend_keys(1)?;
        }
        exchange.requests = last;
        ensure!(exchange.spent.deliveries == 0, "a repeat ran again");
        Ok(())
    }

    /// Settles one batch of trades, and returns the CPU time.
    fn settle(&mut self, key: fn(u128, Time) -> Key) -> Result<Duration> {
        let exchange = &mut self.exchange;
        (exchange.key, exchange.spent) = (key, Spent::default());
        let first = exchange.requests as usize;
        exchange.trade((first..first + KEYS_A_BATCH).map(|number| contract(number % CONTRACTS)))?;
        exchange.expect(KEYS_A_BATCH, &json!({"status": "settled"}))?;
        Ok(exchange.spent.cpu)
    }

    fn file_bytes(&self) -> Result<u64> {
        let Some(file) = ObjectStore::open(self.folder.path())?.get(MANIFEST)? else {
            return Ok(0);
        };
        let files = Manifest::decode(KernelId(0), &file)?.files().into_iter();
        files.map(|id| Ok(self.folder.path().join(id.name()).metadata()?.len())).sum()
    }
}

fn load(archive: &mut Archive) -> Result<Kernel> {
    let reports = archive.handle(Order::Load { at_least: BatchIndex(0) })?.reports;
    let kernel = reports.into_iter().find_map(|report| match report {
        Report::Loaded { kernel, .. } => Some(*kernel),
        _ => None,
    });
    kernel.context("the checkpoint does not load")
}

/// Resident memory, once the allocator has had time to give back what is free.
fn settled_bytes() -> Result<usize> {
    std::thread::sleep(Duration::from_secs(3));
    resident_bytes()
}

fn contract(number: usize) -> Contract {
    Contract { id: format!("c{number}"), buyer: "buyer".into(), seller: "seller".into(), symbol: 0 }
}

/// A repeat has the same key at any time.
fn uuid_v7(number: u128, _: Time) -> Key {
    exchange::uuid_v7(number, Time(START.0 + number as u64 / KEYS_A_BATCH as u64))
}

fn text(number: u128, _: Time) -> Key {
    Key::Text(format!("order-{number}"))
}
