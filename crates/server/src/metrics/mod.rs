//! What the server counts as it goes. `docs/operations/monitoring.md` describes it for its users.
//!
//! Whatever happens once a request is counted by atomic addition here, or by plain addition in the
//! node's [`Tally`](crank_node::Tally). All else is looked up only when somebody asks for a [`Scrape`].

mod page;
pub mod process;
mod scrape;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::http::StatusCode;
use crank_kernel::{Answer, KernelId, Outcome};
use crank_node::{Histogram, Reply};
use parking_lot::Mutex;
use strum::{EnumCount, VariantNames};
use tracing::Level;

pub use self::scrape::Scrape;
use crate::pulse::Pulse;

/// A number that only grows.
#[derive(Default)]
pub struct Counter(AtomicU64);

/// A [`Histogram`] that several threads fill.
#[derive(Default)]
pub struct Timer {
    counts: [Counter; Histogram::BUCKETS],
    sum_us: Counter,
}

/// Counts since the process started.
#[derive(Default)]
pub struct Metrics {
    /// The batches that the index lacks, of all the kernels that this node is to index.
    pub unindexed_batches: AtomicU64,
    pub pulse: Pulse,
    pub rounds: Counter,
    pub runs: Counter,
    /// As the shard that last measured it has found.
    pub is_contended: AtomicBool,
    /// From an operation being handed to the node until its thread takes it up.
    pub door: Timer,
    pub log_syncs: Timer,
    pub log_writes: Counter,
    pub disk_short: AtomicBool,
    pub memory: Mutex<(crank_kernel::Memory, crate::memory::Usage)>,
    pub archive_failures: Counter,
    pub archive_damage: Counter,
    pub archived: Mutex<BTreeMap<KernelId, crate::tail_sending::Archived>>,
    pub files_fetched: Mutex<BTreeMap<KernelId, u64>>,
    pub peer_messages_dropped: Counter,
    pub peer_connections_refused: Counter,
    /// What this node last saw as the steward, or in place of one while a cluster in sites has none.
    pub census: Mutex<Option<Census>>,
    calls: Timer,
    reads: Timer,
    endings: [Counter; Ending::COUNT],
    /// Apart from the other answers, so that the usual one takes no lock.
    answers_ok: Counter,
    answers: Mutex<BTreeMap<u16, u64>>,
    remarks: Mutex<BTreeMap<&'static str, u64>>,
}

/// What a survey of all nodes found.
pub struct Census {
    pub sites: Vec<crank_control::SiteReport>,
    pub nodes_down: usize,
    pub is_outage: bool,
}

/// What a client was told of a call or a read.
#[derive(EnumCount, VariantNames)]
#[strum(serialize_all = "snake_case")]
enum Ending {
    Ok,
    Refused,
    Failed,
    Stalled,
    Unknown,
    /// It is saved, and has yet to end.
    Running,
}

impl Counter {
    /// Counts so many more.
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    /// How many there have been.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

fn add_each<'a>(counters: impl IntoIterator<Item = &'a Counter>, counts: &[u64]) {
    let changed = counters.into_iter().zip(counts).filter(|(_, count)| **count > 0);
    changed.for_each(|(counter, &count)| counter.add(count));
}

impl Timer {
    /// Counts so many waits of this length.
    pub fn count(&self, wait: Duration, times: u64) {
        self.counts[Histogram::bucket_of(wait)].add(times);
        self.sum_us.add(wait.as_micros() as u64 * times);
    }

    fn add(&self, waits: &Histogram) {
        add_each(&self.counts, &waits.counts);
        add_each([&self.sum_us], &[waits.sum.as_micros() as u64]);
    }

    fn get(&self) -> Histogram {
        let counts = self.counts.each_ref().map(Counter::get);
        Histogram { counts, sum: Duration::from_micros(self.sum_us.get()) }
    }
}

impl Metrics {
    /// Counts the reply to a call or a read that reached this node so long ago.
    pub fn reply(&self, reply: &Reply, waited: Duration) {
        self.replies([(reply, waited)]);
    }

    /// The same for many. They are added up first, since all threads share the counters.
    pub fn replies<'a>(&self, replies: impl IntoIterator<Item = (&'a Reply, Duration)>) {
        let (mut endings, mut calls, mut reads) =
            ([0; Ending::COUNT], Histogram::default(), Histogram::default());
        for (reply, waited) in replies {
            self.pulse.count(reply, waited);
            let (ending, waits) = match reply {
                Reply::Finished(finished) => match finished.outcome {
                    Outcome::Returned(_) => (Ending::Ok, Some(&mut calls)),
                    Outcome::Failed(_) | Outcome::Compensated(_) => {
                        (Ending::Failed, Some(&mut calls))
                    }
                    Outcome::Stalled(_) => (Ending::Stalled, Some(&mut calls)),
                },
                Reply::Refused(_) | Reply::Read(Answer::Refused(_), _) => (Ending::Refused, None),
                Reply::Read(Answer::View(Err(_)), _)
                | Reply::Combined(crank_node::Combined { result: Err(_), .. }) => {
                    (Ending::Failed, Some(&mut reads))
                }
                Reply::Read(..) | Reply::Combined(_) => (Ending::Ok, Some(&mut reads)),
                // These are the longest waits of all, and leaving them out would flatter.
                Reply::Unknown(_) => (Ending::Unknown, Some(&mut calls)),
                Reply::Saved(..) => (Ending::Running, None),
                Reply::Done(_) => (Ending::Ok, None),
            };
            endings[ending as usize] += 1;
            waits.into_iter().for_each(|waits| waits.count(waited, 1));
        }
        add_each(&self.endings, &endings);
        self.calls.add(&calls);
        self.reads.add(&reads);
    }

    /// Counts an HTTP response, or one line of a stream.
    pub fn answer(&self, status: StatusCode) {
        match status {
            StatusCode::OK => self.answers_ok.add(1),
            _ => *self.answers.lock().entry(status.as_u16()).or_default() += 1,
        }
    }

    /// Counts and logs something that a replica or its archive remarked on.
    pub fn remark(&self, kernel: KernelId, kind: &'static str, level: Level, remark: &dyn Display) {
        *self.remarks.lock().entry(kind).or_default() += 1;
        let kernel = kernel.0;
        match level {
            Level::ERROR => tracing::error!(kernel, kind, "kernel {kernel}: {remark}"),
            Level::WARN => tracing::warn!(kernel, kind, "kernel {kernel}: {remark}"),
            Level::INFO => tracing::info!(kernel, kind, "kernel {kernel}: {remark}"),
            _ => tracing::debug!(kernel, kind, "kernel {kernel}: {remark}"),
        }
    }
}

#[test]
fn a_call_that_has_not_ended_is_not_counted_as_ok() {
    let (metrics, (batch, digest, hash)) = (Metrics::default(), Default::default());
    let key = crank_kernel::KeyDigest(digest);
    let request = crank_kernel::RequestId { kernel: KernelId(0), batch, key };
    metrics.reply(&Reply::Saved(request, batch, hash), Duration::ZERO);
    assert_eq!([Ending::Ok, Ending::Running].map(|it| metrics.endings[it as usize].get()), [0, 1]);
}
