//! Replaced code runs only what no later release can. The versions are in `purses/src/meters.rs`.

use crank_kernel::{Command, Settings};
use probe_actors::Step::{Blind, Sleep};

use crate::cluster::Cluster;
use crate::in_flight::build;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

const PLAIN: u8 = b'U';
const GUARDED: u8 = b'V';
const WIDER: u8 = b'W';
const TERSE: u8 = b'X';
const GRANTING: u8 = b'Y';

/// One kernel that has had these versions of `purses`, in this order.
pub fn after(versions: &[u8]) -> Cluster {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &["probe"], Calm, 0);
    versions.iter().for_each(|version| cluster.deploy(&build(*version, 0)).unwrap());
    cluster
}

#[test]
fn a_timer_runs_on_the_active_version_if_that_can_take_this_timer() {
    for (before, active, name) in [
        (PLAIN, GUARDED, "guarded"),
        (GRANTING, PLAIN, "plain"),
        (WIDER, PLAIN, "plain"),
        (TERSE, PLAIN, "plain"),
    ] {
        let mut cluster = after(&[PLAIN, before]);
        cluster.call("purse/p", "start", &()).bytes();
        cluster.drain();
        cluster.deploy(&build(active, 0)).unwrap();
        cluster.pass_time(100_000);
        let last: String = cluster.view("purse/p", "last", &());
        assert_eq!(last, name);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_timer_stays_on_its_version_if_the_active_one_would_miss_its_null() {
    let [old, new] = ["trials/old", "trials/new"].map(build_project);
    let mut cluster = after(&[]);
    [&old, &new].into_iter().for_each(|module| cluster.deploy(module).unwrap());
    cluster.call("deck/d", "amendLater", &()).bytes();
    cluster.deploy(&old).unwrap();
    cluster.pass_time(100_000);
    cluster.drain();
    cluster.deploy(&new).unwrap();
    let expected = [
        r#"old {"limit":1}"#,
        r#"new {"limit":null}"#,
        r#"new {"fee":null}"#,
        r#"new {"shares":{"ada":null}}"#,
    ];
    assert_eq!(cluster.view::<Vec<String>>("deck/d", "shown", &()), expected);
    cluster.assert_no_incidents();
}

#[test]
fn another_app_reaches_a_retired_method_only_with_calls_that_were_under_way() {
    let steps = [Sleep(100_000), Blind("purse".into(), "add".into())];
    for versions in [&[GRANTING][..], &[PLAIN, GRANTING]] {
        let mut cluster = after(versions);
        let queued = cluster.begin("p", &steps);
        cluster.drain();
        cluster.pull("purse/anyone", Command::Pause);
        cluster.pass_time(100_000);
        cluster.deploy(&build(PLAIN, 0)).unwrap();
        cluster.pull("purse/anyone", Command::Resume);
        assert_eq!(cluster.wait(queued).result::<Vec<String>>(), ["added"]);
        let told = cluster.tell("p", &steps[1..]);
        assert!(told[0].starts_with("UnknownMethod"), "{told:?}");
        cluster.assert_replays(1);
    }
}
