//! `crank upgrade`: carries a stopped cluster from the earlier format to this one. `docs/operations/upgrading-crank.md` is its guide.
//!
//! ```text
//! each node                                       once
//! locks its old folder, and signs up      ──▶     waits for every node
//! runs the old program on a copy          ◀──▶    waits for a checkpoint of each kernel
//! writes its new folder from the export   ◀──     converts those into an export
//! ```
//!
//! The copies have ports of their own, no shared store and no way to the outside. So nobody sees what they do, and an
//! attempt that fails or is killed can be thrown away.
//!
//! | Module | Does |
//! |---|---|
//! | `node`, `cluster` | the two steps above |
//! | `exchange` | the files through which they talk |
//! | `local` | both steps in one process, for a `crank dev` folder |
//! | `export` | converts an export, by way of a cluster that the old program restores from it |
//! | `old_node`, `old_cluster` | one process of the old program, and all of them |
//! | `destination` | a folder that is whole, or marked as unfinished |

mod cluster;
mod destination;
mod exchange;
mod export;
mod handover;
mod local;
mod node;
mod old_cluster;
mod old_node;
mod waiting;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use crank_kernel::FORMAT;
use serde_json::json;

pub use self::destination::refuse_unfinished;
use crate::export::location;
use crate::old_program::OldFlag;
use crate::report::{Report, Usage};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Options {
    #[command(subcommand)]
    step: Option<Step>,
    /// The folder of a stopped `crank dev`, or an export. It is only read
    #[arg(required = true, value_parser = location)]
    source: Option<String>,
    /// A new or empty folder
    #[arg(required = true, value_name = "DEST")]
    destination: Option<PathBuf>,
    #[command(flatten)]
    old: OldFlag,
    #[command(flatten)]
    flags: ConversionFlags,
}

#[derive(clap::Subcommand)]
enum Step {
    /// For separate machines: upgrade one node's data folder. Run it for every node at the same time
    Node(node::Options),
    /// For separate machines: direct those nodes, and convert their state. Run it once
    Cluster(cluster::Options),
}

#[derive(clap::Args)]
struct ConversionFlags {
    /// Rehearse: name all that stands in the way, and keep nothing
    #[arg(long)]
    check: bool,
    /// The --archive that the old nodes had. It is only read
    #[arg(long, value_name = "URL", value_parser = location)]
    old_archive: Option<String>,
    /// The --archive that the new nodes will have, if the old ones had one. It must be empty
    #[arg(long, value_name = "URL", value_parser = location)]
    archive: Option<String>,
    // Gains an upgrade of a cluster that has lost some of its history. Off because a forgotten --old-archive
    // looks the same. Turn it on if the batch is lost for good. See journal/upgrading-a-cluster.md.
    /// If no replica and no store has a batch, leave that kernel's history before it behind
    #[arg(long)]
    accept_gaps: bool,
    /// About how much of old checkpoints one file of the history may hold
    #[arg(long, hide = true, default_value_t = 256 << 20)]
    segment_bytes: usize,
    /// How long to wait for the old cluster to serve, and then for its checkpoints
    #[arg(long, value_name = "MS", default_value_t = 120_000)]
    timeout_ms: u64,
}

/// Those flags, as they are used.
struct Job {
    check: bool,
    old_archive: Option<String>,
    archive: Option<String>,
    accept_gaps: bool,
    segment_bytes: usize,
    timeout: Duration,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let (source, destination) = match (self.step, self.source.zip(self.destination)) {
            (Some(Step::Node(options)), _) => return options.run(report),
            (Some(Step::Cluster(options)), _) => return options.run(report),
            (None, paths) => paths.expect("both are required"),
        };
        let (old, job) = (self.old.find()?, self.flags.read());
        let (folder, shown) = (Path::new(&source), destination.display());
        let next = if folder.join(local::PLAN).exists() {
            local::upgrade(&old, &job, folder, &destination)?;
            let archive = job.archive.iter().map(|it| format!(" --archive {it}"));
            format!("crank dev --dir {shown}{}", archive.collect::<String>())
        } else if source.contains("://") || folder.join(export::INDEX).exists() {
            export::upgrade(&old, &job, &source, &destination)?;
            format!("crank dev --restore {shown}")
        } else {
            bail!(Usage(format!(
                "{source} is neither the folder of a `crank dev` nor an export; for the data folder \
                 of one node, see `crank upgrade node --help`"
            )));
        };
        report_success(report, job.check, &format!("{shown} is ready for `{next}`"));
        Ok(())
    }
}

impl ConversionFlags {
    fn read(self) -> Job {
        let Self { check, old_archive, archive, accept_gaps, segment_bytes, timeout_ms } = self;
        let timeout = Duration::from_millis(timeout_ms);
        Job { check, old_archive, archive, accept_gaps, segment_bytes, timeout }
    }
}

fn report_success(report: Report, was_check: bool, next: &str) {
    let words = match was_check {
        true => "Nothing stands in the way of the upgrade. Nothing was changed.".to_owned(),
        false => format!("Converted to format {FORMAT}. {next}."),
    };
    report.result(&json!({"ok": true, "upgraded": !was_check, "format": FORMAT}), words);
}
