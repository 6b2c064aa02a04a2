//! The notices of the crates and npm packages that are compiled into `crank`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::Value;
use walkdir::WalkDir;

use crate::shell::{cargo, read};
use crate::{console, npm};

const PREAMBLE: &str = "\
crank is built from the libraries below. The notices that they carry follow the list.
Where a library offers a choice that includes the GPL, as Zstandard does, crank uses the other licence.

";
const NOTICE_NAMES: [&str; 5] = ["LICENSE", "LICENCE", "COPYING", "COPYRIGHT", "NOTICE"];

/// A library's folder, and its manifest. Cargo and npm use the same names for what is read from it.
type Library = (PathBuf, Value);

/// Lists every library, and then gives each distinct notice once, under the libraries that carry it.
pub fn third_party() -> Result<String> {
    let mut text = PREAMBLE.to_owned();
    let mut notices: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
    for (folder, manifest) in crates()?.into_iter().chain(console_packages()?) {
        let field = |name: &str| manifest[name].as_str().unwrap_or_default();
        let library = format!("{} {}", field("name"), field("version"));
        text += &format!("{library} ({}) {}\n", field("license"), field("repository"));
        for notice in notices_in(&folder)? {
            notices.entry(notice).or_default().insert(library.clone());
        }
    }
    for (notice, libraries) in notices {
        let libraries = Vec::from_iter(libraries).join(", ");
        text += &format!("\n{:=<80}\n{libraries}\n\n{notice}\n", "");
    }
    Ok(text)
}

fn crates() -> Result<Vec<Library>> {
    // Only `tree` can leave out what tests and other programs use, and only `metadata` gives folders.
    let mut tree = cargo(&["tree", "--locked", "--package=crank", "--edges=normal"]);
    let tree = read(tree.arg("--prefix=none"))?;
    let used: BTreeSet<_> = tree
        .lines()
        .filter_map(|line| line.split_once(" v"))
        .filter_map(|(name, rest)| Some((name, rest.split(' ').next()?)))
        .collect();

    let mut metadata = cargo(&["metadata", "--locked", "--format-version=1"]);
    let metadata: Value = read(metadata.arg("--filter-platform=host-tuple"))?.parse()?;
    let library = |package: &Value| {
        let is_used = used.contains(&(package["name"].as_str()?, package["version"].as_str()?));
        let is_ours = package["source"].is_null();
        let folder = Path::new(package["manifest_path"].as_str()?).parent()?;
        (is_used && !is_ours).then(|| (folder.to_owned(), package.clone()))
    };
    let packages = metadata["packages"].as_array().context("cargo lists no packages")?;
    Ok(packages.iter().filter_map(library).collect())
}

fn console_packages() -> Result<Vec<Library>> {
    npm::install(console::FOLDER)?;
    let list = ["ls", "--all", "--omit=dev", "--parseable"];
    let folders = read(&mut npm::npm(console::FOLDER, &list))?;
    let library = |folder: &str| {
        let folder = PathBuf::from(folder);
        let manifest = fs::read_to_string(folder.join("package.json"))?.parse()?;
        Ok((folder, manifest))
    };
    // The first is the console itself.
    folders.lines().skip(1).map(library).collect()
}

/// Looks at every depth, since a crate may carry a C library with a licence of its own.
fn notices_in(folder: &Path) -> Result<Vec<String>> {
    let mut notices = Vec::new();
    for entry in WalkDir::new(folder) {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().to_uppercase();
        let is_notice =
            NOTICE_NAMES.iter().any(|it| name.starts_with(it)) && !name.ends_with(".RS");
        if is_notice && entry.file_type().is_file() {
            notices.push(String::from_utf8_lossy(&fs::read(entry.path())?).trim_end().to_owned());
        }
    }
    Ok(notices)
}
