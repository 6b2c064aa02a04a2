//! To write a row back in the way of another version is a change only if its value differs.

use std::sync::LazyLock;

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

static VERSIONS: LazyLock<[Vec<u8>; 2]> =
    LazyLock::new(|| ["tills/old", "tills/new"].map(build_project));

/// How a request ends that fails, with no undo, after a call has written a row of the old version back with so much changed.
fn touch(table: &str, change: u32) -> Fate {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&VERSIONS[0]).unwrap();
    cluster.call("till/t", "fill", &()).bytes();
    cluster.deploy(&VERSIONS[1]).unwrap();
    cluster.call("till/shop", "touchAndFail", &(table, change))
}

#[test]
fn a_row_that_is_written_back_in_the_same_bytes_is_no_change() {
    touch("queues", 0).failure();
}

#[test]
fn a_row_whose_record_is_only_reordered_is_no_change() {
    touch("queues", 1).failure();
}

#[test]
fn a_row_that_is_only_stored_in_its_newer_shape_is_no_change() {
    touch("migrated", 0).failure();
}

#[test]
fn a_row_that_is_stored_anew_without_an_undo_makes_a_failure_stall() {
    for (table, change) in [("migrated", 1), ("reordered", 1)] {
        touch(table, change).stall();
    }
}
