//! Tidewater's whole population fits on one machine.

use crank_harness::Cluster;
use serde_json::Value;
use tidewater::actors::{self, Settlement, Status, Trade};
use tidewater::{Load, Skew};

use crate::stage::setup;

const FIRMS: u32 = 30_000;
const CONTRACTS: u32 = 2_000_000;

#[test]
fn two_million_contracts_on_64_kernels_start_serve_and_restart() {
    let mut cluster = setup(3, 64).start().unwrap();
    let load = Load {
        firms: FIRMS,
        contracts: CONTRACTS,
        skew: Skew::Clearing,
        ids: tidewater::Ids::Plain,
        rate: 0.0,
        in_flight: Some(500),
        seconds: 3,
        seed: Some(1),
        ..Load::against(&cluster.urls())
    };
    let report = load.run().unwrap();
    assert!(report.ok, "{report}");

    // Every firm, and one contract in 37. The hashes that follow speak for the rest.
    let sample =
        || (0..CONTRACTS).rev().step_by(37).map(|number| format!("{}-c{number}", report.prefix));
    let books = |cluster: &Cluster| -> Vec<Value> {
        let firms =
            (0..FIRMS).map(|number| actors::balance(format!("{}-f{number}", report.prefix)));
        let answers = cluster.send_all(firms.chain(sample().map(actors::summary)));
        answers.into_iter().map(|answer| answer.unwrap().decode().unwrap()).collect()
    };
    let before = books(&cluster);
    let kernels = cluster.wait_until_serving().unwrap().kernels;

    cluster.kill(&cluster.all()).unwrap();
    cluster.reopen().unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(books(&cluster) == before, "the books changed in the restart");
    for kernel in kernels {
        let last = kernel.replicas.iter().max_by_key(|replica| replica.batch).unwrap();
        for node in cluster.all() {
            let hash = cluster.hash_at(node, kernel.id, last.batch.unwrap()).unwrap();
            assert_eq!(Some(hash), last.hash, "kernel {} on node {node}", kernel.id);
        }
    }

    let trades =
        sample().take(2_000).map(|contract| actors::settle(contract, Trade { qty: 1, price: 1 }));
    let ends = cluster.send_all(trades).into_iter().map(|answer| answer.unwrap().decode().unwrap());
    let settled = ends.filter(|end: &Settlement| end.status == Status::Settled).count();
    assert!(settled > 1_900, "only {settled} of 2,000 settled");
}
