//! The data folder and the log, on real files.

mod folder;
mod leftovers;
mod log;
mod model;
mod old_files;
mod store;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crank_kernel::Settings;
use crank_node::NodeId;
use crank_storage::{Folder, Identity};

/// Every file under a folder, by its path from there.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn identity() -> Identity {
    Identity { cluster: "test".into(), node: NodeId(1), settings: Settings::new(4) }
}

fn open(path: &Path) -> Folder {
    Folder::open(path, &identity()).unwrap()
}

/// What a crash would leave just now. Reads until the log's purger has held still.
fn snapshot(root: &Path) -> Files {
    fn walk(root: &Path, folder: &Path, files: &mut Files) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                walk(root, &path, files);
            } else if let Ok(bytes) = fs::read(&path) {
                files.insert(path.strip_prefix(root).unwrap().to_owned(), bytes);
            }
        }
    }
    let mut before = Files::new();
    loop {
        let mut files = Files::new();
        walk(root, root, &mut files);
        if files == before {
            return files;
        }
        before = files;
    }
}

fn folder_of(files: &Files) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    root
}
