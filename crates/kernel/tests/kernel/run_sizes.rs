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

/// A crank is never interrupted, so this is expected to fail.
#[test]
#[should_panic(expected = "others wait for one batch")]
fn a_transaction_with_much_fuel_leaves_other_actors_their_turns() {
    let mut cluster = Cluster::new(1, &["mill"], Calm, 0);
    cluster.call("account/a", "compute", &8).bytes();
    let most = cluster.outputs().map(|it| it.fuel_used).max().unwrap();
    assert!(most <= 2 * crank_kernel::CRANK_FUEL, "others wait for one batch of {most} fuel");
}

/// Each reply has the root and the parts run again from their start, so this is expected to fail.
#[test]
#[should_panic(expected = "times the fuel")]
fn calls_in_turn_cost_in_proportion_to_their_number() {
    let [few, many] = [40, 400].map(|count| {
        let mut cluster = Cluster::new(2, &["mill"], Calm, 0);
        let [clerk, holder] = cluster.accounts([0, 1]);
        let ticket = cluster.ask(&clerk, "post_each", &vec![holder; count]);
        cluster.wait(ticket).bytes();
        cluster.outputs().filter(|it| it.deliveries > 0).map(|it| it.fuel_used).sum::<u64>()
    });
    assert!(many < 20 * few, "ten times the calls take {} times the fuel", many / few);
}
