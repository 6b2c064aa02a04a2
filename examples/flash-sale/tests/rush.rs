//! A rush of orders, in the simulator.

use std::cell::Cell;

use crankworks_test::{Cluster, Simulation, Value, json};

const STOCK: u64 = 80;
const ORDERS: u64 = 100;
const SEEDS: u64 = 40;

#[test]
fn a_rush_splits_the_sale_and_buys_exactly_its_stock() {
    rush(1);
}

#[test]
fn an_order_for_several_is_refused_only_if_all_branches_together_have_too_few() {
    rush(9);
}

#[test]
fn an_order_is_placed_once_unless_it_failed() {
    Simulation::new().seeds(10).run(|cluster| {
        let purchase = json!({"sale": "shoes", "count": 1});
        assert!(cluster.call("order/o/place", &purchase).is_err(), "the sale is not open");
        open(cluster);
        let twice = [(); 2].map(|()| cluster.send("order/o/place", &purchase));
        assert_eq!(
            twice.map(|call| cluster.wait(call).is_ok()).iter().filter(|it| **it).count(),
            1
        );
        assert_eq!(cluster.read::<Value>("order/o/status", ()), "bought");
        assert_eq!(standing(cluster)["sold"], 1);
    });
}

/// Sends more orders than the stock can fill, each for up to `most`.
fn rush(most: u64) {
    let (runs, splits) = (Cell::new(0), Cell::new(0));
    Simulation::new().seeds(SEEDS).run(|cluster| {
        open(cluster);
        let (mut sold, mut least_refused, mut was_split) = (0, u64::MAX, false);
        // In waves, so that the later orders meet branches.
        for wave in 0..4 {
            let orders = Vec::from_iter((0..ORDERS / 4).map(|number| {
                let count = if wave == 0 { 1 } else { cluster.between(1..=most) };
                let purchase = json!({"sale": "shoes", "count": count});
                (count, cluster.send(&format!("order/{wave}-{number}/place"), purchase))
            }));
            was_split |= standing(cluster)["is_split"] == true;
            for (count, order) in orders {
                match cluster.wait(order).unwrap().as_str() {
                    Some("bought") => sold += count,
                    Some("sold_out") => least_refused = least_refused.min(count),
                    other => panic!("{other:?}"),
                }
            }
            // Nothing is ever put back, so what is left now was there when the orders were refused.
            let now = standing(cluster);
            assert_eq!(now["sold"], sold, "the sale and its customers disagree");
            assert!(
                STOCK - sold < least_refused,
                "an order for {least_refused} was refused: {now}"
            );
        }
        assert!(least_refused <= most, "the stock did not run out");
        runs.set(runs.get() + 1);
        splits.set(splits.get() + u64::from(was_split));
    });
    // A cluster of one kernel does not split, and faults can spread the orders too thinly.
    assert!(runs.get() < SEEDS || splits.get() > runs.get() / 2, "only {splits:?} runs split");
}

fn open(cluster: &mut Cluster) {
    cluster.call("sale/shoes/open", json!({"item": "red shoes", "stock": STOCK})).unwrap();
}

/// Reads the sale, which must add up even while orders are under way.
fn standing(cluster: &mut Cluster) -> Value {
    let standing: Value = cluster.read("sale/shoes/standing", ());
    let [left, sold] = ["left", "sold"].map(|name| standing[name].as_u64().unwrap());
    assert_eq!(left + sold, STOCK, "{standing}");
    standing
}
