//! The HTTP contract, one request at a time and without the client's retries.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};

use crank_client::Method;
use crank_client::api::Outcome::{Failed, Refused};
use crank_client::api::Route;
use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::actors::{self, Summary};

use crate::stage::{body, hosts, post, problem, setup};

const TRADE: &str = r#"{"qty": 2, "price": 10}"#;

/// Five nodes, so that some host no replica of a kernel. Firm `a` can pay for five trades of `c`.
fn market(flags: &[&str]) -> Cluster {
    // These tests do not retry, so a busy machine must not cause an election.
    let cluster = setup(5, 4).flags(["--election-ms", "4000"]).flags(flags).start().unwrap();
    cluster.send(&actors::open_firm("a", 100, &BTreeMap::new())).unwrap();
    cluster.send(&actors::open_firm("b", 0, &BTreeMap::from([("ACME".to_owned(), 50)]))).unwrap();
    cluster.send(&actors::open_contract("c", "a", "b", "ACME")).unwrap();
    cluster
}

fn settled_count(cluster: &Cluster) -> u64 {
    cluster.result::<Summary>(&actors::summary("c")).unwrap().settled_count
}

#[test]
fn any_node_answers_for_any_actor_and_reads_show_every_earlier_answer() {
    let mut cluster = market(&[]);
    let route: Route = cluster.get(1, "/v1/route/contract/c").unwrap().json().unwrap();
    for node in cluster.all() {
        let call = body(&post(&cluster, node, "contract/c/settle", &[], TRADE), 200);
        assert_eq!(call["result"], json!({"status": "settled"}));
        assert_eq!(call["kernel"], route.kernel);
        for reader in cluster.all() {
            let read = body(&cluster.get(reader, "/v1/actors/contract/c/summary").unwrap(), 200);
            assert_eq!(read["result"]["settled_count"], node);
            assert!(
                read["kernel"] == route.kernel && read["batch"].as_u64() >= call["batch"].as_u64()
            );
        }
        for host in hosts(&cluster.describe().unwrap().kernels[route.kernel as usize]) {
            let hash = cluster.hash_at(host, route.kernel, call["batch"].as_u64().unwrap());
            assert_eq!(call["hash"], hash.unwrap());
            let unreached = format!("/v1/node/kernels/{}/batches/1000000", route.kernel);
            problem(&cluster.get(host, &unreached).unwrap(), 404, Refused);
        }
    }
    let short = body(&post(&cluster, 1, "contract/c/settle", &[], TRADE), 200);
    assert!(short["result"]["status"] == "rejected" && short["result"]["reason"].is_string());
    let balance = body(&cluster.get(2, "/v1/actors/firm/a/balance").unwrap(), 200);
    let expected = json!({"cash": 0, "holdings": {"ACME": 10}, "open_holds": 0,
                          "notices": 0, "notices_out_of_order": 0});
    assert_eq!(balance["result"], expected);
}

#[test]
fn the_client_computes_the_routes_that_the_nodes_give() {
    let cluster = market(&[]);
    cluster.with_client(async |client| {
        for actor_type in ["firm", "contract", "drill"] {
            for id in ["a", "b", "c", "with space", "with/slash", "ünïcode", "100%"] {
                let computed =
                    client.known_kernel(crank_client::Request::view(actor_type, id, "").actor());
                assert_eq!(computed, Some(client.route(actor_type, id).await.unwrap().kernel));
            }
        }
    });
}

#[test]
fn a_key_gives_its_first_answer_from_every_node_and_after_a_restart() {
    let mut cluster = market(&[]);
    let key = [("idempotency-key", "order 17")];
    let first = body(&post(&cluster, 1, "contract/c/settle", &key, TRADE), 200);
    let reopen = |node| post(&cluster, node, "firm/a/open", &key, r#"{"cash": 1, "holdings": {}}"#);
    problem(&reopen(1), 422, Failed);
    assert_eq!(reopen(2).body, reopen(1).body, "a failure is an answer too");

    for restarted in [false, true] {
        if restarted {
            cluster.reopen().unwrap();
        }
        for node in cluster.all() {
            let respaced = r#"{ "price": 10, "qty": 2 }"#;
            assert_eq!(
                body(&post(&cluster, node, "contract/c/settle", &key, respaced), 200),
                first
            );
        }
    }
    assert_eq!(settled_count(&cluster), 1);
}

#[test]
fn a_key_that_is_misused_or_expired_is_409() {
    let cluster = market(&[]);
    let key = [("idempotency-key", "order 17")];
    body(&post(&cluster, 1, "contract/c/settle", &key, TRADE), 200);
    problem(
        &post(&cluster, 2, "contract/c/settle", &key, r#"{"qty": 3, "price": 10}"#),
        409,
        Refused,
    );
    let terms = r#"{"buyer": "a", "seller": "b", "symbol": "ACME"}"#;
    problem(&post(&cluster, 3, "contract/c/open", &key, terms), 409, Refused);

    let from_2022 = [("idempotency-key", "017f22e2-79b0-7cc3-98c4-dc0c0c07398f")];
    let expired = post(&cluster, 4, "contract/c/settle", &from_2022, TRADE);
    assert_eq!(problem(&expired, 409, Refused).code, "key_expired");
    assert_eq!(settled_count(&cluster), 1);
}

#[test]
fn an_async_call_is_202_once_saved_and_can_be_followed() {
    let mut cluster = market(&[]);
    let prefer = [("prefer", "respond-async")];
    let asleep = body(&post(&cluster, 1, "drill/d/nap", &prefer, r#"{"ms": 3600000}"#), 202);
    assert!(asleep.get("result").is_none() && asleep["batch"].is_u64(), "{asleep}");
    let path = |answer: &Value| format!("/v1/requests/{}", answer["request"].as_str().unwrap());
    body(&cluster.get(2, &path(&asleep)).unwrap(), 202);

    let saved = body(&post(&cluster, 3, "contract/c/settle", &prefer, TRADE), 202);
    let ended =
        |cluster: &Cluster| cluster.get(4, &path(&saved)).ok().filter(|it| it.status != 202);
    let outcome = body(&cluster.wait_for("the outcome", ended).unwrap(), 200);
    assert_eq!(outcome["result"], json!({"status": "settled"}));
    assert_eq!(outcome["request"], saved["request"]);
}

#[test]
fn a_call_that_outlasts_the_limit_is_202_and_its_key_finds_the_answer() {
    let cluster = market(&["--request-timeout-ms", "3000"]);
    let nap =
        |node| post(&cluster, node, "drill/d/nap", &[("idempotency-key", "k")], r#"{"ms": 8000}"#);
    let saved = body(&(0..50).map(|_| nap(1)).find(|it| it.status != 504).unwrap(), 202);
    assert!(saved.get("result").is_none(), "{saved}");
    // Were each attempt to begin a nap of its own, none would ever be answered.
    let answer = (0..50).map(|_| nap(2)).find(|it| ![202, 504].contains(&it.status)).unwrap();
    assert!(body(&answer, 200)["result"]["until_ms"].is_u64());
    assert_eq!(body(&answer, 200)["request"], saved["request"]);
}

/// The calls have no key, so each is a first attempt. A busy machine may fail to save one in time.
#[test]
fn every_node_names_a_call_that_outlasts_the_wait_that_was_asked_for() {
    let cluster = market(&["--request-timeout-ms", "600000"]);
    let nap = json!({"ms": 3_600_000});
    let line = json!({"type": "drill", "id": "d", "method": "nap", "args": nap, "wait_ms": 500});
    for node in cluster.all() {
        let single =
            || post(&cluster, node, "drill/d/nap", &[("prefer", "wait=0.5")], &nap.to_string());
        let batch =
            || cluster.http(node, (Method::POST, "/v1/batch"), &[], line.to_string()).unwrap();
        for ask in [&single as &dyn Fn() -> _, &batch] {
            let mut answers =
                (0..100).map(|_| serde_json::from_slice::<Value>(&ask().body).unwrap());
            let saved = answers.find(|it| it["outcome"].is_null()).unwrap();
            assert!(saved["hash"].is_string() && saved.get("result").is_none(), "{saved}");
        }
    }
}

#[test]
fn crank_call_waits_through_a_failover_unless_it_is_given_a_limit() {
    let mut cluster = setup(3, 1).start().unwrap();
    let urls = cluster.urls();
    let nap = |flags: &[&str]| {
        let mut crank = Command::new(env!("CARGO_BIN_EXE_crank"));
        crank.args([
            "call",
            "drill/d",
            "nap",
            r#"{"ms": 25000}"#,
            "--key",
            "k",
            "--json",
            "--url",
            &urls,
        ]);
        crank.args(flags).stdout(Stdio::piped()).spawn().unwrap()
    };
    let said = |crank: Child| {
        serde_json::from_slice::<Value>(&crank.wait_with_output().unwrap().stdout).unwrap()
    };
    let mut limited = (0..50).map(|_| said(nap(&["--timeout-ms", "3000"])));
    let saved = limited.find(|it| it["request"].is_string()).unwrap();
    assert_eq!([&saved["code"], &saved["outcome"]], ["running", "unknown"]);

    let waiting = nap(&[]);
    let route = body(&cluster.get(1, "/v1/route/drill/d").unwrap(), 200);
    cluster.kill(&[route["leader"].as_u64().unwrap_or(1)]).unwrap();
    let answer = said(waiting);
    assert!(
        answer["result"]["until_ms"].is_u64() && answer["request"] == saved["request"],
        "{answer}"
    );
}

#[test]
fn a_batch_answers_each_line_by_its_index_in_the_order_that_they_end() {
    let cluster = market(&[]);
    let settle = json!({"type": "contract", "id": "c", "method": "settle",
                        "args": {"qty": 2, "price": 10}, "key": "k"});
    let lines = [
        json!({"type": "drill", "id": "d", "method": "nap", "args": {"ms": 1000}}).to_string(),
        settle.to_string(),
        "not JSON".to_owned(),
        json!({"type": "firm", "id": "b", "view": "balance"}).to_string(),
        json!({"type": "bank", "id": "b", "view": "balance"}).to_string(),
        json!({"type": "firm", "id": "unopened", "view": "balance"}).to_string(),
        settle.to_string(),
    ];
    let response = cluster.http(5, (Method::POST, "/v1/batch"), &[], lines.join("\n")).unwrap();
    let answers = serde_json::Deserializer::from_slice(&response.body).into_iter::<Value>();
    let mut answers: Vec<_> = answers.map(Result::unwrap).collect();
    assert_ne!(answers[0]["index"], 0, "the others waited for the nap");

    answers.sort_by_key(|answer| answer["index"].as_u64());
    let members = |name| Value::from_iter(answers.iter().map(|answer| answer[name].clone()));
    assert_eq!(members("index"), json!([0, 1, 2, 3, 4, 5, 6]));
    assert_eq!(members("status"), json!([200, 200, 400, 200, 404, 422, 200]));
    assert_eq!(members("outcome"), json!([null, null, "refused", null, "refused", "failed", null]));
    assert_eq!(answers[1]["request"], answers[6]["request"]);
    assert_eq!(settled_count(&cluster), 1);
}

#[test]
fn a_lone_replica_answers_a_min_batch_read_but_no_linearizable_one() {
    let mut cluster = market(&["--request-timeout-ms", "3000"]);
    // A call that sends nothing, so that its batch is its kernel's last. A replica that is left alone
    // with a later batch, which no majority has attested, is right to answer nothing at all.
    let call = body(&post(&cluster, 1, "firm/z/open", &[], r#"{"cash": 7, "holdings": {}}"#), 200);
    let (kernel, batch) =
        (call["kernel"].as_u64().unwrap() as u32, call["batch"].as_u64().unwrap());
    let read = |cluster: &Cluster, node, query: &str| {
        cluster.get(node, &format!("/v1/actors/firm/z/balance{query}")).unwrap()
    };
    let shows_the_call = |cluster: &Cluster, node| {
        let answer = body(&read(cluster, node, &format!("?min_batch={batch}")), 200);
        assert!(answer["result"]["cash"] == 7 && answer["batch"].as_u64() >= Some(batch));
    };
    cluster.all().into_iter().for_each(|node| shows_the_call(&cluster, node));

    let leader = cluster.leader(kernel).unwrap();
    let hosts = hosts(&cluster.describe().unwrap().kernels[kernel as usize]);
    let follower = hosts.into_iter().find(|&node| node != leader).unwrap();
    let others: Vec<_> = cluster.all().into_iter().filter(|&node| node != follower).collect();
    // The reads above may have been forwarded: a follower hears only later that a batch is agreed.
    cluster.hash_at(follower, kernel, batch).unwrap();
    cluster.kill(&others).unwrap();
    shows_the_call(&cluster, follower);
    for query in ["", "?min_batch=1000000"] {
        let response = read(&cluster, follower, query);
        assert!([503, 504].contains(&response.status), "{query}: {response:?}");
    }
}

/// A proxy sends no more of a body once it has the response's head.
#[test]
fn a_batch_of_known_length_is_read_before_its_response_begins() {
    use std::io::{BufRead, BufReader, Write};

    let cluster = crate::stage::setup(1, 1).shape(1, 1, 1).start().unwrap();
    let mut socket = std::net::TcpStream::connect(cluster.urls().replace("http://", "")).unwrap();
    let head = "POST /v1/batch HTTP/1.1\r\nhost: localhost\r\ncontent-length: 6\r\n\r\n{}\n";
    let began = std::time::Instant::now();
    socket.write_all(head.as_bytes()).unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "HTTP/1.1 200 OK");
    // A slow machine only makes this longer.
    assert!(began.elapsed().as_secs() >= 1, "the node did not wait for the rest");
    assert!(lines.any(|line| line.contains("bad_json")));
}
