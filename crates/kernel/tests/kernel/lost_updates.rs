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
fn a_forward_stays_isolated_in_typescript_too() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let [first, second] = [(); 2].map(|()| cluster.start("pot/a", "addOnce", &()));
    cluster.wait(first).bytes();
    assert_eq!(cluster.wait(second).failure().kind, FailureKind::Conflict);
}

#[test]
fn an_isolated_typescript_method_writes_after_a_join_and_never_beside_an_open_await() {
    let mut cluster = with_project("joins");
    let ways = ["field", "member", "lateItem", "row", "removal", "destroy"];
    for way in ways {
        for fate in [
            cluster.call("jug/a", "writeInAnArm", &(way, [10, 500])),
            cluster.call("jug/a", "writeInAnArm", &(way, [500, 10])),
            cluster.call("jug/a", "writeBeside", &(way, "sleep")),
            cluster.call("jug/a", "writeBeside", &(way, "call")),
        ] {
            assert_eq!(fate.failure().kind, FailureKind::Violation, "{way}");
            assert!(fate.failure().message.contains("write after the join"), "{way}");
        }
    }
    assert_eq!(cluster.view::<f64>("jug/a", "total", &()), 0.0);
    for (way, join) in ways[..4].iter().flat_map(|way| JOINS.map(|join| (way, join))) {
        let jug = &format!("jug/{way}-{join}");
        cluster.call(jug, "writeAround", &(way, join)).bytes();
        assert_eq!(cluster.view::<f64>(jug, "total", &()), 200.0, "{jug}");
    }
}

/// The last three leave a bare call or sleep under way, after which no code runs.
const JOINS: [&str; 4] = ["arms", "raceWithSleep", "raceWithCall", "failedCall"];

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
fn many_arms_that_read_a_large_field_have_the_fuel() {
    with_project("joins").call("payer/a", "sumInGroups", &30).bytes();
}
