//! A request with the same key takes effect once.

use std::collections::BTreeSet;

use crank_kernel::{
    BATCH_FUEL, Code, Command, Finished, Key, Notice, Outcome, QuotaChanges, Request, Settings,
    Time,
};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

fn request(cluster: &mut Cluster, id: &str, script: &[Step]) -> Request {
    cluster.request(&format!("puppet/{id}"), "perform", encode(&script))
}

/// Keys do not age by a leap of time, so a window must pass in many batches.
pub const STEPS: u64 = 64;

pub fn window_ms() -> u64 {
    Settings::new(1).key_window_ms
}

#[test]
fn a_repeat_gets_the_first_answer_whenever_it_comes() {
    for (seed, end) in (0..).zip([Random, Panic, Random, Panic]) {
        let (mut cluster, [a, b, _]) = stage(Stormy, seed);
        let request = request(&mut cluster, &a, &[Call(b.clone(), vec![Add(1)]), Sleep(30), end]);
        let mut tickets = vec![cluster.submit(request.clone())];
        for _ in 0..200 {
            tickets.push(cluster.submit(request.clone()));
            cluster.step();
        }
        let first = cluster.wait(tickets[0]);
        for _ in 0..STEPS {
            cluster.pass_time((window_ms() - 10_000) / STEPS);
            cluster.submit(request.clone());
        }
        assert!(tickets.iter().all(|&ticket| *cluster.fate(ticket) == first));
        assert_eq!(cluster.send(request.clone()), first);
        assert_eq!(cluster.count(&b), 1);
    }
}

#[test]
fn a_key_belongs_to_one_caller_one_actor_and_one_request() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let first = request(&mut cluster, &a, &[Add(1)]);
    let mut changed = first.clone();
    changed.change(|it| it.argument = encode(&[Add(2)]));
    // Once while the first is still queued, and once after it has ended.
    cluster.submit(first.clone());
    for _ in 0..2 {
        assert_eq!(cluster.send(changed.clone()).refusal().code, Code::KeyConflict);
        cluster.drain();
    }

    cluster.send(first.with_principal("bob")).bytes();
    let mut elsewhere = first.clone();
    elsewhere.change(|it| it.actor.id = cluster.id_on(0, "puppet", &a));
    cluster.send(elsewhere.clone()).bytes();
    assert_eq!((cluster.count(&a), cluster.count(&elsewhere.actor().id)), (2, 1));
}

#[test]
fn a_key_is_kept_while_it_runs_and_for_the_window_after() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let slow = request(&mut cluster, &a, &[Add(1), Sleep(3 * window_ms())]);
    for _ in 0..4 * STEPS {
        cluster.submit(slow.clone());
        cluster.drain();
        cluster.pass_time(window_ms() / STEPS);
    }
    assert_eq!(cluster.count(&a), 1);
}

#[test]
fn a_key_that_tells_its_age_is_never_applied_twice() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    for (count, ahead_ms) in (1..).zip([0, 30_000]) {
        let mut uuid = [0x77; 16];
        uuid[..6].copy_from_slice(&(cluster.time.0 + ahead_ms).to_be_bytes()[2..]);
        uuid[8] = 0x80;
        let dated = request(&mut cluster, &a, &[Add(1)]).with_key(&Key::Uuid(uuid));
        let first = cluster.send(dated.clone());
        first.bytes();
        let mut last = first.clone();
        for _ in 0..300 {
            cluster.pass_time(window_ms() / 100);
            last = cluster.send(dated.clone());
            assert!(last == first || last.refusal().code == Code::KeyExpired);
        }
        assert_eq!((last.refusal().code, cluster.count(&a)), (Code::KeyExpired, count));
    }
}

/// A node forwards a request twice, and the copy is still queued when the first has been answered.
#[test]
fn a_queued_copy_does_not_run_once_its_key_is_forgotten() {
    // The second is a UUID without an age, as a node makes up for a request that has no key.
    for key in [Key::Text("order-17".into()), Key::Uuid([0x44; 16])] {
        let (mut cluster, [a, ..]) = stage(Calm, 0);
        let other = cluster.id_on(0, "puppet", "other");
        let once = request(&mut cluster, &a, &[Add(1)]).with_key(&key);
        let [first, copy] = [(); 2].map(|()| cluster.submit(once.clone()));
        cluster.fuel = Some(1);
        cluster.wait(first).bytes();
        cluster.pull(&format!("puppet/{a}"), Command::Pause);
        assert!(cluster.fate(copy).is_open());
        for _ in 0..2 * STEPS {
            cluster.time.0 += window_ms() / STEPS;
            cluster.tell(&other, &[Count]);
        }
        cluster.pull(&format!("puppet/{a}"), Command::Resume);
        let fate = cluster.wait(copy);
        assert_eq!(cluster.count(&a), 1);
        assert_eq!(fate.refusal().code, Code::KeyExpired);
    }
}

#[test]
fn a_request_that_waits_for_less_than_the_window_runs() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let other = cluster.id_on(0, "puppet", "other");
    let waiting = cluster.begin(&a, &[Add(1)]);
    cluster.pull(&format!("puppet/{a}"), Command::Pause);
    for _ in 1..STEPS {
        cluster.time.0 += window_ms() / STEPS;
        cluster.tell(&other, &[Count]);
    }
    assert!(cluster.fate(waiting).is_open());
    cluster.pull(&format!("puppet/{a}"), Command::Resume);
    cluster.wait(waiting).bytes();
}

const LARGE_BYTES: usize = 100_000;

#[test]
fn repeats_share_a_large_result_and_pay_for_it() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Fill(0, 1, LARGE_BYTES)]);
    let request = request(&mut cluster, &a, &[Get(0)]);
    let first = cluster.send(request.clone());
    let repeats: Vec<_> = (0..50).map(|_| cluster.submit(request.clone())).collect();
    assert!(repeats.into_iter().all(|repeat| cluster.wait(repeat) == first));

    let outputs = cluster.outputs().max_by_key(|outputs| outputs.notices.len()).unwrap();
    let addresses = outputs.notices.iter().filter_map(|notice| match notice {
        Notice::Finished(Finished { outcome: Outcome::Returned(it), .. }) => Some(it.as_ptr()),
        _ => None,
    });
    let copies = addresses.collect::<BTreeSet<_>>().len();
    let is_paid = outputs.fuel_used >= 50 * LARGE_BYTES as u64;
    assert_eq!((copies, outputs.transcript.0.len() / LARGE_BYTES, is_paid), (1, 0, true));
}

fn with_room_for_ten_results() -> (Cluster, [String; 3]) {
    let (mut cluster, puppets) = stage(Calm, 0);
    let result_bytes = Some(10 * LARGE_BYTES as u64);
    let changes = QuotaChanges { result_bytes, ..Default::default() };
    for kernel in 0..3 {
        cluster.direct(kernel, Command::SetQuotas(changes));
    }
    puppets.iter().for_each(|id| drop(cluster.tell(id, &[Fill(0, 1, LARGE_BYTES)])));
    (cluster, puppets)
}

/// Fifty requests are admitted before any ends.
fn bound_results_of(cluster: &mut Cluster, id: &str, ending: Step) {
    let script = [Sleep(10_000), ending];
    let tickets: Vec<_> = (0..50).map(|_| cluster.begin(id, &script)).collect();
    cluster.drain();
    cluster.fuel = Some(BATCH_FUEL);
    cluster.pass_time(10_000);
    let has_result =
        |fate| matches!(fate, Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }));
    let kept = tickets.into_iter().filter(|&it| has_result(cluster.fate(it).clone())).count();
    assert!((20..30).contains(&kept), "{kept} results are kept");
}

#[test]
fn requests_that_end_together_keep_only_so_many_results() {
    let (mut cluster, [a, ..]) = with_room_for_ten_results();
    bound_results_of(&mut cluster, &a, Get(0));
}

#[test]
fn requests_that_are_answered_from_another_kernel_keep_only_so_many_results() {
    let (mut cluster, [a, _, far]) = with_room_for_ten_results();
    bound_results_of(&mut cluster, &a, Forward(far, vec![Get(0)]));
}

#[test]
fn a_quota_that_is_lowered_on_one_kernel_bounds_the_results_that_others_send_it() {
    let (mut cluster, [a, _, far]) = stage(Calm, 0);
    let result_bytes = Some(10 * LARGE_BYTES as u64);
    cluster.direct(0, Command::SetQuotas(QuotaChanges { result_bytes, ..Default::default() }));
    cluster.tell(&far, &[Fill(0, 1, LARGE_BYTES)]);
    bound_results_of(&mut cluster, &a, Forward(far, vec![Get(0)]));
}

#[test]
fn another_kernel_answers_with_large_results_again_once_they_have_expired() {
    let (mut cluster, [a, _, far]) = with_room_for_ten_results();
    for _ in 0..2 {
        bound_results_of(&mut cluster, &a, Forward(far.clone(), vec![Get(0)]));
        (0..2 * STEPS).for_each(|_| cluster.pass_time(window_ms() / STEPS));
    }
}

/// In an open cluster they would be two clients.
#[test]
fn a_flood_of_large_results_does_not_fail_the_middle_of_a_request_with_a_modest_one() {
    let (mut cluster, [a, ..]) = with_room_for_ten_results();
    let modest = cluster.begin(&a, &[Fill(1, 2, 1000), Sleep(20_000), Get(1)]);
    bound_results_of(&mut cluster, &a, Get(0));
    cluster.pass_time(10_000);
    cluster.wait(modest).bytes();
}

#[test]
fn a_principal_whose_keys_keep_too_much_is_refused_until_some_expire() {
    let (mut cluster, [a, ..]) = with_room_for_ten_results();
    let requests: Vec<_> = (0..20).map(|_| request(&mut cluster, &a, &[Get(0)])).collect();
    let fates: Vec<_> = requests.iter().map(|request| cluster.send(request.clone())).collect();
    assert_eq!(fates.iter().position(Fate::is_overloaded), Some(10));
    assert_eq!(cluster.send(requests[0].clone()), fates[0]);
    cluster.send(requests[19].with_principal("bob")).bytes();

    // Nobody sends anything, so the kernel must ask for the batches in which its keys age.
    while let Some(Time(due)) = cluster.members[0].kernel.pressure().next_due {
        cluster.pass_time(due - cluster.time.0);
    }
    cluster.send(requests[19].clone()).bytes();
}

/// A flood of results to one actor fills a quota of a hundred threefold. Then a request to the given actor, which
/// has written a row, ends with one as large.
fn end_amid_a_flood(id: &str) {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..6000).for_each(|_| cluster.step());
    let result_bytes = Some(100 * LARGE_BYTES as u64);
    cluster.direct(0, Command::SetQuotas(QuotaChanges { result_bytes, ..Default::default() }));
    cluster.tell("hog", &[Fill(0, 1, LARGE_BYTES)]);
    let request = cluster.begin(id, &[Fill(1, 2, LARGE_BYTES), Sleep(20_000), Get(1)]);
    let flood: Vec<_> = (0..300).map(|_| cluster.begin("hog", &[Sleep(10_000), Get(0)])).collect();
    cluster.drain();
    (0..2).for_each(|_| cluster.pass_time(10_000));
    assert!(cluster.fate(flood[299]).is_open(), "the flood was not stopped");
    assert_eq!(cluster.fate(request).is_open(), id == "hog");
    (0..2 * STEPS).for_each(|_| cluster.pass_time(window_ms() / STEPS));
    flood.into_iter().chain([request]).for_each(|ticket| _ = cluster.fate(ticket).bytes());
}

#[test]
fn a_flood_of_large_results_does_not_fail_a_request_to_another_actor_with_one_as_large() {
    end_amid_a_flood("other");
}

#[test]
fn a_flood_of_large_results_does_not_fail_a_request_to_the_same_method_and_actor() {
    end_amid_a_flood("hog");
}

/// In an open cluster they would be several clients.
#[test]
fn a_full_quota_of_results_refuses_only_the_calls_that_may_add_to_it() {
    let (mut cluster, [a, _, far]) = with_room_for_ten_results();
    assert!((0..20).any(|_| cluster.perform(&a, &[Get(0)]).is_overloaded()));
    for script in [vec![Sleep(1), Get(0)], vec![Forward(far, vec![Get(0)])]] {
        assert!(cluster.perform(&a, &script).is_overloaded());
    }
    cluster.tell(&a, &[Add(1)]);
    let gossip = cluster.id_on(0, "gossip", "g");
    cluster.call(&format!("gossip/{gossip}"), "start", &2).bytes();
}

#[test]
fn a_principal_whose_keys_keep_too_many_small_outcomes_is_refused_until_some_expire() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    let result_bytes = Some(4000);
    cluster.direct(0, Command::SetQuotas(QuotaChanges { result_bytes, ..Default::default() }));
    let script = vec![Random; 10];
    let requests: Vec<_> = (0..400).map(|_| request(&mut cluster, "a", &script)).collect();
    let fates: Vec<_> = requests.iter().map(|request| cluster.send(request.clone())).collect();
    assert!(fates[0].bytes().len() <= 256);
    let admitted = fates.iter().position(Fate::is_overloaded);
    assert!(admitted.is_some_and(|count| count > 200), "{admitted:?} were admitted");
    assert_eq!(cluster.send(requests[0].clone()), fates[0]);
    cluster.send(requests[399].with_principal("bob")).bytes();

    while let Some(Time(due)) = cluster.members[0].kernel.pressure().next_due {
        cluster.pass_time(due - cluster.time.0);
    }
    cluster.send(requests[399].clone()).bytes();
}

/// Requests that were admitted together leave many pages beyond a bound, and then nothing more is sent.
fn outlast_keys(quota: u64, script: &[Step]) {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    let result_bytes = Some(quota);
    cluster.direct(0, Command::SetQuotas(QuotaChanges { result_bytes, ..Default::default() }));
    let late = [&[Sleep(10_000)], script].concat();
    (0..1500).for_each(|_| _ = cluster.begin("a", &late));
    cluster.drain();
    cluster.pass_time(10_000);
    assert!(cluster.perform("a", script).is_overloaded());
    (0..56).for_each(|_| cluster.pass_time(window_ms() / 32));
    cluster.tell("a", script);
}

#[test]
fn nobody_is_refused_for_keys_that_have_all_expired() {
    outlast_keys(4000, &vec![Random; 10]);
}

#[test]
fn nobody_is_refused_for_large_results_that_have_all_expired() {
    outlast_keys(500_000, &vec![Random; 30]);
}

#[test]
fn a_kernel_says_whether_a_request_waits_for_its_first_crank() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    cluster.fuel = Some(1);
    let requests = [(); 40].map(|()| request(&mut cluster, "p", &[Add(1)]));
    let is_queued = |cluster: &Cluster, at: usize| {
        cluster.query(0, &crank_kernel::Query::is_queued(&requests[at])).says_queued()
    };
    requests[1..].iter().for_each(|it| _ = cluster.submit(it.clone()));
    cluster.run_until(|it| is_queued(it, 39));
    assert!(!is_queued(&cluster, 0));
    cluster.drain();
    assert!(!is_queued(&cluster, 39));
}
