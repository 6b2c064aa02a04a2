//! Snapshots: consistent cuts that the cluster has taken and named.

mod descriptions;
mod questions;
mod reader;
mod tables;

use std::time::{Duration, UNIX_EPOCH};

use crank_kernel::{
    Batch, BatchIndex, Command, CutEnd, Hash, Input, Kernel, KernelId, RecoveryInput, Time,
};
use serde::{Deserialize, Serialize};

pub use self::questions::CUT_TABLES;
pub use self::reader::SnapshotReader;
pub use self::tables::SnapshotRows;
use crate::{AuditError, Auditor, Finding, Signed};

/// Enough of a hash to tell a batch from one that a forced recovery has put in its place.
const HASH_DIGITS: usize = 16;
/// The end of the year 9999, after which no date can be printed.
const LAST_DATE_MS: u64 = 253_402_300_799_999;

/// Where every kernel stood at a snapshot. All else about it follows from the history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCut {
    /// Its name.
    pub id: String,
    /// When the last kernel took it.
    pub time_ms: Time,
    /// Whether it is a close, at which no trade was open.
    pub close: bool,
    kernels: Vec<SnapshotEnd>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct SnapshotEnd {
    batch: BatchIndex,
    hash_start: String,
}

/// The time of a kernel's first batch after a snapshot.
#[derive(Clone, Copy)]
struct Next {
    time: Time,
    /// If so, the batch that took the snapshot was left behind, and this one is later.
    follows_restore: bool,
}

impl SnapshotCut {
    /// From every kernel's end, in order.
    pub fn new(id: String, close: bool, ends: &[CutEnd]) -> Self {
        let time_ms = ends.iter().map(|end| end.time).max().unwrap_or_default();
        let kernels = ends.iter().map(|end| SnapshotEnd::new(end.batch, end.hash)).collect();
        Self { id, time_ms, close, kernels }
    }

    /// What its id begins with: its time, to the second.
    pub fn id_start(&self) -> String {
        let time = UNIX_EPOCH + Duration::from_millis(self.time_ms.0.min(LAST_DATE_MS));
        humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "")
    }

    /// A kernel's last batch in it.
    pub fn batch(&self, kernel: KernelId) -> BatchIndex {
        self.kernels.get(kernel.0 as usize).map(|end| end.batch).unwrap_or_default()
    }

    pub(crate) fn ends_with(&self, kernel: KernelId, batch: BatchIndex, hash: Hash) -> bool {
        self.kernels.get(kernel.0 as usize) == Some(&SnapshotEnd::new(batch, hash))
    }

    /// Fails if it lies before a kernel's upgrade, which ends at this batch.
    pub(crate) fn check_is_after(
        &self,
        (kernel, seam): (KernelId, BatchIndex),
    ) -> Result<(), String> {
        if self.batch(kernel) >= seam {
            return Ok(());
        }
        Err(format!(
            "snapshot {} is from before an upgrade; `crank snapshot --check` checks the tables that were \
             written then, and the old program reads it in what `crank history earlier` unpacks",
            self.id
        ))
    }

    pub(crate) fn absent_from(&self, kernel: KernelId) -> String {
        format!(
            "the history of kernel {kernel} does not hold snapshot {}: it ends before that, is \
             another cluster's, or has given those batches up",
            self.id
        )
    }
}

impl SnapshotEnd {
    fn new(batch: BatchIndex, hash: Hash) -> Self {
        Self { batch, hash_start: hash.to_string()[..HASH_DIGITS].into() }
    }
}

impl Auditor<'_> {
    /// Nobody signs a snapshot's time and id, so they are held to the history. The time is the latest of the
    /// kernels' own, which is given, and of their next batches. Where the history lacks one of those, only its signed end bounds that.
    fn check_time(
        &self,
        snapshot: &SnapshotCut,
        reached: Time,
        signed: &[Signed],
    ) -> Result<(), AuditError> {
        let next = |id| self.time_after(id, snapshot.batch(id));
        let times = self.kernels(None).into_iter().map(next).collect::<Result<Vec<_>, _>>()?;
        let own = times.iter().flatten().filter(|it| !it.follows_restore);
        let least = own.map(|it| it.time).fold(reached, Time::max);
        let by = |kernel| signed.get(kernel).map_or(Time(u64::MAX), |it: &Signed| it.next_by);
        let bounds =
            times.iter().enumerate().map(|(kernel, next)| next.map_or(by(kernel), |it| it.time));
        let fits = (least..=bounds.fold(reached, Time::max)).contains(&snapshot.time_ms);
        if fits && snapshot.id.starts_with(&snapshot.id_start()) {
            return Ok(());
        }
        let words = format!("snapshot {} names batches of another time than its own", snapshot.id);
        Err(AuditError::Absent(words))
    }

    /// A restored kernel's first batches are passed over, since they only repeat the time of the one before.
    fn time_after(&self, id: KernelId, mut last: BatchIndex) -> Result<Option<Next>, Finding> {
        let mut restored_at = None;
        while let Some(Batch { time, inputs, .. }) = self.recorded(id, last.next())? {
            if let [Input::Recovery(input)] = &inputs[..]
                && let RecoveryInput::Echo { time, .. } = **input
            {
                return Ok(Some(Next { time, follows_restore: false }));
            }
            if inputs.iter().any(|it| {
                matches!(it, Input::Recovery(_) | Input::Command(Command::Restored { .. }))
            }) {
                restored_at = Some(time);
            }
            if restored_at.is_none_or(|it| time > it) {
                return Ok(Some(Next { time, follows_restore: restored_at.is_some() }));
            }
            last = last.next();
        }
        Ok(None)
    }

    fn recorded(&self, id: KernelId, batch: BatchIndex) -> Result<Option<Batch>, Finding> {
        let Some(span) = self.history.outline(id)?.span(batch) else { return Ok(None) };
        let batches = self.history.segment(id, span)?.batches();
        let batches = batches.map_err(|it| Finding::in_file(id, batch, &span.name(), it))?;
        let recorded = batches.iter().find(|it| it.index == batch);
        Ok(recorded.and_then(|it| Batch::decode(&it.batch).ok()))
    }

    fn kernel_at(&self, snapshot: &SnapshotCut, id: KernelId) -> Result<Kernel, AuditError> {
        snapshot
            .check_is_after((id, self.history.outline(id)?.seam))
            .map_err(AuditError::Absent)?;
        let kernel = self.cursor_after(id, snapshot.batch(id))?.kernel;
        let is_it = snapshot.ends_with(id, kernel.batch(), kernel.hash());
        is_it.then_some(kernel).ok_or_else(|| self.absent(snapshot.absent_from(id)))
    }
}
