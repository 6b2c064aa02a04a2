//! The rows with which a Rust actor begins. The versions are in `purses/src/stocks.rs`.

use crate::in_flight::build;
use crate::replaced_code::after;

const CONSTRUCTED: u8 = b'Q';
const BEGUN: u8 = b'R';

#[test]
fn a_constructor_has_the_fuel_for_as_many_rows_as_a_method() {
    after(&[CONSTRUCTED]).call("purse/p", "open", &([165_000], 0)).bytes();
}

#[test]
fn an_actor_has_only_the_rows_of_the_value_that_its_constructor_returns() {
    let mut cluster = after(&[CONSTRUCTED]);
    for counts in [[600_u64, 50], [50, 600], [600, 5], [5, 600], [600, 0]] {
        for kept in [0, 1] {
            let purse = format!("purse/{}-{}-{kept}", counts[0], counts[1]);
            cluster.call(&purse, "open", &(counts, kept)).bytes();
            let total = counts[kept].saturating_sub(1) * (kept as u64 + 1);
            assert_eq!(cluster.view::<u64>(&purse, "total", &()), total, "{purse}");
        }
    }
}

#[test]
fn many_first_rows_are_seen_by_a_view_and_are_no_effect_of_the_first_call() {
    let mut cluster = after(&[BEGUN]);
    assert_eq!(cluster.view::<u64>("purse/p", "total", &()), 700);
    cluster.call("purse/p", "look_and_fail", &());
    cluster.assert_no_incidents();
    cluster.call("purse/p", "cents", &()).bytes();
    assert_eq!(cluster.view::<u64>("purse/p", "total", &()), 700);
}

#[test]
fn a_migration_may_use_a_default_that_has_rows_but_may_add_none() {
    let mut cluster = after(&[CONSTRUCTED]);
    cluster.call("purse/plain", "open", &([5, 5], 0)).bytes();
    cluster.call("purse/adding", "open", &([5, 5], 1)).bytes();
    cluster.deploy(&build(BEGUN, 0)).unwrap();
    assert_eq!(cluster.call("purse/plain", "cents", &()).result::<u64>(), 100);
    assert_eq!(cluster.view::<u64>("purse/plain", "total", &()), 4);
    assert!(
        cluster.call("purse/adding", "cents", &()).refusal().detail.contains("cannot write rows")
    );
}
