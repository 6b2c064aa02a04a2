//! `crank recover`: seals a cluster that has lost too many disks, works out a whole history, and installs that once it is accepted.

mod dead;
mod members;
mod phase;
mod promotion;
mod proposal;
mod records;
mod stock;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crank_audit::{
    Keepers, Kept, ObjectStore, OfflineFolder, Origin, Progress, Recovery, SharedStore,
    SnapshotCut, Sources,
};
use crank_control::Map;
use crank_kernel::{Generation, Hash, Optimize, Time};
use crank_node::NodeId;
use crank_redo::ClientRecord;
use crank_storage::{Heeds, Store, Whereabouts};
use tokio::runtime::Runtime;

use self::dead::Dead;
use self::members::Members;
use self::phase::showing;
use self::promotion::Promotion;
use self::proposal::Proposal;
use self::stock::Stock;
use self::tokens::Tokens;
use crate::export::{create_privately, location};
use crate::remote::Remote;
use crate::report::Report;
use crate::stored_history::StoredHistory;

/// About what the nodes take to start again and elect their leaders.
const RESTART_TIME: Duration = Duration::from_secs(3);

/// How far a lost leader's clock is taken to have been ahead of the nodes' at most. Later timers are not in doubt.
const CLOCK_LEAD_MS_MAX: u64 = 60 * 60 * 1000;

#[derive(clap::Args)]
pub struct Options {
    /// Only show what a recovery would do now. Nothing is sealed or changed
    #[arg(long, conflicts_with = "accept")]
    plan: bool,
    /// The nodes that are gone for good, or `site:NAME` for all of one site's. They are removed from the cluster
    #[arg(long, value_name = "NODE,..", value_delimiter = ',')]
    dead: Vec<Dead>,
    /// The same, by their numbers.
    #[arg(skip)]
    dead_nodes: Vec<u64>,
    /// Also read a stopped node's data folder, a shared store or an export. May be repeated
    #[arg(long, value_name = "SOURCE", value_parser = location)]
    from: Vec<String>,
    /// Put back the lost requests among these, which are clients' own records of calls and answers. May be repeated
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Install the recovery whose report has this hash
    #[arg(long, value_name = "HASH")]
    accept: Option<Hash>,
    /// Ask no cluster, and write the result here, as an export for `crank node --restore`
    #[arg(long, value_name = "DEST", value_parser = location, requires = "from", conflicts_with = "dead")]
    to: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

/// The sources to read, and the copies of the map that were found among them.
#[derive(Default)]
struct Found {
    origins: Vec<(String, Box<dyn Origin>)>,
    maps: Vec<Map>,
    /// Whose call the nodes of the data folders among them believe, unless their cluster is open.
    heeds: Option<Heeds>,
    /// The snapshots that stores and exports describe.
    snapshots: Vec<SnapshotCut>,
    records: Vec<ClientRecord>,
    /// The cluster's own shared stores, as far as they could be read.
    stores: Vec<SharedStore>,
    warnings: Vec<String>,
    /// Who goes on holding the old history, unless the result is an export.
    keepers: Option<Keepers>,
    promotion: Option<Promotion>,
    /// By the nodes' clocks, if there are any.
    now_ms: Option<u64>,
    /// What each line of progress begins with.
    phase: &'static str,
}

/// A recovery, with all that installing it takes.
struct Planned<'a> {
    recovery: &'a Recovery<'a>,
    proposal: &'a Proposal,
    /// The snapshots that still hold, and those that do not.
    snapshots: (Vec<&'a SnapshotCut>, Vec<&'a SnapshotCut>),
    keepers: Option<Keepers>,
    phase: &'static str,
    /// To work it out.
    took: Duration,
}

/// A new history that is known to load, in a folder that lasts as long as this.
struct Written {
    export: Arc<ObjectStore>,
    /// It also names the gaps in the old history.
    proposal: Proposal,
    kept: Vec<Kept>,
    /// To write and load it.
    took: Duration,
    _folder: tempfile::TempDir,
}

impl Options {
    pub fn run(mut self, report: Report) -> Result<()> {
        match &self.to {
            Some(destination) => self.restore(destination, report),
            None => {
                let runtime = Runtime::new()?;
                let may_be_removed = self.accept.is_some();
                self.dead_nodes = Dead::numbers(&self.dead, may_be_removed, || {
                    members::survey(&self.remote, &runtime)
                })?;
                self.recover(&runtime, report)
            }
        }
    }

    /// Without a cluster there is nothing to seal.
    fn restore(&self, destination: &str, report: Report) -> Result<()> {
        let found = self.find(None)?;
        let whereabouts = found.whereabouts()?;
        self.with_recovery(found, |planned| {
            let Planned { recovery, proposal, snapshots, .. } = &planned;
            if self.accept.is_none() {
                return planned.write().map(|it| self.show(&planned, &it, report));
            }
            self.check_accepted(proposal)?;
            let export = Arc::new(create_privately(destination)?);
            whereabouts.iter().try_for_each(|it| it.write(&*export))?;
            let written = recovery.write(export.clone())?;
            let proposal = proposal.with_warnings(&written.short);
            snapshots.0.iter().try_for_each(|snapshot| snapshot.save(&*export))?;
            proposal.show(
                report,
                true,
                &format!("Now start a new cluster with --restore {destination}"),
            );
            Ok(())
        })
    }

    fn recover(&self, runtime: &Runtime, report: Report) -> Result<()> {
        let dead = BTreeSet::from_iter(self.dead_nodes.iter().copied().map(NodeId));
        let mut members = Members::reach(&self.remote, runtime, &dead)?;
        let installed = |members: &Members<'_>| {
            self.accept.filter(|&it| crank_server::was_accepted(members.map(), it))
        };
        if installed(&members).is_none() {
            // A folder may know of more nodes, so with one this is checked once it has been read.
            if self.from.is_empty() {
                members.check_against(members.map(), &dead)?;
            }
            if !self.plan {
                members.check_store(&dead)?;
            }
            let Err(error) =
                self.seal(&mut members, &dead).and_then(|()| self.install(&members, &dead, report))
            else {
                return Ok(());
            };
            // Another run may have installed the same meanwhile, and so have taken the nodes away from this one.
            match self.accept.map(|_| Members::reach(&self.remote, runtime, &dead)) {
                Some(Ok(now)) if installed(&now).is_some() => members = now,
                _ => return Err(error),
            }
        }
        members.until_serving(members.map().generation())?;
        let hash = self.accept.map(|it| it.to_string());
        let installed = serde_json::json!({"ok": true, "hash": hash, "installed": true});
        report.result(&installed, "That recovery is installed, and the cluster serves.");
        Ok(())
    }

    /// Seals the nodes, unless they are sealed or this is only a plan.
    fn seal(&self, members: &mut Members<'_>, dead: &BTreeSet<NodeId>) -> Result<()> {
        if self.plan || members.are_sealed() {
            return Ok(());
        }
        if !members.is_any_sealed() {
            ensure!(
                !members.comes_to_serve(self.dead.is_empty())?,
                "every kernel serves, so there is nothing to recover; see `crank status`"
            );
            // A seal cannot be taken back, so whatever can fail must do so while the other kernels serve.
            let found = Found { phase: "before the seal: ", ..self.find_in(members, dead)? };
            self.with_recovery(found, |it| self.check_accepted(&it.write()?.proposal))?;
        }
        eprintln!("sealing every node: the cluster serves nothing until a recovery is accepted");
        members.seal()
    }

    /// Shows the report, or installs the recovery if that is accepted. The nodes get their files with the report, so that
    /// nothing has to be worked out again after it.
    fn install(
        &self,
        members: &Members<'_>,
        dead: &BTreeSet<NodeId>,
        report: Report,
    ) -> Result<()> {
        let mut found = self.find_in(members, dead)?;
        let old = found.map();
        let tokens = Tokens::of(members, (&found.stores, &old), found.promotion.is_some())?;
        found.warnings.extend(tokens.warning());
        // Two runs that would install other maps, or have read other sources, must not be taken for one.
        let stores = (members.stores(), found.stores.len());
        let given = (&old, dead, &self.from, &self.add, &tokens, stores);
        let given = postcard::to_allocvec(&given)?;
        let generation_of = |hash: Hash| Generation {
            number: old.generation().number + 1,
            id: Hash::of(&[&hash.0[..], &given].concat()).short(),
        };
        let sent_report = |hash| members.report_of(generation_of(hash));
        let is_ready = match self.accept.map(sent_report).transpose()?.flatten() {
            Some(sent) => read_sent(&sent)?.1.is_in(&found.stores)?,
            None => false,
        };
        if !is_ready {
            let stock = Stock::of(&found.stores)?;
            self.with_recovery(found, |planned| {
                let written = planned.write()?;
                self.check_accepted(&written.proposal)?;
                let (hash, is_accepted) = (written.proposal.hash(), self.accept.is_some());
                if !is_accepted {
                    self.show(&planned, &written, report);
                }
                if self.plan || !is_accepted && sent_report(hash).is_ok_and(|it| it.is_some()) {
                    return Ok(());
                }
                let mut sent = written.proposal.json(true);
                sent[Stock::MEMBER] = serde_json::to_value(&stock)?;
                written.export.put(crank_server::REPORT, sent.to_string().into())?;
                let (kept, lost) = &planned.snapshots;
                let mut facts = crank_server::facts_of_recovery(&old, hash, (kept, lost));
                facts.extend(kept.iter().map(|it| crank_server::snapshot_note(it)));
                let times = planned.recovery.report().kernels.iter().map(|it| it.time.0);
                facts.extend(tokens.facts(times.fold(members.now_ms(), u64::max)));
                facts.push(crank_server::fact_of_dead(&old, dead, members.now_ms()));
                let has_store = !members.stores().is_empty();
                facts.push(crank_server::Inherited::fact(&old, written.kept, has_store));
                let map = old.succeeded_by(generation_of(hash), dead, facts);
                match members.send(&written.export, &map) {
                    Err(error) if !is_accepted => {
                        eprintln!("warning: --accept will have to send the files: {error:#}")
                    }
                    sent => sent?,
                }
                Ok(())
            })?;
        }
        let Some(hash) = self.accept else { return Ok(()) };
        let (generation, sent) = (generation_of(hash), sent_report(hash)?);
        let (accepted, _) = read_sent(&sent.context("a node has lost its files; run this again")?)?;
        members.install(generation)?;
        let describe = || {
            "installed; waiting for the nodes to load it, and to fetch the history that they lack"
                .into()
        };
        showing(describe, || members.until_serving(generation))?;
        report.result(&accepted, format!("The cluster serves again, in generation {generation}."));
        Ok(())
    }

    fn show(&self, planned: &Planned<'_>, written: &Written, report: Report) {
        let (proposal, once) = (&written.proposal, planned.took + written.took);
        // All is done once before the seal and once after it, and then the nodes load what this has loaded.
        let pause = once + written.took + RESTART_TIME;
        let next = match self.plan {
            true if self.to.is_none() => format!(
                "Nothing was changed. To go ahead, run this without --plan. That takes about {} s, and the \
                 cluster serves nothing for about {} s of those, and while you read the report.",
                (once + pause).as_secs(),
                pause.as_secs()
            ),
            true => "Nothing was changed. To go ahead, run this without --plan.".to_owned(),
            false => {
                format!("To go on from there, run this again with --accept {}", proposal.hash())
            }
        };
        proposal.show(report, false, &next);
    }

    /// The sources of a recovery in place.
    fn find_in(&self, members: &Members<'_>, dead: &BTreeSet<NodeId>) -> Result<Found> {
        let found = self.find(Some(members))?;
        let old = found.map();
        members.check_against(&old, dead)?;
        let next = old.succeeded_by(Generation::default(), dead, Vec::new());
        let holders = next.groups().filter(|it| it.0 != next.control()).map(|(kernel, group)| {
            group.wanted.iter().copied().chain(next.standbys(kernel).nodes).collect()
        });
        let keepers = Keepers { nodes: holders.collect(), stores: found.stores.len() };
        Ok(Found { keepers: Some(keepers), promotion: Promotion::of(&old, dead), ..found })
    }

    fn find(&self, members: Option<&Members<'_>>) -> Result<Found> {
        let mut found = Found::default();
        if let Some(members) = members {
            found.origins.push(("the nodes".into(), Box::new(members.origin())));
            found.maps.extend(members.maps().cloned());
            found.now_ms = Some(members.now_ms());
            for place in members.stores() {
                match open_store(place, members.map()) {
                    Ok(store) if store.cluster() == members.map().charter().to_string() => {
                        found.add_snapshots(&store.root())?;
                        found.stores.push(store.clone());
                        found.origins.push((place.to_owned(), Box::new(store)));
                    }
                    Ok(_) => found.warnings.push(format!("{place} is another cluster's store here, and was not read")),
                    Err(error) => found.warnings.push(format!(
                        "the shared store was not read, and may hold more; give it with --from ({place}: {error})"
                    )),
                }
            }
        }
        for path in &self.add {
            found.records.extend(records::read(path)?);
        }
        for place in &self.from {
            let own = members.map(Members::map);
            let origin = found.open(place, own).with_context(|| format!("cannot read {place}"))?;
            found.origins.push((place.clone(), origin));
        }
        Ok(found)
    }

    /// Fails if the hash of another report was accepted.
    fn check_accepted(&self, proposal: &Proposal) -> Result<()> {
        ensure!(
            self.accept.is_none_or(|it| it == proposal.hash()),
            "that is not the hash of this recovery's report; run it without --accept, and read the report"
        );
        Ok(())
    }

    /// Works out the recovery.
    fn with_recovery(
        &self,
        found: Found,
        then: impl FnOnce(Planned<'_>) -> Result<()>,
    ) -> Result<()> {
        let Found {
            origins,
            maps,
            snapshots,
            records,
            mut warnings,
            keepers,
            promotion,
            now_ms,
            phase,
            ..
        } = found;
        let (sandbox, progress) =
            (crank_code_cache::sandbox(Optimize::Speed)?, Progress::default());
        let (redo, began) = (crank_redo::Progress::default(), Instant::now());
        let mut sources =
            showing(|| format!("{phase}reading what survives"), || Sources::gather(origins))?;
        sources.latest_time = now_ms.map_or(sources.latest_time, |it| Time(it + CLOCK_LEAD_MS_MAX));
        warnings.extend(sources.damage());
        let describe = || format!("{phase}{redo}{}", from_checkpoints(&progress));
        let recovery = &showing(describe, || {
            Recovery::plan((&sources, &records), (&sandbox, &progress), &redo)
        })
        .map_err(|error| records::with_lines(error, &self.add))?;
        let listed = maps.iter().flat_map(crank_server::snapshots_in).chain(snapshots);
        let listed = BTreeMap::from_iter(listed.map(|it| (it.id.clone(), it)));
        let snapshots: (Vec<_>, Vec<_>) = listed.values().partition(|it| recovery.keeps(it));
        let proposal = &Proposal::of(
            recovery,
            (&self.dead_nodes, promotion.as_ref()),
            (&snapshots.1, &warnings),
        );
        then(Planned { recovery, proposal, snapshots, keepers, phase, took: began.elapsed() })
    }
}

impl Planned<'_> {
    /// Writes all that the nodes need, and tries whether they can load it.
    fn write(&self) -> Result<Written> {
        let folder =
            crate::scratch::folder().context("cannot make a folder for the new history")?;
        let export = Arc::new(ObjectStore::create(folder.path())?);
        let (phase, began) = (self.phase, Instant::now());
        let describe = || format!("{phase}writing the new history, and loading it as a node would");
        let (written, kept) = showing(describe, || match &self.keepers {
            Some(keepers) => self.recovery.write_for(keepers, export.clone()),
            None => self.recovery.write(export.clone()).map(|it| (it, Vec::new())),
        })?;
        // The nodes keep each result until one is accepted, and tell them apart by their hashes. An export is written anew.
        let proposal = match self.keepers {
            Some(_) => self.proposal.bound_to(&written.short),
            None => self.proposal.with_warnings(&written.short),
        };
        Ok(Written { export, proposal, kept, took: began.elapsed(), _folder: folder })
    }
}

impl Found {
    fn map(&self) -> Map {
        Map::union(self.maps.iter()).expect("a node has answered")
    }

    /// Takes in the snapshots that a store describes. A map lists all that count, up to its latest.
    fn add_snapshots(&mut self, store: &dyn Store) -> Result<()> {
        let listed = self.maps.iter().flat_map(crank_server::snapshots_in).map(|it| it.id).max();
        let is_new = |id: &&String| {
            Some(*id) > listed.as_ref()
                && !self.maps.iter().any(|it| crank_server::was_dropped(it, id))
        };
        for id in SnapshotCut::ids_in(store)?.iter().filter(is_new) {
            match SnapshotCut::load(store, id) {
                Ok(snapshot) => self.snapshots.extend(snapshot),
                Err(error) => self.warnings.push(format!("snapshot {id} is left out: {error}")),
            }
        }
        Ok(())
    }

    /// Where the latest generation among the sources ran. A data folder does not say where its store is.
    fn whereabouts(&self) -> Result<Option<Whereabouts>> {
        let mut known = Vec::from_iter(
            self.maps.iter().map(|it| crank_server::whereabouts(it, None, self.heeds.clone())),
        );
        for (_, origin) in &self.origins {
            known.extend(origin.whereabouts()?);
        }
        Ok(known.into_iter().max_by_key(|it| (it.generation, it.store.is_some())))
    }

    fn open(&mut self, place: &str, own: Option<&Map>) -> Result<Box<dyn Origin>> {
        let Some(folder) = OfflineFolder::open(Path::new(place))? else {
            let StoredHistory { place: generation, origin, shortfall } = StoredHistory::at(place)?;
            self.warnings.extend(shortfall.map(|why| format!("{place}: {why}")));
            self.add_snapshots(&ObjectStore::open(generation)?)?;
            return Ok(origin);
        };
        if let Some((_, map)) = folder.memo.read::<(NodeId, Map)>()? {
            let is_ours =
                |own: &Map| (own.charter(), own.generation()) == (map.charter(), map.generation());
            ensure!(
                own.or(self.maps.first()).is_none_or(is_ours),
                "it is of another cluster or generation"
            );
            self.heeds =
                crank_server::heeds_of_folder(Path::new(place), &map).or(self.heeds.take());
            self.maps.push(map);
        }
        Ok(Box::new(folder))
    }
}

/// The report that the nodes were sent, and what the store had then.
fn read_sent(sent: &[u8]) -> Result<(serde_json::Value, Stock)> {
    let mut report: serde_json::Map<_, _> = serde_json::from_slice(sent)?;
    let stock = serde_json::from_value(report.remove(Stock::MEMBER).unwrap_or_default())?;
    Ok((report.into(), stock))
}

/// How far the kernels have been run from their checkpoints, while that goes on.
fn from_checkpoints(progress: &Progress) -> String {
    match progress.total().saturating_sub(progress.done()) {
        0 => String::new(),
        left => format!("; {left} batches are left to run from checkpoints"),
    }
}

fn open_store(place: &str, map: &Map) -> Result<SharedStore> {
    let own = Arc::new(ObjectStore::open(place)?);
    Ok(SharedStore::open(crank_server::Inherited::of(map).store().added_to(own, place)?)?)
}
