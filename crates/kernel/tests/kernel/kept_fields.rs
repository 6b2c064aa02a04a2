//! A step is undone exactly if its fields differ afterwards, or its rows but for those that it keeps on failure.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

const REGRET: &str = "no, after all";

/// Why a request fails that charges a purse which can pay, and one which cannot. Neither may gain or lose by it.
fn regrets(cluster: &mut Cluster, method: &str, way: Option<&str>) -> [String; 2] {
    [30, 1000].map(|cash| {
        let purse = &format!("purse/{}-{cash}", way.unwrap_or(method));
        cluster.call(purse, "deposit", &cash).bytes();
        let message = cluster.call(purse, method, &way).failure().message.clone();
        assert_eq!(cluster.view::<i64>(purse, "cash", &()), cash, "{purse}");
        assert!(cluster.all_incidents().is_empty(), "{purse}");
        message
    })
}

#[test]
fn a_rust_step_is_undone_exactly_if_its_fields_differ_whatever_it_keeps() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    for way in ["event", "row", "nested_rows", "row_by_method", "field_and_back", "debit"] {
        assert_eq!(regrets(&mut cluster, "regret", Some(way)), [REGRET; 2], "{way}");
    }
    assert_eq!(regrets(&mut cluster, "regret_in_closures", None), [REGRET; 2]);
}

/// The changes of a step, of which those with a plus are inside `keepOnFailure`. Then whether they leave the fields different.
const STEPS: [(&str, bool); 19] = [
    ("debit", true),
    ("debit back", false),
    ("debit +back", false),
    ("+count", true),
    ("debit +count back", true),
    ("half +back half", false),
    ("debit +turn back", false),
    ("unset", false),
    ("stray", false),
    ("strayInUnion", false),
    ("changeInUnion", true),
    ("turn", false),
    ("turn debit", true),
    ("mark", true),
    ("push", true),
    ("push +shift", false),
    ("sort", true),
    ("draw +sort repay sort", false),
    ("buy +levy sell", true),
];

#[test]
fn so_is_a_typescript_step_with_its_values_compared_as_they_are_stored() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    for size in [0, 1000] {
        for (nth, (changes, differs)) in STEPS.into_iter().enumerate() {
            let tab = &format!("tab/{size}-{nth}");
            cluster.call(tab, "fill", &size).bytes();
            assert_eq!(cluster.call(tab, "regret", &("field", changes)).failure().message, REGRET);
            assert_eq!(cluster.view::<f64>(tab, "refunded", &()), f64::from(differs), "{changes}");
        }
    }
    assert!(cluster.all_incidents().is_empty());
}

#[test]
fn a_change_outside_any_step_stalls_a_failure_only_if_it_is_one_of_values() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    for changes in ["unset", "+unset", "stray +count", "turn +debit", "debit back +count"] {
        let fate = cluster.call("tab/a", "regret", &("bare", changes));
        assert_eq!(fate.failure().message, REGRET, "{changes}");
    }
    for changes in ["debit", "debit +back", "+count mark"] {
        cluster.call("tab/a", "regret", &("bare", changes)).stall();
    }
    // The stored jar ends as it began, so the undo alone would take a coin that was never added.
    cluster.call("jar/a", "regret", &["kept:field"]).failure();
    cluster.call("jar/a", "regret", &["undone:field", "back:field"]).stall();
}

#[test]
fn a_row_has_changed_if_it_differs_after_any_stretch_of_writes_that_are_not_kept() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    // The undo pays 100 back.
    let steps =
        [("+count", 0.0), ("debit back +count", 0.0), ("turn", 0.0), ("debit +count back", 100.0)];
    for (nth, (changes, gain)) in steps.into_iter().enumerate() {
        let tab = &format!("tab/{nth}");
        cluster.call(tab, "fill", &0).bytes();
        cluster.call(tab, "regret", &("row", changes)).failure();
        assert_eq!(cluster.view::<f64>(tab, "cash", &()), gain, "{changes}");
    }
}

#[test]
fn a_typescript_step_can_keep_something_for_each_of_many_changes() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let mut steps = Vec::new();
    for kept in ["+event", "+row", "+send"] {
        steps.extend([(format!("debit {kept}"), 1.0), (format!("debit {kept} back"), 0.0)]);
    }
    for kept in ["+count", "+debit", "+helper", "+getter", "+pattern"] {
        steps.push((format!("debit {kept}"), 1.0));
    }
    for (nth, (changes, refunds)) in steps.into_iter().enumerate() {
        let shelf = &format!("shelf/{nth}");
        cluster.call(shelf, "fill", &200).bytes();
        assert_eq!(cluster.call(shelf, "regret", &changes).failure().message, REGRET, "{changes}");
        assert_eq!(cluster.view::<f64>(shelf, "refunded", &()), refunds, "{changes}");
    }
    assert!(cluster.all_incidents().is_empty());
    cluster.call("shelf/half", "fill", &1).bytes();
    cluster.call("shelf/half", "regret", &"debit +count throw").stall();
    assert_eq!(cluster.view::<f64>("shelf/half", "refunded", &()), 0.0);
}

#[test]
fn a_crank_has_fuel_for_many_typescript_steps_in_a_large_record() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    cluster.call("tab/a", "fill", &1000).bytes();
    cluster.call("tab/a", "takeSteps", &20).bytes();
}
