//! A firm sees its own in lists and snapshots, and no more.

use serde_json::json;

use super::{Token, open_market, refusal, start};
use crate::stage::{CALM, body, crank};

#[test]
fn a_firm_lists_and_reads_at_a_snapshot_only_what_its_scopes_take_in() {
    let mut cluster = start(3, &[&CALM[..], &["--explain-niceness", "0"]].concat());
    open_market(&cluster);
    crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
    crank(&cluster, &["call", "puppet/p", "perform", r#"[{"Sleep": 3600000}]"#, "--async"]);
    let close = cluster.close_day("monday").unwrap();
    crank(&cluster, &["call", "contract/ab", "settle", r#"{"qty": 1, "price": 5}"#]);

    let firm = Token::of_firm(&cluster, "a", "");
    let get = |path: &str| firm.get(&cluster, 2, path);
    assert_eq!(body(&get("/v1/actors/firm?limit=1"), 200), json!({"ids": ["a"], "next": null}));
    assert_eq!(body(&get("/v1/tasks"), 200)["tasks"], json!([]));
    assert_eq!(crank(&cluster, &["tasks"])["tasks"][0]["actor"], "puppet/p");
    refusal(&get("/v1/logs"), 403);
    let cash =
        |id| get(&format!("/v1/actors/firm/{id}/cash?snapshot={}", close["id"].as_str().unwrap()));
    assert_eq!(body(&cash("a"), 200)["result"], 1000);
    refusal(&cash("b"), 403);
}
