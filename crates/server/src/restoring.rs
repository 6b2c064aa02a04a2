//! Founding a cluster on an exported history.
//!
//! The founder notes the export in the first map. Each node that then founds a kernel's group fills its
//! archive from there, and gives its replica a log that begins where the export ends. From then on it is
//! a group that has been restarted. Later members, and wiped ones, get all from their peers as ever.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_audit::{Auditor, Export, ObjectStore, Progress, Restored, SnapshotCut};
use crank_control::{Fact, Map, StandbyGroup};
use crank_kernel::{Hash, KernelId, Members, Sandbox, Standbys};
use crank_node::SavedLog;
use crank_storage::{ArchiveConfig, Folder, OldArchive, Store, Whereabouts};
use crank_trust::JoinSecret;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::cluster::control::Incarnation;
use crate::cluster::trust::Revoked;
use crate::custody::{Custody, claim_store};
use crate::inherited::Inherited;
use crate::{Settings, StartError, snapshot_notes, succession};

const NOTE: &str = "origin";
/// The hash of the report of the recovery that began this generation.
const ACCEPTED_NOTE: &str = "accepted";

#[derive(Serialize, Deserialize)]
struct Origin {
    location: String,
    fingerprint: Hash,
    /// The clusters that this one has ended. A drill has ended none.
    #[serde(default)]
    predecessors: Vec<Whereabouts>,
    #[serde(default)]
    time_ms: u64,
}

/// Notes in a new map the export that the cluster is to go on from, if there is one.
pub async fn note_origin(
    settings: &Settings,
    mut map: Map,
    now_ms: u64,
) -> Result<Map, StartError> {
    let Some(location) = settings.archiving.restore.clone() else { return Ok(map) };
    let export = open(&location, settings)?;
    let fingerprint = export.fingerprint();
    let store = ObjectStore::open(&location).map_err(StartError::storage)?;
    let snapshots = snapshot_notes::restored(&export, &store);
    let predecessors = end_predecessors(settings, &map, (&store, &location)).await?;
    let origin = Origin { location, fingerprint, predecessors, time_ms: now_ms };
    let note = serde_json::to_vec(&origin).expect("it is plain data");
    // No export says which of the old cluster's tokens were revoked, least of all after it was made.
    let old_tokens = Revoked::everything(now_ms);
    let mut facts = vec![Fact::Note(NOTE.into(), Some(note.into())), old_tokens];
    facts.extend(snapshots);
    // The founders send the history there before there is a control plane.
    facts.extend(claim_store(settings, &map)?);
    map.apply(map.propose(facts));
    Ok(map)
}

/// Fails if the cluster that an export is from still runs, unless this is a drill.
async fn end_predecessors(
    settings: &Settings,
    map: &Map,
    (export, location): (&dyn Store, &str),
) -> Result<Vec<Whereabouts>, StartError> {
    if settings.archiving.is_drill {
        return Ok(Vec::new());
    }
    let Some(old) = Whereabouts::read(export).map_err(StartError::storage)? else {
        tracing::warn!("{location} does not say where its cluster ran, so nothing stops that one");
        return Ok(Vec::new());
    };
    let secret = settings.security.join_secret.as_deref().map(JoinSecret::load).transpose();
    let secret = secret.map_err(|it| StartError::Settings(it.to_string()))?;
    let own = succession::whereabouts(
        map,
        settings.archiving.store.clone(),
        secret.as_ref().map(succession::heeds_of),
    );
    succession::take_over(settings, old, &own).await.map_err(|why| {
        StartError::Settings(format!(
            "cannot restore {location}: {why}. Stop that cluster for good, or add --rehearsal for a drill"
        ))
    })
}

/// The other clusters whose place this one has taken.
pub fn predecessors(map: &Map) -> Vec<Whereabouts> {
    origin_of(map).map(|it| it.predecessors).unwrap_or_default()
}

/// When it did so, or 0.
pub fn restored_at_ms(map: &Map) -> u64 {
    origin_of(map).map_or(0, |it| it.time_ms)
}

/// The first cluster that had this one's history, if that is another. A drill has a history of its own.
pub fn ancestor(map: &Map) -> Option<String> {
    predecessors(map).into_iter().next().map(|it| it.ancestor.unwrap_or(it.cluster))
}

fn origin_of(map: &Map) -> Option<Origin> {
    serde_json::from_slice(map.note(NOTE)?).ok()
}

/// What a recovery adds to the next generation's map. That generation claims a store of its own, and lists no snapshot that is lost.
pub fn facts_of_recovery(
    old: &Map,
    accepted: Hash,
    snapshots: (&[&SnapshotCut], &[&SnapshotCut]),
) -> Vec<Fact> {
    let accepted = Fact::Note(ACCEPTED_NOTE.into(), Some(accepted.0.to_vec().into()));
    let facts = [accepted, Fact::Note(crate::custody::STORE_NOTE.into(), None)].into_iter();
    facts.chain(snapshot_notes::after_recovery(old, snapshots)).collect()
}

/// Whether a map's generation began with the recovery whose report has this hash.
pub fn was_accepted(map: &Map, report: Hash) -> bool {
    map.note(ACCEPTED_NOTE).is_some_and(|it| **it == report.0)
}

/// Whether the cluster was founded on an export, or has been recovered.
pub fn is_restored(map: &Map) -> bool {
    map.note(NOTE).is_some() || map.generation().number > 0
}

/// Restores the replicas here whose groups are yet to be founded, and that have saved nothing.
pub fn restore(
    (settings, map, own): (&Settings, &Map, &Incarnation),
    (folder, custody): (&Folder, &Custody),
    sandbox: &Sandbox,
    saved: &mut BTreeMap<KernelId, SavedLog>,
) -> Result<(), StartError> {
    let founders = |kernel| {
        let StandbyGroup { nodes, max_lag_ms, .. } = map.standbys(kernel);
        let voters = map.group(kernel).map_or(&[][..], |group| &group.wanted);
        Members { standbys: Standbys { nodes, max_lag_ms }, ..Members::founders(voters) }
    };
    let generation = map.generation();
    let installed = crate::generations::export_of(&settings.data_dir, generation);
    let is_installed = generation.number > 0 && installed.exists();
    let is_due = |&(&kernel, ref log): &(&KernelId, &mut SavedLog)| {
        let is_founder = map.epoch(kernel) == 0 && founders(kernel).contains(custody.node);
        is_founder
            && (is_installed || kernel != map.control())
            && log.label.is_none()
            && !log.damaged
    };
    let mut due: Vec<_> = saved.iter_mut().filter(is_due).collect();
    // The map learns only later that a kernel has run, so an earlier disk may have confirmed requests.
    let may_have_run = if generation.number > 0 { !is_installed } else { own.is_replacement };
    due.iter_mut().for_each(|(_, log)| log.damaged = may_have_run);
    let source = match generation.number {
        _ if due.is_empty() => None,
        0 => founding_export(settings, map)?,
        _ if is_installed => Some(open(&installed.display().to_string(), settings)?),
        _ => None,
    };
    let Some(export) = source else { return Ok(()) };
    let _until_done = exit_on_signals()?;
    tracing::info!("restoring {} kernels", due.len());
    let (custody, progress) = (custody.for_restore(settings, map), Progress::default());
    let sequel = match is_installed {
        true => Ok(crank_audit::Sequel::of_recovery(generation.id as u32)),
        false => Auditor::new(&export, sandbox, &progress).sequel(map.charter().id as u32),
    };
    let sequel = sequel.map_err(StartError::storage)?;
    let inherited = Inherited::of(map);
    let aside = crate::generations::aside_of(&settings.data_dir, generation);
    let keep_old_history = |kernel| {
        let end = export.before_first_segment(kernel).map_err(StartError::storage)?;
        let old = OldArchive::open(&aside, kernel).map_err(StartError::storage)?;
        old.map_or(Ok(()), |it| it.pass_on(&settings.data_dir, &end)).map_err(StartError::storage)
    };
    due.into_par_iter().try_for_each(|(&kernel, log)| {
        let store: Arc<dyn Store> = Arc::new(folder.store(kernel).map_err(StartError::storage)?);
        let (tuning, settings) = (settings.archiving.tuning, settings.kernel.clone());
        let config = ArchiveConfig { kernel, settings, sandbox: sandbox.clone(), tuning };
        let (archive, _) = custody.archive(config, Arc::clone(&store));
        // A group that is founded on blank disks would wait for a member that has died meanwhile.
        let restored = if kernel == map.control() {
            Restored::newborn(kernel, &store, archive)
        } else {
            keep_old_history(kernel)?;
            let restored = export.restore_into(kernel, &store, archive, sandbox);
            restored.and_then(|it| it.leaving_to_store(inherited.stored(kernel)))
        };
        let restored = restored.and_then(|it| it.begin(&sequel));
        let (era, batch) = restored.map_err(StartError::storage)?;
        tracing::info!("kernel {kernel}: restored up to batch {batch}");
        log.label = SavedLog::beginning_after(era, batch, founders(kernel)).label;
        Ok(())
    })
}

/// The export that the cluster was founded on, if there is one.
fn founding_export(settings: &Settings, map: &Map) -> Result<Option<Export>, StartError> {
    let given = settings.archiving.restore.as_ref();
    let origin = match origin_of(map) {
        Some(origin) => origin,
        None if given.is_none() => return Ok(None),
        None => {
            let words = "--restore is given, but the first seed founded the cluster without it";
            return Err(StartError::Settings(words.into()));
        }
    };
    let location = given.unwrap_or(&origin.location);
    let export = open(location, settings)?;
    if export.fingerprint() != origin.fingerprint {
        let words = format!("{location} is not the export that the cluster was founded on");
        return Err(StartError::Settings(words));
    }
    Ok(Some(export))
}

/// A restore can take hours, and begins again at the next start. So until this is dropped, a signal ends the process.
fn exit_on_signals() -> Result<JoinSet<()>, StartError> {
    let mut watchers = JoinSet::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signal = signal(kind)?;
        watchers.spawn(async move {
            signal.recv().await;
            tracing::info!("stopped before the restore was done");
            crate::Stderr::drain();
            std::process::exit(0)
        });
    }
    Ok(watchers)
}

fn open(location: &str, settings: &Settings) -> Result<Export, StartError> {
    let refuse = |why: String| StartError::Settings(format!("cannot restore {location}: {why}"));
    // A store that cannot be read now may be back at the next start.
    let unread = |error| StartError::Storage(format!("cannot restore {location}: {error}").into());
    let export = Export::at(location).map_err(unread)?;
    let crank_kernel::Settings { kernels, key_window_ms, .. } = export.settings();
    if *export.settings() != settings.kernel {
        return Err(refuse(format!(
            "it takes --kernels {kernels} --key-window-ms {key_window_ms}"
        )));
    }
    Ok(export)
}
