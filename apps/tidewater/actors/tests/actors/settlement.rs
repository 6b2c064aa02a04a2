//! Opening, settling and rejecting.

use serde_json::{Map, Value, json};

use crate::exchange::{Exchange, Reply};
use crate::{DELIVERIES, HOLDS};

const MAX: i64 = i64::MAX;

/// Firms `b` and `s` with this cash and these shares, and the contract `c` in which `b` buys.
fn pair(buyer: (i64, i64), seller: (i64, i64)) -> Exchange {
    let mut exchange = Exchange::new();
    exchange.open_firm("b", buyer.0, buyer.1);
    exchange.open_firm("s", seller.0, seller.1);
    exchange.open_contract("c", "b", "s");
    exchange
}

fn trade(qty: i64, price: i64) -> (&'static str, Value) {
    ("contract/c/settle", json!({"qty": qty, "price": price}))
}

fn settle(exchange: &mut Exchange, qty: i64, price: i64) -> Reply {
    exchange.call_at_once([trade(qty, price)]).remove(0)
}

fn settled() -> Reply {
    Ok(json!({"status": "settled"}))
}

fn rejected(reason: &str) -> Reply {
    Ok(json!({"status": "rejected", "reason": reason}))
}

#[test]
fn a_trade_moves_both_legs_in_a_known_number_of_deliveries() {
    let mut exchange = pair((20, 0), (0, 2));
    assert_eq!(settle(&mut exchange, 2, 10), settled());
    assert_eq!(exchange.deliveries, DELIVERIES[0]);
    assert_eq!(exchange.books("b"), (0, 2));
    let seller = json!({
        "cash": 20, "holdings": {}, "open_holds": 0, "notices": 0, "notices_out_of_order": 0,
    });
    assert_eq!(exchange.view("firm/s/balance"), Ok(seller));
    let summary = json!({
        "buyer": "b", "seller": "s", "symbol": "ACME", "settled_count": 1, "settled_qty": 2,
    });
    assert_eq!(exchange.view("contract/c/summary"), Ok(summary));
}

#[test]
fn a_rejected_trade_moves_nothing_and_holds_nothing() {
    for (buyer, seller, (qty, price), reason) in [
        ((19, 0), (0, 2), (2, 10), "firm/b is short of cash"),
        ((20, 0), (0, 1), (2, 10), "firm/s is short of ACME"),
        ((0, 0), (0, 0), (2, 10), "firm/b is short of cash"),
        ((20, 0), (0, 2), (0, 10), "qty is 0"),
        ((MAX, 0), (0, MAX), (2, 1 << 62), "qty x price would overflow"),
        ((MAX, 0), (0, MAX), (MAX, MAX), "qty x price would overflow"),
        ((20, MAX - 1), (0, 2), (2, 10), "firm/b's ACME would overflow"),
        ((20, 0), (MAX - 19, 2), (2, 10), "firm/s's cash would overflow"),
    ] {
        let mut exchange = pair(buyer, seller);
        assert_eq!(settle(&mut exchange, qty, price), rejected(reason));
        assert_eq!((exchange.books("b"), exchange.books("s")), (buyer, seller), "{reason}");
        assert_eq!(exchange.view("contract/c/summary").unwrap()["settled_count"], 0);
    }
}

#[test]
fn trades_side_by_side_cannot_share_the_last_of_the_cash_or_of_the_room() {
    for (buyer, seller) in [((30, 0), (0, 9)), ((90, 0), (MAX - 30, 9)), ((90, MAX - 3), (0, 9))] {
        let mut exchange = pair(buyer, seller);
        let replies = exchange.call_at_once(vec![trade(1, 10); 9]);
        assert_eq!(replies.iter().filter(|reply| **reply == settled()).count(), 3, "{replies:?}");
        assert_eq!(exchange.books("b"), (buyer.0 - 30, buyer.1 + 3));
        assert_eq!(exchange.books("s"), (seller.0 + 30, seller.1 - 3));
    }
}

#[test]
fn a_firm_that_trades_with_itself_needs_both_assets_but_no_room() {
    let mut exchange = Exchange::new();
    exchange.open_firm("f", MAX, MAX - 1);
    exchange.open_contract("c", "f", "f");
    assert_eq!(settle(&mut exchange, MAX, 1), rejected("firm/f is short of ACME"));
    assert_eq!(settle(&mut exchange, MAX - 1, 1), settled());
    assert_eq!(exchange.deliveries, DELIVERIES[1]);

    // The contract's own total is the last thing that can overflow.
    let overflow = rejected("the contract's settled_qty would overflow");
    let replies = exchange.call_at_once(vec![trade(1, 1); 2]);
    assert!(replies.contains(&settled()) && replies.contains(&overflow), "{replies:?}");
    assert_eq!(exchange.view("contract/c/summary").unwrap()["settled_qty"], MAX);
    assert_eq!(exchange.books("f"), (MAX, MAX - 1));
}

#[test]
fn actors_open_once_and_are_of_no_use_before() {
    let mut exchange = Exchange::new();
    assert_eq!(settle(&mut exchange, 1, 1), Err("Failed: contract/c does not exist".into()));
    exchange.open_firm("b", 10, 0);
    exchange.open_contract("c", "b", "s");
    assert_eq!(settle(&mut exchange, 1, 1), rejected("firm/s does not exist"));
    assert_eq!(exchange.view("firm/s/balance"), Err("firm/s does not exist".into()));
    let again = exchange.call("firm/b/open", json!({"cash": 99, "holdings": {"ACME": 1}}));
    assert_eq!(again, Err("Failed: firm/b already exists".into()));
    assert_eq!(exchange.books("b"), (10, 0));
}

#[test]
fn what_does_not_fit_the_schema_is_refused() {
    let mut exchange = pair((20, 0), (0, 2));
    for argument in [
        json!({"qty": 1_u64 << 63, "price": 0}),
        json!({"qty": -1, "price": 1}),
        json!({"qty": 1.5, "price": 1}),
        json!({"qty": 1}),
        json!({"qty": 1, "price": 1, "fee": 1}),
        json!([1, 1]),
        Value::Null,
    ] {
        let reply = exchange.call("contract/c/settle", argument);
        assert!(reply.as_ref().is_err_and(|why| why.starts_with("BadArgument")), "{reply:?}");
    }
}

#[test]
fn a_large_busy_firm_costs_what_an_empty_one_does() {
    let mut small = pair((1 << 40, 1), (0, 1 << 40));
    assert_eq!(settle(&mut small, 1, 10), settled());

    let mut large = Exchange::first_of(2);
    let mut holdings: Map<_, _> =
        (1..2000).map(|symbol| (format!("S{symbol}"), json!(7))).collect();
    holdings.insert("ACME".into(), json!(1));
    let opening = json!({"cash": 1_u64 << 40, "holdings": holdings});
    let buyer = open_here(&mut large, "firm/b", &opening);
    assert_eq!(large.view(&format!("firm/{buyer}/balance")).unwrap()["holdings"], json!(holdings));

    // Sellers on the kernel that never answers leave the buyer's holds open, if its trades take any.
    let terms = |seller: &str| json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
    let open_holds = |large: &Exchange| {
        large.view(&format!("firm/{buyer}/balance")).unwrap()["open_holds"].as_u64().unwrap()
    };
    for seller in 0..100 {
        if open_holds(&large) != HOLDS {
            let seller = format!("far{seller}");
            let contract = open_here(&mut large, &format!("contract/{seller}-"), &terms(&seller));
            large
                .call_at_once(vec![(&*format!("contract/{contract}/settle"), trade(1, 10).1); 500]);
            // At this rate the buyer stays whole.
            large.now_ms += 1000;
        }
    }
    assert_eq!(open_holds(&large), HOLDS);

    let opening = json!({"cash": 0, "holdings": {"ACME": 1_u64 << 40}});
    let seller = open_here(&mut large, "firm/s", &opening);
    let contract = open_here(&mut large, "contract/c", &terms(&seller));
    assert_eq!(large.call(&format!("contract/{contract}/settle"), trade(1, 10).1), settled());
    assert!(large.fuel < small.fuel * 105 / 100, "{} against {}", large.fuel, small.fuel);
}

/// Opens the first actor with this prefix to its name that lives on this kernel, and gives its id.
fn open_here(exchange: &mut Exchange, prefix: &str, argument: &Value) -> String {
    let opens = |name: &String| exchange.call(&format!("{name}/open"), argument.clone()).is_ok();
    let name = (0..100).map(|number| format!("{prefix}{number}")).find(opens).unwrap();
    name.split_once('/').unwrap().1.to_owned()
}
