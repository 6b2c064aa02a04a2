//! An isolated method loses no update by way of a forward or a join.

use crank_abi::FailureKind;
use probe_actors::Step::*;

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;
use crate::typescript::build_project;

#[test]
fn a_forward_to_its_own_actor_stays_isolated_in_the_queue_and_after_it() {
    for rest in [vec![Add(-100)], vec![Sleep(100), Add(-100)]] {
        let (mut cluster, [a, ..]) = stage(Calm, 0);
        let script = [Count, Sleep(50), Forward(a.clone(), rest)];
        let [first, second] =
            [(); 2].map(|()| cluster.start(&format!("puppet/{a}"), "solo", &script));
        cluster.wait(first).bytes();
        assert_eq!(cluster.wait(second).failure().kind, FailureKind::Conflict);
        assert_eq!(cluster.count(&a), -100);
    }
}

#[test]
fn an_isolated_rust_method_writes_after_a_join_and_never_beside_an_open_await() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    cluster.call("jug/a", "write_after_a_join", &[20, 10]).bytes();
    for way in ["field", "row", "cell", "destroy"] {
        for fate in [
            cluster.call("jug/a", "write_in_an_arm", &(way, [10, 500])),
            cluster.call("jug/a", "write_in_an_arm", &(way, [500, 10])),
            cluster.call("jug/a", "write_beside_a_sleep", &way),
        ] {
            assert_eq!(fate.failure().kind, FailureKind::Violation, "{way}");
            assert!(fate.failure().message.contains("write after the join"), "{way}");
        }
    }
    assert_eq!(cluster.view::<i64>("jug/a", "total", &()), 200);
}

#[test]
fn both_hold_in_typescript() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let [first, second] = [(); 2].map(|()| cluster.start("pot/a", "addOnce", &()));
    cluster.wait(first).bytes();
    assert_eq!(cluster.wait(second).failure().kind, FailureKind::Conflict);

    for place in ["field", "row"] {
        let fate = cluster.call(&format!("pot/{place}"), "addToEach", &[place; 2]);
        assert_eq!(fate.stall().kind, FailureKind::Conflict);
    }
    cluster.call("pot/b", "addToEach", &["field", "lid", "row", "another row"]).bytes();
    assert_eq!(cluster.view::<f64>("pot/b", "total", &()), 400.0);
}

#[test]
fn an_arm_conflicts_only_if_it_overwrites_what_another_has_written() {
    let mut cluster = with_project("probe");
    for in_place @ [first, last] in [[true, true], [false, true], [true, false], [false, false]] {
        let name = &format!("pot/{first}-{last}");
        let fate = cluster.call(name, "addAfter", &[(last, [300, 1]), (first, [10, 1])]);
        if last {
            fate.bytes();
            assert_eq!(cluster.view::<f64>(name, "total", &()), 200.0, "{in_place:?}");
        } else {
            assert_eq!(fate.stall().kind, FailureKind::Conflict, "{in_place:?}");
        }
    }
}

fn with_project(name: &str) -> Cluster {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project(name)).unwrap();
    cluster
}

#[test]
fn javascript_does_the_same_in_an_arm_as_outside() {
    let mut cluster = with_project("joins");
    for operation in cluster.view::<Vec<String>>("payer/a", "operations", &()) {
        let [outside, inside] = [false, true].map(|is_joined| {
            let name = &format!("payer/{operation}-{is_joined}");
            let fate = cluster.call(name, "perform", &(&operation, is_joined));
            (fate.result::<Vec<String>>(), cluster.view::<String>(name, "stored", &()))
        });
        assert_eq!(inside, outside, "{operation}");
    }
}

#[test]
fn an_arm_that_assigns_a_field_conflicts_with_a_change_inside_it() {
    let mut cluster = with_project("joins");
    cluster.call("payer/a", "putBack", &"looks").bytes();
    for rival in ["adds", "pops"] {
        let fate = cluster.call(&format!("payer/{rival}"), "putBack", &rival);
        assert_eq!(fate.stall().kind, FailureKind::Conflict);
    }
}

#[test]
fn many_arms_that_read_a_large_field_have_the_fuel() {
    with_project("joins").call("payer/a", "sumInGroups", &30).bytes();
}

/// What remains of K3 in TypeScript alone.
#[test]
#[should_panic(expected = "expected `stalled`")]
fn an_arm_that_overwrites_a_member_of_a_field_conflicts() {
    with_project("probe").call("pot/a", "addToEach", &["lid"; 2]).stall();
}
