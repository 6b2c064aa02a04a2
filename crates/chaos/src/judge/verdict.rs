//! What the judge found, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;

use strum::VariantArray;

/// One broken promise tends to show thousands of times.
const EXAMPLES: usize = 5;

/// What is demanded of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::Display, VariantArray)]
pub enum Check {
    /// Each answer is the one that Tidewater must give.
    #[strum(to_string = "right answers")]
    Answers,
    /// A key has one answer and one place in the history, and serves no other request.
    #[strum(to_string = "one answer a key")]
    Keys,
    /// What was confirmed is in the final books.
    #[strum(to_string = "saved is never lost")]
    Saved,
    /// What was refused, rejected or never sent is in no read.
    #[strum(to_string = "refused means absent")]
    Refused,
    /// Every read is the sum of whole trades, each once, and in the end all parties show the same.
    #[strum(to_string = "one effect, and conservation")]
    Conservation,
    /// Notices arrive once each, and in order.
    #[strum(to_string = "order and count of notices")]
    Notices,
    /// Each actor's trades and reads have an order that agrees with real time.
    #[strum(to_string = "linearizability")]
    Linearizability,
    /// A read shows what its batch holds, and batch numbers agree with real time.
    #[strum(to_string = "reads fit their batches")]
    Batches,
    /// A trade is rejected only if a firm as a whole may have been short.
    #[strum(to_string = "rejected only if short")]
    Rejections,
    /// A read of a split firm is fresh, and names the batches that it reflects.
    #[strum(to_string = "combined reads")]
    Combined,
    /// A split or a merge fails if the firm is already so, and else succeeds.
    #[strum(to_string = "splits and merges")]
    Splits,
    /// A kernel that is down delays only the trades that need it.
    #[strum(to_string = "the rest go on")]
    Delays,
    /// A look-up gives what the call's client was told, and denies no call that was confirmed.
    #[strum(to_string = "look-ups by key")]
    LookUps,
    /// A firm's feed has each trade of its final books once, and is the same however it is read.
    #[strum(to_string = "feeds")]
    Feeds,
    /// A batch has one hash, in receipts and on replicas.
    #[strum(to_string = "one hash a batch")]
    Hashes,
    /// An offline replay gives the hashes that clients and all replicas have.
    #[strum(to_string = "replay")]
    Replay,
    /// A replica halts if it diverges, and only with reason, and stays halted until it is repaired.
    #[strum(to_string = "diverged replicas halt")]
    Halts,
    /// A node that cannot reach a kernel's majority takes no input for it, and says so.
    #[strum(to_string = "refusal without a majority")]
    Majority,
    /// Batch time is real time, and no timer fires early.
    #[strum(to_string = "timers")]
    Timers,
    /// `tidewater load` found its own answers and books right.
    #[strum(to_string = "tidewater load")]
    Crowd,
    /// No node ends by itself, and all work finishes once the faults are undone.
    #[strum(to_string = "progress")]
    Progress,
}

/// The judge's findings.
#[derive(Debug, Default)]
pub struct Verdict {
    checks: BTreeMap<Check, Tally>,
    counts: BTreeMap<&'static str, BTreeMap<String, u64>>,
}

#[derive(Debug, Default)]
struct Tally {
    judged: u64,
    broken: u64,
    examples: Vec<String>,
}

impl Verdict {
    /// Whether every check passed.
    pub fn is_ok(&self) -> bool {
        self.broken().is_empty()
    }

    /// The checks that failed.
    pub fn broken(&self) -> Vec<Check> {
        self.checks.iter().filter(|(_, tally)| tally.broken > 0).map(|(check, _)| *check).collect()
    }

    /// The checks that the record gave nothing to judge.
    pub fn idle(&self) -> Vec<Check> {
        Check::VARIANTS.iter().copied().filter(|check| !self.checks.contains_key(check)).collect()
    }

    pub(super) fn demand(&mut self, check: Check, holds: bool, why: impl FnOnce() -> String) {
        let tally = self.checks.entry(check).or_default();
        tally.judged += 1;
        tally.broken += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES {
            tally.examples.push(why());
        }
    }

    pub(super) fn count(&mut self, heading: &'static str, name: &str, more: u64) {
        *self.counts.entry(heading).or_default().entry(name.to_owned()).or_default() += more;
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (heading, counts) in &self.counts {
            let each: Vec<_> = counts.iter().map(|(name, n)| format!("{n} {name}")).collect();
            writeln!(formatter, "{} {heading}: {}", counts.values().sum::<u64>(), each.join(", "))?;
        }
        for (check, Tally { judged, broken, examples }) in &self.checks {
            let result = if *broken == 0 { "ok".to_owned() } else { format!("{broken} BROKEN") };
            writeln!(formatter, "  {check:<30}{judged:>9} judged  {result}")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "      {example}"))?;
        }
        for check in self.idle() {
            writeln!(formatter, "  {check:<30}  nothing to judge")?;
        }
        formatter.write_str(if self.is_ok() { "PASSED" } else { "FAILED" })
    }
}
