use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, Position, SavedLog, Write, WriteId};
use crank_storage::{Log, LogError, LogSizes, OnDamage};

use crate::model::{KERNELS, Logs, Model, contents};
use crate::{Files, folder_of, open, snapshot};

const SIZES: LogSizes = LogSizes { file_bytes: 4 << 10, total_bytes: 16 << 10 };

impl Model {
    /// One sync's worth. Each kernel is written a quarter as often as the one before it.
    fn writes(&mut self) -> Vec<Write> {
        let write = |model: &mut Self| {
            let kernel = (model.random.u8(..).trailing_zeros() / 2).min(3);
            model.write(KernelId(kernel), 100)
        };
        (0..self.random.u8(1..4)).map(|_| write(self)).collect()
    }
}

pub fn open_log(root: &Path) -> Result<(Log, Logs), LogError> {
    let (log, saved) = open(root).open_log_with(&KERNELS, OnDamage::Refuse, SIZES)?;
    Ok((log, contents(saved)))
}

/// What is found in these files, or nothing if they are refused as damaged, and left as they were.
pub fn recover(files: &Files) -> Option<Logs> {
    let root = folder_of(files);
    match open_log(root.path()) {
        Ok((_, logs)) => Some(logs),
        Err(LogError::Damaged(..)) => {
            assert!(snapshot(root.path()) == *files, "a refused log was changed");
            None
        }
        Err(error) => panic!("{error}"),
    }
}

/// A log that has recycled its files many times over, before and after each of its last three writes.
pub struct Ending {
    /// The file that those went to.
    pub file: PathBuf,
    pub moments: Vec<(Files, Logs)>,
}

impl Ending {
    pub fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let (mut log, _) = open_log(root.path()).unwrap();
        let mut model = Model::new(1);
        (0..400).for_each(|_| log.write(&model.writes()).unwrap());
        let mut moments: Vec<(Files, Logs)> = Vec::new();
        loop {
            log.write(&model.writes()).unwrap();
            moments.push((snapshot(root.path()), model.logs.clone()));
            let [.., (first, _), _, _, (last, _)] = &moments[..] else { continue };
            let file = last.keys().rfind(|path| path.extension() == Some("raftlog".as_ref()));
            let file = file.unwrap().clone();
            let is_recycled = !last[&file].ends_with(&[0; 8]);
            let is_same = |path: &PathBuf| first.get(path).map(Vec::len) == Some(last[path].len());
            if is_recycled && last.keys().all(is_same) {
                return Self { file, moments: moments.split_off(moments.len() - 4) };
            }
        }
    }

    /// The bytes that a write changed.
    pub fn extent(&self, write: usize) -> std::ops::Range<usize> {
        let [before, after] = [write - 1, write].map(|moment| &self.moments[moment].0[&self.file]);
        let changed = || (0..after.len()).filter(|&at| before[at] != after[at]);
        changed().next().unwrap()..changed().next_back().unwrap() + 1
    }
}

#[test]
fn any_writes_come_back_after_any_restarts() {
    for seed in 0..8 {
        let mut root = tempfile::tempdir().unwrap();
        let mut model = Model::new(seed);
        for round in 0..12 {
            let (mut log, found) = open_log(root.path()).unwrap();
            assert_eq!(found, model.logs, "seed {seed}, round {round}");
            (0..model.random.u8(..)).for_each(|_| log.write(&model.writes()).unwrap());
            if model.random.bool() {
                log.close().unwrap();
            } else {
                let crashed = folder_of(&snapshot(root.path()));
                drop(log);
                root = crashed;
            }
        }
    }
}

#[test]
fn a_last_write_that_is_torn_anywhere_is_dropped_whole() {
    let ending = Ending::new();
    let [.., (before, logs), (after, _)] = &ending.moments[..] else { unreachable!() };
    let extent = ending.extent(3);
    for tear in extent.clone().skip(1) {
        // Its start reached the disk, or its end did, or the file ends there.
        for lost in [Some(tear..extent.end), Some(extent.start..tear), None] {
            let mut files = after.clone();
            let file = files.get_mut(&ending.file).unwrap();
            match lost.clone() {
                Some(lost) => file[lost.clone()].copy_from_slice(&before[&ending.file][lost]),
                None => file.truncate(tear),
            }
            assert_eq!(recover(&files).as_ref(), Some(logs), "{lost:?} of {extent:?}");
        }
    }
}

#[test]
fn a_flipped_bit_in_the_last_file_is_not_taken_for_a_torn_tail() {
    let ending = Ending::new();
    let (after, logs) = &ending.moments[3];
    let mut refused = 0;
    for at in (0..32).chain(ending.extent(1).start..ending.extent(2).end) {
        let mut files = after.clone();
        files.get_mut(&ending.file).unwrap()[at] ^= 1 << (at % 8);
        match recover(&files) {
            Some(found) => assert_eq!(&found, logs, "byte {at}"),
            None => refused += 1,
        }
    }
    assert!(refused > 100, "{refused}");
}

/// The engine once tried to allocate as much as the damaged header said, on meeting the torn tail.
#[test]
fn a_flipped_bit_in_a_header_before_a_torn_tail_is_harmless_or_noticed() {
    let ending = Ending::new();
    let (after, logs) = &ending.moments[3];
    for at in 50..70 {
        let mut files = after.clone();
        let file = files.get_mut(&ending.file).unwrap();
        file.extend([0; 32]);
        file[at] ^= 1;
        assert!(recover(&files).is_none_or(|found| found == *logs), "byte {at}");
    }
}

#[test]
fn damage_to_any_file_is_harmless_or_noticed() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(root.path()).unwrap();
    let mut model = Model::new(2);
    (0..500).for_each(|_| log.write(&model.writes()).unwrap());
    log.close().unwrap();
    let sound = snapshot(root.path());
    let newest = sound.keys().rfind(|path| path.extension() == Some("raftlog".as_ref())).unwrap();

    let (mut harmless, mut noticed) = (0, 0);
    for (path, bytes) in sound.iter().filter(|(path, _)| path.starts_with("log")) {
        let mut variants = Vec::new();
        for at in (0..bytes.len()).step_by(bytes.len() / 40 + 1) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            variants.push(Some(flipped));
            // The newest file without its end is just an older log.
            variants.extend((path != newest).then(|| Some(bytes[..at].to_vec())));
        }
        variants.extend((path != newest && !bytes.is_empty()).then_some(None));
        for variant in variants {
            let mut files = sound.clone();
            files.remove(path);
            files.extend(variant.map(|bytes| (path.clone(), bytes)));
            match recover(&files) {
                Some(found) => {
                    assert_eq!(found, model.logs, "{path:?}");
                    harmless += 1;
                }
                None => noticed += 1,
            }
        }
    }
    println!("{harmless} harmless, {noticed} noticed");
    assert!(harmless > 0 && noticed > 0);
}

#[test]
fn a_damaged_log_is_set_aside_and_each_replica_is_told_until_it_writes() {
    let ending = Ending::new();
    let mut files = ending.moments[3].0.clone();
    files.get_mut(&ending.file).unwrap()[ending.extent(1).end - 1] ^= 1;
    let root = folder_of(&files);
    let reopen = || open(root.path()).open_log(&KERNELS, OnDamage::SetAside).unwrap();
    let damaged = |saved: BTreeMap<_, SavedLog>| KERNELS.map(|kernel| saved[&kernel].damaged);

    let (mut log, saved) = reopen();
    assert!(saved.values().all(|log| log.label.is_none() && log.entries.is_empty()));
    assert_eq!(damaged(saved), [true; 4]);
    let evidence = root.path().join("log.damaged").join(ending.file.file_name().unwrap());
    assert_eq!(fs::read(evidence).unwrap(), files[&ending.file]);

    log.write(&[Model::new(0).write(KernelId(1), 10)]).unwrap();
    drop(log);
    assert_eq!(damaged(reopen().1), [true, false, true, true]);
}

#[test]
fn a_log_that_is_gone_or_emptied_is_damaged() {
    let root = tempfile::tempdir().unwrap();
    drop(open(root.path()));
    fs::remove_dir_all(root.path().join("log")).unwrap();
    assert!(matches!(open_log(root.path()), Err(LogError::Damaged(..))));
    fs::create_dir(root.path().join("log")).unwrap();
    assert!(matches!(open_log(root.path()), Err(LogError::Damaged(..))));
}

#[test]
fn an_idle_replica_does_not_pin_files() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(root.path()).unwrap();
    let mut model = Model::new(3);
    // Enough entries that the engine would rather wait for a cut than move them.
    while model.logs[&KernelId(1)].1.len() < 40 {
        log.write(&[model.write(KernelId(1), 10)]).unwrap();
    }
    (0..3000).for_each(|_| log.write(&[model.write(KernelId(0), 400)]).unwrap());
    log.close().unwrap();
    let bytes: usize = snapshot(root.path()).values().map(Vec::len).sum();
    assert!(bytes < 200 << 10, "{bytes} bytes are left of more than a megabyte");
    assert_eq!(open_log(root.path()).unwrap().1, model.logs);
}

#[test]
fn entries_that_were_moved_and_then_cut_do_not_trip_up_a_later_append() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(root.path()).unwrap();
    let mut model = Model::new(4);
    let write = |index, cut: Option<u64>| {
        let position = Position { term: 1, index: BatchIndex(index) };
        Write {
            id: WriteId(0),
            kernel: KernelId(1),
            clear: false,
            cut: cut.map(BatchIndex),
            entries: cut
                .is_none()
                .then(|| Entry { position, batch: "a".into() })
                .into_iter()
                .collect(),
            label: "label".into(),
        }
    };
    // Entry 1 is moved out of an old file. Entry 2 and the cut are in files that are then recycled.
    for writes in [&[write(1, None)][..], &[write(2, None), write(0, Some(2))]] {
        log.write(writes).unwrap();
        (0..500).for_each(|_| log.write(&[model.write(KernelId(0), 400)]).unwrap());
    }
    log.close().unwrap();
    open_log(root.path()).unwrap().0.write(&[write(3, None)]).unwrap();
    assert_eq!(open_log(root.path()).unwrap().1[&KernelId(1)].1, write(3, None).entries);
}

#[test]
fn nothing_to_write_writes_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(root.path()).unwrap();
    let before = snapshot(root.path());
    log.write(&[]).unwrap();
    assert_eq!(snapshot(root.path()), before);
}

#[test]
fn a_finished_file_that_is_cut_short_is_named_before_the_engine_can_panic() {
    let mut files = Ending::new().moments.pop().unwrap().0;
    let is_log = |path: &PathBuf| path.extension() == Some("raftlog".as_ref());
    let (_, finished) = files.iter_mut().filter(|(path, _)| is_log(path)).nth_back(1).unwrap();
    finished.truncate(finished.len() / 2);
    let error = open_log(folder_of(&files).path()).err().expect("it is refused");
    assert!(matches!(&error, LogError::Damaged(_, it) if it.0.contains("from byte")), "{error}");
}

#[test]
fn a_batch_that_was_damaged_in_memory_is_never_written() {
    let root = tempfile::tempdir().unwrap();
    let write = |index, batch: Vec<u8>| {
        let position = Position { term: 1, index: BatchIndex(index) };
        let entries = vec![Entry { position, batch: batch.into() }];
        let (id, label) = (WriteId(index), "label".into());
        [Write { id, kernel: KERNELS[0], clear: false, cut: None, entries, label }]
    };
    let mut batch = crank_kernel::Batch::default().encode().to_vec();
    let mut log = open_log(root.path()).unwrap().0.checking_batches();
    log.write(&write(1, batch.clone())).unwrap();
    let sound = recover(&snapshot(root.path()));
    batch[0] ^= 17;
    assert!(matches!(log.write(&write(2, batch)), Err(LogError::Failed(_))));
    assert!(sound.is_some() && recover(&snapshot(root.path())) == sound);
}
