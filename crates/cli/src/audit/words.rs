//! Deliveries in words. `--json` leaves nothing out; this shows only the fields of state that changed.

use std::collections::{BTreeMap, BTreeSet};

use crank_audit::{
    AlarmView, CallView, Change, DeliveryView, EventView, Json, MessageView, OutcomeView, SentView,
    WriteView,
};
use crank_kernel::Time;
use serde_json::value::RawValue;

use crate::report::printable;

/// A delivery on its own, in several lines.
pub fn delivery(delivery: &DeliveryView) -> String {
    let details = details(delivery).into_iter().map(|line| format!("    {line}\n"));
    format!("● {}\n{}", headline(delivery, &time(delivery.time_ms)), details.collect::<String>())
}

/// Who got what, where and when.
pub fn headline(delivery: &DeliveryView, when: &str) -> String {
    let DeliveryView { id, fuel, message, handler, .. } = delivery;
    let what = match (message, handler) {
        (MessageView::Start(start), _) => call(start),
        (MessageView::Cancel { .. } | MessageView::Transaction { .. }, None) => {
            self::message(message)
        }
        (
            MessageView::Cancel { .. } | MessageView::Transaction { .. },
            Some(CallView { actor, method, .. }),
        ) => {
            format!("{actor} {method} hears of {}", self::message(message))
        }
        (_, None) => format!("nobody waits for {}", self::message(message)),
        (_, Some(CallView { actor, method, .. })) => {
            format!("{actor} {method} goes on with {}", self::message(message))
        }
    };
    format!("{}  [{id}, {when}, {fuel} fuel]", printable(what))
}

/// What a delivery did, a line for each thing.
pub fn details(delivery: &DeliveryView) -> Vec<String> {
    let mut lines = Vec::new();
    for it in &delivery.calls {
        let (indent, end) = ("  ".repeat(it.depth.saturating_sub(1).into()), it.outcome.as_ref());
        let end = end.map_or("waits".into(), |it| outcome(it).replacen("   ", " ", 1));
        lines.push(format!("calls   {indent}{}, which {end}", call(&it.handler)));
    }
    lines.extend(change("state", &delivery.state));
    lines.extend(delivery.writes.iter().flat_map(write));
    lines
        .extend(delivery.logs.iter().map(|log| format!("logs    {:?}: {:?}", log.level, log.text)));
    lines.extend(delivery.events.iter().map(event));
    lines.extend(delivery.fetches.iter().map(|it| format!("fetches {} as {}", it.request, it.key)));
    lines.extend(delivery.alarms.iter().map(alarm));
    // Its reply is shown as its outcome.
    let starts = delivery.sends.iter().filter(|it| matches!(it.message, MessageView::Start(_)));
    lines.extend(starts.map(sent));
    let unanswered = delivery.failure.iter().filter(|_| delivery.outcome.is_none());
    lines.extend(unanswered.map(|failure| format!("is rolled back: {:?}", failure.message)));
    lines.extend(delivery.outcome.iter().map(outcome));
    lines.iter().map(printable).collect()
}

pub fn call(CallView { actor, method, argument }: &CallView) -> String {
    format!("{} {method} {argument}", printable(actor))
}

pub fn message(message: &MessageView) -> String {
    match message {
        MessageView::Start(start) => call(start),
        MessageView::Reply(OutcomeView::Returned { result }) => format!("the reply {result}"),
        MessageView::Reply(OutcomeView::Failed { failure } | OutcomeView::Stalled { failure }) => {
            format!("the failure {:?}", failure.message)
        }
        MessageView::Fetch(fetch) => format!("the answer to {}", fetch.request),
        MessageView::Wake => "the end of a sleep or wait".into(),
        MessageView::Transaction { step } => format!("a transaction's step: {}", printable(step)),
        MessageView::Cancel { step } => format!("a cancel: {}", printable(step)),
    }
}

pub fn outcome(outcome: &OutcomeView) -> String {
    match outcome {
        OutcomeView::Returned { result } => format!("returns {result}"),
        OutcomeView::Failed { failure } => format!("fails   {:?}", failure.message),
        OutcomeView::Stalled { failure } => format!("stalls  {:?}", failure.message),
    }
}

pub fn sent(sent: &SentView) -> String {
    format!("sends   {}", message(&sent.message))
}

pub fn alarm(alarm: &AlarmView) -> String {
    format!("sets    {} for {}", message(&alarm.message), time(alarm.due_ms))
}

pub fn event(EventView { topic, data, recipients }: &EventView) -> String {
    match recipients.is_empty() {
        true => format!("emits   {topic} {data}"),
        false => format!("emits   {topic} {data} to {}", recipients.join(", ")),
    }
}

pub fn write(WriteView { actor, map, key, value }: &WriteView) -> Vec<String> {
    let whose = actor.as_ref().map_or_else(String::new, |actor| format!("{actor} "));
    change(&(whose + &place(map.as_deref(), key.as_ref())), value)
}

pub fn place(map: Option<&str>, key: Option<&Json>) -> String {
    map.zip(key).map_or("state".into(), |(map, key)| format!("{map}[{key}]"))
}

fn change(place: &str, Change { before, after }: &Change) -> Vec<String> {
    let mut lines = Vec::new();
    compare(place, before.as_ref().map(Json::text), after.as_ref().map(Json::text), &mut lines);
    lines
}

fn compare(path: &str, before: Option<&str>, after: Option<&str>, lines: &mut Vec<String>) {
    fn fields(value: Option<&str>) -> Option<BTreeMap<String, &RawValue>> {
        serde_json::from_str(value?).ok()
    }
    if before == after {
        return;
    }
    let Some((old, new)) = fields(before).zip(fields(after)) else {
        let [before, after] = [before, after].map(|value| value.unwrap_or("nothing"));
        return lines.push(format!("writes  {path}: {before} → {after}"));
    };
    for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
        let [before, after] = [&old, &new].map(|fields| fields.get(name).map(|value| value.get()));
        compare(&format!("{path}.{name}"), before, after, lines);
    }
}

/// In UTC, as RFC 3339 has it.
pub fn time(Time(ms): Time) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(ms);
    // The last moment of the year 9999, after which it cannot be written so.
    const LATEST_MS: u64 = 253_402_300_799_999;
    match ms <= LATEST_MS {
        true => humantime::format_rfc3339_millis(time).to_string(),
        false => format!("{ms} ms after 1970"),
    }
}
