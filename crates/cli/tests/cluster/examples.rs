//! The apps in `examples/`, on a real cluster of four kernels.

use std::collections::BTreeSet;
use std::ops::Range;

use crank_client::Request;
use crank_harness::{Cluster, Setup};
use example_loads::{Clearing, Pace, Report, SmallBank};
use serde_json::{Value, json};

fn start(example: &str) -> Cluster {
    let setup = Setup::new(env!("CARGO_BIN_EXE_crank")).inside(env!("CARGO_TARGET_TMPDIR"));
    setup.app(crank_project::example(example)).start().unwrap()
}

#[track_caller]
fn call(cluster: &Cluster, (actor_type, id): (&str, &str), method: &str, argument: Value) -> Value {
    cluster.result(&Request::call(actor_type, id, method).args(&argument).unwrap()).unwrap()
}

#[track_caller]
fn read(cluster: &Cluster, (actor_type, id): (&str, &str), view: &str) -> Value {
    cluster.result(&Request::view(actor_type, id, view)).unwrap()
}

/// A program whose actors all met on one kernel would show less than it claims to.
#[track_caller]
fn assert_spread(cluster: &Cluster, actor_type: &str, ids: impl Iterator<Item = String>) {
    let kernel = |id: String| cluster.with_client(async |it| it.kernel_of(actor_type, &id).await);
    let kernels: BTreeSet<_> = ids.map(|id| kernel(id).unwrap()).collect();
    assert!(kernels.len() > 1, "every {actor_type} is on kernel {kernels:?}");
}

#[test]
fn the_counter_counts() {
    let cluster = start("counter");
    assert_eq!(call(&cluster, ("counter", "visits"), "add", json!(5)), 5);
    assert_eq!(call(&cluster, ("counter", "visits"), "add", json!(2)), 7);
    assert_eq!(read(&cluster, ("counter", "visits"), "count"), 7);
    assert_eq!(read(&cluster, ("counter", "other"), "count"), 0);
}

#[test]
fn an_auction_closes_by_itself_and_the_seller_is_paid() {
    let mut cluster = start("auction");
    let [ann, bob, sam] = [1, 2, 3].map(|kernel| cluster.id_on(kernel, "wallet", "w").unwrap());
    for bidder in [&ann, &bob] {
        call(&cluster, ("wallet", bidder), "deposit", json!(100));
    }
    // On a busy machine the hammer may beat the bids, so try longer auctions until it has not.
    let mut lots = [5, 15, 45, 135].into_iter().map(|seconds| {
        let lot = cluster.id_on(0, "auction", &format!("lot-{seconds}")).unwrap();
        call(&cluster, ("auction", &lot), "open", json!({"seller": sam, "seconds": seconds}));
        let bids = [(&ann, 10), (&bob, 20)].map(|(bidder, amount)| {
            let bid = json!({"bidder": bidder, "amount": amount});
            let answer = cluster.send(&Request::call("auction", &lot, "bid").args(&bid).unwrap());
            answer
                .map_err(|error| assert_eq!(error.problem.detail, "the auction has closed"))
                .is_ok()
        });
        (lot, bids)
    });
    let mut ann_pays = 0;
    let lot = loop {
        match lots.next().expect("two bids are made in time") {
            (lot, [_, true]) => break lot,
            (_, [ann_wins, false]) => ann_pays += if ann_wins { 10 } else { 0 },
        }
    };

    let funds =
        |cluster: &Cluster| [&ann, &bob, &sam].map(|id| read(cluster, ("wallet", id), "funds"));
    let due = [100 - ann_pays, 80, 20 + ann_pays].map(|free| json!({"free": free, "held": 0}));
    cluster.wait_for("the seller to be paid", |it| (funds(it) == due).then_some(())).unwrap();
    let standing = read(&cluster, ("auction", &lot), "standing");
    assert!(standing["closed"] == true && standing["best"]["bidder"] == *bob, "{standing}");
}

#[test]
fn a_flash_sale_splits_by_itself_and_refuses_only_when_it_is_sold_out() {
    const STOCK: usize = 1_500;
    let (mut cluster, sale) = (start("flash-sale"), ("sale", "shoes"));
    call(&cluster, sale, "open", json!({"item": "red shoes", "stock": STOCK}));
    let buy = |cluster: &Cluster, orders: Range<usize>| {
        let place = |number: usize| {
            let purchase = json!({"sale": "shoes", "count": 1});
            Request::call("order", number.to_string(), "place").args(&purchase).unwrap()
        };
        let answers = cluster.send_all(orders.map(place)).into_iter();
        answers.filter(|it| it.as_ref().unwrap().decode::<String>().unwrap() == "bought").count()
    };
    let standing = |left: usize| json!({"item": "red shoes", "left": left, "sold": STOCK - left, "is_split": true});

    assert_eq!(buy(&cluster, 0..1_000), 1_000);
    // The orders can all be done before the other kernels have acknowledged that they are up.
    let has_split = |it: &Cluster| (read(it, sale, "standing")["is_split"] == true).then_some(());
    cluster.wait_for("the sale to split", has_split).unwrap();
    assert_eq!(read(&cluster, sale, "standing"), standing(500));
    // These need nearly all that is left, whichever branches have it.
    assert_eq!(buy(&cluster, 1_000..1_490), 490);
    assert_eq!(buy(&cluster, 1_490..2_000), 10);
    assert_eq!(read(&cluster, sale, "standing"), standing(0));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

fn pace(operations: u64) -> Pace {
    Pace { operations, open: 32, seed: Some(1) }
}

fn clear(example: &str, load: &Clearing) -> Report {
    let mut cluster = start(example);
    let report = cluster.with_client(async |client| load.run(client).await).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
    report
}

#[test]
fn smallbank_keeps_exact_books_for_hot_customers() {
    let load = SmallBank { customers: 500, hot_percent: 90, pace: pace(4_000) };
    let report = start("smallbank").with_client(async |client| load.run(client).await).unwrap();
    assert!(report.done > 2_000 && report.declined > 0, "{report:?}");
}

#[test]
fn the_clearing_house_keeps_exact_books_when_funds_are_thin() {
    clear_with_thin_funds("clearing");
}

#[test]
fn so_does_the_one_in_typescript() {
    clear_with_thin_funds("clearing-typescript");
}

fn clear_with_thin_funds(example: &str) {
    let report = clear(example, &Clearing { firms: 200, thin: true, netted: 0, pace: pace(1_500) });
    assert!(report.done > 500 && report.declined > 50, "{report:?}");
}

#[test]
fn a_netting_of_100_000_trades_over_2_000_firms_commits_whole_beside_other_trading() {
    net_beside_other_trading("clearing");
}

#[test]
fn so_does_one_in_typescript() {
    net_beside_other_trading("clearing-typescript");
}

fn net_beside_other_trading(example: &str) {
    let load = Clearing { firms: 2_000, thin: false, netted: 100_000, pace: pace(1_000) };
    let report = clear(example, &load);
    assert!(report.netting_ms.is_some() && report.declined == 0, "{report:?}");
}

#[test]
fn savina_counting() {
    let cluster = start("savina");
    let producer = cluster.id_on(0, "producer", "p").unwrap();
    let order = json!({"tally": cluster.id_on(1, "tally", "t").unwrap(), "messages": 100_000});
    assert_eq!(call(&cluster, ("producer", &producer), "run", order), 100_000);
}

#[test]
fn savina_thread_ring() {
    let cluster = start("savina");
    let links = || (0..100).map(|place| place.to_string());
    assert_spread(&cluster, "link", links());
    assert_eq!(call(&cluster, ("link", "0"), "pass", json!({"links": 100, "hops": 342})), 42);
    for (place, id) in links().enumerate() {
        assert_eq!(read(&cluster, ("link", &id), "visits"), if place <= 42 { 4 } else { 3 });
    }
}

#[test]
fn savina_fibonacci() {
    let cluster = start("savina");
    assert_spread(&cluster, "fibonacci", (0..20).map(|depth| format!("f{}", "1".repeat(depth))));
    assert_eq!(call(&cluster, ("fibonacci", "f"), "of", json!(25)), 75_025);
}

#[test]
fn savina_sieve() {
    let cluster = start("savina");
    assert_spread(&cluster, "filter", (0..10).map(|stage| format!("s-{stage}")));
    let primes = call(&cluster, ("sieve", "s"), "run", json!(100_000));
    assert_eq!(primes, json!({"count": 9_592, "largest": 99_991}));
}

#[test]
fn savina_banking() {
    let cluster = start("savina");
    assert_spread(&cluster, "account", (0..20).map(|number| format!("t-{number}")));
    let day = json!({"accounts": 1_000, "transfers": 10_000});
    let audit = call(&cluster, ("teller", "t"), "run", day);
    let [confirmed, declined, credited, money] =
        ["confirmed", "declined", "credited", "money"].map(|name| audit[name].as_u64().unwrap());
    assert_eq!((money, credited, confirmed + declined), (1_000_000, confirmed, 10_000));
    assert!(confirmed > declined && declined > 0, "{audit}");
}
