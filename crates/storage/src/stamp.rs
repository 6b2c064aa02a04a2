//! Tells a running node that its data folder is no longer the one that it has written.
//!
//! A node reads its log only as it starts. So it would go on confirming writes into a folder that has been
//! emptied, swapped or rolled back. The stamp is the date of an empty file, which takes no room on a full disk.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// A mark in a data folder that no earlier copy of it has.
pub struct Stamp {
    path: PathBuf,
    file: File,
    made: Metadata,
}

impl Stamp {
    /// Stamps a folder.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let path = folder.join("stamp");
        let file = File::create(&path)?;
        file.set_modified(SystemTime::now())?;
        Ok(Self { path, made: file.metadata()?, file })
    }

    /// Stamps it again, so that every copy made so far is outdated.
    pub fn renew(&mut self) -> io::Result<()> {
        self.file.set_modified(SystemTime::now())?;
        self.made = self.file.metadata()?;
        Ok(())
    }

    /// Whether the folder has another stamp now, or none. A disk that cannot be read shows nothing.
    pub fn is_gone(&self) -> bool {
        let mark = |it: &Metadata| (it.dev(), it.ino(), it.modified().ok());
        match fs::metadata(&self.path) {
            Ok(found) => mark(&found) != mark(&self.made),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }
}

#[test]
fn a_stamp_is_gone_once_an_earlier_copy_is_put_back_in_any_way() {
    for change in ["cp -a copy/. data", "mv data away && mv copy data", "rm data/*"] {
        let root = tempfile::tempdir().unwrap();
        let run = |line| {
            let mut shell = std::process::Command::new("sh");
            assert!(shell.args(["-c", line]).current_dir(&root).status().unwrap().success());
        };
        run("mkdir data");
        let mut stamp = Stamp::new(&root.path().join("data")).unwrap();
        run("cp -a data copy");
        stamp.renew().unwrap();
        assert!(!stamp.is_gone());
        run(change);
        assert!(stamp.is_gone(), "{change}");
    }
}
