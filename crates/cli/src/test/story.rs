//! A seed's run, in the app's own words. Nothing is said of kernels, batches or leaders.
//!
//! ```text
//!   0.812s  counter/a pour("b")
//!               calls counter/b add(7)
//!   0.815s  counter/a add(2)
//!               count: 7 -> 9
//!               returns 9
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use crank_abi::Manifest;
use crank_audit::read_key;
use crank_kernel::{Content, Delivery, Invocation, Outcome, Write};
use crank_sim::rehearsal::{Ending, Happening};
use serde_json::Value;

/// A longer value is cut.
const VALUE_CHARACTERS_MAX: usize = 100;

/// The lines of a story. Its clock starts when the first of them happens.
pub fn tell(manifests: &[&Manifest], account: &[(Duration, Happening)]) -> Vec<String> {
    let setup = account.iter().take_while(|it| matches!(it.1, Happening::Deployed(_))).count();
    let account = &account[setup..];
    let start = account.first().map_or(Duration::ZERO, |&(time, _)| time);
    let mut lines = Vec::new();
    let is_fault = |(_, happening): &(_, _)| matches!(happening, Happening::Fault(_));
    for run in account.chunk_by(|one, next| is_fault(one) && is_fault(next)) {
        let (time, happening) = &run[0];
        let (heading, effects) = match happening {
            Happening::Delivery(delivery) => (cause(delivery), effects(manifests, delivery)),
            Happening::Read(view, ending) => {
                let answer = match ending {
                    Ending::Ran(outcome) => told(outcome),
                    Ending::Refused(problem) => format!("a refusal: {problem}"),
                    Ending::Over => String::new(),
                };
                (format!("the test reads {}: {answer}", invocation(view)), Vec::new())
            }
            Happening::Event(..) => continue,
            Happening::Deployed(app) => (format!("{app} is deployed"), Vec::new()),
            Happening::Fault(_) => (faults(run), Vec::new()),
        };
        lines.push(format!("{:7.3}s  {heading}", (*time - start).as_secs_f64()));
        lines.extend(effects.iter().map(|effect| format!("{:14}{effect}", "")));
    }
    lines
}

/// Faults with nothing between them share a line.
fn faults(run: &[(Duration, Happening)]) -> String {
    let kinds = BTreeSet::from_iter(run.iter().filter_map(|(_, happening)| match happening {
        Happening::Fault(fault) => Some(fault.to_string()),
        _ => None,
    }));
    format!("(faults: {})", Vec::from_iter(kinds).join(", "))
}

fn cause(Delivery { content, caller, handler, .. }: &Delivery) -> String {
    let task = handler.as_ref().map_or("a task".to_owned(), invocation);
    match (content, caller.as_deref()) {
        (Content::Start(started), None | Some("")) => invocation(started),
        (Content::Start(started), Some(caller)) => {
            format!("{}, from {caller}", invocation(started))
        }
        (Content::Reply(Outcome::Returned(reply)), _) => {
            // A server's headers would crowd out what it said.
            let reply = value(reply);
            match ["status", "headers", "body"].map(|it| reply["response"].get(it)) {
                [Some(status), Some(_), Some(Value::String(body))] => {
                    format!("{task} hears HTTP {status} {}", cut(body.clone()))
                }
                _ => format!("{task} hears {}", brief(&reply)),
            }
        }
        (Content::Reply(outcome), _) => format!("{task} hears {}", told(outcome)),
        (Content::Wake, _) => format!("{task} wakes, from a sleep or a timeout"),
        (Content::Transaction(step) | Content::Signal(step), _) => {
            format!("a transaction goes on: {step}")
        }
        (Content::Cancel(step), _) => format!("{task} hears of a cancel: {step}"),
    }
}

fn effects(manifests: &[&Manifest], delivery: &Delivery) -> Vec<String> {
    let mut lines = Vec::from_iter(delivery.logs.iter().map(|(_, text)| format!("logs: {text}")));
    let actor_type = delivery.handler.as_ref().map_or("", |handler| &handler.actor.actor_type);
    for write in Write::net(delivery.writes.clone()) {
        let [before, after] = [&write.before, &write.after].map(|it| it.as_deref().map(value));
        changes(&place(manifests, actor_type, &write), before.as_ref(), after.as_ref(), &mut lines);
    }
    if let (Some(failure), None) = (&delivery.failure, &delivery.outcome) {
        lines.push(format!("must be undone: {failure}"));
    }
    for sent in &delivery.sends {
        if let Content::Start(message) = &sent.content {
            lines.push(format!("calls {}", invocation(message)));
        }
    }
    for request in delivery.fetches.iter().map(|fetch| value(&fetch.request)) {
        let parts = ["method", "url", "body"].map(|it| request[it].as_str().unwrap_or_default());
        lines.push(format!("fetches {}", parts.join(" ")));
    }
    for alarm in &delivery.alarms {
        if let Content::Start(Invocation { method, .. }) = &alarm.content {
            let delay_ms = alarm.due.0.saturating_sub(delivery.time.0);
            lines.push(format!("sets a timer for {method}, in {delay_ms} ms"));
        }
    }
    lines.extend(delivery.events.iter().map(|it| format!("emits {} {}", it.topic, cbor(&it.data))));
    lines.extend(delivery.outcome.iter().map(|outcome| match outcome {
        Outcome::Returned(result) => format!("returns {}", cbor(result)),
        Outcome::Failed(failure) | Outcome::Compensated(failure) => format!("fails: {failure}"),
        Outcome::Stalled(failure) => format!("stalls: {failure}"),
    }));
    lines
}

/// A row's name, or none for the root value, whose fields speak for themselves.
fn place(manifests: &[&Manifest], actor_type: &str, write: &Write) -> String {
    let Some((map, key)) = &write.row else { return String::new() };
    let mut maps =
        manifests.iter().filter_map(|it| it.actor_type(actor_type)).flat_map(|it| &it.maps);
    let schema = maps.find(|it| it.name == *map).map(|it| &it.key_schema);
    let schema = schema.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
    format!("{map}[{}]", read_key(&schema, key).text())
}

/// A line for each field that differs, at any depth.
fn changes(name: &str, before: Option<&Value>, after: Option<&Value>, lines: &mut Vec<String>) {
    let shown = if name.is_empty() { "its state" } else { name };
    match (before, after) {
        _ if before == after => {}
        (Some(Value::Object(before)), Some(Value::Object(after))) => {
            for field in BTreeSet::from_iter(before.keys().chain(after.keys())) {
                let name = if name.is_empty() { field.clone() } else { format!("{name}.{field}") };
                changes(&name, before.get(field), after.get(field), lines);
            }
        }
        (Some(before), Some(after)) => {
            lines.push(format!("{shown}: {} -> {}", brief(before), brief(after)));
        }
        (None, Some(after)) => lines.push(format!("{shown} is now {}", brief(after))),
        (_, None) => lines.push(format!("{shown} is removed")),
    }
}

pub fn invocation(Invocation { actor, method, argument }: &Invocation) -> String {
    let argument = Some(value(argument)).filter(|it| !it.is_null());
    format!("{actor} {method}({})", argument.as_ref().map(brief).unwrap_or_default())
}

fn told(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Returned(result) => cbor(result),
        Outcome::Failed(failure) | Outcome::Compensated(failure) | Outcome::Stalled(failure) => {
            format!("a failure: {failure}")
        }
    }
}

/// What a client would be sent for some CBOR.
pub fn value(cbor: &[u8]) -> Value {
    serde_json::from_str(crank_audit::Json::of(cbor).text()).unwrap_or_default()
}

fn cbor(bytes: &[u8]) -> String {
    brief(&value(bytes))
}

fn brief(value: &Value) -> String {
    cut(value.to_string())
}

fn cut(text: String) -> String {
    match text.char_indices().nth(VALUE_CHARACTERS_MAX) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}
