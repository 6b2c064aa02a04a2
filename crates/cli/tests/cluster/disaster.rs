//! A cluster is lost whole, in the middle of trading, and a new one goes on from what S3 holds.

use std::ops::Range;

use crank_client::api::Kernel;
use crank_harness::Cluster;
use tidewater::actors::{self, Balance, Settlement, Status, Summary, Trade};

use crate::archive::{archiving, bucket, export_signed, passes, path};
use crate::stage::{Trading, crank, expect_notices, fresh_id, open_firm_on};

const FIRMS: u64 = 8;
const CONTRACTS: u64 = 24;
const OPENING: u64 = 1_000_000_000;
const PRICE: u64 = 3;
const NOTICES: u64 = 20_000;

fn parties(contract: u64) -> [u64; 2] {
    [contract % FIRMS, (contract + 1 + contract / FIRMS) % FIRMS]
}

/// Each number is one trade, with a key of its own.
fn trades(numbers: Range<u64>) -> impl Iterator<Item = crank_client::Request> {
    let trade = Trade { qty: 1, price: PRICE };
    numbers
        .map(move |it| actors::settle(format!("c{}", it % CONTRACTS), trade).key(format!("t{it}")))
}

/// Waits until nothing is held, requires each firm to have what its contracts say, and counts the trades.
fn balance_the_books(cluster: &mut Cluster) -> u64 {
    let books = |cluster: &Cluster| {
        let summary = |it| cluster.result::<Summary>(&actors::summary(format!("c{it}"))).unwrap();
        let counts: Vec<_> = (0..CONTRACTS).map(|it| summary(it).settled_count).collect();
        let is_right = |firm| {
            let on_side = |side: usize| -> u64 {
                (0..).zip(&counts).filter(|(it, _)| parties(*it)[side] == firm).map(|it| it.1).sum()
            };
            let (bought, sold) = (on_side(0), on_side(1));
            let has: Balance = cluster.result(&actors::balance(format!("f{firm}"))).unwrap();
            (has.open_holds, has.cash + PRICE * bought, has.holdings["S"] + sold)
                == (0, OPENING + PRICE * sold, OPENING + bought)
        };
        (0..FIRMS).all(is_right).then(|| counts.iter().sum())
    };
    cluster.wait_for("the books to balance", books).unwrap()
}

#[test]
fn a_new_cluster_finishes_what_was_in_flight_exactly_once_and_goes_on() {
    let bucket = bucket();
    // Today's firms would split under this load, and trades between them would then leave no message in flight.
    let nine_deliveries = crank_forge::app_path("tidewater-nine");
    let mut old = archiving(&bucket, "old").without_app().app(nine_deliveries).start().unwrap();
    let (keys, export) = (path(&old, "keys.json"), bucket.url("export"));
    crank(&old, &["history", "keys", &keys]);
    let shares = [("S".to_owned(), OPENING)].into();
    let firms = (0..FIRMS).map(|it| actors::open_firm(&format!("f{it}"), OPENING, &shares));
    let contracts = (0..CONTRACTS).map(|it| {
        let [buyer, seller] = parties(it).map(|firm| format!("f{firm}"));
        actors::open_contract(&format!("c{it}"), &buyer, &seller, "S")
    });
    assert!(old.send_all(firms.chain(contracts)).iter().all(Result::is_ok));
    let (drill, flooded) = (fresh_id(&old, 0, "drill"), open_firm_on(&old, 1));
    let flood = actors::flood(&drill, &flooded, NOTICES, 0).until_saved();
    old.send(&flood).unwrap();
    let reached = |kernel: Kernel| kernel.replicas.iter().map(|it| it.batch).max().flatten();
    let opened: Vec<_> =
        old.wait_until_serving().unwrap().kernels.into_iter().map(reached).collect();

    // Until the store alone gives a cut that is after all that, and in the middle of things.
    let mut sent = 0;
    let cut = |old: &Cluster| {
        let saved = old.send_all(trades(sent..sent + 2_000).map(|it| it.until_saved()));
        assert!(saved.iter().all(Result::is_ok));
        sent += 2_000;
        let kernels = old.describe().ok()?.kernels;
        kernels.iter().zip(&opened).all(|(it, at)| it.replicas[0].stored > *at).then_some(())?;
        passes(old, &["history", "export", &export, "--from", &bucket.url("old")]);
        let verdict = passes(old, &["replay", &export]);
        let is_late = (0..3).all(|id| verdict["kernels"][id]["batch"].as_u64() > opened[id]);
        (is_late && verdict["streams"]["in_flight"].as_u64() > Some(10)).then_some(verdict)
    };
    let before = old.wait_for("a cut with messages in flight", cut).unwrap();
    old.kill(&old.all()).unwrap();

    // It has more nodes, and is given no app.
    let new = archiving(&bucket, "new").without_app().shape(5, 3, 3).flags(["--restore", &export]);
    let mut new = new.start().unwrap();
    let survived = balance_the_books(&mut new);
    assert!(0 < survived && survived <= sent, "{survived} of {sent}");
    expect_notices(&mut new, &drill, &flooded, NOTICES);

    // Clients send everything again. What was lost runs now, and nothing runs twice.
    for answer in new.send_all(trades(0..sent + 100)) {
        assert_eq!(answer.unwrap().decode::<Settlement>().unwrap().status, Status::Settled);
    }
    assert_eq!(balance_the_books(&mut new), sent + 100);

    // It is a cluster like any other, though its nodes' commands still say `--restore`.
    let trading = Trading::begin(&mut new);
    new.kill(&[2]).and_then(|()| new.wipe(2)).and_then(|()| new.restart(&[2])).unwrap();
    trading.goes_on(&mut new);
    trading.finish();
    new.audit(&new.folder().join("export")).unwrap();

    // The old export grows through the join, with the old nodes' signatures and the new ones'.
    crank(&new, &["history", "keys", &keys]);
    export_signed(&mut new, &export, &keys);
    let after = passes(&new, &["replay", &export, "--keys", &keys]);
    let messages = |verdict: &serde_json::Value| verdict["streams"]["messages"].as_u64();
    assert!(messages(&after) > messages(&before), "{after}");
}
