//! All of a kernel's [runs](super::run), and how each gets from memory to the disk.
//!
//! A run begins and expires at the same batch on every replica. What lies between is each replica's own affair:
//!
//! 1. The next checkpoint packs it into files.
//! 2. Its keys are *listed* in the [`Directory`], a few with each batch. Its pages are then no longer needed.
//! 3. Once the checkpoint is on disk, the copy of its files in memory goes too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::directory::Directory;
use super::expired::{ExpiredRuns, PastUse};
use super::items::Items;
use super::run::{Packed, Prefix, Run, prefix};
use super::{Known, PAGE_BYTES, Page};
use crate::checkpoint::changes::Register;
use crate::checkpoint::stored::Stored;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{BatchIndex, Fault, Files, KeyDigest, Time};

/// A restore holds the indexes of so many runs at once.
const RUNS_LISTED_TOGETHER: usize = 32;

/// A key is looked for in so many runs without a directory.
const RUNS_SEARCHED_MAX: usize = 2;

/// A step of listing takes a few microseconds, and a run has at most 256.
const STEPS_A_BATCH_MAX: usize = 32;

pub(super) struct Runs {
    runs: BTreeMap<u64, Run>,
    next_number: Register<(), u64>,
    /// Derived: the order in which they expire.
    expiry: BTreeSet<(Time, u64)>,
    /// The first run that the last checkpoint did not know of, and how large those from there on are.
    first_unsaved: u64,
    unsaved_bytes: u64,
    /// Those of its runs that have expired since.
    expired: Vec<(u64, Run)>,
    remnants: ExpiredRuns,

    files: Option<Arc<dyn Files>>,
    directory: Directory,
    /// That leaves out the runs before this one, since their files are remote. They get their own if a key needs it.
    first_read: u64,
    unread_directory: OnceLock<Directory>,
    /// No UUIDv7 in either was made later.
    newest_made: Option<Time>,
    /// The runs before this one are listed, and the others are drafts.
    first_unlisted: u64,
    /// Its keys that have yet to be listed, in order, once that has begun.
    unlisted_keys: Option<Vec<(u64, Prefix)>>,
    /// The listed runs whose files are still in memory.
    held: VecDeque<u64>,
    /// Pages with a large result that were read for an answer, so that further repeats share them.
    lent: Mutex<BTreeMap<(u64, u16), Stored>>,
}

impl Runs {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let (mut runs, mut contents) = (BTreeMap::new(), saved.take_files()?);
        for (key, mut packed) in saved.take::<[u8; 8], Packed>(Section::KeyRuns)? {
            packed
                .files_mut()
                .into_iter()
                .for_each(|file| file.hold(contents.remove(&file.name())));
            runs.insert(u64::from_be_bytes(key), Run::Packed(Arc::new(packed)));
        }
        let remnants = ExpiredRuns::restore(saved, &mut contents)?;
        let next_number = saved.take::<(), u64>(Section::NextKeyRun)?.remove(&());
        let next_number = Register::new(Section::NextKeyRun, (), next_number);
        if !contents.is_empty() || runs.range(*next_number..).next().is_some() {
            return Err(Fault::Damaged("the runs of keys do not fit together".into()));
        }
        let is_held = |run: &Run| run.packed().files().iter().any(|file| file.is_held());
        let mut restored = Self {
            expiry: runs.iter().map(|(&number, run)| (run.latest(), number)).collect(),
            first_unsaved: *next_number,
            unsaved_bytes: 0,
            expired: Vec::new(),
            remnants,
            files: saved.files(),
            directory: Directory::default(),
            first_read: 0,
            unread_directory: OnceLock::new(),
            newest_made: runs.values().filter_map(|run| run.packed().newest_made()).max(),
            first_unlisted: *next_number,
            unlisted_keys: None,
            held: runs.iter().filter(|(_, run)| is_held(run)).map(|(&number, _)| number).collect(),
            lent: Mutex::default(),
            runs,
            next_number,
        };
        if restored.files.as_ref().is_some_and(|files| files.are_remote()) {
            restored.first_read = restored.first_unlisted;
        } else {
            restored.directory = restored.list_before(restored.first_unlisted)?;
        }
        Ok(restored)
    }

    fn list_before(&self, end: u64) -> Result<Directory, Fault> {
        let (mut directory, mut shards) = (Directory::default(), BTreeMap::<usize, Vec<_>>::new());
        for some in Vec::from_iter(self.runs.range(..end)).chunks(RUNS_LISTED_TOGETHER) {
            for &(&number, run) in some {
                let keys = keys_of(number, run.packed(), self.files.as_deref())?;
                for part in keys.chunk_by(|one, other| shard_of(one) == shard_of(other)) {
                    shards.entry(shard_of(&part[0])).or_default().extend_from_slice(part);
                }
            }
            for keys in shards.values_mut() {
                directory.add(keys)?;
                keys.clear();
            }
        }
        Ok(directory)
    }

    /// Which of the runs that the restore has left unread may have a key. A recent UUIDv7 rules out nearly all.
    fn unread_runs(&self, prefix: Prefix, made: Option<Time>) -> Result<Vec<u64>, Fault> {
        if let Some(directory) = self.unread_directory.get() {
            return Ok(directory.runs(prefix));
        }
        let unread = self.runs.range(..self.first_read);
        let possible = unread.filter(|(_, run)| made <= run.packed().newest_made());
        let numbers = Vec::from_iter(possible.map(|(&number, _)| number));
        if numbers.len() <= RUNS_SEARCHED_MAX {
            return Ok(numbers);
        }
        let directory = self.list_before(self.first_read)?;
        Ok(self.unread_directory.get_or_init(|| directory).runs(prefix))
    }

    pub fn len(&self) -> usize {
        self.runs.len()
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    pub fn add(&mut self, first_page: u64, pages: Vec<Page>) {
        self.unsaved_bytes += pages.iter().map(|page| page.items.len() as u64).sum::<u64>();
        let run = Run::new(*self.next_number, first_page, pages);
        self.expiry.insert((run.latest(), *self.next_number));
        self.runs.insert(*self.next_number, run);
        *self.next_number += 1;
    }

    pub fn expire(&mut self, has_expired: impl Fn(Time) -> bool) {
        while let Some(&(_, number)) = self.expiry.first().filter(|first| has_expired(first.0)) {
            self.expiry.pop_first();
            let run = self.runs.remove(&number).expect("it has not expired before");
            let is_saved = number < self.first_unsaved;
            match run.is_dated() {
                true => self.remnants.count_dated(),
                false => self.remnants.keep(number, run.packed(), is_saved),
            }
            self.expired.extend(is_saved.then_some((number, run)));
            if number == self.first_unlisted {
                self.unlisted_keys = None;
            }
            if self.runs.is_empty() {
                self.directory = Directory::default();
            }
        }
    }

    /// Whether a key without a date has ended by that batch, in a run that has expired.
    pub fn expired_use(&self, digest: KeyDigest, by: BatchIndex) -> Result<PastUse, Fault> {
        let has_all = self.runs.len() as u64 + self.remnants.len() == *self.next_number;
        Ok(match self.remnants.has(prefix(digest), by, self.files.as_deref())? {
            true => PastUse::Likely,
            false if has_all => PastUse::No,
            false => PastUse::Unknown,
        })
    }

    /// Looks among the listed runs. `made` is the key's own time, if it is known to be a UUIDv7.
    pub fn find(
        &self,
        digest: KeyDigest,
        made: Option<Time>,
        is_kept: impl Fn(Time) -> bool,
    ) -> Result<Option<Known>, Fault> {
        if made > self.newest_made {
            return Ok(None);
        }
        let prefix = prefix(digest);
        for number in self.unread_runs(prefix, made)?.into_iter().chain(self.directory.runs(prefix))
        {
            let Some(run) = self.runs.get(&number).map(Run::packed) else { continue };
            let mut entries = run.index().entries(prefix..=prefix, self.files.as_deref())?;
            entries.dedup();
            for (_, place) in entries {
                let page = [self.page(number, run, place)?];
                if let Some(known) = Items(&page).find(digest, &is_kept)? {
                    return Ok(Some(known));
                }
            }
        }
        Ok(None)
    }

    fn page(&self, number: u64, run: &Packed, place: u16) -> Result<Stored, Fault> {
        let mut lent = self.lent.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(page) = lent.get(&(number, place)) {
            return Ok(page.clone());
        }
        let page = run.page(place, self.files.as_deref())?;
        if page.len() > 2 * PAGE_BYTES {
            lent.retain(|_, page| page.is_shared());
            lent.insert((number, place), page.clone());
        }
        Ok(page)
    }

    /// The first page whose keys [`find`](Self::find) may miss.
    pub fn first_unlisted_page(&self) -> u64 {
        let mut drafts = self.runs.range(self.first_unlisted..);
        drafts.find_map(|(_, run)| run.first_page()).unwrap_or(u64::MAX)
    }

    /// Frees some memory after a batch in which so many keys have ended, and so keeps ahead of them.
    pub fn tidy(&mut self, keys: usize) -> Result<(), Fault> {
        for _ in 0..STEPS_A_BATCH_MAX.min(2 + keys) {
            if self.first_unlisted == *self.next_number || !self.list_some()? {
                break;
            }
        }
        self.release_files();
        self.files.iter().for_each(|files| self.remnants.release_file(&**files));
        let lent = self.lent.get_mut().unwrap_or_else(PoisonError::into_inner);
        lent.retain(|_, page| page.is_shared());
        Ok(())
    }

    /// Lists one shard's keys of the oldest draft, if that has been packed, and says whether it did.
    fn list_some(&mut self) -> Result<bool, Fault> {
        let number = self.first_unlisted;
        let Some(run) = self.runs.get(&number) else {
            self.first_unlisted += 1;
            return Ok(true);
        };
        let Some(packed) = run.if_packed().cloned() else { return Ok(false) };
        let mut keys = match self.unlisted_keys.take() {
            Some(keys) => keys,
            None => keys_of(number, &packed, None)?,
        };
        self.newest_made = self.newest_made.max(packed.newest_made());
        if let Some(shard) = keys.last().map(shard_of) {
            let oldest = self.runs.keys().next().copied().unwrap_or(number);
            self.directory.forget(shard, oldest, *self.next_number)?;
            let others = keys.partition_point(|key| shard_of(key) < shard);
            self.directory.add(keys.drain(others..).as_slice())?;
        }
        if keys.is_empty() {
            self.runs.insert(number, Run::Packed(packed));
            self.held.extend(self.files.is_some().then_some(number));
            self.first_unlisted += 1;
        } else {
            self.unlisted_keys = Some(keys);
        }
        Ok(true)
    }

    fn release_files(&mut self) {
        let (Some(files), Some(number)) = (&self.files, self.held.pop_front()) else { return };
        let Some(Run::Packed(run)) = self.runs.get_mut(&number) else { return };
        if number < self.first_unsaved && run.files().iter().all(|file| files.has(file.name())) {
            Arc::make_mut(run).files_mut().into_iter().for_each(|file| file.hold(None));
        } else {
            self.held.push_back(number);
        }
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.directory.scrub(budget)
    }

    /// What it takes of memory, but for its drafts and each run's record.
    #[cfg(test)]
    pub fn bytes_in_memory(&self) -> usize {
        let files = self.runs.values().filter_map(Run::if_packed).flat_map(|run| run.files());
        self.directory.bytes()
            + files.flat_map(|it| it.whole(None)).map(|it| it.len()).sum::<usize>()
    }
}

fn keys_of(
    number: u64,
    run: &Packed,
    files: Option<&dyn Files>,
) -> Result<Vec<(u64, Prefix)>, Fault> {
    Ok(run
        .index()
        .entries(0..=Prefix::MAX, files)?
        .iter()
        .map(|&(prefix, _)| (number, prefix))
        .collect())
}

fn shard_of(&(_, prefix): &(u64, Prefix)) -> usize {
    Directory::shard_of(prefix)
}

impl Part for Runs {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.next_number.checkpoint(delta);
        self.remnants.checkpoint(delta);
        let first = mem::replace(&mut self.first_unsaved, *self.next_number);
        let added: Vec<_> = self.runs.range(first..).map(|(&it, run)| (it, run.clone())).collect();
        let expired = mem::take(&mut self.expired);
        self.unsaved_bytes = 0;
        delta.push_with(move |sealer| {
            for (number, run) in expired {
                let (is_dated, run) = (run.is_dated(), &**run.packed());
                sealer.change(Section::KeyRuns, &number.to_be_bytes(), Some(run), None);
                let [pages, index] = run.files();
                sealer.file(pages.name(), None);
                if is_dated {
                    sealer.file(index.name(), None);
                }
            }
            for (number, run) in added {
                let run = &**run.packed();
                sealer.change(Section::KeyRuns, &number.to_be_bytes(), None, Some(run));
                for file in run.files() {
                    let content = file.whole(None).expect("a run is held until it is saved");
                    sealer.file(file.name(), Some(content));
                }
            }
        });
    }

    fn list(&self, listing: &mut Listing) {
        // The rest is the record of changes, and where the runs lie.
        let Self {
            runs,
            next_number,
            expiry,
            remnants,
            files,
            first_unsaved: _,
            unsaved_bytes: _,
            expired: _,
            directory: _,
            first_read: _,
            unread_directory: _,
            newest_made: _,
            first_unlisted: _,
            unlisted_keys: _,
            held: _,
            lent: _,
        } = self;
        next_number.list(listing);
        for (number, run) in runs {
            listing.push(Section::KeyRuns, &number.to_be_bytes(), &**run.packed());
            run.packed().files().iter().for_each(|file| file.list(listing, files.as_deref()));
        }
        remnants.list(listing, files.as_deref());
        listing.unsaved("Runs::expiry", || expiry);
    }
}
