//! SmallBank's books, in the simulator.

use crankworks_test::{Cluster, Outcome, Simulation, Value, json};

const CUSTOMERS: [&str; 3] = ["ada", "bob", "cy"];
const OPENING: i64 = 100;

#[test]
fn payments_and_amalgamations_that_cross_make_no_money_and_no_debt() {
    Simulation::new().seeds(30).run(|cluster| {
        for name in CUSTOMERS {
            cluster.call(&format!("customer/{name}/open"), OPENING).unwrap();
        }
        let calls = Vec::from_iter((0..20).map(|_| {
            let (from, to) =
                (cluster.pick(&CUSTOMERS), cluster.pick(&["ada", "bob", "cy", "nobody"]));
            let payment = json!({"to": to, "amount": cluster.between(1..=150)});
            match cluster.between(0..=3) {
                0 => cluster.send(&format!("customer/{from}/amalgamate"), to),
                _ => cluster.send(&format!("customer/{from}/send_payment"), payment),
            }
        }));
        for failure in calls.into_iter().filter_map(|call| cluster.wait(call).err()) {
            assert_eq!(failure.outcome, Outcome::Failed);
        }
        let balances = CUSTOMERS.map(|name| balance(cluster, name));
        assert!(balances.as_flattened().iter().all(|amount| *amount >= 0), "{balances:?}");
        assert_eq!(balances.as_flattened().iter().sum::<i64>(), 6 * OPENING);
    });
}

/// With an undo in place of a transaction, the check could see the accounts empty while the amalgamation was on its way to fail.
#[test]
fn an_amalgamation_that_fails_costs_no_check_a_penalty() {
    Simulation::new().seeds(30).run(|cluster| {
        cluster.call("customer/ada/open", OPENING).unwrap();
        let failing = cluster.send("customer/ada/amalgamate", "nobody");
        assert_eq!(cluster.call("customer/ada/write_check", 150).unwrap(), 150);
        assert_eq!(cluster.wait(failing).unwrap_err().outcome, Outcome::Failed);
        assert_eq!(cluster.call("customer/ada/write_check", 51).unwrap(), 52);
        assert_eq!(balance(cluster, "ada"), [OPENING, OPENING - 202]);
    });
}

fn balance(cluster: &mut Cluster, name: &str) -> [i64; 2] {
    let balance: Value = cluster.read(&format!("customer/{name}/balance"), ());
    ["savings", "checking"].map(|account| balance[account].as_i64().unwrap())
}
