//! Work that a loss has cut in two is listed, and no part of it is done twice.

use std::collections::BTreeMap;
use std::ops::Range;

use crank_kernel::{Command, Era, Incident, Input, KernelId, Outcome, Remedy};
use probe_actors::Step::{self, Add, Book, Call, Count, Forward, Put, Refuse, Send, Sleep};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket};
use crate::exchange::verdict;
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

/// Has `a` call `b` with a script, and loses the batches that ran it, of which `a` has heard nothing.
fn run_twice(cluster: &mut Cluster, [a, b, _]: &[String; 3], script: Vec<Step>) -> Ticket {
    let survives = cluster.batch(1);
    cluster.network.cut_off = Some(KernelId(0));
    let ticket = cluster.begin(a, &[Call(b.clone(), script)]);
    (0..60).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    cluster.drain();
    ticket
}

#[test]
fn a_message_that_is_sent_again_is_answered_as_it_was_the_first_time() {
    let (mut cluster, ids) = stage(Calm, 0);
    let c = &ids[2];
    let script = vec![Add(1), Send(c.clone(), vec![Add(10)]), Call(c.clone(), vec![Add(5), Count])];
    let ticket = run_twice(&mut cluster, &ids, script);
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["15"]);
    assert_eq!((cluster.count(&ids[1]), cluster.count(c)), (1, 15));
    cluster.assert_no_incidents();
}

#[test]
fn a_message_that_still_waits_when_it_is_sent_again_is_delivered_once() {
    let (mut cluster, ids) = stage(Calm, 0);
    let (c, name) = (&ids[2], format!("puppet/{}", ids[2]));
    cluster.pull(&name, Command::Pause);
    let ticket = run_twice(&mut cluster, &ids, vec![Send(c.clone(), vec![Add(10)])]);
    cluster.wait(ticket).bytes();
    cluster.pull(&name, Command::Resume);
    cluster.drain();
    assert_eq!(cluster.count(c), 10);
    cluster.assert_no_incidents();
}

#[test]
fn a_call_that_is_sent_again_stalls_if_its_first_run_goes_on_or_was_undone() {
    for is_undone in [false, true] {
        let (mut cluster, ids) = stage(Calm, 0);
        let (c, call) = (&ids[2], |script| Call(ids[2].clone(), script));
        let script = match is_undone {
            true => vec![call(vec![Book(5)]), Sleep(1), Refuse],
            false => vec![call(vec![Add(5), Sleep(60_000)])],
        };
        let ticket = run_twice(&mut cluster, &ids, script);
        cluster.wait(ticket).stall();
        assert_eq!(cluster.count(c), if is_undone { 0 } else { 5 });
        assert!(!cluster.incidents(2).is_empty());
    }
}

#[test]
fn a_message_is_listed_once_whichever_end_has_lost_it_and_however_often() {
    for loser in [0, 1] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let send = |amount| [Send(b.clone(), vec![Add(amount)])];
        let mut marks = Vec::new();
        for amount in [1, 2, 3] {
            marks.push(cluster.batch(loser));
            cluster.tell(&a, &send(amount));
            // A call that changes nothing leaves nothing to mend.
            cluster.tell(&a, &[Call(b.clone(), vec![Count])]);
            cluster.drain();
        }
        for (mark, listed) in [(marks[2], 1), (marks[1], 2)] {
            cluster.lose(loser, mark);
            // The second loss takes the first reopening with it.
            let era = Era(listed as u32);
            cluster.submit_to(loser, Input::Command(Command::Reopen { era }));
            cluster.drain();
            assert_eq!(cluster.incidents(1 - loser).len(), listed);
        }
        for incident in cluster.all_incidents() {
            assert_eq!(incident.sender.as_ref().unwrap().id, a);
            cluster.resolve(&incident, Remedy::Discard);
        }
        cluster.assert_no_incidents();
    }
}

#[test]
fn a_task_whose_reply_only_lost_batches_had_goes_on_once() {
    for is_acknowledged in [false, true] {
        let (mut cluster, [a, b, c]) = stage(Calm, 0);
        let script = [Call(a.clone(), vec![Sleep(1_000)]), Call(c.clone(), vec![Add(5)]), Add(1)];
        let ticket = cluster.begin(&b, &script);
        cluster.drain();
        let survives = cluster.batch(1);
        cluster.network.cut_off = (!is_acknowledged).then_some(KernelId(0));
        // Its client hears only of the second run.
        cluster.pull(&format!("puppet/{c}"), Command::Pause);
        cluster.time.0 += 1_000;
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = Some(KernelId(1));
        cluster.lose(1, survives);
        cluster.pull(&format!("puppet/{c}"), Command::Resume);
        cluster.network.cut_off = None;
        cluster.drain();
        assert_eq!((cluster.count(&b), cluster.count(&c)), (i64::from(!is_acknowledged), 5));
        if is_acknowledged {
            cluster.wait(ticket).stall();
        } else {
            cluster.wait(ticket).bytes();
            cluster.assert_go_on(1, 1, "another answer");
            assert_eq!(cluster.all_incidents().len(), 1);
        }
    }
}

#[test]
fn an_answer_from_lost_batches_is_listed_though_its_call_came_by_way_of_a_third_kernel() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    let ticket = cluster.begin(&c, &[Call(a, vec![Sleep(20), Forward(b, vec![Add(1), Count])])]);
    (0..12).for_each(|_| cluster.step());
    cluster.network.cut_off = Some(KernelId(0));
    cluster.wait(ticket).bytes();
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    cluster.drain();
    let [incident] = cluster.incidents(2).try_into().unwrap();
    assert!(incident.failure.message.contains("may be untrue"));
}

/// Each election adds a batch, so a reopening's number may be beyond that of a lost batch.
#[test]
fn a_reply_from_a_lost_batch_is_not_believed_though_an_election_has_taken_its_number() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let ticket = cluster.begin(&a, &[Call(b.clone(), vec![Sleep(1_000), Add(5)])]);
    cluster.drain();
    cluster.pull(&format!("puppet/{a}"), Command::Pause);
    let survives = cluster.batch(1);
    cluster.time.0 += 1_000;
    cluster.run_until(|cluster| cluster.count(&b) == 5);
    let replied = cluster.batch(1);
    cluster.drain();
    cluster.forget_after(1, survives);
    cluster.fuel = Some(0);
    cluster.run_until(|cluster| cluster.batch(1) == replied);
    cluster.fuel = None;
    cluster.lose(1, replied);
    cluster.drain();
    cluster.pull(&format!("puppet/{a}"), Command::Resume);
    cluster.wait(ticket).stall();
    assert_eq!(cluster.count(&b), 0);
}

/// Has kernel 2 forget what kernel 1 has sent it so far.
pub fn flood(c: &str) -> Vec<Step> {
    vec![Send(c.into(), vec![Put(1, "x".repeat(200_000))]); 4]
}

/// What a kernel lists after its peer has lost a call to it, and a flood after that.
fn incidents_after_a_large_loss() -> Vec<Incident> {
    let (mut cluster, [_, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    cluster.tell(&b, &[Call(c.clone(), vec![Add(5)])]);
    cluster.tell(&b, &flood(&c));
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    cluster.incidents(2)
}

#[test]
fn messages_that_are_too_old_to_be_kept_are_listed_together() {
    let is_it = |it: &Incident| it.failure.message.contains("of the messages 1 to ");
    assert!(incidents_after_a_large_loss().iter().any(is_it));
}

#[test]
fn a_call_is_not_run_again_if_what_it_had_passed_on_is_too_old_to_be_kept() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let (survives, call) =
        (cluster.batch(1), |it| [Call(b.clone(), vec![Call(c.clone(), vec![Add(it)])])]);
    cluster.network.cut_off = Some(KernelId(0));
    let taken = cluster.begin(&a, &call(5));
    (0..30).for_each(|_| cluster.step());
    cluster.tell(&b, &flood(&c));
    (0..30).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    // No lost batch has had this one.
    let later = cluster.begin(&a, &call(100));
    cluster.network.cut_off = None;
    cluster.wait(taken).stall();
    cluster.wait(later).bytes();
    assert_eq!(cluster.count(&c), 105);
}

#[test]
fn every_trade_is_whole_or_listed_and_no_leg_is_made_twice() {
    trade_through_losses(0..36, false);
}

#[test]
fn every_trade_is_whole_or_listed_after_two_kernels_have_lost_batches() {
    trade_through_losses(0..4, true);
}

/// Each trade has a symbol of its own, of which its seller has ten.
fn trade_through_losses(seeds: Range<u64>, has_second: bool) {
    const TRADES: usize = 24;
    for seed in seeds {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let symbols = Vec::from_iter((0..TRADES).map(|trade| format!("S{trade:02}")));
        let holdings = BTreeMap::from_iter(symbols.iter().map(|symbol| (symbol, 10)));
        let firms = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "firm", "f"));
        for firm in firms.iter().map(|id| format!("firm/{id}")) {
            cluster.call(&firm, "open", &json!({"cash": 1000, "holdings": holdings})).bytes();
            if seed % 2 == 1 && cluster.random.random_bool(0.6) {
                cluster.call(&firm, "split", &()).bytes();
            }
        }
        let mut contracts = Vec::new();
        for symbol in &symbols {
            let [at, buyer, other] = [3, 3, 2].map(|end| cluster.random.random_range(0..end));
            let parties = [buyer, (buyer + 1 + other) % 3].map(|firm| &firms[firm]);
            let name = format!("contract/{}", cluster.id_on(at, "contract", symbol));
            let terms = json!({"buyer": parties[0], "seller": parties[1], "symbol": symbol});
            cluster.call(&name, "open", &terms).bytes();
            contracts.push((name, parties, at));
        }
        cluster.drain();

        let (loser, mut survives, mut tickets) = (seed as usize % 3, 0, Vec::new());
        let (second, mut marks) = ((loser + 1 + seed as usize / 6 % 2) % 3, Vec::new());
        for (turn, (name, ..)) in contracts.iter().enumerate() {
            marks.push(cluster.batch(second));
            if turn == 6 {
                survives = cluster.batch(loser);
            } else if turn == 12 {
                cluster.network.cut_off = Some(KernelId((loser as u32 + 1) % 3));
            }
            tickets.push(cluster.offer(name, 1, 1));
            (0..10).for_each(|_| cluster.step());
        }
        let was_open = Vec::from_iter(tickets.iter().map(|it| cluster.fate(*it).is_open()));
        cluster.lose(loser, survives);
        cluster.network.cut_off = None;
        if has_second {
            (0..cluster.random.random_range(0..600)).for_each(|_| cluster.step());
            let survives = marks[cluster.random.random_range(0..TRADES)];
            cluster.lose(second, survives);
        }
        (0..4).for_each(|_| cluster.pass_time(1_000));

        let listed = format!("{:?}", cluster.all_incidents());
        for (turn, (_, parties, _)) in contracts.iter().enumerate() {
            let symbol = &symbols[turn];
            let legs = parties.map(|firm| {
                let balance: Value = cluster.combined(&format!("firm/{firm}"), "balance");
                balance["holdings"][symbol].as_i64().unwrap() - 10
            });
            let what = format!("seed {seed}: {symbol} has the legs {legs:?}");
            assert!(legs[0] <= 1 && legs[1] >= -1, "{what}");
            let is_listed = listed.contains(symbol);
            assert!(legs[0] == -legs[1] || is_listed, "{what}, and no incident");
            let fate = cluster.fate(tickets[turn]);
            let has_returned =
                matches!(fate, Fate::Finished(it) if matches!(it.outcome, Outcome::Returned(_)));
            if !has_second && was_open[turn] && has_returned && verdict(fate) == "settled" {
                assert!(legs == [1, -1] || is_listed, "{what}, and is settled");
            }
        }
    }
}

/// Kernel 2 has all but run out of room, and gets the second run in one packet with the news of the loss.
#[test]
fn a_first_run_is_not_forgotten_as_the_news_of_its_loss_comes_in() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let send = |add, bytes| Send(c.clone(), vec![Add(add), Put(1, "x".repeat(bytes))]);
    let survives = cluster.batch(1);
    cluster.network.cut_off = Some(KernelId(0));
    let ticket = cluster.begin(&a, &[Call(b.clone(), vec![send(5, 100_000)])]);
    (0..30).for_each(|_| cluster.step());
    cluster.tell(&b, &vec![send(0, 180_000); 3]);
    (0..30).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    (0..3).for_each(|_| cluster.step());
    cluster.network.cut_off = Some(KernelId(2));
    cluster.wait(ticket).bytes();
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(cluster.count(&c), 5);
    cluster.assert_replays(1);
}

/// The first loss cuts a message in two, and the second takes the batches that had listed it.
#[test]
fn work_is_listed_again_by_a_kernel_that_has_lost_the_news_of_a_loss() {
    for first in [0, 1] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let (second, survives) = (1 - first, cluster.batch(first));
        cluster.tell(&a, &[Send(b.clone(), vec![Add(5)])]);
        cluster.drain();
        let has_not_heard = cluster.batch(second);
        cluster.lose(first, survives);
        cluster.drain();
        for era in 1..=2 {
            assert_eq!(cluster.incidents(second).len(), 1);
            cluster.lose(second, has_not_heard);
            cluster.submit_to(second, Input::Command(Command::Reopen { era: Era(era) }));
            cluster.drain();
        }
        assert_eq!(cluster.incidents(second).len(), 1, "kernel {first} was the first to lose");
        cluster.assert_replays(1);
    }
}

#[test]
fn a_call_is_not_run_again_by_a_kernel_that_has_lost_the_news_of_a_loss() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let (survives, name) = (cluster.batch(1), format!("puppet/{b}"));
    cluster.network.cut_off = Some(KernelId(0));
    let ticket = cluster.begin(&a, &[Call(b.clone(), vec![Call(c.clone(), vec![Add(5)])])]);
    (0..60).for_each(|_| cluster.step());
    let has_not_heard = cluster.batch(2);
    cluster.lose(1, survives);
    cluster.pull(&name, Command::Pause);
    cluster.network.cut_off = None;
    cluster.pass_time(1_000);
    cluster.lose(2, has_not_heard);
    cluster.pass_time(1_000);
    cluster.pull(&name, Command::Resume);
    cluster.wait(ticket).bytes();
    assert_eq!((cluster.count(&c), cluster.all_incidents().len()), (5, 1));
    cluster.assert_go_on(1, 1, "another kernel may have called the outside");
}

/// Each leg adds to a puppet of its own, and is passed on by way of two kernels after a sleep or a timeout.
#[test]
fn no_leg_is_made_twice_unlisted_through_three_losses_at_any_moment() {
    for seed in 0..6 {
        let (mut cluster, ids) = stage(Stormy, seed);
        let (mut marks, mut legs, mut era) = (Vec::new(), Vec::new(), 0);
        for turn in 0..24 {
            marks.push([0, 1, 2].map(|kernel| cluster.batch(kernel)));
            let [from, via, to, pause] =
                [3, 3, 3, 200].map(|it| cluster.random.random_range(0..it));
            let leg = cluster.id_on(to, "puppet", &format!("leg{turn}x"));
            let onward = vec![Sleep(pause as u64), Call(leg.clone(), vec![Add(1)])];
            let wait = Step::Within(100, ids[to].clone(), vec![Sleep(pause as u64)]);
            cluster.begin(&ids[from], &[wait, Call(ids[via].clone(), onward)]);
            legs.push(leg);
            (0..cluster.random.random_range(0..60)).for_each(|_| cluster.step());
            if turn >= 12 && era < 3 && cluster.random.random_bool(0.5) {
                let loser = cluster.random.random_range(0..3);
                let survives = marks[cluster.random.random_range(6..=turn)][loser];
                marks.iter_mut().for_each(|mark| mark[loser] = mark[loser].min(survives));
                cluster.forget_after(loser, survives);
                era += 1;
                cluster.submit_to(loser, Input::Command(Command::Reopen { era: Era(era) }));
                cluster.run_until(|it| it.members[loser].kernel.pressure().era == Era(era));
            }
        }
        (0..4).for_each(|_| cluster.pass_time(1_000));
        let listed = format!("{:?}", cluster.all_incidents());
        for leg in legs {
            let count = cluster.count(&leg);
            assert!(count <= 1 || listed.contains(&leg), "seed {seed}: {leg} has {count}");
        }
    }
}
