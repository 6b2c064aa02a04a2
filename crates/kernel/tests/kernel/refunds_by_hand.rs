//! A request that has refunded a charge by hand, and then fails, has refunded it once, whatever undos the refund has.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

/// The till's cash, and its count of refunds.
const REFUNDED_ONCE: (i64, i64) = (0, 1);

/// The till's books once these steps have stalled.
fn stall(steps: &str, undoable: &str) -> (i64, i64) {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call("till/deal", "run", &(steps, undoable)).stall();
    cluster.drain();
    cluster.assert_replays(1);
    cluster.view("till/t", "books", &())
}

#[test]
fn a_refund_that_is_wholly_undone_withholds_nothing() {
    for steps in ["charge refund event fail", "charge refund+event+fail"] {
        assert_eq!(stall(steps, "cash refunds"), REFUNDED_ONCE, "{steps}");
    }
}

#[test]
fn a_refund_that_has_an_undo_for_its_count_is_not_repeated() {
    assert_eq!(stall("charge refund fail", "refunds").0, 0, "money was made");
}

#[test]
fn a_refund_that_a_callee_has_made_final_is_not_repeated() {
    assert_eq!(stall("charge refund+final fail", "cash refunds").0, 0, "money was made");
}

#[test]
fn a_refund_by_the_handler_of_a_one_way_message_is_not_repeated() {
    assert_eq!(stall("charge order_refund fail", ""), REFUNDED_ONCE, "money was made");
}
