//! A handler fails in a crank that it would not have if its actor were whole. Each test runs in both languages.

use serde_json::Value;

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::shops::{SHOP, order, run, shops};

/// Has a shop with 100 in stock split, and take these steps with so much. Says how that ended, and what is left.
fn regret(is_at_home: bool, taken: i64, steps: &str) -> [(Fate, i64, Cluster); 2] {
    println!("{steps}");
    shops(&[("stock".into(), 100)]).map(|(mut cluster, _, till)| {
        run(&mut cluster, "split");
        let plan = (order("stock", -taken, 0), steps.split(' ').collect::<Vec<_>>());
        let fate = cluster.call(if is_at_home { SHOP } else { &till }, "regret", &plan);
        cluster.drain();
        let left = cluster.combined::<Value>(SHOP, "stock")["amounts"]["stock"].as_i64();
        (fate, left.unwrap(), cluster)
    })
}

#[test]
fn a_write_to_a_field_does_not_get_the_undo_of_a_refused_change_sent() {
    for (steps, expected) in [
        ("undo visit apply", 100),
        ("visit undo_visit undo apply", 100),
        ("undo visit undo_visit apply", 100),
        ("visit one undo_one undo apply", 99),
    ] {
        for (fate, left, _) in regret(true, 500, steps) {
            assert_eq!(left, expected);
            fate.stall();
        }
    }
}

#[test]
fn a_field_whose_undo_follows_its_change_is_put_back_after_a_refusal() {
    for steps in ["visit undo_visit apply", "visit undo_visit one undo_one visit undo_visit apply"]
    {
        for (fate, left, mut cluster) in regret(true, 500, steps) {
            fate.failure();
            assert_eq!(left, 100);
            // There is no visit to take away.
            cluster.call(SHOP, "leave", &()).failure();
        }
    }
}

#[test]
fn a_change_after_the_last_undo_is_not_left_behind_a_failed() {
    for is_at_home in [false, true] {
        for (fate, ..) in regret(is_at_home, 500, "one undo_one one apply") {
            fate.stall();
        }
    }
}

#[test]
fn a_branch_takes_back_a_second_change_if_the_first_has_its_own_undo() {
    for steps in ["one undo_one apply", "one undo_one wait apply", "undo_one one wait apply"] {
        for (fate, left, _) in regret(false, 40, steps) {
            fate.failure();
            assert_eq!(left, 100);
        }
    }
}

#[test]
fn a_branch_does_not_take_back_a_change_that_an_earlier_undo_may_be_for() {
    for (fate, left, _) in regret(false, 40, "undo wait apply") {
        fate.stall();
        assert_eq!(left, 100);
    }
}

/// Each of these leaves 100 if the shop is whole.
fn assert_right_or_stalled(taken: i64, steps: &str) {
    for is_at_home in [false, true] {
        for (fate, left, _) in regret(is_at_home, taken, steps) {
            assert!(left <= 100, "there are {left}");
            (left < 100).then(|| fate.stall());
        }
    }
}

#[test]
fn a_message_with_its_own_undo_is_not_the_change_that_a_later_undo_is_for() {
    assert_right_or_stalled(500, "one undo_one send undo_send undo apply");
    assert_right_or_stalled(500, "one undo_one undo_send send undo apply");
}

#[test]
fn nor_is_a_hold_that_was_released() {
    assert_right_or_stalled(500, "release undo apply");
}

#[test]
fn nor_is_the_release_of_an_earlier_cranks_hold() {
    assert_right_or_stalled(500, "release_later undo apply");
}

fn assert_refused_cleanly(steps: &str) {
    for is_at_home in [false, true] {
        for (fate, left, _) in regret(is_at_home, 500, steps) {
            assert_eq!(left, 100, "an amount stays taken");
            fate.failure();
        }
    }
}

#[test]
fn a_hold_of_an_earlier_crank_does_not_stall_a_refusal() {
    assert_refused_cleanly("commit undo_one wait one undo_one apply");
}

/// This is the known issue `hold-stalls-later-refusal`, so the test is expected to fail.
#[test]
#[should_panic(expected = "an amount stays taken")]
fn nor_does_a_hold_that_was_just_committed() {
    assert_refused_cleanly("commit undo_one apply");
}

#[test]
fn an_undo_that_was_in_doubt_is_not_taken_for_a_later_call() {
    assert_right_or_stalled(500, "undo_one one try read");
}

#[test]
fn an_undo_waits_for_its_change_though_another_part_of_a_join_ends_first() {
    [40, 90, 500].into_iter().for_each(|taken| assert_right_or_stalled(taken, "undo join"));
}
