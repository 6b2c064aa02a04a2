//! Probes for the rare paths of the escrow, found by watching its messages in the replay.

use crank_kernel::{Content, Delivery, Write};
use serde_cbor_2::Value;

use crate::Probes;
use crate::probe::Probe;

/// The method through which the parts of a split actor talk.
const METHOD: &str = "#escrow";

/// Notes the paths that one crank took.
pub(super) fn probe(delivery: &Delivery, probes: &mut Probes) {
    let received = message(&delivery.content);
    let is_count = received.as_ref().is_some_and(|it| member(it, &["counted"]).is_some());
    for sent in delivery.sends.iter().filter_map(|sent| message(&sent.content)) {
        let get = |path: &[&str]| member(&sent, path);
        let is_zero = |path: &[&str]| get(path) == Some(&Value::Integer(0));
        let is_number = |path: &[&str]| matches!(get(path), Some(Value::Integer(_)));
        let probe = if get(&["open"]).is_some() {
            let sets_timer = delivery.alarms.iter().any(|it| message(&it.content).is_some());
            if sets_timer { Probe::SplitByRule } else { Probe::SplitByHand }
        } else if sent == Value::Text("close".into()) && is_count {
            Probe::MergedByRule
        } else if is_number(&["absorb", "holds"]) && !is_zero(&["absorb", "holds"]) {
            Probe::MergedWithOpenHolds
        } else if get(&["recall"]).is_some() {
            Probe::RightsRecalled
        } else if get(&["grant"]).is_some() {
            if delivery.writes.iter().any(ends_scarcity) {
                Probe::RightsHandedOutAgain
            } else {
                Probe::BranchToppedUp
            }
        } else if get(&["end_hold"]).is_some() {
            Probe::HoldEndedAtHome
        } else if get(&["change", "wants"]) == Some(&Value::Null) {
            Probe::ChangeReachedClosedBranch
        } else {
            continue;
        };
        probes.reach(probe);
    }
}

/// Whether an account that was kept at the home no longer is.
fn ends_scarcity(write: &Write) -> bool {
    let is_scarce = |row: Option<&[u8]>| {
        let account = row.and_then(|row| serde_cbor_2::from_slice(row).ok());
        let size = account.as_ref().and_then(|it| member(it, &["loans", "large_change"]));
        matches!(size, Some(Value::Integer(1..)))
    };
    is_scarce(write.before.as_deref()) && !is_scarce(write.after.as_deref())
}

fn message(content: &Content) -> Option<Value> {
    match content {
        Content::Start(start) if start.method == METHOD => {
            serde_cbor_2::from_slice(&start.argument).ok()
        }
        _ => None,
    }
}

fn member<'a>(value: &'a Value, path: &[&str]) -> Option<&'a Value> {
    path.iter().try_fold(value, |value, name| match value {
        Value::Map(members) => members.get(&Value::Text((*name).into())),
        _ => None,
    })
}
