//! `crank upgrade node`: one node's step.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use crank_audit::{ObjectStore, SnapshotCut};
use crank_control::Zone;
use crank_kernel::{NodeId, Optimize};
use crank_server::OldFolder;

use super::destination::Destination;
use super::exchange::{Converted, Disk, Exchange, Phase, Registration, Roster};
use super::handover::{Donor, Handover};
use super::old_cluster::now;
use super::old_node::{OldNode, Ports, copy_data_folder};
use super::report_success;
use super::waiting::{Poll, Watchdog, wait};
use crate::export::location;
use crate::old_program::{OldFlag, OldProgram};
use crate::report::{Report, Usage};

#[derive(clap::Args)]
#[group(id = "node")]
pub struct Options {
    /// The stopped node's data folder. It is only read
    #[arg(required_unless_present = "lost")]
    source: Option<PathBuf>,
    /// Its next data folder, new or empty
    #[arg(required_unless_present = "lost", value_name = "DEST")]
    destination: Option<PathBuf>,
    #[command(flatten)]
    old: OldFlag,
    /// The same as for `crank upgrade cluster`
    #[arg(long, value_name = "URL", value_parser = location)]
    exchange: String,
    /// The node's --join-secret, in a secure cluster
    #[arg(long, env = "CRANK_JOIN_SECRET", value_name = "FILE")]
    join_secret: Option<PathBuf>,
    /// Stand in for this node, whose disk is lost. It rejoins empty after the upgrade
    #[arg(long, value_name = "NODE", conflicts_with = "source", requires = "host")]
    lost: Option<u64>,
    /// The name by which the other machines reach this one [default: that of its peer address]
    #[arg(long)]
    host: Option<String>,
    /// The address on which the old program listens meanwhile [default: --host]
    #[arg(long, value_name = "HOST")]
    listen: Option<String>,
    /// It takes this port and the next. No client may use them [default: free ones above 30000]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..65535))]
    port: Option<u16>,
}

/// A node that takes part in an upgrade.
pub struct Participant<'a> {
    pub old: &'a OldProgram,
    pub node: NodeId,
    /// None if its disk is lost.
    pub folder: Option<&'a OldFolder>,
    pub join_secret: Option<PathBuf>,
    pub ports: Ports,
    /// Where it may make copies.
    pub scratch: &'a Path,
    /// Whether it says what it waits for.
    pub is_verbose: bool,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let Some((source, path)) = self.source.as_ref().zip(self.destination.as_ref()) else {
            let node = NodeId(self.lost.expect("it is required without the folders"));
            let converted = self.take_part(node, None, crate::scratch::folder()?.path())?;
            report_success(report, converted.is_none(), "Start this node on an empty folder");
            return Ok(());
        };
        let folder = OldFolder::open(source)?;
        let (fingerprint, mut was_check) = (folder.fingerprint().to_string(), false);
        if let Some(destination) = Destination::claim(path, (source, &fingerprint), None)? {
            match self.take_part(folder.node(), Some(&folder), destination.scratch()) {
                Ok(Some(converted)) => {
                    let exchange = Exchange::open(&self.exchange)?;
                    write_folder(&folder, destination.path(), &exchange, &converted)?;
                    destination.finish(&fingerprint)?;
                }
                other => {
                    destination.discard();
                    was_check = other?.is_none();
                }
            }
        }
        report_success(report, was_check, &format!("Start this node on {}", path.display()));
        Ok(())
    }

    fn take_part(
        &self,
        node: NodeId,
        folder: Option<&OldFolder>,
        scratch: &Path,
    ) -> Result<Option<Converted>> {
        let url = folder.and_then(|it| it.map().node(node)).map_or("", |it| &it.profile.url);
        if url.starts_with("https:") && self.join_secret.is_none() {
            bail!(Usage("this node is secure, so give its --join-secret".into()));
        }
        if self.port.is_some_and(|port| url.ends_with(&format!(":{port}"))) {
            bail!(Usage("clients know that --port, and what they sent would be lost".into()));
        }
        let own_host = folder.and_then(|it| Some(it.address().rsplit_once(':')?.0));
        let host = self.host.as_deref().or(own_host).context("give --host")?;
        let participant = Participant {
            old: &self.old.find()?,
            node,
            folder,
            join_secret: self.join_secret.clone(),
            ports: Ports::reserve(host, self.listen.as_deref(), self.port)?,
            scratch,
            is_verbose: true,
        };
        participant.take_part(&Exchange::open(&self.exchange)?, &|| Ok(()))
    }
}

impl Participant<'_> {
    /// Does as the cluster's step says, until that has ended. Gives nothing after a rehearsal.
    pub fn take_part(
        &self,
        exchange: &Exchange,
        watchdog: Watchdog<'_>,
    ) -> Result<Option<Converted>> {
        let (mut registered, mut running) = (None, None::<(OldNode, Donor)>);
        let waiting = |why: &str| Ok(Poll::Waiting(if self.is_verbose { why } else { "" }.into()));
        wait(Duration::MAX, watchdog, || {
            let attempt = exchange.attempt()?;
            match attempt.map(|it| (it.id, registered == Some(it.id), it.phase)) {
                Some((_, _, Phase::Converted(it))) => return Ok(Poll::Ready(Some(it))),
                Some((_, true, Phase::Checked)) => return Ok(Poll::Ready(None)),
                Some((_, true, Phase::Failed(why))) => bail!("{why}"),
                Some((_, true, Phase::Gathering)) => {}
                Some((id, false, Phase::Gathering)) => {
                    (running, registered) = (None, Some(id));
                    exchange.register(id, &self.registration())?;
                }
                Some((id, true, Phase::Running(roster))) => match &mut running {
                    Some((node, donor)) => {
                        node.check()?;
                        donor.serve(&Handover::new(exchange.store(), id))?;
                    }
                    None if roster.runs(self.node) => running = Some(self.start(&roster)?),
                    None => {}
                },
                None | Some((_, false, _)) => return waiting("start `crank upgrade cluster`"),
            }
            waiting("`crank upgrade cluster` is at work")
        })
    }

    fn registration(&self) -> Registration {
        let disk = self.folder.map(|folder| Disk {
            fingerprint: folder.fingerprint(),
            map: folder.map().clone(),
            address: folder.address().to_owned(),
        });
        let listeners = self.ports.listeners(self.join_secret.is_some());
        Registration { node: self.node, disk, listeners, time: now() }
    }

    /// Starts the old program on a fresh copy. It says of itself what the node always has, so the map stays as it
    /// is. But every address that it knows leads to another copy, and never to a real node.
    fn start(&self, Roster { map, nodes }: &Roster) -> Result<(OldNode, Donor)> {
        let node = self.node;
        let Some((seat, member)) = nodes.get(&node).zip(map.node(node)) else {
            bail!("node {node} was removed from the cluster, so it needs no upgrade");
        };
        let data = self.scratch.join(format!("node-{node}"));
        if data.exists() {
            std::fs::remove_dir_all(&data)?;
        }
        self.folder.iter().try_for_each(|folder| copy_data_folder(folder.path(), &data))?;

        let known = nodes.iter().flat_map(|(&node, seat)| {
            let listed = map.node(node).map(|member| member.profile.peer.clone());
            let remembered = self.folder.into_iter().flat_map(move |it| it.addresses_of(node));
            remembered.chain(listed).map(move |address| (address, seat))
        });
        // Where nodes have swapped addresses, the present one wins.
        let present = nodes.values().map(|seat| (seat.address.clone(), seat));
        let detours: BTreeMap<_, _> = known.chain(present).collect();

        let mut command = OldNode::command(self.old, &map.charter().kernel, &self.ports, &data);
        command.arg(format!("--cluster={}", map.charter().name));
        let Zone { site, name } = &member.profile.zone;
        command.arg(format!("--zone={name}"));
        command.args((!site.is_empty()).then(|| format!("--site={site}")));
        command.args(["--advertise", &seat.address, "--url", &member.profile.url]);
        command.args(nodes.values().map(|seat| format!("--seeds={}", seat.address)));
        command
            .args(detours.iter().map(|(from, to)| format!("--via={from}={}", to.listeners.peer)));
        match &self.join_secret {
            Some(file) => command.arg("--join-secret").arg(file),
            None => command.arg("--insecure"),
        };
        let donor = Donor::new(node, &data, map.held_by(node));
        Ok((OldNode::start(&mut command, data.with_extension("log"))?, donor))
    }
}

/// Writes a node's new data folder, if the export was made from its old one as that is now.
pub fn write_folder(
    folder: &OldFolder,
    path: &Path,
    exchange: &Exchange,
    Converted { map, fingerprints, archive, .. }: &Converted,
) -> Result<()> {
    ensure!(
        fingerprints.get(&folder.node()) == Some(&folder.fingerprint()),
        "{} did not take part in that conversion, or its node has run since; upgrade all nodes \
         again, with another --exchange",
        folder.path().display()
    );
    let sandbox = crank_code_cache::sandbox(Optimize::Speed)?;
    let written =
        folder.write_successor(path, (&exchange.export()?, map), archive.as_deref(), &sandbox);
    written.map_err(|error| anyhow!("cannot write {}: {error}", path.display()))?;
    if let Some(first) = archive.as_ref().filter(|_| crank_server::has_shared_store(map)) {
        let store = ObjectStore::open(crank_server::store_of(first, map.generation().number))?;
        SnapshotCut::copy_all(exchange.store(), &store)?;
    }
    Ok(())
}
