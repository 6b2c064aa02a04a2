//! The tables that one query needs, at a snapshot or at the latest consistent cut.

use std::path::Path;

use crank_kernel::{BatchIndex, KernelId};

use super::SnapshotCut;
use crate::{AuditError, Auditor};

/// Each becomes a folder of Parquet files.
pub const CUT_TABLES: [&str; 5] = ["actors", "balances", "events", "in_flight", "rows"];

impl Auditor<'_> {
    /// Writes the wanted ones of [`CUT_TABLES`] into an empty folder, and returns each kernel's last batch in them.
    ///
    /// The latest cut follows from the history alone, so a cluster is only read.
    pub fn tabulate_cut(
        &self,
        snapshot: Option<&SnapshotCut>,
        wanted: &[&str],
        folder: &Path,
    ) -> Result<Vec<BatchIndex>, AuditError> {
        let cut = match snapshot {
            Some(snapshot) => self.kernels(None).into_iter().map(|it| snapshot.batch(it)).collect(),
            None => {
                self.latest_cut().and_then(|cut| self.history.check_is_current().map(|()| cut))?
            }
        };
        let kernel_at = |id: KernelId| match snapshot {
            Some(snapshot) => self.kernel_at(snapshot, id),
            None => Ok(self.cursor_after(id, cut[id.0 as usize])?.kernel),
        };
        if !wanted.is_empty() {
            let state = self.tabulate_state((cut[0], &kernel_at), wanted, folder)?;
            if wanted.contains(&"events") {
                self.tabulate_events(&cut, state.late_commits, folder)?;
            }
        }
        Ok(cut)
    }
}
