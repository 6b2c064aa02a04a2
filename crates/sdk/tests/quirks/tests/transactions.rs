//! The SDK's half of a transaction. Seeds put the two tills on one kernel or on two.

use crankworks_test::{Cluster, Outcome, Simulation, Value, json};

fn books(cluster: &mut Cluster) -> [(i64, usize); 2] {
    ["a", "b"].map(|till| cluster.read(&format!("till/{till}/books"), ()))
}

#[test]
fn a_callee_that_calls_back_sees_its_callers_writes_and_its_own_are_kept() {
    Simulation::new().seeds(6).run(|cluster| {
        assert_eq!(cluster.call("till/a/be_called_back", "b").unwrap(), json!([11, 111]));
        assert_eq!(cluster.call("till/a/be_called_back", "a").unwrap(), json!([122, 222]));
        assert_eq!(books(cluster), [(222, 0), (0, 0)]);
    });
}

#[test]
fn a_state_that_was_read_is_not_shown_again_once_it_has_changed() {
    Simulation::new().seeds(2).run(|cluster| {
        cluster.call("till/a/add", 1).unwrap();
        assert_eq!(cluster.call("till/a/read_around_changes", "b").unwrap(), json!([1, 11, 0]));
    });
}

#[test]
fn a_method_that_rolls_back_answers_and_leaves_nothing_and_its_caller_goes_on() {
    Simulation::new().seeds(6).run(|cluster| {
        assert_eq!(cluster.call("till/a/add", -3).unwrap(), -3);
        assert_eq!(cluster.call("till/a/regret", "b").unwrap(), 7);
        assert_eq!(books(cluster), [(0, 0); 2]);
        assert_eq!(cluster.call("till/a/outlive_a_regret", "b").unwrap(), json!([7, 1]));
        assert_eq!(books(cluster), [(1, 0), (0, 0)]);
        assert!(cluster.events().is_empty());
    });
}

#[test]
fn joins_run_in_program_order_and_a_failed_call_leaves_nothing() {
    Simulation::new().seeds(6).run(|cluster| {
        assert_eq!(cluster.call("till/a/note_in_arms", "b").unwrap(), json!([1, 2, 3, 4, 5, 6]));
        // These take several asks, and one is larger than a group.
        let lengths = [1, 0, 200_000, 100_000, 0, 300_000, 1];
        let numbers = json!([7, null, 8, 9, null, 10, 11]);
        assert_eq!(cluster.call("till/a/note_all", ("b", lengths)).unwrap(), numbers);
        assert_eq!(cluster.call("till/a/note_all", ("b", [0; 0])).unwrap(), Value::Array(vec![]));
        assert_eq!(books(cluster), [(0, 0), (0, 11)]);
    });
}

#[test]
fn an_atomic_method_that_forwards_fails_with_its_callee() {
    Simulation::new().seeds(6).run(|cluster| {
        let failure = cluster.call("till/a/add_and_forward", ("b", "")).unwrap_err();
        assert_eq!(failure.outcome, Outcome::Failed);
        assert_eq!(cluster.call("till/a/add_and_forward", ("b", "x")).unwrap(), 1);
        assert_eq!(books(cluster), [(1, 0), (0, 1)]);
    });
}

#[test]
fn so_does_one_with_no_mark_which_may_also_forward_to_a_workflow() {
    Simulation::new().seeds(6).run(|cluster| {
        let failure = cluster.call("till/a/add_and_pass_on", ("b", "")).unwrap_err();
        assert_eq!(failure.outcome, Outcome::Failed);
        assert_eq!(cluster.call("till/a/add_and_pass_on", ("b", "x")).unwrap(), 1);
        assert_eq!(cluster.call("till/a/add_and_pass_on", ("b", "later")).unwrap(), 2);
        assert_eq!(books(cluster), [(2, 0), (10, 2)]);
    });
}

#[test]
fn a_helper_that_rolls_back_fails_the_method_unless_that_answers_with_its_value() {
    Simulation::new().seeds(2).run(|cluster| {
        assert_eq!(cluster.call("till/a/payroll", "returned").unwrap(), "declined");
        for way in ["method", "value", "call"] {
            let failure = cluster.call("till/a/payroll", way).unwrap_err();
            assert!(format!("{failure:?}").contains("ctx.me()"), "{way}: {failure:?}");
        }
        assert_eq!(books(cluster), [(0, 0); 2]);
    });
}

#[test]
fn a_method_of_the_wrong_kind_fails_whole_and_is_told_what_to_do() {
    Simulation::new().seeds(1).run(|cluster| {
        for (method, argument, advice) in [
            ("overreach", json!("sleep"), "make the method a workflow"),
            ("overreach", json!("timeout"), "make the method a workflow"),
            ("overreach", json!("undone"), "make the method a workflow"),
            ("roll_back_a_workflow", Value::Null, "move this work into a transaction"),
            ("inline_a_transaction", Value::Null, "ctx.me().be_called_back(..)"),
        ] {
            let failure = cluster.call(&format!("till/a/{method}"), argument).unwrap_err();
            assert_eq!(failure.outcome, Outcome::Failed);
            assert!(format!("{failure:?}").contains(advice), "{failure:?}");
        }
        assert_eq!(books(cluster), [(0, 0); 2]);
    });
}

#[test]
fn a_reply_that_does_not_fit_cannot_be_caught_since_its_callee_has_succeeded() {
    Simulation::new().seeds(2).run(|cluster| {
        assert_eq!(cluster.call("till/a/misread", ()).unwrap_err().outcome, Outcome::Failed);
        assert_eq!(books(cluster), [(0, 0); 2]);
    });
}

#[test]
fn a_callee_that_fails_after_its_actor_was_destroyed_leaves_no_event() {
    Simulation::new().seeds(1).run(|cluster| {
        assert_eq!(cluster.call("till/a/close_and_call_back", ()).unwrap(), false);
        assert!(cluster.events().is_empty());
    });
}
