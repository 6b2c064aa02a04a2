//! The upgrade of a `crank dev` folder: the cluster's step and every node's, each on a thread.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use crank_client::CredentialFlags;
use crank_control::Map;
use crank_kernel::{Hash, NodeId};
use crank_server::OldFolder;
use rayon::prelude::*;

use super::destination::Destination;
use super::exchange::{Attempt, Exchange, Phase};
use super::node::{Participant, write_folder};
use super::old_node::Ports;
use super::{Job, cluster};
use crate::dev::{keys, write_json};
use crate::old_program::OldProgram;

pub const PLAN: &str = "plan.json";
const AUTHORITY: &str = "authority";
/// It outlasts a crash, since the new shared store may have files of the conversion in it.
const EXCHANGE: &str = "upgrade-exchange";

/// The nodes' folders, by node.
type Folders = BTreeMap<NodeId, OldFolder>;

pub fn upgrade(old: &OldProgram, job: &Job, source: &Path, path: &Path) -> Result<()> {
    let lock = File::open(source)?;
    ensure!(lock.try_lock().is_ok(), "{} is in use; stop its `crank dev` first", source.display());
    let folders = open_folders(source)?;
    let map = folders.values().map(OldFolder::map).max_by_key(|map| map.version());
    let map = map.with_context(|| format!("{} holds no node's data", source.display()))?;
    let fingerprints: BTreeMap<_, _> =
        folders.iter().map(|(&node, it)| (node, it.fingerprint())).collect();
    let fingerprint = Hash::of(&serde_json::to_vec(&fingerprints)?).to_string();
    let Some(destination) = Destination::claim(path, (source, &fingerprint), Some(EXCHANGE))?
    else {
        // A crash may have come just before the last step.
        let _ = fs::remove_dir_all(path.join(EXCHANGE));
        return Ok(());
    };

    let location = destination.path().join(EXCHANGE);
    let open = || Exchange::open(&location.display().to_string());
    let converted = |exchange: &Exchange| match exchange.attempt() {
        Ok(Some(Attempt { phase: Phase::Converted(converted), .. })) => Some(converted),
        _ => None,
    };
    if !converted(&open()?)
        .is_some_and(|it| it.fingerprints == fingerprints && cluster::is_result_of(&it, job))
    {
        fs::remove_dir_all(&location)?;
    }
    let exchange = open()?;
    let ended = copy_plan_and_keys(source, destination.path())
        .and_then(|admin| convert((old, job), (&folders, map), &destination, &exchange, &admin));
    let Some(converted) = converted(&exchange) else {
        destination.discard();
        ensure!(ended.is_err() || job.check, "cannot read {}", location.display());
        return ended;
    };

    eprintln!("Writing the nodes' folders.");
    let members: Vec<_> = converted.map.nodes().filter_map(|(it, _)| folders.get(&it)).collect();
    members.into_par_iter().try_for_each(|folder| {
        let name = folder.path().file_name().expect("it was found by its name");
        write_folder(folder, &destination.path().join(name), &exchange, &converted)
    })?;
    destination.finish(&fingerprint)?;
    Ok(fs::remove_dir_all(&location)?)
}

fn open_folders(source: &Path) -> Result<Folders> {
    let mut folders = Folders::new();
    for entry in fs::read_dir(source)? {
        let path = entry?.path();
        let number = path.file_name().and_then(|name| name.to_str()?.strip_prefix("node-"));
        if number.is_some_and(|it| it.parse::<u64>().is_ok()) && path.read_dir()?.next().is_some() {
            let folder = OldFolder::open(&path)?;
            if let Some(other) = folders.insert(folder.node(), folder) {
                bail!("{} and {} are of the same node", other.path().display(), path.display());
            }
        }
    }
    Ok(folders)
}

/// Returns an admin's credentials, which are empty unless the cluster is secure.
fn copy_plan_and_keys(source: &Path, path: &Path) -> Result<CredentialFlags> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(source.join(PLAN))?)?);
    let plan: serde_json::Map<_, _> = read().with_context(|| format!("cannot read {PLAN}"))?;
    write_json(&path.join(PLAN), &plan)?;
    if plan.get("secure").is_none_or(|secure| secure != true) {
        return Ok(CredentialFlags::default());
    }
    fs::create_dir(path.join(AUTHORITY))?;
    for entry in fs::read_dir(source.join(AUTHORITY)).context("cannot read the authority")? {
        let entry = entry?;
        let copy = path.join(AUTHORITY).join(entry.file_name());
        crank_trust::write_secret(&copy, &fs::read(entry.path())?)?;
    }
    keys::prepare(path)
}

/// Runs all steps up to the conversion. The first that fails ends the others.
fn convert(
    (old, job): (&OldProgram, &Job),
    (folders, map): (&Folders, &Map),
    destination: &Destination,
    exchange: &Exchange,
    admin: &CredentialFlags,
) -> Result<()> {
    let participant = |node| {
        let folder = folders.get(&node);
        if folder.is_none() {
            eprintln!("Node {node} has no data here, and will rejoin empty.");
        }
        let join_secret = admin.token.as_ref().map(|_| keys::join_secret(destination.path(), true));
        let (ports, scratch) = (Ports::reserve("127.0.0.1", None, None)?, destination.scratch());
        Ok(Participant { old, node, folder, join_secret, ports, scratch, is_verbose: false })
    };
    let participants = map.nodes().map(|(node, _)| participant(node));
    let participants = participants.collect::<Result<Vec<_>>>()?;
    let failure = OnceLock::new();
    let watchdog = || {
        ensure!(failure.get().is_none(), "another step has failed");
        Ok(())
    };
    std::thread::scope(|scope| {
        for participant in &participants {
            scope.spawn(|| {
                let ended = participant.take_part(exchange, &watchdog);
                ended.err().map(|error| failure.set(error))
            });
        }
        let _ = cluster::direct(job, exchange, admin, &watchdog).map_err(|it| failure.set(it));
    });
    failure.into_inner().map_or(Ok(()), Err)
}
