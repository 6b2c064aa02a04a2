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

    /// The manifest goes first, so that what a crash leaves is only garbage and loose segments.
    pub(super) fn erase(&mut self) -> Result {
        // Its replica waits for the end, so a panic must leave the order standing.
        self.orders.push_front(Order::Erase);
        self.end_halt()?;
        self.end_check()?;
        self.delete_all(MANIFEST, &[PIECES, landmark::FOLDER, landmark::PIECES])?;
        // Otherwise the history stays, until the order is given again at the next start.
        if self.set_aside_unjoined()? && self.save_unconfirmed()? {
            self.delete_all(STORED, &[segment::FOLDER])?;
        }
        self.orders.pop_front();
        self.forget();
        self.erased = true;
        self.report(Report::Erased);
        Ok(())
    }

    fn delete_all(&mut self, file: &str, folders: &[&'static str]) -> Result {
        if self.store.get(file)?.is_some() {
            self.store.delete(file)?;
        }
        for folder in folders {
            self.list(folder)?.iter().flatten().try_for_each(|name| self.store.delete(name))?;
        }
        Ok(())
    }
}
