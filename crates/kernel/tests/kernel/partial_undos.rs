//! An undo covers its whole step, since only its author knows which changes are meant to stay.

use crank_kernel::Outcome;

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

fn cards(module: &[u8]) -> Cluster {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(module).unwrap();
    cluster
}

fn check(module: &[u8]) {
    let mut cluster = cards(module);
    for (case, left) in [("highest_debt", 100), ("next_id", 1), ("own_status", 0)] {
        let card = &format!("card/{case}");
        cluster.call(card, "regret", &case).failure();
        assert_eq!(cluster.view::<Vec<i64>>(card, "books", &()), [0, left], "{case}");
    }
    assert!(cluster.all_incidents().is_empty());
    cluster.assert_replays(3);
}

#[test]
fn an_undo_that_rightly_leaves_a_change_does_not_stall_a_failure() {
    check(&crank_forge::app("bank"));
}

#[test]
fn nor_does_it_in_typescript() {
    check(&build_project("ledgers"));
}

#[test]
fn nor_does_one_that_leaves_a_change_to_its_callers_undo() {
    for module in [crank_forge::app("bank").to_vec(), build_project("ledgers")] {
        let mut cluster = cards(&module);
        cluster.call("card/c", "delegate", &()).failure();
        assert_eq!(cluster.view::<Vec<i64>>("card/c", "books", &()), [0, 0]);
    }
}

/// To the kernel this is the case `next_id`, so it does not vouch for the result.
#[test]
fn a_failure_whose_undo_has_forgotten_a_change_says_that_the_app_took_it_back() {
    let fate = cards(&crank_forge::app("bank")).call("card/c", "regret", &"bonus_point");
    assert!(matches!(fate, Fate::Finished(it) if matches!(it.outcome, Outcome::Compensated(_))));
}
