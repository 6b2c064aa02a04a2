//! Noticing that a project has changed.
//!
//! A project has tens of files, so we look at all of them a few times a second. Unlike the system's
//! notifications, that works on every file system, and with editors that save by renaming.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// What a build may read. Anything else, such as a cluster's data or a log, changes all the time.
const EXTENSIONS: [&str; 7] = ["rs", "toml", "ts", "mts", "js", "mjs", "json"];
const NOT_SOURCE: [&str; 2] = ["target", "node_modules"];

/// The size and time of each of a project's source files. If two are equal, nothing was saved between.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Sources(BTreeMap<PathBuf, (u64, Option<SystemTime>)>);

impl Sources {
    pub(crate) fn in_folder(folder: &Path) -> Self {
        let mut sources = Self::default();
        sources.add(folder);
        sources
    }

    /// A file that cannot be read is left out. The build will say why, if it matters.
    fn add(&mut self, folder: &Path) {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, name) = (entry.path(), entry.file_name());
            if name.as_encoded_bytes().starts_with(b".")
                || NOT_SOURCE.iter().any(|not| name == *not)
            {
                continue;
            }
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                self.add(&path);
            } else if path.extension().is_some_and(|found| EXTENSIONS.iter().any(|it| found == *it))
                && let Ok(metadata) = fs::metadata(&path)
            {
                self.0.insert(path, (metadata.len(), metadata.modified().ok()));
            }
        }
    }
}

#[test]
fn only_a_change_to_the_source_counts() {
    let folder = tempfile::tempdir().unwrap();
    let save = |path: &str, text: &str| {
        crank_forge::lay::file(&folder.path().join(path), text.as_bytes()).unwrap();
        Sources::in_folder(folder.path())
    };
    let before = save("src/lib.rs", "one");
    for other in ["target/built.rs", ".crank/cluster.json", "node_modules/a/b.js", "dev.log"] {
        assert_eq!(save(other, "anything"), before, "{other}");
    }
    let edited = save("src/lib.rs", "longer");
    assert!(edited != before && save("src/deep/new.ts", "") != edited);
}
