//! Kernels that wait for a dead node, and the command that ends that.

use crank_client::Method;
use crank_harness::Cluster;

use crate::stage::{crank, is_open, open_firm_on, replica, setup, start};

fn wait_for_the_remedy(cluster: &mut Cluster) {
    let names_it = |cluster: &Cluster| {
        let said = cluster.crank().arg("status").output().ok()?.stdout;
        String::from_utf8_lossy(&said).contains("crank nodes lost 3").then_some(())
    };
    cluster.wait_for("the status to name the remedy", names_it).unwrap();
}

fn give_up_node_three(cluster: &mut Cluster, firm: &str) {
    wait_for_the_remedy(cluster);
    crank(cluster, &["nodes", "lost", "3"]);
    cluster.wait_until_serving().unwrap();
    assert!(is_open(cluster, firm));
}

#[test]
fn two_of_three_go_on_after_a_power_cut_and_the_third_catches_up_if_it_does_return() {
    for flags in [None, Some("--secure")] {
        let mut cluster = setup(3, 1).flags(flags).start().unwrap();
        let firm = open_firm_on(&cluster, 0);
        cluster.kill(&[1, 2, 3]).and_then(|()| cluster.restart(&[1, 2])).unwrap();
        let is_up = |it: &Cluster| replica(it, 0, 1)?.reason.zip(replica(it, 0, 2)?.reason);
        cluster.wait_for("both nodes to run", is_up).unwrap();
        give_up_node_three(&mut cluster, &firm);

        // The order outlasts a restart.
        cluster.kill(&[1, 2]).and_then(|()| cluster.restart(&[1, 2])).unwrap();
        cluster.wait_until_serving().unwrap();
        cluster.restart(&[3]).and_then(|()| cluster.wait_until_serving()).unwrap();

        // It ends with the node's return.
        cluster.kill(&[1, 2, 3]).and_then(|()| cluster.restart(&[1, 2])).unwrap();
        let awaits_it = |it: &Cluster| replica(it, 0, 1)?.reason.filter(|it| it.contains("node 3"));
        cluster.wait_for("node 1 to wait for node 3", awaits_it).unwrap();
    }
}

#[test]
fn a_kernel_whose_voter_has_died_while_another_member_was_demoted_says_what_ends_the_wait() {
    for is_replaced in [false, true] {
        let mut cluster = start(3, 1);
        cluster.kill(&[2]).unwrap();
        let firm = open_firm_on(&cluster, 0);
        let is_demoted = |cluster: &Cluster| {
            let logs = cluster.log(1).ok()? + &cluster.log(3).ok()?;
            logs.split_once("demotes a voter")?.1.contains("ends the change").then_some(())
        };
        cluster.wait_for("node 2 to be demoted", is_demoted).unwrap();
        cluster.kill(&[3]).and_then(|()| cluster.restart(&[2])).unwrap();
        let says_so =
            |it: &Cluster| replica(it, 0, 1)?.reason.filter(|it| it.contains("crank nodes lost"));
        cluster.wait_for("node 1 to name the remedy", says_so).unwrap();
        match is_replaced {
            true => cluster.wipe(3).and_then(|()| cluster.restart(&[3])).unwrap(),
            false => drop(crank(&cluster, &["nodes", "lost", "3"])),
        }
        cluster.wait_until_serving().unwrap();
        assert!(is_open(&cluster, &firm));
    }
}

#[test]
fn no_kernel_waits_for_a_node_that_was_removed_by_force() {
    let mut cluster = start(3, 1);
    let firm = open_firm_on(&cluster, 0);
    let post = |cluster: &Cluster, path, body| {
        assert_eq!(cluster.http(1, (Method::POST, path), &[], body).unwrap().status, 200);
    };
    // A removal needs a fourth node. That is down, so node 3 keeps its seats.
    post(&cluster, "/v1/policy", r#"{"balance": false}"#);
    let spare = cluster.add_node(&[]).unwrap();
    let has_joined = |it: &Cluster| it.describe().ok().filter(|it| it.nodes.len() == 4);
    cluster.wait_for("the fourth node", has_joined).unwrap();
    cluster.wait_until_serving().and_then(|_| cluster.kill(&[3, spare])).unwrap();
    post(&cluster, "/v1/nodes/3/expel", "");
    cluster.terminate(&[1, 2]).and_then(|()| cluster.restart(&[1, 2])).unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn no_node_that_answers_is_given_up_nor_most_of_a_kernel() {
    let mut cluster = start(3, 1);
    let is_refused = |cluster: &Cluster, nodes: &[&str], reason: &str| {
        let ran = cluster.crank().args(["nodes", "lost"]).args(nodes).output().unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(ran.status.code() == Some(1) && said.contains(reason), "{said}");
    };
    cluster.kill(&[2, 3]).unwrap();
    is_refused(&cluster, &["1"], "node 1 answers");
    is_refused(&cluster, &["9"], "there is no node 9");
    is_refused(&cluster, &["2", "3"], "most disks of kernel 0");
    crank(&cluster, &["nodes", "lost", "3"]);
    is_refused(&cluster, &["2"], "most disks of kernel 0");
    cluster.restart(&[2, 3]).and_then(|()| cluster.wait_until_serving()).unwrap();
}

#[test]
fn giving_up_a_node_fails_if_that_leaves_a_kernel_shut() {
    let mut cluster = start(3, 1);
    open_firm_on(&cluster, 0);
    cluster.kill(&[1, 2, 3]).and_then(|()| cluster.wipe(2)).unwrap();
    cluster.restart(&[1, 2]).unwrap();
    wait_for_the_remedy(&mut cluster);
    let ran = cluster.crank().args(["nodes", "lost", "3"]).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.code() == Some(1) && said.contains("is now shut"), "{said}");
}
