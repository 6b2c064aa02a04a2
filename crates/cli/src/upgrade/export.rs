//! The upgrade of an export, for a cluster that is gone.
//!
//! An export need not end at a checkpoint. So the old program first restores it on one node.

use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use crank_audit::{ObjectStore, SnapshotCut};
use crank_kernel::{Hash, KernelId, NodeId, Settings};
use crank_storage::format7::FORMAT;
use crank_storage::{Store, Whereabouts, envelope};
use serde::Deserialize;

use super::Job;
use super::destination::Destination;
use super::handover::{Donor, Handover};
use super::old_cluster::{OldCluster, now};
use super::old_node::{OldNode, Ports};
use crate::old_program::OldProgram;

pub const INDEX: &str = "index.json";

#[derive(Deserialize)]
struct Index {
    format: u16,
    settings: Settings,
}

pub fn upgrade(old: &OldProgram, job: &Job, source: &str, path: &Path) -> Result<()> {
    let read = || {
        let file = ObjectStore::open(source)?.get(INDEX)?.context("it is not an export")?;
        anyhow::Ok((envelope::unwrap_json(&file)?, Hash::of(&file).to_string()))
    };
    let (Index { format, settings }, fingerprint) =
        read().with_context(|| format!("cannot read {source}"))?;
    ensure!(format == FORMAT, "{source} is in format {format}, and not in format {FORMAT}");
    let Some(destination) = Destination::claim(path, (source.as_ref(), &fingerprint), None)? else {
        return Ok(());
    };
    let ended = convert((old, job), (source, &settings), &destination);
    if ended.is_err() || job.check {
        destination.discard();
        return ended;
    }
    destination.finish(&fingerprint)
}

fn convert(
    (old, job): (&OldProgram, &Job),
    (source, settings): (&str, &Settings),
    destination: &Destination,
) -> Result<()> {
    let (ports, since) = (Ports::reserve("127.0.0.1", None, None)?, now());
    let (listeners, data) = (ports.listeners(false), destination.scratch().join("node"));
    let mut command = OldNode::command(old, settings, &ports, &data);
    // As a rehearsal, it leaves the store alone from which the export may have been taken.
    command.args(["--auto-init", "--rehearsal", "--seeds", &listeners.peer, "--restore", source]);
    let node = OldNode::start(&mut command, data.with_extension("log"))?;
    let scratch = destination.scratch().display().to_string();
    let scratch = ObjectStore::open(&scratch)?;
    let handover = Handover::new(&scratch, rand::random());
    let donor = Mutex::new(Donor::new(NodeId(1), &data, (0..settings.kernels).map(KernelId)));
    let watchdog = || {
        node.check()?;
        donor.lock().expect("nothing panics under this lock").serve(&handover)
    };
    let urls = [(NodeId(1), listeners.url.as_str())];
    let cluster = OldCluster::new(urls.into_iter(), &Default::default(), since, &watchdog)?;
    let store = ObjectStore::open(destination.path())?;
    cluster.convert((job, job.old_archive.as_deref()), &store, &handover)?;
    let source = ObjectStore::open(source)?;
    // By these, a restore ends the cluster that the export is from.
    Whereabouts::read(&source)?.map(|it| it.write(&store)).transpose()?;
    Ok(SnapshotCut::copy_all(&source, &store)?)
}
