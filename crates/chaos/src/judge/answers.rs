//! Every answer is right, and a key has only one.

use serde_json::{Value, json};

use super::story::{Call, Story};
use super::{Check, Verdict};
use crate::market::{Action, Actor, DRILLS, Funding};
use crate::record::{Attempt, Moment, Reply};

/// How far batch time may be from the recorder's clock.
const CLOCK_SLACK_MS: i64 = 2_000;

/// A call that wants its result gets no 202 before this. It is the nodes' limit, less what clocks may differ by.
const WAIT_MS: i64 = 9_000;

pub fn check(story: &Story, verdict: &mut Verdict) {
    let reads = story.attempts.iter().filter(|attempt| attempt.request.key.is_none());
    for attempt in reads {
        verdict.demand(Check::Answers, is_right(attempt), || format!("{attempt:?}"));
    }
    for call in &story.calls {
        for attempt in &call.attempts {
            let is_right = is_right(attempt) || is_repeat_without_hash(attempt, call);
            verdict.demand(Check::Answers, is_right, || format!("{attempt:?}"));
        }
        check_key(call, verdict);
        check_timer(call, verdict);
    }
}

fn is_right(Attempt { request, reply, sent, ended, .. }: &Attempt) -> bool {
    match (request.action, reply) {
        (_, Reply::Saved(_)) => request.until_saved || sent.plus_ms(WAIT_MS) <= *ended,
        (_, Reply::Refused { status, .. }) => matches!(status, 429 | 503),
        (_, Reply::Other { .. }) | (Action::Read { .. }, Reply::Unknown) => false,
        (Action::Reopen, Reply::Ended(_, ending)) => ending.is_err(),
        (Action::Split | Action::Merge, Reply::Ended(..)) => true,
        (_, Reply::Ended(_, Err(_))) => false,
        (Action::Settle(_), _) if let Some(reason) = reply.rejection() => {
            let Actor::Contract(contract) = request.actor else { return false };
            request.round.funding == Funding::Thin
                && request.round.shortfalls(contract).iter().any(|it| it == reason)
        }
        (Action::Settle(_), Reply::Ended(_, Ok(it))) => *it == json!({"status": "settled"}),
        (Action::Overdraw(_), Reply::Ended(_, Ok(it))) => it["status"] == "rejected",
        (Action::Flood { count, .. }, Reply::Ended(_, Ok(it))) => it["sent"] == count,
        (Action::Relay { .. }, Reply::Ended(_, Ok(it))) => it["hops"] == DRILLS,
        _ => true,
    }
}

/// While no index answers, a repeat's 202 lacks the hash. Another attempt's receipt must bear it out.
fn is_repeat_without_hash(attempt: &Attempt, call: &Call) -> bool {
    let Reply::Other { status, body } = &attempt.reply else { return false };
    let body: serde_json::Value = serde_json::from_str(body).unwrap_or_default();
    let mut receipts = call.attempts.iter().filter_map(|it| it.reply.receipt());
    // A line of a batch has its own status.
    (*status == 202 || body["status"] == 202)
        && body.get("hash").is_none()
        && (attempt.request.until_saved || attempt.sent.plus_ms(WAIT_MS) <= attempt.ended)
        && call.attempts.iter().filter(|it| it.sent <= attempt.ended).count() > 1
        && receipts.any(|it| body["request"] == it.request)
}

fn check_key(call: &Call, verdict: &mut Verdict) {
    let saved = || call.attempts.iter().filter(|attempt| attempt.reply.receipt().is_some());
    for (number, one) in saved().enumerate() {
        for other in saved().skip(number + 1) {
            verdict.demand(Check::Keys, agree(&one.reply, &other.reply), || {
                format!("two answers: {one:?} and {other:?}")
            });
        }
    }
    for impostor in &call.impostors {
        let is_turned_away = match &impostor.reply {
            Reply::Refused { status, .. } => matches!(status, 409 | 429 | 503),
            Reply::Unsent | Reply::Unanswered | Reply::Unknown => true,
            _ => false,
        };
        verdict.demand(Check::Keys, is_turned_away, || format!("a used key: {impostor:?}"));
    }
}

/// A 202 names a batch by which the call was saved, and that need not be the batch of its end.
pub fn agree(one: &Reply, other: &Reply) -> bool {
    match (one, other) {
        (Reply::Ended(..), Reply::Ended(..)) => one == other,
        _ => one.receipt().map(|it| &it.request) == other.receipt().map(|it| &it.request),
    }
}

fn check_timer(call: &Call, verdict: &mut Verdict) {
    let (Action::Nap { ms }, Some(earliest)) = (call.request.action, call.earliest()) else {
        return;
    };
    for attempt in &call.attempts {
        let Reply::Ended(_, Ok(nap)) = &attempt.reply else { continue };
        let time = |time: &Value| Moment(0).plus_ms(time.as_i64().unwrap_or(0));
        let (from, until) = (time(&nap["from_ms"]), time(&nap["until_ms"]));
        let is_true = earliest.plus_ms(-CLOCK_SLACK_MS) <= from
            && from.plus_ms(ms as i64) <= until
            && until <= attempt.ended.plus_ms(CLOCK_SLACK_MS);
        verdict.demand(Check::Timers, is_true, || format!("from {earliest:?}: {attempt:?}"));
    }
}
