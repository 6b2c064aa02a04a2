//! A recovery's report, in words and as JSON, and the hash by which an operator accepts it.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use crank_audit::{Json, Recovery, SnapshotCut};
use crank_kernel::{CausedTask, Hash, Outcome, Request, RequestTag, SeenCall, Time};
use crank_redo::{
    Changed, Difference, Differing, DroppedCommand, KernelEnd, LostRequest, NotCompared,
    OutsideCall,
};
use serde_json::{Value, json};

use super::promotion::Promotion;
use crate::report::{Report, printable};

pub struct Proposal {
    hash: Hash,
    json: Value,
    words: String,
}

/// The lines of a report, as they are written.
#[derive(Default)]
struct Lines(String);

impl Proposal {
    /// `closes` are the snapshots that no longer hold.
    pub fn of(
        recovery: &Recovery<'_>,
        (dead, promotion): (&[u64], Option<&Promotion>),
        (closes, warnings): (&[&SnapshotCut], &[String]),
    ) -> Self {
        let (report, mut lines) = (recovery.report(), Lines::default());
        let kernels = lines.list("", &report.kernels, kernel_end);
        lines.add("A request that a kernel admitted after that time is lost. Sent again with its key, it runs once.");
        let promotion = promotion.map(|it| {
            lines.add(&it.words());
            json!({"site": it.site, "unbounded": it.unbounded, "loss": it.words()})
        });
        lines.0.push('\n');
        lines.add(&format!(
            "{} requests are redone. {} answers change.",
            report.redone,
            report.changed.len()
        ));
        if report.added > 0 {
            lines.add(&format!(
                "{} of those requests were lost, and come from clients' records.",
                report.added
            ));
        }
        let changed = lines.list("", &report.changed, changed);
        let heading = "These keep their answers, but have not done all that they first did:";
        let differing = lines.list(heading, &report.differing, differing);
        let heading =
            "These were admitted, and may have had another answer from batches that are lost:";
        let mut in_doubt = lines.list(heading, &report.in_doubt, in_doubt);
        let heading =
            "These tasks, messages and timers may have ended otherwise in batches that are lost:";
        in_doubt.extend(lines.list(heading, &report.tasks_in_doubt, task));
        let heading =
            "These agree with all that survives, which lacks some of their handlers' first runs:";
        let not_compared = lines.list(heading, &report.not_compared, not_compared);
        let heading = "These are lost, since the batches before them are:";
        let mut lost = lines.list(heading, recovery.stranded(), stranded);
        let heading = "These are lost, and other kernels have seen this much of them:";
        lost.extend(lines.list(heading, &report.lost, seen));
        let heading =
            "A server outside may have had these calls, which are no longer in the history:";
        let calls = lines.list(heading, &report.calls, outside_call);
        let heading =
            "A server outside may have had these calls, whose requests now wait for their answers:";
        let unanswered = lines.list(heading, &report.unanswered, outside_call);
        let commands =
            lines.list("These commands are not carried out again:", &report.commands, command);
        let closes = lines.list(
            "These snapshots no longer hold, and are taken off the list:",
            closes,
            |it| {
                let kind = if it.close { "the close" } else { "the snapshot" };
                (
                    format!("{kind} {}", it.id),
                    json!({"id": it.id, "close": it.close, "time_ms": it.time_ms}),
                )
            },
        );
        let dead = BTreeSet::from_iter(dead);
        dead.iter().for_each(|node| {
            lines.add(&format!("Node {node} is removed, and all that only it holds is given up."))
        });
        warnings.iter().for_each(|warning| lines.add(&format!("Warning: {warning}")));

        let hash = Hash::of(
            json!([report.hash.to_string(), dead, lost, closes, promotion]).to_string().as_bytes(),
        );
        let json = json!({
            "ok": true, "hash": hash.to_string(), "kernels": kernels, "redone": report.redone, "added": report.added, "changed": changed,
            "differing": differing, "in_doubt": in_doubt, "not_compared": not_compared, "lost": lost, "calls": calls, "unanswered": unanswered, "commands": commands, "closes": closes, "dead": dead,
            "promotion": promotion, "warnings": warnings,
        });
        Self { hash, json, words: lines.0 }
    }

    pub fn with_warnings(&self, warnings: &[String]) -> Self {
        let (mut json, mut lines) = (self.json.clone(), Lines(self.words.clone()));
        for warning in warnings {
            lines.add(&format!("Warning: {warning}"));
            json["warnings"].as_array_mut().into_iter().for_each(|it| it.push(json!(warning)));
        }
        Self { hash: self.hash, json, words: lines.0 }
    }

    /// The same with a hash that covers these warnings too, so that to accept it is to accept no other gaps.
    pub fn bound_to(&self, gaps: &[String]) -> Self {
        let mut bound = self.with_warnings(gaps);
        if !gaps.is_empty() {
            bound.hash = Hash::of(json!([self.hash.to_string(), gaps]).to_string().as_bytes());
            bound.json["hash"] = bound.hash.to_string().into();
        }
        bound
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

impl Lines {
    fn add(&mut self, line: &str) {
        self.0 += &printable(line.to_owned());
        self.0.push('\n');
    }

    /// Writes a line for each item, under a heading unless there is none, and gives the items as JSON.
    fn list<T>(
        &mut self,
        heading: &str,
        items: impl IntoIterator<Item = T>,
        describe: impl Fn(T) -> (String, Value),
    ) -> Vec<Value> {
        let (lines, values): (Vec<_>, Vec<_>) = items.into_iter().map(describe).unzip();
        if !lines.is_empty() && !heading.is_empty() {
            self.add(heading);
        }
        lines.iter().for_each(|line| self.add(&format!("  {line}")));
        values
    }
}

fn kernel_end(
    &KernelEnd { kernel, batch, time, cut, known, not_compared }: &KernelEnd,
) -> (String, Value) {
    let mut line = format!("kernel {kernel} survives up to batch {batch}, at {}", when(time));
    if known > batch {
        line += &format!("; batches up to {known} at least are LOST");
    }
    if cut < batch {
        line += &format!("; it is redone after batch {cut}");
    }
    if not_compared > 0 {
        line += &format!(
            "; {not_compared} of its handlers' runs have no first run to be compared with"
        );
    }
    (
        line,
        json!({"kernel": kernel, "batch": batch, "time_ms": time, "cut": cut, "known": known, "not_compared": not_compared}),
    )
}

fn changed(it: &Changed) -> (String, Value) {
    let ((line, mut json), before) = (in_doubt(it), answer(it.before.as_ref()));
    let line = format!("{line}, and was {before}");
    json["before"] = before;
    (line, json)
}

fn in_doubt(Changed { request, call, after, .. }: &Changed) -> (String, Value) {
    let after = answer(after.as_ref());
    let mut json = json!({"request": request.to_string(), "actor": null, "method": null, "key": null, "after": after});
    let mut line = request.to_string();
    if let Some((actor, method, key)) = call {
        line += &format!(" ({actor} {method}, key {key})");
        (json["actor"], json["method"], json["key"]) =
            (json!(actor.to_string()), json!(method), json!(key.to_string()));
    }
    (format!("{line} is now {after}"), json)
}

fn task(CausedTask { request, handler: (actor, method) }: &CausedTask) -> (String, Value) {
    let request = part_of_id(*request);
    (
        format!("{actor} {method}, for {request}"),
        json!({"request": request, "actor": actor.to_string(), "method": method, "key": null, "after": null}),
    )
}

fn not_compared(NotCompared { tag, request }: &NotCompared) -> (String, Value) {
    let Some((id, (actor, method, key))) = request else {
        let request = part_of_id(*tag);
        return (
            request.clone(),
            json!({"request": request, "actor": null, "method": null, "key": null}),
        );
    };
    (
        format!("{id} ({actor} {method}, key {key})"),
        json!({"request": id.to_string(), "actor": actor.to_string(), "method": method, "key": key.to_string()}),
    )
}

fn stranded(request: &Request) -> (String, Value) {
    let (actor, method, key) = (request.actor(), request.method(), request.key());
    (
        format!("{actor} {method}, key {key}"),
        json!({"actor": actor.to_string(), "method": method, "key": key.to_string()}),
    )
}

fn differing(Differing { tag, request, call, seen, difference }: &Differing) -> (String, Value) {
    let (name, words) = match difference {
        Difference::Stored => ("stored", "has stored or emitted other values"),
        Difference::Incident => (
            "incident",
            "has left a dead letter or a stalled task, in a step whose first run is lost",
        ),
        Difference::Dealings => {
            ("dealings", "has other amounts, calls or messages, and cannot be taken back")
        }
    };
    let request = request.map_or_else(|| part_of_id(*tag), |it| it.to_string());
    let (mut line, calls) = seen_calls(seen);
    let mut json = json!({"request": request, "actor": null, "method": null, "key": null, "difference": name, "calls": calls});
    if let Some((actor, method, key)) = call {
        line = format!("{actor} {method}, key {key}");
        (json["actor"], json["method"], json["key"]) =
            (json!(actor.to_string()), json!(method), json!(key.to_string()));
    }
    (format!("{request} ({line}) {words}"), json)
}

fn seen(LostRequest { tag, time, calls }: &LostRequest) -> (String, Value) {
    let (request, (line, calls)) = (part_of_id(*tag), seen_calls(calls));
    (
        format!("{request}, at {}: {line}", when(*time)),
        json!({"request": request, "time_ms": time, "calls": calls}),
    )
}

fn seen_calls(calls: &[SeenCall]) -> (String, Vec<Value>) {
    let describe = |SeenCall { caller, actor, method, argument, .. }: &SeenCall| {
        let (caller, argument) = (caller.as_ref().map(ToString::to_string), Json::of(argument));
        let line = format!(
            "{} called {actor} {method} {}",
            caller.as_deref().unwrap_or("a client"),
            argument.text()
        );
        (
            line,
            json!({"caller": caller, "actor": actor.to_string(), "method": method, "argument": argument}),
        )
    };
    let (lines, calls): (Vec<_>, Vec<_>) = calls.iter().map(describe).unzip();
    (lines.join("; "), calls)
}

/// A request's messages know only how the last part of its id begins.
fn part_of_id(tag: RequestTag) -> String {
    format!("*-*-{:08x}*", tag.digest_start())
}

fn outside_call(OutsideCall { request, key, line }: &OutsideCall) -> (String, Value) {
    let request = part_of_id(*request);
    (
        format!("{line}, key {key}, for {request}"),
        json!({"call": line, "key": key.to_string(), "request": request}),
    )
}

fn command(DroppedCommand { kernel, command, reason }: &DroppedCommand) -> (String, Value) {
    let (name, of) = crank_server::describe_command(command);
    (
        format!("{name} {of} on kernel {kernel}: {reason}"),
        json!({"kernel": kernel, "command": name, "of": of, "reason": reason}),
    )
}

fn when(time: Time) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0))
}

fn answer(outcome: Option<&Outcome>) -> Value {
    match outcome {
        None => json!({"outcome": "running"}),
        Some(outcome) => crank_server::describe_outcome(outcome),
    }
}
