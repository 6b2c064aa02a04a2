//! Putting files in place, for tools that others may be running at the same time.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use include_dir::{Dir, File};

use crate::error::{At, Error};

/// Gives a file these contents in one step, so that whoever reads it sees all of the old or the new.
///
/// A file that has them already is left alone, or whatever is built from it would be built again.
pub fn file(path: &Path, contents: &[u8]) -> Result<(), Error> {
    static DRAFTS: AtomicU64 = AtomicU64::new(0);
    if fs::read(path).is_ok_and(|present| present == contents) {
        return Ok(());
    }
    let folder = path.parent().expect("a file is in a folder");
    let number = DRAFTS.fetch_add(1, Ordering::Relaxed);
    let draft = folder.join(format!(".draft-{}-{number}", std::process::id()));
    fs::create_dir_all(folder).at(folder)?;
    fs::write(&draft, contents).at(&draft)?;
    fs::rename(&draft, path).at(path)
}

/// Lays every file of a folder that the program carries.
pub fn folder(path: &Path, carried: &Dir<'_>) -> Result<(), Error> {
    files(carried).into_iter().try_for_each(|it| file(&path.join(it.path()), it.contents()))
}

/// The files of a carried folder, at any depth.
pub fn files<'a>(carried: &Dir<'a>) -> Vec<&'a File<'a>> {
    carried.files().chain(carried.dirs().flat_map(files)).collect()
}
