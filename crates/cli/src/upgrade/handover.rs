//! Hands the old nodes' indexes to the conversion, which keeps their runs in the history.
//!
//! Outcomes and events follow from the old batches, but only the old program can run those, and it has done so already.
//!
//! ```text
//! order             where each kernel is converted, written by the cluster's step
//! KERNEL/NODE/N     stretches of one node's index, the latest first
//! KERNEL/receipt    which node has given all of its own
//! ```

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use crank_index::{EarlierIndex, Stretch};
use crank_kernel::{KernelId, Mark, NodeId};
use crank_storage::segment::Span;
use crank_storage::{Damage, Store, envelope};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Job;
use super::old_node::copy_live_index;
use super::waiting::{Poll, Watchdog, wait};

const ORDER: &str = "order";
const STRETCH: envelope::Kind = *b"CWIS";
const STRETCH_BYTES: usize = 16 << 20;
/// Between a node's looks at its index. Each takes a copy.
const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// For so long an index with a gap leaves the turn to a whole one, if gaps are accepted.
const GAP_PATIENCE: Duration = Duration::from_secs(10);

/// A folder of a store, which one attempt has for itself.
pub struct Handover<'a> {
    store: &'a dyn Store,
    folder: String,
}

#[derive(Serialize, Deserialize)]
struct Order {
    /// By kernel.
    seams: Vec<Mark>,
    accepts_gaps: bool,
}

/// Where one kernel's runs are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    node: NodeId,
    stretches: u64,
}

/// One node's part.
pub struct Donor {
    node: NodeId,
    data: PathBuf,
    /// Its kernels that have no receipt yet.
    kernels: Vec<KernelId>,
    first_look: Option<Instant>,
    next_look: Instant,
}

impl<'a> Handover<'a> {
    pub fn new(store: &'a dyn Store, attempt: u64) -> Self {
        Self { store, folder: format!("indexes/{attempt}") }
    }

    /// Asks the nodes for each kernel's runs up to its seam, and waits until all are there.
    pub fn collect(
        &self,
        seams: Vec<Mark>,
        job: &Job,
        watchdog: Watchdog<'_>,
    ) -> Result<Vec<Receipt>> {
        let (kernels, mut receipts) = (seams.len(), Vec::new());
        self.put(ORDER, envelope::wrap_json(&Order { seams, accepts_gaps: job.accept_gaps }))?;
        let look = || {
            while receipts.len() < kernels {
                let kernel = receipts.len();
                let Some(receipt) = self.read(&format!("{kernel}/receipt"))? else {
                    let steps = self.store.list(&self.folder)?.len();
                    return Ok(Poll::Waiting(format!(
                        "no node has the whole index of kernel {kernel} (step {steps})"
                    )));
                };
                receipts.push(receipt);
            }
            Ok(Poll::Ready(()))
        };
        wait(job.timeout, watchdog, look).context(
            "feeds and keys would be lost; start the old cluster as usual until its \
             crank_index_missing_batches is 0, or if its history is lost for good, see --accept-gaps",
        )?;
        Ok(receipts)
    }

    /// Gives the runs that end in each of a kernel's segments, the last first. The control kernel has no receipt, and no runs.
    pub fn runs(
        &self,
        kernel: KernelId,
        receipt: Option<Receipt>,
    ) -> impl FnMut(Span) -> Result<Bytes, Damage> {
        let mut names = receipt.into_iter().flat_map(move |Receipt { node, stretches }| {
            (0..stretches).map(move |number| format!("{kernel}/{node}/{number}"))
        });
        let mut pending = Stretch::default();
        move |span| {
            while pending.start().is_none_or(|start| start.batch >= span.first)
                && let Some(name) = names.next()
            {
                let stretch = self.get(&name).map_err(|error| Damage(format!("{error:#}")))?;
                pending.extend(envelope::unwrap(STRETCH, &stretch.unwrap_or_default())?);
            }
            Ok(pending.take_from(span.first).encode().into())
        }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.get(name)?.map(|file| envelope::unwrap_json(&file)).transpose()?)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.store.get(&format!("{}/{name}", self.folder))?)
    }

    fn put(&self, name: &str, file: Bytes) -> Result<()> {
        Ok(self.store.put(&format!("{}/{name}", self.folder), file)?)
    }
}

impl Donor {
    /// That of a node whose old program runs on this folder, with replicas of these kernels.
    pub fn new(node: NodeId, data: &Path, kernels: impl Iterator<Item = KernelId>) -> Self {
        let (data, kernels) = (data.to_owned(), kernels.collect());
        Self { node, data, kernels, first_look: None, next_look: Instant::now() }
    }

    /// Gives what is wanted and ready. It is to be called again and again.
    pub fn serve(&mut self, handover: &Handover<'_>) -> Result<()> {
        if self.kernels.is_empty() || Instant::now() < self.next_look {
            return Ok(());
        }
        let Some(order) = handover.read::<Order>(ORDER)? else { return Ok(()) };
        let waited = self.first_look.get_or_insert_with(Instant::now).elapsed();
        let accepts_gap = order.accepts_gaps && waited >= GAP_PATIENCE;
        let copy = tempfile::tempdir_in(self.data.parent().expect("it is in the scratch folder"))?;
        // The old program writes meanwhile, so a copy may be unreadable. A later one will do.
        let index = copy_live_index(&self.data, copy.path()).ok();
        let index = index.and_then(|folder| EarlierIndex::open(&folder).ok());
        for kernel in std::mem::take(&mut self.kernels) {
            let Some(&seam) = order.seams.get(kernel.0 as usize) else { continue };
            if handover.get(&format!("{kernel}/receipt"))?.is_some() {
                continue;
            }
            let reach = |index: &EarlierIndex| index.reach(kernel, seam.batch).ok().flatten();
            match index.as_ref().and_then(|index| Some((index, reach(index)?))) {
                Some((index, (start, has_gap))) if accepts_gap || !has_gap => {
                    let (mut until, mut stretches) = (seam, 0);
                    while until.batch > start {
                        let stretch = index.stretch(kernel, until, STRETCH_BYTES).with_context(|| {
                            format!("cannot read node {}'s index; delete its folder `index`, which is built again", self.node)
                        })?;
                        ensure!(
                            stretch.start().is_some(),
                            "node {}'s index of kernel {kernel} does not lead to batch {}",
                            self.node,
                            until.batch
                        );
                        until = stretch.start().unwrap_or(until);
                        let name = format!("{kernel}/{}/{stretches}", self.node);
                        handover.put(&name, envelope::wrap(STRETCH, &stretch))?;
                        stretches += 1;
                    }
                    let receipt = envelope::wrap_json(&Receipt { node: self.node, stretches });
                    handover.put(&format!("{kernel}/receipt"), receipt)?;
                }
                Some((_, (start, _))) => {
                    // The cluster's step waits for as long as the gap shrinks.
                    handover.put(&format!("{kernel}/{}/after-{start}", self.node), Bytes::new())?;
                    self.kernels.push(kernel);
                }
                None => self.kernels.push(kernel),
            }
        }
        self.next_look = Instant::now() + LOOK_PAUSE;
        Ok(())
    }
}
