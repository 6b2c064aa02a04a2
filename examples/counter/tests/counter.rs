//! The counter, in the simulator.

use crankworks_test::{Outcome, Simulation, simulate};

#[test]
fn racing_clients_each_get_a_number_of_their_own() {
    simulate(|cluster| {
        let calls: Vec<_> = (0..20).map(|_| cluster.send("counter/tickets/add", 1)).collect();
        let mut numbers: Vec<_> = calls.into_iter().map(|it| cluster.wait(it).unwrap()).collect();
        numbers.sort_by_key(|number| number.as_u64());
        assert_eq!(numbers, Vec::from_iter(1..=20));
    });
}

#[test]
fn an_overflow_changes_nothing() {
    Simulation::new().seeds(5).run(|cluster| {
        cluster.call("counter/full/add", u64::MAX).unwrap();
        assert_eq!(cluster.call("counter/full/add", 1).unwrap_err().outcome, Outcome::Failed);
        assert_eq!(cluster.read::<u64>("counter/full/count", ()), u64::MAX);
    });
}
