//! The first protocol keeps the same rules as the second, so it runs the same tests.

#[path = "../../actors/tests/actors/drills.rs"]
mod drills;
#[path = "../../actors/tests/actors/exchange.rs"]
mod exchange;
#[path = "../../actors/tests/actors/parties.rs"]
mod parties;
#[path = "../../actors/tests/actors/settlement.rs"]
mod settlement;

const APP: &str = "tidewater-nine";
/// How many deliveries a trade takes, and how many if its buyer is its seller.
const DELIVERIES: [u64; 2] = [9, 9];
/// How many holds a busy firm is given.
const HOLDS: u64 = 10_000;

/// A symbol too long to be a key makes the open firm's hold fail, and not by its own choice.
#[test]
fn a_broken_hold_fails_the_trade_cleanly_even_if_the_other_firm_is_not_open() {
    let mut exchange = exchange::Exchange::new();
    exchange.open_firm("b", 10, 0);
    let terms = serde_json::json!({"buyer": "b", "seller": "s", "symbol": "X".repeat(5000)});
    exchange.call("contract/c/open", terms).unwrap();
    let trade = serde_json::json!({"qty": 1, "price": 1});
    assert!(exchange.call("contract/c/settle", trade).unwrap_err().starts_with("Failed"));
    assert_eq!(exchange.books("b"), (10, 0));
}
