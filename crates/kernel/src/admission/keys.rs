//! Idempotency keys, and the outcomes that they stand for.
//!
//! A kernel keeps millions of finished keys and reads almost none of them again. So they are packed
//! into pages in the order in which they ended, and an index holds only 32 bits of each key and its page.
//! Full pages are gathered into [runs], which go to the disk and are dropped once their [window] has passed.
//! A little [stays](expired) of those that have a key without a date.

mod charges;
mod claim;
mod directory;
mod expired;
mod file;
mod foresight;
mod holdings;
mod home;
mod items;
mod old_repeats;
mod run;
mod runs;
mod volume;
mod window;

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use self::charges::{Charge, Charges};
pub(crate) use self::claim::{Claim, Owner, Owners};
pub use self::expired::PastUse;
use self::holdings::large_bytes;
pub(crate) use self::home::KeyHome;
use self::items::{Item, Items};
use self::old_repeats::OldRepeats;
use self::runs::Runs;
pub use self::window::delay_max_ms;
use self::window::{Floor, Window};
use crate::api::origin::Account;
use crate::checkpoint::changes::Register;
use crate::checkpoint::stored::Stored;
use crate::checkpoint::table::{HashedTable, Table};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::append;
use crate::collections::format_7;
use crate::collections::index::{Index, Tag};
use crate::{BatchIndex, Fault, Hash, KeyDigest, Outcome, Time};

/// A page is closed at this size. A repeat reads a whole page.
/// With its last key it must still fit 4 KiB, or the allocator rounds it up by a quarter.
const PAGE_BYTES: usize = 3968;

/// A run is closed at a size within this range: a page for each run that is kept. Small runs leave memory soon, and large ones
/// make few files.
const RUN_BYTES: RangeInclusive<usize> = 256 << 10..=4 << 20;

/// What is known of a key that was admitted.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Known {
    pub fingerprint: u64,
    pub owner: Owner,
    pub admitted: BatchIndex,
    /// The last crank's batch, that batch's hash, and the outcome. The hash of the batch under way
    /// is not known yet, and is given as zero.
    pub ended: Option<(BatchIndex, Hash, Outcome)>,
    /// What the keys' clock said at the end of that batch, if that has come.
    pub filed: Option<Time>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Running {
    fingerprint: u64,
    owner: Owner,
    admitted: BatchIndex,
    made: Option<Time>,
    account: Account,
    home: KeyHome,
}

/// A key that has ended in the batch under way.
struct Ended {
    digest: KeyDigest,
    running: Running,
    batch: BatchIndex,
    outcome: Outcome,
    /// The page to which the index leads it.
    page: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    /// The latest time, by the keys' clock, from which any of its keys counts its window.
    latest: Time,
    /// The time of its newest UUIDv7. One that was made later is not here, so its run need not be searched for it.
    newest_made: Option<Time>,
    items: Stored,
    /// Whether all of its keys are known to be UUIDv7s.
    #[serde(deserialize_with = "format_7::added")]
    is_dated: bool,
}

/// The page that is being filled.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct OpenPage {
    number: u64,
    latest: Time,
    newest_made: Option<Time>,
    /// A piece for each batch, so that none copies what the others wrote.
    pieces: Vec<Stored>,
    bytes: usize,
    last_outcome: Option<Outcome>,
    last_owner: Owner,
    /// The keys' clock, and the batch time at which it last moved.
    clock: (Time, Time),
    floor: Floor,
    /// As for a full page. It means nothing while this one is empty.
    #[serde(deserialize_with = "format_7::added")]
    is_dated: bool,
}

/// A page's number, high byte first. New pages then come last among a checkpoint's records, and storage
/// need not write the older ones again when it merges.
type PageKey = [u8; 8];

pub(crate) struct Keys {
    window: Window,
    running: HashedTable<KeyDigest, Running>,
    /// The one that was admitted last, if it still runs. Most end in that same crank, and so never enter the table. Empty between batches.
    newest: Option<(KeyDigest, Running)>,
    /// Those that wait for the hash of the batch under way. Empty between batches.
    ended: Vec<Ended>,
    open: Register<(), OpenPage>,
    /// The full pages that are in no run yet.
    pages: Table<PageKey, Page>,
    /// Derived: their size.
    page_bytes: usize,
    runs: Runs,
    /// The pages of runs, by number, for as long as the index leads to them. That differs among replicas.
    leaving: VecDeque<(u64, Page)>,
    /// From the start of each digest that has ended, or is in those three kinds of page, to the low half of the page's number.
    index: Index,
    charges: Charges,
    /// Empty between batches.
    old_repeats: OldRepeats,
}

impl Keys {
    pub fn restore(window_ms: u64, saved: &mut Saved) -> Result<Self, Fault> {
        let pages = Table::<PageKey, Page>::restore(Section::KeyPages, saved)?;
        let open = saved.take::<(), OpenPage>(Section::OpenKeyPage)?.remove(&());
        let open = Register::new(Section::OpenKeyPage, (), open);
        let (window, mut index) = (Window(window_ms), Index::new());
        let full = pages.range(..).map(|(key, page)| (u64::from_be_bytes(*key), page.items()));
        for (number, items) in full.chain([(open.number, Items(&open.pieces))]) {
            items.tags(&index)?.into_iter().for_each(|tag| index.add(tag, number as u32));
        }
        Ok(Self {
            window,
            running: HashedTable::restore(Section::RunningKeys, saved)?,
            newest: None,
            ended: Vec::new(),
            open,
            page_bytes: pages.range(..).map(|(_, page)| page.items.len()).sum(),
            pages,
            runs: Runs::restore(saved)?,
            leaving: VecDeque::new(),
            index,
            charges: Charges::restore(window, saved)?,
            old_repeats: OldRepeats::default(),
        })
    }

    pub fn window_ms(&self) -> u64 {
        self.window.0
    }

    pub fn step_ms(&self) -> u64 {
        self.window.step_ms()
    }

    pub fn charges(&self) -> &Charges {
        &self.charges
    }

    pub fn count_sent(&mut self, account: Account, bytes: u64) {
        self.charges.count_sent(account, bytes);
    }

    /// The size of the runs that stay in memory until the next checkpoint.
    pub fn unsaved_bytes(&self) -> u64 {
        self.runs.unsaved_bytes()
    }

    /// When the next batch is due, if keys must go on ageing because someone may be waiting for room.
    pub fn next_due(&self, quota: u64) -> Option<Time> {
        let (clock, Time(moved)) = self.open.clock;
        self.charges.pause_ms(clock, quota).map(|pause_ms| Time(moved.saturating_add(pause_ms)))
    }

    /// Whether a key that counts its window from the given time may have been forgotten.
    pub fn is_past_window(&self, from: Time, now: Time) -> bool {
        now.0.saturating_sub(from.0) > self.window.0 || from < self.open.floor.made
    }

    /// Whether a UUIDv7 is dated later than a clock that is about right would have it.
    pub fn is_too_far_ahead(&self, made: Time, now: Time) -> bool {
        made.0.saturating_sub(now.0) > self.window.recent().0
    }

    /// What the keys' clock says at a batch time.
    pub fn clock(&self, now: Time) -> Time {
        let (Time(clock), Time(at)) = self.open.clock;
        Time(clock + now.0.saturating_sub(at).min(self.window.step_ms()))
    }

    /// Whether a key that ended after this reading of the keys' clock may have been forgotten.
    pub fn may_have_forgotten_since(&self, reading: Time, now: Time) -> bool {
        self.window.has_expired(reading, self.clock(now)) || reading < self.open.floor.reading
    }

    pub fn prefetch(&self, digest: KeyDigest) {
        self.index.prefetch(tag(&self.index, digest));
    }

    pub fn find(&self, digest: KeyDigest, now: Time) -> Result<Option<Known>, Fault> {
        self.find_made_at(digest, None, now)
    }

    /// The same, but sooner for a UUIDv7 that is later than all on the disk.
    pub fn find_made_at(
        &self,
        digest: KeyDigest,
        made: Option<Time>,
        now: Time,
    ) -> Result<Option<Known>, Fault> {
        if let Some(running) = self.if_running(digest) {
            return Ok(Some(running.known(None)));
        }
        // A key is admitted again only once it is past its window, so at most one page answers.
        self.find_ended(digest, made, |from| !self.may_have_forgotten_since(from, now))
    }

    /// Whether a key without a date has ended by that batch, however long ago.
    pub fn past_use(&self, digest: KeyDigest, by: BatchIndex) -> Result<PastUse, Fault> {
        match self.find_ended(digest, None, |_| true)? {
            Some(known) if known.admitted <= by => Ok(PastUse::Likely),
            _ => self.runs.expired_use(digest, by),
        }
    }

    fn find_ended(
        &self,
        digest: KeyDigest,
        made: Option<Time>,
        is_kept: impl Fn(Time) -> bool + Copy,
    ) -> Result<Option<Known>, Fault> {
        for low in self.index.get_all(tag(&self.index, digest)) {
            if let Some(it) = self.ended.iter().rfind(|it| it.digest == digest) {
                return Ok(Some(it.running.known(Some((
                    it.batch,
                    Hash::default(),
                    it.outcome.clone(),
                )))));
            }
            let age = (self.open.number as u32).wrapping_sub(low);
            let page = self.page(self.open.number - u64::from(age));
            let page = page.expect("the index names only pages that are in memory");
            if let Some(known) = page.find(digest, is_kept)? {
                return Ok(Some(known));
            }
        }
        self.runs.find(digest, made, is_kept)
    }

    fn page(&self, number: u64) -> Option<Items<'_>> {
        if number == self.open.number {
            return Some(Items(&self.open.pieces));
        }
        match self.leaving.binary_search_by_key(&number, |&(number, _)| number) {
            Ok(place) => Some(self.leaving[place].1.items()),
            Err(_) => self.pages.get(&number.to_be_bytes()).map(Page::items),
        }
    }

    /// The batch that admitted a request, if that has not ended.
    pub fn admitted_if_running(&self, digest: KeyDigest) -> Option<BatchIndex> {
        self.if_running(digest).map(|running| running.admitted)
    }

    #[inline]
    fn if_running(&self, digest: KeyDigest) -> Option<&Running> {
        match &self.newest {
            Some((newest, running)) if *newest == digest => Some(running),
            _ => self.running.get(&digest),
        }
    }

    /// All that have not ended, each with the batch that admitted it.
    pub fn running(&self) -> impl Iterator<Item = (KeyDigest, BatchIndex)> {
        let newest = self.newest.iter().map(|(digest, running)| (digest, running));
        self.running.sorted().chain(newest).map(|(digest, running)| (*digest, running.admitted))
    }

    pub fn admit(
        &mut self,
        claim: Claim,
        (account, home): (Account, KeyHome),
        admitted: BatchIndex,
    ) {
        let Claim { digest, fingerprint, made, owner } = claim;
        let running = Running { fingerprint, owner, admitted, made, account, home };
        self.keep_newest();
        self.newest = Some((digest, running));
    }

    #[inline]
    fn keep_newest(&mut self) {
        if let Some((digest, running)) = self.newest.take() {
            let earlier = self.running.insert(&digest, running);
            assert!(earlier.is_none(), "a key is admitted only if it is not known");
        }
    }

    /// Frees a key that has ended in this batch.
    pub fn forget(&mut self, digest: KeyDigest) {
        if let Some(place) = self.ended.iter().position(|it| it.digest == digest) {
            self.index.remove(tag(&self.index, digest), self.ended.remove(place).page);
        }
    }

    /// Gives a running key its outcome, and returns the batch that admitted it.
    pub fn end(
        &mut self,
        digest: KeyDigest,
        batch: BatchIndex,
        outcome: Outcome,
    ) -> Option<BatchIndex> {
        let newest = self.newest.take_if(|it| it.0 == digest).map(|it| it.1);
        let (running, page) =
            (newest.or_else(|| self.running.remove(&digest))?, self.open.number as u32);
        self.index.add(tag(&self.index, digest), page);
        self.ended.push(Ended { digest, running, batch, outcome, page });
        Some(running.admitted)
    }

    /// Readies it for a batch in which about so many keys will end.
    pub fn make_room(&mut self, keys: usize) {
        self.ended.reserve(keys);
    }

    /// Files the keys that ended in a batch, and frees more memory than that takes.
    pub fn finish_batch(&mut self, now: Time, hash: Hash) -> Result<(), Fault> {
        self.keep_newest();
        let (first_page, count, clock) = (self.open.number, self.ended.len(), self.clock(now));
        let (before, _) = mem::replace(&mut self.open.clock, (clock, now));
        // A slow kernel closes its runs early, so that the first key of each is not kept for much longer than its window.
        if clock.0 / self.window.run_ms() > before.0 / self.window.run_ms() {
            self.close_page()?;
            self.close_run();
        }
        if clock > self.window.recent().end_of_step(before) {
            self.runs.expire(|latest| self.window.has_expired(latest, clock));
        }
        self.file_ended(now, hash)?;
        self.charges.finish_batch(clock);
        self.old_repeats = OldRepeats::default();
        self.runs.tidy(count)?;
        self.drop_listed_pages(1 + 2 * (self.open.number - first_page))
    }

    fn file_ended(&mut self, now: Time, hash: Hash) -> Result<(), Fault> {
        let (clock, _) = self.open.clock;
        let mut ended = mem::take(&mut self.ended).into_iter().peekable();
        while let Some(&Ended { batch, .. }) = ended.peek() {
            let (open, mut piece) =
                (&mut *self.open, Vec::with_capacity(PAGE_BYTES.min(256 + 32 * ended.len())));
            open.is_dated |= open.pieces.is_empty();
            append(&mut piece, &Item::Batch(batch, clock, hash));
            for Ended { digest, running, outcome, page, .. } in ended.by_ref() {
                if open.last_outcome.as_ref() != Some(&outcome) {
                    append(&mut piece, &Item::Outcome(outcome.clone()));
                    if let Some(bytes) = large_bytes(&outcome) {
                        self.charges.add(clock, Charge::Large(running.account), bytes);
                    }
                    open.last_outcome = Some(outcome);
                }
                if mem::replace(&mut open.last_owner, running.owner) != running.owner {
                    append(&mut piece, &Item::Owner(running.owner));
                }
                let ahead_ms = running.made.map_or(0, |made| made.0.saturating_sub(now.0));
                let (batches_run, from) = (batch.0 - running.admitted.0, Time(clock.0 + ahead_ms));
                let Running { fingerprint, home, .. } = running;
                append(&mut piece, &Item::Key { digest, fingerprint, home, batches_run, ahead_ms });
                open.latest = open.latest.max(from);
                open.newest_made = open.newest_made.max(running.made);
                open.is_dated &= running.made.is_some();
                if page != open.number as u32 {
                    let tag = tag(&self.index, digest);
                    self.index.remove(tag, page);
                    self.index.add(tag, open.number as u32);
                }
                if open.bytes + piece.len() >= PAGE_BYTES {
                    break;
                }
            }
            open.bytes += piece.len();
            open.pieces.push(Stored::new(piece));
            if open.bytes >= PAGE_BYTES {
                self.close_page()?;
            }
        }
        Ok(())
    }

    fn close_page(&mut self) -> Result<(), Fault> {
        if self.open.pieces.is_empty() {
            return Ok(());
        }
        let (number, clock) = (self.open.number + 1, self.open.clock);
        let next = OpenPage { number, clock, floor: self.open.floor, ..OpenPage::default() };
        let OpenPage { number, latest, newest_made, pieces, bytes, is_dated, .. } =
            mem::replace(&mut *self.open, next);
        let mut items = Vec::with_capacity(bytes);
        pieces.iter().for_each(Stored::prefetch);
        for piece in pieces {
            items.extend_from_slice(piece.read()?);
        }
        let page = Page { latest, newest_made, items: Stored::new(items), is_dated };
        for (owner, bytes) in page.items().weights()? {
            self.charges.add(clock.0, Charge::Keys(owner), bytes);
        }
        self.pages.insert(number.to_be_bytes(), page);
        self.page_bytes += bytes;
        let run_bytes = (self.runs.len() * PAGE_BYTES).clamp(*RUN_BYTES.start(), *RUN_BYTES.end());
        if self.page_bytes >= run_bytes {
            self.close_run();
        }
        Ok(())
    }

    fn close_run(&mut self) {
        let Some(&first) = self.pages.first() else { return };
        let mut pages = Vec::with_capacity(self.pages.len());
        while let Some(&key) = self.pages.first() {
            let page = self.pages.remove(&key).expect("it was the first");
            self.leaving.push_back((u64::from_be_bytes(key), page.clone()));
            pages.push(page);
        }
        self.page_bytes = 0;
        self.runs.add(u64::from_be_bytes(first), pages);
    }

    fn drop_listed_pages(&mut self, most: u64) -> Result<(), Fault> {
        for _ in 0..most {
            let is_listed = |(number, _): &mut (u64, _)| *number < self.runs.first_unlisted_page();
            let Some((number, page)) = self.leaving.pop_front_if(is_listed) else { break };
            for tag in page.items().tags(&self.index)? {
                self.index.remove(tag, number as u32);
            }
        }
        Ok(())
    }

    /// Pages leave memory soon, and are checked as they do.
    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.runs.scrub(budget)
    }
}

impl Running {
    fn known(&self, ended: Option<(BatchIndex, Hash, Outcome)>) -> Known {
        let &Self { fingerprint, owner, admitted, .. } = self;
        Known { fingerprint, owner, admitted, ended, filed: None }
    }
}

impl Page {
    fn items(&self) -> Items<'_> {
        Items(std::slice::from_ref(&self.items))
    }
}

fn tag(index: &Index, digest: KeyDigest) -> Tag {
    index.tag(&run::prefix(digest))
}

impl Part for Keys {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.running.checkpoint(delta);
        self.pages.checkpoint(delta);
        self.open.checkpoint(delta);
        self.runs.checkpoint(delta);
        self.charges.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            window,
            running,
            newest,
            ended,
            open,
            pages,
            page_bytes,
            runs,
            leaving,
            index,
            charges,
            old_repeats,
        } = self;
        running.list(listing);
        pages.list(listing);
        open.list(listing);
        runs.list(listing);
        charges.list(listing);
        listing
            .unsaved("Keys", || (window, newest.is_some(), ended.len(), page_bytes, old_repeats));
        listing.unsaved("whether Keys::index has all keys in memory, and no others", || {
            let full = pages.range(..).map(|(key, _)| u64::from_be_bytes(*key));
            let numbers = leaving.iter().map(|it| it.0).chain(full).chain([open.number]);
            let found = Vec::from_iter(numbers.flat_map(|number| {
                let tags = self.page(number).and_then(|it| it.tags(index).ok()).unwrap_or_default();
                tags.into_iter().map(move |tag| index.get_all(tag).any(|it| it == number as u32))
            }));
            found.len() == index.len() && !found.contains(&false)
        });
    }
}

#[cfg(test)]
mod tests;
