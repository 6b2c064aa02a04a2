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
fn two_arms_that_each_read_wait_and_write_conflict_and_others_do_not() {
    let (mut cluster, _) = stage(Calm, 0);
    for other in [vec![AddSlowly(10)], vec![Sleep(10), Add(100)], vec![Add(100)]] {
        let both = Arms(vec![vec![AddSlowly(50)], other]);
        assert_eq!(cluster.call("puppet/a", "solo", &[both]).stall().kind, FailureKind::Conflict);
    }

    let blind = |ms| vec![Sleep(ms), Add(100)];
    let script =
        [AddSlowly(10), AddSlowly(10), Count, Arms(vec![blind(20), blind(10), blind(30)]), Add(1)];
    cluster.call("puppet/b", "solo", &script).bytes();
    assert_eq!(cluster.count("b"), 501);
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
    for (module, actor_type, method) in [
        (crank_forge::app("bank").to_vec(), "jug", "add_after"),
        (build_project("probe"), "pot", "addAfter"),
    ] {
        let mut cluster = Cluster::new(1, &[], Calm, 0);
        cluster.deploy(&module).unwrap();
        for in_place @ [first, last] in [[true, true], [false, true], [true, false], [false, false]]
        {
            let name = &format!("{actor_type}/{first}-{last}");
            let fate = cluster.call(name, method, &[(last, [300, 1]), (first, [10, 1])]);
            if last {
                fate.bytes();
                assert_eq!(cluster.view::<f64>(name, "total", &()), 200.0, "{in_place:?}");
            } else {
                assert_eq!(fate.stall().kind, FailureKind::Conflict, "{in_place:?}");
            }
        }
    }
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    cluster.call("jug/rows", "add_to_rows", &[1, 2]).bytes();
    assert_eq!(
        cluster.call("jug/rows", "add_to_rows", &[1, 1]).stall().kind,
        FailureKind::Conflict
    );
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

#[test]
fn a_join_that_loses_no_update_goes_through() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    let alike = ["own slot", "pour", "push", "flag", "branch", "read anew", "read by a method"];
    let mut pairs = vec![["left", "right"], ["look at the left", "left"]];
    pairs.extend(alike.map(|it| [it; 2]));
    pairs.retain(|ways| {
        let jug = &format!("jug/{}", ways[0].replace(' ', "-"));
        cluster.call(jug, "add_by", ways);
        cluster.view::<i64>(jug, "total", &()) != 200
    });
    assert!(pairs.is_empty(), "{pairs:?}");
}

#[test]
fn a_helper_that_overwrites_a_changed_member_or_list_conflicts() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    for ways in [["left", "left"], ["left", "both halves"], ["push", "new list"]] {
        let fate = cluster.call(&format!("jug/{}", ways[1].replace(' ', "-")), "add_by", &ways);
        assert_eq!(fate.stall().kind, FailureKind::Conflict, "{ways:?}");
    }
}

/// What remains of K3, with the next.
#[test]
#[should_panic(expected = "expected `stalled`")]
fn two_arms_that_overwrite_one_item_of_a_list_conflict() {
    Cluster::new(1, &["bank"], Calm, 0).call("jug/a", "add_by", &["first slot"; 2]).stall();
}

#[test]
#[should_panic(expected = "expected `stalled`")]
fn an_arm_that_looks_again_and_writes_the_older_value_conflicts() {
    Cluster::new(1, &["bank"], Calm, 0).call("jug/a", "add_after_a_second_look", &()).stall();
}
