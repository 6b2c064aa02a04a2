//! `crank history keys` and `crank history verify`: what an auditor holds a history to.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use crank_audit::{Checked, Export, Finding, Holders, Keyring, NodeKey, Signed};
use crank_client::api::{Cluster, Kernel};
use crank_kernel::{KernelId, NodeId, Time};
use serde::Serialize;
use serde_json::json;

use super::earlier::EarlierVerdict;
use super::receipts_file::Receipts;
use super::source::Source;
use crate::files::write_whole;
use crate::progress::showing_progress;
use crate::remote::Remote;
use crate::report::{CheckFailed, Report};

#[derive(clap::Args)]
pub struct Keys {
    /// Where to keep them. Those that it holds already stay, since they signed earlier history
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("against").args(["keys", "receipts"]).required(true).multiple(true))]
pub struct Verify {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    against: Against,
}

/// What an auditor knows apart from the history.
#[derive(clap::Args)]
pub struct Against {
    // This and --receipts gain proof that the history is the one that happened; no gain was
    // measured. Off because they need files from outside it. Give them whenever the history's
    // keeper is not trusted. See journal/signatures.md.
    /// Require a majority's signatures, made with the public keys in this file (`crank history keys`)
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// Require the history to bear out these answers, one JSON object after another, as clients got
    /// them. The report of an earlier export will do too
    #[arg(long, value_name = "FILE")]
    receipts: Vec<PathBuf>,
}

/// What came of holding a history to keys and receipts.
#[derive(Default, Serialize)]
pub struct Proof {
    /// Null if no keys were given.
    pub signed: Option<Vec<Signed>>,
    /// How many were borne out.
    receipts: usize,
    /// How many lines and answers among them were no receipts.
    passed_over: usize,
    #[serde(skip)]
    pub errors: Vec<Finding>,
}

impl Keys {
    pub async fn run(self, report: Report) -> Result<()> {
        let cluster: Cluster = self.remote.survey("/v1/cluster").await?;
        let replicas =
            cluster.kernels.iter().map(|kernel| kernel.replicas.len()).min().unwrap_or(1);
        let mut keyring = match self.file.exists() {
            true => read_keyring(&self.file)?,
            false => Keyring { replicas, ..Keyring::default() },
        };
        keyring.replicas = keyring.replicas.min(replicas);
        let present = cluster.kernels.iter().flat_map(|kernel| holders(kernel, cluster.version));
        let now = Time(UNIX_EPOCH.elapsed()?.as_millis() as u64);
        keyring.note(present.collect(), now);
        let (before, mut silent) = (keyring.keys.len(), Vec::new());
        let endpoints = self.remote.nodes(&cluster).await?;
        for node in &cluster.nodes {
            let key = async {
                let endpoint = &endpoints[&node.id];
                let response =
                    tokio::time::timeout(self.remote.timeout(), endpoint.get("/v1/node/key"));
                response.await.ok()?.ok()?.json::<NodeKey>().ok()
            };
            match key.await.filter(|key| key.node.0 == node.id) {
                Some(key) => keyring.note_key(key, now),
                None => silent.push(node.id),
            }
        }
        write_whole(&self.file, serde_json::to_string_pretty(&keyring)? + "\n")
            .with_context(|| format!("cannot write {}", self.file.display()))?;
        let (keys, new) = (keyring.keys.len(), keyring.keys.len() - before);
        let mut words =
            format!("{} holds {keys} keys, of which {new} are new", self.file.display());
        if !silent.is_empty() {
            write!(words, "\nnodes {silent:?} did not answer; run this again when they do")?;
        }
        report.result(&json!({"ok": true, "keys": keys, "new": new, "silent": silent}), words);
        Ok(())
    }
}

impl Verify {
    pub fn run(self, report: Report) -> Result<()> {
        let export = self.source.open()?;
        let (mut proof, mut receipts) =
            (self.against.check_keys(&export)?, self.against.receipts()?);
        let (machine, old_receipts) = (&self.source.machine, receipts.take_earlier(&export));
        if !old_receipts.is_empty() {
            let earlier = machine.ask(&export, "unpacking", |it| self.source.earlier(it))??;
            proof.add_earlier(&mut earlier.check(&["history", "verify"], &[], &old_receipts)?);
        }
        let checked = machine
            .ask(&export, "checking receipts", |it| it.check_receipts(receipts.as_slice()))?;
        proof.add(&receipts, checked);
        let mut json = json!(proof);
        (json["ok"], json["errors"]) = (proof.errors.is_empty().into(), json!(proof.errors));
        report.result(&json, proof.words());
        if !proof.errors.is_empty() {
            let findings: String = proof.errors.iter().map(|it| format!("\n  {it}")).collect();
            bail!(CheckFailed(format!("the history cannot be trusted:{findings}")));
        }
        Ok(())
    }
}

impl Against {
    /// As another program is given them.
    pub fn flags(&self) -> Vec<std::ffi::OsString> {
        let keys = self.keys.iter().map(|file| ["--keys".into(), file.into()]);
        let receipts = self.receipts.iter().map(|file| ["--receipts".into(), file.into()]);
        keys.chain(receipts).flatten().collect()
    }

    pub fn has_keys(&self) -> bool {
        self.keys.is_some()
    }

    pub fn check_keys(&self, export: &Export) -> Result<Proof> {
        let mut proof = Proof::default();
        if let Some(file) = &self.keys {
            let keyring = read_keyring(file)?;
            let signed = proof.signed.insert(Vec::new());
            for result in showing_progress("verifying", |it| export.check_signatures(&keyring, it))
            {
                result.map_or_else(|finding| proof.errors.push(finding), |it| signed.push(it));
            }
        }
        Ok(proof)
    }

    pub fn receipts(&self) -> Result<Receipts> {
        Receipts::read(&self.receipts)
    }
}

impl Proof {
    pub fn add(&mut self, receipts: &Receipts, results: Vec<Checked>) {
        self.passed_over += receipts.passed_over();
        for checked in results {
            match checked {
                Ok(()) => self.receipts += 1,
                Err(finding) => self.errors.push(finding),
            }
        }
    }

    pub fn add_earlier(&mut self, earlier: &mut EarlierVerdict) {
        self.receipts += earlier.receipts;
        self.errors.append(&mut earlier.errors);
    }

    pub fn words(&self) -> String {
        let mut words = String::new();
        for Signed { kernel, batch, signers, as_of, .. } in self.signed.iter().flatten() {
            let signers: Vec<_> = signers.iter().map(ToString::to_string).collect();
            let as_of =
                humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(as_of.0));
            let signers = signers.join(", ");
            words += &format!(
                "kernel {kernel}: nodes {signers} signed batches 1 to {batch}, as all until {as_of}\n"
            );
        }
        if self.signed.is_none() {
            words += "No signature was checked: give --keys for that.\n";
        }
        if self.receipts > 0 {
            words += &format!("The history bears out {} receipts.\n", self.receipts);
        }
        if self.passed_over > 0 {
            words += &format!(
                "{} other lines and answers have no hash, and were not checked.\n",
                self.passed_over
            );
        }
        words
    }
}

/// The group that a kernel has. In a move, that is both the one before and the one after.
fn holders(Kernel { id, wanted, joining, leaving, .. }: &Kernel, version: u64) -> [Holders; 2] {
    let before = wanted.iter().filter(|node| !joining.contains(node)).chain(leaving);
    [before.copied().collect(), wanted.clone()].map(|nodes: Vec<u64>| Holders {
        kernel: KernelId(*id),
        nodes: nodes.into_iter().map(NodeId).collect(),
        version,
        until_ms: None,
    })
}

fn read_keyring(file: &Path) -> Result<Keyring> {
    let read = || anyhow::Ok(serde_json::from_str(&crank_files::read_text(file)?)?);
    read().with_context(|| format!("cannot read keys from {}", file.display()))
}
