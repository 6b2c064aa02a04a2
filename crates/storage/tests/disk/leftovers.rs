//! What a failed rotation leaves. The engine begins a next file, cannot write its header, and goes on in the
//! old one. So that one ends in zeros or in a torn write at the next crash, though it is not the newest.

use std::path::PathBuf;

use crate::Files;
use crate::log::{Ending, recover};

const HEADER_BYTES: usize = 69;

/// The files of one of the engine's queues, oldest first.
fn queue(files: &Files, extension: &str) -> Vec<PathBuf> {
    files.keys().filter(|path| path.extension() == Some(extension.as_ref())).cloned().collect()
}

fn add_file(files: &mut Files, extension: &str, bytes: &[u8]) {
    let newest = queue(files, extension).pop().unwrap();
    let number: u64 = newest.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    files.insert(newest.with_file_name(format!("{:016}.{extension}", number + 1)), bytes.into());
}

/// A header that is cut short anywhere, alone or in room that was set aside for it; a recycled file, which
/// still has its old writes; and whatever was on the disk before.
fn leftovers(files: &Files) -> Vec<Vec<u8>> {
    let recycled = &files[&queue(files, "raftlog")[0]];
    let cut_short = (0..=HEADER_BYTES).flat_map(|length| {
        let mut padded = recycled[..length].to_vec();
        padded.resize(HEADER_BYTES, 0);
        [recycled[..length].to_vec(), padded]
    });
    let garbage = [&recycled[..HEADER_BYTES - 8], &[0xa5; 100]].concat();
    cut_short.chain([recycled.clone(), vec![0; 4096], garbage]).collect()
}

#[test]
fn a_log_opens_whatever_a_failed_rotation_has_left() {
    let ending = Ending::new();
    let [.., (_, logs_before), (after, logs)] = &ending.moments[..] else { unreachable!() };
    let last_write = ending.extent(3);
    for leftover in leftovers(after) {
        for extension in ["raftlog", "rewrite"] {
            let mut files = after.clone();
            add_file(&mut files, extension, &leftover);
            assert_eq!(recover(&files).as_ref(), Some(logs), "{extension} {leftover:?}");
            files.get_mut(&ending.file).unwrap().truncate(last_write.start + last_write.len() / 2);
            assert_eq!(recover(&files).as_ref(), Some(logs_before), "{extension} {leftover:?}");
        }
    }
}

#[test]
fn a_log_opens_after_several_failed_rotations_and_again_after_that() {
    let ending = Ending::new();
    let (after, logs) = &ending.moments[3];
    let (leftovers, mut random) = (leftovers(after), fastrand::Rng::with_seed(1));
    for _ in 0..30 {
        let mut files = after.clone();
        (0..3).for_each(|_| add_file(&mut files, "raftlog", random.choice(&leftovers).unwrap()));
        let root = crate::folder_of(&files);
        for _ in 0..2 {
            assert_eq!(&crate::log::open_log(root.path()).unwrap().1, logs);
        }
    }
}

#[test]
fn a_failed_rotation_hides_no_damage_to_a_synced_write() {
    let ending = Ending::new();
    let after = &ending.moments[3].0;
    let older = queue(after, "raftlog").into_iter().nth_back(1).unwrap();
    for leftover in leftovers(after).iter().rev().take(6) {
        let mut files = after.clone();
        add_file(&mut files, "raftlog", leftover);
        let places = [
            (&ending.file, 0),
            (&ending.file, ending.extent(2).end - 1),
            (&older, after[&older].len() - 1),
        ];
        for (path, at) in places {
            let mut files = files.clone();
            files.get_mut(path).unwrap()[at] ^= 1;
            assert_eq!(recover(&files), None, "byte {at} of {path:?}");
        }
    }
}

/// A purge keeps its oldest files as spares, under their names, and deletes those that follow.
#[test]
fn spare_files_before_a_gap_are_freed_once_the_log_is_found_sound() {
    let ending = Ending::new();
    let (mut files, logs) = ending.moments[3].clone();
    let oldest = queue(&files, "raftlog").remove(0);
    let path = |number: u64, extension| oldest.with_file_name(format!("{number:016}.{extension}"));
    let skipped = [path(1, "raftlog"), path(2, "raftlog"), path(1, "raftlog.reserved")];
    assert!(oldest > path(3, "raftlog"));
    for path in skipped.iter().cloned().chain([path(3, "raftlog.reserved")]) {
        files.insert(path, files[&oldest].clone());
    }
    let root = crate::folder_of(&files);
    assert_eq!(crate::log::open_log(root.path()).unwrap().1, logs);
    assert_eq!(skipped.map(|path| root.path().join(path).exists()), [false; 3]);

    files.get_mut(&ending.file).unwrap()[0] ^= 1;
    assert_eq!(recover(&files), None);
}
