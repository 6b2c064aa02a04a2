//! A place in a line for funds lasts only as long as its wait.

use crank_kernel::Command;
use deals_actors::Op::{self, *};

use crate::cluster::Cluster;
use crate::deals::{call, firms, transfer};

/// Has a firm pay at once, behind all places in its line.
#[track_caller]
fn assert_pays(cluster: &mut Cluster, id: &str, cash: i64) {
    cluster.drain();
    let now = cluster.time.0;
    assert_eq!(cluster.deal(id, &[ApplyUntil(-cash, now + 20)]).lines, ["made"]);
}

#[test]
fn it_ends_at_its_deadline_though_the_transaction_waits_for_another_payer() {
    for is_first_funded in [false, true] {
        let (mut cluster, [deal, ada, bob]) = firms(2, [0, 1, 1]);
        let pay = |from, ms| transfer(from, &deal, 500, Some(cluster.time.0 + ms));
        let script = [pay(&ada, 100), pay(&bob, 60_000)];
        cluster.begin_deal(&deal, &script);
        cluster.drain();
        if is_first_funded {
            cluster.deal(&ada, &[Apply(400)]);
            cluster.drain();
        }
        cluster.pass_time(200);
        assert_pays(&mut cluster, &ada, 10);
    }
}

#[test]
fn it_ends_at_its_deadline_though_the_asker_is_paused() {
    let (mut cluster, [deal, ada]) = firms(2, [0, 1]);
    cluster.begin_deal(&deal, &[transfer(&ada, &deal, 500, Some(cluster.time.0 + 100))]);
    cluster.drain();
    cluster.order_for_firm(&deal, Command::Pause);
    cluster.pass_time(200);
    assert_pays(&mut cluster, &ada, 10);
}

#[test]
fn it_ends_when_its_timer_is_cancelled_or_its_actor_destroyed() {
    for (destroys, kernel) in [(false, 0), (true, 0), (false, 1)] {
        let (mut cluster, [deal, ada, clerk]) = firms(2, [0, 1, kernel]);
        let pay = transfer(&ada, &deal, 500, Some(cluster.time.0 + 60_000));
        let timer = cluster.deal(&deal, &[At(0, vec![pay])]).timers[0];
        cluster.drain();
        cluster.deal(&clerk, &[call(&deal, &[if destroys { Destroy } else { Cancel(timer) }])]);
        assert_pays(&mut cluster, &ada, 10);
    }
}

#[test]
fn it_leaves_no_claim_after_two_waits_for_different_amounts() {
    let (mut cluster, [deal, ada, bob]) = firms(1, [0, 0, 0]);
    let later = Some(cluster.time.0 + 60_000);
    let script = [transfer(&ada, &deal, 101, later), transfer(&ada, &deal, 1000, later)];
    let request = cluster.begin_deal(&deal, &script);
    for cash in [1, 1000] {
        cluster.drain();
        cluster.deal(&ada, &[Apply(cash)]);
    }
    cluster.wait(request).bytes();
    // This one keeps a small place that is due.
    cluster
        .begin_deal(&deal, &[transfer(&ada, &deal, 10, later), transfer(&bob, &deal, 500, later)]);
    cluster.drain();
    cluster.deal(&ada, &[Apply(500)]);
    assert_pays(&mut cluster, &ada, 10);
}

fn extend_a_deadline(script: &[Op]) {
    let (mut cluster, [ada]) = firms(1, [0]);
    let due = |cluster: &Cluster, ms: u64| Note((cluster.time.0 + ms).to_string());
    cluster.deal(&ada, &[due(&cluster, 100)]);
    let request = cluster.begin_deal(&ada, script);
    cluster.deal(&ada, &[due(&cluster, 60_000)]);
    cluster.pass_time(200);
    cluster.deal(&ada, &[Apply(400)]);
    cluster.wait(request).bytes();
}

#[test]
fn it_lasts_until_a_deadline_that_has_been_extended() {
    extend_a_deadline(&[PayWhenDue(500)]);
}

#[test]
fn so_it_does_in_a_transaction_that_has_read_the_time() {
    extend_a_deadline(&[BookTime, PayWhenDue(500)]);
}
