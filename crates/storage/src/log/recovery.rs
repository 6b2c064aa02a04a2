//! Opening the log: read it without touching it, judge it, and only then let the engine at it.
//!
//! A log is sound if its entries and labels add up to the digest in the last stamp that the engine
//! recovers, and no stamp lies more than one write beyond that. What this cannot see is the loss of the
//! log's very end with nothing after it, which is just what an older copy of the disk looks like. The
//! replica's peers are the witnesses to that.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

use crank_kernel::KernelId;
use crank_node::SavedLog;
use raft_engine::Engine;

use super::dry_run::DryRun;
use super::guarded::TornTails;
use super::layout::{self, Layout};
use super::ledger::Ledger;
use super::stamp::{Salt, Stamp};
use super::{Log, LogError, LogSizes, OnDamage, engine};
use crate::store::is_bad_sector;
use crate::{Damage, folder};

pub(crate) const LOG: &str = "log";
const DRAFT: &str = "log.draft";
/// Only the latest is kept, so a failing disk does not fill itself with evidence.
const SET_ASIDE: &str = "log.damaged";

const BAD_SECTOR: &str = "the disk cannot read one of its files";
const READ_TRIES: usize = 4;
const READ_PAUSE: Duration = Duration::from_secs(1);

struct Recovered {
    logs: BTreeMap<KernelId, SavedLog>,
    ledger: Ledger,
    serial: u64,
    torn_tails: TornTails,
}

pub(crate) fn open(
    folder: &Path,
    salt: Salt,
    hosted: &[KernelId],
    on_damage: OnDamage,
    sizes: LogSizes,
) -> Result<(Log, BTreeMap<KernelId, SavedLog>), LogError> {
    let files = folder.join(LOG);
    let (Recovered { mut logs, ledger, serial, torn_tails }, layout) =
        match examine_patiently(&files, salt, sizes) {
            Err(LogError::Damaged(_, damage)) if on_damage == OnDamage::SetAside => {
                let evidence = folder.join(SET_ASIDE);
                tracing::error!(
                    "the log is damaged ({damage}); moving it to {}",
                    evidence.display()
                );
                create(folder, salt, hosted)?;
                examine(&files, salt, sizes)?
            }
            other => other?,
        };
    layout.remove_unused(&files)?;
    layout::remove_skipped(&files)?;
    let mut log = Log::start(folder, &files, sizes, salt, serial, ledger, torn_tails)?;
    // The node is about to rely on the last write, so damage to that must not pass for a torn tail.
    log.seal()?;
    for &kernel in hosted {
        logs.entry(kernel).or_default();
    }
    Ok((log, logs))
}

/// Makes a new log, and sets aside any old one. It has a stamp from the start, so one without is damaged.
pub(crate) fn create(folder: &Path, salt: Salt, damaged: &[KernelId]) -> Result<(), LogError> {
    let (draft, files) = (folder.join(DRAFT), folder.join(LOG));
    remove(&draft)?;
    let sizes = LogSizes::for_replicas(0);
    let mut log = Log::start(folder, &draft, sizes, salt, 0, Ledger::default(), TornTails::new())?;
    log.mark_damaged(damaged);
    log.flush()?;
    drop(log);
    folder::sync(&draft)?;
    if files.exists() {
        remove(&folder.join(SET_ASIDE))?;
        fs::rename(&files, folder.join(SET_ASIDE))?;
    }
    fs::rename(draft, files)?;
    Ok(folder::sync(folder)?)
}

/// A read error may pass. One that does not is damage like any other.
fn examine_patiently(
    files: &Path,
    salt: Salt,
    sizes: LogSizes,
) -> Result<(Recovered, Layout), LogError> {
    for _ in 1..READ_TRIES {
        match examine(files, salt, sizes) {
            Err(LogError::Damaged(_, Damage(reason))) if reason == BAD_SECTOR => {
                thread::sleep(READ_PAUSE)
            }
            other => return other,
        }
    }
    examine(files, salt, sizes)
}

fn examine(files: &Path, salt: Salt, sizes: LogSizes) -> Result<(Recovered, Layout), LogError> {
    let damaged = |reason: String| LogError::Damaged(files.to_owned(), Damage(reason));
    let failed = |error: io::Error| match is_bad_sector(&error) {
        true => damaged(BAD_SECTOR.into()),
        false => error.into(),
    };
    if !files.try_exists()? {
        return Err(damaged("it is missing".into()));
    }
    // The engine's error for its lock is like some that it gives for damage, so that is ruled out first.
    if let Ok(lock) = fs::File::open(files.join("LOCK")) {
        lock.try_lock()
            .map_err(|error| LogError::Failed(format!("it is open already: {error}")))?;
    }
    let layout = Layout::of(files, salt).map_err(failed)?;
    if let Some(current) = &layout.current
        && !layout::has_header(current).map_err(failed)?
    {
        return Err(damaged(format!("the header of {} is damaged", current.display())));
    }
    // The engine keeps a cache per thread, by file number and offset, that outlives it. A new thread
    // is sure to read what is on the disk.
    let reading = thread::scope(|scope| scope.spawn(|| read(files, &layout, salt, sizes)).join());
    let (recovered, stamp) = match reading {
        Ok(Ok(found)) => found,
        Ok(Err(raft_engine::Error::Io(error))) => {
            return Err(error.downcast().map_or_else(failed, |Damage(it)| damaged(it)));
        }
        Ok(Err(error)) => return Err(damaged(error.to_string())),
        Err(_) => return Err(damaged("its entries do not fit together".into())),
    };
    let newest = layout.newest_serial;
    if newest > stamp.serial + 1 {
        let lost = stamp.serial + 1;
        return Err(damaged(format!("write {lost} is unreadable, yet write {newest} followed it")));
    }
    if recovered.ledger.digest() != stamp.digest {
        return Err(damaged(format!("it does not add up to the stamp of write {}", stamp.serial)));
    }
    Ok((recovered, layout))
}

fn read(
    files: &Path,
    layout: &Layout,
    salt: Salt,
    sizes: LogSizes,
) -> raft_engine::Result<(Recovered, Stamp)> {
    let torn_tails = Arc::<Mutex<TornTails>>::default();
    let dry_run = DryRun { layout: layout.clone(), torn_tails: Arc::clone(&torn_tails) };
    let engine = Engine::open_with_file_system(sizes.config(files), Arc::new(dry_run))?;
    let torn_tails = torn_tails.lock().unwrap_or_else(PoisonError::into_inner).clone();
    let stamp = engine::stamp(&engine)
        .and_then(|bytes| Stamp::find_all(&bytes, &salt).next())
        .ok_or(raft_engine::Error::Corruption("no write of this node's is readable".into()))?;
    let (mut logs, mut ledger) = (BTreeMap::new(), Ledger::default());
    for (kernel, head) in engine::heads(&engine) {
        let entries = engine::entries(&engine, kernel, &head)?;
        ledger.recover(kernel, &head, &entries);
        let (label, damaged) = (head.label, head.damaged);
        logs.insert(kernel, SavedLog { label, entries, damaged });
    }
    Ok((Recovered { logs, ledger, serial: stamp.serial, torn_tails }, stamp))
}

fn remove(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// The engine treats a read that fails as it does one that gives wrong bytes.
    #[test]
    fn a_file_that_reads_differently_after_the_dry_run_or_during_it_is_not_cut_short() {
        let (root, salt, sizes) =
            (tempfile::tempdir().unwrap(), [7; 16], LogSizes::for_replicas(0));
        let (folder, files) = (root.path(), root.path().join(LOG));
        create(folder, salt, &[]).unwrap();
        open(folder, salt, &[], OnDamage::Refuse, sizes).unwrap().0.close().unwrap();
        let (sound, layout) = examine(&files, salt, sizes).unwrap();
        let path = layout.current.unwrap();
        let bytes = fs::read(&path).unwrap();
        let start = |Recovered { serial, ledger, torn_tails, .. }| {
            Log::start(folder, &files, sizes, salt, serial, ledger, torn_tails).is_ok()
        };

        let file = fs::File::options().write(true).open(&path).unwrap();
        let last = bytes.len() - 1;
        file.write_all_at(&[!bytes[last]], last as u64).unwrap();
        let (torn, _) = examine(&files, salt, sizes).unwrap();
        let has_started = start(sound);
        assert_eq!(fs::read(&path).unwrap().len(), bytes.len(), "a synced write was cut off");
        file.write_all_at(&[bytes[last]], last as u64).unwrap();
        assert!(!has_started && !start(torn));
        assert!(start(examine(&files, salt, sizes).unwrap().0));
    }
}
