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

/// At the home and at a branch, with a last change that a branch has the right to, must ask for, or is refused.
fn assert_fails_cleanly(steps: &str) {
    for (is_at_home, taken) in [(true, 90), (true, 500), (false, 5), (false, 40), (false, 500)] {
        for (fate, left, _) in regret(is_at_home, taken, steps) {
            assert_eq!(left, 100, "{taken}");
            fate.failure();
        }
    }
}

#[test]
fn a_write_to_a_field_does_not_get_the_undo_of_a_refused_change_sent() {
    for (steps, expected) in
        [("visit apply_undoable", 100), ("visit one_undoable apply_undoable", 99)]
    {
        for (fate, left, _) in regret(true, 500, steps) {
            assert_eq!(left, expected);
            fate.stall();
        }
    }
}

#[test]
fn a_field_that_has_an_undo_is_put_back_after_a_refusal() {
    for steps in
        ["visit_undoable apply_undoable", "visit_undoable one_undoable visit_undoable apply"]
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
fn a_change_without_an_undo_is_not_left_behind_a_failed() {
    for (is_at_home, steps) in [
        (false, "one_undoable one apply"),
        (true, "one_undoable one apply"),
        (false, "commit one_undoable apply"),
        (true, "one visit_undoable apply"),
        (true, "visit_undoable one apply"),
    ] {
        for (fate, left, _) in regret(is_at_home, 500, steps) {
            fate.stall();
            // No undo is sent, so each step that took one has left its mark.
            assert_eq!(left, if steps.contains("one_undoable") { 98 } else { 99 }, "{steps}");
        }
    }
}

#[test]
fn a_branch_takes_back_a_second_change_if_the_first_has_its_own_undo() {
    assert_fails_cleanly("one_undoable apply");
    assert_fails_cleanly("one_undoable wait apply");
}

#[test]
fn a_message_that_may_stay_has_no_part_in_a_later_undo() {
    assert_fails_cleanly("one_undoable send_kept apply_undoable");
}

#[test]
fn a_hold_that_was_released_needs_no_undo() {
    assert_fails_cleanly("release apply_undoable");
    assert_fails_cleanly("release_later wait apply_undoable");
}

#[test]
fn a_hold_that_was_committed_with_an_undo_does_not_stall_a_later_refusal() {
    assert_fails_cleanly("commit_undoable apply");
    assert_fails_cleanly("commit_undoable wait one_undoable apply");
}

#[test]
fn a_change_is_undone_though_another_part_of_a_join_ends_first() {
    assert_fails_cleanly("join");
    assert_fails_cleanly("join read");
}
