//! A replica's archive as it was before a recovery. The new one takes over its history by hard links, which need no room.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crank_kernel::{BatchIndex, KernelId};

use crate::checkpoint::landmark;
use crate::folder::{KERNELS, create_durably, sync};
use crate::segment::{self, Segment};
use crate::stored::{STORED, Stored};
use crate::{ObjectStore, Store, StoreError, Summary, reader};

/// One kernel's part of a data folder that was [set aside](crate::Claim::set_data_aside).
pub struct OldArchive {
    kernel: KernelId,
    path: PathBuf,
    store: ObjectStore,
}

impl OldArchive {
    /// Nothing if that folder never held the kernel.
    pub fn open(aside: &Path, kernel: KernelId) -> Result<Option<Self>, StoreError> {
        let path = aside.join(KERNELS).join(kernel.to_string());
        let store = path.try_exists()?.then(|| ObjectStore::open(&path)).transpose()?;
        Ok(store.map(|store| Self { kernel, path, store: store.own() }))
    }

    /// Gives the archive in a data folder the segments and landmarks up to the end of a summary, and the note of what was
    /// pruned before those. It can be cut short and done again.
    pub fn pass_on(&self, data_dir: &Path, end: &Summary) -> Result<(), StoreError> {
        let to = data_dir.join(KERNELS).join(self.kernel.to_string());
        let mut spans = reader::spans(&self.store)?;
        spans.retain(|it| it.last <= end.batch);
        // Its name would pass all before it off as history. After a gap, they are checked as that is filled.
        if let Some(&last) = spans.last().filter(|it| it.last == end.batch) {
            let file = self.store.get(&last.name())?.unwrap_or_default();
            let segment = Segment::decode_as(self.kernel, last, &file);
            spans.pop_if(|_| !segment.is_ok_and(|it| it.digest() == end.digest));
        }
        let landmarks = landmark::list(&self.store)?.into_iter().filter(|&it| it <= end.batch);
        self.link((segment::FOLDER, spans.iter().map(|it| it.name())), &to)?;
        self.link((landmark::PIECES, self.store.list(landmark::PIECES)?), &to)?;
        self.link((landmark::FOLDER, landmarks.map(landmark::name)), &to)?;

        // Peers fetch what is here, so that they do not depend on a store that may be down.
        let mut stored = Stored::on(&self.store)?;
        stored.truncate(spans.iter().rev().fold(end.batch, |lacked, span| {
            if span.last == lacked { BatchIndex(span.first.0 - 1) } else { lacked }
        }));
        ObjectStore::open(to)?.put(STORED, stored.encode())
    }

    /// The folder is synced only once, since a long history has many files.
    fn link(
        &self,
        (folder, names): (&str, impl IntoIterator<Item = String>),
        to: &Path,
    ) -> Result<(), StoreError> {
        create_durably(&to.join(folder))?;
        for name in names {
            match fs::hard_link(self.path.join(&name), to.join(&name)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    // The file system has no links, and a copy may not fit.
                    fs::rename(self.path.join(&name), to.join(&name))?;
                }
                _ => {}
            }
        }
        Ok(sync(&to.join(folder))?)
    }
}
