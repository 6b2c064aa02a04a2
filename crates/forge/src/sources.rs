//! Noticing the changes to source files that Cargo does not.
//!
//! Cargo goes by times, so it takes a file that was replaced with an older one for unchanged. The compiler leaves a `.d` file
//! with each thing that it builds, which names its outputs and its sources. Beside that we keep a digest of those sources.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::cargo::cargo_home;
use crate::error::{At, Error};
use crate::lay;

/// What one run of the compiler wrote and read.
struct Unit {
    /// Its `.d` file.
    list: PathBuf,
    outputs: Vec<PathBuf>,
    /// Without those of packages that Cargo has fetched, which never change.
    sources: Vec<PathBuf>,
}

/// Removes whatever was built from other text than its sources now have, so that Cargo builds it again.
pub(crate) fn discard_stale(scratch: &Path, workspace: &Path) -> Result<(), Error> {
    for unit in units(scratch, workspace)? {
        if fs::read(unit.digest_path()).ok() == Some(unit.digest().into()) {
            continue;
        }
        for path in unit.outputs.iter().chain([&unit.digest_path(), &unit.list]) {
            match fs::remove_file(path) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error).at(path),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Notes the sources of whatever has been built since [`discard_stale`].
pub(crate) fn note_built(scratch: &Path, workspace: &Path) -> Result<(), Error> {
    let is_new = |unit: &Unit| !unit.digest_path().exists();
    let mut new = units(scratch, workspace)?.into_iter().filter(is_new);
    new.try_for_each(|unit| lay::file(&unit.digest_path(), &unit.digest()))
}

/// Those with sources that can change.
fn units(folder: &Path, workspace: &Path) -> Result<Vec<Unit>, Error> {
    let mut found = Vec::new();
    for entry in folder.read_dir().at(folder)? {
        let entry = entry.at(folder)?;
        let path = entry.path();
        if entry.file_type().at(&path)?.is_dir() {
            found.extend(units(&path, workspace)?);
        } else if path.extension().is_some_and(|ending| ending == "d") {
            found.extend(Unit::read(path, workspace).filter(|unit| !unit.sources.is_empty()));
        }
    }
    Ok(found)
}

impl Unit {
    /// Each output has a line `OUTPUT: SOURCES`, and then each source a line `SOURCE:`.
    fn read(list: PathBuf, workspace: &Path) -> Option<Self> {
        let (text, fetched) = (fs::read_to_string(&list).ok()?, cargo_home());
        let (mut outputs, mut sources) = (Vec::new(), Vec::new());
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            if let Some(source) = line.strip_suffix(':') {
                sources.push(workspace.join(source.replace("\\ ", " ")));
            } else if let Some((output, _)) = line.split_once(": ") {
                // By its name alone, since the folder may have been moved or copied.
                outputs.push(list.with_file_name(Path::new(output).file_name()?));
            }
        }
        sources.retain(|source| !source.starts_with(&fetched));
        Some(Self { list, outputs, sources })
    }

    fn digest_path(&self) -> PathBuf {
        self.list.with_extension("digest")
    }

    fn digest(&self) -> [u8; 8] {
        let mut hasher = DefaultHasher::new();
        self.sources.iter().for_each(|source| fs::read(source).ok().hash(&mut hasher));
        hasher.finish().to_le_bytes()
    }
}
