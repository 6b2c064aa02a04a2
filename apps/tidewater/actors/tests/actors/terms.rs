//! A contract opens only with terms under which a trade can settle.

use serde_json::{Value, json};

use crate::exchange::Exchange;

/// What is left of a key's 1,024 bytes after `shares/` and the two that end it.
const SYMBOL_BYTES_MAX: usize = 1015;

#[test]
fn a_party_or_symbol_that_can_never_trade_opens_nothing() {
    let mut exchange = Exchange::new();
    for (field, value, advice) in [
        ("buyer", "b".repeat(256), "at most 255 bytes"),
        ("seller", "é".repeat(128), "at most 255 bytes"),
        ("buyer", "b@branch-0".into(), "the name of a branch"),
        ("seller", "s@branch-12".into(), "the name of a branch"),
        ("symbol", "X".repeat(SYMBOL_BYTES_MAX + 1), "too long"),
        // A zero takes two bytes in a key.
        ("symbol", "\0".repeat(SYMBOL_BYTES_MAX / 2 + 1), "too long"),
    ] {
        let mut terms = json!({"buyer": "b", "seller": "s", "symbol": "ACME"});
        terms[field] = value.into();
        let why = exchange.call("contract/c/open", terms).expect_err(field);
        assert!(why.starts_with(&format!("Failed: the {field} ")) && why.contains(advice), "{why}");
        assert_eq!(exchange.view("contract/c/summary"), Err("contract/c does not exist".into()));
    }
    exchange.open_contract("c", "b", "s");
}

#[test]
fn the_longest_and_oddest_terms_that_open_can_trade() {
    for (buyer, seller, symbol) in [
        ("b".repeat(255), "s".repeat(255), "X".repeat(SYMBOL_BYTES_MAX)),
        ("b@branch-".into(), "s@branch-07".into(), "\0".repeat(SYMBOL_BYTES_MAX / 2)),
        (String::new(), "s:1".into(), String::new()),
    ] {
        let mut exchange = Exchange::new();
        for firm in [&buyer, &seller] {
            let opening = json!({"cash": 1, "holdings": {&symbol: 1}});
            assert_eq!(exchange.call(&format!("firm/{firm}/open"), opening), Ok(Value::Null));
        }
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": symbol});
        assert_eq!(exchange.call("contract/c/open", terms), Ok(Value::Null));
        let outcome = exchange.call("contract/c/settle", json!({"qty": 1, "price": 1}));
        assert_eq!(outcome, Ok(json!({"status": "settled"})));
    }
}
