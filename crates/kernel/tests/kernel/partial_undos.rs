//! An undo that plainly leaves a part of its step stalls its request.

use crank_kernel::{RULES, Settings};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

fn cards(module: &[u8], rules: u8) -> Cluster {
    let mut cluster = Cluster::under_rules(rules, &Settings::new(2), &[], Calm, 0);
    cluster.deploy(module).unwrap();
    cluster.call("card/member", "enrol", &()).bytes();
    cluster
}

fn regret(cluster: &mut Cluster, case: &str) -> Fate {
    let card = &format!("card/{case}");
    let fate = cluster.call(card, "regret", &case);
    assert_eq!(cluster.view::<i64>(card, "cash", &()), 0, "{case} was not refunded");
    fate
}

fn check(module: &[u8]) {
    let (mut cluster, mut old) = (cards(module, RULES), cards(module, 2));
    for (case, left) in [("field", "points"), ("second_step", "points"), ("member", "points")] {
        regret(&mut old, case).failure();
        let fate = regret(&mut cluster, case);
        assert!(fate.stall().message.contains(left), "{case}: {fate:?}");
    }
    for case in ["whole", "revoked", "row", "kept_row", "shared"] {
        regret(&mut cluster, case).failure();
    }
    let incidents = cluster.all_incidents();
    assert!(incidents.len() == 3 && incidents.iter().all(|it| it.failed_undos.is_empty()));
    cluster.assert_replays(3);
}

#[test]
fn a_change_that_its_steps_undo_has_forgotten_stalls_a_failure() {
    check(&crank_forge::app("bank"));
}

#[test]
fn so_it_does_in_typescript() {
    check(&build_project("ledgers"));
}

#[test]
fn a_change_that_an_older_undo_takes_back_does_not() {
    regret(&mut cards(&crank_forge::app("bank"), RULES), "reset").failure();
}

/// What remains of K18. To the kernel this is the case `revoked`.
#[test]
#[should_panic(expected = "the points stay")]
fn so_it_does_if_the_undo_counts_itself() {
    let mut cluster = cards(&crank_forge::app("bank"), RULES);
    regret(&mut cluster, "counted");
    assert_eq!(cluster.all_incidents().len(), 1, "the points stay");
}
