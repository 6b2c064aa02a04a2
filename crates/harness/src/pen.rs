//! A scratch folder and a group of processes that cannot outlive us.
//!
//! `Drop` does not run when a test is killed for hanging, or a tool is interrupted, and a paused node
//! ignores anything short of `SIGKILL`. So the cleaning is left to a small shell of its own, which
//! waits on a pipe. The system closes that pipe however we end.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, getpgid, kill_process};

/// `$1` is the group and `$2` the folder, if that is to go. A dying node may still add a file.
const CLEANER: &str = r#"read -r _; kill -s KILL -- "-$1"
    for _ in 1 2 3 4 5; do [ -z "$2" ] || rm -rf "$2" && break; sleep 1; done"#;

/// The folder, and the group.
pub struct Pen {
    folder: PathBuf,
    /// What all that start inside are given.
    pub environment: Vec<(String, String)>,
    /// Leads the group and does nothing, so that the group's id is ours until the end.
    anchor: Child,
    cleaner: Child,
    children: Vec<Child>,
}

impl Pen {
    /// Makes its folder inside the given one.
    pub fn new(parent: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("crank-").tempdir_in(parent);
        let folder =
            folder.with_context(|| format!("cannot write in {}", parent.display()))?.keep();
        // CRANK_KEEP keeps the nodes' disks. Off because nothing then removes them. Set it to look
        // into a run that failed. No gain was measured, and there is no journal entry.
        let keep = std::env::var_os("CRANK_KEEP").is_some();
        if keep {
            eprintln!("keeping {}", folder.display());
        }
        let alone = |command: &mut Command| {
            command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
        };
        let anchor = alone(Command::new("sleep").arg("2000000000").stdin(Stdio::null()))?;
        let mut cleaner = Command::new("sh");
        cleaner.args(["-c", CLEANER, "cleaner", &anchor.id().to_string()]);
        cleaner.arg(if keep { Path::new("") } else { &folder });
        let cleaner = alone(cleaner.stdin(Stdio::piped()))?;
        Ok(Self { folder, environment: Vec::new(), anchor, cleaner, children: Vec::new() })
    }

    /// Its folder.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Makes a command start inside the pen. Its own children are born there too.
    pub fn enclose<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.envs(self.environment.iter().cloned());
        command.process_group(self.anchor.id() as i32).stdin(Stdio::null())
    }

    /// Starts a process that appends its output to a log, and returns its pid.
    pub fn spawn(&mut self, command: &mut Command, log: &Path) -> Result<u32> {
        let log = OpenOptions::new().create(true).append(true).open(log)?;
        let child = self.enclose(command).stdout(log.try_clone()?).stderr(log).spawn();
        self.children.push(child.with_context(|| format!("cannot start {command:?}"))?);
        Ok(self.children.last().expect("it was just added").id())
    }

    /// Whether a process is in the pen and has not yet ended and been waited for.
    pub fn holds(&mut self, pid: u32) -> bool {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        getpgid(Pid::from_raw(pid as i32)) == Ok(Pid::from_child(&self.anchor))
    }

    /// Signals a process only if it is ours: a stale pid may have been given to a stranger.
    pub fn signal(&mut self, pid: u32, signal: Signal) -> Result<()> {
        let ours = Pid::from_raw(pid as i32).filter(|_| self.holds(pid));
        Ok(kill_process(ours.with_context(|| format!("process {pid} has ended"))?, signal)?)
    }
}

impl Drop for Pen {
    fn drop(&mut self) {
        // Waiting for the cleaner closes its pipe.
        for child in [&mut self.cleaner, &mut self.anchor].into_iter().chain(&mut self.children) {
            let _ = child.wait();
        }
    }
}
