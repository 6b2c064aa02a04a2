//! A change that is kept on failure never has its step's undo sent, and never hides the change that the undo is for.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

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
    for way in ["event", "row", "nested_rows", "row_by_method", "vouched"] {
        assert_eq!(regrets(&mut cluster, "regret", Some(way)), [REGRET; 2], "{way}");
    }
    assert_eq!(regrets(&mut cluster, "regret_in_closures", None), [REGRET; 2]);
}
