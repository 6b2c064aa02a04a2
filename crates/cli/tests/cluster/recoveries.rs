//! What has left a cluster stays true across a recovery, and the command bears being killed or given twice.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::actors::{self, Balance};

use crate::feeds::{feed, quantities};
use crate::lost_disks::{recover, try_to_recover, wait_until_shut};
use crate::stage::{body, fresh_id, hosts, is_open, open_firm_on, post, replica, start};

/// A cluster whose kernel 0 has lost its last batches, and is shut.
pub struct Loss {
    pub cluster: Cluster,
    seller: String,
    /// The contracts and the answers of four trades, of 1 to 4 shares. The first lies before the cut. The second stands, the
    /// third was paid by a firm whose opening is lost, and the last is lost itself.
    pub trades: [(String, Value); 4],
    /// The lost requests, as their client has recorded them.
    records: [Value; 2],
    /// The seller's feed, as it was read before the loss.
    events: Vec<Value>,
    /// One from before the cut, and one from after it.
    closes: [Value; 2],
}

impl Loss {
    fn new() -> Self {
        Self::seen_by(|_| {})
    }

    /// The witness comes just before the disks are lost.
    pub fn seen_by(witness: impl FnOnce(&Cluster)) -> Self {
        // Kernel 0 alone has both nodes 1 and 3.
        let mut cluster = start(5, 5);
        assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
        let [early, late, seller] = [0, 0, 1].map(|kernel| fresh_id(&cluster, kernel, "firm"));
        cluster.send(&actors::open_firm(&early, 1000, &BTreeMap::new())).unwrap();
        cluster.send(&actors::open_firm(&seller, 0, &[("ACME".to_owned(), 99)].into())).unwrap();
        let contracts =
            [(1, &early), (1, &early), (1, &late), (0, &early)].map(|(kernel, buyer)| {
                let contract = fresh_id(&cluster, kernel, "contract");
                cluster.send(&actors::open_contract(&contract, buyer, &seller, "ACME")).unwrap();
                contract
            });
        let mut answers = vec![settle(&cluster, &contracts[0], 1)];
        let kept = close(&cluster);
        let committed =
            replica(&cluster, 0, cluster.describe().unwrap().kernels[0].leader.unwrap());
        cluster.hash_at(2, 0, committed.unwrap().committed.unwrap()).unwrap();
        cluster.terminate(&[2]).unwrap();

        let (opening, key) = (json!({"cash": 1000}), [("Idempotency-Key", "the-opening")]);
        let opened = post(&cluster, 4, &format!("firm/{late}/open"), &key, &opening.to_string());
        answers.extend((1..4).map(|it| settle(&cluster, &contracts[it], it + 1)));
        let lost = close(&cluster);
        let events = feed(&cluster, &seller, &json!("0")).unwrap();
        assert_eq!(quantities(&events), [1, 2, 3, 4]);
        witness(&cluster);
        cluster.kill(&[1, 3]).unwrap();
        [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
        cluster.restart(&[1, 2, 3]).unwrap();
        wait_until_shut(&mut cluster, 2);
        let records = [
            record(("firm", &late, "open"), (opening, "the-opening"), body(&opened, 200)),
            record(
                ("contract", &contracts[3], "settle"),
                (json!({"qty": 4, "price": 10}), "the-trade"),
                answers[3].clone(),
            ),
        ];
        let trades = Vec::from_iter(contracts.into_iter().zip(answers)).try_into().unwrap();
        Self { cluster, seller, trades, records, events, closes: [kept, lost] }
    }

    fn spawn(&self, flags: &[&str]) -> Child {
        let mut command = self.cluster.crank();
        command.args(["recover", "--json", "--timeout-ms", "180000"]).args(flags);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Requires that there was one recovery, which has left the trades that it should.
    fn check_recovered_once(&mut self) {
        self.cluster.wait_until_serving().unwrap();
        assert_eq!(
            self.cluster.result::<Balance>(&actors::balance(&self.seller)).unwrap().cash,
            30
        );
        for node in self.cluster.all() {
            let generations =
                std::fs::read_dir(self.cluster.node(node).data_dir.join("generations"));
            assert_eq!(generations.unwrap().count(), 1, "node {node}");
        }
        (0..5).for_each(|kernel| _ = open_firm_on(&self.cluster, kernel));
        self.cluster.audit(&self.cluster.folder().join("export")).unwrap();
    }
}

fn record(
    (kind, id, method): (&str, &str, &str),
    (args, key): (Value, &str),
    mut answer: Value,
) -> Value {
    let call = json!({"type": kind, "id": id, "method": method, "args": args, "key": key});
    answer.as_object_mut().unwrap().extend(call.as_object().unwrap().clone());
    answer
}

fn close(cluster: &Cluster) -> Value {
    body(
        &cluster
            .http(4, (crank_client::Method::POST, "/v1/snapshots"), &[], r#"{"close": true}"#)
            .unwrap(),
        200,
    )["id"]
        .clone()
}

pub fn settle(cluster: &Cluster, contract: &str, qty: usize) -> Value {
    let (path, trade) = (format!("contract/{contract}/settle"), json!({"qty": qty, "price": 10}));
    body(&post(cluster, 4, &path, &[("Idempotency-Key", "the-trade")], &trade.to_string()), 200)
}

/// The quantities that a reader has booked, if it takes back what it is told to.
pub fn booked(events: &[Value]) -> Vec<u64> {
    let mut booked = Vec::<Value>::new();
    for event in events {
        let (data, is_its) = (&event["data"], |it: &Value| it["kernel"] == event["kernel"]);
        match event["topic"].as_str().unwrap() {
            "settled" => booked.push(event.clone()),
            "retracted:settled" => {
                let is_it = |it: &Value| {
                    is_its(it) && it["batch"] == data["batch"] && it["data"] == data["data"]
                };
                booked.remove(booked.iter().position(is_it).unwrap());
            }
            "retracted:*" => booked
                .retain(|it| !is_its(it) || it["batch"].as_u64() <= data["after_batch"].as_u64()),
            other => panic!("no event has the topic {other}"),
        }
    }
    quantities(&booked)
}

#[test]
fn feeds_receipts_traces_and_closes_stay_true() {
    let Loss { mut cluster, seller, trades, events, closes, .. } = Loss::new();
    let report = recover(&mut cluster, &[]);
    let [before_cut, stands, revoked, lost] = &trades;
    let digest = lost.1["request"].as_str().unwrap().rsplit('-').next().unwrap();
    let is_named = |it: &Value| {
        it["request"] == format!("*-*-{}*", &digest[..8])
            && it["calls"][0]["caller"] == format!("contract/{}", lost.0)
    };
    assert!(report["lost"].as_array().unwrap().iter().any(is_named), "{report}");

    // Its client sends the lost trade again.
    settle(&cluster, &lost.0, 4);
    let all = feed(&cluster, &seller, &json!("0")).unwrap();
    assert_eq!((&all[..3], booked(&all)), (&events[..3], vec![1, 2, 4]));
    for had in 1..=events.len() {
        let rest = feed(&cluster, &seller, &events[had - 1]["cursor"]).unwrap();
        assert_eq!(booked(&[&events[..had], &rest].concat()), [1, 2, 4], "after {had}: {rest:?}");
    }

    assert_eq!((&report["closes"][0]["id"], &report["closes"][1]), (&closes[1], &Value::Null));
    let cash_at = |close: &Value| {
        cluster
            .get(4, &format!("/v1/actors/firm/{seller}/cash?snapshot={}", close.as_str().unwrap()))
            .unwrap()
    };
    assert_eq!(
        (&body(&cash_at(&closes[0]), 200)["result"], cash_at(&closes[1]).status),
        (&json!(10), 404)
    );

    let (export, receipts) = (cluster.folder().join("export"), cluster.folder().join("receipts"));
    cluster.audit(&export).unwrap();
    let export = export.to_str().unwrap();
    let check = |receipt: &Value| {
        std::fs::write(&receipts, receipt.to_string()).unwrap();
        let ran =
            cluster.crank().args(["replay", export, "--receipts"]).arg(&receipts).output().unwrap();
        (ran.status.success(), String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap())
    };
    let mut forged = stands.1.clone();
    forged["result"]["status"] = "rejected".into();
    assert_eq!(
        [&before_cut.1, &stands.1, &forged, &lost.1].map(|it| check(it).0),
        [true, true, false, false]
    );
    let (holds, words) = check(&revoked.1);
    assert!(!holds && words.contains("a recovery has since changed that answer"), "{words}");

    let trace = |words: &[&str]| {
        let ran = cluster.crank().args(["trace", "--json", export]).args(words).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        serde_json::from_slice::<Value>(&ran.stdout).unwrap()
    };
    for ((contract, answer), runs) in [(stands, true), (revoked, false)] {
        let by_id = trace(&[answer["request"].as_str().unwrap()]);
        let by_key = trace(&["--actor", &format!("contract/{contract}"), "--key", "the-trade"]);
        assert_eq!((&by_id["request"], &by_id), (&answer["request"], &by_key));
        assert_eq!(by_id["deliveries"][0]["request"] == answer["request"], runs, "{by_id}");
        assert_eq!(by_id["outcome"]["result"] == answer["result"], runs, "{by_id}");
    }
}

/// Each line that it prints is the start of a step.
#[test]
fn it_can_be_killed_at_every_step_and_run_again() {
    let mut loss = Loss::new();
    let kill_after = |flags: &[&str], words: &str| {
        let mut run = loss.spawn(flags);
        let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map_while(Result::ok);
        let has_said = lines.any(|line| line.starts_with(words));
        run.kill().and_then(|()| run.wait()).unwrap();
        has_said
    };
    for step in ["sealing", "reading", "redoing, pass", "writing"] {
        assert!(kill_after(&[], step), "{step}");
    }
    let report = try_to_recover(&loss.cluster, &["--plan"]).unwrap();
    let accept = ["--accept", report["hash"].as_str().unwrap()];
    assert!(kill_after(&accept, "reading"));
    // A kill may come too late to prevent a step, which is then not taken again.
    kill_after(&[], "sending");
    for step in ["writing", "sending", "installing", "installed"] {
        kill_after(&accept, step);
    }
    assert_eq!(try_to_recover(&loss.cluster, &accept).unwrap()["installed"], true);
    loss.check_recovered_once();
}

#[test]
fn a_sealed_node_that_restarts_still_gives_all_that_it_has() {
    let mut loss = Loss::new();
    let sealed = try_to_recover(&loss.cluster, &[]).unwrap();
    loss.cluster.kill(&[2, 4]).unwrap();
    loss.cluster.restart(&[2, 4]).unwrap();
    let again = try_to_recover(&loss.cluster, &[]).unwrap();
    assert_eq!(
        (&again["kernels"][0], &again["changed"]),
        (&sealed["kernels"][0], &sealed["changed"])
    );
    recover(&mut loss.cluster, &[]);
    loss.check_recovered_once();
}

#[test]
fn two_at_once_give_one_report_and_one_recovery() {
    let mut loss = Loss::new();
    let both = |flags: &[&str]| {
        [loss.spawn(flags), loss.spawn(flags)].map(|run| {
            let ran = run.wait_with_output().unwrap();
            assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
            serde_json::from_slice::<Value>(&ran.stdout).unwrap()
        })
    };
    let [one, other] = both(&[]);
    assert_eq!(one, other);
    let installed = both(&["--accept", one["hash"].as_str().unwrap()]);
    assert!(installed.iter().all(|it| it["installed"] == true && it["hash"] == one["hash"]));

    // A third that comes late, even with a source, must not seal the new generation.
    let export = loss.cluster.node(4).data_dir.join("generations");
    for flags in [&[][..], &["--from", export.to_str().unwrap()]] {
        assert!(try_to_recover(&loss.cluster, flags).unwrap_err().contains("nothing to recover"));
    }
    assert!(is_open(&loss.cluster, &loss.seller));
    loss.check_recovered_once();
}

#[test]
fn nothing_is_revoked_or_paid_twice_once_clients_records_are_added() {
    let Loss { mut cluster, seller, trades, records: [opening, trade], events, .. } = Loss::new();
    let file = cluster.folder().join("records.ndjson");
    let add = ["--add", file.to_str().unwrap()];
    let mut other = trade.clone();
    other["key"] = "another".into();
    std::fs::write(&file, format!("{opening}\n{other}\n")).unwrap();
    let refusal = try_to_recover(&cluster, &add).unwrap_err();
    assert!(refusal.contains("line 2") && refusal.contains("had another"), "{refusal}");
    open_firm_on(&cluster, 1);

    // The nodes drop the files of a recovery that is not accepted.
    assert_eq!(try_to_recover(&cluster, &[]).unwrap()["changed"].as_array().unwrap().len(), 1);
    let (contract, answer) = &trades[1];
    let call = (json!({"qty": 2, "price": 10}), "the-trade");
    let survives = record(("contract", contract, "settle"), call, answer.clone());
    std::fs::write(&file, format!("{trade}\n{survives}\n{opening}\n{trade}\n")).unwrap();
    let report = recover(&mut cluster, &add);
    assert_eq!(
        (&report["added"], &report["changed"], &report["lost"]),
        (&json!(2), &json!([]), &json!([]))
    );
    assert_eq!(std::fs::read_dir(cluster.node(4).data_dir.join("generations")).unwrap().count(), 1);

    for (qty, (contract, first)) in (1..).zip(&trades) {
        let again = settle(&cluster, contract, qty);
        assert_eq!((&again["request"], &again["result"]), (&first["request"], &first["result"]));
    }
    assert_eq!(cluster.result::<Balance>(&actors::balance(&seller)).unwrap().cash, 100);
    let rest = feed(&cluster, &seller, &events[3]["cursor"]).unwrap();
    assert_eq!(booked(&[events, rest].concat()), [1, 2, 3, 4]);
    let export = cluster.folder().join("export");
    cluster.audit(&export).unwrap();
    for added in [opening, trade] {
        let words = [export.to_str().unwrap(), added["request"].as_str().unwrap()];
        let ran = cluster.crank().args(["trace", "--json"]).args(words).output().unwrap();
        let trace: Value = serde_json::from_slice(&ran.stdout).unwrap();
        assert_eq!(trace["outcome"]["result"], added["result"], "{trace}");
        assert!(trace["deliveries"][0].is_object(), "{trace}");
    }
}
