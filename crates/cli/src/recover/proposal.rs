//! A recovery's report, in words and as JSON, and the hash by which an operator accepts it.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use crank_audit::Recovery;
use crank_kernel::{Hash, Outcome};
use crank_redo::{Changed, DroppedCall, DroppedCommand, KernelEnd};
use serde_json::{Value, json};

use crate::report::{Report, printable};

/// How much of a command is shown.
const COMMAND_CHARACTERS_MAX: usize = 200;

pub struct Proposal {
    hash: Hash,
    json: Value,
    words: String,
}

impl Proposal {
    pub fn of(recovery: &Recovery<'_>, dead: &[u64], warnings: Vec<String>) -> Self {
        let (report, mut words) = (recovery.report(), String::new());
        let mut line = |text: String| _ = writeln!(words, "{text}");
        let kernels = Vec::from_iter(report.kernels.iter().map(|&KernelEnd { kernel, batch, time, cut, known }| {
            let when = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0));
            let lost = if known > batch { format!("; batches up to {known} at least are LOST") } else { String::new() };
            let redone = if cut < batch { format!("; it is redone after batch {cut}") } else { String::new() };
            line(format!("kernel {kernel} survives up to batch {batch}, at {when}{lost}{redone}"));
            json!({"kernel": kernel, "batch": batch, "time_ms": time, "cut": cut, "known": known})
        }));
        line("A request that a kernel admitted after that time is lost. Sent again with its key, it runs once.\n".into());
        line(format!(
            "{} requests are redone. {} answers change.",
            report.redone,
            report.changed.len()
        ));
        let changed = Vec::from_iter(report.changed.iter().map(|Changed { request, call, before, after }| {
            let (actor, method, key) = match call {
                Some((actor, method, key)) => (json!(actor.to_string()), json!(method), json!(key.to_string())),
                None => Default::default(),
            };
            let (before, after) = (answer(before.as_ref()), answer(after.as_ref()));
            line(format!("  {request} {actor} {method}, key {key}\n    was {before}\n    now {after}"));
            json!({"request": request.to_string(), "actor": actor, "method": method, "key": key, "before": before, "after": after})
        }));
        let lost = Vec::from_iter(recovery.stranded().map(|it| {
            let (actor, key) = (it.actor.to_string(), it.key.to_string());
            line(printable(format!(
                "Lost, since the batches before it are: {actor} {}, key {key}",
                it.method
            )));
            json!({"actor": actor, "method": it.method, "key": key})
        }));
        let calls = Vec::from_iter(report.calls.iter().map(|DroppedCall { key, line: call }| {
            line(printable(format!("A server outside may have had a call that is no longer in the history: {call}, key {key}")));
            json!({"call": call, "key": key.to_string()})
        }));
        let commands = Vec::from_iter(report.commands.iter().map(
            |DroppedCommand { kernel, command, reason }| {
                let command = format!("{:.COMMAND_CHARACTERS_MAX$}", format!("{command:?}"));
                line(printable(format!(
                    "Kernel {kernel} does not carry out {command} again: {reason}"
                )));
                json!({"kernel": kernel, "command": command, "reason": reason})
            },
        ));
        let dead = BTreeSet::from_iter(dead);
        dead.iter().for_each(|node| {
            line(format!("Node {node} is removed, and all that only it holds is given up."))
        });
        warnings.iter().for_each(|warning| line(format!("Warning: {warning}")));

        let hash = Hash::of(json!([report.hash.to_string(), dead, lost]).to_string().as_bytes());
        let json = json!({
            "ok": true, "hash": hash.to_string(), "kernels": kernels, "redone": report.redone, "changed": changed,
            "lost": lost, "calls": calls, "commands": commands, "dead": dead, "warnings": warnings,
        });
        Self { hash, json, words }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn json(&self, is_installed: bool) -> Value {
        let mut json = self.json.clone();
        json["installed"] = is_installed.into();
        json
    }

    pub fn show(&self, report: Report, is_installed: bool, next: &str) {
        report.result(&self.json(is_installed), format!("{}\n{next}", self.words));
    }
}

fn answer(outcome: Option<&Outcome>) -> Value {
    match outcome {
        None => json!({"outcome": "running"}),
        Some(outcome) => crank_server::describe_outcome(outcome),
    }
}
