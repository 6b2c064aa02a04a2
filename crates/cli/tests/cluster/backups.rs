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
