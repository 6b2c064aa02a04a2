//! What the server counts, and Prometheus's way of writing it.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::StatusCode;
use crank_kernel::KernelId;
use crank_node::{NodeId, ReplicaState, ReplicaStatus};
use parking_lot::Mutex;
use tracing::Level;

use crate::pulse::Pulse;

/// A number that only grows.
#[derive(Default)]
pub struct Counter(AtomicU64);

/// Counts since the process started.
#[derive(Default)]
pub struct Metrics {
    pub pulse: Pulse,
    pub rounds: Counter,
    pub log_syncs: Counter,
    pub log_writes: Counter,
    pub log_microseconds: Counter,
    pub peer_messages_dropped: Counter,
    pub peer_connections_refused: Counter,
    /// Apart from the other answers, so that the usual one takes no lock.
    answers_ok: Counter,
    answers: Mutex<BTreeMap<u16, u64>>,
    remarks: Mutex<BTreeMap<&'static str, u64>>,
}

/// A page of Prometheus's text format.
struct Page(String);

impl Counter {
    /// Counts so many more.
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Metrics {
    /// Counts an HTTP response, or one line of a stream.
    pub fn answer(&self, status: StatusCode) {
        match status {
            StatusCode::OK => self.answers_ok.add(1),
            _ => *self.answers.lock().entry(status.as_u16()).or_default() += 1,
        }
    }

    /// Counts and logs something that a replica or its archive remarked on.
    pub fn remark(&self, kernel: KernelId, name: &'static str, level: Level, remark: &dyn Display) {
        *self.remarks.lock().entry(name).or_default() += 1;
        match level {
            Level::ERROR => tracing::error!("kernel {kernel}: {remark}"),
            Level::WARN => tracing::warn!("kernel {kernel}: {remark}"),
            Level::INFO => tracing::info!("kernel {kernel}: {remark}"),
            _ => tracing::debug!("kernel {kernel}: {remark}"),
        }
    }

    /// The body of `/metrics`.
    pub fn render(
        &self,
        me: NodeId,
        replicas: &[ReplicaStatus],
        certificate_expires_s: Option<u64>,
    ) -> String {
        let mut page = Page(String::new());
        for (name, help, counter) in [
            ("rounds_total", "Rounds of the node's loop.", &self.rounds),
            ("log_syncs_total", "Syncs of the log.", &self.log_syncs),
            ("log_writes_total", "Kernels' writes in those syncs.", &self.log_writes),
            (
                "peer_messages_dropped_total",
                "Dropped at a full queue.",
                &self.peer_messages_dropped,
            ),
            (
                "peer_connections_refused_total",
                "Failed handshakes.",
                &self.peer_connections_refused,
            ),
        ] {
            page.family(name, help, [(String::new(), counter.get())]);
        }
        let seconds = self.log_microseconds.get() as f64 / 1e6;
        page.family("log_sync_seconds_total", "Time spent in syncs.", [(String::new(), seconds)]);
        if let Some(expires_s) = certificate_expires_s {
            let left_s = expires_s.saturating_sub(crank_trust::now_ms() / 1000);
            let help = "Until this node's certificate expires.";
            page.family("certificate_expires_seconds", help, [(String::new(), left_s)]);
        }

        let mut answers = self.answers.lock().clone();
        answers.insert(200, self.answers_ok.get());
        page.labelled("answers_total", "HTTP responses and lines of streams.", "status", answers);
        let mut remarks = self.remarks.lock().clone();
        for name in crank_node::Remark::NAMES.iter().chain(crank_storage::Remark::NAMES) {
            remarks.entry(name).or_default();
        }
        page.labelled(
            "remarks_total",
            "Notable things that happened to replicas.",
            "kind",
            remarks,
        );

        let mut gauge = |name, help, value: &dyn Fn(&ReplicaStatus) -> u64| {
            page.labelled(name, help, "kernel", replicas.iter().map(|it| (it.kernel, value(it))));
        };
        gauge("replica_serving", "1 if it serves.", &|it| {
            (it.state == ReplicaState::Serving).into()
        });
        gauge("replica_halted", "1 if it has halted.", &|it| {
            (it.state == ReplicaState::Halted).into()
        });
        gauge("replica_leads", "1 if it leads.", &|it| (it.leader == Some(me)).into());
        gauge("replica_term", "Its Raft term.", &|it| it.term);
        gauge("replica_batch", "The last batch that has passed its gate.", &|it| it.batch.0);
        gauge("replica_committed", "The last batch known to be committed.", &|it| it.committed.0);
        gauge("replica_checkpoint", "The batch of its newest checkpoint.", &|it| it.checkpoint.0);
        gauge("replica_stored", "The shared store has every batch up to this.", &|it| it.stored.0);
        gauge("replica_history", "Its history has no gap up to this batch.", &|it| it.history.0);
        page.0
    }
}

impl Page {
    fn labelled(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, u64)>,
    ) {
        let labelled = |(value, sample)| (format!("{{{label}=\"{value}\"}}"), sample);
        self.family(name, help, samples.into_iter().map(labelled));
    }

    fn family(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP crank_{name} {help}\n# TYPE crank_{name} {kind}");
        for (labels, sample) in samples {
            let _ = writeln!(self.0, "crank_{name}{labels} {sample}");
        }
    }
}
