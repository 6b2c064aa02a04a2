//! A request with the same key takes effect once.

use crank_kernel::{Code, Command, Key, Request, Settings};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, encode};
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

fn request(cluster: &mut Cluster, id: &str, script: &[Step]) -> Request {
    cluster.request(&format!("puppet/{id}"), "perform", encode(&script))
}

/// Keys do not age by a leap of time, so a window must pass in many batches.
const STEPS: u64 = 64;

fn window_ms() -> u64 {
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
    let changed = Request { argument: encode(&[Add(2)]), ..first.clone() };
    // Once while the first is still queued, and once after it has ended.
    cluster.submit(first.clone());
    for _ in 0..2 {
        assert_eq!(cluster.send(changed.clone()).refusal().code, Code::KeyConflict);
        cluster.drain();
    }

    cluster.send(Request { principal: "bob".into(), ..first.clone() }).bytes();
    let mut elsewhere = first.clone();
    elsewhere.actor.id = cluster.id_on(0, "puppet", &a);
    cluster.send(elsewhere.clone()).bytes();
    assert_eq!((cluster.count(&a), cluster.count(&elsewhere.actor.id)), (2, 1));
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
        let dated = Request { key: Key::Uuid(uuid), ..request(&mut cluster, &a, &[Add(1)]) };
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
        let once = Request { key, ..request(&mut cluster, &a, &[Add(1)]) };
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
