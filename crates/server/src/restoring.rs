//! Founding a cluster on an exported history.
//!
//! The founder notes the export in the first map. Each node that then founds a kernel's group fills its
//! archive from there, and gives its replica a log that begins where the export ends. From then on it is
//! a group that has been restarted. Later members, and wiped ones, get all from their peers as ever.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_audit::{Auditor, Export, ObjectStore, Progress};
use crank_control::{Fact, Map};
use crank_kernel::{Hash, KernelId, Sandbox};
use crank_node::SavedLog;
use crank_storage::{ArchiveConfig, Folder, Store};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::cluster::control::Incarnation;
use crate::cluster::trust::Revoked;
use crate::custody::{Custody, claim_store};
use crate::{Settings, StartError, snapshot_notes};

const NOTE: &str = "origin";

#[derive(Serialize, Deserialize)]
struct Origin {
    location: String,
    fingerprint: Hash,
}

/// Notes in a new map the export that the cluster is to go on from, if there is one.
pub fn note_origin(settings: &Settings, mut map: Map, now_ms: u64) -> Result<Map, StartError> {
    let Some(location) = settings.archiving.restore.clone() else { return Ok(map) };
    let export = open(&location, settings)?;
    let fingerprint = export.fingerprint();
    let store = ObjectStore::open(&location).map_err(StartError::storage)?;
    let snapshots = snapshot_notes::restored(&export, &store);
    let origin = Origin { location, fingerprint };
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

/// Whether the cluster was founded on an export.
pub fn is_restored(map: &Map) -> bool {
    map.note(NOTE).is_some()
}

/// Restores the replicas here whose groups are yet to be founded, and that have saved nothing.
pub fn restore(
    (settings, map, own): (&Settings, &Map, &Incarnation),
    (folder, custody): (&Folder, &Custody),
    sandbox: &Sandbox,
    saved: &mut BTreeMap<KernelId, SavedLog>,
) -> Result<(), StartError> {
    let founders = |kernel| map.group(kernel).map_or(&[][..], |group| &group.wanted);
    let is_due = |&(&kernel, ref log): &(&KernelId, &mut SavedLog)| {
        let is_founder = map.epoch(kernel) == 0 && founders(kernel).contains(&custody.node);
        is_founder && kernel != map.control() && log.label.is_none() && !log.damaged
    };
    let mut due: Vec<_> = saved.iter_mut().filter(is_due).collect();
    // The map learns only later that a kernel has run, so an earlier disk may have confirmed requests.
    due.iter_mut().for_each(|(_, log)| log.damaged = own.is_replacement);
    let (origin, given) = (map.note(NOTE), settings.archiving.restore.as_ref());
    let origin: Origin = match origin.and_then(|note| serde_json::from_slice(note).ok()) {
        _ if due.is_empty() => return Ok(()),
        Some(origin) => origin,
        None if given.is_none() => return Ok(()),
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
    let _until_done = exit_on_signals()?;
    tracing::info!("restoring {} kernels from {location}", due.len());
    let (custody, progress) = (custody.with_certain_store(settings), Progress::default());
    let sequel = Auditor::new(&export, sandbox, &progress).sequel(map.charter().id as u32);
    let sequel = sequel.map_err(StartError::storage)?;
    due.into_par_iter().try_for_each(|(&kernel, log)| {
        let store: Arc<dyn Store> = Arc::new(folder.store(kernel).map_err(StartError::storage)?);
        let (tuning, settings) = (settings.archiving.tuning, settings.kernel.clone());
        let config = ArchiveConfig { kernel, settings, sandbox: sandbox.clone(), tuning };
        let (archive, _) = custody.archive(config, Arc::clone(&store));
        let restored = export.restore_into(kernel, &store, archive, sandbox);
        let (era, batch) =
            restored.and_then(|it| it.begin(&sequel)).map_err(StartError::storage)?;
        tracing::info!("kernel {kernel}: restored up to batch {batch} from {location}");
        log.label = SavedLog::beginning_after(era, batch, founders(kernel)).label;
        Ok(())
    })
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
