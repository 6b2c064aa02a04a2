//! Finding out what is on the disk, and erasing it.
//!
//! A folder that the disk fails to list is not an empty one. Without the list of its history an archive waits, and
//! erases none of it. The other lists only serve to tidy up, which can wait too. If the error lasts, the
//! [next start](crate::sweep) moves that folder aside.

use crank_kernel::BatchIndex;
use crank_node::archive::{Order, Report};

use super::checking::UNCHECKED;
use super::joining::GIVEN_UP;
use super::{Archive, Remark, Result, rereading};
use crate::checkpoint::{MANIFEST, Manifest, PIECES, landmark};
use crate::segment::{self, Span};
use crate::stored::{STORED, Stored};
use crate::{StoreError, UNREADABLE};

/// How far an erasure has come.
#[derive(PartialEq, Eq)]
pub(super) enum Erasure {
    LacksRoom,
    Done,
}

impl Archive {
    /// Says whether it now knows what is on the disk.
    pub(super) fn open(&mut self) -> Result<bool> {
        let Some(names) = self.list(segment::FOLDER)? else { return Ok(false) };
        self.history = names.iter().filter_map(|name| Span::parse(name)).collect();
        self.history.set_stored(Stored::on(&*self.store)?);
        self.unread = rereading::unread(&self.list(GIVEN_UP)?.unwrap_or_default());
        self.checked = self.store.get(UNCHECKED)?.map(|_| BatchIndex(0)).or(self.checked);
        self.read_manifest()?;
        self.opened = true;
        Ok(true)
    }

    /// The files in a folder, unless the disk fails to list it.
    pub(super) fn list(&mut self, folder: &'static str) -> Result<Option<Vec<String>>> {
        match self.store.list(folder) {
            Err(StoreError::Unlistable(_)) => {
                if self.unlisted.insert(folder) {
                    self.remark(Remark::Damaged(format!("{folder}/")));
                }
                Ok(None)
            }
            names => {
                self.unlisted.remove(folder);
                Ok(Some(names?))
            }
        }
    }

    pub(super) fn read_manifest(&mut self) -> Result {
        let file = self.store.get(MANIFEST)?;
        self.is_manifest_unread = file == Some(UNREADABLE);
        match file.map(|file| Manifest::decode(self.config.kernel, &file)) {
            Some(Ok(manifest)) => self.kept = manifest,
            Some(Err(_)) => self.remark(Remark::Damaged(MANIFEST.into())),
            None => {}
        }
        Ok(())
    }

    /// The pieces go first, which makes room to set segments aside. The manifest says which those are, so it stays until
    /// that is done. If the room is too little, each tick tries again, and so does the next start.
    pub(super) fn erase(&mut self) -> Result {
        // Its replica waits for the end, so a panic must leave the order standing.
        self.orders.push_front(Order::Erase);
        let is_done = self.delete_everything()?;
        self.orders.pop_front();
        self.note_erasure(is_done);
        self.report(Report::Erased);
        Ok(())
    }

    pub(super) fn resume_erasure(&mut self) -> Result {
        self.delete_everything().map(|is_done| self.note_erasure(is_done))
    }

    fn note_erasure(&mut self, is_done: bool) {
        self.forget();
        self.erasure = Some(if is_done { Erasure::Done } else { Erasure::LacksRoom });
    }

    /// Says whether there was room.
    fn delete_everything(&mut self) -> Result<bool> {
        self.end_halt()?;
        self.end_check()?;
        self.delete_all(&[], &[landmark::FOLDER, landmark::PIECES, PIECES])?;
        let room = self.set_aside_unjoined()? && self.save_unconfirmed()?;
        if room {
            self.delete_all(&[MANIFEST, STORED], &[segment::FOLDER])?;
        }
        Ok(room)
    }

    fn delete_all(&mut self, files: &[&str], folders: &[&'static str]) -> Result {
        for file in files {
            if self.store.get(file)?.is_some() {
                self.store.delete(file)?;
            }
        }
        for folder in folders {
            self.list(folder)?.iter().flatten().try_for_each(|name| self.store.delete(name))?;
        }
        Ok(())
    }
}
