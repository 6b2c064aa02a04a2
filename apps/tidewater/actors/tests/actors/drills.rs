//! Relays, floods and naps.

use serde_json::json;

use crate::exchange::Exchange;

#[test]
fn a_relay_counts_its_hops_whether_or_not_it_is_forwarded() {
    let mut exchange = Exchange::new();
    for (path, forward, hops, deliveries) in [
        (json!([]), false, 0, 1),
        (json!(["b", "a", "b"]), false, 3, 7),
        // The request, three calls, and one reply straight to the client.
        (json!(["b", "a", "b"]), true, 3, 5),
    ] {
        let reply = exchange.call("drill/a/relay", json!({"path": path, "forward": forward}));
        assert_eq!((reply, exchange.deliveries), (Ok(json!({"hops": hops})), deliveries));
    }
}

#[test]
fn floods_at_once_and_in_turn_are_numbered_as_one() {
    let mut exchange = Exchange::new();
    exchange.open_firm("f", 0, 0);
    let flood = |count: u64| json!({"firm": "f", "count": count, "spin": 3});
    let paths = ["drill/a/flood", "drill/a/flood", "drill/b/flood"];
    let replies = exchange.call_at_once(paths.map(|path| (path, flood(1001))));
    assert_eq!(replies, vec![Ok(json!({"sent": 1001})); 3]);
    exchange.call("drill/a/flood", flood(0)).unwrap();
    exchange.call("drill/a/flood", flood(7)).unwrap();

    let balance = exchange.view("firm/f/balance").unwrap();
    assert_eq!((&balance["notices"], &balance["notices_out_of_order"]), (&json!(3010), &json!(0)));
}

#[test]
fn a_firm_notices_a_gap() {
    let mut exchange = Exchange::new();
    // These become dead letters, as the firm is not open.
    exchange.call("drill/a/flood", json!({"firm": "f", "count": 2})).unwrap();
    exchange.open_firm("f", 0, 0);
    exchange.call("drill/a/flood", json!({"firm": "f", "count": 5})).unwrap();
    assert_eq!(exchange.view("firm/f/balance").unwrap()["notices_out_of_order"], 1);
}

#[test]
fn each_turn_of_a_spin_costs_fuel() {
    let mut exchange = Exchange::new();
    exchange.open_firm("f", 0, 0);
    exchange.call("drill/a/flood", json!({"firm": "f", "count": 1, "spin": 1_000_000})).unwrap();
    assert!(exchange.fuel > 1_000_000);
}

#[test]
fn a_rally_makes_as_many_calls_as_it_was_asked_to() {
    let rallied = Exchange::new().call("drill/a/rally", json!({"partner": "b", "calls": 50}));
    assert_eq!(rallied, Ok(json!({"hops": 50})));
}

#[test]
fn a_nap_lasts_as_long_as_it_was_asked_to() {
    let napped = Exchange::new().call("drill/a/nap", json!({"ms": 300}));
    assert_eq!(napped, Ok(json!({"from_ms": 1, "until_ms": 301})));
}
