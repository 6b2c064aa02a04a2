//! The log's files, damaged. What opens must be the log as it once was, whole: an older one is what its
//! peers are witnesses to, but a mixture would go unnoticed.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, NodeId, Position, Write, WriteId};
use crank_storage::{Folder, Identity, LogSizes, OnDamage};

use crate::bend;
use crate::market::settings;

const KERNELS: [KernelId; 2] = [KernelId(0), KernelId(1)];
const SIZES: LogSizes = LogSizes { file_bytes: 1 << 10, total_bytes: 1 << 20 };

/// Each kernel's label and entries.
type State = [(Option<Bytes>, Vec<Entry>); 2];

struct Written {
    /// By their paths in the data folder.
    files: BTreeMap<PathBuf, Vec<u8>>,
    /// Before the first write, and after each.
    states: Vec<State>,
}

static WRITTEN: LazyLock<Written> = LazyLock::new(|| {
    let scratch = tempfile::tempdir().unwrap();
    let folder = folder(scratch.path());
    let (mut log, _) = folder.open_log_with(&KERNELS, OnDamage::Refuse, SIZES).unwrap();
    let mut states = vec![State::default()];
    for number in 1..=24 {
        let (mut state, kernel) = (states.last().unwrap().clone(), KERNELS[number as usize % 2]);
        let write = next_write(number, kernel, &state[kernel.0 as usize].1);
        log.write(std::slice::from_ref(&write)).unwrap();
        let (label, entries) = &mut state[kernel.0 as usize];
        apply(write, label, entries);
        states.push(state);
    }
    drop(log);
    let listed =
        fs::read_dir(scratch.path().join("log")).unwrap().map(|entry| entry.unwrap().path());
    let files = listed.chain([scratch.path().join("identity.json")]).map(|path| {
        let mut bytes = fs::read(&path).unwrap();
        bytes.truncate(2 * SIZES.file_bytes as usize);
        (path.strip_prefix(scratch.path()).unwrap().to_owned(), bytes)
    });
    Written { files: files.collect(), states }
});

pub fn open(choices: &mut Unstructured<'_>) -> Result<()> {
    let mut files = WRITTEN.files.clone();
    for _ in 0..choices.int_in_range(0..=3)? {
        let mut names: Vec<_> =
            files.keys().filter(|name| name.starts_with("log")).cloned().collect();
        let name = names.swap_remove(choices.choose_index(names.len())?);
        let file = files.remove(&name).unwrap();
        let other = files[choices.choose(&names)?].clone();
        let at = choices.int_in_range(0..=file.len().min(other.len()))?;
        match choices.int_in_range(0..=4)? {
            0 => {}
            // As when a recycled file keeps what it held before.
            1 => drop(files.insert(name, [&file[..at], &other[at..]].concat())),
            _ => drop(files.insert(name, bend::bytes(&file, choices)?)),
        }
    }
    let scratch = tempfile::tempdir().unwrap();
    fs::create_dir(scratch.path().join("log")).unwrap();
    files.iter().for_each(|(name, file)| fs::write(scratch.path().join(name), file).unwrap());

    let opened = folder(scratch.path()).open_log_with(&KERNELS, OnDamage::SetAside, SIZES);
    let (_, saved) = opened.expect("damage does not stop a node that has peers");
    if saved.values().all(|log| log.damaged) {
        return assert_changed(&files);
    }
    let found =
        KERNELS.map(|kernel| (saved[&kernel].label.clone(), saved[&kernel].entries.clone()));
    assert!(WRITTEN.states.contains(&found), "{found:#?}");
    if Some(&found) != WRITTEN.states.last() { assert_changed(&files) } else { Ok(()) }
}

fn assert_changed(files: &BTreeMap<PathBuf, Vec<u8>>) -> Result<()> {
    assert!(*files != WRITTEN.files, "an intact log has lost something");
    Ok(())
}

/// Appends two entries, sometimes over the last, and sometimes cuts.
fn next_write(number: u64, kernel: KernelId, entries: &[Entry]) -> Write {
    let last = entries.last().map_or(0, |entry| entry.position.index.0);
    let first = if number.is_multiple_of(5) { last } else { last + 1 };
    let entry = |index| Entry {
        position: Position { term: number, index: BatchIndex(index) },
        batch: vec![number as u8; 40].into(),
    };
    let cut = number.is_multiple_of(7).then(|| BatchIndex(last - 3));
    let (entries, label) = (vec![entry(first), entry(first + 1)], number.to_string().into());
    Write { id: WriteId(number), kernel, clear: false, cut, entries, label }
}

/// Does to a log in memory what a write does on disk.
pub fn apply(write: Write, label: &mut Option<Bytes>, entries: &mut Vec<Entry>) {
    let replaced = write.entries.first().map_or(BatchIndex(u64::MAX), |first| first.position.index);
    let is_kept = |index| !write.clear && Some(index) > write.cut && index < replaced;
    entries.retain(|entry| is_kept(entry.position.index));
    entries.extend(write.entries);
    *label = Some(write.label);
}

fn folder(path: &Path) -> Folder {
    Folder::open(path, &Identity { cluster: "fuzz".into(), node: NodeId(1), settings: settings() })
        .unwrap()
}
