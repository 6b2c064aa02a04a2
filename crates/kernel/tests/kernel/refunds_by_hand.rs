//! A request that has refunded a charge by hand, and then fails, has refunded it once, whatever undos the refund has.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

/// The till's cash, and its count of refunds.
const REFUNDED_ONCE: (i64, i64) = (0, 1);

/// The till's books once these steps have stalled, and how many undos are left to the operator.
fn stall(steps: &str, undoable: &str) -> ((i64, i64), usize) {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call("till/deal", "run", &(steps, undoable)).stall();
    cluster.drain();
    cluster.assert_replays(1);
    let withheld = cluster.all_incidents().iter().flat_map(|it| &it.failed_undos).count();
    (cluster.view("till/t", "books", &()), withheld)
}

#[test]
fn a_refund_that_has_an_undo_for_a_part_stands_as_a_whole() {
    for undoable in ["refunds", "cash"] {
        for steps in ["charge refund fail", "charge refund+event fail"] {
            assert_eq!(stall(steps, undoable), (REFUNDED_ONCE, 2), "{steps}, {undoable}");
        }
        assert_eq!(stall("charge charge refund charge fail", undoable), ((0, 3), 2));
    }
}

#[test]
fn a_refund_that_a_callee_has_made_final_is_not_repeated() {
    for undoable in ["cash refunds", "cash", "refunds", ""] {
        for steps in
            ["charge refund+final fail", "charge final+refund fail", "charge refund+final+fail"]
        {
            assert_eq!(stall(steps, undoable), (REFUNDED_ONCE, 1), "{steps}, {undoable}");
        }
    }
}

#[test]
fn nor_is_one_whose_undos_found_no_room() {
    assert_eq!(stall("charge fill refund fail", "cash refunds"), (REFUNDED_ONCE, 1));
}

#[test]
fn a_refund_that_is_wholly_undone_withholds_nothing() {
    for steps in ["charge refund event fail", "charge refund+event+fail"] {
        assert_eq!(stall(steps, "cash refunds"), (REFUNDED_ONCE, 0), "{steps}");
    }
}

/// The kernel cannot tell these two apart, so the second waits for the operator.
#[test]
fn a_refund_of_which_a_stalled_callee_has_undone_a_part_is_not_repeated() {
    assert_eq!(stall("charge refund+fail", "refunds"), ((0, 0), 1));
    assert_eq!(stall("charge refund+fail", "cash"), ((-100, 1), 1));
}

/// What no rule can give: see journal/withheld-undos.md.
#[test]
#[should_panic(expected = "money was made")]
fn a_refund_by_the_handler_of_a_one_way_message_is_not_repeated() {
    assert_eq!(stall("charge order_refund fail", "").0, REFUNDED_ONCE, "money was made");
}
