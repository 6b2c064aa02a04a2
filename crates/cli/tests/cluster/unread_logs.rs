//! A node whose standard error is full, as when its log collector hangs.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use crank_client::api::{self, ReplicaState};
use crank_harness::Cluster;
use rustix::process::{Pid, Signal, kill_process};

use crate::stage::{crank, open_firm_on, setup, try_to_open};

#[test]
fn a_node_whose_log_nobody_reads_starts_serves_survives_a_panic_and_stops() {
    let mut cluster = setup(1, 2).shape(1, 2, 1).flags(["--allow-faults"]).start().unwrap();
    cluster
        .terminate(&[1])
        .and_then(|()| cluster.set_flag(1, "--request-timeout-ms", "1000"))
        .unwrap();

    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b".").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let words = &cluster.node(1).command;
    let mut command = Command::new(&words[0]);
    cluster.enclose(&mut command).args(&words[1..]).stderr(OwnedFd::from(log));
    let mut node = command.spawn().unwrap();
    open_firm_on(&cluster, 0);

    crank(&cluster, &["fault", "panic", "--node", "1", "--kernel", "0"]);
    try_to_open(&cluster, 1, &cluster.id_on(0, "firm", "doomed").unwrap()).unwrap();
    cluster.wait_for("the halt", |cluster| has_halted(cluster).filter(|&it| it)).unwrap();
    open_firm_on(&cluster, 1);

    // A second node on the same folder cannot start, and must not wait to say why.
    let mut second = command.spawn().unwrap();
    let ended = cluster.wait_for("a start to fail", |_| second.try_wait().unwrap());
    assert!(!ended.unwrap().success());
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    assert!(cluster.wait_for("the node to stop", |_| node.try_wait().unwrap()).unwrap().success());
}

fn has_halted(cluster: &Cluster) -> Option<bool> {
    let described: api::Cluster = cluster.get(1, "/v1/cluster").ok()?.json().ok()?;
    Some(described.kernels[0].replicas[0].state == ReplicaState::Halted)
}
