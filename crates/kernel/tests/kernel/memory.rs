//! When batches say that memory is running out, growth is refused and other work goes on.

use bank_actors::{Op, Target};
use crank_kernel::{Answer, Code, Command, Memory, Query, Storer};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, encode};
use crate::network::Weather::Calm;
use crate::puppets::stage;

fn row(key: u64) -> Step {
    Put(key, "x".repeat(300))
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, id: &str, script: &[Step], words: &str) {
    let fate = cluster.perform(id, script);
    assert_eq!(fate.refusal().code, Code::Overloaded);
    assert!(fate.refusal().detail.contains(words), "{fate:?}");
}

#[test]
fn while_memory_is_short_only_requests_that_grow_are_refused() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), row(1)]);
    cluster.memory = Memory::Short;
    assert_refused(&mut cluster, &c, &[Add(1)], "short of memory");
    for growth in [row(2), Put(1, "x".repeat(400)), After(1, vec![]), Sleep(1), Get(1)] {
        assert_refused(&mut cluster, &a, &[Add(1), growth], "short of memory");
    }
    assert_eq!(cluster.count(&a), 1);

    cluster.tell(&a, &[Add(1 << 40), Remove(1), row(2)]);
    // What was admitted has the room between short and full.
    cluster.tell(&a, &[Call(b, vec![row(1)]), row(3)]);
    cluster.memory = Memory::Enough;
    cluster.tell(&c, &[Add(1)]);
    cluster.assert_no_incidents();
}

#[test]
fn while_memory_is_full_only_requests_that_free_some_are_taken() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), row(1)]);
    cluster.memory = Memory::Full;
    for script in [vec![Add(1)], vec![row(2)], vec![Remove(1), Refuse]] {
        assert_refused(&mut cluster, &a, &script, "out of memory");
    }
    cluster.tell(&a, &[Remove(1)]);
    cluster.tell(&a, &[Destroy]);
}

#[test]
fn while_memory_is_full_tasks_and_undos_go_on_and_a_timer_that_grows_waits() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&c, &[Add(1), After(1000, vec![row(1)])]);
    let goes_on = cluster.begin(&a, &[Sleep(1000), row(1)]);
    let undone = vec![Undoable(1, vec![Add(-1), row(7)])];
    let calls_on =
        cluster.begin(&a, &[Call(b.clone(), undone), Sleep(1000), Call(b.clone(), vec![row(1)])]);
    cluster.drain();
    cluster.memory = Memory::Full;
    cluster.pass_time(1000);
    cluster.wait(goes_on).bytes();
    let failure = format!("{:?}", cluster.wait(calls_on));
    assert!(failure.contains("Compensated") && failure.contains("out of memory"), "{failure}");
    assert_eq!(cluster.peek(&b, &[Count, Scan(0, 9)]), ["0", "7"]);
    assert_eq!(cluster.peek(&c, &[Get(1)]), ["none"]);

    cluster.memory = Memory::Enough;
    cluster.pass_time(1000);
    assert_ne!(cluster.peek(&c, &[Get(1)]), ["none"]);
    cluster.assert_no_incidents();
}

#[test]
fn while_memory_is_full_no_task_or_undo_goes_on_growing() {
    let import = |wait: Step, bytes| {
        Vec::from_iter((0..40).flat_map(|key| [wait.clone(), Fill(key, key + 1, bytes)]))
    };
    let call = || Call("other".into(), vec![]);
    let scripts = [
        (import(Sleep(1), 100_000), 0, true),
        (import(Sleep(1), 100), 16, true),
        (import(call(), 100_000), 0, false),
        (import(call(), 100), 16, false),
        (vec![Undoable(1, import(Sleep(1), 100)), Sleep(1), Refuse], 16, true),
    ];
    for (script, rows_max, waits) in scripts {
        let (mut cluster, [a, ..]) = stage(Calm, 0);
        [&a, "other"].into_iter().for_each(|id| _ = cluster.tell(id, &[Add(1)]));
        let ticket = cluster.begin(&a, &[vec![Sleep(1000)], script].concat());
        cluster.drain();
        cluster.memory = Memory::Full;
        (0..50).for_each(|_| cluster.pass_time(1000));
        let rows = |cluster: &Cluster| {
            (0..40).filter(|key| cluster.peek(&a, &[Get(*key)]) != ["none"]).count()
        };
        assert!(rows(&cluster) <= rows_max, "{} rows", rows(&cluster));
        assert_eq!(cluster.fate(ticket).is_open(), waits);
        cluster.memory = Memory::Enough;
        (0..50).for_each(|_| cluster.pass_time(1000));
        assert_eq!(rows(&cluster) == 40, waits);
    }
}

fn footprints(cluster: &Cluster) -> Vec<(Storer, u64)> {
    let Answer::Stored(stored) = cluster.query(0, &Query::Stored) else { unreachable!() };
    stored
}

fn tell_as_another(cluster: &mut Cluster, id: &str, script: &[Step]) {
    let request = cluster.request(&format!("puppet/{id}"), "perform", encode(&script));
    cluster.send(request.with_principal("another")).bytes();
}

#[test]
fn a_principal_that_is_restrained_stores_no_more_by_any_way_and_others_do() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&a, &[Fill(0, 100, 1000)]);
    let import = cluster.begin(&a, &[Sleep(1000), Fill(100, 200, 1000)]);
    cluster.drain();
    let [(storer, 100_000..110_000)] = footprints(&cluster)[..] else { panic!("miscounted") };
    cluster.command(&Command::Restrain(vec![storer])).unwrap();
    let by_another = [Call, Send, Forward].map(|way| way(b.clone(), vec![row(1)]));
    for growth in [row(200), Fill(200, 300, 1000), After(1, vec![])].into_iter().chain(by_another) {
        assert_refused(&mut cluster, &a, &[growth], "stored too much");
    }
    cluster.tell(&a, &[Add(1), Remove(0)]);
    tell_as_another(&mut cluster, &a, &[row(200), Call(b, vec![row(1)])]);
    cluster.pass_time(2000);
    assert!(cluster.fate(import).is_open());

    cluster.pass_time(15_000);
    cluster.wait(import).bytes();
    cluster.assert_replays(5);
}

#[test]
fn what_is_removed_comes_off_a_footprint_whoever_removes_it() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Fill(0, 50, 100_000), Remove(0)]);
    cluster.tell(&a, &[Remove(1)]);
    assert_eq!(footprints(&cluster)[0].1 / 100_000, 48);
    tell_as_another(&mut cluster, &a, &[Destroy]);
    assert_eq!(footprints(&cluster), []);
}

#[test]
fn the_waiting_transfers_of_one_request_count_against_its_room() {
    // With so many kernels a request has the least room on each.
    let mut cluster = Cluster::new(16, &["bank"], Calm, 0);
    let [payer, payee] = ["payer", "payee"].map(|stem| cluster.id_on(0, "ledger", stem));
    let transfer = |_| vec![Op::Transfer(payer.clone(), payee.clone(), 1, Some(u32::MAX.into()))];
    let issuer = |number: usize| {
        let id = cluster.id_on(0, "ledger", &format!("issuer{number}-"));
        Op::Send(Target { id, is_nearest: false }, vec![Op::Join((0..100).map(transfer).collect())])
    };
    let ops = Vec::from_iter((0..120).map(issuer));
    cluster.call("ledger/all", "run", &ops).bytes();
    cluster.drain();
    let letters = cluster.all_incidents();
    assert!(!letters.is_empty());
    assert!(
        letters.iter().all(|it| it.failure.message.contains("one request may have at most")),
        "{:?}",
        letters[0].failure
    );
}
