//! The amounts and holds of a destroyed actor never reach its successor, whichever kernel loses batches. Each test runs in both languages.

use crank_kernel::{Command, KernelId};

use crate::cluster::Cluster;
use crate::lost_books::assert_free;
use crate::shops::{SHOP, order, run, seats, shops};

pub fn replace_the_shop(cluster: &mut Cluster) {
    cluster.call(SHOP, "close", &()).bytes();
    cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
}

#[test]
fn a_successor_is_not_given_back_what_its_predecessor_spent_in_lost_batches() {
    for is_paused in [false, true] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            let survives = cluster.batch(away);
            cluster.call(&till, "change", &order("seats", -20, 0)).bytes();
            run(&mut cluster, "merge");
            replace_the_shop(&mut cluster);
            cluster.drain();
            is_paused.then(|| cluster.pull(SHOP, Command::Pause));
            cluster.lose(away, survives);
            cluster.drain();
            assert_eq!(seats(&cluster), 10);
            is_paused.then(|| cluster.pull(SHOP, Command::Resume));
            cluster.drain();
            assert_free(&mut cluster, 10);
        }
    }
}

#[test]
fn news_of_a_destroy_that_reaches_a_branch_which_has_lost_its_merge_makes_no_money() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        cluster.call(&till, "change", &order("seats", -20, 0)).bytes();
        cluster.drain();
        let survives = cluster.batch(away);
        run(&mut cluster, "merge");
        cluster.network.cut_off = Some(KernelId(away as u32));
        replace_the_shop(&mut cluster);
        cluster.lose(away, survives);
        cluster.network.cut_off = None;
        cluster.drain();
        assert_free(&mut cluster, 10);
    }
}

#[test]
fn a_hold_whose_end_was_lost_takes_nothing_from_a_successor() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        let hold = cluster.start(&till, "reserve", &order("seats", -20, 1_000));
        cluster.drain();
        let survives = cluster.batch(away);
        cluster.pass_time(1_000);
        cluster.wait(hold).bytes();
        run(&mut cluster, "merge");
        replace_the_shop(&mut cluster);
        cluster.drain();
        cluster.lose(away, survives);
        cluster.drain();
        assert_free(&mut cluster, 10);
    }
}

#[test]
fn an_actor_whose_destroy_was_lost_has_its_own_changes_and_not_its_successors() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        cluster.call(&till, "change", &order("seats", -20, 0)).bytes();
        cluster.drain();
        let survives = cluster.batch(1 - away);
        run(&mut cluster, "merge");
        replace_the_shop(&mut cluster);
        run(&mut cluster, "split");
        cluster.call(&till, "change", &order("seats", 7, 0)).bytes();
        cluster.drain();
        cluster.lose(1 - away, survives);
        cluster.drain();
        assert_free(&mut cluster, 80);
    }
}
