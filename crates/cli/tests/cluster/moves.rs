//! A data folder starts only at its node's address, and only `crank nodes move` changes that.

use std::process::Command;

use crank_harness::{Cluster, PATIENCE};
use serde_json::Value;

use crate::stage::{crank, is_open, open_firm_on, setup, start};

const ELSEWHERE: &str = "starts only there";

fn elsewhere(address: &str) -> String {
    address.replace("127.0.0.1", "127.0.0.2")
}

/// Copies a stopped or paused node's folder.
fn copy_of(cluster: &Cluster, node: u64) -> String {
    let copy = cluster.folder().join(format!("copy-{node}"));
    let copied = Command::new("cp").arg("-R").args([&cluster.node(node).data_dir, &copy]).status();
    assert!(copied.unwrap().success());
    copy.display().to_string()
}

/// Runs a node's command with some other flags, which must end for good.
#[track_caller]
fn is_refused(cluster: &Cluster, command: &[String], flags: &[(&str, &str)], reason: &str) {
    let mut line = [&["timeout".to_owned(), PATIENCE.as_secs().to_string()], command].concat();
    for &(flag, value) in [("--http", "127.0.0.1:0")].iter().chain(flags) {
        match line.iter().position(|word| word == flag) {
            Some(at) => line[at + 1] = value.to_owned(),
            None => line.extend([flag, value].map(str::to_owned)),
        }
    }
    let ran = cluster.run(&line).unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.code() == Some(2) && said.contains(reason), "{said}");
}

fn copy_is_refused(cluster: &Cluster, node: u64, copy: &str) {
    let (command, address) = (&cluster.node(node).command, elsewhere(&cluster.node(node).peer));
    is_refused(cluster, command, &[("--data-dir", copy), ("--advertise", &address)], ELSEWHERE);
}

fn copies_are_refused(mut cluster: Cluster) {
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&cluster.all()).unwrap();
    let copies = [1, 2, 3].map(|node| (node, copy_of(&cluster, node)));
    copies.iter().for_each(|(node, copy)| copy_is_refused(&cluster, *node, copy));
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    copies.iter().for_each(|(node, copy)| copy_is_refused(&cluster, *node, copy));
    let namesake = [("--data-dir", &*copies[2].1), ("--peer-listen", "127.0.0.1:0")];
    is_refused(&cluster, &cluster.node(3).command, &namesake, "node 3 still runs at");
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn copies_are_refused_whether_their_nodes_run_or_not() {
    copies_are_refused(start(3, 1));
}

#[test]
fn so_are_those_of_a_secure_cluster() {
    copies_are_refused(setup(3, 1).flags(["--secure"]).start().unwrap());
}

#[test]
fn a_copy_of_a_node_that_answers_nobody_does_not_displace_it() {
    let mut cluster = start(3, 1);
    cluster.pause(&[3]).unwrap();
    copy_is_refused(&cluster, 3, &copy_of(&cluster, 3));
    cluster.resume(&[3]).and_then(|()| cluster.wait_until_serving()).unwrap();
}

#[test]
fn a_folder_waits_while_its_address_does_not_lead_to_it() {
    let mut cluster = start(3, 1);
    cluster.kill(&[3]).and_then(|()| cluster.set_flag(3, "--peer-listen", "127.0.0.1:0")).unwrap();
    let logged = cluster.log(3).unwrap().len();
    cluster.restart(&[3]).unwrap();
    let waits =
        |it: &Cluster| Some(it.log(3).ok()?).filter(|it| it.contains("waits until its address"));
    let log = cluster.wait_for("node 3 to say that it waits", waits).unwrap();
    assert!(!log[logged..].contains("serves clients"), "{log}");
}

/// Starts a copy of a stopped node's folder at the address that it was moved to. Returns its earlier command.
fn start_moved(cluster: &mut Cluster, node: u64, address: &str) -> Vec<String> {
    let (left_behind, copy) = (cluster.node(node).command.clone(), copy_of(cluster, node));
    cluster.set_flag(node, "--data-dir", &copy).unwrap();
    cluster.set_flag(node, "--advertise", address).unwrap();
    cluster.restart(&[node]).and_then(|()| cluster.wait_until_serving()).unwrap();
    left_behind
}

#[test]
fn every_node_moves_in_turn_and_the_folders_that_are_left_behind_are_barred() {
    for flags in [None, Some("--secure")] {
        let mut cluster = setup(3, 1).flags(flags).start().unwrap();
        let firm = open_firm_on(&cluster, 0);
        let addresses = [1, 2, 3].map(|node| elsewhere(&cluster.node(node).peer));
        for (node, address) in (1..).zip(&addresses) {
            cluster.terminate(&[node]).unwrap();
            crank(&cluster, &["nodes", "move", &node.to_string(), address]);
            let left_behind = start_moved(&mut cluster, node, address);
            is_refused(&cluster, &left_behind, &[], ELSEWHERE);
            // It remembers that.
            is_refused(&cluster, &left_behind, &[], ELSEWHERE);
        }
        let is_listed = |cluster: &Cluster| {
            let listed: Value = cluster.get(1, "/v1/nodes").ok()?.json().ok()?;
            listed["nodes"].as_array()?.iter().map(|it| &it["peer"]).eq(&addresses).then_some(())
        };
        cluster.wait_for("the map to have the new addresses", is_listed).unwrap();

        // An empty disk takes the place of the node that is at its address now.
        cluster.kill(&cluster.all()).and_then(|()| cluster.wipe(2)).unwrap();
        for node in cluster.all() {
            cluster.set_flag(node, "--seeds", &addresses.join(",")).unwrap();
        }
        cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
        assert!(is_open(&cluster, &firm));
    }
}

#[test]
fn of_two_copies_of_one_disk_the_one_that_slept_through_a_move_stops() {
    let mut cluster = start(3, 1);
    let (firm, address) = (open_firm_on(&cluster, 0), elsewhere(&cluster.node(3).peer));
    cluster.pause(&[3]).unwrap();
    let copy = copy_of(&cluster, 3);
    crank(&cluster, &["nodes", "move", "3", &address]);
    let moved = cluster.add_node(&[("--data-dir", &copy), ("--advertise", &address)]).unwrap();
    let is_ready = |it: &Cluster| it.get(moved, "/readyz").ok().filter(|it| it.status == 200);
    cluster.wait_for("the copy to be heard", is_ready).unwrap();
    cluster.expect_to_end(&[3]);
    cluster.resume(&[3]).and_then(|()| cluster.wait_until_ended(3)).unwrap();
    assert!(cluster.log(3).unwrap().contains(ELSEWHERE));
    assert!(is_open(&cluster, &firm));
}

#[test]
fn a_lone_node_stops_when_it_is_moved_and_the_folder_that_is_left_behind_does_not_serve() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let (firm, address) = (open_firm_on(&cluster, 0), elsewhere(&cluster.node(1).peer));
    crank(&cluster, &["nodes", "move", "1", &address]);
    cluster.expect_to_end(&[1]);
    cluster.wait_until_ended(1).unwrap();
    let left_behind = start_moved(&mut cluster, 1, &address);
    assert!(is_open(&cluster, &firm));
    cluster.kill(&[1]).unwrap();
    is_refused(&cluster, &left_behind, &[], ELSEWHERE);
}

#[test]
fn a_move_to_another_node_s_address_or_without_the_control_plane_is_refused() {
    let mut cluster = setup(3, 1).flags(["--request-timeout-ms", "2000"]).start().unwrap();
    let fails = |cluster: &Cluster, words: &[&str], reason: &str| {
        let ran = cluster.crank().args(["nodes", "move"]).args(words).output().unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(ran.status.code() == Some(1) && said.contains(reason), "{said}");
    };
    let address = elsewhere(&cluster.node(3).peer);
    fails(&cluster, &["3", &cluster.node(2).peer], "is node 2's");
    fails(&cluster, &["9", &address], "there is no node 9");
    cluster.kill(&[2, 3]).unwrap();
    fails(&cluster, &["3", &address, "--timeout-ms", "5000"], "");
    copy_is_refused(&cluster, 3, &copy_of(&cluster, 3));
}

#[test]
fn a_folder_that_a_local_cluster_has_readdressed_starts_there() {
    let mut cluster = start(3, 1);
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&cluster.all()).unwrap();
    let nodes = [1, 2, 3].map(|id| cluster.node(id).clone());
    let addresses = [2, 3, 1].map(|id| cluster.node(id).peer.clone());
    let places = nodes.iter().zip(&addresses);
    let places = places.map(|(node, to)| (crank_node::NodeId(node.id), (&*node.data_dir, &**to)));
    crank_server::readdress(&places.collect()).unwrap();
    (1..).zip(&addresses).for_each(|(id, to)| cluster.set_flag(id, "--advertise", to).unwrap());
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    assert!(is_open(&cluster, &firm));
}
