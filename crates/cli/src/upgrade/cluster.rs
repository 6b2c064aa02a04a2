//! `crank upgrade cluster`: the step that directs the nodes' steps.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use crank_audit::{Export, History, ObjectStore, SnapshotCut};
use crank_client::CredentialFlags;
use crank_control::{Delta, Map};
use crank_kernel::{Answer, NodeId, Optimize, Query};
use crank_storage::{Store, Succession, Whereabouts};

use super::exchange::{Attempt, Converted, Exchange, Phase, Registration, Roster, Seat};
use super::handover::Handover;
use super::old_cluster::OldCluster;
use super::waiting::{Poll, Watchdog, wait};
use super::{ConversionFlags, Job, report_success};
use crate::export::location;
use crate::report::Report;

#[derive(clap::Args)]
#[group(id = "cluster")]
pub struct Options {
    /// An empty s3://BUCKET/PREFIX, or a folder that all machines share. It gets a copy of the history
    #[arg(long, value_name = "URL", value_parser = location)]
    exchange: String,
    #[command(flatten)]
    flags: ConversionFlags,
    #[command(flatten)]
    admin: CredentialFlags,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let job = self.flags.read();
        direct(&job, &Exchange::open(&self.exchange)?, &self.admin, &|| Ok(()))?;
        report_success(report, job.check, "Start each node once its own step has ended");
        Ok(())
    }
}

/// Makes one attempt, unless an earlier one has succeeded, and tells the nodes how it ended.
pub fn direct(
    job: &Job,
    exchange: &Exchange,
    admin: &CredentialFlags,
    watchdog: Watchdog<'_>,
) -> Result<()> {
    if let Some(Attempt { phase: Phase::Converted(converted), .. }) = exchange.attempt()? {
        let words =
            "the --exchange holds an earlier conversion, with other flags; choose an empty place";
        ensure!(is_result_of(&converted, job), words);
        return Ok(());
    }
    let id = exchange.begin()?;
    match attempt(job, (exchange, id), admin, watchdog) {
        Ok(_) if job.check => exchange.announce(id, Phase::Checked),
        Ok(converted) => exchange.announce(id, Phase::Converted(converted)),
        Err(error) => {
            // The exchange itself may be what has failed.
            let _ = exchange.announce(id, Phase::Failed(format!("{error:#}")));
            Err(error)
        }
    }
}

/// A rehearsal has no result, and must look at the cluster as it is now.
pub fn is_result_of(converted: &Converted, job: &Job) -> bool {
    !job.check && converted.archive == job.archive
}

fn attempt(
    job: &Job,
    (exchange, id): (&Exchange, u64),
    admin: &CredentialFlags,
    watchdog: Watchdog<'_>,
) -> Result<Converted> {
    let mut registrations = BTreeMap::new();
    let roster = wait(Duration::MAX, watchdog, || {
        exchange.gather(id, &mut registrations)?;
        roster(&registrations)
    })?;
    check_archives(job, &roster.map)?;
    let generation = roster.map.generation().number;
    let old_archive = job.old_archive.as_ref().map(|it| crank_server::store_of(it, generation));
    old_archive.iter().try_for_each(|it| check_not_given_up(it, &roster.map))?;
    exchange.announce(id, Phase::Running(roster.clone()))?;

    let urls = roster.nodes.iter().map(|(&node, seat)| (node, seat.listeners.url.as_str()));
    let urls = urls.filter(|&(node, _)| roster.runs(node));
    let since = registrations.values().map(|it| it.time).min().expect("a cluster has a node");
    let handover = Handover::new(exchange.store(), id);
    let cluster = OldCluster::new(urls, admin, since, watchdog)?;
    cluster.convert((job, old_archive.as_deref()), exchange.store(), &handover)?;
    if let Some(old) = old_archive {
        SnapshotCut::copy_all(&ObjectStore::open(old)?, exchange.store())?;
    }
    check_replicas(&roster, &exchange.export()?)?;
    let fingerprints =
        registrations.values().filter_map(|it| Some((it.node, it.disk.as_ref()?.fingerprint)));
    Ok(Converted {
        map: latest_map(roster.map, exchange)?,
        fingerprints: fingerprints.collect(),
        archive: job.archive.clone(),
    })
}

/// It is ready once every node in the newest map has registered, which shows that none of them runs.
fn roster(registrations: &BTreeMap<NodeId, Registration>) -> Result<Poll<Roster>> {
    let maps = || registrations.values().filter_map(|it| Some(&it.disk.as_ref()?.map));
    let Some(map) = maps().max_by_key(|map| map.version()) else {
        return Ok(Poll::Waiting("start `crank upgrade node` for every node".into()));
    };
    if let Some(other) = maps().find(|other| other.charter() != map.charter()) {
        bail!("the folders are of two clusters: {} and {}", map.charter(), other.charter());
    }
    let (mut nodes, mut absent) = (BTreeMap::new(), Vec::new());
    for (node, member) in map.nodes() {
        let Some(Registration { disk, listeners, .. }) = registrations.get(&node) else {
            absent.push(format!("node {node} at {}", member.profile.peer));
            continue;
        };
        let address = disk.as_ref().map_or(&member.profile.peer, |disk| &disk.address).clone();
        nodes.insert(node, Seat { address, listeners: listeners.clone(), is_lost: disk.is_none() });
    }
    Ok(match absent.is_empty() {
        true => Poll::Ready(Roster { map: map.clone(), nodes }),
        false => Poll::Waiting(format!("start `crank upgrade node` for {}", absent.join(", "))),
    })
}

/// Fails if the old control plane, which runs in the copies too, has moved replicas to stand-ins.
fn check_replicas(roster: &Roster, export: &Export) -> Result<()> {
    for (kernel, _) in roster.map.groups() {
        let members = export.manifest(kernel, export.end(kernel).batch)?.summary.members;
        let has_gained = |&node: &NodeId| {
            let has_held = roster.map.held_by(node).any(|it| it == kernel);
            roster.is_lost(node) && members.contains(node) && !has_held
        };
        ensure!(
            !roster.nodes.keys().any(has_gained)
                && members.is_majority_of_seats(|node| !roster.is_lost(node)),
            "nothing was changed, since kernel {kernel} would lose replicas to nodes whose disks \
             are lost; start the old cluster as usual, run `crank policy --balance false`, wait \
             until nothing moves, stop it, and upgrade again"
        );
    }
    Ok(())
}

fn check_archives(job: &Job, map: &Map) -> Result<()> {
    let Some(location) = &job.archive else {
        ensure!(
            !crank_server::has_shared_store(map),
            "the cluster has a shared store, which stays in the old format; name it with \
             --old-archive URL, and an empty place for its successor with --archive URL"
        );
        return Ok(());
    };
    ensure!(
        job.old_archive.is_some() || job.accept_gaps || !crank_server::has_shared_store(map),
        "only the cluster's shared store can say whether another cluster has taken its place; name \
         it with --old-archive URL or, if it is lost and nothing was restored from it, add --accept-gaps"
    );
    if location.contains("://") || Path::new(location).exists() {
        let files = ObjectStore::open(location).and_then(|store| store.list(""));
        let files = files.with_context(|| format!("cannot use {location}"))?;
        ensure!(files.is_empty(), "--archive {location} is not empty; choose another place");
    }
    Ok(())
}

/// The new store would not tell these nodes what the old one does.
fn check_not_given_up(old_archive: &str, map: &Map) -> Result<()> {
    let successor = ObjectStore::on_demand(old_archive.into())
        .and_then(|store| Succession::of(&map.charter().to_string(), store)?.successor());
    match successor.with_context(|| format!("cannot read {old_archive}"))? {
        Some(Whereabouts { cluster, generation, .. }) => bail!(
            "these nodes were given up, and generation {generation} of {cluster} has taken their \
             place; upgrade that one"
        ),
        None => Ok(()),
    }
}

/// The map with all that the converted control kernel knows. Nodes may have been killed before they saved that.
fn latest_map(mut map: Map, exchange: &Exchange) -> Result<Map> {
    let (export, control) = (exchange.export()?, map.control());
    let sandbox = crank_code_cache::sandbox(Optimize::Speed)?;
    let (kernel, _) = export.restore(control, export.end(control).batch, &sandbox, 0)?;
    let Answer::Registry { news, .. } =
        kernel.query(&Query::Registry { after: map.version().0 })?
    else {
        unreachable!("a query gets its own kind of answer")
    };
    map.apply(Delta::from_revision(&news).context("cannot read the cluster map")?);
    Ok(map)
}
