//! What becomes of the undos of a request that a forced recovery has cut in two.

use std::collections::BTreeMap;

use bank_actors::{Op, Target};
use crank_kernel::{ActorId, Invocation, Remedy};

use crate::cluster::{Cluster, encode};
use crate::network::Weather::Calm;

const HOUR_MS: u64 = 3_600_000;

fn target(id: &str) -> Target {
    Target { id: id.into(), is_nearest: false }
}

fn call(id: &str, op: Op) -> Op {
    Op::Call(target(id), HOUR_MS, vec![op])
}

fn start_to_fail_later(cluster: &mut Cluster, id: &str, op: Op) {
    cluster.start(&format!("ledger/{id}"), "run", &vec![op, Op::Sleep(HOUR_MS), Op::Refuse]);
    cluster.drain();
}

fn lose_and_fail(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) {
    cluster.pass_time(1000);
    let survives = cluster.batch(2);
    work(cluster);
    cluster.pass_time(1000);
    cluster.lose(2, survives);
    cluster.drain();
    cluster.pass_time(HOUR_MS);
}

#[test]
fn a_lost_credit_is_not_taken_back() {
    for way in 0..3 {
        let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
        let credit = match way {
            0 => Op::Transfer(a.clone(), c.clone(), 5, None),
            1 => call(&b, Op::Transfer(b.clone(), c.clone(), 5, None)),
            _ => call(&b, call(&c, Op::Apply(5, true))),
        };
        lose_and_fail(&mut cluster, |it| start_to_fail_later(it, &a, credit));
        assert_eq!(cluster.cash(&c), 100);

        // Once the credit has been made good, the undo is due.
        cluster.call(&format!("ledger/{c}"), "fund", &5).bytes();
        let incidents = cluster.all_incidents();
        let stalled = incidents.iter().find(|it| it.failed_undos.len() == 1).unwrap();
        cluster.resolve_accepting_repeat(stalled, Remedy::Retry);
        cluster.drain();
        assert_eq!([&a, &b, &c].map(|it| cluster.cash(it)), [100; 3]);
    }
}

#[test]
fn a_credit_whose_commit_is_lost_is_not_taken_back() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    start_to_fail_later(&mut cluster, &a, Op::Transfer(b.clone(), c.clone(), 101, Some(600_000)));
    cluster.call(&format!("ledger/{c}"), "fund", &100).bytes();
    lose_and_fail(&mut cluster, |it| _ = it.call(&format!("ledger/{b}"), "fund", &1).bytes());
    assert_eq!(cluster.cash(&c), 200);
}

#[test]
fn a_credit_from_before_the_loss_is_taken_back() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    start_to_fail_later(&mut cluster, &a, Op::Transfer(a.clone(), c.clone(), 5, None));
    let other = vec![call(&c, Op::Apply(1, true))];
    lose_and_fail(&mut cluster, |it| _ = it.call(&format!("ledger/{b}"), "run", &other).bytes());
    assert_eq!([cluster.cash(&a), cluster.cash(&c)], [100; 2]);
}

/// This is open: see journal/bugs/lost-credit-is-taken-back.md.
#[test]
#[should_panic(expected = "the payee's own cash")]
fn a_lost_credit_that_no_testimony_names_is_not_taken_back() {
    let (mut cluster, [a, _, c]) = Cluster::of_ledgers(Calm, 0);
    let other = format!("ledger/{}", cluster.id_on(0, "ledger", "other"));
    lose_and_fail(&mut cluster, |it| {
        start_to_fail_later(it, &a, Op::Transfer(a.clone(), c.clone(), 5, None));
        for _ in 0..61 {
            it.call(&other, "run", &vec![Op::Send(target(&c), Vec::new()); 100]).bytes();
        }
    });
    assert_eq!(cluster.cash(&c), 100, "the undo has taken the payee's own cash");
}

/// This is open: see journal/bugs/given-up-debit-cannot-be-undone.md.
#[test]
#[should_panic(expected = "after a repair of 7")]
fn the_debits_of_a_task_that_is_given_up_can_be_taken_back_once() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    let pay = Op::Transfer(c.clone(), b.clone(), 2, None);
    let ops = vec![Op::Apply(-5, true), pay, Op::Sleep(HOUR_MS), call(&a, Op::Refuse)];
    cluster.start(&format!("ledger/{c}"), "run", &ops);
    cluster.drain();
    lose_and_fail(&mut cluster, |it| it.pass_time(HOUR_MS));
    assert_eq!([cluster.cash(&b), cluster.cash(&c)], [100, 93]);

    let incidents = cluster.all_incidents();
    let given_up = incidents.iter().find(|it| it.undos.len() == 2).unwrap();
    for (amount, cash) in [(8, 93), (-7, 93), (7, 100), (7, 100)] {
        let argument = encode(&BTreeMap::from([("cash", amount)]));
        let call =
            Invocation { actor: ActorId::new("ledger", &c), method: "#escrow".into(), argument };
        cluster.resolve_accepting_repeat(given_up, Remedy::Call(call));
        cluster.drain();
        assert_eq!(cluster.cash(&c), cash, "after a repair of {amount}");
    }
}
