//! What lost batches may have done is not done again, unless an operator says so.

use std::collections::BTreeMap;

use bank_actors::{Op, Target};
use crank_kernel::{Code, Command, Incident, Invocation, KernelId, Key, Outcome, Remedy, Request};
use probe_actors::Step::{self, Add, Book, Call, Fetch, Refuse, Send, Sleep};

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::fetches::open;
use crate::lost_work::flood;
use crate::network::Weather::Calm;
use crate::puppets::stage;

const MINUTE_MS: u64 = 60_000;

impl Cluster {
    #[track_caller]
    fn incident_with(&self, words: &str) -> Incident {
        let all = self.all_incidents();
        let found = all.iter().find(|it| it.failure.message.contains(words));
        found.unwrap_or_else(|| panic!("no `{words}` in {all:#?}")).clone()
    }

    /// Makes the message of an incident again, which must take consent.
    #[track_caller]
    fn send_again(&mut self, words: &str) {
        let incident = self.incident_with(words);
        let again = Remedy::Call(incident.invocation.clone().unwrap());
        assert_eq!(self.resolve(&incident, again.clone()).refusal().code, Code::MayRepeat);
        assert_eq!(self.resolve_accepting_repeat(&incident, again), Fate::Done);
        self.drain();
    }

    /// Consents to each call that is withheld once all has come to rest.
    pub fn send_withheld(&mut self) {
        self.drain();
        let is_withheld = |it: &Incident| it.failure.message.contains("that was not sent");
        for incident in self.all_incidents().into_iter().filter(is_withheld) {
            self.resolve_accepting_repeat(&incident, Remedy::Retry);
        }
        let is_notice = |it: &Incident| it.failure.message.starts_with("this kernel withholds");
        for notice in self.all_incidents().into_iter().filter(is_notice) {
            self.resolve(&notice, Remedy::Discard);
        }
    }

    fn discard_all(&mut self) {
        self.all_incidents().iter().for_each(|it| _ = self.resolve(it, Remedy::Discard));
    }

    fn script(&mut self, id: &str, key: Key, steps: &[Step]) -> Request {
        Request { key, ..self.request(&format!("puppet/{id}"), "perform", encode(&steps)) }
    }

    fn uuid_ahead_by(&self, ahead_ms: u64) -> Key {
        Key::Uuid((u128::from(self.time.0 + ahead_ms) << 80 | 0x7000_8000 << 48).to_be_bytes())
    }
}

fn call(id: &str, ops: Vec<Op>) -> Op {
    Op::Call(Target { id: id.into(), is_nearest: false }, 100 * MINUTE_MS, ops)
}

fn pay() -> Step {
    Fetch("POST".into(), "http://outside/pay".into(), 1000)
}

#[test]
fn the_repair_of_a_call_that_was_awaited_needs_consent() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    let ticket = cluster.begin(&a, &[Call(b, vec![Call(c, vec![Add(5)]), Sleep(MINUTE_MS)])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.wait(ticket).stall();
    let [incident] = cluster.incidents(0).try_into().unwrap();
    let again = Remedy::Call(incident.invocation.clone().unwrap());
    assert_eq!(cluster.resolve(&incident, again).refusal().code, Code::MayRepeat);
}

#[test]
fn after_a_restore_only_the_repairs_of_older_requests_need_consent() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let fail = [Send(a.clone(), vec![Refuse])];
    cluster.tell(&a, &fail);
    cluster.begin(&a, &[Sleep(MINUTE_MS), fail[0].clone()]);
    cluster.drain();
    cluster.command(&Command::Restored { mark: 7 }).unwrap();
    cluster.command(&Command::Tick).unwrap();
    cluster.pass_time(20 * MINUTE_MS);
    let young = cluster.script(&a, cluster.uuid_ahead_by(0), &fail);
    cluster.send(young).bytes();
    cluster.drain();
    let [was_open, failed_since, young] = cluster.incidents(0).try_into().unwrap();
    for letter in [was_open, failed_since] {
        assert_eq!(cluster.resolve(&letter, Remedy::Retry).refusal().code, Code::MayRepeat);
    }
    assert_eq!(cluster.resolve(&young, Remedy::Retry), Fate::Done);
}

#[test]
fn a_transfer_is_made_once_whether_a_peer_or_an_operator_sends_its_call_again() {
    for is_acknowledged in [false, true] {
        let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
        let (payee, survives) = (cluster.id_on(2, "ledger", "payee"), cluster.batch(1));
        cluster.network.cut_off = (!is_acknowledged).then_some(KernelId(0));
        let transfer = Op::Transfer(c.clone(), payee.clone(), 5, None);
        cluster.start(&format!("ledger/{a}"), "run", &[call(&b, vec![transfer])]);
        (0..90).for_each(|_| cluster.step());
        assert_eq!(cluster.cash(&payee), 5);
        cluster.lose(1, survives);
        cluster.network.cut_off = None;
        cluster.drain();
        if is_acknowledged {
            cluster.send_again("what it did there is gone");
        }
        assert_eq!([cluster.cash(&c), cluster.cash(&payee)], [95, 5]);
        cluster.incident_with("not delivered");
    }
}

#[test]
fn the_half_of_a_transfer_that_is_lost_can_be_made_and_the_half_that_stands_taken_back() {
    // The deal and the payer are on kernel 1, and the payee is on kernel 2.
    for (loser, words, change, cash) in
        [(2, "there is gone", 5, [95, 105]), (1, "this stands", -5, [100, 100])]
    {
        let (mut cluster, [_, b, c]) = Cluster::of_ledgers(Calm, 0);
        let survives = cluster.batch(loser);
        cluster
            .call(&format!("ledger/{b}"), "run", &[Op::Transfer(b.clone(), c.clone(), 5, None)])
            .bytes();
        cluster.drain();
        cluster.lose(loser, survives);
        cluster.drain();
        let is_payees = |it: &Incident| {
            it.failure.message.contains(words)
                && it.invocation.iter().any(|it| it.actor.address().id == c)
        };
        let incident = cluster.all_incidents().into_iter().find(is_payees).unwrap();
        let by = |change: i64| {
            let argument = encode(&BTreeMap::from([("cash", change)]));
            Remedy::Call(Invocation { argument, ..incident.invocation.clone().unwrap() })
        };
        assert_eq!(
            cluster.resolve_accepting_repeat(&incident, by(6)).refusal().code,
            Code::Forbidden
        );
        assert_eq!(cluster.resolve(&incident, by(change)).refusal().code, Code::MayRepeat);
        let exact = Remedy::Call(incident.invocation.clone().unwrap());
        let repair = if change > 0 { exact } else { by(change) };
        assert_eq!(cluster.resolve_accepting_repeat(&incident, repair), Fate::Done);
        cluster.drain();
        cluster.resolve_accepting_repeat(&incident, by(change));
        cluster.drain();
        let repairs = cluster.all_incidents().into_iter().find(is_payees).unwrap().repairs;
        let Some(Outcome::Failed(why)) = &repairs[1].outcome else { panic!("{repairs:?}") };
        assert!(why.message.contains("an earlier repair has made this very change"));
        assert_eq!([cluster.cash(&b), cluster.cash(&c)], cash);
    }
}

#[test]
fn a_call_whose_undo_went_to_a_third_kernel_is_not_answered_as_if_it_stood() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let (wallet, survives) = (cluster.id_on(0, "puppet", "wallet"), cluster.batch(1));
    // Until this is lost, the credit overflows.
    cluster.tell(&b, &[Add(i64::MAX)]);
    let charge = Call(c, vec![Call(wallet.clone(), vec![Book(-5)])]);
    cluster.tell(&a, &[Send(b.clone(), vec![charge, Add(5)])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let incident = cluster.incident_with("what it did there is gone");
    cluster.resolve_accepting_repeat(&incident, Remedy::Call(incident.invocation.clone().unwrap()));
    cluster.drain();
    assert_eq!([cluster.count(&wallet), cluster.count(&b)], [0, 0]);
}

#[test]
fn a_cancel_that_was_lost_refunds_once_though_its_incidents_are_discarded() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    let ops = [call(&b, vec![Op::Apply(-5, true)]), Op::Sleep(10 * MINUTE_MS)];
    let ticket = cluster.start(&format!("ledger/{a}"), "run", &ops);
    cluster.drain();
    let survives = cluster.batch(0);
    cluster.begin_cancel(ticket);
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.discard_all();
    cluster.begin_cancel(ticket);
    cluster.drain();
    assert_eq!(cluster.cash(&b), 100);
}

#[test]
fn a_lost_request_that_reached_a_peer_is_refused_under_any_kind_of_key() {
    for (is_text, is_forgotten) in [(true, false), (false, false), (false, true), (true, true)] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let key =
            if is_text { Key::Text("a".into()) } else { cluster.uuid_ahead_by(5 * MINUTE_MS) };
        let survives = cluster.batch(0);
        let request = cluster.script(&a, key, &[Call(b.clone(), vec![Add(5)])]);
        cluster.send(request.clone()).bytes();
        is_forgotten.then(|| cluster.tell(&a, &flood(&b)));
        cluster.drain();
        cluster.lose(0, survives);
        cluster.drain();
        cluster.discard_all();
        cluster.pass_time(if is_forgotten { 0 } else { 10 * MINUTE_MS });
        assert_eq!(cluster.send(request).refusal().code, Code::KeyExpired);
        cluster.tell(&a, &[Call(b.clone(), vec![Add(1)])]);
        assert_eq!(cluster.count(&b), 6);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_lost_request_is_refused_however_many_messages_came_after_it() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let survives = cluster.batch(0);
    let requests = ["first", "second", "third"].map(|key| {
        let request = cluster.script(&a, Key::Text(key.into()), &[Call(b.clone(), vec![Add(5)])]);
        cluster.send(request.clone()).bytes();
        cluster.tell(&a, &vec![Send(b.clone(), vec![]); 14_000]);
        cluster.drain();
        request
    });
    cluster.lose(0, survives);
    cluster.drain();
    for request in requests {
        assert_eq!(cluster.send(request).refusal().code, Code::KeyExpired);
    }
    let new = cluster.script(&a, Key::Text("new".into()), &[Call(b.clone(), vec![Add(1)])]);
    cluster.send(new).bytes();
    assert_eq!(cluster.count(&b), 16);
}

#[test]
fn a_lost_cancel_refunds_once_though_the_peer_has_forgotten_the_undo() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let ticket = cluster.begin(&a, &[Call(b.clone(), vec![Book(5)]), Sleep(10 * MINUTE_MS)]);
    cluster.drain();
    let survives = cluster.batch(0);
    cluster.begin_cancel(ticket);
    cluster.drain();
    cluster.tell(&a, &flood(&b));
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.discard_all();
    cluster.begin_cancel(ticket);
    cluster.drain();
    assert_eq!(cluster.count(&b), 0);
}

#[test]
fn a_loss_from_before_the_switch_of_rules_has_calls_withheld_after_it() {
    let settings = Cluster::new(1, &["probe"], Calm, 0).settings;
    let mut cluster = Cluster::under_rules(2, &settings, &["probe"], Calm, 0);
    let (survives, request) =
        (cluster.batch(0), cluster.script("a", Key::Text("a".into()), &[pay()]));
    cluster.submit(request.clone());
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.command(&Command::AdoptRules { rules: 3 }).unwrap();
    cluster.submit(request);
    cluster.drain();
    assert_eq!(open(&cluster), []);
    cluster.incident_with("POST http://outside/pay");
}

#[test]
fn a_lost_request_calls_the_outside_again_only_with_consent() {
    for (is_restore, is_text) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
        let key =
            if is_text { Key::Text("a".into()) } else { cluster.uuid_ahead_by(5 * MINUTE_MS) };
        let (survives, request) = (cluster.batch(0), cluster.script("a", key, &[pay()]));
        cluster.submit(request.clone());
        cluster.drain();
        cluster.forget_after(0, survives);
        let reopen = Command::Reopen { era: crank_kernel::Era(1) };
        cluster.command(&if is_restore { Command::Restored { mark: 7 } } else { reopen }).unwrap();
        cluster.submit(request);
        cluster.drain();
        assert_eq!(open(&cluster), []);
        let withheld = cluster.incident_with("POST http://outside/pay");
        cluster.resolve_accepting_repeat(&withheld, Remedy::Retry);
        assert_eq!(open(&cluster).len(), 1);

        // No key is that old any more.
        cluster.pass_time(2 * cluster.settings.key_window_ms);
        cluster.begin("a", &[pay()]);
        cluster.drain();
        assert_eq!(open(&cluster).len(), 2);
    }
}

#[test]
fn consent_to_a_repair_covers_its_calls_to_the_outside() {
    let (mut cluster, [b, a, _]) = stage(Calm, 0);
    let survives = cluster.batch(0);
    cluster.tell(&a, &[Send(b, vec![pay()])]);
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.send_again("what it did there is gone");
    assert_eq!(open(&cluster).len(), 1);
}

#[test]
fn a_message_that_may_never_have_left_has_one_incident_after_its_peer_has_lost_batches() {
    for is_repaired in [false, true] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let (fork, early) = (cluster.batch(0), cluster.batch(1));
        cluster.tell(&a, &flood(&b));
        cluster.tell(&a, &flood(&b));
        cluster.drain();
        cluster.forget_after(0, fork);
        cluster.network.cut_off = Some(KernelId(1));
        cluster.tell(&a, &[Send(b.clone(), vec![Add(100)])]);
        cluster.lose(0, cluster.batch(0));
        (0..6).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        cluster.drain();
        let payment = cluster.incident_with("may never have left").invocation;
        if is_repaired {
            cluster.send_again("may never have left");
            cluster.discard_all();
        }
        cluster.lose(1, early);
        cluster.drain();
        assert_eq!(cluster.all_incidents().iter().filter(|it| it.invocation == payment).count(), 1);
    }
}

#[test]
fn an_apps_failure_does_not_pass_for_the_kernels_by_its_words() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    let ops =
        [Op::Apply(-5, false), Op::Sleep(1), Op::Complain("this goes on for too long".into())];
    cluster.call(&format!("ledger/{a}"), "run", &ops).stall();
    let incident = cluster.incident_with("too long");
    let refusal = cluster.resolve(&incident, Remedy::Retry);
    assert!(refusal.refusal().detail.contains("make the calls that it owes"));
}

#[test]
fn a_repair_does_not_pay_again_at_a_branch_that_has_opened_since() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    let (payer, survives) = (Target { id: c.clone(), is_nearest: true }, cluster.batch(1));
    let debit = Op::Call(payer, MINUTE_MS, vec![Op::Apply(-5, true)]);
    cluster.call(&format!("ledger/{a}"), "run", &[call(&b, vec![debit])]).bytes();
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    cluster.call(&format!("ledger/{c}"), "split", &()).bytes();
    cluster.drain();
    cluster.send_again("what it did there is gone");
    assert_eq!(cluster.cash(&c), 95);
}
