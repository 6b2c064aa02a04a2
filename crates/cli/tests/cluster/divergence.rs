//! A replica that computes something else halts before any of it leaves, and says so until repaired.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use crank_client::api::{Outcome, ReplicaState};
use crank_harness::Cluster;
use tidewater::actors::{self, Balance, Trade};

use crate::stage::{
    Trading, body, expect_notices, open_firm_on, post, problem, replica, setup, try_to_open,
    wait_for_lead,
};

fn start(kernels: u32) -> Cluster {
    let mut cluster = setup(3, kernels)
        .flags(["--allow-faults", "--checkpoint-bytes", "200000"])
        .start()
        .unwrap();
    cluster.wait_until_serving().unwrap();
    wait_for_lead(&mut cluster, 1);
    cluster
}

/// Runs a `crank` command on a replica of kernel 0.
fn order(cluster: &Cluster, command: &str, node: u64) {
    let line = format!("{command} --kernel 0 --node {node}");
    let output = cluster.crank().args(line.split(' ')).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Waits until a replica of kernel 0 has halted, and returns the batch that it names.
fn halted_at(cluster: &mut Cluster, node: u64) -> u64 {
    let halted = |cluster: &Cluster| {
        replica(cluster, 0, node).filter(|replica| replica.state == ReplicaState::Halted)
    };
    cluster.wait_for("a replica to halt", halted).unwrap().diverged_at.unwrap()
}

/// Node 1 leads.
fn halts_until_repaired(node: u64) {
    let mut cluster = start(2);
    let firm = cluster.id_on(0, "firm", "f").unwrap();
    order(&cluster, "fault diverge", node);
    let answer = cluster.send(&actors::open_firm(&firm, 1000, &BTreeMap::new())).unwrap();
    let batch = answer.batch.unwrap();

    // The receipt is the majority's, and the altered value is not to be had through any node.
    assert_eq!(answer.hash, Some(cluster.hash_at(3, 0, batch).unwrap()));
    let is_hidden = |cluster: &mut Cluster| {
        for query in [String::new(), format!("?min_batch={batch}")] {
            let path = format!("/v1/actors/firm/{firm}/balance{query}");
            let read =
                |cluster: &Cluster| cluster.get(node, &path).ok().filter(|it| it.status < 500);
            assert_eq!(
                body(&cluster.wait_for("a read", read).unwrap(), 200)["result"]["cash"],
                1000
            );
        }
        let own = cluster.get(node, &format!("/v1/node/kernels/0/batches/{batch}")).unwrap();
        assert_eq!(own.status, 404, "{own:?}");
    };
    assert_eq!(halted_at(&mut cluster, node), batch);
    is_hidden(&mut cluster);
    let status = String::from_utf8(cluster.crank().arg("status").output().unwrap().stdout).unwrap();
    assert!(
        status.contains(&format!("kernel 0 on node {node} is halted (diverged at batch {batch})")),
        "{status}"
    );
    let log = cluster.log(node).unwrap();
    assert!(log.contains(&format!("halted: its hash of batch {batch} differs")), "{log}");

    for stop in [Cluster::kill, Cluster::terminate] {
        stop(&mut cluster, &[node]).unwrap();
        cluster.restart(&[node]).unwrap();
        assert_eq!(halted_at(&mut cluster, node), batch);
        is_hidden(&mut cluster);
    }
    let trading = Trading::begin(&mut cluster);
    // Its other replica, just restarted, gets as far as trading has, and serves.
    let traded = cluster.send(&actors::balance(open_firm_on(&cluster, 1))).unwrap().batch;
    let goes_on = |cluster: &Cluster| {
        replica(cluster, 1, node)
            .filter(|it| it.state == ReplicaState::Serving && it.batch >= traded)
    };
    cluster.wait_for("the node's other replica to go on", goes_on).unwrap();
    assert_eq!(halted_at(&mut cluster, node), batch);

    order(&cluster, "repair", node);
    cluster.wait_until_serving().unwrap();
    // And once more under load, where messages to other kernels wait at its gate too.
    wait_for_lead(&mut cluster, 1);
    order(&cluster, "fault diverge", node);
    assert!(halted_at(&mut cluster, node) > batch);
    trading.goes_on(&mut cluster);
    order(&cluster, "repair", node);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_diverged_leader_halts_until_it_is_repaired() {
    halts_until_repaired(1);
}

#[test]
fn a_diverged_follower_halts_until_it_is_repaired() {
    halts_until_repaired(2);
}

#[test]
fn a_kernel_that_panics_halts_and_the_nodes_other_kernels_go_on() {
    let mut cluster = start(2);
    let has_halted_alone = |cluster: &mut Cluster| {
        let halted = |cluster: &Cluster| {
            replica(cluster, 0, 1).filter(|it| it.state == ReplicaState::Halted)
        };
        let reason = cluster.wait_for("node 1 to halt", halted).unwrap().reason.unwrap();
        assert!(reason.contains("panicked") && reason.contains("as a drill"), "{reason}");
        assert_eq!(cluster.get(1, "/readyz").unwrap().status, 503);
        open_firm_on(cluster, 0);
        let batch = cluster.send(&actors::balance(open_firm_on(cluster, 1))).unwrap().batch;
        let goes_on = |cluster: &Cluster| {
            replica(cluster, 1, 1)
                .filter(|it| it.state == ReplicaState::Serving && it.batch >= batch)
        };
        cluster.wait_for("the node's other replica to go on", goes_on).unwrap();
    };
    order(&cluster, "fault panic", 1);
    open_firm_on(&cluster, 0);
    has_halted_alone(&mut cluster);
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    has_halted_alone(&mut cluster);

    order(&cluster, "repair", 1);
    cluster.wait_until_serving().unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_repaired_halt_does_not_come_back_with_an_old_log() {
    let mut cluster = start(1);
    let (log, old_log) = (cluster.node(3).data_dir.join("log"), cluster.folder().join("old-log"));
    order(&cluster, "fault diverge", 3);
    open_firm_on(&cluster, 0);
    halted_at(&mut cluster, 3);
    cluster.terminate(&[3]).unwrap();
    assert!(Command::new("cp").arg("-R").args([&log, &old_log]).status().unwrap().success());
    cluster.restart(&[3]).unwrap();
    halted_at(&mut cluster, 3);
    order(&cluster, "repair", 3);

    let end_of_old_log = replica(&cluster, 0, 1).unwrap().committed;
    let trading = Trading::begin(&mut cluster);
    let moved_on =
        |cluster: &Cluster| replica(cluster, 0, 3).filter(|it| it.checkpoint > end_of_old_log);
    cluster.wait_for("a checkpoint after the repair", moved_on).unwrap();
    cluster.kill(&[3]).unwrap();
    fs::remove_dir_all(&log).and_then(|()| fs::rename(&old_log, &log)).unwrap();
    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(cluster.log(3).unwrap().matches("halted before the restart").count() >= 2);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn with_no_majority_for_any_hash_nothing_is_released() {
    let mut cluster = start(2);
    let (drill, firm) = (cluster.id_on(0, "drill", "d").unwrap(), open_firm_on(&cluster, 1));
    let notices =
        |cluster: &Cluster| cluster.result::<Balance>(&actors::balance(&firm)).unwrap().notices;
    let released = replica(&cluster, 0, 1).unwrap().committed.unwrap();
    [1, 2].into_iter().for_each(|node| order(&cluster, "fault diverge", node));

    let (path, flood) =
        (format!("drill/{drill}/flood"), format!(r#"{{"firm": "{firm}", "count": 5, "spin": 0}}"#));
    problem(&post(&cluster, 3, &path, &[], &flood), 504, Outcome::Unknown);
    let other = cluster.id_on(0, "firm", "other").unwrap();
    for node in cluster.all() {
        problem(&try_to_open(&cluster, node, &other).unwrap(), 503, Outcome::Refused);
        let replica = replica(&cluster, 0, node).unwrap();
        assert!(
            replica.committed > Some(released) && replica.batch <= Some(released),
            "{replica:?}"
        );
        assert_ne!(replica.state, ReplicaState::Halted);
    }
    assert_eq!(notices(&cluster), 0);
    for node in cluster.all() {
        let says_why = |cluster: &Cluster| {
            let response = cluster.get(node, "/readyz").ok().filter(|it| it.status == 503)?;
            String::from_utf8_lossy(&response.body).find("has agreed on its last batch")
        };
        cluster.wait_for("a node to say why it is not ready", says_why).unwrap();
    }

    // A restart runs the batch again, and rightly, which makes a majority against the last of them.
    cluster.kill(&[2]).and_then(|()| cluster.restart(&[2])).unwrap();
    assert!(halted_at(&mut cluster, 1) > released);
    expect_notices(&mut cluster, &drill, &firm, 5);
}

/// Flips a bit wherever a child process's memory holds these bytes, and says how often.
fn corrupt(pid: u32, wanted: [u8; 8]) -> usize {
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let (mut block, mut found) = (vec![0; 1 << 20], 0);
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let (start, end) = line.split_once(' ').unwrap().0.split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        for at in (start..end).step_by(block.len() - wanted.len()) {
            let length = memory.read_at(&mut block, at).unwrap_or(0);
            for offset in memchr::memmem::find_iter(&block[..length], &wanted) {
                memory.write_all_at(&[wanted[7] ^ 1], at + offset as u64 + 7).unwrap();
                found += 1;
            }
        }
    }
    found
}

#[test]
fn a_value_that_is_corrupted_in_the_leaders_memory_is_never_served() {
    let mut cluster = start(1);
    // Only a process's own parent may write to it everywhere.
    cluster.terminate(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    wait_for_lead(&mut cluster, 1);
    // The cash that is left is a number that no request holds, so it is in the state alone.
    let (cash, price) = (0x1234_5678_9abc_def0, 0x0101_0101_0101_0101);
    cluster.send(&actors::open_firm("buyer", cash, &BTreeMap::new())).unwrap();
    cluster.send(&actors::open_firm("seller", 0, &[("ACME".to_owned(), 1)].into())).unwrap();
    cluster.send(&actors::open_contract("c", "buyer", "seller", "ACME")).unwrap();
    cluster.send(&actors::settle("c", Trade { qty: 1, price })).unwrap();

    assert!(corrupt(cluster.node(1).pid, u64::to_le_bytes(cash - price)) > 0);
    let balance: Balance = cluster.result(&actors::balance("buyer")).unwrap();
    assert_eq!(balance.cash, cash - price);
    let halted =
        |cluster: &Cluster| replica(cluster, 0, 1).filter(|it| it.state == ReplicaState::Halted);
    let reason = cluster.wait_for("node 1 to halt", halted).unwrap().reason.unwrap();
    assert!(reason.contains("damaged state"), "{reason}");
    order(&cluster, "repair", 1);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
