//! The shortest run of `cargo xtask chaos`: every kind of fault once.

use crank_chaos::{Run, Workload};

fn shortest(replicas: u32) -> Run {
    Run {
        crank: env!("CARGO_BIN_EXE_crank").into(),
        app: crank_forge::app_path("tidewater"),
        next_app: crank_forge::app_path("tidewater-next"),
        replicas,
        nodes: Some(replicas + 1),
        kernels: 3,
        secure: false,
        moves: false,
        out: env!("CARGO_TARGET_TMPDIR").into(),
        workload: Workload { seconds: 0, seed: replicas.into(), desks: 4, rate: 100 },
    }
}

fn every_fault_once(run: Run) {
    let verdict = run.run().unwrap();
    assert!(verdict.is_ok() && verdict.idle().is_empty(), "{verdict}");
}

#[test]
fn groups_of_three_keep_every_promise() {
    every_fault_once(shortest(3));
}

#[test]
fn groups_of_five_keep_every_promise() {
    every_fault_once(shortest(5));
}

#[test]
fn a_secure_cluster_keeps_every_promise() {
    let run = shortest(3);
    every_fault_once(Run { secure: true, out: run.out.join("secure"), ..run });
}

#[test]
fn groups_keep_every_promise_while_their_members_change() {
    every_fault_once(Run { moves: true, ..shortest(3) });
}
