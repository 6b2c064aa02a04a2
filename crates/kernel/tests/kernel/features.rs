//! Each thing that the SDK offers, through a real kernel.

use std::collections::BTreeSet;

use crank_abi::FailureKind;
use probe_actors::Step::*;

use crate::cluster::{actor, decode};
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

fn put(key: u64) -> probe_actors::Step {
    Put(key, format!("v{key}"))
}

#[test]
fn maps_are_ordered_private_and_show_a_crank_its_own_writes() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[put(300), put(2), put(10), put(7)]);
    let told = cluster.tell(
        &a,
        &[
            put(5),
            Remove(7),
            Put(2, "new".into()),
            Get(2),
            Get(7),
            Get(10),
            Scan(0, 999),
            ScanBack(5, 300),
        ],
    );
    assert_eq!(told, ["new", "none", "v10", "2 5 10 300", "10 5"]);
    assert_eq!(cluster.peek(&a, &[Scan(2, 11), Scan(6, 6), Scan(11, 300)]), ["2 5 10", "", ""]);

    let neighbour = cluster.id_on(0, "puppet", &a);
    assert_eq!(cluster.peek(&neighbour, &[Get(2), Scan(0, 999)]), ["none", ""]);
}

#[test]
fn a_scan_longer_than_one_answer_is_whole() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    for from in (0..3000).step_by(500) {
        cluster.tell(&a, &[Fill(from, from + 500, 700)]);
    }
    let told = cluster.tell(&a, &[Remove(1500), put(3000), Scan(0, 9999), ScanBack(0, 9999)]);
    let mut keys: Vec<_> =
        (0..=3000).filter(|key| *key != 1500).map(|key| key.to_string()).collect();
    assert!(told[0] == keys.join(" "));
    keys.reverse();
    assert!(told[1] == keys.join(" "));
}

#[test]
fn a_crank_that_fails_leaves_nothing() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), put(1), put(2), After(1000, vec![Emit("kept".into())])]);
    for (destroy, end) in [(Count, Refuse), (Count, Panic), (Count, Recurse), (Destroy, Panic)] {
        let effects = [
            Add(10),
            Put(1, "changed".into()),
            Remove(2),
            put(3),
            Cancel,
            After(0, vec![Add(100)]),
            Send(b.clone(), vec![Add(1)]),
            Send(a.clone(), vec![Add(1000)]),
            Emit("lost".into()),
        ];
        cluster.perform(&a, &[&effects[..], &[destroy, put(4), end]].concat()).failure();
    }
    cluster.pass_time(2000);
    assert_eq!(cluster.peek(&a, &[Count, Get(1), Scan(0, 9)]), ["1", "v1", "1 2"]);
    assert_eq!((cluster.count(&b), cluster.topics()), (0, vec!["kept"]));
}

#[test]
fn a_panic_and_an_error_reach_the_caller_in_their_own_words() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let fate = cluster.perform(&a, &[Panic]);
    assert_eq!(fate.failure().kind, FailureKind::Panic);
    assert!(fate.failure().message.contains("strings snapped"));

    let told = cluster.tell(&a, &[Join(vec![(b, vec![Panic]), (c, vec![Refuse])])]);
    assert!(told[0].starts_with("Panic") && told[0].contains("strings snapped"), "{told:?}");
    assert_eq!(told[1], "Error: the puppet refuses");
}

#[test]
fn a_one_way_message_that_fails_does_not_hold_up_the_next() {
    let (mut cluster, [a, b, _]) = stage(Stormy, 0);
    cluster.tell(&a, &[Send(b.clone(), vec![Add(1), Panic]), Send(b.clone(), vec![Add(10)])]);
    cluster.drain();
    assert_eq!(cluster.count(&b), 10);
}

#[test]
fn an_actor_takes_deliveries_while_its_task_waits() {
    let (mut cluster, [a, b, _]) = stage(Stormy, 0);
    let round_trip = Call(b, vec![Call(a.clone(), vec![Add(10)])]);
    assert_eq!(cluster.tell(&a, &[Add(1), Count, round_trip, Count]), ["1", "11"]);
}

#[test]
fn replies_to_a_join_find_their_own_calls() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let calls = (0..40).map(|number| {
        let id = [&a, &b, &c][number as usize % 3].clone();
        (id, vec![put(number), Sleep(400 - 10 * number), Get(number)])
    });
    let expected: Vec<_> = (0..40).map(|number| format!("v{number}")).collect();
    assert_eq!(cluster.tell(&a, &[Join(calls.collect())]), expected);
}

#[test]
fn the_kernel_stamps_the_caller() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let told = cluster.tell(&a, &[Caller, Call(b, vec![Caller]), Caller]);
    assert_eq!(told, ["client exchange", &format!("puppet/{a}"), "client exchange"]);
}

#[test]
fn a_forwarded_chain_answers_its_first_caller_directly() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let chain = Forward(b.clone(), vec![Forward(c, vec![Caller])]);
    assert_eq!(cluster.tell(&a, std::slice::from_ref(&chain)), [format!("puppet/{b}")]);
    assert_eq!(cluster.deliveries(), 4, "three handlers, and the answer reaching the first kernel");

    assert_eq!(cluster.tell(&b, &[Call(a, vec![chain]), Count]), [&format!("puppet/{b}"), "0"]);
}

#[test]
fn timers_fire_once_in_order_and_never_early() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let timer = |ms, topic: &str| After(ms, vec![Emit(topic.into())]);
    let script = [Now, timer(9000, "third"), timer(5000, "first"), timer(5000, "second")];
    let set_at: u64 = cluster.tell(&a, &script)[0].parse().unwrap();
    assert_eq!(cluster.members[0].kernel.pressure().next_due.unwrap().0, set_at + 5000);

    cluster.run_until(|cluster| cluster.time.0 >= set_at + 5003);
    assert_eq!(cluster.topics(), ["first", "second"]);
    assert!(cluster.events().all(|event| decode::<u64>(&event.data) >= set_at + 5000));
    cluster.pass_time(60_000);
    assert_eq!(cluster.topics(), ["first", "second", "third"]);
    assert!(cluster.events().all(|event| event.actor == actor(&format!("puppet/{a}"))));
}

#[test]
fn cancelling_says_truly_whether_the_timer_will_not_run() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    assert_eq!(cluster.tell(&a, &[After(1000, vec![Add(1)]), Cancel, Cancel]), ["true", "false"]);
    cluster.tell(&a, &[After(1000, vec![Add(1)])]);
    assert_eq!(cluster.tell(&a, &[Cancel]), ["true"]);
    cluster.pass_time(2000);
    assert_eq!(cluster.count(&a), 0);

    // The race: the timer is due and perhaps queued as the cancel runs.
    let mut outcomes = BTreeSet::new();
    let (mut cluster, [a, ..]) = stage(Stormy, 0);
    for ms in 0..60 {
        let before = cluster.count(&a);
        let cancelled =
            cluster.tell(&a, &[After(ms % 6 * 4, vec![Add(1)]), Sleep(10), Cancel]) == ["true"];
        cluster.pass_time(100);
        assert_eq!(cluster.count(&a) - before, i64::from(!cancelled));
        outcomes.insert(cancelled);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_call_times_out_once_and_its_late_reply_is_not_taken_for_another() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let told = cluster.tell(
        &a,
        &[
            Within(100, b.clone(), vec![Sleep(300), Add(1), Caller]),
            Within(5000, b.clone(), vec![Sleep(600), Count]),
        ],
    );
    assert!(told[0].starts_with("Timeout") && told[1] == "1", "{told:?}");
    let deliveries = cluster.deliveries();
    cluster.pass_time(10_000);
    assert_eq!(cluster.deliveries(), deliveries, "a timeout that was beaten does not fire");
}

#[test]
fn time_never_goes_back() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let before: u64 = cluster.tell(&a, &[Now])[0].parse().unwrap();
    assert_eq!(before, cluster.time.0);
    cluster.time.0 -= 60_000;
    assert_eq!(cluster.tell(&a, &[Now]), [before.to_string()]);
}

#[test]
fn random_numbers_differ_by_draw_crank_kernel_and_seed() {
    let mut drawn = Vec::new();
    for seed in 0..2 {
        let (mut cluster, ids) = stage(Calm, seed);
        let calls = ids.iter().chain(&ids).map(|id| (id.clone(), vec![Random, Random]));
        let told = cluster.tell(&ids[0], &[Join(calls.collect())]).join(" ");
        drawn.extend(told.split(' ').map(|number| number.parse::<u64>().unwrap()));
    }
    assert_eq!(BTreeSet::from_iter(drawn).len(), 24);
}

#[test]
fn destroying_removes_state_maps_and_timers_and_frees_the_name() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let neighbour = cluster.id_on(0, "puppet", &a);
    for id in [&a, &neighbour] {
        cluster.tell(id, &[Add(1), put(1), After(1000, vec![Add(10)])]);
    }
    assert_eq!(cluster.tell(&a, &[put(2), Destroy, Count, Scan(0, 9)]), ["0", ""]);
    cluster.tell(&a, &[put(3)]);
    cluster.pass_time(2000);
    assert_eq!(cluster.peek(&a, &[Count, Scan(0, 9)]), ["0", "3"]);
    assert_eq!(cluster.peek(&neighbour, &[Count, Scan(0, 9)]), ["11", "1"]);
}

#[test]
fn a_task_that_has_grown_its_memory_resumes() {
    let (mut cluster, [a, b, _]) = stage(Stormy, 0);
    let script = [Hoard(600_000), Call(b, vec![Add(1), Count]), Hoard(100_000), Sleep(5), Count];
    assert_eq!(cluster.tell(&a, &script), ["1", "0"]);
}

#[test]
fn a_batch_stops_at_its_budget_and_the_next_goes_on() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let tickets: Vec<_> = (0..5).map(|_| cluster.begin(&a, &[Add(1), Count])).collect();
    for (fuel, count) in [(0, 0), (1, 1), (1, 2), (100_000_000, 5)] {
        cluster.fuel = Some(fuel);
        (0..3).for_each(|_| cluster.step());
        assert_eq!(
            (cluster.count(&a), cluster.members[0].kernel.pressure().runnable),
            (count, count < 5)
        );
    }
    let told = tickets.iter().flat_map(|&ticket| cluster.fate(ticket).result::<Vec<String>>());
    assert!(told.eq(["1", "2", "3", "4", "5"]), "one client's requests keep their order");
}

#[test]
fn assigning_a_new_map_fails_since_it_would_clear_no_rows() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Put(1, "old".into())]);
    let fate = cluster.perform(&a, &[ReplaceRows, Get(1)]);
    assert!(fate.failure().message.contains("remove its rows"));
}
