//! Instructions in the simulator. Faults make calls late, so a deadline that must not pass is far away.

use std::cell::RefCell;
use std::time::Duration;

use crankworks_test::{Cluster, Pending, Simulation, Value, json};

const SEEDS: usize = 20;
const FAR_S: u32 = 3_600;

#[test]
fn it_expires_unless_both_firms_affirm_it() {
    simulate([100, 0, 0], |cluster| {
        let submitted = submit(cluster, "i", ["ada", "bob"], 5, None);
        cluster.send("firm/ada/affirm", "i");
        cluster.send("firm/ada/affirm", "i");
        assert!(cluster.call("firm/cy/affirm", "i").is_err());
        assert_eq!(cluster.wait(submitted).unwrap(), "expired");
        assert!(cluster.call("firm/bob/affirm", "i").is_err());
        assert_eq!(balances(cluster, "cash"), [100, 0, 0]);
        assert_eq!(endings(cluster, "bob"), ["expired"]);
    });
}

#[test]
fn those_that_are_short_settle_in_order_and_a_cancelled_one_leaves_the_queue() {
    simulate([0, 0, 0], |cluster| {
        let [first, second, third] = ["1", "2", "3"].map(|id| {
            let submitted = agree(cluster, id, ["ada", "bob"], FAR_S, None);
            until_past(cluster, id, "unaffirmed");
            // It has no place in the queue until its legs have reached the firms.
            cluster.sleep(Duration::from_secs(30));
            submitted
        });
        assert!(cluster.cancel(&first));
        cluster.call("firm/ada/deposit", json!({"cash": 150})).unwrap();
        assert_eq!(cluster.wait(second).unwrap(), "settled");
        assert!(cluster.cancel(&third));
        assert_eq!(endings(cluster, "ada"), ["cancelled", "settled", "cancelled"]);
        assert_eq!(balances(cluster, "cash"), [50, 100, 0]);
        assert_eq!(balances(cluster, "ACME"), [11, 9, 10]);
    });
}

#[test]
fn a_cancel_that_races_with_the_funds_wins_or_loses_whole() {
    let seen = RefCell::new(Vec::new());
    simulate([0, 0, 0], |cluster| {
        let submitted = agree(cluster, "i", ["ada", "bob"], FAR_S, None);
        cluster.send("firm/ada/deposit", json!({"cash": 100}));
        let head_start_ms = cluster.pick(&[0, 5, 50, 500]);
        cluster.sleep(Duration::from_millis(head_start_ms));
        let is_cancelled = cluster.cancel(&submitted);
        assert_eq!(cluster.wait(submitted).is_err(), is_cancelled);
        cluster.settle();
        let (ending, cash) =
            if is_cancelled { ("cancelled", [100, 0, 0]) } else { ("settled", [0, 100, 0]) };
        assert_eq!(endings(cluster, "bob"), [ending]);
        assert_eq!(balances(cluster, "cash"), cash);
        seen.borrow_mut().push(ending);
    });
    let seen = seen.into_inner();
    assert!(seen.len() < SEEDS || seen.iter().any(|it| *it != seen[0]), "it is no race");
}

#[test]
fn a_batch_settles_a_ring_that_has_no_cash_and_leaves_out_what_is_still_short() {
    simulate([0, 0, 0], |cluster| {
        let enter = |cluster: &mut Cluster, id, firms| {
            let submitted = agree(cluster, id, firms, FAR_S, Some("b"));
            until_past(cluster, id, "unaffirmed");
            submitted
        };
        let ring = [("1", ["ada", "bob"]), ("2", ["bob", "cy"]), ("3", ["cy", "ada"])];
        let ring = ring.map(|(id, firms)| enter(cluster, id, firms));
        let short = enter(cluster, "4", ["ada", "bob"]);
        assert!(!cluster.cancel(&short));
        // Ada's two trades are alike, and either may have entered first.
        for submitted in ring.into_iter().skip(1) {
            assert_eq!(cluster.wait(submitted).unwrap(), "settled");
        }
        assert_eq!(balances(cluster, "ACME"), [10, 10, 10]);

        cluster.call("firm/ada/deposit", json!({"cash": 100})).unwrap();
        cluster.settle();
        assert_eq!(balances(cluster, "cash"), [0, 100, 0]);
        assert_eq!(endings(cluster, "ada"), ["settled"; 3]);
    });
}

#[test]
fn one_that_stays_short_expires() {
    simulate([99, 0, 0], |cluster| {
        let batch = cluster.pick(&[None, Some("b")]);
        let submitted = agree(cluster, "i", ["ada", "bob"], 20, batch);
        assert_eq!(cluster.wait(submitted).unwrap(), "expired");
        assert_eq!(balances(cluster, "cash"), [99, 0, 0]);
        assert_eq!(balances(cluster, "ACME"), [10, 10, 10]);
    });
}

#[test]
fn entries_behind_500_that_are_short_settle_or_expire_in_time() {
    Simulation::new().seeds(1).run(|cluster| {
        for (firm, cash) in FIRMS.into_iter().zip([0, 0, 100]) {
            cluster
                .call(&format!("firm/{firm}/open"), json!({"cash": cash, "ACME": 1000}))
                .unwrap();
        }
        (0..500)
            .for_each(|id| _ = agree(cluster, &id.to_string(), ["ada", "bob"], FAR_S, Some("b")));
        cluster.sleep(Duration::from_secs(5));
        for (id, seconds, ending) in [("funded", FAR_S, "settled"), ("short", 20, "expired")] {
            let submitted = agree(cluster, id, ["cy", "bob"], seconds, Some("b"));
            assert_eq!(cluster.wait(submitted).unwrap(), ending);
        }
        assert_eq!(cluster.read::<String>("instruction/0/status", ()), "netting");
        cluster.call("firm/ada/deposit", json!({"cash": 50_000})).unwrap();
    });
}

const FIRMS: [&str; 3] = ["ada", "bob", "cy"];

/// Runs a test on three firms, which have this cash and ten shares each.
fn simulate(cash: [u64; 3], test: impl Fn(&mut Cluster)) {
    Simulation::new().seeds(SEEDS as u64).run(|cluster| {
        for (firm, cash) in FIRMS.into_iter().zip(cash) {
            cluster.call(&format!("firm/{firm}/open"), json!({"cash": cash, "ACME": 10})).unwrap();
        }
        test(cluster);
    });
}

/// Submits a trade of one share for 100, and returns once it can be affirmed.
fn submit(
    cluster: &mut Cluster,
    id: &str,
    [buyer, seller]: [&str; 2],
    seconds: u32,
    batch: Option<&str>,
) -> Pending {
    let trade =
        json!({"buyer": buyer, "seller": seller, "symbol": "ACME", "shares": 1, "cash": 100});
    let terms = json!({"trade": trade, "seconds": seconds, "batch": batch});
    let submitted = cluster.send(&format!("instruction/{id}/submit"), terms);
    until_past(cluster, id, "unsubmitted");
    submitted
}

/// The same, and has both firms affirm it.
fn agree(
    cluster: &mut Cluster,
    id: &str,
    firms: [&str; 2],
    seconds: u32,
    batch: Option<&str>,
) -> Pending {
    let submitted = submit(cluster, id, firms, seconds, batch);
    for firm in firms {
        cluster.send(&format!("firm/{firm}/affirm"), id);
    }
    submitted
}

fn until_past(cluster: &mut Cluster, id: &str, status: &str) {
    while cluster.read::<String>(&format!("instruction/{id}/status"), ()) == status {
        cluster.sleep(Duration::from_millis(100));
    }
}

fn balances(cluster: &mut Cluster, asset: &str) -> [u64; 3] {
    FIRMS.map(|firm| cluster.read(&format!("firm/{firm}/balance"), asset))
}

/// What a firm's feed says of its instructions.
fn endings(cluster: &mut Cluster, firm: &str) -> Vec<Value> {
    cluster.feed(&format!("firm/{firm}")).into_iter().map(|event| event.data).collect()
}
