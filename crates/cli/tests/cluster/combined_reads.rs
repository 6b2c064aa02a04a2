//! Views of a split firm, which read every kernel.

use std::collections::BTreeMap;
use std::thread;

use crank_client::Method;
use crank_client::api::Outcome;
use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::actors::{self, Balance};

use crate::stage::{CALM, body, crank, fresh_id, hosts, post, problem, setup};

const CASH: u64 = 1_000_000;

pub fn open_split_firm(cluster: &Cluster, kernel: u32, holdings: &BTreeMap<String, u64>) -> String {
    let firm = fresh_id(cluster, kernel, "firm");
    cluster.send(&actors::open_firm(&firm, CASH, holdings)).unwrap();
    body(&post(cluster, 1, &format!("firm/{firm}/split"), &[], ""), 200);
    firm
}

fn read_cash(cluster: &Cluster, node: u64, firm: &str, query: &str) -> Value {
    body(&cluster.get(node, &format!("/v1/actors/firm/{firm}/cash{query}")).unwrap(), 200)
}

/// Requires one batch for each kernel, with the home's among them.
#[track_caller]
fn expect_batches(answer: &Value, home: u32, kernels: u32) {
    let batches = answer["batches"].as_array().unwrap();
    let named: Vec<_> = batches.iter().map(|it| it["kernel"].as_u64().unwrap() as u32).collect();
    assert_eq!(named, Vec::from_iter(0..kernels), "{answer}");
    assert_eq!(batches[home as usize], json!({"kernel": home, "batch": answer["batch"]}));
    assert_eq!(answer["kernel"], home);
}

/// Sends the same read many times on one stream.
fn stream(cluster: &Cluster, firm: &str, count: usize) -> Vec<Value> {
    let line = json!({"type": "firm", "id": firm, "view": "cash"}).to_string() + "\n";
    let response = cluster.http(1, (Method::POST, "/v1/batch"), &[], line.repeat(count)).unwrap();
    let lines = str::from_utf8(&response.body).unwrap().lines();
    let answers: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(answers.len(), count);
    answers.iter().for_each(|answer| assert_eq!(answer["result"], CASH, "{answer}"));
    answers
}

/// The sum of a counter over all nodes.
fn count(cluster: &Cluster, name: &str) -> u64 {
    let on_node = |node| {
        let page = String::from_utf8(cluster.get(node, "/metrics").unwrap().body.into()).unwrap();
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok()).unwrap()
    };
    cluster.all().into_iter().map(on_node).sum()
}

#[test]
fn every_node_reads_a_split_firm_and_names_all_batches() {
    let cluster = setup(3, 6).flags(CALM).flags(["--node-threads", "2"]).start().unwrap();
    let firm = open_split_firm(&cluster, 4, &BTreeMap::new());
    for node in cluster.all() {
        let answer = read_cash(&cluster, node, &firm, "");
        let later = read_cash(&cluster, node, &firm, &format!("?min_batch={}", answer["batch"]));
        assert!(later["batch"].as_u64() >= answer["batch"].as_u64());
        for answer in [answer, later] {
            assert_eq!(answer["result"], CASH);
            expect_batches(&answer, 4, 6);
        }
    }
    expect_batches(&crank(&cluster, &["read", &format!("firm/{firm}"), "cash"]), 4, 6);

    // The client must route an id that is placed beside the firm, and the firm's own, as the node does.
    for (actor_type, id) in [("firm", firm.clone()), ("contract", format!("{firm}:c1"))] {
        let kernel = cluster.with_client(async |client| client.kernel_of(actor_type, &id).await);
        assert_eq!(kernel.unwrap(), 4);
    }
    let branch = cluster.get(1, &format!("/v1/actors/firm/{firm}@branch-1/cash")).unwrap();
    assert!(problem(&branch, 403, Outcome::Refused).detail.contains("is the name of a branch"));

    body(&post(&cluster, 1, &format!("firm/{firm}/merge"), &[], ""), 200);
    let answer = read_cash(&cluster, 1, &firm, "");
    assert_eq!((&answer["result"], answer.get("batches")), (&json!(CASH), None));
}

#[test]
fn identical_reads_share_their_work() {
    const READS: usize = 2_000;
    let cluster = setup(3, 4).flags(CALM).start().unwrap();
    let firm = fresh_id(&cluster, 1, "firm");
    cluster.send(&actors::open_firm(&firm, CASH, &BTreeMap::new())).unwrap();
    stream(&cluster, &firm, READS);
    assert!(count(&cluster, "crank_shared_views_total") > READS as u64 / 2);
    assert_eq!(count(&cluster, "crank_combined_passes_total"), 0);

    let firm = open_split_firm(&cluster, 1, &BTreeMap::new());
    stream(&cluster, &firm, READS).iter().for_each(|answer| expect_batches(answer, 1, 4));
    assert_eq!(count(&cluster, "crank_combined_reads_total"), READS as u64);
    assert!(count(&cluster, "crank_combined_passes_total") < READS as u64 / 2);
}

#[test]
fn reads_are_right_while_a_firm_merges_and_splits() {
    let cluster = setup(3, 8).flags(CALM).start().unwrap();
    let firm = open_split_firm(&cluster, 5, &BTreeMap::new());
    thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for method in ["merge", "split"].repeat(10) {
                body(&post(&cluster, 2, &format!("firm/{firm}/{method}"), &[], ""), 200);
            }
        });
        while !changes.is_finished() {
            stream(&cluster, &firm, 10);
        }
    });
}

#[test]
fn a_split_firm_needs_every_kernel_and_a_merged_one_only_its_own() {
    let mut cluster = setup(3, 3).shape(3, 3, 1).start().unwrap();
    let victim = hosts(&cluster.wait_until_serving().unwrap().kernels[2]);
    assert_ne!(victim, [1]);
    let [split, merged] = [(); 2].map(|()| open_split_firm(&cluster, 0, &BTreeMap::new()));
    // The node now expects that this read needs branches.
    expect_batches(&read_cash(&cluster, 1, &merged, ""), 0, 3);
    body(&post(&cluster, 1, &format!("firm/{merged}/merge"), &[], ""), 200);

    cluster.kill(&victim).unwrap();
    assert_eq!(read_cash(&cluster, 1, &merged, "")["result"], CASH);
    let response = cluster.get(1, &format!("/v1/actors/firm/{split}/cash")).unwrap();
    problem(&response, 503, Outcome::Refused);

    cluster.restart(&victim).unwrap();
    assert_eq!(cluster.result::<Balance>(&actors::balance(&split)).unwrap().cash, CASH);
}

#[test]
fn a_firm_with_two_thousand_symbols_can_be_read_on_64_kernels() {
    let cluster = setup(3, 64).start().unwrap();
    let holdings = (0..2_000).map(|number| (format!("S{number:04}"), 1 << 40)).collect();
    let firm = open_split_firm(&cluster, 9, &holdings);
    let balance: Balance = cluster.result(&actors::balance(&firm)).unwrap();
    assert_eq!((balance.cash, balance.holdings), (CASH, holdings));
}
