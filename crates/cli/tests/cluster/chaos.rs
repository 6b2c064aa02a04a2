//! The shortest run of `cargo xtask chaos`: every kind of fault once.

use crank_chaos::{Run, Workload};

fn every_fault_once(replicas: u32, secure: bool) {
    let run = Run {
        crank: env!("CARGO_BIN_EXE_crank").into(),
        app: crank_forge::app_path("tidewater"),
        replicas,
        nodes: Some(replicas + 1),
        kernels: 3,
        secure,
        out: [env!("CARGO_TARGET_TMPDIR"), if secure { "secure" } else { "" }].iter().collect(),
        workload: Workload { seconds: 0, seed: replicas.into(), desks: 4, rate: 100 },
    };
    let verdict = run.run().unwrap();
    assert!(verdict.is_ok() && verdict.idle().is_empty(), "{verdict}");
}

#[test]
fn groups_of_three_keep_every_promise() {
    every_fault_once(3, false);
}

#[test]
fn groups_of_five_keep_every_promise() {
    every_fault_once(5, false);
}

#[test]
fn a_secure_cluster_keeps_every_promise() {
    every_fault_once(3, true);
}
