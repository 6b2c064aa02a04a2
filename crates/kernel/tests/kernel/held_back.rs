//! A delivery that is held back stops only what must come after it. The versions are in `purses/src/pooled.rs`.

use crank_kernel::{Command, Settings};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::new_fields::activate;
use crate::typescript::build_project;

const OLD: u8 = b'n';
const NEW: u8 = b'o';
const FROZEN: &str = "purse/frozen";
const OTHER: &str = "purse/other";

fn rolled_back(vat_backlog: u64) -> Cluster {
    let mut settings = Settings::new(1);
    settings.quotas.vat_backlog = vat_backlog;
    let mut cluster = Cluster::with_settings(&settings, &[], Calm, 0);
    [OLD, NEW].into_iter().for_each(|it| cluster.deploy(&build(it, 0)).unwrap());
    cluster.call(FROZEN, "freeze", &()).bytes();
    activate(&mut cluster, OLD);
    cluster
}

fn charges(cluster: &Cluster) -> [Vec<u64>; 2] {
    [FROZEN, OTHER].map(|purse| cluster.view(purse, "charges", &()))
}

#[test]
fn a_timer_that_is_held_back_stops_no_other_actor_of_its_pool() {
    let mut cluster = rolled_back(100);
    for (purse, coins) in [(FROZEN, 10), (FROZEN, 20), (OTHER, 30)] {
        cluster.call(purse, "schedule", &coins).bytes();
    }
    cluster.pass_time(100_000);
    let is_refused = matches!(cluster.call(OTHER, "charge", &1), Fate::Refused(_));
    assert!(!is_refused);
    assert_eq!(charges(&cluster), [vec![], vec![30, 1]]);
    assert!(cluster.standing(0).paused[0].0.note.contains("`frozen`"));

    activate(&mut cluster, NEW);
    cluster.drain();
    assert_eq!((&charges(&cluster)[0][..], cluster.standing(0).paused.len()), (&[10, 20][..], 0));
    cluster.assert_replays(1);
}

/// With little room, the vat is paused after all.
#[test]
fn messages_from_one_vat_keep_their_order_however_many_are_set_aside() {
    for vat_backlog in [4, 100] {
        let mut cluster = rolled_back(vat_backlog);
        for (coins, purse) in [FROZEN, OTHER, FROZEN, OTHER, FROZEN].into_iter().enumerate() {
            cluster.call(purse, "post", &coins).bytes();
            cluster.drain();
        }
        assert_eq!(
            matches!(cluster.call("purse/third", "charge", &1), Fate::Refused(_)),
            vat_backlog == 4
        );
        cluster.pull(FROZEN, Command::Resume);
        cluster.drain();
        assert_eq!((charges(&cluster), cluster.standing(0).paused[0].1), ([vec![], vec![]], 5));

        activate(&mut cluster, NEW);
        cluster.drain();
        assert_eq!(charges(&cluster), [vec![0, 2, 4], vec![1, 3]]);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_pool_that_is_placed_beside_another_actor_goes_on_too() {
    let [old, new] = ["trials/old", "trials/new"].map(build_project);
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    [&old, &new].into_iter().for_each(|module| cluster.deploy(module).unwrap());
    cluster.call("hand/d:frozen", "charge", &()).bytes();
    cluster.deploy(&old).unwrap();
    cluster.call("hand/d:frozen", "chargeSoon", &()).bytes();
    cluster.pass_time(1000);
    assert!(cluster.standing(0).paused[0].0.note.contains("`isFrozen`"));
    cluster.call("hand/d:other", "charge", &()).bytes();
    cluster.deploy(&new).unwrap();
    cluster.drain();
    assert!(cluster.standing(0).paused.is_empty());
    cluster.assert_replays(1);
}

/// This is the known issue `k65-rollback-pauses-a-vat`, so the test is expected to fail.
#[test]
#[should_panic(expected = "the other actor's message waits")]
fn a_message_for_another_actor_passes_one_from_the_same_vat() {
    let mut cluster = rolled_back(100);
    for purse in [FROZEN, OTHER] {
        cluster.call(purse, "post", &1).bytes();
        cluster.drain();
    }
    assert_eq!(charges(&cluster)[1], [1], "the other actor's message waits");
}
