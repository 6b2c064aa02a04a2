//! `crank trace`: a request's causal tree.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use crank_audit::{AuditError, Auditor, Branch, Pending, Subject, Trace};
use crank_kernel::{ActorId, KernelId, Key, RequestId};
use serde_json::value::{RawValue, to_raw_value};

use super::earlier_key::admitted;
use super::earlier_trace::JoinedTrace;
use super::source::{Source, runtime};
use super::words;
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
#[group(id = "trace")]
pub struct Options {
    #[command(flatten)]
    source: Source,
    /// The `request` of an answer; or any delivery that it caused, as KERNEL.BATCH.POSITION
    #[arg(value_name = "REQUEST", required_unless_present = "key")]
    #[arg(conflicts_with_all = ["actor", "key", "principal"])]
    subject: Option<Subject>,
    /// With --key, in place of REQUEST: the actor that was called
    #[arg(long, value_name = "TYPE/ID", value_parser = crate::actors::actor, requires = "key")]
    actor: Option<ActorId>,
    /// The call's idempotency key
    #[arg(long, requires = "actor", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// Who made the call, if several have used that key
    #[arg(long, value_name = "NAME", requires = "key")]
    principal: Option<String>,
    /// Show no more deliveries than this
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let (call, principal) =
            (self.actor.as_ref().zip(self.key.as_deref()), self.principal.as_deref());
        let subject = match call.zip(self.source.remote()) {
            Some((call, remote)) => runtime()?.block_on(in_index(&remote, call, principal))?,
            None => self.subject,
        };
        let first = subject.map(Subject::kernel).unwrap_or(KernelId(0));
        let (json, words) = self.source.ask_about(first, "tracing", |auditor| {
            let subject = match (subject, call) {
                (None, Some((actor, key))) => {
                    Subject::Request(self.request_with_key(auditor, actor, &key.into())?)
                }
                _ => subject.expect("the parser requires a request or a key"),
            };
            match auditor.trace(subject, self.limit) {
                Err(AuditError::Earlier(..)) => self.trace_across_upgrade(auditor, subject, report),
                Err(error) => Err(error.into()),
                Ok(trace) => Ok((to_raw_value(&trace)?, heading(&trace) + &tree(&trace))),
            }
        })??;
        report.result(&json, words);
        Ok(())
    }

    /// Looks before an upgrade too. The latest request counts, unless several principals have used the key.
    fn request_with_key(
        &self,
        auditor: Auditor<'_>,
        actor: &ActorId,
        key: &Key,
    ) -> Result<RequestId> {
        let found = auditor.request_with_key(actor, key, self.principal.as_deref());
        let mut attempts = match (&found, &self.principal) {
            (Err(AuditError::Absent(_)), _) => auditor.earlier_attempts(actor, key)?,
            // A gap before the upgrade must not hide a request that came after it.
            (Ok(_), None) => auditor.earlier_attempts(actor, key).unwrap_or_default(),
            _ => Vec::new(),
        };
        let mut later = BTreeSet::new();
        match &self.principal {
            Some(by) => attempts.retain(|it| it.principal == *by),
            None if attempts.is_empty() => {}
            None => later = auditor.principals_with_key(actor, key)?,
        }
        attempts.retain(|it| found.is_err() || !later.contains(&it.principal));
        if attempts.is_empty() {
            return Ok(found?);
        }
        let earlier = admitted(&self.source.earlier(auditor)?, &attempts, later)?;
        Ok(found.or_else(|absence| earlier.ok_or(absence))?)
    }

    /// The trace as JSON and, unless that is what is wanted, in words.
    fn trace_across_upgrade(
        &self,
        auditor: Auditor<'_>,
        subject: Subject,
        report: Report,
    ) -> Result<(Box<RawValue>, String)> {
        let subject = match subject {
            Subject::Request(request) => request.to_string(),
            Subject::Delivery(delivery) => delivery.to_string(),
        };
        let arguments = [subject, format!("--limit={}", self.limit)];
        let earlier = self.source.earlier(auditor)?;
        let mut joined: JoinedTrace = serde_json::from_str(&earlier.json("trace", &arguments)?)?;
        let mut text =
            if report.json { String::new() } else { earlier.words("trace", &arguments)? };
        let later = joined.extend(auditor, self.limit)?;
        for (cause, sequel) in later.traces {
            text += &format!("\nAfter the upgrade, from {cause}:\n{}", tree(&sequel));
            text.extend(
                sequel.outcome.map(|it| format!("\nThe request {}\n", words::outcome(&it))),
            );
        }
        if let Some(outcome) = later.decision {
            text +=
                &format!("\nAn operator has since decided that it {}\n", words::outcome(&outcome));
        }
        Ok((to_raw_value(&joined)?, text))
    }
}

/// The quick way to a request. The history itself also has other principals' keys, and what is not indexed.
async fn in_index(
    remote: &Remote,
    (actor, key): (&ActorId, &str),
    principal: Option<&str>,
) -> Result<Option<Subject>> {
    let client = remote.client().await?;
    let request = match client.look_up_for(principal, &actor.actor_type, &actor.id, key).await {
        Ok(None) if principal.is_some() || !remote.has_token() => {
            bail!(crate::actors::unused(actor, key))
        }
        Ok(answer) => answer.and_then(|answer| answer.request),
        Err(failed) => failed.problem.request,
    };
    Ok(request.and_then(|request| request.parse().ok()))
}

fn heading(trace: &Trace) -> String {
    let when = match trace.deliveries.first() {
        Some(first) => format!("at {}", words::time(first.delivery.time_ms)),
        None => "was given its outcome by a recovery, and did not run again".into(),
    };
    format!(
        "request {} {when}\n{}\n",
        trace.request.as_deref().unwrap_or("unknown"),
        trace.outcome.as_ref().map_or("has no outcome here".into(), words::outcome),
    )
}

fn tree(trace: &Trace) -> String {
    let Some(first) = trace.deliveries.first() else { return String::new() };
    let (start, mut text) = (first.delivery.time_ms, String::new());
    // A chain of only children is drawn straight down, or a long task would drift off the page.
    let mut stems: Vec<String> = Vec::new();
    let (has_later_sibling, mut has_children) = relatives(&trace.deliveries);
    for (place, Branch { depth, delivery, .. }) in trace.deliveries.iter().enumerate() {
        let has_earlier_sibling = stems.len() > *depth;
        stems.truncate(*depth);
        let stem = stems.last().map_or("", String::as_str);
        let (fork, below) = match (has_earlier_sibling, has_later_sibling[place]) {
            (false, false) => ("", ""),
            (_, true) => ("├─", "│ "),
            (true, false) => ("└─", "  "),
        };
        let gap = if *depth == 0 { "" } else { "│" };
        let after_ms = delivery.time_ms.0.wrapping_sub(start.0).cast_signed();
        text += &format!(
            "{stem}{gap}\n{stem}{fork}● {}\n",
            words::headline(delivery, &format!("{after_ms:+} ms"))
        );
        let edge = if has_children.next() == Some(true) { "│" } else { " " };
        for line in words::details(delivery) {
            text += &format!("{stem}{below}{edge}   {line}\n");
        }
        stems.push(format!("{stem}{below}"));
    }
    for Pending { cause, kernel, message } in &trace.pending {
        let message = words::message(message);
        text += &format!("\nstill on its way from {cause} to kernel {kernel}: {message}");
    }
    if trace.truncated {
        text += "\nThere is more: raise --limit.";
    }
    text
}

/// For each branch, whether a sibling follows it, and whether it has children.
fn relatives(branches: &[Branch]) -> (Vec<bool>, impl Iterator<Item = bool>) {
    let (mut has_later_sibling, mut path) = (vec![false; branches.len()], Vec::<usize>::new());
    for (place, branch) in branches.iter().enumerate() {
        if let Some(&sibling) = path.get(branch.depth) {
            has_later_sibling[sibling] = true;
        }
        path.truncate(branch.depth);
        path.push(place);
    }
    (has_later_sibling, branches.windows(2).map(|pair| pair[1].depth > pair[0].depth))
}
