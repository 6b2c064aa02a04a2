//! From a kernel's last state in format 6 to its first in today's.
//!
//! This is a pure function of the old records, so a replay checks the *seam* by converting again. Each kernel converts alone,
//! and its streams need not be silent. Every batch, task, timer, frame, event and incident keeps its number.
//!
//! Most records stay as they are, and [`format_6`] rewrites the others. One that then does not decode is an error.

mod format_6;
mod parts;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::transfers::Coordinator;
use crate::checkpoint::{Listing, Section};
use crate::{ActorId, BatchIndex, Fault, Hash, Kernel, KernelId, RootSum, Sandbox, Settings};

/// The version of the rules that format 6 must have reached.
pub const LAST_RULES_OF_FORMAT_6: u8 = 3;

/// Takes the records of a checkpoint in format 6, and gives the same kernel in today's format.
pub struct Converter {
    id: KernelId,
    settings: Settings,
    sandbox: Sandbox,
    records: Vec<(Bytes, Bytes)>,
    coordinators: Vec<Coordinator>,
    obstacles: BTreeSet<Obstacle>,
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
    /// Everything that must first end in the old cluster.
    #[error("{}", .0.iter().map(Obstacle::to_string).collect::<Vec<_>>().join("\n"))]
    Obstacles(Vec<Obstacle>),
    /// The records are damaged or of another format, or the sandbox has failed.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// One reason why a kernel cannot be converted yet. Each usually ends if the old cluster runs on without clients.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Obstacle {
    #[error("a kernel runs under earlier rules: run `crank rules 3` in the old cluster")]
    EarlierRules,
    #[error(
        "a vouch or a restore has not ended: let the old cluster run, with every kernel up and no vat paused"
    )]
    RecoveryUnderWay,
    #[error(
        "{actor} is recounting its escrow after a vouch or a restore: let the old cluster run, and resume the actor if it is paused"
    )]
    ActorIsRecovering { actor: ActorId },
    #[error(
        "an incident's undos are being retried: let the old cluster run, and resume any vat that they are for"
    )]
    RetryUnderWay,
    #[error(
        "the parts of {actor} have messages for each other under way: let the old cluster run, and resume the actor and its branches if they are paused"
    )]
    PartsAreTalking { actor: ActorId },
    #[error(
        "a transfer is being voted on at {actor}: let the old cluster run, and resume its parties and the actor that asked for it if they are paused"
    )]
    TransferUnderWay { actor: ActorId },
}

impl Converter {
    /// The `settings` are the cluster's.
    pub fn new(id: KernelId, settings: &Settings, sandbox: Sandbox) -> Self {
        let (records, coordinators, obstacles) = Default::default();
        Self { id, settings: settings.clone(), sandbox, records, coordinators, obstacles }
    }

    /// Takes the next record.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), ConvertError> {
        if key.first() == Some(&(Section::Tasks as u8))
            && let Some(coordinator) = Coordinator::read(value)?
        {
            self.coordinators.push(coordinator);
            return Ok(());
        }
        match format_6::convert(key, value, self.id == self.settings.control())? {
            Ok(record) => self.records.extend(record),
            Err(obstacle) => _ = self.obstacles.insert(obstacle),
        }
        Ok(())
    }

    /// Converts the kernel, once all records have been added.
    pub fn finish(self) -> Result<Converted, ConvertError> {
        let Self { id, settings, sandbox, records, coordinators, obstacles } = self;
        refuse(obstacles)?;
        let mut kernel =
            Kernel::restore(id, settings.clone(), sandbox.clone(), records.into_iter())?;
        // Today's statuses lack only the stage of a recount.
        let is_recovering = |it: &ActorId| kernel.state.escrow_status(it.address()).is_err();
        let recovering = kernel.actor_ids().into_iter().filter(is_recovering);
        refuse(recovering.map(|actor| Obstacle::ActorIsRecovering { actor }).collect())?;

        refuse(parts::obstacles(&kernel.state)?)?;
        refuse(transfers::convert(&mut kernel.state, coordinators)?)?;

        let (records, sum, seam) = seal(kernel);
        let copies = records.iter().map(|(key, value)| (key.clone(), value.clone()));
        let kernel = Kernel::restore(id, settings, sandbox, copies)?;
        Ok(Converted { kernel, records, sum, seam })
    }
}

fn refuse(obstacles: BTreeSet<Obstacle>) -> Result<(), ConvertError> {
    match obstacles.is_empty() {
        true => Ok(()),
        false => Err(ConvertError::Obstacles(obstacles.into_iter().collect())),
    }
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
