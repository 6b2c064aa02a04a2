//! `crank incidents`.

use std::fmt::Write;

use anyhow::Result;
use crank_client::Method;
use crank_kernel::ActorId;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Why;
use super::survey::{Kernels, items};
use super::table::cell;
use crate::actors::actor;
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the stalled tasks and the dead letters
    List(Kernels),
    /// Deliver a dead letter again, or make again a stalled task's undo calls that failed
    Retry(Repair),
    /// Make a call that a stalled task still owes, in the name of its actor
    Call {
        #[command(flatten)]
        repair: Repair,
        #[arg(value_name = "TYPE/ID", value_parser = actor)]
        actor: ActorId,
        method: String,
        /// The argument
        #[arg(value_name = "JSON", value_parser = crate::actors::json::<Box<RawValue>>, default_value = "null")]
        #[arg(allow_negative_numbers = true)]
        argument: Box<RawValue>,
    },
    /// Close a stalled task whose work you have finished: commit its holds, and give its request this result
    Succeed {
        #[command(flatten)]
        incident: Incident,
        #[arg(value_name = "JSON", value_parser = crate::actors::json::<Box<RawValue>>, allow_negative_numbers = true)]
        result: Box<RawValue>,
    },
    /// Close a stalled task whose effects you have undone: release its holds, and have its request fail
    Fail {
        #[command(flatten)]
        incident: Incident,
        /// What its client is told
        reason: String,
    },
    /// Close an incident that has no holds
    Discard(Incident),
}

#[derive(clap::Args)]
pub struct Incident {
    /// As the list names it
    #[arg(value_name = "KERNEL:NUMBER", value_parser = name)]
    name: (u32, u64),
    /// With the same key and remedy, a second command changes nothing [default: a fresh one]
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Repair {
    #[command(flatten)]
    incident: Incident,
    /// After a recovery or a restore: make the repair even if it may repeat what the lost batches did
    #[arg(long)]
    accept_repeat: bool,
}

#[derive(serde::Serialize)]
struct Resolution {
    remedy: Remedy,
    key: Option<String>,
    accept_repeat: bool,
    note: String,
}

/// Values go as they were typed. Parsing them would round long integers, and hide a member that is named twice.
#[derive(serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Remedy {
    Retry,
    Discard,
    Call { r#type: String, id: String, method: String, args: Box<RawValue> },
    Succeed(Box<RawValue>),
    Fail(String),
}

impl Command {
    pub async fn run(self, report: Report) -> Result<()> {
        let (sent, closed) = ("is being repaired; the list shows how that ends", "is closed");
        let accept_repeat = matches!(&self, Self::Retry(repair) | Self::Call { repair, .. } if repair.accept_repeat);
        let (incident, remedy, effect) = match self {
            Self::List(kernels) => return list(kernels, report).await,
            Self::Retry(repair) => (repair.incident, Remedy::Retry, sent),
            Self::Call { repair, actor: ActorId { actor_type, id }, method, argument } => (
                repair.incident,
                Remedy::Call { r#type: actor_type, id, method, args: argument },
                sent,
            ),
            Self::Succeed { incident, result } => (incident, Remedy::Succeed(result), closed),
            Self::Fail { incident, reason } => (incident, Remedy::Fail(reason), closed),
            Self::Discard(incident) => (incident, Remedy::Discard, closed),
        };
        let Incident { name: (kernel, number), key, why, remote } = incident;
        let body = Resolution { remedy, key, accept_repeat, note: why.note };
        let path = format!("/v1/kernels/{kernel}/incidents/{number}/resolve");
        report.result(&remote.post(&path, &body).await?, format!("{kernel}:{number} {effect}"));
        Ok(())
    }
}

async fn list(kernels: Kernels, report: Report) -> Result<()> {
    let both = async |path: String| {
        let mut all = json!({});
        for (route, list) in [("stalled", "stalled"), ("dead-letters", "dead_letters")] {
            let mut found: Vec<Value> = Vec::new();
            loop {
                let after = found.last().and_then(|last| last["number"].as_u64()).unwrap_or(0);
                let path = format!("{path}/{route}?after={after}");
                let page: Value = kernels.remote.ask(Method::GET, &path).await?;
                all["kernel"] = page["kernel"].clone();
                if items(&page[list]).next().is_none() {
                    break;
                }
                found.extend(items(&page[list]).cloned());
            }
            all[list] = found.into();
        }
        Ok(all)
    };
    let survey = kernels.each(both).await?;
    let (stalled, dead) = (survey.gather("stalled"), survey.gather("dead_letters"));
    let mut words = String::new();
    stalled.iter().try_for_each(|task| describe(&mut words, "stalled", task))?;
    dead.iter().try_for_each(|letter| describe(&mut words, "dead letter", letter))?;
    write!(words, "{} stalled, {} dead letters", stalled.len(), dead.len())?;
    survey.report(report, json!({"stalled": stalled, "dead_letters": dead}), words)
}

fn describe(out: &mut String, kind: &str, incident: &Value) -> std::fmt::Result {
    let member = |name: &str| cell(&incident[name]);
    let (kernel, number) = (member("kernel"), member("number"));
    writeln!(out, "{kernel}:{number}  {kind}  {}", call(&incident["invocation"]))?;
    writeln!(out, "    {}: {}", member("code"), member("detail"))?;
    for name in ["sender", "request"].into_iter().filter(|name| !incident[name].is_null()) {
        writeln!(out, "    {name}: {}", member(name))?;
    }
    for (label, list) in [("failed undo", "failed_undos"), ("unsent undo", "unsent_undos")] {
        items(&incident[list]).try_for_each(|undo| writeln!(out, "    {label}: {}", call(undo)))?;
    }
    for changes in items(&incident["holds"]) {
        writeln!(out, "    open hold: {changes}")?;
    }
    for repair in items(&incident["repairs"]) {
        let ended = Some(&repair["ended"]).filter(|ended| !ended.is_null());
        let ended = ended.map_or("under way".to_owned(), cell);
        writeln!(out, "    repair: {}: {ended}", call(&repair["invocation"]))?;
    }
    writeln!(out)
}

fn call(invocation: &Value) -> String {
    if invocation.is_null() {
        return "a call that nobody waited for, or that was lost".to_owned();
    }
    let [actor_type, id, method] = ["type", "id", "method"].map(|name| cell(&invocation[name]));
    format!("{actor_type}/{id} {method} {}", invocation["args"])
}

fn name(text: &str) -> Result<(u32, u64), &'static str> {
    let parse = |(kernel, number): (&str, &str)| Some((kernel.parse().ok()?, number.parse().ok()?));
    text.split_once(':').and_then(parse).ok_or("an incident is KERNEL:NUMBER, such as 3:812")
}
