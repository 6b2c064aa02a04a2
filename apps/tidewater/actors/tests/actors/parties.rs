//! Who may do what, whatever a token's scopes would let through.

use serde_json::json;

use crate::exchange::{Exchange, Reply};

fn is_forbidden(reply: Reply) -> bool {
    reply.is_err_and(|why| why.contains("this is for the exchange"))
}

#[test]
fn a_firm_reads_its_own_books_and_settles_its_own_contracts_and_does_nothing_else() {
    let mut exchange = Exchange::new();
    ["a", "b", "c"].into_iter().for_each(|firm| exchange.open_firm(firm, 100, 100));
    exchange.open_contract("ab", "a", "b");
    let trade = || json!({"qty": 1, "price": 10});

    for principal in ["firm/a", "firm/b", "firm/c", "a", "firm/", "firm/ab", "Exchange"] {
        exchange.principal = principal;
        let is_party = ["firm/a", "firm/b"].contains(&principal);
        assert_eq!(is_forbidden(exchange.call("contract/ab/settle", trade())), !is_party);
        assert_eq!(is_forbidden(exchange.view("contract/ab/summary")), !is_party);
        assert_eq!(is_forbidden(exchange.view("firm/a/balance")), principal != "firm/a");
        for (path, argument) in [
            ("firm/d/open", json!({"cash": 1})),
            ("contract/ac/open", json!({"buyer": "a", "seller": "c", "symbol": "ACME"})),
            ("drill/d/relay", json!({"path": [], "forward": false})),
            ("drill/d/rally", json!({"partner": "e", "calls": 1})),
            ("drill/d/flood", json!({"firm": "b", "count": 1, "spin": 0})),
            ("drill/d/nap", json!({"ms": 1})),
        ] {
            assert!(is_forbidden(exchange.call(path, argument)), "{principal} {path}");
        }
    }
    exchange.principal = "exchange";
    assert_eq!([exchange.books("a"), exchange.books("b")], [(80, 102), (120, 98)]);
}
