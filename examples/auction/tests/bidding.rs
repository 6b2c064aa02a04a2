//! The auction, in the simulator. One test is run against the right `bid` and against a wrong one.

use std::time::Duration;

use crankworks_test::{Cluster, Simulation, Value, json, simulate};

const BIDDERS: [&str; 3] = ["ann", "bob", "cy"];
const PURSE: u64 = 100;

const OUTBID: &str = "the highest bid that was accepted has lost";
const MISPAID: &str = "the money is not where it should be";

#[test]
fn the_highest_bid_wins() {
    simulate(|cluster| hold_an_auction(cluster, "auction/vase/bid"));
}

#[test]
fn the_simulator_catches_a_careless_bid() {
    let find = || Simulation::new().find(|it| hold_an_auction(it, "auction/vase/bid_carelessly"));
    let finding = find().expect("a check before an await is taken to hold after it");
    println!("{}", finding.report);
    // A bid that slips past a better one breaks the first, and one that slips past the hammer the second.
    assert!([OUTBID, MISPAID].iter().any(|wrong| finding.report.contains(wrong)));
    assert_eq!(find(), Some(finding), "a seed tells the same story every time");
}

#[test]
fn a_late_bid_puts_the_hammer_off() {
    simulate(|cluster| {
        open(cluster, 4);
        let closes_at = |cluster: &mut Cluster| {
            cluster.read::<Value>("auction/vase/standing", ())["closes_at_ms"].as_u64()
        };
        let before = closes_at(cluster);
        // Faults can keep the bid from getting there in time.
        let bid = cluster.call("auction/vase/bid", json!({"bidder": "ann", "amount": 1}));
        assert_eq!(closes_at(cluster) > before, bid.is_ok());
    });
}

/// Bids race each other, and the hammer.
fn hold_an_auction(cluster: &mut Cluster, method: &str) {
    open(cluster, 2);
    let bids = Vec::from_iter((0..6).map(|_| {
        // Some are more than the bidder has.
        let (bidder, amount) = (cluster.pick(&BIDDERS), cluster.between(1..=PURSE + 20));
        (amount, bidder, cluster.send(method, json!({"bidder": bidder, "amount": amount})))
    }));
    let accepted = bids.into_iter().filter_map(|(amount, bidder, call)| {
        cluster.wait(call).is_ok().then_some((amount, bidder))
    });
    let highest = accepted.max();
    cluster.sleep(Duration::from_secs(5));
    cluster.settle();

    let standing: Value = cluster.read("auction/vase/standing", ());
    assert_eq!(standing["closed"], true);
    let (price, winner) = highest.unwrap_or_default();
    let best = standing["best"]["amount"].as_u64().unwrap_or(0);
    assert_eq!(best, price, "{OUTBID}");

    let mut funds = |person| cluster.read::<Value>(&format!("wallet/{person}/funds"), ());
    assert_eq!(funds("sam"), json!({"free": price, "held": 0}), "{MISPAID}");
    for bidder in BIDDERS {
        let paid = if bidder == winner { price } else { 0 };
        assert_eq!(funds(bidder), json!({"free": PURSE - paid, "held": 0}), "{MISPAID}");
    }
}

fn open(cluster: &mut Cluster, seconds: u64) {
    for bidder in BIDDERS {
        cluster.call(&format!("wallet/{bidder}/deposit"), PURSE).unwrap();
    }
    cluster.call("auction/vase/open", json!({"seller": "sam", "seconds": seconds})).unwrap();
}
