//! Run these with `crank test`, or `cargo test`.

use crankworks_test::simulate;

/// Runs a hundred times, each on another simulated cluster, with other faults and in another order.
#[test]
fn no_addition_is_lost() {
    simulate(|cluster| {
        let mut sum = 0;
        for _ in 0..10 {
            let amount = cluster.between(1..=9);
            cluster.send("counter/visits/add", amount);
            sum += amount;
        }
        cluster.settle();
        assert_eq!(cluster.read::<u64>("counter/visits/count", ()), sum);
    });
}
