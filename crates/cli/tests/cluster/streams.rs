//! Messages between kernels arrive exactly once and in order, whichever leader dies.

use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::Relay;
use tidewater::actors::{self, Balance};

use crate::stage::{Act, expect_notices, fresh_id, hosts, open_firm_on, start};

const NOTICES: u64 = 8_000;

/// A kernel that shares no node with kernel 0, and the nodes of kernel 0.
fn apart_from_the_first(cluster: &mut Cluster) -> (u32, Vec<u64>) {
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let away = hosts(&kernels[0]);
    let apart = kernels.iter().find(|kernel| hosts(kernel).iter().all(|it| !away.contains(it)));
    (apart.expect("two kernels share no node").id, away)
}

fn wait_for_more_notices(cluster: &mut Cluster, firm: &str, than: u64) {
    let has_more = |cluster: &Cluster| {
        (cluster.result::<Balance>(&actors::balance(firm)).unwrap().notices > than).then_some(())
    };
    cluster.wait_for("the first notices", has_more).unwrap();
}

/// The receiver is away while the sender sends, so every message is certain to be unacknowledged
/// when the sender's leader is killed.
fn kill_the_sender_with_thousands_unacknowledged(lose: Act, regain: Act) {
    let mut cluster = start(6, 6);
    let (receiver, (sender, away)) = (0, apart_from_the_first(&mut cluster));
    let (drill, firm) = (fresh_id(&cluster, sender, "drill"), open_firm_on(&cluster, receiver));

    for round in 0..3 {
        cluster.send(&actors::flood(&drill, &firm, 0, 0)).unwrap();
        let leader = cluster.leader(sender).unwrap();
        lose(&mut cluster, &away).unwrap();
        cluster.send(&actors::flood(&drill, &firm, NOTICES, 0)).unwrap();
        cluster.kill(&[leader]).unwrap();
        regain(&mut cluster, &away).unwrap();

        expect_notices(&mut cluster, &drill, &firm, round * (NOTICES + 1) + NOTICES);
        cluster.restart(&[leader]).unwrap();
        cluster.wait_until_serving().unwrap();
    }
}

/// The old leader's packets lie in the frozen receiver's sockets, and the new one has them too.
#[test]
fn a_new_leader_does_not_repeat_what_arrived_unacknowledged() {
    kill_the_sender_with_thousands_unacknowledged(Cluster::pause, Cluster::resume);
}

#[test]
fn a_new_leader_sends_again_what_never_arrived() {
    kill_the_sender_with_thousands_unacknowledged(Cluster::kill, Cluster::restart);
}

/// A new leader asks where the receiver stands, so in the two tests above nothing arrives twice. Here
/// the network keeps the dead leader's packets until its successor has sent the same ones.
#[test]
fn a_dead_leaders_packets_that_arrive_late_are_not_applied_again() {
    let mut cluster = start(6, 6);
    let network = cluster.interpose().unwrap();
    let (receiver, (sender, away)) = (0, apart_from_the_first(&mut cluster));
    let (drill, firm) = (fresh_id(&cluster, sender, "drill"), open_firm_on(&cluster, receiver));

    for sent in (0..3).map(|round| round * (NOTICES + 3)) {
        // This opens the connection that is to be cut, and shows each leader who the other is.
        expect_notices(&mut cluster, &drill, &firm, sent);
        let leader = cluster.leader(sender).unwrap();
        network.cut(away.iter().flat_map(|&node| [(leader, node), (node, leader)]));
        cluster.send(&actors::flood(&drill, &firm, NOTICES, 0)).unwrap();
        cluster.kill(&[leader]).unwrap();
        wait_for_more_notices(&mut cluster, &firm, sent + 1);
        // The way back stays shut: a byte for the dead node would close the connection too soon.
        network.mend(away.iter().map(|&node| (leader, node)));
        expect_notices(&mut cluster, &drill, &firm, sent + 1 + NOTICES);
        network.heal(false);

        cluster.restart(&[leader]).unwrap();
        cluster.wait_until_serving().unwrap();
        expect_notices(&mut cluster, &drill, &firm, sent + 2 + NOTICES);
    }
}

/// Here the stream is flowing at each kill, so some messages are applied and not yet acknowledged.
#[test]
fn leaders_at_both_ends_die_in_the_middle_of_a_flood() {
    const NOTICES: u64 = 100_000;
    let (sender, receiver) = (0, 1);
    let mut cluster = start(3, 2);
    let (drill, firm) = (fresh_id(&cluster, sender, "drill"), open_firm_on(&cluster, receiver));

    let mut sent = 0;
    for kernel in [sender, receiver, sender] {
        let (leader, flood) =
            (cluster.leader(kernel).unwrap(), actors::flood(&drill, &firm, NOTICES, 2_000));
        cluster.send(&flood.clone().until_saved()).unwrap();
        wait_for_more_notices(&mut cluster, &firm, sent);
        cluster.kill(&[leader]).unwrap();

        assert_eq!(cluster.result::<Value>(&flood).unwrap(), json!({"sent": NOTICES}));
        expect_notices(&mut cluster, &drill, &firm, sent + NOTICES);
        sent += NOTICES + 1;
        cluster.restart(&[leader]).unwrap();
        cluster.wait_until_serving().unwrap();
    }
}

#[test]
fn a_call_passes_through_twelve_kernels_and_is_answered() {
    let cluster = start(3, 12);
    let credentials = Default::default();
    let relay = Relay { url: cluster.urls(), credentials, kernels: 12, calls: 5, seed: Some(1) };
    let mut report = relay.run().unwrap();
    report.kernels.sort();
    assert!(report.ok && report.kernels == Vec::from_iter(0..12), "{report}");
}
