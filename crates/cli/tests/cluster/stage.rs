//! What most tests begin with: a cluster that runs Tidewater, and traffic on it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use crank_client::api::{Kernel, Outcome, Problem, Replica};
use crank_client::{Method, Response};
use crank_harness::{Cluster, Setup};
use serde_json::Value;
use tidewater::actors::{self, Balance};
use tidewater::{Load, Report, Skew, Watch};

/// Small enough that every test with traffic takes checkpoints and cuts its logs.
const CHECKPOINT_BYTES: &str = "200000";

/// Something done to nodes, such as [`Cluster::kill`].
pub type Act = fn(&mut Cluster, &[u64]) -> anyhow::Result<()>;

/// A cluster with Tidewater deployed, and the default settings.
pub fn setup(nodes: u32, kernels: u32) -> Setup {
    Setup::new(env!("CARGO_BIN_EXE_crank"))
        .inside(env!("CARGO_TARGET_TMPDIR"))
        .shape(nodes, kernels, 3)
        .app(crank_forge::app_path("tidewater"))
}

/// Tidewater as a workflow, for tests that need tasks and holds.
pub fn with_workflow(setup: Setup) -> Setup {
    setup.without_app().app(crank_forge::app_path("tidewater-five"))
}

pub fn start(nodes: u32, kernels: u32) -> Cluster {
    setup(nodes, kernels).flags(["--checkpoint-bytes", CHECKPOINT_BYTES]).start().unwrap()
}

/// Tidewater's checked traffic, running in the background until it is finished.
pub struct Trading {
    watch: Arc<Watch>,
    thread: JoinHandle<anyhow::Result<Report>>,
}

impl Trading {
    /// A fixed number in flight, so that every fault catches some and a slow machine is not buried.
    pub fn begin(cluster: &mut Cluster) -> Self {
        let load = Load {
            firms: 100,
            contracts: 2_000,
            skew: Skew::Clearing,
            rate: 0.0,
            in_flight: Some(200),
            threads: Some(1),
            seconds: 900,
            seed: Some(1),
            quiet: true,
            credentials: cluster.credentials().clone(),
            ..Load::against(&cluster.urls())
        };
        let watch = Arc::new(Watch::default());
        let watched = watch.clone();
        let trading = Self { watch, thread: thread::spawn(move || load.run_watched(&watched)) };
        trading.goes_on(cluster);
        trading
    }

    /// Waits for ten times as many settlements as can be in flight. Each touches up to three
    /// kernels, so if any kernel were stuck, all that are in flight would soon wait for it.
    pub fn goes_on(&self, cluster: &mut Cluster) {
        let enough = self.watch.settled() + 2_000;
        let done = |_: &Cluster| self.watch.settled() >= enough || self.thread.is_finished();
        cluster.wait_for("more settlements", |cluster| done(cluster).then_some(())).unwrap();
    }

    /// Stops, and requires every answer and the final books to be right.
    pub fn finish(self) -> Report {
        let ended_early = self.thread.is_finished();
        self.watch.stop();
        let report = self.thread.join().unwrap().unwrap();
        assert!(report.ok && report.rejected > 0 && !ended_early, "{report}");
        report
    }
}

/// Opens a firm with no shares on the given kernel, and returns its id.
pub fn open_firm_on(cluster: &Cluster, kernel: u32) -> String {
    let firm = fresh_id(cluster, kernel, "firm");
    cluster.send(&actors::open_firm(&firm, 0, &BTreeMap::new())).unwrap();
    firm
}

/// An id that has not been used, of an actor that would live on the given kernel.
pub fn fresh_id(cluster: &Cluster, kernel: u32, actor_type: &str) -> String {
    static USED: AtomicU32 = AtomicU32::new(0);
    cluster.id_on(kernel, actor_type, &format!("t{}", USED.fetch_add(1, Relaxed))).unwrap()
}

pub fn is_open(cluster: &Cluster, firm: &str) -> bool {
    let read = cluster.send(&actors::balance(firm));
    read.inspect_err(|error| assert_eq!(error.outcome(), Outcome::Failed, "{error}")).is_ok()
}

/// Requires that a firm gets exactly the first `count` notices of a drill, in order.
pub fn expect_notices(cluster: &mut Cluster, drill: &str, firm: &str, count: u64) {
    // One more follows them down the same lane, so a copy that was still on its way is counted too.
    cluster.send(&actors::flood(drill, firm, 1, 0)).unwrap();
    let arrived = |cluster: &Cluster| {
        let balance: Balance = cluster.result(&actors::balance(firm)).unwrap();
        (balance.notices > count).then_some((balance.notices, balance.notices_out_of_order))
    };
    assert_eq!(cluster.wait_for("the notices", arrived).unwrap(), (count + 1, 0));
}

pub fn hosts(kernel: &Kernel) -> Vec<u64> {
    kernel.replicas.iter().map(|replica| replica.node).collect()
}

/// One replica, as `/v1/cluster` describes it.
pub fn replica(cluster: &Cluster, kernel: u32, node: u64) -> Option<Replica> {
    let replicas = cluster.describe().ok()?.kernels.swap_remove(kernel as usize).replicas;
    replicas.into_iter().find(|replica| replica.node == node)
}

/// Waits until kernel 0 is led by the given node, which must be the one that it prefers.
pub fn wait_for_lead(cluster: &mut Cluster, node: u64) {
    let leads =
        |cluster: &Cluster| cluster.describe().ok()?.kernels[0].leader.filter(|&it| it == node);
    cluster.wait_for("the preferred leader", leads).unwrap();
}

/// Moves a store back. A write that was under way as it left may have made its folder anew, which a mount would cover.
pub fn bring_back(away: &Path, store: &Path) {
    assert!(!store.join("store-id").exists(), "an empty place has become the store");
    _ = fs::remove_dir_all(store);
    fs::rename(away, store).unwrap();
}

/// Asks one node, once, to open a firm.
pub fn try_to_open(cluster: &Cluster, node: u64, firm: &str) -> anyhow::Result<Response> {
    let path = format!("/v1/actors/firm/{firm}/open");
    cluster.http(node, (Method::POST, &path), &[], r#"{"cash": 1, "holdings": {}}"#)
}

/// Posts to `/v1/actors/{path}` on one node, once.
pub fn post(
    cluster: &Cluster,
    node: u64,
    path: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> Response {
    cluster.http(node, (Method::POST, &format!("/v1/actors/{path}")), headers, body).unwrap()
}

/// The body of a response with the given status.
#[track_caller]
pub fn body(response: &Response, status: u16) -> Value {
    assert_eq!(response.status, status, "{response:?}");
    serde_json::from_slice(&response.body).unwrap()
}

/// Requires a well-formed problem with the given status and outcome.
#[track_caller]
pub fn problem(response: &Response, status: u16, outcome: Outcome) -> Problem {
    let problem: Problem = serde_json::from_value(body(response, status)).unwrap();
    assert_eq!(response.headers["content-type"], "application/problem+json");
    assert_eq!(problem.outcome, outcome, "{problem:?}");
    assert!(!problem.code.is_empty() && !problem.detail.is_empty(), "{problem:?}");
    assert_eq!(response.headers.contains_key("retry-after"), matches!(status, 429 | 503));
    problem
}

/// For tests that do not retry: a busy machine must cause no election and no timeout.
pub const CALM: [&str; 4] = ["--election-ms", "20000", "--request-timeout-ms", "60000"];

/// What a `crank` command that must succeed reports.
#[track_caller]
pub fn crank(cluster: &Cluster, words: &[&str]) -> Value {
    let output = cluster.crank().args(words).args(["--json", "--timeout-ms", "90000"]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{words:?}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}
