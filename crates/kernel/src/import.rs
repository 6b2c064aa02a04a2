//! From a kernel's last state in format 7 to its first in today's.
//!
//! This is a pure function of the old records, so a replay checks the *seam* by converting again. Each kernel converts alone,
//! and its streams need not be silent. Every batch, transaction, task, timer, frame, event and incident keeps its number.
//!
//! Most records stay as they are, and [`format_7`] reads the others. One that does not decode is an error.

mod format_7;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::checkpoint::Listing;
use crate::collections::format_7::reading;
use crate::{BatchIndex, Fault, Hash, Kernel, KernelId, Restorer, RootSum, Sandbox, Settings};

/// Takes the records of a checkpoint in format 7, in the order of their keys, and gives the same kernel in today's format.
#[derive(Default)]
pub struct Converter(Restorer);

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

impl Converter {
    /// Takes the next record.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        reading(|| match format_7::convert(key, value)? {
            Some(value) => self.0.add(key, &value),
            None => Ok(()),
        })
    }

    /// Converts the kernel, once all records have been added. The `settings` are the cluster's.
    pub fn finish(
        self,
        id: KernelId,
        settings: &Settings,
        sandbox: &Sandbox,
    ) -> Result<Converted, Fault> {
        let kernel = reading(|| self.0.finish(id, settings, sandbox.clone()))?;
        let (records, sum, seam) = seal(kernel);
        let copies = records.iter().map(|(key, value)| (key.clone(), value.clone()));
        let kernel = Kernel::restore(id, settings.clone(), sandbox.clone(), copies)?;
        Ok(Converted { kernel, records, sum, seam })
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
