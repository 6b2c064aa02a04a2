//! A timer at a branch goes with its actor and with no other, whichever kernel loses batches. Each test runs in both languages.

use crank_kernel::{Answer, Command, KernelId};

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::lost_destroys::replace_the_shop;
use crate::shops::{SHOP, order, run, seats, shops};

#[test]
fn a_timer_that_waits_at_the_home_when_a_recovery_begins_does_not_change_a_successor() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        cluster.call(&till, "later", &order("seats", 2, 30_000)).bytes();
        run(&mut cluster, "merge");
        cluster.network.cut_off = Some(KernelId(away as u32));
        replace_the_shop(&mut cluster);
        cluster.pull(SHOP, Command::Pause);
        cluster.time.0 += 60_000;
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        cluster.drain();
        cluster.lose_a_harmless_batch(away);
        cluster.pull(SHOP, Command::Resume);
        (0..2).for_each(|_| cluster.pass_time(1_000));
        assert_eq!(seats(&cluster), 10);
    }
}

#[test]
fn a_timer_does_not_change_a_successor_though_its_kernel_has_lost_the_news_of_the_destroy() {
    // The timer falls due as its kernel reopens, or long after the recovery.
    for (loses_the_merge, outage_ms) in [(false, 0), (false, 60_000), (true, 0), (true, 60_000)] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            cluster.call(&till, "later", &order("seats", 2, 30_000)).bytes();
            cluster.drain();
            let while_split = cluster.batch(away);
            run(&mut cluster, "merge");
            let survives = if loses_the_merge { while_split } else { cluster.batch(away) };
            replace_the_shop(&mut cluster);
            cluster.drain();
            cluster.time.0 += outage_ms;
            cluster.lose(away, survives);
            cluster.drain();
            run(&mut cluster, "split");
            cluster.pass_time(60_000);
            assert_eq!(seats(&cluster), 10, "{loses_the_merge} {outage_ms}");
        }
    }
}

#[test]
fn a_successors_timers_fire_through_a_recovery_and_through_another_split() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        ["split", "merge"].into_iter().for_each(|method| run(&mut cluster, method));
        replace_the_shop(&mut cluster);
        run(&mut cluster, "split");
        for pause_ms in [30_000, 90_000] {
            cluster.call(&till, "later", &order("seats", 2, pause_ms)).bytes();
        }
        cluster.lose_a_harmless_batch(away);
        cluster.pass_time(60_000);
        run(&mut cluster, "split");
        cluster.pass_time(60_000);
        assert_eq!(seats(&cluster), 14);
    }
}

/// Has the till's order wait at the branch, which sets its timer only after the merge.
fn set_a_timer_at_a_closed_branch(cluster: &mut Cluster, till: &str) {
    run(cluster, "split");
    let late = cluster.start(till, "much_later", &order("seats", 2, 30_000));
    cluster.drain();
    run(cluster, "merge");
    cluster.pass_time(30_000);
    cluster.wait(late).bytes();
}

#[test]
fn a_timer_that_was_set_at_a_closed_branch_goes_with_its_actor_and_with_no_other() {
    for (is_replaced, expected) in [(false, 102), (true, 10)] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            set_a_timer_at_a_closed_branch(&mut cluster, &till);
            cluster.drain();
            let survives = cluster.batch(away);
            is_replaced.then(|| replace_the_shop(&mut cluster));
            cluster.drain();
            cluster.lose(away, survives);
            cluster.drain();
            cluster.pass_time(60_000);
            assert_eq!(seats(&cluster), expected);
        }
    }
}

#[test]
fn a_timer_that_is_set_for_a_successor_fires_though_the_kernel_has_lost_the_merge() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        let survives = cluster.batch(away);
        run(&mut cluster, "merge");
        replace_the_shop(&mut cluster);
        // With so many assets it takes a while until the recovery closes the branch.
        for page in Vec::from_iter((0..8000).map(|item| (format!("item{item}"), 1))).chunks(400) {
            cluster.call(SHOP, "deposit", &page).bytes();
        }
        cluster.drain();
        cluster.lose(away, survives);
        while let Fate::Refused(_) = cluster.call(&till, "later", &order("seats", 2, 30_000)) {}
        cluster.drain();
        cluster.pass_time(60_000);
        let total = cluster.view_bytes(SHOP, "total", encode(&"seats"));
        assert_eq!(total, Answer::View(Ok(encode(&12))));
    }
}
