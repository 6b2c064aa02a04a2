//! What lost batches may have done is listed or refused even where no kernel has kept a trace of it.

use crank_kernel::{Command, Era, Input, KernelId, QuotaChanges, Remedy};
use probe_actors::Step::{
    self, Add, After, Book, Call, Count, Fetch, Forward, Put, Refuse, Send, Sleep,
};

use crate::cluster::Cluster;
use crate::fetches::open;
use crate::network::Weather::Calm;
use crate::puppets::stage;

impl Cluster {
    /// Fails unless a kernel's only incidents are so many that say of a request that it goes on, with this reason.
    #[track_caller]
    pub fn assert_go_on(&self, kernel: usize, count: usize, why: &str) {
        let all = Vec::from_iter(self.incidents(kernel).into_iter().map(|it| it.failure.message));
        assert_eq!(all.len(), count, "{all:?}");
        assert!(all.iter().all(|it| it.starts_with("this goes on") && it.contains(why)), "{all:?}");
    }
}

fn post() -> Step {
    Fetch("POST".into(), "http://outside/".into(), 60_000)
}

/// Has a puppet's kernel forget what it has been sent so far.
fn flood(to: &str) -> Vec<Step> {
    vec![Send(to.into(), vec![Put(1, "x".repeat(200_000))]); 4]
}

#[test]
fn a_request_that_lost_batches_had_answered_is_listed_as_it_takes_effect_again() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let ticket = cluster.begin(&a, &[Sleep(1_000), Add(1), Count]);
    cluster.drain();
    let survives = cluster.batch(0);
    cluster.tell(&a, &[Add(100), Send(b, vec![Count])]);
    cluster.pass_time(1_000);
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["101"]);
    cluster.lose(0, survives);
    cluster.drain();
    assert_eq!(cluster.count(&a), 1);
    cluster.assert_go_on(0, 1, "another answer");
    cluster.assert_replays(1);
}

/// No other kernel has heard from the lost batches, as is always so where there is only one.
#[test]
fn a_request_that_lost_batches_had_answered_is_listed_though_no_gap_is_found() {
    for kernels in [1, 3] {
        let mut cluster = Cluster::new(kernels, &["probe"], Calm, 0);
        let a = cluster.id_on(0, "puppet", "p");
        let ticket = cluster.begin(&a, &[Sleep(1_000), Add(1), Count]);
        cluster.drain();
        let survives = cluster.batch(0);
        cluster.tell(&a, &[Add(100)]);
        cluster.pass_time(1_000);
        assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["101"]);
        cluster.lose(0, survives);
        cluster.drain();
        assert_eq!(cluster.count(&a), 1);
        cluster.assert_go_on(0, 1, "another answer");
    }
}

#[test]
fn a_reopening_of_every_kernel_that_loses_nothing_stalls_nothing() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let race = Step::Within(900, b.clone(), vec![Sleep(500)]);
    let ticket = cluster.begin(&a, &[race, Call(b, vec![Add(1)])]);
    cluster.drain();
    cluster.time.0 += 1_000;
    (0..3).for_each(|kernel| cluster.lose(kernel, cluster.batch(kernel)));
    cluster.wait(ticket).bytes();
    cluster.assert_go_on(0, 1, "may have seen otherwise");
    assert_eq!([1, 2].map(|kernel| cluster.incidents(kernel)), [[], []]);
}

#[test]
fn only_a_request_that_lost_batches_may_have_answered_and_that_has_effects_is_listed_for_that() {
    let (_, [_, b, _]) = stage(Calm, 0);
    let undone = vec![Call(b.clone(), vec![Book(1)])];
    for (script, listed) in [
        (vec![Sleep(1_000), Forward(b, vec![Add(1)])], 1),
        ([undone, vec![Sleep(1_000), Refuse]].concat(), 1),
        (vec![Sleep(1_000), Count], 0),
        (vec![Sleep(1_000), Refuse], 0),
        (vec![After(1_000, vec![Add(1)]), Sleep(9_000), Add(1)], 0),
    ] {
        let (mut cluster, [a, _, c]) = stage(Calm, 0);
        let ticket = cluster.begin(&a, &script);
        cluster.drain();
        let survives = cluster.batch(0);
        cluster.tell(&a, &[Call(c, vec![Count])]);
        cluster.time.0 += 1_000;
        cluster.lose(0, survives);
        cluster.drain();
        cluster.pass_time(9_000);
        cluster.wait(ticket);
        cluster.assert_go_on(0, listed, "another answer");
    }
}

#[test]
fn a_message_that_is_delivered_again_is_listed_if_it_calls_the_outside_and_a_later_one_is_not() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let survives = cluster.batch(0);
    cluster.network.cut_off = Some(KernelId(1));
    cluster.tell(&b, &[Send(a.clone(), vec![post()])]);
    cluster.run_until(|cluster| open(cluster).len() == 1);
    (0..9).for_each(|_| cluster.step());
    cluster.lose(0, survives);
    cluster.network.cut_off = None;
    cluster.drain();
    cluster.tell(&b, &[Send(a.clone(), vec![post()])]);
    cluster.drain();
    assert_eq!(open(&cluster).len(), 1);
    cluster.send_withheld();
    assert_eq!(open(&cluster).len(), 2);
    cluster.assert_go_on(0, 1, "called the outside");
    cluster.assert_replays(1);
}

#[test]
fn a_message_is_listed_if_both_of_its_ends_may_have_lost_it() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&b, &[After(1_000, vec![Send(a, vec![post()])])]);
    cluster.drain();
    let survive = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.tell(&b, &[Call(c, vec![Count])]);
    cluster.pass_time(1_000);
    assert_eq!(open(&cluster).len(), 1);
    (0..2).for_each(|kernel| cluster.lose(kernel, survive[kernel]));
    cluster.send_withheld();
    assert_eq!(open(&cluster).len(), 1);
    cluster.assert_go_on(1, 1, "called the outside");
    cluster.assert_replays(1);
}

/// An election has taken the number of the first lost batch. The second request was answered by a batch that survives.
#[test]
fn a_reply_from_a_lost_batch_is_not_believed_though_its_frame_is_forgotten() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let other = cluster.id_on(0, "puppet", "other");
    let lost = cluster.begin(&a, &[Call(b.clone(), vec![Sleep(2_000), Add(5)])]);
    let kept = cluster.begin(&a, &[Call(b.clone(), vec![Sleep(1_000), Add(1)])]);
    cluster.drain();
    cluster.pull(&format!("puppet/{a}"), Command::Pause);
    cluster.pass_time(1_000);
    let survives = cluster.batch(1);
    cluster.time.0 += 1_000;
    cluster.run_until(|cluster| cluster.count(&b) == 6);
    let replied = cluster.batch(1);
    cluster.tell(&b, &flood(&other));
    cluster.drain();
    cluster.forget_after(1, survives);
    cluster.fuel = Some(0);
    cluster.run_until(|cluster| cluster.batch(1) == replied);
    cluster.fuel = None;
    cluster.lose(1, replied);
    cluster.drain();
    cluster.pull(&format!("puppet/{a}"), Command::Resume);
    cluster.wait(lost).stall();
    cluster.wait(kept).bytes();
    assert_eq!(cluster.count(&b), 1);
}

/// The log that survives ends in a batch that was never committed.
#[test]
fn a_message_is_listed_if_a_peer_has_forgotten_what_it_had_under_its_number() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let fork = cluster.batch(0);
    cluster.tell(&a, &[Send(b.clone(), vec![Add(1)])]);
    cluster.tell(&a, &flood(&b));
    cluster.drain();
    cluster.forget_after(0, fork);
    cluster.network.cut_off = Some(KernelId(1));
    cluster.tell(&a, &[Add(-100), Send(b.clone(), vec![Add(100)])]);
    cluster.lose(0, cluster.batch(0));
    (0..6).for_each(|_| cluster.step());
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!((cluster.count(&a), cluster.count(&b)), (-100, 1));
    let mut incidents = cluster.incidents(0);
    let of_flood = incidents.extract_if(.., |it| it.failure.message.starts_with("this may stand"));
    assert_eq!(of_flood.count(), 2);
    let [incident] = incidents.try_into().expect("the payment is gone unlisted");
    assert_eq!(incident.invocation.unwrap().actor.id, b);
    cluster.assert_replays(1);
}

/// The message had left only in lost batches, since its peer had too much to acknowledge before.
#[test]
fn a_message_in_an_outbox_is_listed_if_both_of_its_ends_may_have_lost_it() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let window = QuotaChanges { window_messages: Some(4), ..Default::default() };
    cluster.direct(1, Command::SetQuotas(window));
    cluster.network.cut_off = Some(KernelId(0));
    (0..4).for_each(|_| _ = cluster.tell(&b, &[Send(a.clone(), vec![Count])]));
    cluster.tell(&b, &[Send(a, vec![post()])]);
    let survive = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.network.cut_off = None;
    cluster.tell(&b, &[Call(c, vec![Count])]);
    cluster.drain();
    assert_eq!(open(&cluster).len(), 1);
    (0..2).for_each(|kernel| cluster.lose(kernel, survive[kernel]));
    cluster.drain();
    assert_eq!(open(&cluster).len(), 1);
    cluster.assert_go_on(1, 1, "another kernel may have called the outside");
}

#[test]
fn every_replica_lists_the_messages_of_an_outbox_in_the_same_order() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let window = QuotaChanges { window_messages: Some(4), ..Default::default() };
    cluster.direct(1, Command::SetQuotas(window));
    cluster.network.cut_off = Some(KernelId(0));
    (0..4).for_each(|_| _ = cluster.tell(&b, &[Send(a.clone(), vec![Count])]));
    for number in 0..40 {
        let sender = cluster.id_on(1, "puppet", &format!("sender{number}-"));
        cluster.tell(&sender, &[Send(a.clone(), vec![Count])]);
    }
    let survive = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.network.cut_off = None;
    (0..2).for_each(|kernel| cluster.lose(kernel, survive[kernel]));
    cluster.drain();
    assert!(cluster.incidents(1).len() >= 40);
    cluster.assert_replays(1);
}

/// Each of the two tasks is the first on its kernel.
#[test]
fn a_task_is_not_doubted_for_a_call_from_another_kernels_task_of_the_same_number() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let local = cluster.id_on(0, "puppet", "local");
    let name = format!("puppet/{local}");
    let ticket = cluster.begin(&a, &[Call(c.clone(), vec![Sleep(9_000)]), Add(1)]);
    cluster.pull(&name, Command::Pause);
    cluster.begin(&b, &[Call(local, vec![Count])]);
    cluster.drain();
    let survives = cluster.batch(0);
    cluster.tell(&a, &[Send(c, vec![Count])]);
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.pass_time(9_000);
    cluster.wait(ticket).bytes();
    assert_eq!(cluster.incidents(0), []);
}

/// The log that survives ends in batches that were never committed, and then any part of the reopening is lost too.
#[test]
fn a_forgotten_reply_from_a_lost_batch_is_not_believed_after_a_fork_and_a_second_loss() {
    for kept in 0..6 {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let other = cluster.id_on(0, "puppet", "other");
        let lost = cluster.begin(&a, &[Call(b.clone(), vec![Sleep(2_000), Add(5)])]);
        cluster.drain();
        cluster.pull(&format!("puppet/{a}"), Command::Pause);
        let (fork, time) = (cluster.batch(1), cluster.time);
        cluster.pass_time(2_000);
        cluster.tell(&b, &flood(&other));
        cluster.drain();
        cluster.forget_after(1, fork);
        let now = std::mem::replace(&mut cluster.time, time);
        cluster.network.cut_off = Some(KernelId(0));
        (0..90).for_each(|_| cluster.step());
        cluster.tell(&b, &[Send(other, vec![Add(100)])]);
        let survives = cluster.batch(1);
        cluster.time = now;
        cluster.lose(1, survives);
        cluster.run_until(|cluster| cluster.batch(1) > survives + 3);
        cluster.network.cut_off = None;
        cluster.run_until(|cluster| !cluster.members[1].kernel.pressure().reconciling);
        let reconciled = cluster.batch(1);
        cluster.network.cut_off = Some(KernelId(0));
        (0..9).for_each(|_| cluster.step());
        cluster.forget_after(1, if kept == 0 { survives } else { reconciled + kept - 3 });
        cluster.submit_to(1, Input::Command(Command::Reopen { era: Era(2) }));
        cluster.run_until(|cluster| cluster.members[1].kernel.pressure().era.0 == 2);
        cluster.network.cut_off = None;
        cluster.drain();
        cluster.pull(&format!("puppet/{a}"), Command::Resume);
        cluster.wait(lost).stall();
        assert!(format!("{:?}", cluster.incidents(1)).contains("may never have left"));
    }
}

#[test]
fn a_message_that_never_left_is_not_listed_again_when_its_peer_loses_batches() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let (fork, early) = (cluster.batch(0), cluster.batch(1));
    cluster.tell(&a, &[Send(b.clone(), vec![Add(1)])]);
    cluster.drain();
    cluster.forget_after(0, fork);
    cluster.network.cut_off = Some(KernelId(1));
    cluster.tell(&a, &[Add(-100), Send(b.clone(), vec![Add(100)])]);
    cluster.lose(0, cluster.batch(0));
    (0..6).for_each(|_| cluster.step());
    cluster.network.cut_off = None;
    cluster.drain();
    cluster.lose(1, early);
    cluster.drain();
    for incident in cluster.incidents(0) {
        let is_gone = incident.failure.message.contains("what it did there is gone");
        let call = incident.invocation.clone().filter(|_| is_gone);
        cluster.resolve_accepting_repeat(&incident, call.map_or(Remedy::Retry, Remedy::Call));
    }
    cluster.drain();
    assert_eq!((cluster.count(&a), cluster.count(&b)), (-100, 100));
    cluster.assert_replays(1);
}
