//! Noticing the changes to source files that Cargo does not.
//!
//! Cargo goes by times, so it takes a file that was replaced with an older one for unchanged. The compiler leaves a `.d` file
//! with each thing that it builds, which names its outputs and its sources. Beside that we keep a digest of those sources.
//! What a build script says that it reads counts among the script's sources.

use std::collections::BTreeSet;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::cargo::cargo_home;
use crate::error::{At, Error};
use crate::{TARGET, lay};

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
        if list.file_name()?.to_str()?.starts_with("build_script_") {
            let inputs = sources.first().and_then(|script| inputs_of(script, &list));
            sources.extend(inputs.into_iter().flatten());
        }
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

/// The files that a build script has named with `rerun-if-changed`, or else all of its package's, as Cargo has it.
///
/// The script is built in `PROFILE/build/PACKAGE-HASH`. What it printed is in another such folder, there or under the target's name.
fn inputs_of(script: &Path, list: &Path) -> Option<BTreeSet<PathBuf>> {
    let package = script.ancestors().find(|folder| folder.join("Cargo.toml").exists())?;
    let name_of =
        |folder: &Path| Some(folder.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
    let (name, profile) = (name_of(list.parent()?), list.ancestors().nth(3)?);
    let scratch = profile.parent()?;
    let builds =
        [profile, &scratch.join(TARGET).join(profile.file_name()?)].map(|it| it.join("build"));
    let runs = builds.iter().flat_map(|it| entries(it)).filter(|run| name_of(run) == name);
    let mut found = BTreeSet::new();
    for printed in runs.filter_map(|run| fs::read(run.join("output")).ok()) {
        let printed = String::from_utf8_lossy(&printed);
        let orders = || printed.lines().filter_map(|it| it.strip_prefix("cargo:"));
        let orders = || orders().map(|order| order.trim_start_matches(':'));
        let is_silent = !orders().any(|order| order.starts_with("rerun-if-"));
        let named = orders().filter_map(|order| order.strip_prefix("rerun-if-changed="));
        for path in named.chain(is_silent.then_some("")) {
            add_files(&package.join(path), scratch, &mut found);
        }
    }
    Some(found)
}

/// Leaves out what is hidden, the folders that builds write to, and links to folders, which may lead in a circle.
fn add_files(path: &Path, scratch: &Path, found: &mut BTreeSet<PathBuf>) {
    if !path.is_dir() {
        found.insert(path.to_owned());
    }
    for entry in entries(path) {
        let is_hidden = entry.file_name().is_some_and(|it| it.to_string_lossy().starts_with('.'));
        let is_built = scratch.starts_with(&entry) || entry.join("CACHEDIR.TAG").exists();
        if !(is_hidden || is_built || entry.is_symlink() && entry.is_dir()) {
            add_files(&entry, scratch, found);
        }
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
