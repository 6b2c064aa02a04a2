//! The figures of a run.

use std::fmt;
use std::time::{Instant, SystemTime};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::check::Findings;
use crate::tally::{Counts, Tally};

/// What `tidewater load` ends with. A wait runs from when a request was due to its final answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    /// Whether some trade was answered, and every answer and the final books were right.
    pub ok: bool,
    /// Trades answered `settled` while the run lasted, over its length.
    pub settled_per_s: f64,
    /// The waits of settlements, rejected and abandoned ones included.
    #[serde(flatten)]
    pub waits: Waits,
    /// The highest p99 among the settlements that were due in any one second.
    pub worst_second_p99_ms: f64,
    /// The longest time in which no settlement was answered.
    pub longest_gap_ms: f64,
    /// The longest time in which some one kernel answered no settlement.
    pub longest_kernel_gap_ms: f64,
    /// Requests that were given up, certainly without effect.
    pub refused: u64,
    /// Requests that were given up with their outcome unknown. The close resolves them by key.
    pub unknown: u64,
    /// Trades that settled.
    pub settled: u64,
    /// Trades that were rejected because a side was short.
    pub rejected: u64,
    /// Their share of the trades that were answered, from 0 to 1.
    pub rejected_share: f64,
    /// Requests of all kinds that were due, over the run's length.
    pub offered_per_s: f64,
    /// The waits of reads.
    pub reads: Waits,
    /// Their median.
    pub read_p50_ms: f64,
    /// Their 99th percentile.
    pub read_p99_ms: f64,
    /// Single attempts that were refused, most of them followed by another.
    pub attempts_refused: u64,
    /// Single attempts that went unanswered, most of them followed by another.
    pub attempts_unknown: u64,
    /// How long the single attempts took that were answered, of settlements and reads.
    #[serde(default)]
    pub attempt_waits: Waits,
    /// How long nodes took to answer 429. Of a request that got several, the slowest counts.
    #[serde(default)]
    pub refusal_waits: Waits,
    /// How many checks failed.
    pub wrong: u64,
    /// The first of those, in words.
    pub findings: Vec<String>,
    /// The seed that makes this run again.
    pub seed: u64,
    /// The firms are `PREFIX-f0`, `PREFIX-f1` and so on, and the contracts `PREFIX-c0` and so on.
    /// A market that is kept to some kernels passes numbers over.
    pub prefix: String,
    /// How long the market took to open.
    pub opening_s: f64,
    /// When the first measured second began, in milliseconds since the Unix epoch.
    pub started_at_ms: u64,
    /// Each measured second.
    pub seconds: Vec<Second>,
}

/// A distribution of waits.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Waits {
    /// How many there were.
    pub count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The longest.
    pub max_ms: f64,
}

/// One second of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Second {
    /// Trades answered `settled` during it.
    pub settled: u64,
    /// The waits of the settlements that were due in it.
    #[serde(flatten)]
    pub waits: Waits,
    /// The p99 of the reads that were due in it.
    pub read_p99_ms: f64,
    /// How many of the trades that were due in it were rejected.
    pub rejected: u64,
    /// Attempts in vain by the requests that were due in it.
    pub retries: u64,
    /// The p99 of those requests' single attempts that were answered.
    #[serde(default)]
    pub attempt_p99_ms: f64,
    /// The p99 of their 429s.
    #[serde(default)]
    pub refusal_p99_ms: f64,
    /// Where copies share a run, whose percentiles cannot be added up: how many of the waits were
    /// at most so many microseconds, and longer than the step before. Each step is 2% longer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub histogram: Vec<(u64, u64)>,
    /// The same for reads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_histogram: Vec<(u64, u64)>,
}

impl Report {
    pub(crate) fn new(
        tally: &Tally,
        findings: &Findings,
        seed: u64,
        prefix: String,
        opening_s: f64,
        is_shared: bool,
    ) -> Self {
        let (mut total, mut seconds) = (Counts::new(), Vec::new());
        for counts in (0..tally.seconds()).map(|second| tally.second(second)) {
            total.add(&counts);
            let second = Second::of(&counts);
            seconds.push(if is_shared { second.with_histogram(&counts) } else { second });
        }
        let per_s = |count: u64| (count as f64 * 10.0 / seconds.len() as f64).round() / 10.0;
        let (wrong, findings) = findings.so_far();
        let started_at = SystemTime::now() - (Instant::now() - tally.start());
        let since_epoch = started_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let (reads, answered) = (Waits::of(&total.read_waits), total.settled + total.rejected);
        Self {
            ok: wrong == 0 && answered > 0,
            settled_per_s: per_s(total.settled_in_span),
            waits: Waits::of(&total.settle_waits),
            worst_second_p99_ms: seconds.iter().map(|one| one.waits.p99_ms).fold(0.0, f64::max),
            longest_gap_ms: tally.longest_gap().as_micros() as f64 / 1000.0,
            longest_kernel_gap_ms: tally.longest_kernel_gap().as_micros() as f64 / 1000.0,
            refused: total.refused,
            unknown: total.unknown,
            settled: total.settled,
            rejected: total.rejected,
            rejected_share: total.rejected as f64 / answered.max(1) as f64,
            offered_per_s: per_s(total.settle_waits.len() + total.read_waits.len()),
            reads,
            read_p50_ms: reads.p50_ms,
            read_p99_ms: reads.p99_ms,
            attempts_refused: total.attempts_refused,
            attempts_unknown: total.attempts_unknown,
            attempt_waits: Waits::of(&total.attempt_waits),
            refusal_waits: Waits::of(&total.refusal_waits),
            wrong,
            findings,
            seed,
            prefix,
            opening_s,
            started_at_ms: since_epoch.as_millis() as u64,
            seconds,
        }
    }
}

impl Waits {
    pub(crate) fn of(waits_us: &Histogram<u32>) -> Self {
        let ms = |quantile| waits_us.value_at_quantile(quantile) as f64 / 1000.0;
        let count = waits_us.len();
        Self { count, p50_ms: ms(0.5), p99_ms: ms(0.99), p999_ms: ms(0.999), max_ms: ms(1.0) }
    }
}

impl Second {
    pub(crate) fn of(counts: &Counts) -> Self {
        Self {
            settled: counts.settled_in_span,
            waits: Waits::of(&counts.settle_waits),
            read_p99_ms: Waits::of(&counts.read_waits).p99_ms,
            rejected: counts.rejected,
            retries: counts.attempts_refused + counts.attempts_unknown,
            attempt_p99_ms: Waits::of(&counts.attempt_waits).p99_ms,
            refusal_p99_ms: Waits::of(&counts.refusal_waits).p99_ms,
            histogram: Vec::new(),
            read_histogram: Vec::new(),
        }
    }

    fn with_histogram(self, counts: &Counts) -> Self {
        let [histogram, read_histogram] = [&counts.settle_waits, &counts.read_waits].map(|waits| {
            let steps = waits.iter_log(1_000, 1.02);
            let steps = steps.map(|it| (it.value_iterated_to(), it.count_since_last_iteration()));
            steps.filter(|&(_, count)| count > 0).collect()
        });
        Self { histogram, read_histogram, ..self }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, max_ms, .. } = self;
        write!(formatter, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, longest {max_ms:.1} ms")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { settled, settled_per_s, rejected, refused, unknown, waits, reads, .. } = self;
        let Self { worst_second_p99_ms: worst_ms, longest_gap_ms: gap_ms, wrong, seed, .. } = self;
        let retries = self.attempts_refused + self.attempts_unknown;
        writeln!(
            formatter,
            "settled    {settled} ({settled_per_s:.0} a second), {rejected} rejected ({:.1}%)",
            self.rejected_share * 100.0
        )?;
        writeln!(formatter, "waits      {waits}")?;
        writeln!(
            formatter,
            "at worst   p99 {worst_ms:.2} ms in one second, a gap of {gap_ms:.0} ms"
        )?;
        writeln!(formatter, "reads      {}: {reads}", reads.count)?;
        writeln!(
            formatter,
            "in vain    {retries} attempts; given up: {refused} refused, {unknown} unknown"
        )?;
        for finding in &self.findings {
            writeln!(formatter, "wrong      {finding}")?;
        }
        match (self.ok, wrong) {
            (true, _) => write!(formatter, "ok         every answer and the final books agree"),
            (false, 0) => write!(formatter, "FAILED     no trade was answered"),
            (false, _) => write!(formatter, "FAILED     {wrong} checks, with --seed {seed}"),
        }
    }
}
