//! `crank vat`, `crank quotas`, `crank rules` and `crank logbook`.

use anyhow::Result;
use crank_client::Method;
use serde_json::{Value, json};

use super::Why;
use super::survey::Kernels;
use super::table::table;
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Vat {
    /// List the vats that are paused, parked or have a limit of their own
    List(Kernels),
    /// Give it no more cranks. Its messages wait, and requests that need it are refused
    Pause(Named),
    /// Let a paused or parked vat run again
    Resume(Named),
    /// Give it a backlog limit of its own
    Limit {
        #[command(flatten)]
        vat: Named,
        /// With this much waiting for it, requests that need it are refused [default: its kernel's]
        backlog: Option<u64>,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// Any of its actors as TYPE/ID, or its name in a list. A pooled vat has many actors
    vat: String,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Quotas {
    /// With this much waiting for a vat, requests that need it are refused
    #[arg(long, value_name = "N")]
    vat_backlog: Option<u64>,
    /// The same for a kernel
    #[arg(long, value_name = "N")]
    kernel_backlog: Option<u64>,
    /// A vat is parked when this much of what it has sent still waits
    #[arg(long, value_name = "N")]
    runaway_backlog: Option<u64>,
    /// How many messages a stream carries before it waits for an ack
    #[arg(long, value_name = "N")]
    window_messages: Option<u64>,
    /// How many bytes of them
    #[arg(long, value_name = "N")]
    window_bytes: Option<u64>,
    /// Refuse a principal's requests while its keys keep this many bytes of large results
    #[arg(long)]
    result_bytes: Option<u64>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    kernels: Kernels,
}

#[derive(clap::Args)]
pub struct Rules {
    /// Switch every kernel to this version, for good. Every node must run a build that knows it
    #[arg(conflicts_with = "kernel", id = "rules", value_name = "VERSION")]
    version: Option<u8>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    kernels: Kernels,
}

#[derive(clap::Args)]
pub struct Logbook {
    #[command(flatten)]
    kernels: Kernels,
}

impl Vat {
    pub async fn run(self, report: Report) -> Result<()> {
        let (named, route, mut body, effect) = match self {
            Self::List(kernels) => return list_vats(kernels, report).await,
            Self::Pause(named) => (named, "pause", json!({}), "is paused"),
            Self::Resume(named) => (named, "resume", json!({}), "runs"),
            Self::Limit { vat, backlog } => (vat, "limit", json!({"backlog": backlog}), "is set"),
        };
        let Named { vat, why, remote } = named;
        (body["vat"], body["note"]) = (vat.clone().into(), why.note.into());
        let done = remote.post(&format!("/v1/vats/{route}"), &body).await?;
        report.result(&done, format!("the vat of {vat} {effect}, on kernel {}", done["kernel"]));
        Ok(())
    }
}

async fn list_vats(kernels: Kernels, report: Report) -> Result<()> {
    let both = async |path: String| {
        let get = async |route| kernels.remote.ask(Method::GET, &format!("{path}/{route}")).await;
        let (mut standing, mut parked): (Value, Value) =
            (get("standing").await?, get("parked").await?);
        standing["parked"] = parked["parked"].take();
        Ok(standing)
    };
    let survey = kernels.each(both).await?;
    let [paused, parked, limits] = ["paused", "parked", "limits"].map(|list| survey.gather(list));
    let words = table("paused", &["vat", "kernel", "waiting", "principal", "note"], &paused)
        + &table("parked", &["vat", "kernel", "waiting", "sent"], &parked)
        + &table("limited", &["vat", "kernel", "backlog"], &limits);
    survey.report(report, json!({"paused": paused, "parked": parked, "limits": limits}), words)
}

impl Quotas {
    pub async fn run(self, report: Report) -> Result<()> {
        let wanted = [
            ("vat_backlog", self.vat_backlog),
            ("kernel_backlog", self.kernel_backlog),
            ("runaway_backlog", self.runaway_backlog),
            ("window_messages", self.window_messages),
            ("window_bytes", self.window_bytes),
            ("result_bytes", self.result_bytes),
        ];
        let mut body: Value = wanted.into_iter().collect();
        body["note"] = self.why.note.into();
        let remote = &self.kernels.remote;
        let set_and_show = async |path: String| {
            if wanted.iter().any(|(_, quota)| quota.is_some()) {
                remote.post(&format!("{path}/quotas"), &body).await?;
            }
            let mut standing: Value = remote.ask(Method::GET, &format!("{path}/standing")).await?;
            standing["quotas"]["kernel"] = standing["kernel"].take();
            Ok(standing["quotas"].take())
        };
        let survey = self.kernels.each(set_and_show).await?;
        let columns = [&["kernel"][..], &wanted.map(|(name, _)| name)].concat();
        let (found, words) =
            (json!({"quotas": survey.answers}), table("quotas", &columns, &survey.answers));
        survey.report(report, found, words)
    }
}

impl Rules {
    pub async fn run(self, report: Report) -> Result<()> {
        if let Some(rules) = self.version {
            let body = json!({"rules": rules, "note": self.why.note});
            self.kernels.remote.post("/v1/rules", &body).await?;
        }
        let survey = self.kernels.get("standing").await?;
        let row =
            |standing: &Value| json!({"kernel": standing["kernel"], "rules": standing["rules"]});
        let rows: Vec<_> = survey.answers.iter().map(row).collect();
        let words = table("rules in force", &["kernel", "rules"], &rows);
        survey.report(report, json!({"kernels": rows}), words)
    }
}

impl Logbook {
    pub async fn run(self, report: Report) -> Result<()> {
        let survey = self.kernels.get("logbook").await?;
        let mut entries = survey.gather("logbook");
        entries.sort_by_key(|entry| entry["time_ms"].as_u64());
        let columns = ["time_ms", "kernel", "batch", "principal", "command", "of", "note"];
        let words = table("logbook", &columns, &entries);
        survey.report(report, json!({"logbook": entries}), words)
    }
}
