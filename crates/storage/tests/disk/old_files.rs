//! The log's old files are freed, whatever a quiet kernel has left in them.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, Position, Write, WriteId};
use crank_storage::{Log, LogError, LogSizes, OnDamage};

use crate::log::open_log;

const QUIET: KernelId = KernelId(1);
const FIRST_FILE: &str = "log/0000000000000001.raftlog";

fn entry(index: u64, batch: Vec<u8>) -> Entry {
    Entry { position: Position { term: 1, index: BatchIndex(index) }, batch: batch.into() }
}

fn write(log: &mut Log, kernel: KernelId, entries: Vec<Entry>) {
    let (id, label) = (WriteId(0), "label".into());
    log.write(&[Write { id, kernel, clear: true, cut: None, entries, label }]).unwrap();
}

/// Another kernel writes about so many files full, all of it garbage.
fn fill_files(log: &mut Log, count: usize) {
    (0..4 * count).for_each(|_| write(log, KernelId(0), vec![entry(1, vec![7; 1000])]));
}

/// The quiet kernel has so many entries that the engine would rather wait for a cut than move them.
fn begin(root: &Path) -> (Log, Vec<Entry>) {
    let (mut log, _) = open_log(root).unwrap();
    let entries: Vec<_> = (1..=40).map(|index| entry(index, b"quiet".into())).collect();
    write(&mut log, QUIET, entries.clone());
    (log, entries)
}

fn until_freed(root: &Path, mut act: impl FnMut()) {
    let began = Instant::now();
    while root.join(FIRST_FILE).exists() {
        assert!(began.elapsed() < Duration::from_secs(60), "the first file is never freed");
        act();
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_node_that_restarts_often_frees_its_files() {
    let root = tempfile::tempdir().unwrap();
    let (log, entries) = begin(root.path());
    drop(log);
    (0..6).for_each(|_| fill_files(&mut open_log(root.path()).unwrap().0, 3));
    assert!(!root.path().join(FIRST_FILE).exists());
    assert_eq!(open_log(root.path()).unwrap().1[&QUIET].1, entries);
}

#[test]
fn a_rotten_entry_is_written_anew_from_memory_but_only_as_it_was() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, entries) = begin(root.path());
    let path = root.path().join(FIRST_FILE);
    let at = fs::read(&path).unwrap().windows(5).position(|it| it == b"quiet").unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"Q", at as u64).unwrap();
    fill_files(&mut log, 20);

    let mut flipped = entries.clone();
    flipped[9] = entry(10, b"quieT".into());
    let asked = std::cell::Cell::new(0);
    let in_memory =
        |_| if asked.replace(asked.get() + 1) == 0 { flipped.clone() } else { entries.clone() };
    until_freed(root.path(), || {
        fill_files(&mut log, 1);
        log.mend(in_memory).unwrap();
    });
    log.close().unwrap();
    assert_eq!(open_log(root.path()).unwrap().1[&QUIET].1, entries);
}

/// A read from the start of `/proc/self/mem` fails as one from a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn a_log_with_a_file_that_cannot_be_read_is_set_aside_unless_it_is_the_only_copy() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, _) = begin(root.path());
    fill_files(&mut log, 3);
    log.close().unwrap();
    fs::remove_file(root.path().join(FIRST_FILE)).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", root.path().join(FIRST_FILE)).unwrap();

    assert!(matches!(open_log(root.path()), Err(LogError::Damaged(..))));
    let (_, saved) = crate::open(root.path()).open_log(&[QUIET], OnDamage::SetAside).unwrap();
    assert!(saved[&QUIET].damaged && root.path().join("log.damaged").exists());
}

#[test]
fn a_copy_of_the_map_on_a_bad_sector_is_passed_over_but_not_taken_for_none() {
    let root = tempfile::tempdir().unwrap();
    let memo = crank_storage::Claim::new(root.path()).unwrap().memo();
    memo.write(&7).unwrap();
    std::fs::remove_file(root.path().join("map")).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", root.path().join("map")).unwrap();
    assert_eq!(memo.read().unwrap(), Some(7));
    std::fs::remove_file(root.path().join("map.copy")).unwrap();
    assert!(memo.read::<i32>().is_err());
}

#[test]
fn a_map_that_has_grown_is_saved_though_the_disk_takes_no_new_file() {
    let root = tempfile::tempdir().unwrap();
    let (memo, grown) = (crank_storage::Claim::new(root.path()).unwrap().memo(), "x".repeat(9999));
    memo.write(&"small").unwrap();
    let bytes = fs::metadata(root.path().join("map")).unwrap().len();
    std::os::unix::fs::symlink("/dev/full", root.path().join("map.draft")).unwrap();
    memo.write(&grown).unwrap();
    assert!(memo.write(&"x".repeat(1 << 20)).is_err());
    for copy in ["map", "map.copy"].map(|name| root.path().join(name)) {
        assert_eq!(memo.read().unwrap(), Some(grown.clone()));
        assert_eq!(fs::metadata(&copy).unwrap().len(), bytes);
        fs::remove_file(copy).unwrap();
    }
}

/// Sixteen kernels trade at uneven rates, and cut their logs as replicas do. All sizes are a 256th of the real ones.
#[test]
fn a_steady_load_is_seldom_written_twice() {
    const SCALE: u64 = 256;
    const CHECKPOINT_BYTES: u64 = (8 << 20) / SCALE;
    let (root, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let kernels: Vec<_> = (0..16).map(KernelId).collect();
    let real = LogSizes::for_replicas(kernels.len());
    let sizes =
        LogSizes { file_bytes: real.file_bytes / SCALE, total_bytes: real.total_bytes / SCALE };
    let folder = crate::open(root.path());
    let (mut log, _) = folder.open_log_with(&kernels, OnDamage::Refuse, sizes).unwrap();
    // For each kernel: its last checkpoint, and the bytes until its next.
    let (mut checkpoints, mut written) = ([(0, CHECKPOINT_BYTES); 16], 0);
    for index in 1..=5000 {
        let write = |(&kernel, (last, left)): (&KernelId, &mut (u64, u64))| {
            let bytes = [480, 240, 120, 120, 120, 120, 90, 60][kernel.0 as usize % 8];
            (*left, written) = (left.saturating_sub(bytes), written + bytes);
            let cut = (*left == 0).then(|| {
                *left = random.u64(CHECKPOINT_BYTES / 2..CHECKPOINT_BYTES * 3 / 2);
                BatchIndex(std::mem::replace(last, index - 1))
            });
            let (id, label) = (WriteId(0), Default::default());
            let entries = vec![entry(index, vec![7; bytes as usize])];
            Write { id, kernel, clear: false, cut, entries, label }
        };
        log.write(&Vec::from_iter(kernels.iter().zip(&mut checkpoints).map(write))).unwrap();
    }
    log.close().unwrap();
    let names = fs::read_dir(root.path().join("log")).unwrap().map(|it| it.unwrap().file_name());
    let numbers = names.filter_map(|it| it.to_str()?.strip_suffix(".rewrite")?.parse().ok());
    let moved = numbers.max().unwrap_or(0_u64) * sizes.file_bytes;
    assert!(moved < written / 10, "{moved} bytes of {written} were moved");
}

/// The engine then has more spare files than it means to keep, which one of its debug assertions takes for a bug.
#[test]
fn writes_that_fill_files_during_a_purge_do_not_fail_the_log() {
    let root = tempfile::tempdir().unwrap();
    let (mut log, entries) = begin(root.path());
    for index in 1..=1500 {
        // Entries are cut in bursts, so that a purge has many files to delete.
        let (cut, entries) =
            ((index % 20 == 0).then(|| BatchIndex(index - 1)), vec![entry(index, vec![7; 5000])]);
        let (id, kernel, label) = (WriteId(0), KernelId(0), "label".into());
        log.write(&[Write { id, kernel, clear: false, cut, entries, label }]).unwrap();
    }
    drop(log);
    assert_eq!(open_log(root.path()).unwrap().1[&QUIET].1, entries);
}
