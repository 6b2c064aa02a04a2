//! A second kernel that is restored at every checkpoint, and must never differ from one that is not.
//!
//! The cluster would show such a difference too, but only at a checkpoint that some replica happens
//! to load, and then as a halt with no hint of the cause.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{Batch, Kernel, KernelId, Outputs, Record, Sandbox, Settings};

use crate::trace::brief;

/// The kernel as a replica that had just restarted would have it.
pub(crate) struct Twin {
    id: KernelId,
    settings: Settings,
    sandbox: Sandbox,
    /// Every checkpoint so far, laid over each other.
    records: BTreeMap<Bytes, Bytes>,
    /// None before the first checkpoint.
    kernel: Option<Kernel>,
}

impl Twin {
    pub fn new(id: KernelId, settings: Settings, sandbox: Sandbox) -> Self {
        Self { id, settings, sandbox, records: BTreeMap::new(), kernel: None }
    }

    /// Starts again from the next checkpoint of the original.
    pub fn restore(&mut self, changes: Vec<Record>, original: &Kernel) {
        for Record { key, value } in changes {
            match value {
                Some(value) => self.records.insert(key, value),
                None => self.records.remove(&key),
            };
        }
        if let Some(difference) = difference(&self.records, &original.records()) {
            let (id, batch) = (self.id, original.batch());
            panic!("promise 2: checkpoint {batch} of kernel {id} is not its state: {difference}");
        }
        let (settings, sandbox) = (self.settings.clone(), self.sandbox.clone());
        let restored =
            Kernel::restore(self.id, settings, sandbox, self.records.clone().into_iter());
        let restored = self.kernel.insert(restored.expect("a checkpoint can be restored"));
        if let Some(difference) = original.difference(restored) {
            let (id, batch) = (self.id, original.batch());
            panic!("promise 2: kernel {id} has state outside checkpoint {batch}: {difference}");
        }
    }

    /// Runs the batch that the original has just run.
    pub fn follow(&mut self, batch: &Batch, original: &Kernel, expected: &Outputs) {
        let Some(kernel) = &mut self.kernel else { return };
        let outputs = kernel.run(batch).expect("a lone kernel has no faults");
        assert!(
            outputs == *expected,
            "promise 2: once restored, kernel {} runs batch {} differently: {}\n{}\n{}",
            self.id,
            outputs.batch,
            difference(&kernel.records(), &original.records()).unwrap_or_default(),
            brief(format_args!("{outputs:?}")),
            brief(format_args!("{expected:?}")),
        );
    }
}

/// The records that differ, in words.
fn difference(ours: &BTreeMap<Bytes, Bytes>, theirs: &BTreeMap<Bytes, Bytes>) -> Option<String> {
    let only_theirs = theirs.keys().filter(|&key| !ours.contains_key(key));
    let keys = ours.keys().chain(only_theirs).filter(|&key| ours.get(key) != theirs.get(key));
    let line =
        |key| brief(format_args!("\n  {key:?}: {:?}, not {:?}", ours.get(key), theirs.get(key)));
    (ours != theirs).then(|| keys.take(8).map(line).collect())
}
