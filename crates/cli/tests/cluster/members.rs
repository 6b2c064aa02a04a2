//! Who is a member: disks that are replaced or come back, nodes that are removed, and wiped seeds.

use std::fs;
use std::path::PathBuf;

use crank_client::Method;
use crank_client::api::{Kernel, Outcome, Replica, ReplicaState};
use crank_harness::{Cluster, PATIENCE};
use serde_json::Value;

use crate::stage::{crank, hosts, is_open, open_firm_on, problem, replica, setup, start};

/// Replaces node 3's machine by an empty one, and returns where its old disk is.
fn replace_node_three(cluster: &mut Cluster) -> PathBuf {
    let old = cluster.folder().join("old");
    cluster.kill(&[3]).unwrap();
    fs::rename(&cluster.node(3).data_dir, &old).unwrap();
    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
    old
}

fn cluster_of(cluster: &Cluster, node: u64) -> Option<Value> {
    let file = fs::read(cluster.node(node).data_dir.join("identity.json")).ok()?;
    Some(serde_json::from_slice::<Value>(&file).ok()?["content"]["identity"]["cluster"].clone())
}

#[test]
fn a_disk_that_was_replaced_is_turned_away_at_another_address_even_by_peers_that_have_restarted() {
    let mut cluster = start(3, 1);
    let old = replace_node_three(&mut cluster);
    let firm = open_firm_on(&cluster, 0);
    // Only the disks of nodes 1 and 2 now know of the successor.
    cluster.kill(&[1, 2, 3]).and_then(|()| cluster.restart(&[1, 2])).unwrap();

    let mut line = cluster.node(3).command.clone();
    for (flag, value) in [
        ("--data-dir", old.display().to_string()),
        ("--advertise", cluster.node(3).peer.replace("127.0.0.1", "127.0.0.2")),
    ] {
        let at = line.iter().position(|word| word == flag).unwrap();
        line[at + 1] = value;
    }
    line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);
    let is_turned_away = |cluster: &Cluster| {
        let ran = cluster.run(&line).unwrap();
        let said = String::from_utf8_lossy(&ran.stderr).into_owned();
        assert!(ran.status.code() == Some(2) && said.contains("starts only there"), "{said}");
        said
    };
    is_turned_away(&cluster);
    // It remembers that, and serves nobody when it starts again.
    assert!(!is_turned_away(&cluster).contains("serves clients"));

    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn a_replaced_disk_that_is_put_back_in_its_successor_s_place_catches_up() {
    let mut cluster = start(3, 1);
    let old = replace_node_three(&mut cluster);
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[3]).and_then(|()| cluster.wipe(3)).unwrap();
    fs::rename(old, &cluster.node(3).data_dir).unwrap();
    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
    cluster.kill(&[1]).unwrap();
    assert!(is_open(&cluster, &firm));
}

/// Node 2 is away while the successor helps to commit. Then it is the only one that still has its disk.
#[test]
fn a_replaced_disk_that_is_put_back_cannot_say_that_nothing_was_lost() {
    let mut cluster = start(3, 1);
    let old = replace_node_three(&mut cluster);
    cluster.kill(&[2]).unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1, 3]).and_then(|()| cluster.wipe(1)).and_then(|()| cluster.wipe(3)).unwrap();
    fs::rename(old, &cluster.node(3).data_dir).unwrap();
    cluster.restart(&[1, 2, 3]).unwrap();
    let is_shut = |cluster: &Cluster| {
        let Replica { state, reason, .. } = replica(cluster, 0, 3)?;
        let is_shut = reason.is_some_and(|it| it.starts_with("shut"));
        (is_shut || state == ReplicaState::Serving).then_some(is_shut)
    };
    let is_shut = cluster.wait_for("the kernel to shut or serve", is_shut).unwrap();
    assert!(is_shut, "it serves; whether it has the firm: {}", is_open(&cluster, &firm));
}

#[test]
fn a_lost_disk_that_is_found_again_lets_a_recovery_lose_nothing() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.kill(&[1]).unwrap();
    let (firm, found) = (open_firm_on(&cluster, 0), cluster.folder().join("found"));
    cluster.kill(&[2, 3]).and_then(|()| cluster.wipe(2)).unwrap();
    fs::rename(&cluster.node(3).data_dir, &found).unwrap();
    cluster.restart(&[1, 2, 3]).unwrap();
    let is_shut =
        |cluster: &Cluster| replica(cluster, 0, 1)?.reason?.starts_with("shut").then_some(());
    cluster.wait_for("the kernel to say that it is shut", is_shut).unwrap();

    cluster.kill(&[3]).and_then(|()| cluster.wipe(3)).unwrap();
    fs::rename(found, &cluster.node(3).data_dir).unwrap();
    cluster.restart(&[3]).unwrap();
    let is_back = |cluster: &Cluster| {
        let Replica { reason, committed, .. } = replica(cluster, 0, 3)?;
        (reason?.starts_with("shut") && committed? > 0).then_some(())
    };
    cluster.wait_for("the disk to be back", is_back).unwrap();
    crate::lost_disks::recover(&mut cluster, &[]);
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}

fn a_node_joins_after_a_recovery(mut cluster: Cluster) {
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[2, 3]).and_then(|()| cluster.wipe(2)).and_then(|()| cluster.wipe(3)).unwrap();
    cluster.restart(&[2, 3]).unwrap();
    let is_shut = |cluster: &Cluster| {
        let says_so = |it: &Replica| it.reason.as_ref().is_some_and(|it| it.starts_with("shut"));
        let is_shut = |it: &Kernel| it.leader.is_none() && it.replicas.iter().any(says_so);
        cluster.describe().ok()?.all_kernels().all(is_shut).then_some(())
    };
    cluster.wait_for("the kernels to say that they are shut", is_shut).unwrap();
    crate::lost_disks::recover(&mut cluster, &[]);

    cluster.add_node(&[]).unwrap();
    let find = |cluster: &Cluster| {
        cluster.describe().ok()?.nodes.iter().find(|it| it.id > 3 && it.up).map(|it| it.id)
    };
    let newcomer = cluster.wait_for("the newcomer to be up", find).unwrap();
    crank(&cluster, &["nodes", "drain", "3"]);
    let serves = |cluster: &Cluster| {
        let is_it = |it: &Replica| it.node == newcomer && it.state == ReplicaState::Serving;
        cluster.describe().ok()?.all_kernels().all(|it| it.replicas.iter().any(is_it)).then_some(())
    };
    cluster.wait_for("the newcomer to serve both kernels", serves).unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn a_node_can_join_a_recovered_cluster() {
    a_node_joins_after_a_recovery(start(3, 1));
}

#[test]
fn a_node_can_join_a_recovered_secure_cluster() {
    let cluster = setup(3, 1).flags(["--secure"]).start().unwrap();
    a_node_joins_after_a_recovery(cluster);
}

#[test]
fn no_removal_is_accepted_where_a_kernel_has_lost_its_majority() {
    let mut cluster = start(8, 1);
    let firm = open_firm_on(&cluster, 0);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    cluster.kill(&[2, 3]).unwrap();
    let expelled = cluster.http(8, (Method::POST, "/v1/nodes/2/expel"), &[], "").unwrap();
    assert!(problem(&expelled, 409, Outcome::Refused).detail.contains("crank recover"));
    for force in [None, Some("--force")] {
        let ran = cluster.crank().args(["nodes", "remove", "2", "3"]).args(force).output().unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(ran.status.code() == Some(1) && said.contains("crank recover"), "{said}");
    }

    cluster.restart(&[2, 3]).unwrap();
    assert!(is_open(&cluster, &firm));
    cluster.wait_until_serving().unwrap();
    cluster.kill(&[3]).unwrap();
    crank(&cluster, &["nodes", "remove", "--force", "3"]);
}

#[test]
fn seeds_that_are_all_wiped_join_the_cluster_that_runs() {
    let mut cluster = start(3, 1);
    (0..4).for_each(|_| _ = cluster.add_node(&[]).unwrap());
    crank(&cluster, &["nodes", "drain", "1", "2", "3"]);
    let ours = cluster_of(&cluster, 4);
    // With the control kernel down, no survey dials the seeds.
    let keepers = hosts(&cluster.wait_until_serving().unwrap().control.unwrap());
    cluster.kill(&[1, 2, 3]).and_then(|()| cluster.kill(&keepers)).unwrap();
    (1..=3).for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[3, 2, 1]).unwrap();
    for node in 1..=3 {
        let joined = cluster.wait_for("a seed to join", |cluster| cluster_of(cluster, node));
        assert_eq!(joined.ok(), ours);
    }
}

#[test]
fn a_node_is_not_ready_while_its_replica_of_the_control_kernel_is_blank() {
    let mut cluster = start(5, 1);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    cluster.kill(&[3, 4, 5]).and_then(|()| cluster.wipe(5)).unwrap();
    cluster.restart(&[5]).unwrap();
    let takes_traffic =
        |cluster: &Cluster| cluster.get(5, "/readyz/traffic").ok().filter(|it| it.status == 200);
    cluster.wait_for("node 5 to take traffic", takes_traffic).unwrap();
    assert_eq!(cluster.get(5, "/readyz").unwrap().status, 503);
    cluster.restart(&[3, 4]).unwrap();
    let is_ready = |cluster: &Cluster| cluster.get(5, "/readyz").ok().filter(|it| it.status == 200);
    cluster.wait_for("node 5 to be ready", is_ready).unwrap();
}
