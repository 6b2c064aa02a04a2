//! Work from before the switch to rules 3 names no life, and must still tell its actor from a successor.

use bank_actors::Op;
use crank_kernel::{Command, Remedy, Settings};
use probe_actors::Step::{self, *};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;

fn old_cluster(app: &str) -> Cluster {
    Cluster::under_rules(2, &Settings::new(2), &[app], Calm, 0)
}

fn switch(cluster: &mut Cluster) {
    cluster.drain();
    cluster.command(&Command::AdoptRules { rules: 3 }).unwrap();
}

fn retry(cluster: &mut Cluster) {
    cluster.resolve(&cluster.all_incidents()[0], Remedy::Retry);
    cluster.drain();
}

/// A request has `b`, which counts 7, run some scripts before `meanwhile` and some after it, and then fails.
fn fail_around(
    [before, after]: [&[&[Step]]; 2],
    meanwhile: impl FnOnce(&mut Cluster),
) -> (Fate, i64) {
    let mut cluster = old_cluster("probe");
    cluster.tell("b", &[Add(7)]);
    let calls = |all: &[&[Step]]| all.iter().map(|it| Call("b".into(), it.to_vec())).collect();
    let script = [calls(before), vec![Sleep(5000)], calls(after), vec![Refuse]].concat();
    let request = cluster.begin("a", &script);
    cluster.drain();
    meanwhile(&mut cluster);
    cluster.pass_time(5000);
    let fate = cluster.wait(request);
    cluster.assert_replays(1);
    (fate, cluster.count("b"))
}

#[test]
fn an_old_undo_reaches_an_actor_whose_destroy_has_been_undone() {
    let (fate, count) = fail_around([&[&[Book(1)]], &[&[Retire]]], switch);
    assert_eq!(count, 7, "{fate:?}");
    fate.failure();
}

#[test]
fn an_old_destroy_is_undone_once_its_successor_has_been() {
    let open: &[_] = &[Undoable(500, vec![Destroy])];
    let stories: [[&[&[_]]; 2]; 2] = [[&[&[Retire], open], &[]], [&[&[Retire]], &[open]]];
    for story in stories {
        let (fate, count) = fail_around(story, switch);
        assert_eq!(count, 7, "{fate:?}");
        fate.failure();
    }
}

#[test]
fn an_old_undo_does_not_reach_an_actor_that_was_made_after_the_switch() {
    for (opening, is_revived) in
        [(Add(500), false), (Add(500), true), (Put(1, "new".into()), false)]
    {
        let (fate, count) = fail_around([&[&[Book(1)]], &[]], |cluster| {
            cluster.tell("b", &[Destroy]);
            switch(cluster);
            cluster.tell("b", std::slice::from_ref(&opening));
            is_revived.then(|| cluster.perform("b", &[Retire, Sleep(1), Refuse]));
        });
        assert_eq!(count, if let Add(count) = opening { count } else { 0 });
        fate.stall();
    }
}

#[test]
fn nor_does_an_old_handler_of_an_escrow_that_needs_a_constructor() {
    let mut cluster = old_cluster("bank");
    cluster.call("vault/v", "open", &()).bytes();
    let request = cluster.start("vault/v", "receive", &"later");
    cluster.drain();
    cluster.call("vault/v", "close", &()).bytes();
    switch(&mut cluster);
    cluster.call("vault/v", "open", &()).bytes();
    cluster.pass_time(5000);
    cluster.wait(request).failure();
}

#[test]
fn an_old_handler_may_still_wait_for_the_first_actor_of_its_name() {
    let mut cluster = old_cluster("probe");
    let request = cluster.begin("a", &[Sleep(5000), Add(1)]);
    switch(&mut cluster);
    cluster.tell("a", &[Add(500)]);
    cluster.pass_time(5000);
    cluster.wait(request).bytes();
}

/// Rules 2 leave the same state as in the test above.
#[test]
#[should_panic(expected = "the successor was changed")]
fn but_not_for_a_second() {
    let mut cluster = old_cluster("probe");
    cluster.tell("a", &[Add(7)]);
    let request = cluster.begin("a", &[Sleep(5000), Add(1)]);
    cluster.drain();
    cluster.tell("a", &[Destroy]);
    switch(&mut cluster);
    cluster.tell("a", &[Add(500)]);
    cluster.pass_time(5000);
    cluster.wait(request);
    assert_eq!(cluster.count("a"), 500, "the successor was changed");
}

#[test]
fn the_retry_of_an_old_incidents_undo_does_not_reach_a_successor() {
    let mut cluster = old_cluster("bank");
    cluster.call("debtor/d", "borrow_in_vain", &()).stall();
    switch(&mut cluster);
    for method in ["close", "fund"] {
        cluster.call("debtor/d", method, &()).bytes();
    }
    retry(&mut cluster);
    assert_eq!(cluster.combined::<u64>("debtor/d", "cash"), 100);
}

#[test]
fn nor_does_that_of_an_old_timer() {
    for (is_replaced, left) in [(false, 400), (true, 500)] {
        let mut cluster = old_cluster("bank");
        let ops = [Op::Field(1, false), Op::Later(1, vec![Op::Apply(-100, false)])];
        cluster.call("ledger/a", "run", &ops).bytes();
        cluster.pass_time(10);
        switch(&mut cluster);
        is_replaced.then(|| cluster.call("ledger/a", "run", &[Op::Destroy]));
        cluster.call("ledger/a", "fund", &500).bytes();
        retry(&mut cluster);
        assert_eq!(cluster.combined::<([i64; 3], u64)>("ledger/a", "books").0[2], left);
    }
}
