//! What an auditor does: replays the history offline, and asks the replicas for their hashes.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use crank_harness::Replayed;
use futures_util::{TryStreamExt, stream};
use serde::Deserialize;

use super::Wire;
use super::waiting::until;
use crate::record::Entry;

/// How many of a kernel's receipts, spread over the run, are put to every one of its replicas.
const SAMPLES: usize = 64;
const QUESTIONS_AT_ONCE: usize = 16;

pub async fn audit(wire: &Wire, crank: &Path, export: &Path) -> Result<()> {
    wire.mend().await?;
    let url = wire.any().1.to_string();
    let mut command = Command::new(crank);
    run(wire
        .credentials
        .pass_to(&mut command)
        .args(["history", "export", "--url", &url])
        .arg(export))?;

    let mut questions = BTreeSet::new();
    let receipts = wire.receipts.lock().clone();
    let groups = wire.groups.lock().clone();
    for (kernel, group) in (0..).zip(&groups) {
        let receipts = receipts.range((kernel, 0)..=(kernel, u64::MAX));
        for (&(_, batch), _) in receipts.clone().filter(|(_, corroborated)| !**corroborated) {
            questions.insert((kernel, batch, group[fastrand::usize(..group.len())]));
        }
        let batches: Vec<u64> = receipts.map(|(&(_, batch), _)| batch).collect();
        let samples = batches.iter().rev().step_by(batches.len() / SAMPLES + 1);
        questions.extend(samples.flat_map(|&it| group.iter().map(move |&node| (kernel, it, node))));
        // A chain hash vouches for all that came before it, so the last receipt speaks for the rest.
        if let Some(last) = batches.last() {
            let narrowed = ["--kernel", &kernel.to_string(), "--until", &last.to_string()];
            replay(wire, crank, export, &narrowed)?;
        }
    }
    for Replayed { kernel, batch, .. } in replay(wire, crank, export, &["--from-start"])? {
        questions.extend(groups[kernel as usize].iter().map(|&node| (kernel, batch, node)));
    }

    let ask = async |(kernel, batch, node)| {
        let what = format!("node {node} to give its hash of kernel {kernel}, batch {batch}");
        until(&what, async || wire.ask_hash(node, kernel, batch).await.then_some(())).await
    };
    stream::iter(questions.into_iter().map(Ok))
        .try_for_each_concurrent(QUESTIONS_AT_ONCE, ask)
        .await
}

fn replay(wire: &Wire, crank: &Path, export: &Path, flags: &[&str]) -> Result<Vec<Replayed>> {
    #[derive(Deserialize)]
    struct Verdict {
        kernels: Vec<Replayed>,
    }

    let json = run(Command::new(crank).args(["replay", "--json"]).args(flags).arg(export))?;
    let Verdict { kernels } = serde_json::from_slice(&json)?;
    for Replayed { kernel, batch, hash, .. } in kernels.clone() {
        wire.record.write(&Entry::Replayed { kernel, batch, hash });
    }
    Ok(kernels)
}

fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let said = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it)).concat();
    ensure!(output.status.success(), "{command:?} failed: {said}");
    Ok(output.stdout)
}
