//! What the firms find in their feeds.

use crank_kernel::ActorId;
use serde_json::{Value, json};

use crate::exchange::Exchange;

#[test]
fn each_firm_of_a_settled_trade_is_told_once_and_nobody_of_a_rejected_one() {
    let mut exchange = Exchange::new();
    exchange.open_firm("b", 30, 1);
    exchange.open_firm("s", 0, 2);
    exchange.open_contract("c", "b", "s");
    exchange.open_contract("own", "b", "b");
    for (contract, qty) in [("c", 2), ("c", 9), ("own", 1)] {
        let trade = json!({"qty": qty, "price": 10});
        exchange.call(&format!("contract/{contract}/settle"), trade).unwrap();
    }
    let [first, second] = &exchange.events[..] else { panic!("{:?}", exchange.events) };
    let firm = |id| ActorId::new("firm", id);
    assert_eq!(first.recipients, [firm("b"), firm("s")]);
    assert_eq!(second.recipients, [firm("b")]);
    let told = json!({"buyer": "b", "seller": "s", "symbol": "ACME", "qty": 2, "price": 10});
    assert_eq!(serde_cbor_2::from_slice::<Value>(&first.data).unwrap(), told);
    assert!(first.request.is_some() && first.request < second.request);
}
