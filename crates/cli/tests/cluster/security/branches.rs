//! A token's scope takes in a split actor as a whole, and a branch's name opens nothing more.

use std::fs::File;

use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::json;

use super::{Token, open_market, refusal, start};
use crate::events::frames;
use crate::stage::{CALM, body, crank, setup};

#[test]
fn a_firms_token_reads_its_split_firm_and_nothing_through_a_branchs_name() {
    let cluster = start(3, &CALM);
    open_market(&cluster);
    for firm in ["firm/a", "firm/b"] {
        crank(&cluster, &["call", firm, "split"]);
    }
    let own = Token::of_firm(&cluster, "a", "");
    let settle = (Method::POST, "/v1/actors/contract/ab/settle");
    body(&own.send(&cluster, 1, settle, r#"{"qty": 1, "price": 10}"#), 200);
    assert_eq!(
        body(&own.get(&cluster, 2, "/v1/actors/firm/a/balance"), 200)["result"]["cash"],
        990
    );

    // This scope matches the names of the branches of `b`, but not `b`.
    let alike = Token::new(&cluster, "--principal exchange --scope firm/b@*/*");
    for token in [&own, &alike] {
        for branch in ["firm/b@branch-0", "firm/b@branch-1"] {
            for view in ["balance", "cash"] {
                refusal(&token.get(&cluster, 1, &format!("/v1/actors/{branch}/{view}")), 403);
            }
            let call = format!("/v1/actors/{branch}/merge");
            refusal(&token.send(&cluster, 1, (Method::POST, &call), "null"), 403);
            for path in [
                format!("/v1/state/{branch}"),
                format!("/v1/history/actors/{branch}"),
                format!("/v1/history/actors/{branch}/changes"),
            ] {
                assert_eq!(refusal(&token.get(&cluster, 1, &path), 403), "forbidden");
            }
        }
        assert_eq!(refusal(&token.get(&cluster, 1, "/v1/actors/firm/b/balance"), 403), "forbidden");
    }
    let close = own.send(&cluster, 1, (Method::POST, "/v1/actors/firm/a/escrow"), r#""close""#);
    assert!((400..500).contains(&close.status), "{close:?}");
}

#[test]
fn a_branchs_events_are_its_actors() {
    let sale = setup(3, 2).without_app().app(crank_project::example("flash-sale"));
    let mut cluster = sale.flags(["--secure"]).flags(CALM).start().unwrap();
    crank(&cluster, &["call", "sale/shoes", "open", r#"{"item": "shoes", "stock": 1000000}"#]);
    let (mut sold, purchase) = (0, json!({"sale": "shoes", "count": 1}));
    let sell_while_split = |cluster: &Cluster| {
        let was_split =
            crank(cluster, &["read", "sale/shoes", "standing"])["result"]["is_split"] == true;
        let place =
            |it: usize| Request::call("order", it.to_string(), "place").args(&purchase).unwrap();
        assert!(cluster.send_all((sold..sold + 50).map(place)).iter().all(Result::is_ok));
        sold += 50;
        was_split.then_some(())
    };
    cluster.wait_for("the sale to split", sell_while_split).unwrap();

    let heard = |scope: &str, query: &str| -> usize {
        let token = Token::new(&cluster, &format!("--principal ann --scope {scope}"));
        let paths = (0..2).map(|kernel| format!("/v1/events?kernel={kernel}&follow=false{query}"));
        paths.map(|path| frames(&token.get(&cluster, 2, &path).body).len()).sum()
    };
    let own = [heard("sale/shoes/*", ""), heard("*/*/*", "&type=sale&id=shoes")];
    assert_eq!((own, heard("sale/shoes@*/*", "")), ([sold; 2], 0));

    let printed = cluster.crank().args(["events", "sale/shoes"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&printed.stdout).lines().count(), sold);
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert!(!cluster.crank().arg("events").stdout(full).status().unwrap().success());
}
