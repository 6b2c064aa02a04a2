//! A change that is kept on failure never has its step's undo sent, and never hides the change that the undo is for.

use crank_kernel::{Finished, Outcome};

use crate::cluster::Cluster;
use crate::fate::Fate;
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

/// The changes of a step, of which those with a plus are kept. Then what the failed request gains, and whether it stalls.
const STEPS: [(&str, f64, bool); 22] = [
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
    ("draw +sort +levy repay", 0.0, true),
    ("levy +buy levy", 100.0, false),
    ("buy +levy sell", 0.0, true),
    ("takeA +rotate giveB", 0.0, true),
    ("turn", 0.0, true),
    ("push +push shift", 0.0, true),
];

#[test]
fn a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let mut wrong = Vec::new();
    for (place, size) in [("field", 0), ("field", 1000)] {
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
fn no_order_of_own_and_kept_changes_to_a_list_has_an_undo_sent_or_dropped_wrongly() {
    const OWN: [&str; 4] = ["takeA", "giveA", "takeB", "giveB"];
    const KEPT: [&str; 5] = ["+rotate", "+double", "+drop", "+tax", "+count"];
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let (all, mut wrong) = ([&OWN[..], &KEPT].concat(), Vec::new());
    // Every step of three changes, and an even sample of the longer ones.
    for (length, stride) in [(3, 1), (4, 29), (6, 2003)] {
        for code in (0..all.len().pow(length)).step_by(stride) {
            let step =
                Vec::from_iter((0..length).map(|nth| all[code / all.len().pow(nth) % all.len()]));
            let [take_a, give_a, take_b, give_b] =
                OWN.map(|name| step.iter().filter(|it| **it == name).count());
            let is_owed = (take_a, take_b) != (give_a, give_b);
            let stretches = step.split(|it| KEPT[..4].contains(it));
            let may_stall = take_a + take_b == give_a + give_b
                && stretches.filter(|all| all.iter().any(|it| OWN.contains(it))).count() > 1;
            {
                let place = "field";
                let tab = &format!("tab/{place}{length}-{code}");
                cluster.call(tab, "fill", &0).bytes();
                let fate = cluster.call(tab, "regret", &(place, step.join(" ")));
                let is_sent = cluster.view::<f64>(tab, "cash", &()) != 0.0;
                let stalls =
                    matches!(fate, Fate::Finished(Finished { outcome: Outcome::Stalled(_), .. }));
                let is_right = if stalls { may_stall && !is_sent } else { is_sent == is_owed };
                wrong.extend((!is_right).then(|| format!("{place} {step:?}: {is_sent}, {stalls}")));
            }
        }
    }
    assert!(wrong.is_empty(), "whether each was undone, and stalled: {wrong:#?}");
}

#[test]
fn a_typescript_step_can_keep_an_event_a_row_or_a_count_for_each_of_many_changes() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let mut steps = Vec::new();
    for kept in ["+event", "+row", "+send", "+count"] {
        steps.push((200, format!("debit {kept}"), 1.0));
        steps.push((200, format!("debit {kept} back"), 0.0));
    }
    let idle = "+count,+debit,+helper,+getter,+pattern,count +count uncount,+count throw,\
                debit +count +event back";
    let owed = "+count uncount,uncount +count,debit +count +debit,+debit +count debit";
    steps.extend(idle.split(',').map(|it| (1, it.to_owned(), 0.0)));
    steps.extend(owed.split(',').map(|it| (1, it.to_owned(), 1.0)));
    for (nth, (lots, changes, refunds)) in steps.into_iter().enumerate() {
        let shelf = &format!("shelf/{nth}");
        cluster.call(shelf, "fill", &lots).bytes();
        assert_eq!(cluster.call(shelf, "regret", &changes).failure().message, REGRET, "{changes}");
        assert_eq!(cluster.view::<f64>(shelf, "refunded", &()), refunds, "{changes}");
        assert!(cluster.all_incidents().is_empty(), "{changes}");
    }
    for (shelf, changes) in
        [("shelf/half", "debit +count throw"), ("shelf/doubt", "debit +count +debit +event back")]
    {
        cluster.call(shelf, "fill", &1).bytes();
        cluster.call(shelf, "regret", &changes);
        assert_eq!(cluster.view::<f64>(shelf, "refunded", &()), 0.0, "{changes}");
    }
    assert_eq!(cluster.all_incidents().len(), 2);
}

#[test]
fn a_crank_has_fuel_for_many_typescript_steps_in_a_large_record() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    cluster.call("tab/a", "fill", &1000).bytes();
    cluster.call("tab/a", "takeSteps", &20).bytes();
}
