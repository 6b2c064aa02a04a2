//! Nodes die, freeze and come back under load. That may cost time, but never a right answer.

use std::collections::BTreeMap;

use crank_client::api::Kernel;
use crank_harness::Cluster;
use tidewater::actors::{self, Balance};

use crate::stage::{Trading, body, open_firm_on, setup, start};

const KERNELS: u32 = 6;

/// Hurts each node in turn, and requires trading to go on both without it and once it is back.
fn each_node_in_turn(hurt: impl Fn(&mut Cluster, u64), heal: impl Fn(&mut Cluster, u64)) {
    let mut cluster = start(3, KERNELS);
    let trading = Trading::begin(&mut cluster);
    for node in cluster.all() {
        hurt(&mut cluster, node);
        (0..KERNELS).for_each(|kernel| drop(open_firm_on(&cluster, kernel)));
        trading.goes_on(&mut cluster);
        heal(&mut cluster, node);
        cluster.wait_until_serving().unwrap();
        trading.goes_on(&mut cluster);
    }
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn settlements_go_on_through_the_kill_of_any_node() {
    each_node_in_turn(
        |cluster, node| cluster.kill(&[node]).unwrap(),
        |cluster, node| cluster.restart(&[node]).unwrap(),
    );
}

#[test]
fn settlements_go_on_while_any_node_is_paused() {
    each_node_in_turn(
        |cluster, node| cluster.pause(&[node]).unwrap(),
        |cluster, node| cluster.resume(&[node]).unwrap(),
    );
}

#[test]
fn settlements_go_on_while_every_disk_is_replaced_in_turn() {
    each_node_in_turn(
        |cluster, node| cluster.kill(&[node]).and_then(|()| cluster.wipe(node)).unwrap(),
        |cluster, node| cluster.restart(&[node]).unwrap(),
    );
}

#[test]
fn a_node_that_is_asked_to_stop_hands_its_kernels_over() {
    // So that a busy machine causes no election of its own.
    let mut cluster = setup(3, KERNELS).flags(["--election-ms", "5000"]).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    let leader = cluster.leader(0).unwrap();
    let earlier = cluster.log(leader).unwrap().len();
    cluster.terminate(&[leader]).unwrap();

    // Its peers would also elect a leader as soon as its connections closed, so only it can tell.
    let last_words = cluster.log(leader).unwrap().split_off(earlier);
    assert!(last_words.contains("kernel 0: no longer leads"), "{last_words}");
    let description = cluster.describe().unwrap();
    let is_led = |kernel: &Kernel| kernel.leader.is_some_and(|it| it != leader);
    assert!(description.kernels.iter().all(is_led), "{description:#?}");
    trading.goes_on(&mut cluster);
    trading.finish();
}

#[test]
fn every_saved_request_survives_the_kill_of_all_nodes() {
    let mut cluster = start(3, KERNELS);
    let trading = Trading::begin(&mut cluster);
    for round in 0..3 {
        // These are confirmed as saved just before the kill, and are never sent again.
        let firm = |cash: u64| format!("saved-{round}-{cash}");
        let open = |cash| actors::open_firm(&firm(cash), cash, &BTreeMap::new()).until_saved();
        let saved = cluster.send_all((0..300).map(open));
        cluster.kill(&cluster.all()).unwrap();
        cluster.restart(&cluster.all()).unwrap();
        cluster.wait_until_serving().unwrap();

        for (cash, answer) in (0..).zip(saved) {
            let path = format!("/v1/requests/{}", answer.unwrap().request.unwrap());
            let ended = |cluster: &Cluster| {
                Some(cluster.get(1, &path).unwrap()).filter(|it| ![202, 503].contains(&it.status))
            };
            body(&cluster.wait_for("a saved request to end", ended).unwrap(), 200);
            assert_eq!(cluster.result::<Balance>(&actors::balance(firm(cash))).unwrap().cash, cash);
        }
        trading.goes_on(&mut cluster);
    }
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
