//! `crank replay`: runs an exported history again, offline, and checks every hash.

use anyhow::{Result, bail};
use crank_audit::{Export, Receipt, Replayed, Streams, Verdict};
use crank_kernel::{BatchIndex, KernelId};

use super::earlier::EarlierVerdict;
use super::proof::{Against, Proof};
use super::source::Source;
use crate::report::{CheckFailed, Report};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    source: Source,
    /// Only this kernel
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    /// Stop after this batch
    #[arg(long, value_name = "BATCH")]
    until: Option<u64>,
    /// Run every batch from the first. This is the default
    #[arg(long, overrides_with = "quick")]
    from_start: bool,
    // Gains a shorter replay; no gain was measured. Off because a check whose default skips nearly
    // all of the history is a trap. Turn it on when the checkpoint can be trusted and the streams
    // need no proof. See journal/explaining.md.
    /// Trust the last checkpoint, and run only the batches after it
    #[arg(long)]
    quick: bool,
    /// With --quick, trust the checkpoint at or before this batch instead, as where the cluster changed its build
    #[arg(long, value_name = "BATCH", requires_all = ["quick", "kernel"])]
    from: Option<u64>,
    #[command(flatten)]
    against: Against,
}

#[derive(serde::Serialize)]
struct Proved<'a> {
    #[serde(flatten)]
    verdict: &'a Verdict,
    /// Where the old program's part ended, if it had one.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    earlier: &'a [Replayed],
    #[serde(flatten)]
    proof: &'a Proof,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let (kernel, until) = (self.kernel.map(KernelId), self.until.map(BatchIndex));
        let options = crank_audit::Options {
            kernel,
            until,
            from_start: !self.quick,
            from: self.from.map(BatchIndex),
        };
        let export = self.source.open()?;
        let (mut proof, mut receipts) =
            (self.against.check_keys(&export)?, self.against.receipts()?);
        let mut earlier = self.replay_earlier(&export, &receipts.take_earlier(&export))?;
        proof.add_earlier(&mut earlier);
        let machine = &self.source.machine;
        let (mut verdict, checked) = machine
            .ask(&export, "replaying", |it| it.replay_against(&options, receipts.as_slice()))?;
        proof.add(&receipts, checked);
        verdict.errors.append(&mut proof.errors);
        verdict.ok = verdict.errors.is_empty();
        self.join(&mut verdict, &earlier, &export);
        let words = table(&verdict) + &seams(&earlier, &verdict) + &proof.words();
        report
            .result(&Proved { verdict: &verdict, earlier: &earlier.kernels, proof: &proof }, words);
        if !verdict.ok {
            let findings: String = verdict.errors.iter().map(|it| format!("\n  {it}")).collect();
            bail!(CheckFailed(format!("the history does not replay:{findings}")));
        }
        Ok(())
    }

    /// Has the old program replay what came before an upgrade, if any of that is wanted.
    fn replay_earlier(&self, export: &Export, receipts: &[Receipt]) -> Result<EarlierVerdict> {
        let is_wanted = |kernel: KernelId| {
            self.kernel.is_none_or(|only| only == kernel.0)
                && export.seam(kernel) > BatchIndex(0)
                && (!self.quick || self.ends_earlier(export, kernel))
        };
        if receipts.is_empty() && !export.kernels().any(is_wanted) {
            return Ok(EarlierVerdict::default());
        }
        let mut flags = Vec::from_iter(self.quick.then(|| "--quick".to_owned()));
        flags.extend(self.kernel.map(|kernel| format!("--kernel={kernel}")));
        flags.extend(self.until.map(|until| format!("--until={until}")));
        let earlier =
            self.source.machine.ask(export, "unpacking", |it| self.source.earlier(it))??;
        earlier.check(&["replay"], &flags, receipts)
    }

    fn ends_earlier(&self, export: &Export, kernel: KernelId) -> bool {
        self.until.is_some_and(|until| until <= export.seam(kernel).0)
    }

    /// Makes one verdict of those on both sides of an upgrade.
    fn join(&self, verdict: &mut Verdict, earlier: &EarlierVerdict, export: &Export) {
        for own in &mut verdict.kernels {
            match earlier.kernels.iter().find(|it| it.kernel == own.kernel) {
                Some(before) if self.ends_earlier(export, own.kernel) => own.clone_from(before),
                Some(before) if before.batch == own.from => own.from = before.from,
                _ => {}
            }
        }
    }
}

fn seams(earlier: &EarlierVerdict, verdict: &Verdict) -> String {
    let batches: u64 = earlier.kernels.iter().map(|it| it.batch.0 - it.from.0).sum();
    match verdict.ok && batches > 0 {
        true => format!("The old program ran {batches} batches from before an upgrade.\n"),
        false => String::new(),
    }
}

fn table(verdict: &Verdict) -> String {
    let mut table = "kernel  from        batch       deliveries    hash\n".to_owned();
    for Replayed { kernel, batch, hash, deliveries, from } in &verdict.kernels {
        let (kernel, from, batch) = (kernel.0, from.0, batch.0);
        table += &format!("{kernel:<6}  {from:<10}  {batch:<10}  {deliveries:<12}  {hash}\n");
    }
    if verdict.ok {
        table += "\nEvery hash and state root is the one that the cluster recorded.\n";
        table += &verdict.streams.as_ref().map_or_else(
            || {
                "The kernels were not proved against each other: that takes the whole history.\n"
                    .into()
            },
            streams,
        );
    }
    table
}

fn streams(Streams { messages, in_flight }: &Streams) -> String {
    format!(
        "{messages} messages passed between kernels, each as it was sent and in order. \
         {in_flight} more were on their way.\n"
    )
}
