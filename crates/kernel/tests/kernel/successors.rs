//! An actor that is destroyed leaves nothing that can act on the next one of its name.

use bank_actors::{Op, Target};
use crank_kernel::Remedy;
use probe_actors::Step::*;

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;

#[test]
fn an_undo_does_not_reach_a_successor_even_when_it_is_retried() {
    for undo in [Add(-1), Remove(1), Destroy] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let change = Call(b.clone(), vec![Undoable(1, vec![undo])]);
        let request = cluster.begin(&a, &[change, Sleep(5000), Refuse]);
        cluster.drain();
        cluster.tell(&b, &[Destroy]);
        cluster.tell(&b, &[Book(500), Put(1, "new".into())]);
        cluster.pass_time(5000);
        cluster.wait(request).stall();
        let [incident] = cluster.all_incidents().try_into().unwrap();
        assert_eq!(incident.failed_undos.len(), 1);
        cluster.resolve(&incident, Remedy::Retry);
        cluster.drain();
        assert_eq!(cluster.peek(&b, &[Count, Get(1)]), ["500", "new"]);
    }
}

#[test]
fn the_undo_of_a_destroy_brings_the_same_actor_back_unless_its_name_is_taken() {
    for is_taken in [false, true] {
        let (mut cluster, [a, ..]) = stage(Calm, 0);
        cluster.tell(&a, &[Add(7)]);
        let request = cluster.begin(&a, &[Book(1), Sleep(1), Retire, Sleep(5000), Refuse]);
        (0..2).for_each(|_| cluster.pass_time(10));
        is_taken.then(|| cluster.tell(&a, &[Add(500)]));
        cluster.pass_time(5000);
        let fate = cluster.wait(request);
        _ = if is_taken { fate.stall() } else { fate.failure() };
        assert_eq!(cluster.count(&a), if is_taken { 500 } else { 7 });
    }
}

#[test]
fn a_handler_that_waits_through_a_destroy_may_go_on_but_not_reach_the_successor() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let add = || vec![Add(1)];
    let own = [
        Add(1),
        Remove(1),
        Get(1),
        Destroy,
        After(1, add()),
        Send(a.clone(), add()),
        Emit("late".into()),
    ];
    for (step, succeeds) in own.map(|it| (it, false)).into_iter().chain([(Call(b, add()), true)]) {
        let request = cluster.begin(&a, &[Sleep(5000), Count, step]);
        cluster.drain();
        cluster.tell(&a, &[Destroy, Add(500), Put(1, "new".into())]);
        (0..2).for_each(|_| cluster.pass_time(5000));
        match cluster.wait(request) {
            fate if succeeds => assert_eq!(fate.result::<Vec<String>>(), ["0"]),
            fate => assert!(fate.failure().message.contains("was destroyed")),
        }
        assert_eq!(cluster.peek(&a, &[Count, Get(1)]), ["500", "new"]);
    }
}

#[test]
fn nor_does_an_isolated_handler_read_the_successor() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let [field, row] = [Count, Get(1)]
        .map(|it| cluster.start(&format!("puppet/{a}"), "solo", &[Count, Sleep(5000), it]));
    cluster.drain();
    cluster.tell(&a, &[Destroy, Add(500), Put(1, "new".into())]);
    assert_eq!(cluster.wait(field).result::<Vec<String>>(), ["0", "0"]);
    assert_eq!(cluster.wait(row).failure().kind, crank_abi::FailureKind::Conflict);
}

#[test]
fn a_wait_for_a_destroyed_actors_fields_fails_once_it_has_a_successor() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    let waiter = cluster.start("ledger/a", "run", &[Op::Until(1, 60_000)]);
    for op in [Op::Destroy, Op::Field(1, false)] {
        cluster.drain();
        cluster.call("ledger/a", "run", &[op]).bytes();
    }
    cluster.drain();
    assert!(cluster.fate(waiter).failure().message.contains("was destroyed"));
}

#[test]
fn a_request_stalls_if_the_escrow_that_it_changed_was_destroyed_which_is_then_not_listed() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    let payee = Target { id: "b".into(), is_nearest: false };
    let ops = [Op::Call(payee, 1000, vec![Op::Apply(100, true)]), Op::Sleep(5000), Op::Refuse];
    let request = cluster.start("ledger/a", "run", &ops);
    cluster.drain();
    let is_listed = |it: &Cluster| it.members[0].kernel.actor_ids().iter().any(|it| it.id == "b");
    assert!(is_listed(&cluster));
    cluster.call("ledger/b", "run", &[Op::Apply(-100, false), Op::Destroy]).bytes();
    assert!(!is_listed(&cluster));
    cluster.pass_time(5000);
    cluster.wait(request).stall();
}

#[test]
fn an_actor_whose_constructor_has_not_run_takes_no_amounts() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    for how in ["apply", "hold", "until", "deposit"] {
        let vault = &format!("vault/{how}");
        cluster.call(vault, "receive", &how).failure();
        cluster.call(vault, "open", &()).bytes();
        cluster.call(vault, "receive", &how).bytes();
        assert_eq!(cluster.combined::<u64>(vault, "cash"), 100);
    }
}

#[test]
fn nor_does_a_handler_reach_the_successor_of_the_actor_that_it_has_destroyed() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let request = cluster.begin(&a, &[Destroy, Sleep(5000), Add(-100)]);
    cluster.drain();
    cluster.tell(&a, &[Add(500)]);
    cluster.pass_time(5000);
    assert!(!cluster.fate(request).is_open());
    assert_eq!(cluster.count(&a), 500);
}

#[test]
fn a_destroy_that_is_undone_in_several_calls_leaves_the_actor_and_its_handlers_as_they_were() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let waiting = cluster.begin(&a, &[Add(7), Put(1, "kept".into()), Sleep(5000), Add(1)]);
    cluster.drain();
    cluster.perform(&a, &[Retire, Sleep(1), Refuse]).failure();
    cluster.pass_time(5000);
    cluster.wait(waiting).bytes();
    assert_eq!(cluster.peek(&a, &[Count, Get(1)]), ["8", "kept"]);
}

#[test]
fn the_retry_of_a_failed_timer_reaches_its_own_actor_but_no_successor() {
    for (is_replaced, left) in [(false, 400), (true, 500)] {
        let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
        let ops = [Op::Field(1, false), Op::Later(1, vec![Op::Apply(-100, false)])];
        cluster.call("ledger/a", "run", &ops).bytes();
        cluster.pass_time(10);
        is_replaced.then(|| cluster.call("ledger/a", "run", &[Op::Destroy]));
        cluster.call("ledger/a", "fund", &500).bytes();
        cluster.resolve(&cluster.all_incidents()[0], Remedy::Retry);
        cluster.drain();
        assert_eq!(cluster.combined::<([i64; 3], u64)>("ledger/a", "books").0[2], left);
    }
}
