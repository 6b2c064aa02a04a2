//! A timer at a branch goes with its actor and with no other, whichever kernel loses batches. Each test runs in both languages.

use crank_kernel::{Command, KernelId};

use crate::cluster::Cluster;
use crate::shops::{SHOP, order, run, seats, shops};

fn replace_the_shop(cluster: &mut Cluster) {
    cluster.call(SHOP, "close", &()).bytes();
    cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
}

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
