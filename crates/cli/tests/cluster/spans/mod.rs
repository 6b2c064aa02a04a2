//! What nodes send to an OpenTelemetry collector.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use crank_client::Method;
use crank_forge::run;
use crank_harness::Cluster;
use crank_kernel::{ActorId, Key, Request};
use serde_json::{Value, json};

use crate::stage::{CALM, body, crank, fresh_id, post, setup};

const MANUAL: &str = include_str!("../../../../../docs/operations/tracing.md");
const CALLER: &str = "00f067aa0ba902b7";

/// `collector.py`, which ends when this is dropped.
struct Collector {
    process: Child,
    url: String,
    arrivals: Receiver<Value>,
    spans: Vec<Value>,
    traces: u32,
}

impl Collector {
    fn with_cluster(rate: &str) -> (Self, Cluster) {
        let programs = crank_forge::pypi_programs(crank_forge::OTLP_CLASSES).unwrap();
        let mut python = Command::new(programs.join("python"));
        python
            .args(["-c", include_str!("collector.py")])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut process = python.spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines().map(Result::unwrap);
        let (url, (arrive, arrivals)) = (lines.next().unwrap(), channel());
        thread::spawn(move || lines.all(|line| arrive.send(line.parse().unwrap()).is_ok()));

        let variables =
            [("CRANK_OTLP", &*url), ("CRANK_OTLP_RATE", rate), ("OTEL_BSP_SCHEDULE_DELAY", "20")];
        let setup =
            setup(3, 2).flags(CALM).flags(["--allow-outbound", &url]).environment(variables);
        let cluster = setup.start().unwrap();
        crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
        (Self { process, url, arrivals, spans: Vec::new(), traces: 0 }, cluster)
    }

    /// Sends something under new traces until one has a span that is wanted, with all its ancestors, and returns
    /// those from the top down. A busy node may hear of a call too late.
    fn lineage(
        &mut self,
        cluster: &mut Cluster,
        mut send: impl FnMut(&Cluster, &str),
        is_wanted: impl Fn(&Value) -> bool,
    ) -> Vec<Value> {
        let found = |cluster: &Cluster| {
            self.traces += 1;
            send(cluster, &format!("00-{:032x}-{CALLER}-01", self.traces));
            self.spans.extend(self.arrivals.recv_timeout(Duration::from_millis(100)));
            self.spans.extend(self.arrivals.try_iter());
            self.spans.iter().filter(|span| is_wanted(span)).find_map(|span| {
                let mut lineage = vec![span.clone()];
                while lineage[0]["parent"] != CALLER {
                    let is_parent = |it: &&Value| {
                        (&it["trace"], &it["id"]) == (&span["trace"], &lineage[0]["parent"])
                    };
                    lineage.insert(0, self.spans.iter().find(is_parent)?.clone());
                }
                Some(lineage)
            })
        };
        cluster.wait_for("a whole trace", found).unwrap()
    }
}

fn column<'a>(spans: &'a [Value], name: &str) -> Vec<&'a str> {
    spans.iter().map(|span| span[name].as_str().unwrap_or_default()).collect()
}

#[test]
fn a_trace_crosses_kernels_and_reaches_the_outside_and_changes_no_hash() {
    let (mut collector, mut cluster) = Collector::with_cluster("1000");
    let [near, far] = [0, 1].map(|kernel| fresh_id(&cluster, kernel, "puppet"));
    let fetch = json!({"Fetch": ["GET", format!("{}/pay?card=hush", collector.url), 60_000]});
    let script = json!([{"Put": [1, "hush"]}, {"Call": [far, [fetch]]}]).to_string();
    let (path, mut told) = (format!("puppet/{near}/perform"), String::new());
    let send = |cluster: &Cluster, parent: &str| {
        let headers = [("traceparent", parent), ("tracestate", "vendor=7")];
        told += &body(&post(cluster, 1, &path, &headers, &script), 200).to_string();
    };
    let spans = collector.lineage(&mut cluster, send, |span| span["name"] == "GET");
    let route = "POST /v1/actors/{type}/{id}/{name}";
    assert_eq!(column(&spans, "name"), [route, "puppet.perform", "puppet.perform", "GET"]);
    assert_eq!(column(&spans, "crank.kernel"), ["", "0", "1", ""]);
    assert_eq!(column(&spans, "http.response.status_code"), ["200", "", "", "200"]);
    assert_eq!(spans[2]["crank.actor"], format!("puppet/{far}"));
    assert!(
        spans[0]["crank.request"].is_string()
            && spans[0]["crank.request"] == spans[1]["crank.request"]
    );
    assert_eq!(spans[0]["service.name"], "crankworks");
    let sent_on =
        format!("00-{}-{}-01 vendor=7", column(&spans, "trace")[3], column(&spans, "id")[3]);
    assert!(told.contains(&sent_on), "{sent_on} is not in {told}");
    assert!(!json!(collector.spans).to_string().contains("hush"));

    // Only leaders were watched, and a replay watches nobody. Nor does anything wait for a collector.
    collector.process.kill().unwrap();
    let parent = format!("00-{:032x}-{CALLER}-01", u64::MAX);
    body(&post(&cluster, 1, &path, &[("traceparent", &parent)], r#"["Count"]"#), 200);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_transaction_has_spans_on_both_kernels_alone_and_as_a_line() {
    let (mut collector, mut cluster) = Collector::with_cluster("1000");
    let firms = [0, 1].map(|kernel| fresh_id(&cluster, kernel, "firm"));
    for firm in &firms {
        let funds = r#"{"cash": 1000000, "holdings": {"ACME": 1000000}}"#;
        crank(&cluster, &["call", &format!("firm/{firm}"), "open", funds]);
    }
    let terms = json!({"buyer": firms[0], "seller": firms[1], "symbol": "ACME"});
    crank(&cluster, &["call", "contract/c1", "open", &terms.to_string()]);
    let example = MANUAL.split("\n\n").find(|it| it.starts_with("    curl")).unwrap();
    let by_the_manual = |cluster: &Cluster, parent: &str| {
        let line =
            example.replace(&format!("00-4bf92f3577b34da6a3ce929d0e0e4736-{CALLER}-01"), parent);
        run(Command::new("sh").args(["-c", &line]).env("URL", &cluster.node(1).url)).unwrap();
    };
    let as_a_line = |cluster: &Cluster, parent: &str| {
        let line = json!({
            "type": "contract", "id": "c1", "method": "settle", "args": {"qty": 1, "price": 1},
            "traceparent": parent.replacen("00-0", "00-f", 1),
        });
        cluster.http(2, (Method::POST, "/v1/batch"), &[], format!("{line}\n")).unwrap();
    };
    let is_of_a_firm = |span: &Value| span["name"].as_str().unwrap().starts_with("firm.");
    let alone = collector.lineage(&mut cluster, by_the_manual, is_of_a_firm);
    let is_of_a_line = |span: &Value| span["trace"].as_str().unwrap().starts_with('f');
    let line =
        collector.lineage(&mut cluster, as_a_line, |it| is_of_a_firm(it) && is_of_a_line(it));
    for deliveries in [&alone[1..], &line[..]] {
        assert_eq!(deliveries[0]["name"], "contract.settle");
        assert_eq!(BTreeSet::from_iter(column(deliveries, "crank.kernel")), ["0", "1"].into());
    }
}

#[test]
fn only_what_is_sampled_has_spans_and_no_more_than_the_rate() {
    let (mut collector, mut cluster) = Collector::with_cluster("1");
    let began = std::time::Instant::now();
    for trace in 1..=40 {
        let parent = format!("00-f{trace:031x}-{CALLER}-0{}", 1 - trace % 2);
        body(&post(&cluster, 1, "puppet/p/perform", &[("traceparent", &parent)], "[]"), 200);
    }
    let allowed = began.elapsed().as_secs() as usize + 2;
    // The node exports in order, so all of those have come once a later one has.
    let later = |cluster: &Cluster, parent: &str| {
        cluster.http(1, (Method::GET, "/v1/cluster"), &[("traceparent", parent)], "").unwrap();
    };
    collector.lineage(&mut cluster, later, |span| span["name"] == "GET /v1/cluster");
    let traces =
        column(&collector.spans, "trace").into_iter().filter_map(|it| it.strip_prefix('f'));
    let traces = BTreeSet::from_iter(traces.map(|it| u128::from_str_radix(it, 16).unwrap()));
    assert!(
        traces.iter().all(|it| it % 2 == 0) && (1..=allowed).contains(&traces.len()),
        "{traces:?}"
    );
}

/// This is expected to fail. See `journal/bugs/spans-of-another-request.md`.
#[test]
#[should_panic(expected = "would get the spans of another")]
fn nodes_can_tell_apart_the_calls_of_one_busy_method() {
    let (actor, mut tags) = (ActorId::new("firm", "a"), BTreeSet::new());
    for number in 0..500_000 {
        let call = Request::new("", &Key::Text(number.to_string()), actor.address(), "pay", &[]);
        assert!(
            tags.insert(call.tag()),
            "the trace of call {number} would get the spans of another"
        );
    }
}
