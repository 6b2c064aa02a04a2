//! From a kernel's last state in format 5 to its first in today's.
//!
//! This is a pure function of the old records and the rebuilt modules, so a replay checks the *seam* by converting again. Each
//! kernel converts alone, and its streams need not be silent. Every batch, task, timer, frame, event and incident keeps its number.
//!
//! Each old record is decoded by its layout in `crank_format_5`, and what it says is given to an empty kernel. A record that does not
//! decode, or that nothing has read, is an error. Only scheduling and backpressure are left behind, on all kernels alike: they decide
//! when a message is delivered and never whether, and the next batches work them out again.
//!
//! Waiting tasks go on in their old modules, through the [`adapter`].

mod actors;
mod admin;
mod apps;
mod keys;
mod mail;
mod message;
mod obstacle;
mod outside;
mod records;
mod tasks;
mod values;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_format_5::{self as old, section};
use serde::{Deserialize, Serialize};

pub use self::obstacle::Obstacle;
use self::records::OldRecords;
use crate::checkpoint::Listing;
use crate::parts::timer_numbers::BranchTimers;
use crate::state::State;
use crate::{BatchIndex, Fault, Hash, Kernel, KernelId, RootSum, Sandbox, Settings, Time};

type Obstacles = BTreeSet<Obstacle>;

/// Takes the records of a checkpoint in format 5, and gives the same kernel in today's format.
pub struct Converter {
    id: KernelId,
    settings: Settings,
    sandbox: Sandbox,
    rebuilt: Vec<Bytes>,
    records: OldRecords,
}

/// A kernel that has been converted.
pub struct Converted {
    /// As if it had been restored from `records`.
    pub kernel: Kernel,
    /// Its first checkpoint.
    pub records: BTreeMap<Bytes, Bytes>,
    /// The sum of those.
    pub sum: RootSum,
    /// What ties its chain to the old one.
    pub seam: Seam,
    /// The apps whose active module was not rebuilt. They run, but their undos are only listed.
    pub old_apps: Vec<String>,
}

/// Where a kernel's history passes from one format to the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seam {
    /// The last batch in the old format.
    pub batch: BatchIndex,
    /// Its chain hash.
    pub old_hash: Hash,
    /// The root of the converted state, while its head still has `old_hash`.
    pub root: Hash,
    /// The hash of those two, from which the chain goes on.
    pub hash: Hash,
}

/// Why a kernel was not converted.
#[derive(Debug, thiserror::Error)]
pub enum ConvertError {
    /// Everything that must first be put right in the old cluster, or among the rebuilt modules.
    #[error("{}", .0.iter().map(Obstacle::to_string).collect::<Vec<_>>().join("\n"))]
    Obstacles(Vec<Obstacle>),
    /// The records are damaged or of another format, or the sandbox has failed.
    #[error(transparent)]
    Fault(#[from] Fault),
}

impl Converter {
    /// The `settings` are the old cluster's, and the kernel gets [their successors](Settings::upgraded).
    /// Each of the `rebuilt` modules becomes its app's active one. All kernels must be given the same, in the same order.
    pub fn new(id: KernelId, settings: &Settings, sandbox: Sandbox, rebuilt: &[Bytes]) -> Self {
        let rebuilt = if id == settings.control() { Vec::new() } else { rebuilt.to_vec() };
        Self { id, settings: settings.clone(), sandbox, rebuilt, records: OldRecords::default() }
    }

    /// Takes the next record, in the order of their keys.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), ConvertError> {
        Ok(self.records.add(key, value)?)
    }

    /// Converts the kernel, once all records have been added.
    pub fn finish(self) -> Result<Converted, ConvertError> {
        let Self { id, settings, sandbox, rebuilt, records } = self;
        let (old_window_ms, settings) = (settings.key_window_ms, settings.upgraded());
        let mut kernel = Kernel::new(id, settings.clone(), sandbox.clone());
        fill(&mut kernel.state, &records, &sandbox, &rebuilt, old_window_ms)?;
        drop(records);

        let old_apps = apps::old_active(&kernel.state.apps).map(|it| it.manifest.name.clone());
        let old_apps = old_apps.collect();
        let (records, sum, seam) = seal(kernel);
        let kernel = Kernel::restore(
            id,
            settings,
            sandbox,
            records.iter().map(|(key, value)| (key.clone(), value.clone())),
        )?;
        Ok(Converted { kernel, records, sum, seam, old_apps })
    }
}

fn fill(
    state: &mut State,
    records: &OldRecords,
    sandbox: &Sandbox,
    rebuilt: &[Bytes],
    old_window_ms: u64,
) -> Result<(), ConvertError> {
    let mut obstacles = Obstacles::new();
    import_head(state, records)?;
    let messages = apps::import(state, records, sandbox, rebuilt, &mut obstacles)?;
    actors::import(state, records, &messages, &mut obstacles)?;
    tasks::import(state, records, &messages, &mut obstacles)?;
    admin::import(state, records, &messages, &mut obstacles)?;
    mail::import(state, records, &messages, &mut obstacles)?;
    keys::import(state, records, old_window_ms)?;
    outside::import(state, records)?;
    records.leave(&section::SCHEDULING);
    records.leave(&section::BACKPRESSURE);
    records.finish()?;
    match obstacles.is_empty() {
        true => Ok(()),
        false => Err(ConvertError::Obstacles(obstacles.into_iter().collect())),
    }
}

fn import_head(state: &mut State, records: &OldRecords) -> Result<(), Fault> {
    // The favour is part of scheduling.
    let old::state::Head { adopted, batch, hash, time, deliveries, epoch, number, favour: _ } =
        records.only(section::HEAD)?;
    if epoch != 0 {
        return Err(records::damaged("slots have moved"));
    }
    let head = &mut *state.head;
    (head.batch, head.hash, head.time) = (BatchIndex(batch), Hash(hash), Time(time));
    (head.adopted, head.deliveries, head.number) = (adopted, deliveries, number);
    head.branch_timers = BranchTimers::converted(number, state.mail.slots.kernels);
    Ok(())
}

/// Begins the new chain, and gives the records after that.
fn seal(mut kernel: Kernel) -> (BTreeMap<Bytes, Bytes>, RootSum, Seam) {
    let (mut records, mut sum) = (kernel.records(), RootSum::default());
    records.iter().for_each(|(key, value)| sum.add(key, value));
    let (batch, old_hash, root) = (kernel.batch(), kernel.hash(), sum.root());
    let hash = Hash::of(&[old_hash.0, root.0].concat());

    let mut head = Listing::default();
    kernel.state.head.hash = hash;
    kernel.state.head.list(&mut head);
    for (key, value) in head.records {
        sum.add(&key, &value);
        records.insert(key.clone(), value).inspect(|before| sum.remove(&key, before));
    }
    (records, sum, Seam { batch, old_hash, root, hash })
}
