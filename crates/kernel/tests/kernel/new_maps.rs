//! Old code does not destroy an actor that has rows in a newer version's map. The versions are in `purses/src/savings.rs`.

use crank_kernel::Code;

use crate::cluster::Cluster;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::new_fields::activate;

const PLAIN: u8 = b'G';
const SAVING: u8 = b'H';
const ALLOWING: u8 = b'I';
const RETIRING: u8 = b'J';
const MIGRATED: u8 = b'L';
const PURSE: &str = "purse/p";

/// A purse in which the last of these versions has saved 100 coins.
fn stage(versions: &[u8]) -> Cluster {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    versions.iter().for_each(|version| cluster.deploy(&build(*version, 0)).unwrap());
    cluster.call(PURSE, "save", &100).bytes();
    cluster
}

fn saved(cluster: &Cluster) -> Option<u64> {
    cluster.view(PURSE, "saved", &())
}

#[test]
fn code_that_was_rolled_back_to_destroys_only_an_actor_that_has_no_such_row() {
    let mut cluster = stage(&[PLAIN, SAVING]);
    cluster.call("purse/other", "note", &()).bytes();
    activate(&mut cluster, PLAIN);
    cluster.call("purse/other", "close", &0).bytes();
    // Later builds of the old version know no more of the map.
    for number in 0..3 {
        cluster.deploy(&build(PLAIN, number)).unwrap();
        assert_eq!(cluster.call(PURSE, "close", &0).refusal().code, Code::MigrationFailed);
    }
    cluster.deploy(&build(SAVING, 0)).unwrap();
    assert_eq!(saved(&cluster), Some(100));
    cluster.assert_replays(1);
}

#[test]
fn an_old_task_is_held_back_until_a_version_retires_the_map_or_allows_the_removal() {
    for remedy in [ALLOWING, RETIRING] {
        let mut cluster = stage(&[PLAIN, SAVING]);
        activate(&mut cluster, PLAIN);
        let close = cluster.start(PURSE, "close", &100_000);
        cluster.drain();
        activate(&mut cluster, SAVING);
        cluster.pass_time(100_000);
        cluster.drain();
        assert_eq!(saved(&cluster), Some(100));
        assert!(cluster.standing(0).paused[0].0.note.contains("`savings`"));

        cluster.deploy(&build(remedy, 0)).unwrap();
        cluster.wait(close).bytes();
        cluster.deploy(&build(ALLOWING, 1)).unwrap();
        assert_eq!(saved(&cluster), None);
        cluster.assert_replays(1);
    }
}

#[test]
fn the_version_that_retires_a_migrated_map_is_not_taken_for_old_code() {
    let mut cluster = stage(&[SAVING, MIGRATED]);
    cluster.deploy(&build(RETIRING, 0)).unwrap();
    cluster.call(PURSE, "close", &0).bytes();
}

#[test]
fn a_map_stays_retired_so_that_no_later_version_is_taken_for_old_code() {
    let mut cluster = stage(&[SAVING]);
    cluster.deploy(&build(RETIRING, 0)).unwrap();
    let refusal = format!("{:?}", cluster.deploy(&build(PLAIN, 0)).unwrap_err());
    assert!(refusal.contains("`savings`") && !refusal.contains("`save`"), "{refusal}");
}
