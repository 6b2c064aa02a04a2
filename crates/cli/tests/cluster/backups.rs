//! Copies of data folders that are started while the cluster runs.

use std::process::Command;

use crank_harness::{Cluster, PATIENCE};

use crate::stage::{is_open, open_firm_on, setup, start};

/// Starts a copy of each node's folder at another address, with only the copies as seeds.
fn copies_are_refused(mut cluster: Cluster) {
    let firm = open_firm_on(&cluster, 0);
    let copy = |cluster: &Cluster, node| cluster.folder().join(format!("copy-{node}"));
    cluster.kill(&cluster.all()).unwrap();
    for node in cluster.all() {
        let folders = [&cluster.node(node).data_dir, &copy(&cluster, node)];
        assert!(Command::new("cp").arg("-R").args(folders).status().unwrap().success());
    }
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();

    let elsewhere = |node| cluster.node(node).peer.replace("127.0.0.1", "127.0.0.2");
    // A supervisor starts the first copy once more.
    for node in [1, 2, 3, 1] {
        let mut line = cluster.node(node).command.clone();
        for (flag, value) in [
            ("--data-dir", copy(&cluster, node).display().to_string()),
            ("--advertise", elsewhere(node)),
            ("--seeds", [1, 2, 3].map(elsewhere).join(",")),
        ] {
            let at = line.iter().position(|word| word == flag).unwrap();
            line[at + 1] = value;
        }
        let http = line.iter().position(|word| word == "--http").unwrap() + 1;
        line[http] = line[http].replace("127.0.0.1", "127.0.0.2");
        line.splice(..0, ["timeout".to_owned(), PATIENCE.as_secs().to_string()]);
        let ran = cluster.run(&line).unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        let refusal = format!("node {node} still runs at {}", cluster.node(node).peer);
        assert!(!ran.status.success() && said.contains(&refusal), "{said}");
    }
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn trying_a_backup_does_not_stop_the_cluster() {
    copies_are_refused(start(3, 1));
}

#[test]
fn trying_a_backup_does_not_stop_a_secure_cluster() {
    copies_are_refused(setup(3, 1).flags(["--secure"]).start().unwrap());
}

/// Kills node 3, and gives it a copy of its folder. Returns the command that starts it on the first.
fn leave_a_folder_behind(cluster: &mut Cluster) -> Vec<String> {
    cluster.kill(&[3]).unwrap();
    let (line, copy) = (cluster.node(3).command.clone(), cluster.folder().join("copy"));
    let copied = Command::new("cp").arg("-R").args([&cluster.node(3).data_dir, &copy]).status();
    assert!(copied.unwrap().success());
    cluster.set_flag(3, "--data-dir", copy.to_str().unwrap()).unwrap();
    [vec!["timeout".to_owned(), PATIENCE.as_secs().to_string()], line].concat()
}

#[track_caller]
pub fn is_refused(cluster: &Cluster, line: &[String], reason: &str) {
    let ran = cluster.run(line).unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.code() == Some(2) && said.contains(reason), "{said}");
}

#[test]
fn a_folder_that_a_move_has_left_behind_is_refused_even_while_the_node_is_down() {
    let mut cluster = start(3, 1);
    let firm = open_firm_on(&cluster, 0);
    let left_behind = leave_a_folder_behind(&mut cluster);
    let copy = cluster.folder().join("copy").display().to_string();
    let moved = cluster.add_node(&[("--data-dir", &copy)]).unwrap();
    let is_listed = |cluster: &Cluster| {
        let listed: serde_json::Value = cluster.get(1, "/v1/nodes").ok()?.json().ok()?;
        (listed["nodes"][2]["peer"] == *cluster.node(moved).peer).then_some(())
    };
    cluster.wait_for("the map to have the new address", is_listed).unwrap();

    is_refused(&cluster, &left_behind, "node 3 still runs at");
    cluster.kill(&[moved]).unwrap();
    (0..2).for_each(|_| is_refused(&cluster, &left_behind, "was copied or left behind"));
    assert!(is_open(&cluster, &firm));
}

#[test]
fn a_copy_that_advertises_its_original_s_address_is_refused() {
    let mut cluster = start(3, 1);
    let mut clone = leave_a_folder_behind(&mut cluster);
    cluster.restart(&[3]).and_then(|()| cluster.wait_until_serving()).unwrap();
    let http = clone.iter().position(|word| word == "--http").unwrap() + 1;
    clone[http] = "127.0.0.1:0".into();
    clone.extend(["--peer-listen".into(), "127.0.0.1:0".into()]);
    is_refused(&cluster, &clone, "node 3 still runs at");
    cluster.wait_until_serving().unwrap();
}

/// Has a node listen at another address, from its next start on.
pub fn readdress(cluster: &mut Cluster, node: u64) -> String {
    let address = cluster.node(node).peer.replace("127.0.0.1", "127.0.0.2");
    cluster.set_flag(node, "--advertise", &address).unwrap();
    address
}

/// Tries a copy of a stopped node at a new address, and gives that up. Returns the command that starts the copy.
fn try_a_move(cluster: &mut Cluster, node: u64) -> Vec<String> {
    let (original, copy) = (cluster.node(node).clone(), cluster.folder().join("copy"));
    let copied = Command::new("cp").arg("-R").args([&original.data_dir, &copy]).status();
    assert!(copied.unwrap().success());
    cluster.set_flag(node, "--data-dir", copy.to_str().unwrap()).unwrap();
    readdress(cluster, node);
    let line = cluster.node(node).command.clone();
    cluster.restart(&[node]).unwrap();
    let has_tried = |cluster: &Cluster| {
        let waits = cluster.log(node).ok()?.contains("waits to move");
        (waits || cluster.get(node, "/v1/cluster").is_ok()).then_some(())
    };
    cluster.wait_for("the copy to wait or run", has_tried).unwrap();
    cluster.kill(&[node]).unwrap();
    cluster.set_flag(node, "--data-dir", original.data_dir.to_str().unwrap()).unwrap();
    cluster.set_flag(node, "--advertise", &original.peer).unwrap();
    [vec!["timeout".to_owned(), PATIENCE.as_secs().to_string()], line].concat()
}

#[test]
fn a_move_that_was_given_up_displaces_nobody() {
    let mut cluster = start(3, 1);
    cluster.kill(&cluster.all()).unwrap();
    let line = try_a_move(&mut cluster, 3);
    cluster.restart(&[1, 2, 3]).and_then(|()| cluster.wait_until_serving()).unwrap();
    cluster.kill(&[3]).unwrap();
    is_refused(&cluster, &line, "was copied or left behind");
}

#[test]
fn a_lone_witness_of_a_move_that_was_given_up_displaces_nobody() {
    let mut cluster = start(5, 1);
    cluster.kill(&[2, 3, 4, 5]).unwrap();
    try_a_move(&mut cluster, 3);
    cluster.restart(&[2, 3, 4, 5]).and_then(|()| cluster.wait_until_serving()).unwrap();
}

#[test]
fn a_whole_secure_cluster_moves_and_its_nodes_find_each_other_through_one_seed() {
    let mut cluster = setup(5, 1).flags(["--secure"]).start().unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&cluster.all()).unwrap();
    let seed = readdress(&mut cluster, 1);
    for node in cluster.all() {
        readdress(&mut cluster, node);
        cluster.set_flag(node, "--seeds", &seed).unwrap();
    }
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn the_last_disk_moves_once_empty_nodes_answer_for_the_others() {
    for flags in [None, Some("--secure")] {
        let mut cluster = setup(5, 1).flags(flags).start().unwrap();
        cluster.kill(&cluster.all()).unwrap();
        readdress(&mut cluster, 1);
        [2, 5].into_iter().for_each(|node| cluster.wipe(node).unwrap());
        cluster.restart(&[1, 2, 5]).unwrap();
        cluster.wait_for("node 1 to run", |cluster| cluster.get(1, "/healthz").ok()).unwrap();
    }
}

/// `journal/bugs/k7-copy-counts-as-a-move.md` shows that this cannot be told from a move after a crash.
#[test]
#[should_panic(expected = "the original was displaced")]
fn a_copy_of_a_node_that_answers_nobody_does_not_displace_it() {
    let mut cluster = start(3, 1);
    let copy = cluster.folder().join("copy");
    cluster.pause(&[3]).unwrap();
    let copied = Command::new("cp").arg("-R").args([&cluster.node(3).data_dir, &copy]).status();
    assert!(copied.unwrap().success());
    let started = cluster.add_node(&[("--data-dir", copy.to_str().unwrap())]);
    assert!(started.is_err(), "the original was displaced");
}

/// `journal/bugs/k11-two-machines-as-one-node.md` shows that this cannot be told from a restart.
#[test]
#[should_panic(expected = "the folder that was left behind serves")]
fn folders_that_are_left_behind_and_are_a_majority_by_themselves_do_not_serve() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.terminate(&[1]).unwrap();
    try_a_move(&mut cluster, 1);
    cluster.restart(&[1]).unwrap();
    let serves = cluster.wait_until_serving().is_ok() && is_open(&cluster, &firm);
    assert!(!serves, "the folder that was left behind serves");
}
