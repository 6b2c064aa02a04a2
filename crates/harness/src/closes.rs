//! Closing a day, and proving the totals with the manual's own query.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::Cluster;

const MANUAL: &str = include_str!("../../../docs/operations/closing.md");

impl Cluster {
    /// Closes the day into a folder of the cluster's, and gives the command's report. It tries again while trades stay
    /// open or a kernel is away, as an operator would.
    pub fn close_day(&mut self, day: &str) -> Result<Value> {
        let folder = self.folder().join(day);
        let close = |cluster: &Self| {
            _ = std::fs::remove_dir_all(&folder);
            let output =
                cluster.crank().args(["snapshot", "--close", "--json"]).arg(&folder).output();
            let report: Value = serde_json::from_slice(&output.ok()?.stdout).ok()?;
            let may_pass = report["code"] == "trades_open" || report["status"] == 503;
            (!may_pass).then_some(report)
        };
        let report = self.wait_for("a close", close)?;
        ensure!(report["ok"] == true, "the close has failed: {report}");
        Ok(report)
    }

    /// Compares the closes `monday` and `tuesday`. Gives how many assets there are, and how many of their totals differ.
    pub fn compare_closes(&self, duckdb: &Path) -> Result<(u64, u64)> {
        let query = MANUAL.split("```").find_map(|block| block.strip_prefix("sql"));
        let mut command = Command::new(duckdb);
        command.args(["-noheader", "-list", "-c", query.context("the manual has no query")?]);
        let output = command.current_dir(self.folder()).output()?;
        let row = String::from_utf8(output.stdout)?;
        let failure = || String::from_utf8_lossy(&output.stderr).into_owned();
        let (assets, off) = row.trim().split_once('|').with_context(failure)?;
        Ok((assets.parse()?, off.parse()?))
    }
}
