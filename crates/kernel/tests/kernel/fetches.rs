//! Calls to the world outside, with the test in the leader's place.

use std::collections::BTreeSet;

use crank_abi::{HttpAnswer, HttpResponse};
use crank_kernel::{Answer, Command, Fetch, FetchKey, Fetched, Input, Key, Query};
use probe_actors::Step;

use crate::cluster::{Cluster, encode};
use crate::network::Weather;
use crate::puppets::stage;

const DAY_MS: u64 = 86_400_000;

fn post() -> Step {
    Step::Fetch("POST".into(), "http://outside/".into(), 1000)
}

pub fn open(cluster: &Cluster) -> Vec<Fetch> {
    let Answer::Fetches(open) = cluster.query(0, &Query::Fetches) else { unreachable!() };
    open
}

pub fn answer(cluster: &mut Cluster, fetch: &Fetch, body: &str) {
    let response = HttpResponse { status: 200, headers: Vec::new(), body: body.into() };
    let answer = encode(&HttpAnswer::Response(response));
    cluster
        .submit_to(0, Input::Fetched(Box::new(Fetched { key: fetch.key, answer, effects: true })));
}

#[test]
fn only_the_first_answer_counts_and_none_is_taken_for_the_next_call() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    let ticket = cluster.begin(&a, &[post(), post()]);
    cluster.run_until(|cluster| !open(cluster).is_empty());
    let first = open(&cluster).remove(0);
    answer(&mut cluster, &first, "one");
    answer(&mut cluster, &first, "again");
    cluster.run_until(|cluster| open(cluster).iter().any(|fetch| fetch.key != first.key));
    let second = open(&cluster).remove(0);
    answer(&mut cluster, &first, "late");
    answer(&mut cluster, &second, "two");
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["200 one", "200 two"]);
    let asked: Vec<_> = cluster.outputs().flat_map(|outputs| &outputs.fetches).collect();
    assert_eq!(asked, [&first, &second]);
}

#[test]
fn calls_beyond_the_bound_fail_unsent_until_others_are_answered() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    cluster.tell(&a, &vec![Step::Send(a.clone(), vec![post()]); 1100]);
    cluster.drain();
    let full = open(&cluster);
    assert!((1000..1024).contains(&full.len()), "{}", full.len());
    assert!(cluster.tell(&a, &[post()])[0].starts_with("Unsent"));

    answer(&mut cluster, &full[0], "");
    cluster.begin(&a, &[post()]);
    cluster.run_until(|cluster| open(cluster).iter().any(|fetch| !full.contains(fetch)));
}

/// Answers calls until so many have come, and gives their keys.
fn keys(cluster: &mut Cluster, count: usize) -> BTreeSet<FetchKey> {
    let mut keys = BTreeSet::new();
    while keys.len() < count {
        cluster.run_until(|cluster| !open(cluster).is_empty());
        let fetch = open(cluster).remove(0);
        assert!(keys.insert(fetch.key), "two calls have one key");
        answer(cluster, &fetch, "");
        cluster.run_until(|cluster| !open(cluster).contains(&fetch));
    }
    keys
}

#[test]
fn the_undo_of_an_idle_write_does_not_cover_a_call_out() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 1);
    let undo = || Step::Undoable(0, vec![]);
    let ends =
        [vec![], vec![Step::Sleep(1)], vec![undo()], vec![undo(), Step::Sleep(1)]].map(|rest| {
            let ticket =
                cluster.begin("a", &[vec![undo(), post()], rest, vec![Step::Refuse]].concat());
            keys(&mut cluster, 1);
            cluster.pass_time(10);
            cluster.wait(ticket)
        });
    let [at_once, later, followed, followed_later] = ends;
    let _ = (at_once.stall(), later.stall(), followed.stall(), followed_later.stall());
}

#[test]
fn a_call_may_be_a_repeat_if_its_request_is_older_than_the_last_restore() {
    let mut cluster = Cluster::new(2, &["probe"], Weather::Calm, 1);
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let is_repeat = |cluster: &mut Cluster| {
        cluster.send_withheld();
        cluster.run_until(|cluster| !open(cluster).is_empty());
        let fetch = open(cluster).remove(0);
        answer(cluster, &fetch, "");
        cluster.drain();
        fetch.may_be_repeat
    };
    let send_under_uuid = |cluster: &mut Cluster, made_ms: u64| {
        let key = Key::Uuid((u128::from(made_ms) << 80 | 0x7000_8000 << 48).to_be_bytes());
        let request = cluster.request(&format!("puppet/{near}"), "perform", encode(&[post()]));
        cluster.submit(request.with_key(&key));
    };
    for mark in [7, 8] {
        cluster.begin(&far, &[Step::Sleep(DAY_MS), Step::Call(near.clone(), vec![post()])]);
        cluster.drain();
        let before_ms = cluster.time.0;
        cluster.pass_time(1000);
        cluster.command(&Command::Restored { mark }).unwrap();
        // Any key may be an old one, until an operator ends the withholding.
        cluster.begin(&near, &[post()]);
        cluster.begin(&far, &[post()]);
        cluster.drain();
        for kernel in 0..2 {
            let notice = cluster.incidents(kernel).remove(0);
            cluster.resolve_accepting_repeat(&notice, crank_kernel::Remedy::Retry);
        }
        assert!(is_repeat(&mut cluster));
        cluster.begin(&far, &[Step::Call(near.clone(), vec![post()])]);
        assert!(!is_repeat(&mut cluster));
        send_under_uuid(&mut cluster, before_ms);
        assert!(is_repeat(&mut cluster));
        let now_ms = cluster.time.0;
        send_under_uuid(&mut cluster, now_ms);
        assert!(!is_repeat(&mut cluster));
        cluster.pass_time(DAY_MS);
        assert!(is_repeat(&mut cluster));
    }
}

#[test]
fn a_call_that_is_open_at_a_restore_is_withheld_unless_it_only_reads() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 1);
    let ticket = cluster.begin("a", &[post()]);
    cluster.begin("b", &[Step::Fetch("GET".into(), "http://outside/".into(), 1000)]);
    cluster.run_until(|cluster| open(cluster).len() == 2);
    cluster.command(&Command::Restored { mark: 7 }).unwrap();
    let [read] = &open(&cluster)[..] else { panic!("the payment is sent again") };
    answer(&mut cluster, read, "");
    cluster.send_withheld();
    let payment = open(&cluster).remove(0);
    answer(&mut cluster, &payment, "paid");
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["200 paid"]);
}

#[test]
fn a_report_names_a_request_whose_callee_had_a_call_open_on_a_kernel_that_has_lost_batches() {
    let mut cluster = Cluster::new(2, &["probe"], Weather::Calm, 1);
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    cluster.begin(&far, &[Step::Call(near, vec![post()])]);
    cluster.run_until(|cluster| !open(cluster).is_empty());
    cluster.drain();
    let survive = cluster.members[0].log.len();
    cluster.command(&Command::Tick).unwrap();
    let report = crate::recovery::Logs::losing(&cluster, survive).recover().1;
    assert_eq!((report.unanswered.len(), report.in_doubt.len()), (1, 1), "{report:?}");
}

#[test]
fn a_call_may_be_a_repeat_if_its_key_was_made_between_the_cut_and_the_restore() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 1);
    cluster.command(&Command::Restored { mark: 7 }).unwrap();
    let (member, election) = (&mut cluster.members[0], crank_kernel::Batch::default());
    let outputs = member.kernel.run(&election).unwrap();
    member.log.push((election, outputs));
    let made_ms = cluster.time.0 + 1000;
    cluster.time.0 += 2000;
    cluster.begin("a", &[post()]);
    cluster.drain();
    let notice = cluster.incidents(0).remove(0);
    cluster.resolve_accepting_repeat(&notice, crank_kernel::Remedy::Retry);
    cluster.send_withheld();
    cluster.run_until(|cluster| !open(cluster).is_empty());
    let first = open(&cluster).remove(0);
    answer(&mut cluster, &first, "");
    cluster.drain();
    // The withholding has ended, so only the key's time can tell.
    let key = Key::Uuid((u128::from(made_ms) << 80 | 0x7000_8000 << 48).to_be_bytes());
    let request = cluster.request("puppet/a", "perform", encode(&[post()]));
    cluster.submit(request.with_key(&key));
    cluster.send_withheld();
    cluster.run_until(|cluster| !open(cluster).is_empty());
    assert!(open(&cluster)[0].may_be_repeat);
}

#[test]
fn a_request_under_way_waits_for_room_and_its_undo_has_room_of_its_own() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    let to = |path: &str| format!("http://shop/{path}");
    let charge = Step::Post(to("charge"), vec![Step::Post(to("refund"), vec![])]);
    let ship = Step::Post(to("ship"), vec![]);
    let ticket =
        cluster.begin(&a, &[charge, Step::Sleep(DAY_MS), ship, Step::Sleep(DAY_MS), Step::Refuse]);
    let find = |cluster: &Cluster, path: &str| {
        let is_it = |it: &Fetch| String::from_utf8_lossy(&it.request).contains(&to(path));
        open(cluster).into_iter().find(is_it)
    };
    // While the order sleeps, a flood takes whatever room there is.
    let answer_and_flood = |cluster: &mut Cluster, path, calls| {
        cluster.drain();
        let fetch = find(cluster, path).unwrap_or_else(|| panic!("no call to {path}"));
        answer(cluster, &fetch, "");
        cluster.tell(&a, &vec![Step::Send(a.clone(), vec![post()]); calls]);
        cluster.drain();
        cluster.pass_time(DAY_MS);
    };
    answer_and_flood(&mut cluster, "charge", 1100);
    // The order is ahead of what is left of the flood.
    let slow = open(&cluster).remove(0);
    answer(&mut cluster, &slow, "");
    answer_and_flood(&mut cluster, "ship", 100);
    answer_and_flood(&mut cluster, "refund", 0);
    cluster.wait(ticket).failure();
    cluster.assert_no_incidents();
    cluster.assert_replays(20);
}

#[test]
fn a_large_call_that_waits_for_room_is_not_overtaken_for_ever_by_new_requests() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    let large = Step::Post(format!("http://shop/{}", "x".repeat(50_000)), vec![]);
    cluster.begin(&a, &[Step::Sleep(DAY_MS), large]);
    (0..1100).for_each(|_| _ = cluster.begin(&a, &[post()]));
    cluster.drain();
    cluster.pass_time(DAY_MS);
    for slow in &open(&cluster)[..10] {
        answer(&mut cluster, slow, "");
        cluster.begin(&a, &[post()]);
        cluster.drain();
    }
    assert!(open(&cluster).iter().any(|fetch| fetch.request.len() > 50_000));
}

#[test]
fn a_slow_server_that_has_filled_the_list_shuts_out_no_other() {
    let (mut cluster, [a, ..]) = stage(Weather::Calm, 1);
    cluster.tell(&a, &vec![Step::Send(a.clone(), vec![post()]); 1100]);
    cluster.drain();
    let slow = open(&cluster);
    let ticket = cluster.begin(&a, &[Step::Fetch("POST".into(), "http://quick/".into(), 1000)]);
    cluster.drain();
    let quick = open(&cluster).into_iter().find(|it| !slow.contains(it)).expect("it is sent");
    answer(&mut cluster, &quick, "at once");
    assert_eq!(cluster.wait(ticket).result::<Vec<String>>(), ["200 at once"]);
    assert!(cluster.tell(&a, &[post()])[0].starts_with("Unsent"));
    cluster.assert_replays(20);
}
