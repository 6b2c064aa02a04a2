//! A change that is kept on failure never has its step's undo sent, and never hides the change that the undo is for.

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
fn a_rust_step_with_an_undo_is_refused_if_it_may_have_kept_a_field() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    let ways = "push insert row_and_push method nested function cell ref_cell atomic";
    for way in ways.split(' ') {
        for message in regrets(&mut cluster, "regret", Some(way)) {
            assert!(message.contains("cannot keep a field"), "{way}: {message}");
        }
    }
}

#[test]
fn one_that_keeps_only_events_and_rows_is_undone_exactly() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    for way in ["event", "row", "nested_rows", "row_by_method", "moved", "vouched"] {
        assert_eq!(regrets(&mut cluster, "regret", Some(way)), [REGRET; 2], "{way}");
    }
    assert_eq!(regrets(&mut cluster, "regret_in_closures", None), [REGRET; 2]);
}

/// The changes of a step, of which those with a plus are kept. Then what the failed request gains, and whether it stalls.
const STEPS: [(&str, f64, bool); 18] = [
    ("debit +count back", 0.0, false),
    ("half +count half +count back", 0.0, false),
    ("half +count half", 0.0, false),
    ("+count debit +count", 0.0, false),
    ("debit +fee back", -1.0, false),
    ("half +fee half", -1.0, false),
    ("half +back half", 100.0, false),
    ("debit +turn back", 0.0, false),
    ("unset", 0.0, false),
    ("stray", 0.0, false),
    ("debit turn", 0.0, false),
    ("mark", 100.0, false),
    ("push +push push", 100.0, false),
    ("draw +buy draw", 100.0, false),
    ("draw +buy repay", 0.0, true),
    ("draw +sort repay", 0.0, true),
    ("turn", 0.0, true),
    ("push +push shift", 0.0, true),
];

#[test]
fn a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let mut wrong = Vec::new();
    for (place, size) in [("field", 0), ("field", 1000), ("row", 0)] {
        for (nth, (changes, gain, stalls)) in STEPS.into_iter().enumerate() {
            let (tab, before) =
                (&format!("tab/{place}{size}-{nth}"), cluster.all_incidents().len());
            cluster.call(tab, "fill", &size).bytes();
            cluster.call(tab, "regret", &(place, changes));
            let seen =
                (cluster.view::<f64>(tab, "cash", &()), cluster.all_incidents().len() > before);
            wrong.extend((seen != (gain, stalls)).then(|| format!("{tab}, {changes}: {seen:?}")));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(cluster.all_incidents().iter().all(|it| it.failed_undos.len() == 1));
}

#[test]
fn a_crank_has_fuel_for_many_typescript_steps_in_a_large_record() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    cluster.call("tab/a", "fill", &1000).bytes();
    cluster.call("tab/a", "takeSteps", &20).bytes();
}
