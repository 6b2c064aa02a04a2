//! Metrics, alerts, logs and traces, judged where possible by the programs that will read them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crank_forge::run;
use crank_harness::{Cluster, Prometheus};
use serde_json::Value;

use crate::stage::{CALM, Trading, body, crank, post, setup};

pub fn deploy(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(path)
}

/// The words of a text that begin with the prefix.
pub fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with(prefix)).collect()
}

fn programs() -> PathBuf {
    crank_forge::debian_programs("prometheus").unwrap()
}

fn promtool() -> Command {
    Command::new(programs().join("promtool"))
}

/// Waits until an expression has a value that is a number.
fn expect(cluster: &mut Cluster, prometheus: &Prometheus, expression: &str) {
    let value =
        |_: &Cluster| prometheus.query(expression).unwrap().into_iter().find(|it| !it.is_nan());
    cluster.wait_for(expression, value).unwrap();
}

#[test]
fn every_alert_is_tested_and_documented() {
    let (rules, tests) = (deploy("prometheus/alerts.yml"), deploy("prometheus/alerts.test.yml"));
    run(promtool().args(["check", "rules", "--lint-fatal"]).arg(&rules)).unwrap();
    let tested = promtool().args(["test", "rules"]).arg(&tests).output().unwrap();
    assert!(tested.status.success(), "{}", String::from_utf8_lossy(&tested.stderr));

    let [rules, tests, guide] = [rules, tests, deploy("../docs/operations/monitoring.md")]
        .map(|it| fs::read_to_string(it).unwrap());
    assert_eq!(words(&rules, "Crank"), words(&tests, "Crank"));
    assert!(words(&rules, "Crank").is_subset(&words(&guide, "Crank")));
}

#[test]
fn prometheus_sees_a_cluster_work_and_fail() {
    // The shared store's folder of kernels is a link, so that it can be taken away in one step.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [store, link, new_link, kernels] =
        ["store", "store/kernels", "new", "kernels"].map(|name| folder.path().join(name));
    let point_link_at = |target: &Path| {
        symlink(target, &new_link).unwrap();
        fs::rename(&new_link, &link).unwrap();
    };
    fs::create_dir(&store).unwrap();
    fs::create_dir(&kernels).unwrap();
    point_link_at(&kernels);
    let flags = ["--secure", "--sites=3", "--allow-faults", "--archive", store.to_str().unwrap()];
    let (programs, mut cluster) = (
        programs(),
        setup(3, 2).flags(flags).flags(["--checkpoint-bytes", "200000"]).start().unwrap(),
    );
    let prometheus = Prometheus::start(&programs, &deploy("prometheus"), &cluster).unwrap();
    let trading = Trading::begin(&mut cluster);

    for node in cluster.all() {
        let page = cluster.folder().join("metrics");
        fs::write(&page, cluster.get(node, "/metrics").unwrap().body).unwrap();
        let checked =
            promtool().args(["check", "metrics"]).stdin(File::open(page).unwrap()).output();
        assert!(checked.as_ref().unwrap().status.success(), "{checked:?}");
    }
    let every_stage = "count(sum by (stage) (crank_stage_duration_seconds_sum) > 0) == 5";
    expect(&mut cluster, &prometheus, every_stage);

    // A rule that names a metric which does not exist would only ever be silent.
    let [rules, dashboard, guide] =
        ["prometheus/alerts.yml", "grafana/dashboard.json", "../docs/operations/monitoring.md"]
            .map(|path| fs::read_to_string(deploy(path)).unwrap());
    let named = [rules, dashboard.clone(), guide].concat();
    for name in words(&named, "crank_").union(&words(&named, "process_")) {
        expect(&mut cluster, &prometheus, &format!("{name} or {name}_count"));
    }
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten() {
        let query = target["expr"].as_str().unwrap().replace("$job", "crank");
        expect(&mut cluster, &prometheus, &query.replace("$__rate_interval", "5m"));
    }

    expect(&mut cluster, &prometheus, "count(max by (kernel) (crank_replica_stored) > 0) == 2");

    // The lag must rise while the store is gone, or its return to zero below would show nothing.
    point_link_at(Path::new("/dev/null"));
    expect(&mut cluster, &prometheus, "sum(crank_archive_failures_total) > 0");
    expect(
        &mut cluster,
        &prometheus,
        "count(min by (kernel) (crank_archive_lag_batches) > 0) == 2",
    );
    point_link_at(&kernels);

    crank(&cluster, &["fault", "diverge", "--node", "2", "--kernel", "1"]);
    let halted = r#"ALERTS{alertname="CrankReplicaHalted", alertstate="firing", kernel="1"}"#;
    expect(
        &mut cluster,
        &prometheus,
        &format!(r#"{halted} and on (instance) crank_node_info{{node="2"}}"#),
    );
    trading.finish();
    expect(&mut cluster, &prometheus, "max(min by (kernel) (crank_archive_lag_batches)) == 0");

    // These are only pending: the rules' own tests see them through their `for`.
    cluster.kill(&[2, 3]).unwrap();
    for alert in ["CrankNodeDown", "CrankKernelLeaderless", "CrankControlPlaneDown"] {
        expect(&mut cluster, &prometheus, &format!(r#"ALERTS{{alertname="{alert}"}}"#));
    }
}

#[test]
fn a_request_is_counted_once_and_tied_to_its_trace() {
    let logging = [("CRANK_LOG_FORMAT", "json"), ("CRANK_LOG", "warn,crank=info,spans=info")];
    let cluster = setup(3, 1).flags(CALM).environment(logging).start().unwrap();
    let trace = "4bf92f3577b34da6a3ce929d0e0e4736";
    let open = |parent: &str| {
        post(
            &cluster,
            2,
            "firm/f/open",
            &[("traceparent", parent)],
            r#"{"cash": 1, "holdings": {}}"#,
        )
    };
    let sampled = open(&format!("00-{trace}-00f067aa0ba902b7-01"));
    let unsampled = open(&format!("00-{trace}-00f067aa0ba902b7-00"));
    let malformed = open("nonsense");
    assert_eq!((unsampled.status, malformed.status), (422, 422));
    assert!(unsampled.headers.contains_key("traceresponse"));
    assert!(!malformed.headers.contains_key("traceresponse"));

    let log = cluster.log(2).unwrap();
    assert!(!log.contains("connected to"), "{log}");
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let lines = whole.map(|line| serde_json::from_str::<Value>(line).unwrap());
    let spans: Vec<_> = lines.filter(|line| line["trace_id"] == trace).collect();
    let [span] = &spans[..] else { panic!("{log}") };
    assert_eq!(span["request"], body(&sampled, 200)["request"]);
    assert_eq!(span["parent_id"], "00f067aa0ba902b7");
    let named = format!("00-{trace}-{}-01", span["span_id"].as_str().unwrap());
    assert_eq!(sampled.headers["traceresponse"], named);

    let page = String::from_utf8(cluster.get(2, "/metrics").unwrap().body.to_vec()).unwrap();
    for sample in [
        r#"crank_requests_total{outcome="ok"} 1"#,
        r#"crank_requests_total{outcome="failed"} 2"#,
        r#"crank_request_duration_seconds_bucket{kind="call",le="+Inf"} 3"#,
    ] {
        assert!(page.lines().any(|line| line == sample), "{sample}\n{page}");
    }
}

#[test]
fn a_watcher_outlasts_the_node_that_it_asks_but_not_its_reader() {
    let mut cluster = setup(3, 1).without_app().start().unwrap();
    let mut command = cluster.crank();
    let mut watcher = command.args(["status", "--watch"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut sees =
        |words| assert!(lines.by_ref().take(2_000).any(|line| line.contains(words)), "{words}");
    sees("3 of 3 nodes up");
    cluster.kill(&[1]).unwrap();
    sees("1     DOWN");
    cluster.kill(&[2, 3]).unwrap();
    sees("error: ");
    drop(lines);
    assert!(watcher.wait().unwrap().success());
}
