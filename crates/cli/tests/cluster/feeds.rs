//! `/v1/feeds` and `/v1/keys`: a firm finds its trades, whatever has happened to the cluster since.

use std::fs;
use std::process::Command;

use crank_client::api::Outcome::Refused;
use crank_client::{Method, Request};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::archive::{passes, path};
use crate::events::frames;
use crate::stage::{CALM, body, crank, fresh_id, post, problem, setup};

/// The firms `ada` and `bob`, and a contract between them on each of two kernels.
pub struct Market([String; 2]);

impl Market {
    pub fn open(cluster: &Cluster) -> Self {
        let open = |actor_type, id: &str, terms: Value| {
            cluster.send(&Request::call(actor_type, id, "open").args(&terms).unwrap()).unwrap();
        };
        for firm in ["ada", "bob"] {
            open("firm", firm, json!({"cash": 1_000_000, "holdings": {"ACME": 1_000_000}}));
        }
        Self([0, 1].map(|kernel| {
            let contract = fresh_id(cluster, kernel, "contract");
            open("contract", &contract, json!({"buyer": "ada", "seller": "bob", "symbol": "ACME"}));
            contract
        }))
    }

    pub fn contract(&self, qty: usize) -> &str {
        &self.0[qty % 2]
    }

    /// Settles under the key `ref/QTY`, and returns the answer.
    pub fn trade(&self, cluster: &Cluster, qty: usize) -> Value {
        let settle =
            Request::call("contract", self.contract(qty), "settle").key(format!("ref/{qty}"));
        json!(cluster.send(&settle.args(&json!({"qty": qty, "price": 1})).unwrap()).unwrap())
    }

    pub fn look_up(&self, cluster: &Cluster, qty: usize) -> Value {
        let (contract, key) = (self.contract(qty), format!("ref/{qty}"));
        json!(cluster.with_client(async |it| it.look_up("contract", contract, &key).await).unwrap())
    }
}

pub fn feed(cluster: &Cluster, firm: &str, after: &Value) -> Result<Vec<Value>, String> {
    cluster.with_client(async |client| {
        let mut feed = client.feed("firm", firm).after(after.as_str().unwrap()).so_far();
        let mut events = Vec::new();
        while let Some(event) = feed.next().await.map_err(|error| error.problem.code)? {
            events.push(json!(event));
        }
        Ok(events)
    })
}

pub fn quantities(events: &[Value]) -> Vec<u64> {
    events.iter().map(|event| event["data"]["qty"].as_u64().unwrap()).collect()
}

#[test]
fn trades_are_heard_through_failovers_and_found_after_every_index_was_lost() {
    let mut cluster = setup(3, 2).flags(["--checkpoint-bytes", "5000"]).start().unwrap();
    let market = Market::open(&cluster);
    let mut live = cluster.with_client(async |client| client.feed("firm", "ada"));
    let (mut answers, mut heard) = (Vec::new(), Vec::new());
    for qty in 1..=30 {
        match qty {
            5 => drop(cluster.send(&Request::call("firm", "ada", "split")).unwrap()),
            10 => cluster.kill(&[2]).unwrap(),
            20 => {
                cluster.restart(&[2]).unwrap();
                cluster.wait_until_serving().unwrap();
                cluster.kill(&[3]).unwrap();
            }
            _ => {}
        }
        answers.push(market.trade(&cluster, qty));
        heard.push(json!(cluster.with_client(async |_| live.next().await).unwrap()));
    }
    assert_eq!(quantities(&heard), Vec::from_iter(1..=30));
    assert!(
        heard.iter().zip(&answers).all(|(event, answer)| event["request"] == answer["request"])
    );

    cluster.kill(&[1, 2]).unwrap();
    for node in cluster.all() {
        fs::remove_dir_all(cluster.node(node).data_dir.join("index")).unwrap();
    }
    cluster.restart(&cluster.all()).unwrap();
    for (qty, answer) in (1..).zip(&answers) {
        assert_eq!(market.look_up(&cluster, qty), *answer);
    }
    assert_eq!(market.look_up(&cluster, 31), Value::Null);
    assert_eq!(feed(&cluster, "ada", &heard[6]["cursor"]).unwrap(), heard[7..]);
    assert_eq!(feed(&cluster, "bob", &json!("0")).unwrap(), heard);

    let (actor, export) = (format!("contract/{}", market.contract(7)), path(&cluster, "export"));
    assert_eq!(crank(&cluster, &["lookup", &actor, "ref/7"]), answers[6]);
    let last_but_one = heard[28]["cursor"].as_str().unwrap();
    assert_eq!(crank(&cluster, &["feed", "firm/ada", "--after", last_but_one]), heard[29]);
    cluster.wait_until_serving().unwrap();
    passes(&cluster, &["history", "export", &export]);
    for source in [&export, &cluster.node(1).url] {
        let trace = passes(&cluster, &["trace", source, "--actor", &actor, "--key", "ref/7"]);
        assert_eq!(trace["request"], answers[6]["request"]);
    }

    let tables = path(&cluster, "tables");
    passes(&cluster, &["history", "parquet", &export, &tables]);
    let query = "with deliveries as (from 'deliveries/*.parquet')
        select events.data ->> 'qty', recipients from deliveries asked
        join deliveries ended on ended.answered = asked.request
        join 'events/*.parquet' events on events.delivery = ended.delivery
        where asked.idempotency_key = 'ref/7'";
    let duckdb = crank_forge::duckdb_programs().unwrap().join("duckdb");
    let rows = Command::new(duckdb)
        .args(["-noheader", "-list", "-c", query])
        .current_dir(tables)
        .output()
        .unwrap();
    assert_eq!(rows.stdout, b"7|[\"firm/ada\",\"firm/bob\"]\n", "{rows:?}");
}

#[test]
fn a_wide_feed_has_each_event_of_its_type_or_app_once() {
    let cluster = setup(1, 2).shape(1, 2, 1).flags(["--checkpoint-bytes", "2000"]).start().unwrap();
    let market = Market::open(&cluster);
    let mut live = cluster.with_client(async |client| client.feed("*", "*").of_app("probe"));
    crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
    (1..=20).for_each(|qty| _ = market.trade(&cluster, qty));
    crate::events::emit(&cluster, "p", "hello");
    let heard = json!(cluster.with_client(async |_| live.next().await).unwrap());
    assert_eq!((&heard["type"], &heard["recipients"]), (&json!("puppet"), &Value::Null));

    let read =
        |it: &str| frames(&cluster.get(1, &format!("/v1/feeds/{it}follow=false")).unwrap().body);
    let mut trades = read("firm/ada?");
    assert!(trades.len() == 20 && trades.iter().all(|it| it["recipients"].is_null()));
    trades.iter_mut().for_each(|it| it["recipients"] = json!(["firm/ada", "firm/bob"]));
    for feed in ["firm/*?", "contract/*?", "*/*?app=tidewater&", "*/*?topic=settled&"] {
        assert_eq!(read(feed), trades, "{feed}");
    }
    let after = format!("*/*?app=tidewater&after={}&", trades[6]["cursor"].as_str().unwrap());
    assert_eq!(read(&after), trades[7..]);
    assert_eq!([read("*/*?").len(), read("puppet/*?").len(), read("drill/*?").len()], [21, 1, 0]);
}

/// A replay would need memory for a second copy of the kernel. Here it is impossible, since no node has the history.
#[test]
fn an_index_is_copied_from_a_peer_without_a_replay() {
    let mut cluster =
        setup(3, 2).flags(["--checkpoint-bytes", "2000"]).flags(CALM).start().unwrap();
    let market = Market::open(&cluster);
    let answers = Vec::from_iter((1..=60).map(|qty| market.trade(&cluster, qty)));
    let heard = feed(&cluster, "ada", &json!("0")).unwrap();
    cluster.wait_until_serving().and_then(|_| cluster.terminate(&cluster.all())).unwrap();
    for node in cluster.all() {
        let files = cluster.node(node).data_dir.join("kernels/0/history").read_dir().unwrap();
        fs::remove_file(files.map(|it| it.unwrap().path()).min().unwrap()).unwrap();
    }
    // Nodes 2 and 3 index kernel 0.
    fs::remove_dir_all(cluster.node(2).data_dir.join("index")).unwrap();
    let copies = |it: &Cluster| it.log(2).unwrap().matches("kernel 0: has copied").count();
    let before = copies(&cluster);
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    cluster.wait_for("the copy", |it| (copies(it) > before).then_some(())).unwrap();
    cluster.kill(&[3]).unwrap();
    (1..).zip(&answers).for_each(|(qty, it)| assert_eq!(market.look_up(&cluster, qty), *it));
    assert_eq!(feed(&cluster, "ada", &json!("0")).unwrap(), heard);
}

#[test]
fn a_restore_keeps_the_cursors_and_keys_from_before_its_cut_and_no_others() {
    let mut old = setup(1, 2).shape(1, 2, 1).start().unwrap();
    let (market, export) = (Market::open(&old), path(&old, "export"));
    let answer = market.trade(&old, 1);
    let kept = feed(&old, "ada", &json!("0")).unwrap().remove(0);
    passes(&old, &["history", "export", &export]);
    market.trade(&old, 2);
    let lost = feed(&old, "ada", &kept["cursor"]).unwrap().remove(0);
    old.kill(&[1]).unwrap();

    let new =
        setup(1, 2).shape(1, 2, 1).without_app().flags(["--restore", &export]).start().unwrap();
    market.trade(&new, 3);
    // It has the same contract. Events of two kernels may have the same millisecond, and then either order.
    market.trade(&new, 5);
    assert_eq!(feed(&new, "ada", &lost["cursor"]), Err("cursor_expired".to_owned()));
    let later = feed(&new, "ada", &kept["cursor"]).unwrap();
    assert_eq!(quantities(&later), [3, 5]);
    assert_eq!(feed(&new, "ada", &later[0]["cursor"]).unwrap(), later[1..]);
    assert_eq!([1, 2].map(|qty| market.look_up(&new, qty)), [answer, Value::Null]);
}

#[test]
fn a_look_up_has_each_status_of_a_request_and_bad_input_is_refused() {
    let cluster = setup(1, 2).shape(1, 2, 1).flags(CALM).start().unwrap();
    let market = Market::open(&cluster);
    let get = |path: &str| cluster.get(1, &format!("/v1/{path}")).unwrap();
    let key = [("idempotency-key", "k"), ("prefer", "respond-async")];
    let failed = body(&post(&cluster, 1, "firm/ada/open", &key[..1], r#"{"cash": 1}"#), 422);
    assert_eq!(body(&get("keys/firm/ada/k"), 422), failed);
    let running = body(&post(&cluster, 1, "drill/d/nap", &key, r#"{"ms": 3600000}"#), 202);
    assert_eq!(body(&get("keys/drill/d/k"), 202)["request"], running["request"]);

    let long = "x".repeat(256);
    for (path, status, code) in [
        ("keys/firm/bob/k", 404, "unknown_request"),
        ("keys/farm/ada/k", 404, "unknown_type"),
        (&format!("keys/firm/ada/{long}"), 400, "bad_request"),
        ("feeds/farm/ada", 404, "unknown_type"),
        (&format!("feeds/firm/{long}"), 413, "too_large"),
        ("feeds/farm/*", 404, "unknown_type"),
        ("feeds/*/ada", 404, "unknown_type"),
        ("feeds/*/*?app=farm", 404, "not_found"),
        ("feeds/firm/*?app=tidewater", 400, "bad_request"),
        ("feeds/firm/ada?app=tidewater", 400, "bad_request"),
        ("feeds/firm/ada?kernel=0", 400, "bad_request"),
        ("feeds/firm/ada?after=42", 400, "bad_cursor"),
        ("feeds/firm/ada?after=1-2-3-4", 400, "bad_cursor"),
        ("feeds/firm/ada?after=2999-01-01T00:00:00Z", 400, "bad_cursor"),
        ("feeds/firm/ada?after=18446744073709551615-0-1-0", 400, "bad_cursor"),
    ] {
        assert_eq!(problem(&get(path), status, Refused).code, code, "{path}");
    }

    market.trade(&cluster, 1);
    let read =
        |query: &str| frames(&get(&format!("feeds/firm/ada?follow=false&{query}")).body).len();
    let queries = ["topic=settled", "topic=other", "after=now", "after=2020-01-01T00:00:00Z"];
    assert_eq!(queries.map(read), [1, 0, 0, 1]);
    let now = String::from_utf8(get("feeds/firm/ada?follow=false&after=now").body.into()).unwrap();
    let resume = [("last-event-id", now.lines().next().unwrap().strip_prefix("id: ").unwrap())];
    market.trade(&cluster, 2);
    let resumed =
        cluster.http(1, (Method::GET, "/v1/feeds/firm/ada?follow=false&after=0"), &resume, "");
    assert_eq!(quantities(&frames(&resumed.unwrap().body)), [2]);
}
