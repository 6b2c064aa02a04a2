//! One transaction cannot take all of a node's memory, whatever fuel it has.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

#[test]
fn a_root_that_emits_too_much_fails_whole() {
    let mut cluster = Cluster::new(1, &["mill"], Calm, 0);
    let fate = cluster.call("account/a", "publish", &300);
    assert!(fate.failure().message.contains("may store, send and emit at most"), "{fate:?}");
    assert_eq!(cluster.events().count(), 0);
}

#[test]
fn calls_nest_as_deep_as_is_promised_unless_they_all_keep_much_memory() {
    let mut cluster = Cluster::new(1, &["mill"], Calm, 0);
    cluster.call("account/a", "nest", &(63, 4)).bytes();
    cluster.call("account/a", "nest", &(12, 30)).bytes();
    let fate = cluster.call("account/a", "nest", &(20, 30));
    assert!(fate.failure().message.contains("inside calls that have over"), "{fate:?}");
}
