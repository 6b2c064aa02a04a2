//! A kernel without a majority refuses new input, and messages to it wait.

use std::thread;
use std::time::Duration;

use crank_client::api::Outcome;
use crank_harness::Cluster;
use serde_json::json;
use tidewater::actors;

use crate::stage::{
    Act, expect_notices, fresh_id, hosts, is_open, open_firm_on, post, problem, start, try_to_open,
};

/// From this long after the loss, the promise is `refused`. Before it, `unknown` is allowed too.
const GRACE: Duration = Duration::from_secs(2);
const NOTICES: u64 = 5_000;

fn lose_a_majority(leader_survives: bool, lose: Act, regain: Act) {
    let mut cluster = start(5, 5);
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let (victim, leader) = (0, cluster.leader(0).unwrap());
    let mut lost = hosts(&kernels[0]);
    lost.sort_by_key(|&node| (node == leader) == leader_survives);
    lost.truncate(2);
    let keeps_a_majority =
        |hosts: Vec<u64>| hosts.iter().filter(|it| lost.contains(it)).count() < 2;
    let sender = kernels.iter().find(|kernel| keeps_a_majority(hosts(kernel))).unwrap().id;
    let (drill, firm) = (fresh_id(&cluster, sender, "drill"), open_firm_on(&cluster, victim));
    cluster.send(&actors::flood(&drill, &firm, NOTICES, 0)).unwrap();

    lose(&mut cluster, &lost).unwrap();
    thread::sleep(GRACE);
    let try_to_open = |node| {
        let firm = fresh_id(&cluster, victim, "firm");
        let argument = r#"{"cash": 1, "holdings": {}}"#;
        (post(&cluster, node, &format!("firm/{firm}/open"), &[], argument), firm)
    };
    let refused: Vec<_> = thread::scope(|scope| {
        let nodes = cluster.running().repeat(4).into_iter();
        let tries: Vec<_> = nodes.map(|node| scope.spawn(move || try_to_open(node))).collect();
        tries.into_iter().map(|tried| tried.join().unwrap()).collect()
    });
    refused.iter().for_each(|(response, _)| drop(problem(response, 503, Outcome::Refused)));
    // The sender's kernel still works. What it sends to the victim waits, unless the loss has left too much of the first flood waiting.
    let argument = json!({"firm": firm, "count": NOTICES, "spin": 0}).to_string();
    let is_admitted = |cluster: &Cluster| {
        let (node, key) = (cluster.running()[0], [("idempotency-key", "second")]);
        let response = post(cluster, node, &format!("drill/{drill}/flood"), &key, &argument);
        let is_full = || problem(&response, 429, Outcome::Refused).detail.contains("much waiting");
        (response.status == 200 || response.status == 429 && is_full())
            .then_some(response.status == 200)
    };
    let is_admitted = cluster.wait_for("the sender's kernel to answer", is_admitted).unwrap();

    regain(&mut cluster, &lost).unwrap();
    cluster.wait_until_serving().unwrap();
    if !is_admitted {
        cluster.send(&actors::flood(&drill, &firm, NOTICES, 0)).unwrap();
    }
    expect_notices(&mut cluster, &drill, &firm, 2 * NOTICES);
    // A call through each node flushes out whatever that node may still hold for the victim.
    for node in cluster.all() {
        let path = format!("drill/{}/relay", fresh_id(&cluster, victim, "drill"));
        let answered =
            |cluster: &Cluster| post(cluster, node, &path, &[], r#"{"path": []}"#).status;
        cluster.wait_for("an answer", |cluster| (answered(cluster) == 200).then_some(())).unwrap();
    }
    for (_, firm) in &refused {
        assert!(!is_open(&cluster, firm), "firm/{firm} was refused, and opened all the same");
    }
}

#[test]
fn a_flood_for_a_kernel_without_a_majority_is_admitted_if_nothing_waits_for_that_yet() {
    let mut cluster = start(5, 5);
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let lost = &hosts(&kernels[0])[..2];
    let keeps_a_majority = |hosts: Vec<u64>| !lost.iter().all(|it| hosts.contains(it));
    let sender = kernels.iter().find(|kernel| keeps_a_majority(hosts(kernel))).unwrap().id;
    let (drill, firm) = (fresh_id(&cluster, sender, "drill"), open_firm_on(&cluster, 0));
    cluster.kill(lost).unwrap();
    thread::sleep(GRACE);
    cluster.send(&actors::flood(&drill, &firm, NOTICES, 0)).unwrap();
    cluster.restart(lost).unwrap();
    cluster.wait_until_serving().unwrap();
    expect_notices(&mut cluster, &drill, &firm, NOTICES);
}

#[test]
fn a_leader_whose_followers_are_killed_refuses() {
    lose_a_majority(true, Cluster::kill, Cluster::restart);
}

#[test]
fn a_follower_whose_peers_are_killed_refuses() {
    lose_a_majority(false, Cluster::kill, Cluster::restart);
}

#[test]
fn a_leader_whose_followers_are_paused_refuses() {
    lose_a_majority(true, Cluster::pause, Cluster::resume);
}

#[test]
fn a_follower_whose_peers_are_paused_refuses() {
    lose_a_majority(false, Cluster::pause, Cluster::resume);
}

#[test]
fn after_a_power_cut_beside_a_demoted_node_the_refusal_names_a_remedy_that_loses_nothing() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.kill(&[3]).unwrap();
    let is_demoted = |cluster: &Cluster| {
        let logs: String = (1..=2).map(|node| cluster.log(node).unwrap()).collect();
        let ends = |line: &&str| line.contains("ends the change") && line.contains("demoted 3");
        (logs.lines().filter(ends).count() >= 2).then_some(())
    };
    cluster.wait_for("both kernels to demote node 3", is_demoted).unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1, 2]).and_then(|()| cluster.restart(&[1, 2])).unwrap();
    let names_it = |cluster: &Cluster| {
        let refusal = problem(
            &try_to_open(cluster, 1, "late").ok().filter(|it| it.status == 503)?,
            503,
            Outcome::Refused,
        );
        refusal.detail.contains("crank nodes lost").then_some(())
    };
    cluster.wait_for("a refusal that names the remedy", names_it).unwrap();

    // `lost_nodes.rs` runs that command. An empty node at the same address does as well.
    cluster.wipe(3).and_then(|()| cluster.restart(&[3])).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}
