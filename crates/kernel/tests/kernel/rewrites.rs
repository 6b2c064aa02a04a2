//! To write a row back unchanged is no effect, even if an earlier version has stored it.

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
fn a_row_that_is_only_migrated_or_has_its_members_reordered_is_no_effect() {
    for table in ["migrated", "reordered"] {
        touch(table, 0).failure();
        touch(table, 1).stall();
    }
}

#[test]
fn to_reorder_the_keys_of_a_record_is_an_effect() {
    touch("queues", 0).failure();
    touch("queues", 1).stall();
}

#[test]
fn nor_is_a_row_that_is_written_back_after_a_rollback() {
    let [same, changed] = [0, 1].map(|change| {
        let mut cluster = Cluster::new(1, &[], Calm, 0);
        cluster.deploy(&VERSIONS[0]).unwrap();
        cluster.call("till/t", "fill", &()).bytes();
        cluster.deploy(&VERSIONS[1]).unwrap();
        cluster.call("till/t", "touch", &("migrated", 1)).bytes();
        let module = crank_kernel::Hash::of(&VERSIONS[0]);
        cluster.command(&crank_kernel::Command::Activate { module }).unwrap();
        cluster.call("till/shop", "rewriteAndFail", &change)
    });
    let _ = (same.failure(), changed.stall());
}
