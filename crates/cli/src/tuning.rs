//! The flags that `crank node` and `crank dev` share. None is needed for a right answer.

use std::num::{NonZeroU16, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use crank_node::sizes::BATCH_BYTES_MAX;
use crank_node::{Limits, Timing};
use crank_server::{Archiving, Explaining, Threads, Trial};
use serde::Serialize;

use crate::report::Usage;

/// A packet out and one in cost a small virtual machine about 200 µs, so these take a tenth of a core.
const DIRECT_PACKETS_A_CORE: u32 = 500;

/// Whatever is not given keeps the default of the part that uses it.
#[derive(Clone, clap::Args, Serialize)]
#[command(next_help_heading = "Tuning (docs/operations/running.md gives the defaults)")]
#[serde(rename_all = "kebab-case")]
pub struct Tuning {
    /// Between a leader's heartbeats
    #[arg(long, env = "CRANK_HEARTBEAT_MS", value_name = "MS")]
    heartbeat_ms: Option<NonZeroU64>,
    /// Silence from a leader that starts an election
    #[arg(long, env = "CRANK_ELECTION_MS", value_name = "MS")]
    election_ms: Option<NonZeroU64>,
    /// The longest that a client's request waits
    #[arg(long, env = "CRANK_REQUEST_TIMEOUT_MS", value_name = "MS")]
    request_timeout_ms: Option<NonZeroU64>,
    /// For how long a repeat under a key is safe. The same on all nodes, and fixed at the first start
    #[arg(long, env = "CRANK_KEY_WINDOW_MS", value_name = "MS")]
    pub key_window_ms: Option<NonZeroU64>,
    /// Client operations in progress at one node
    #[arg(long, env = "CRANK_OPERATIONS", value_name = "N")]
    operations: Option<NonZeroUsize>,
    /// Requests that one kernel lets wait for their turn
    #[arg(long, env = "CRANK_QUEUED_REQUESTS", value_name = "N")]
    queued_requests: Option<NonZeroUsize>,
    /// With more packets a second to and from other kernels, a leader has its followers carry them
    #[arg(long, env = "CRANK_DIRECT_PACKETS", value_name = "N")]
    direct_packets: Option<u32>,
    /// A batch takes no more inputs once it is this large
    #[arg(long, env = "CRANK_BATCH_BYTES", value_name = "BYTES")]
    batch_bytes: Option<NonZeroUsize>,
    /// Take a checkpoint once the batches since the last are this large
    #[arg(long, env = "CRANK_CHECKPOINT_BYTES", value_name = "BYTES")]
    checkpoint_bytes: Option<NonZeroU64>,
    /// Take a checkpoint once the batches since the last have spent this much
    #[arg(long, env = "CRANK_CHECKPOINT_FUEL", value_name = "FUEL")]
    checkpoint_fuel: Option<NonZeroU64>,
    // Gains history that outlasts the cluster, and disks that can be pruned; no gain was measured.
    // Off because it needs a store. Set it when history must survive the nodes, or would fill their
    // disks. See journal/shared-store.md.
    /// Carry history to this s3://BUCKET/PREFIX, or to a folder that all nodes share
    #[arg(long, env = "CRANK_ARCHIVE", value_name = "URL", value_parser = crate::export::location)]
    archive: Option<String>,
    // Gains a cluster that goes on from an export; no gain was measured. Off because it needs that
    // export. Set it to found a cluster in place of a lost one. See journal/shared-store.md.
    /// Found the cluster on this export, instead of empty. A member takes no notice, and `crank dev` needs a new --dir
    #[arg(long, env = "CRANK_RESTORE", value_name = "SOURCE", value_parser = crate::export::location)]
    pub restore: Option<String>,
    /// With --archive, how many of each kernel's latest batches stay on the node's disk anyway
    #[arg(long, env = "CRANK_LOCAL_BATCHES", value_name = "N")]
    local_batches: Option<NonZeroU64>,
    /// Keep one checkpoint in so many for good, for replays to begin at; 0 for none
    #[arg(long, env = "CRANK_LANDMARK_EVERY", value_name = "N")]
    landmark_every: Option<u64>,
    /// For how many days feeds keep their events
    #[arg(long, env = "CRANK_FEED_DAYS", value_name = "DAYS")]
    feed_days: Option<NonZeroU16>,
    /// A module that takes more memory than this to compile is refused
    #[arg(long, env = "CRANK_COMPILE_BYTES", value_name = "BYTES")]
    compile_bytes: Option<NonZeroU64>,
    /// A module that takes more CPU time than this to compile is refused
    #[arg(long, env = "CRANK_COMPILE_SECONDS", value_name = "S")]
    compile_seconds: Option<NonZeroU64>,
    /// Memory for the child that answers a trace or another question about the past; 0 for none
    #[arg(long, env = "CRANK_EXPLAIN_MIB", value_name = "MIB")]
    explain_mib: Option<u64>,
    /// How far that child's priority is below the node's, from 0 to 19
    #[arg(long, env = "CRANK_EXPLAIN_NICENESS", value_name = "N")]
    explain_niceness: Option<u8>,
    /// Threads for clients' connections, and as many for peers'
    #[arg(long, env = "CRANK_IO_THREADS", value_name = "N")]
    io_threads: Option<NonZeroUsize>,
    /// Threads for consensus and streams
    #[arg(long, env = "CRANK_NODE_THREADS", value_name = "N")]
    node_threads: Option<NonZeroUsize>,
    /// Threads for kernels
    #[arg(long, env = "CRANK_RUN_THREADS", value_name = "N")]
    run_threads: Option<NonZeroUsize>,
    /// How many checkpoints are sealed or written at once
    #[arg(long, env = "CRANK_ARCHIVE_THREADS", value_name = "N")]
    archive_threads: Option<NonZeroUsize>,
}

impl Tuning {
    pub fn timing(&self) -> Result<Timing, Usage> {
        let mut timing = Timing::default();
        set(&mut timing.heartbeat, duration(self.heartbeat_ms));
        set(&mut timing.election, duration(self.election_ms));
        if timing.election < timing.heartbeat * 2 {
            return Err(Usage("--election-ms must be at least twice --heartbeat-ms".to_owned()));
        }
        Ok(timing)
    }

    pub fn trial(&self) -> Trial {
        let mut trial = Trial::default();
        set(&mut trial.memory_bytes, self.compile_bytes);
        set(&mut trial.cpu_seconds, self.compile_seconds);
        trial
    }

    pub fn explaining(&self) -> Explaining {
        let mut explaining = Explaining::default();
        set(&mut explaining.memory_mib, self.explain_mib);
        set(&mut explaining.niceness, self.explain_niceness);
        explaining
    }

    pub fn feed_retention(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.feed_days.map_or(30, NonZeroU16::get)))
    }

    pub fn request_timeout(&self) -> Duration {
        duration(self.request_timeout_ms).unwrap_or(Duration::from_secs(10))
    }

    pub fn kernel(&self, kernels: u32) -> crank_kernel::Settings {
        let mut settings = crank_kernel::Settings::new(kernels);
        set(&mut settings.key_window_ms, self.key_window_ms);
        settings
    }

    pub fn limits(&self) -> Result<Limits, Usage> {
        let mut limits = Limits::default();
        set(&mut limits.operations, self.operations);
        set(&mut limits.queued_requests, self.queued_requests);
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get() as u32);
        limits.direct_packets = self.direct_packets.unwrap_or(DIRECT_PACKETS_A_CORE * cores);
        set(&mut limits.batch_bytes, self.batch_bytes);
        set(&mut limits.checkpoint_bytes, self.checkpoint_bytes);
        set(&mut limits.checkpoint_fuel, self.checkpoint_fuel);
        if limits.batch_bytes > BATCH_BYTES_MAX {
            return Err(Usage(format!("--batch-bytes may be at most {BATCH_BYTES_MAX}")));
        }
        if u32::try_from(limits.operations.max(limits.queued_requests)).is_err() {
            return Err(Usage(format!(
                "--operations and --queued-requests may be at most {}",
                u32::MAX
            )));
        }
        Ok(limits)
    }

    pub fn archiving(&self, signing_key: Option<PathBuf>) -> Archiving {
        let (store, restore) = (self.archive.clone(), self.restore.clone());
        let mut archiving = Archiving { store, signing_key, restore, ..Archiving::default() };
        set(&mut archiving.tuning.local_batches, self.local_batches);
        set(&mut archiving.tuning.landmark_every, self.landmark_every);
        archiving
    }

    pub fn threads(&self) -> Threads {
        let mut threads = Threads::for_cores(Threads::cores());
        set(&mut threads.shards, self.node_threads);
        set(&mut threads.io, self.io_threads);
        set(&mut threads.runs, self.run_threads);
        set(&mut threads.archives, self.archive_threads);
        threads
    }

    /// Unless told otherwise, divides the cores among so many nodes on one machine, with some overlap.
    pub fn share_cores(&mut self, nodes: usize) {
        let share = Threads::for_cores((Threads::cores() * 9).div_ceil(8 * nodes));
        self.node_threads = self.node_threads.or(NonZeroUsize::new(share.shards));
        self.io_threads = self.io_threads.or(NonZeroUsize::new(share.io));
        self.run_threads = self.run_threads.or(NonZeroUsize::new(share.runs));
        self.archive_threads = self.archive_threads.or(NonZeroUsize::new(share.archives));
    }

    /// The flags that were given, to pass on to another process.
    pub fn flags(&self) -> Vec<String> {
        let serde_json::Value::Object(flags) = serde_json::json!(self) else { unreachable!() };
        let given = flags.into_iter().filter(|(_, value)| !value.is_null());
        let text = |value: serde_json::Value| value.as_str().map_or(value.to_string(), Into::into);
        given.flat_map(|(name, value)| [format!("--{name}"), text(value)]).collect()
    }
}

fn set<T>(setting: &mut T, flag: Option<impl Into<T>>) {
    if let Some(value) = flag {
        *setting = value.into();
    }
}

fn duration(milliseconds: Option<NonZeroU64>) -> Option<Duration> {
    milliseconds.map(|milliseconds| Duration::from_millis(milliseconds.get()))
}

#[test]
fn a_bound_that_would_overflow_is_refused() {
    use clap::{Args, FromArgMatches};
    let line = ["crank", "--queued-requests", "18446744073709551615"];
    let matches = Tuning::augment_args(clap::Command::new("crank")).get_matches_from(line);
    assert!(Tuning::from_arg_matches(&matches).unwrap().limits().is_err());
}
