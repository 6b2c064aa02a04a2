//! The nodes' processes.

use std::fs::{self, OpenOptions};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::plan::Launch;
use crate::node::STOP_WITH_PARENT;

/// A node that has not stopped this long after it was asked to is killed.
const STOP_LIMIT: Duration = Duration::from_secs(15);

/// Each child has a task that reaps it, and that alone signals it, so no stale pid is ever signalled.
#[derive(Default)]
pub struct Children {
    exits: JoinSet<String>,
    stopping: watch::Sender<bool>,
}

impl Children {
    /// Starts a node, and returns its pid.
    pub fn start(&mut self, launch: &Launch) -> Result<u32> {
        let (id, log_path) = (launch.id, launch.log.clone());
        let log = OpenOptions::new().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot write {}", log_path.display()))?;
        let mut command = Command::new(&launch.command[0]);
        command.args(&launch.command[1..]).env(STOP_WITH_PARENT, "1");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut child = command.spawn().with_context(|| format!("cannot start node {id}"))?;
        let pid = child.id().expect("it has not been waited for");

        let mut stopping = self.stopping.subscribe();
        self.exits.spawn(async move {
            tokio::select! {
                _ = child.wait() => {}
                _ = stopping.changed() => stop(&mut child).await,
            }
            let status =
                child.wait().await.map_or_else(|error| error.to_string(), |it| it.to_string());
            format!(
                "node {id} has ended ({status}). {} ends:{}",
                log_path.display(),
                log_tail(&log_path)
            )
        });
        Ok(pid)
    }

    /// Waits for a node to end, for ever if none is left, and says how it did.
    pub async fn next_exit(&mut self) -> String {
        match self.exits.join_next().await {
            Some(exit) => exit.expect("watching a child does not panic"),
            None => std::future::pending().await,
        }
    }

    /// Stops all that are left.
    pub async fn stop(self) {
        self.stopping.send_replace(true);
        self.exits.join_all().await;
    }
}

async fn stop(child: &mut Child) {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        let _ = kill_process(pid, Signal::TERM);
        // It may have been paused.
        let _ = kill_process(pid, Signal::CONT);
    }
    if tokio::time::timeout(STOP_LIMIT, child.wait()).await.is_err() {
        let _ = child.start_kill();
    }
}

/// The last lines of a log, each on a new and indented line.
pub fn log_tail(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let last: Vec<&str> = text.lines().rev().take(3).collect();
    last.iter().rev().map(|line| format!("\n  {line}")).collect()
}
