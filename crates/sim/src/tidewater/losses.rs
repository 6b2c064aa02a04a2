//! What must be true of trades and firms after an operator has given up batches, judged from the batches that survive.

use std::collections::BTreeMap;

use crank_abi::home_id;
use crank_kernel::{Content, Delivery, Invocation, Outcome};
use serde_json::Value;

use super::amount;
use super::books::{CASH, SHARES};
use crate::workload::decode;
use crate::{Course, Survivors};

/// By firm, the changes to its cash and shares. They wrap round, as a part's own do.
type Changes = BTreeMap<String, [i64; 2]>;

/// The escrow's messages that make a change. All others only move rights and accounts between a firm's parts.
const CHANGING: [&str; 4] = ["change", "revert", "end_hold", "abandon"];

/// A trade that had no part in a loss must have an answer, and every answer that survives with its causes must be true.
pub fn check_answers(survivors: &Survivors) {
    for first in survivors.cranks().filter(|crank| crank.admitted.is_some()) {
        let Some(call) = first.handler.as_ref().filter(|call| call.method == "settle") else {
            continue;
        };
        let matters = |sent: &Content| !matches!(sent, Content::Start(it) if is_bookkeeping(it));
        let Course { cranks, is_unharmed } = survivors.course(first, matters);
        let last = cranks.iter().find(|crank| crank.finished == first.admitted);
        let result: Value = match last.and_then(|last| last.outcome.as_ref()) {
            Some(Outcome::Returned(result)) => decode(result),
            // Its contract may be lost, and then it fails at once.
            Some(Outcome::Failed(_)) if cranks.len() == 1 => Value::Null,
            ending => {
                let path = cranks.iter().map(|it| (it.id, &it.content, &it.failure));
                let (trade, path) = (name(first), Vec::from_iter(path));
                assert!(!is_unharmed, "{trade} lost nothing, but ends as {ending:?}: {path:?}");
                continue;
            }
        };
        let mut made = Vec::from_iter(changes(cranks.iter().copied()).into_values());
        made.retain(|leg| *leg != [0, 0]);
        made.sort_by_key(|leg| leg[SHARES]);
        let trade: Value = decode(&call.argument);
        let (qty, price) = (amount(&trade["qty"]), amount(&trade["price"]));
        let has_two_firms = |it: &&Delivery| it.handler.iter().any(|it| it.method == "exchange");
        let due = match result["status"] == "settled" && cranks.iter().any(has_two_firms) {
            true => vec![[qty * price, -qty], [-qty * price, qty]],
            false => Vec::new(),
        };
        assert_eq!(made, due, "the legs of {}, which was answered with {result}", name(first));
    }
}

/// Whatever is left of a trade must have made both legs once, or neither, unless an incident names one of its messages.
pub fn check_legs(survivors: &Survivors) {
    // One that only points to the outside says nothing of the books.
    let listed = survivors.listed().filter(|it| !it.failure.message.starts_with("this goes on"));
    let listed = Vec::from_iter(listed.filter_map(|it| it.invocation.as_ref()));
    for cranks in survivors.remains(|call| !is_bookkeeping(call) && call.method != "open") {
        let legs = changes(cranks.iter().copied());
        let sum = |asset: usize| legs.values().fold(0, |sum, leg| leg[asset].wrapping_add(sum));
        let sent =
            cranks.iter().flat_map(|crank| &crank.sends).filter_map(|sent| match &sent.content {
                Content::Start(call) => Some(call),
                _ => None,
            });
        let mut calls = cranks.iter().flat_map(|crank| &crank.handler).chain(sent);
        // An operator has ended a hold, and so knows of it.
        let is_known = |call| listed.contains(&call) || is_message(call, "abandon");
        let path = Vec::from_iter(cranks.iter().map(|it| (it.id, it.source, &it.content)));
        assert!(
            [CASH, SHARES].map(sum) == [0, 0]
                || calls.any(is_known)
                || cranks.iter().any(|it| survivors.is_listed_by_number(it)),
            "a trade is left with the legs {legs:?}, and no incident: {path:?}"
        );
    }
}

/// A firm must own just what its surviving changes add up to, but for corrections that an operator was told of. Each of
/// its holds must be one that closing an incident would end. `balance` gives nothing for a firm that is not open.
pub fn check_books(survivors: &Survivors, balance: &mut dyn FnMut(&str) -> Option<Value>) {
    let is_change =
        |crank: &&Delivery| crank.handler.as_ref().is_some_and(|it| !is_bookkeeping(it));
    let mut books = changes(survivors.cranks().filter(is_change));
    for crank in survivors.cranks() {
        for (asset, change) in crank.alarms.iter().filter_map(|alarm| correction(&alarm.content)) {
            add(&mut books, crank, asset.as_bytes(), change);
        }
    }
    for (firm, due) in books {
        let Some(shown) = balance(&firm) else { continue };
        let shares = shown["holdings"].as_object().into_iter().flat_map(|all| all.values());
        let owned = [amount(&shown["cash"]), shares.map(amount).sum()];
        assert_eq!(owned, due, "firm/{firm} does not own what its surviving changes add up to");
        let is_its =
            |call: &Invocation| call.actor.actor_type == "firm" && home_id(&call.actor.id) == firm;
        let stalled = survivors.stalled().iter().filter(|it| it.invocation.iter().any(is_its));
        let listed: usize = stalled.map(|incident| incident.holds.len()).sum();
        assert_eq!(
            shown["open_holds"], listed,
            "firm/{firm}'s holds are not those of its incidents"
        );
    }
}

/// What some cranks have written to the accounts of firms.
fn changes<'a>(cranks: impl Iterator<Item = &'a Delivery>) -> Changes {
    let mut changes = Changes::new();
    for crank in cranks {
        for write in &crank.writes {
            let Some((_, asset)) = write.row.as_ref().filter(|(map, _)| map == "escrow") else {
                continue;
            };
            let [before, after] = [&write.before, &write.after]
                .map(|row| row.as_ref().map_or(0, |row| amount(&decode(row)["owned"])));
            add(&mut changes, crank, asset, after.wrapping_sub(before));
        }
    }
    changes
}

fn add(changes: &mut Changes, crank: &Delivery, asset: &[u8], change: i64) {
    let firm = home_id(&crank.handler.as_ref().expect("a handler has run").actor.id);
    let place = if asset.starts_with(b"cash") { CASH } else { SHARES };
    let sum = &mut changes.entry(firm.into()).or_default()[place];
    *sum = sum.wrapping_add(change);
}

/// The asset and the change that a recovery tells an operator of, by a timer that fails.
fn correction(timer: &Content) -> Option<(String, i64)> {
    let Content::Start(call) = timer else { return None };
    let message = is_message(call, "corrected").then(|| decode(&call.argument))?;
    let words: Vec<_> = message["corrected"]["words"].as_str()?.split(' ').collect();
    let [.., asset, "added", "up", "to", sum, "and", "is", "now", owned] = words[..] else {
        panic!("{words:?} name no correction");
    };
    Some((asset.into(), owned.parse::<i64>().ok()?.wrapping_sub(sum.parse().ok()?)))
}

fn is_bookkeeping(call: &Invocation) -> bool {
    call.method == "#escrow" && !CHANGING.iter().any(|kind| is_message(call, kind))
}

/// Only its kind is read, since JSON cannot express a table of shares.
fn is_message(call: &Invocation, kind: &str) -> bool {
    use serde_cbor_2::Value::{Map, Text};
    let message = || serde_cbor_2::from_slice(&call.argument).expect("parts speak CBOR");
    call.method == "#escrow" && matches!(message(), Map(it) if it.contains_key(&Text(kind.into())))
}

fn name(first: &Delivery) -> String {
    format!("the trade that began at {:?}", first.id)
}
