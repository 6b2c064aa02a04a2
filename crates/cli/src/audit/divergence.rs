//! `crank divergence`: the first crank in which an outvoted replica went its own way.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use crank_audit::{Divergence, Export, FirstDifference, History, Live, Origin, StepView};
use crank_kernel::KernelId;
use crank_node::NodeId;
use crank_storage::evidence;
use serde::Serialize;

use super::source::Machine;
use super::words;
use crate::export::{Nodes, location};
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
#[group(id = "divergence")]
pub struct Options {
    /// The node of one replica, which may have been repaired since [default: all that are halted]
    #[arg(long, value_name = "N", requires = "kernel")]
    node: Option<u64>,
    /// Its kernel
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    /// Work offline, from a copy of `kernels/K/evidence` in the node's data folder
    #[arg(long, value_name = "FILE", requires_all = ["kernel", "source"])]
    evidence: Option<PathBuf>,
    /// The export to set that beside
    #[arg(long, value_name = "EXPORT", requires = "evidence", value_parser = location)]
    source: Option<String>,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Case {
    node: Option<u64>,
    #[serde(flatten)]
    divergence: Divergence,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        self.machine.yield_if_asked()?;
        let cases = match (&self.evidence, &self.source, self.kernel) {
            (Some(path), Some(source), Some(kernel)) => {
                let file = std::fs::read(path).with_context(|| path.display().to_string())?;
                vec![self.examine(&Export::at(source)?, self.node, kernel, &file)?]
            }
            _ => self.ask_the_cluster()?,
        };
        #[derive(Serialize)]
        struct Found<'a> {
            replicas: &'a [Case],
        }
        report.result(&Found { replicas: &cases }, cases.iter().map(describe).collect::<String>());
        Ok(())
    }

    fn ask_the_cluster(&self) -> Result<Vec<Case>> {
        let runtime = super::source::runtime()?;
        let nodes = Nodes::reachable(&self.remote, &runtime)?;
        let mut suspects = Vec::new();
        for kernel in
            nodes.cluster.kernels.iter().filter(|it| self.kernel.is_none_or(|id| id == it.id))
        {
            let named = kernel.replicas.iter().filter(|replica| match self.node {
                Some(node) => node == replica.node,
                None => replica.diverged_at.is_some(),
            });
            suspects.extend(named.map(|replica| (replica.node, kernel.id, replica.diverged_at)));
        }
        if suspects.is_empty() {
            bail!(
                "no replica has been outvoted; for one that was repaired, give --node and --kernel"
            );
        }
        let history = Live::open(&nodes)?;
        let examine = |(node, kernel, batch): (u64, u32, Option<u64>)| {
            let absent = || format!("kernel {kernel} on node {node} has saved no evidence of this");
            let file =
                nodes.file(NodeId(node), KernelId(kernel), evidence::FILE).with_context(absent)?;
            let saved = evidence::decode(&file)?.batch;
            anyhow::ensure!(batch.is_none_or(|batch| batch == saved.0), absent());
            self.examine(&history, Some(node), kernel, &file)
        };
        suspects.into_iter().map(examine).collect()
    }

    fn examine(
        &self,
        history: &dyn History,
        node: Option<u64>,
        kernel: u32,
        file: &[u8],
    ) -> Result<Case> {
        let evidence = evidence::decode(file).context("the evidence is damaged")?;
        let divergence = self
            .machine
            .ask(history, "replaying", |it| it.divergence(KernelId(kernel), &evidence))??;
        Ok(Case { node, divergence })
    }
}

fn describe(Case { node, divergence }: &Case) -> String {
    let Divergence { kernel, batch, majority_hash, replica_hash, first } = divergence;
    let on_node = node.map(|node| format!(" on node {node}")).unwrap_or_default();
    let how = match first {
        FirstDifference::Crank { delivery, majority, replica } => {
            let steps = |who: &str, steps: &[StepView]| -> String {
                steps.iter().map(|it| format!("    {who}  {}\n", step(it))).collect()
            };
            format!(
                "The first crank that differs, as the majority ran it:\n\n{}\n\
                 From the first step that differs:\n\n{}{}",
                words::delivery(delivery),
                steps("majority", majority),
                steps("replica ", replica),
            )
        }
        FirstDifference::Inputs => {
            "It ran other inputs, or began from another hash: its log or memory is damaged.\n"
                .into()
        }
        FirstDifference::Elsewhere => {
            "It ran the majority's cranks alike, but ran more, or its answers or packets differ.\n"
                .into()
        }
        FirstDifference::State => {
            "No crank differs, only its state root: its state changed outside of any crank.\n"
                .into()
        }
    };
    format!(
        "kernel {kernel}{on_node} diverged in batch {batch}\n    majority  {majority_hash}\n    \
         replica   {replica_hash}\n\n{how}\n"
    )
}

fn step(step: &StepView) -> String {
    match step {
        StepView::Wrote { map, key, value } => {
            let value = value.as_ref().map_or("nothing", |value| value.text());
            format!("wrote {}: {value}", words::place(map.as_deref(), key.as_ref()))
        }
        StepView::Other { words } => words.clone(),
    }
}
