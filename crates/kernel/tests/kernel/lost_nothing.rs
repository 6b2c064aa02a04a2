//! A request of which no peer has a trace from lost batches goes on, and is listed too if they may have called the outside for it.

use crank_kernel::{Command, Era, Input, KernelId, QuotaChanges, Remedy};
use probe_actors::Step::{
    self, Add, After, Call, Count, Fetch, Fill, Get, Put, Send, Sleep, Within,
};

use crate::cluster::Cluster;
use crate::fetches::{answer, open};
use crate::network::Weather::Calm;
use crate::puppets::stage;

const MINUTE_MS: u64 = 60_000;

/// Kernel 0 loses a batch in which `a` has sent these scripts to `b` for another request, and is down for a minute.
fn lose_another_request(cluster: &mut Cluster, [a, b, _]: &[String; 3], scripts: &[Vec<Step>]) {
    let survives = cluster.batch(0);
    cluster.tell(a, &Vec::from_iter(scripts.iter().map(|it| Send(b.clone(), it.clone()))));
    cluster.drain();
    cluster.time.0 += MINUTE_MS;
    cluster.lose(0, survives);
}

fn post() -> Step {
    Fetch("POST".into(), "http://outside/".into(), MINUTE_MS)
}

#[track_caller]
fn assert_only_listed(cluster: &Cluster, why: &str) {
    let [incident] = cluster.incidents(0).try_into().unwrap();
    let words = incident.failure.message;
    assert!(words.starts_with("this goes on") && words.contains(why), "{words}");
}

#[test]
fn queued_messages_and_overdue_sleeps_and_timers_outlive_a_loss() {
    outlive_a_loss(false, true);
}

#[test]
fn sleeps_and_timers_that_fall_due_in_the_outage_outlive_a_loss_that_had_sent_more_than_is_kept() {
    outlive_a_loss(true, false);
}

#[test]
fn a_queued_message_outlives_a_loss_that_had_sent_more_than_is_kept() {
    outlive_a_loss(true, true);
}

fn outlive_a_loss(has_sent_much: bool, is_queued: bool) {
    let others = vec![vec![Put(1, "x".repeat(if has_sent_much { 200_000 } else { 1 }))]; 4];
    let (mut cluster, ids) = stage(Calm, 0);
    let ([a, _, c], local) = (&ids, cluster.id_on(0, "puppet", "local"));
    let (add, name) = (|amount| Send(c.clone(), vec![Add(amount)]), format!("puppet/{local}"));
    let mut tickets = vec![cluster.begin(a, &[Sleep(30_000), add(1)])];
    cluster.tell(a, &[After(30_000, vec![add(10)])]);
    if is_queued {
        tickets.push(cluster.begin(a, &[Sleep(50), Call(local.clone(), vec![add(100)])]));
        cluster.pull(&name, Command::Pause);
    }
    cluster.pass_time(100);
    lose_another_request(&mut cluster, &ids, &others);
    cluster.drain();
    cluster.pull(&name, Command::Resume);
    tickets.into_iter().for_each(|ticket| _ = cluster.wait(ticket).bytes());
    cluster.drain();
    assert_eq!(cluster.count(c), if is_queued { 111 } else { 11 });
    let mut forgotten = cluster.incidents(0);
    forgotten.retain(|it| it.failure.message.starts_with("this may stand"));
    assert_eq!(forgotten.len(), if has_sent_much { 2 } else { 0 });
    for incident in forgotten {
        assert_eq!(
            incident.invocation.as_ref().unwrap().argument,
            crate::cluster::encode(&others[0])
        );
        cluster.resolve(&incident, crank_kernel::Remedy::Discard);
    }
    cluster.assert_go_on(0, 1 + usize::from(is_queued), "another answer");
    cluster.assert_replays(5);
}

#[test]
fn a_task_times_out_whether_its_callee_is_on_its_own_kernel_or_the_roll_call_cannot_end() {
    for kernel in [0, 2] {
        let (mut cluster, ids) = stage(Calm, 0);
        let callee = cluster.id_on(kernel, "puppet", "slow");
        let ticket = cluster.begin(&ids[0], &[Within(90_000, callee, vec![Sleep(9 * MINUTE_MS)])]);
        cluster.drain();
        lose_another_request(&mut cluster, &ids, &[vec![Count]]);
        cluster.run_until(|cluster| cluster.members[0].kernel.pressure().era.0 == 1);
        cluster.run_until(|cluster| !cluster.members[0].kernel.pressure().reconciling);
        cluster.network.cut_off = Some(KernelId(2));
        cluster.time.0 += MINUTE_MS;
        assert!(cluster.wait(ticket).result::<Vec<String>>()[0].starts_with("Timeout"));
        assert_eq!(cluster.incidents(0), []);
    }
}

#[test]
fn a_sleep_that_lost_batches_had_ended_is_given_up_even_if_its_trace_is_forgotten_or_was_listed() {
    for (bytes, losses) in [(200_000, 1), (1, 2)] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let ticket =
            cluster.begin(&a, &[Sleep(1_000), Call(b.clone(), vec![Add(5)]), Sleep(9_000)]);
        cluster.drain();
        let survives = cluster.batch(0);
        cluster.pass_time(1_000);
        cluster.tell(&a, &vec![Send(b.clone(), vec![Put(1, "x".repeat(bytes))]); 4]);
        cluster.drain();
        for era in 1..=losses {
            cluster.forget_after(0, survives);
            let reopen = Command::Reopen { era: Era(era) };
            cluster.submit_to(0, Input::Command(reopen));
            cluster.drain();
            assert!(format!("{:?}", cluster.incidents(0)).contains("given up"));
            // Its first run then no longer counts.
            let listed = cluster.incidents(1);
            listed.iter().for_each(|it| _ = cluster.resolve(it, Remedy::Discard));
        }
        cluster.wait(ticket).stall();
        assert_eq!(cluster.count(&b), 5);
    }
}

/// The survivors are the same whether or not the lost batches had an answer, and called again.
#[test]
fn a_task_that_waits_for_the_outside_goes_on_and_is_listed_whatever_lost_batches_did() {
    for (is_touched, is_seen) in [(false, true), (true, true), (true, false)] {
        let (mut cluster, ids) = stage(Calm, 0);
        let ticket = cluster.begin(&ids[0], &[post(), post(), Add(1)]);
        cluster.drain();
        let survives = cluster.batch(0);
        if is_touched {
            open(&cluster).iter().for_each(|fetch| answer(&mut cluster, fetch, "lost"));
        }
        if is_seen {
            cluster.tell(&ids[0], &[Send(ids[1].clone(), vec![Count])]);
        }
        cluster.drain();
        cluster.lose(0, survives);
        for _ in 0..2 {
            cluster.drain();
            cluster.send_withheld();
            open(&cluster).iter().for_each(|fetch| answer(&mut cluster, fetch, "kept"));
        }
        assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["200 kept"; 2]);
        assert_only_listed(&cluster, "seen otherwise");
        cluster.assert_replays(1);
    }
}

#[test]
fn a_task_that_calls_the_outside_after_an_overdue_sleep_is_listed_and_one_that_slept_on_is_not() {
    for sleep_ms in [30_000, 90_000] {
        let (mut cluster, ids) = stage(Calm, 0);
        let ticket = cluster.begin(&ids[0], &[Sleep(sleep_ms), post()]);
        cluster.drain();
        lose_another_request(&mut cluster, &ids, &[vec![Count]]);
        cluster.drain();
        cluster.pass_time(MINUTE_MS);
        cluster.send_withheld();
        open(&cluster).iter().for_each(|fetch| answer(&mut cluster, fetch, ""));
        cluster.wait(ticket).bytes();
        match sleep_ms < MINUTE_MS {
            true => assert_only_listed(&cluster, "called the outside"),
            false => assert_eq!(cluster.incidents(0), []),
        }
    }
}

#[test]
fn a_task_goes_on_and_is_listed_if_lost_batches_may_have_had_either_its_reply_or_its_timeout() {
    for kernel in [0, 2] {
        let (mut cluster, ids) = stage(Calm, 0);
        let callee = cluster.id_on(kernel, "puppet", "slow");
        let ticket = cluster.begin(&ids[0], &[Within(30_000, callee, vec![Sleep(20_000)]), Add(1)]);
        cluster.drain();
        lose_another_request(&mut cluster, &ids, &[vec![Count]]);
        cluster.wait(ticket).bytes();
        assert_eq!(cluster.count(&ids[0]), 1);
        assert_only_listed(&cluster, "seen otherwise");
    }
}

#[test]
fn a_task_is_listed_if_its_reply_overtakes_a_timeout_that_lost_batches_may_have_had() {
    let (mut cluster, ids) = stage(Calm, 0);
    let [a, _, c] = &ids;
    let wait = Within(30_000, c.clone(), vec![Sleep(MINUTE_MS + 500)]);
    let ticket = cluster.begin(a, &[Fill(0, 1, 1000), wait, Get(0)]);
    cluster.drain();
    // There is no room for its result, so the timeout is put off.
    let quota = |bytes| QuotaChanges { result_bytes: Some(bytes), ..Default::default() };
    cluster.direct(0, Command::SetQuotas(quota(100)));
    let other = cluster.begin(a, &[Get(0)]);
    cluster.wait(other).bytes();
    lose_another_request(&mut cluster, &ids, &[vec![Count]]);
    cluster.drain();
    assert!(cluster.fate(ticket).is_open());
    cluster.direct(0, Command::SetQuotas(quota(1 << 20)));
    assert!(!cluster.wait(ticket).result::<Vec<String>>()[0].starts_with("Timeout"));
    assert_only_listed(&cluster, "seen otherwise");
}

/// The log that survives ends in a batch that was never committed, and the true ones had sent as much or more.
#[test]
fn a_message_is_listed_if_a_peer_has_another_under_its_number() {
    for sent in [1, 3] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let add = |amount| Send(b.clone(), vec![Add(amount)]);
        let fork = cluster.batch(0);
        cluster.tell(&a, &vec![add(1); sent]);
        cluster.drain();
        cluster.forget_after(0, fork);
        cluster.network.cut_off = Some(KernelId(1));
        cluster.tell(&a, &[Add(-100), add(100)]);
        cluster.lose(0, cluster.batch(0));
        (0..6).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        cluster.drain();
        assert_eq!(cluster.incidents(1).len(), sent);
        let [letter] = cluster.incidents(0).try_into().expect("the payment is gone unlisted");
        cluster.resolve_accepting_repeat(&letter, Remedy::Retry);
        cluster.drain();
        assert_eq!(cluster.count(&b), 100 + sent as i64);
    }
}
