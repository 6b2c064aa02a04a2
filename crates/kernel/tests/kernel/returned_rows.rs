//! Old code may return and look at a row whose new fields are in use. Only a handler that stores a copy is held back.
//! The versions are in `pack.ts` of the TypeScript project `trials`.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

const WAYS: [&str; 8] =
    ["look", "viewed-look", "card", "late", "relayed", "token", "viewed-card", "viewed-token"];

/// The ways in which an old task is held back, if it asks another pack for its rows.
fn held_back([old, new]: &[Vec<u8>; 2], is_frozen: bool, rolls_back: bool) -> Vec<&'static str> {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(old).unwrap();
    let tasks = WAYS.map(|way| cluster.start(&format!("pack/{way}"), "ask", &("source", way)));
    cluster.drain();
    cluster.deploy(new).unwrap();
    cluster.call("pack/source", "fill", &is_frozen).bytes();
    rolls_back.then(|| cluster.deploy(old).unwrap());
    for _ in 0..2 {
        cluster.pass_time(1000);
        cluster.drain();
    }
    let pauses = Vec::from_iter((0..2).flat_map(|kernel| cluster.standing(kernel).paused));
    let is_paused = |id| pauses.iter().any(|(it, _)| it.vat.name == format!("pack/{id}"));
    assert!(!is_paused("source"), "the pack that only returns its rows is stopped");
    for (way, task) in WAYS.into_iter().zip(tasks) {
        let copies = cluster.view::<u64>(&format!("pack/{way}"), "count", &());
        assert_eq!(copies, u64::from(!way.ends_with("look") && !is_paused(way)), "{way}");
        if !is_paused(way) {
            cluster.wait(task).bytes();
        }
    }
    cluster.assert_replays(3);
    WAYS.into_iter().filter(|way| is_paused(way)).collect()
}

#[test]
fn an_old_task_does_not_copy_a_row_that_new_code_has_returned() {
    let versions = ["trials/old", "trials/new"].map(build_project);
    assert_eq!(held_back(&versions, true, false), WAYS[2..]);
    assert!(held_back(&versions, false, false).is_empty());
}

#[test]
fn after_a_rollback_only_the_actor_that_copies_a_returned_row_is_stopped() {
    let versions = ["trials/old", "trials/new"].map(build_project);
    assert_eq!(held_back(&versions, true, true), WAYS[2..]);
    assert!(held_back(&versions, false, true).is_empty());
}
