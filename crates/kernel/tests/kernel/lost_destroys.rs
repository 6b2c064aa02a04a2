//! The amounts and holds of a destroyed actor never reach its successor, whichever kernel loses batches. Each test runs in both languages.

use crank_abi::branch_id;
use crank_kernel::{Command, KernelId};

use crate::cluster::Cluster;
use crate::lost_books::{assert_free, booking};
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

#[test]
fn a_commit_that_is_repeated_after_a_loss_takes_nothing_from_a_successor() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        let hold = cluster.start(&till, "reserve", &booking(-4, 1_000));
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
fn a_change_that_is_taken_back_after_a_destroy_leaves_a_successor_alone() {
    for change in [-30, 1 << 60] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            // The branch asks the home and then closes. It hears the answer only after the `destroy`, and fails.
            cluster.network.cut_off = Some(KernelId(1 - away as u32));
            let regret = cluster.start(&till, "regret", &(order("seats", change, 0), ["apply"]));
            (0..30).for_each(|_| cluster.step());
            let merge = cluster.start(SHOP, "merge", &());
            (0..30).for_each(|_| cluster.step());
            cluster.network.cut_off = Some(KernelId(away as u32));
            cluster.wait(merge).bytes();
            assert_eq!(seats(&cluster), 100 + change);
            replace_the_shop(&mut cluster);
            cluster.network.cut_off = None;
            cluster.wait(regret).stall();
            cluster.drain();
            assert_free(&mut cluster, 10);
            let [incident] = cluster.all_incidents().try_into().unwrap();
            assert_eq!(incident.failed_undos.len(), 1);
        }
    }
}

/// Both kernels go back, each to after one of the steps, the second while the first one's recovery may be under way.
#[test]
fn two_losses_around_a_destroy_leave_one_actor_with_its_own_changes() {
    for (home_keeps, branch_keeps, pause) in
        [(1, 0, 0), (2, 5, 5), (3, 1, 11), (4, 0, 5), (3, 5, 0)]
    {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            let mut batches = Vec::new();
            for step in 0..6 {
                match step {
                    0 | 4 => run(&mut cluster, "split"),
                    1 => _ = cluster.call(&till, "change", &order("seats", -20, 0)).bytes(),
                    2 => run(&mut cluster, "merge"),
                    3 => replace_the_shop(&mut cluster),
                    _ => _ = cluster.call(&till, "change", &order("seats", 7, 0)).bytes(),
                }
                cluster.drain();
                batches.push([cluster.batch(0), cluster.batch(1)]);
            }
            let mut losses = [(away, branch_keeps), (1 - away, home_keeps)];
            losses.rotate_left(home_keeps % 2);
            for (kernel, keeps) in losses {
                cluster.lose(kernel, batches[keeps][kernel]);
                (0..pause).for_each(|_| cluster.step());
            }
            cluster.drain();
            let count = match (home_keeps, branch_keeps) {
                (..3, 0) => 100,
                (..3, _) => 80,
                (_, 5) => 17,
                _ => 10,
            };
            assert_free(&mut cluster, count);
        }
    }
}

#[test]
fn a_handler_that_sleeps_at_a_branch_through_a_destroy_leaves_nothing_to_a_successor() {
    // A recovery gives the branch a number that is later than the `destroy`.
    for (step, recovers, words) in [
        ("exists", false, "there is no such shop"),
        ("apply", false, "the actor was destroyed"),
        ("hold", false, "the actor was destroyed"),
        ("apply", true, "the actor was destroyed"),
    ] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            let plan = (order("seats", 30, 60_000), ["pause", step, "end"]);
            let refund = cluster.start(&till, "regret", &plan);
            cluster.drain();
            ["merge", "close"].into_iter().for_each(|method| run(&mut cluster, method));
            recovers.then(|| cluster.lose_a_harmless_batch(1 - away));
            cluster.drain();
            cluster.pass_time(60_000);
            assert_eq!(cluster.wait(refund).failure().message, words);
            cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
            assert_free(&mut cluster, 10);
        }
    }
}

#[test]
fn nor_does_its_change_or_its_timer_reach_a_successor_that_is_open_already() {
    for (mut cluster, _, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        let order = order("seats", 30, 60_000);
        let refund = cluster.start(&till, "regret", &(&order, ["pause", "apply", "end"]));
        cluster.start(&till, "much_later", &order);
        cluster.drain();
        run(&mut cluster, "merge");
        replace_the_shop(&mut cluster);
        cluster.drain();
        (0..2).for_each(|_| cluster.pass_time(60_000));
        assert_eq!(seats(&cluster), 10);
        cluster.wait(refund).failure();
    }
}

#[test]
fn a_change_that_has_waited_long_at_the_home_is_not_asked_of_a_successor() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        // The home recalls the rights of its own kernel's branch.
        let branch = format!("shop/{}", branch_id("a", 1 - away as u32));
        cluster.pull(&branch, Command::Pause);
        let sale = cluster.start(&till, "change", &order("seats", -90, 0));
        (0..30).for_each(|_| cluster.step());
        cluster.pass_time(10_000);
        cluster.pull(&branch, Command::Resume);
        cluster.start(SHOP, "merge", &());
        (0..40).for_each(|_| cluster.step());
        assert_eq!(
            seats(&cluster),
            10,
            "it is woken as the rights come, and so before any destroy"
        );
        cluster.call(SHOP, "close", &()).bytes();
        cluster.call(SHOP, "open", &[("seats", 1000)]).bytes();
        cluster.call(SHOP, "split", &()).bytes();
        cluster.pass_time(1_000);
        cluster.wait(sale).bytes();
        assert_eq!(seats(&cluster), 1000);
    }
}
