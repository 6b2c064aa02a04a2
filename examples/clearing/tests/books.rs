//! The clearing house's books, in the simulator.

use crankworks_test::{Cluster, Outcome, Simulation, Value, json};

const FIRMS: [&str; 4] = ["ada", "bob", "cy", "di"];
const CASH: i64 = 300;
const LIMIT: i64 = 200;
const SHARES: i64 = 6;
const FEE: i64 = 3;

/// Funds are thin, so that many fail after one account has taken its posting.
#[test]
fn trades_amendments_and_busts_that_race_leave_exactly_the_trades_that_stand() {
    Simulation::new().seeds(30).run(|cluster| {
        open(cluster);
        let names = Vec::from_iter((0..12).map(|number| format!("trade/t{number}")));
        let mut calls = Vec::new();
        for name in &names {
            let terms = draw_terms(cluster);
            calls.push(cluster.send(&format!("{name}/execute"), terms));
            let earlier = &names[cluster.between(0..=calls.len() as u64 / 2) as usize];
            let amendment = json!({"qty": cluster.between(1..=5), "price": 70});
            calls.push(match cluster.between(0..=1) {
                0 => cluster.send(&format!("{earlier}/amend"), amendment),
                _ => cluster.send(&format!("{earlier}/bust"), ()),
            });
        }
        for failure in calls.into_iter().filter_map(|call| cluster.wait(call).err()) {
            assert_eq!(failure.outcome, Outcome::Failed);
        }
        let terms = names.iter().map(|name| cluster.read::<Value>(&format!("{name}/terms"), ()));
        let standing = Vec::from_iter(terms.filter(|it| !it.is_null()));
        check_books(cluster, &standing);
    });
}

#[test]
fn nothing_is_posted_after_a_freeze_is_confirmed() {
    Simulation::new().seeds(30).run(|cluster| {
        open(cluster);
        let purchase = terms("ada", "bob", 1, 10);
        let racing = cluster.send("trade/t/execute", &purchase);
        cluster.call("account/bob/freeze", true).unwrap();
        let frozen: Value = cluster.read("account/bob/statement", ());
        let standing = Vec::from_iter(cluster.wait(racing).ok().map(|_| purchase.clone()));
        assert!(cluster.call("trade/u/execute", &purchase).is_err());
        check_books(cluster, &standing);
        assert_eq!(cluster.read::<Value>("account/bob/statement", ()), frozen);
    });
}

#[test]
fn a_sale_takes_the_oldest_lots() {
    Simulation::new().seeds(3).run(|cluster| {
        open(cluster);
        cluster.call("trade/1/execute", terms("ada", "bob", 3, 10)).unwrap();
        cluster.call("trade/2/execute", terms("ada", "cy", 2, 20)).unwrap();
        cluster.call("trade/3/execute", terms("di", "ada", SHARES as u64 + 1, 30)).unwrap();
        let left = json!([{"qty": 2, "price": 10}, {"qty": 2, "price": 20}]);
        assert_eq!(cluster.read::<Value>("account/ada/lots", "ACME"), left);
    });
}

#[test]
fn a_cycle_settles_what_no_firm_could_afford_alone_or_settles_nothing() {
    Simulation::new().seeds(10).run(|cluster| {
        open(cluster);
        let ring = [0, 1, 2, 3].map(|nth| terms(FIRMS[nth], FIRMS[(nth + 1) % 4], 100, 1000));
        cluster.call("cycle/day/enter", &ring).unwrap();
        let too_dear = cluster.call("cycle/day/enter", [terms("di", "ada", 1, 1000)]).unwrap();
        assert_eq!(cluster.call("cycle/day/settle", ()).unwrap_err().outcome, Outcome::Failed);
        check_books(cluster, &[]);

        cluster.call("cycle/day/withdraw", too_dear).unwrap();
        let twice = [(); 2].map(|()| cluster.send("cycle/day/settle", ()));
        let settled = Vec::from_iter(twice.into_iter().filter_map(|it| cluster.wait(it).ok()));
        assert_eq!(settled, [4]);
        check_books(cluster, &ring);
    });
}

fn open(cluster: &mut Cluster) {
    for firm in FIRMS {
        let opening = json!({"cash": CASH, "limit": LIMIT, "holdings": {"ACME": SHARES}});
        cluster.call(&format!("account/{firm}/open"), opening).unwrap();
    }
}

fn terms(buyer: &str, seller: &str, qty: u64, price: u64) -> Value {
    json!({"buyer": buyer, "seller": seller, "symbol": "ACME", "qty": qty, "price": price})
}

fn draw_terms(cluster: &mut Cluster) -> Value {
    let buyer = cluster.between(0..=3) as usize;
    let seller = (buyer + cluster.between(1..=3) as usize) % 4;
    terms(FIRMS[buyer], FIRMS[seller], cluster.between(1..=5), cluster.between(50..=120))
}

/// Every account, the symbol and the house must show these trades and nothing else.
fn check_books(cluster: &mut Cluster, trades: &[Value]) {
    cluster.settle();
    let qty = |terms: &Value| terms["qty"].as_i64().unwrap();
    let cost = |terms: &Value| qty(terms) * terms["price"].as_i64().unwrap();
    for firm in FIRMS {
        let (mut cash, mut shares) = (CASH, SHARES);
        for terms in trades {
            let side = i64::from(terms["buyer"] == firm) - i64::from(terms["seller"] == firm);
            cash -= side * cost(terms) + side.abs() * FEE;
            shares += side * qty(terms);
        }
        let statement: Value = cluster.read(&format!("account/{firm}/statement"), ());
        let held = statement["holdings"]["ACME"].as_i64().unwrap_or(0);
        assert_eq!((statement["cash"].as_i64(), held), (Some(cash), shares), "{firm}");
        assert!(cash >= -LIMIT && shares >= 0, "{firm}: {statement}");
    }
    let [qty, notional] =
        [&qty as &dyn Fn(&Value) -> i64, &cost].map(|of| trades.iter().map(of).sum::<i64>());
    assert_eq!(
        cluster.read::<Value>("symbol/ACME/volume", ()),
        json!({"qty": qty, "notional": notional})
    );
    assert_eq!(cluster.read::<i64>("house/main/fees", ()), 2 * FEE * trades.len() as i64);
}
