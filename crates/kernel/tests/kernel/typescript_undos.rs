//! In TypeScript, an undo covers exactly the changes of its callback. The handlers are in `probe/src/steps.ts`.

use crank_kernel::{Finished, Outcome};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

#[test]
fn a_request_fails_only_if_each_change_was_undone_or_kept_and_otherwise_stalls() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    // Gives what is left after `failed`, and nothing after `stalled`.
    let mut regret = |steps: &[&str]| {
        let jar = format!("jar/{}", steps.join("-"));
        match cluster.call(&jar, "regret", &steps) {
            Fate::Finished(Finished { outcome: Outcome::Stalled(_), .. }) => None,
            fate => {
                fate.failure();
                Some(cluster.view::<f64>(&jar, "total", &()))
            }
        }
    };

    let places = ["field", "lid", "row"];
    let ways = [
        ("undone", Some(0.0)),
        ("declined", Some(0.0)),
        ("kept", Some(1.0)),
        ("both", Some(2.0)),
        ("bare", None),
        ("half", None),
    ];
    let steps = ways.map(|(way, left)| places.map(|at| (format!("{way}:{at}"), left))).concat();
    for (one, left_by_one) in &steps {
        for (other, left_by_other) in &steps {
            let left = left_by_one.zip(*left_by_other).map(|(one, other)| one + other);
            assert_eq!(regret(&[one, other]), left, "{one}, {other}");
            assert_eq!(regret(&[one, "wait", other]), left, "{one}, wait, {other}");
        }
    }
    for at in places {
        // The actor ends as it began, so the undo alone would take a coin that was never added.
        assert_eq!(regret(&[&format!("undone:{at}"), &format!("back:{at}")]), None, "{at}");
        assert_eq!(regret(&[&format!("bare:{at}"), "ends"]), None, "{at}");
        assert_eq!(regret(&[&format!("bare:{at}"), "goes"]), None, "{at}");
        assert_eq!(regret(&[&format!("nested:{at}")]), Some(0.0), "{at}");
    }
    assert_eq!(regret(&["labels", "undone:lid"]), Some(0.0));
    assert_eq!(regret(&["undone:field", "wait", "ends"]), Some(0.0));

    cluster.call("jar/a", "opens", &"bare").stall();
    cluster.call("jar/a", "opens", &"changed").stall();
    cluster.call("jar/a", "opens", &"undone").failure();
    cluster.call("tin/undone", "open", &"bare").bytes();
}
