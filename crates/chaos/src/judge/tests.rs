//! A small record that is right, and for each check the least lie that must break it.
//!
//! One kernel lives on nodes 1 to 3. Times are in milliseconds, and each attempt is found again by
//! the time at which it was sent.

mod index;
mod splits;

use crank_client::api::ReplicaState::{self, Halted, Serving};
use serde_json::{Value, json};

use super::Check::{self, *};
use super::judge;
use crate::market::{self, Action, Actor, Funding, Round, Sight};
use crate::record::*;

const ROUND: Round = Round { number: 1, funding: Funding::Plenty };
const CONTRACT: Actor = Actor::Contract(0);
const BUYER: Actor = Actor::Firm(0);
const SELLER: Actor = Actor::Firm(1);
const DRILL: Actor = Actor::Drill(0);
const LAST_BATCH: u64 = 9;
/// When the final books are read. Each actor is read at this time plus its place among the seven.
const CLOSING: i64 = 30_000;

struct Record(Vec<Entry>);

fn at(ms: i64) -> Moment {
    Moment(0).plus_ms(ms)
}

fn hash(batch: u64) -> String {
    format!("hash-{batch}")
}

fn receipt(key: u32, batch: u64) -> Receipt {
    Receipt { request: format!("request-{key}"), kernel: 0, batch, hash: hash(batch) }
}

fn ended(key: u32, batch: u64, result: Value) -> Reply {
    Reply::Ended(receipt(key, batch), Ok(result))
}

fn settled(key: u32, batch: u64) -> Reply {
    ended(key, batch, json!({"status": "settled"}))
}

fn refused(status: u16) -> Reply {
    Reply::Refused { status, code: String::new() }
}

/// Contract 0 and its firms show these trades. The buyer has had five notices since batch 6.
fn seen(actor: Actor, batch: u64, trades: u64) -> Reply {
    let trades = if market::parties(0).contains(&actor) { trades } else { 0 };
    let notices = if actor == BUYER && batch >= 6 { 5 } else { 0 };
    let sight = Sight { trades: [trades, 0, 0, 0], notices, ..Sight::default() };
    Reply::Seen { kernel: 0, batch, batches: Vec::new(), view: ROUND.view(actor, sight) }
}

fn survey(ms: i64, state: ReplicaState) -> Entry {
    let diverged_at = (state == Halted).then_some(LAST_BATCH);
    let replicas = vec![Standing { kernel: 0, node: 3, state, diverged_at }];
    Entry::Survey { sent: at(ms), ended: at(ms + 5), replicas }
}

impl Record {
    fn good() -> Self {
        use Action::*;
        let mut record = Self(vec![Entry::Groups(vec![vec![1, 2, 3]]), Entry::Closed]);
        record.call(100, CONTRACT, Settle(0), 1, settled(1, 2));
        record.read(110, CONTRACT, None, 2, 0b1);
        record.call(120, CONTRACT, Settle(0), 1, settled(1, 2));
        record.call(130, CONTRACT, Settle(32), 1, refused(409));
        record.call(140, CONTRACT, Settle(1), 2, refused(503));
        record.call(150, CONTRACT, Settle(2), 3, Reply::Unknown);
        record.read(160, BUYER, None, 3, 0b101);
        record.read(170, BUYER, None, 4, 0b101);
        record.read(180, BUYER, Some(2), 2, 0b1);
        record.call(190, CONTRACT, Overdraw(4), 4, ended(4, 5, json!({"status": "rejected"})));
        record.call(200, DRILL, Flood { firm: 0, count: 5 }, 5, ended(5, 6, json!({"sent": 5})));
        let nap = json!({"from_ms": 211, "until_ms": 214});
        record.call(210, DRILL, Nap { ms: 3 }, 6, ended(6, 7, nap));
        record.call(220, CONTRACT, Settle(3), 7, Reply::Saved(receipt(7, 8)));

        let sides = vec![vec![1], vec![2, 3]];
        record.0.push(Entry::Outage(Outage { from: at(1_000), until: at(9_000), sides }));
        record.call(1_100, CONTRACT, Settle(5), 8, Reply::Unanswered);
        record.call(4_500, CONTRACT, Settle(6), 9, refused(503));

        let (from, repaired, until) = (at(20_000), at(21_000), at(22_000));
        record.0.push(Entry::Divergence(Divergence { node: 3, kernel: 0, from, repaired, until }));
        record.0.extend([survey(20_100, Halted), survey(20_500, Halted), survey(21_900, Serving)]);

        for (ms, actor) in (CLOSING..).zip(market::bookkeepers()) {
            record.read(ms, actor, None, LAST_BATCH, 0b1101);
        }
        for (batch, node) in (1..=LAST_BATCH).flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
            record.0.push(Entry::Hash { node, kernel: 0, batch, hash: hash(batch) });
        }
        for batch in [8, LAST_BATCH] {
            record.0.push(Entry::Replayed { kernel: 0, batch, hash: hash(batch) });
        }
        record.0.push(Entry::Crowd { ok: true, settled: 1, findings: Vec::new() });
        record
    }

    fn call(&mut self, ms: i64, actor: Actor, action: Action, key: u32, reply: Reply) {
        let until_saved = matches!(reply, Reply::Saved(_));
        self.push(ms, Request { round: ROUND, actor, action, key: Some(key), until_saved }, reply);
    }

    fn read(&mut self, ms: i64, actor: Actor, min_batch: Option<u64>, batch: u64, trades: u64) {
        self.push(ms, Request::read(ROUND, actor, min_batch), seen(actor, batch, trades));
    }

    fn push(&mut self, ms: i64, request: Request, reply: Reply) {
        let attempt = Attempt { request, node: 1, sent: at(ms), ended: at(ms + 5), reply };
        self.0.push(Entry::Attempt(attempt));
    }

    fn attempt(&mut self, ms: i64) -> &mut Attempt {
        let found = self.0.iter_mut().find_map(|entry| match entry {
            Entry::Attempt(attempt) if attempt.sent == at(ms) => Some(attempt),
            _ => None,
        });
        found.unwrap()
    }

    fn view(&mut self, ms: i64) -> &mut Value {
        let Reply::Seen { view, .. } = &mut self.attempt(ms).reply else { panic!("not a read") };
        view
    }

    /// Makes all the final books show these trades.
    fn close_with(&mut self, trades: u64) {
        for (ms, actor) in (CLOSING..).zip(market::bookkeepers()) {
            self.attempt(ms).reply = seen(actor, LAST_BATCH, trades);
        }
    }

    fn remove(&mut self, unwanted: impl Fn(&Entry) -> bool) {
        self.0.retain(|entry| !unwanted(entry));
    }
}

/// Requires that exactly these checks fail once the good record is doctored.
#[track_caller]
fn breaks(checks: &[Check], doctor: impl FnOnce(&mut Record)) {
    let mut record = Record::good();
    doctor(&mut record);
    let verdict = judge(&record.0);
    assert_eq!(verdict.broken(), checks, "\n{verdict}");
}

#[test]
fn the_good_record_passes_and_gives_every_check_something_to_judge() {
    let mut record = Record::good();
    record.add_split_round();
    record.add_index();
    let verdict = judge(&record.0);
    assert!(verdict.is_ok() && verdict.idle().is_empty(), "{verdict}");
}

#[test]
fn a_call_in_doubt_may_happen_late_but_not_once_it_was_refused() {
    breaks(&[], |it| it.close_with(0b10_1101));
    breaks(&[Refused, Linearizability], |it| it.close_with(0b1111));
}

#[test]
fn a_refused_attempt_has_no_effect_even_if_a_retry_follows() {
    breaks(&[Refused, Linearizability], |it| {
        it.attempt(150).reply = refused(503);
        it.call(300, CONTRACT, Action::Settle(2), 3, Reply::Unknown);
    });
}

#[test]
fn a_rejected_trade_moves_nothing() {
    breaks(&[Refused, Linearizability], |it| it.close_with(0b1_1101));
}

#[test]
fn wrong_answers() {
    breaks(&[Answers], |it| it.attempt(190).reply = settled(4, 5));
    breaks(&[Answers], |it| it.attempt(140).reply = refused(404));
    breaks(&[Answers], |it| {
        it.attempt(200).reply = Reply::Ended(receipt(5, 6), Err("trap".into()))
    });
    breaks(&[Answers], |it| it.attempt(150).reply = Reply::Other { status: 500, body: "".into() });
}

#[test]
fn a_key_with_two_answers_or_two_uses() {
    breaks(&[Keys], |it| it.attempt(120).reply = settled(1, 3));
    breaks(&[Keys], |it| it.attempt(130).reply = settled(1, 2));
    breaks(&[Keys], |it| it.call(300, CONTRACT, Action::Settle(3), 7, settled(99, 8)));
}

#[test]
fn a_trade_that_was_saved_and_lost() {
    breaks(&[Saved], |it| it.close_with(0b101));
}

#[test]
fn a_trade_that_is_applied_twice() {
    breaks(&[Conservation], |it| {
        it.view(110)["settled_count"] = json!(2);
        it.view(110)["settled_qty"] = json!(2);
    });
}

#[test]
fn cash_from_nowhere() {
    breaks(&[Conservation], |it| {
        it.view(160)["cash"] = json!(it.view(160)["cash"].as_u64().unwrap() + 1);
    });
}

#[test]
fn a_trade_half_made_or_a_hold_left_behind() {
    breaks(&[Conservation], |it| it.attempt(CLOSING + 1).reply = seen(SELLER, LAST_BATCH, 0b1001));
    breaks(&[Conservation], |it| it.view(CLOSING + 1)["open_holds"] = json!(1));
}

#[test]
fn notices_lost_repeated_or_out_of_order() {
    breaks(&[Notices], |it| it.view(CLOSING)["notices"] = json!(4));
    breaks(&[Notices], |it| it.view(CLOSING)["notices"] = json!(6));
    breaks(&[Notices], |it| it.view(CLOSING)["notices_out_of_order"] = json!(1));
}

#[test]
fn a_read_that_misses_an_answered_trade() {
    breaks(&[Linearizability], |it| it.read(115, SELLER, None, 2, 0));
}

#[test]
fn a_trade_in_doubt_that_comes_and_goes() {
    breaks(&[Linearizability, Batches], |it| it.attempt(170).reply = seen(BUYER, 4, 0b1));
}

#[test]
fn reads_that_do_not_fit_their_batches() {
    breaks(&[Batches], |it| it.attempt(180).reply = seen(BUYER, 3, 0b1));
    breaks(&[Batches], |it| it.attempt(180).reply = seen(BUYER, 1, 0));
    breaks(&[Batches], |it| it.read(101, Actor::Firm(2), Some(2), 1, 0));
    breaks(&[Batches], |it| {
        it.attempt(110).reply = Reply::Unanswered;
        it.read(115, CONTRACT, Some(1), 2, 0);
    });
}

#[test]
fn a_stale_leader_is_caught_even_if_nothing_has_changed() {
    breaks(&[Batches], |it| it.read(177, BUYER, None, 3, 0b101));
    breaks(&[Batches], |it| it.attempt(190).reply = ended(4, 4, json!({"status": "rejected"})));
}

#[test]
fn a_receipt_whose_hash_is_wrong_or_was_never_compared() {
    breaks(&[Hashes], |it| it.0.push(Entry::Hash { node: 2, kernel: 0, batch: 5, hash: hash(0) }));
    breaks(&[Hashes], |it| it.remove(|entry| matches!(entry, Entry::Hash { batch: 5, .. })));
    breaks(&[Hashes], |it| {
        let receipt = Receipt { hash: hash(0), ..receipt(5, 6) };
        it.attempt(200).reply = Reply::Ended(receipt, Ok(json!({"sent": 5})));
    });
}

#[test]
fn a_replay_that_differs_or_stops_short() {
    breaks(&[Replay], |it| it.0.push(Entry::Replayed { kernel: 0, batch: 3, hash: hash(0) }));
    breaks(&[Replay], |it| it.remove(|entry| matches!(entry, Entry::Replayed { batch: 9, .. })));
    breaks(&[Replay], |it| it.remove(|entry| matches!(entry, Entry::Replayed { batch: 8, .. })));
    breaks(&[Replay], |it| it.remove(|it| matches!(it, Entry::Hash { node: 2, batch: 9, .. })));
}

#[test]
fn a_halt_that_is_missing_forgotten_or_unprovoked() {
    breaks(&[Halts], |it| it.remove(|entry| matches!(entry, Entry::Survey { .. })));
    breaks(&[Halts], |it| it.0.push(survey(20_700, Serving)));
    breaks(&[Halts], |it| it.0.push(survey(25_000, Halted)));
    breaks(&[Halts], |it| {
        it.0.extend([Entry::Damaged { node: 3, at: at(24_000) }, survey(25_000, Halted)]);
    });
}

#[test]
fn a_202_that_was_not_asked_for_and_comes_before_the_time_limit() {
    breaks(&[Answers], |it| it.attempt(220).request.until_saved = false);
}

#[test]
fn a_node_without_a_majority_that_answers_or_does_not_refuse() {
    breaks(&[Majority], |it| it.read(1_200, Actor::Firm(2), None, 8, 0));
    breaks(&[Majority], |it| it.attempt(4_500).reply = Reply::Unknown);
    breaks(&[Majority], |it| it.attempt(4_500).ended = at(9_500));
    breaks(&[Majority], |it| {
        it.attempt(1_100).request.until_saved = true;
        it.attempt(1_100).reply = Reply::Saved(receipt(8, 9));
        it.close_with(0b10_1101);
    });
}

#[test]
fn a_timer_that_fires_early_or_by_a_wrong_clock() {
    let nap = |from: u64, until: u64| ended(6, 7, json!({"from_ms": from, "until_ms": until}));
    breaks(&[Timers], |it| it.attempt(210).reply = nap(211, 213));
    breaks(&[Timers], |it| it.attempt(210).reply = nap(211, 3_600_211));
}

#[test]
fn a_run_that_went_wrong_or_was_cut_short() {
    breaks(&[Crowd], |it| it.0.push(Entry::Crowd { ok: false, settled: 0, findings: vec![] }));
    breaks(&[Progress], |it| it.0.push(Entry::Trouble("node 1 has ended by itself".into())));
    breaks(&[Progress], |it| it.remove(|entry| matches!(entry, Entry::Closed)));
    breaks(&[Progress], |it| it.attempt(CLOSING).reply = Reply::Unanswered);
    assert!(!judge(&[]).is_ok());
}
