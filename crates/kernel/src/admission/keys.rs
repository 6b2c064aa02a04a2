//! Idempotency keys, and the outcomes that they stand for.
//!
//! A kernel keeps millions of finished keys and reads almost none of them again. So they are packed
//! into pages in the order in which they ended. A full page never changes: it is one record, written
//! to one checkpoint, and dropped whole. The index holds only 32 bits of each key and its page.
//!
//! A repeat may reach a node at the very end of the window, and then be held up on its way to the log.
//! So a key is kept for the window and for the [longest such delay](delay_max_ms).
//!
//! Keys age by a clock of their own, which follows batch time but takes no long step. A long step may
//! only put right a time that was late, and then the keys of the batches before it are younger than they
//! look. So a quiet kernel keeps its few keys for longer than the window, which harms nobody.

mod claim;
mod holdings;
mod home;
mod items;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};

pub(crate) use self::claim::{Claim, Owner};
use self::holdings::{Holdings, large_bytes};
pub(crate) use self::home::KeyHome;
use self::items::{Item, Items};
use self::volume::Volume;
use crate::api::origin::Account;
use crate::checkpoint::changes::Register;
use crate::checkpoint::stored::Stored;
use crate::checkpoint::table::{HashedTable, Table};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::append;
use crate::collections::index::{Index, Tag};
use crate::{BatchIndex, Fault, Hash, KeyDigest, Outcome, Time};

/// A page is closed at this size. A repeat reads a whole page.
/// With its last key it must still fit 4 KiB, or the allocator rounds it up by a quarter.
const PAGE_BYTES: usize = 3968;

/// How many expired pages a batch drops while someone may be refused for them.
const CROWDED_PAGES_A_BATCH: u64 = 64;

/// The keys' clock takes steps of at most this part of the window.
const STEPS_A_WINDOW: u64 = 32;

/// How long a request may take from its node to the log. A leader logs none that has taken longer.
pub fn delay_max_ms(key_window_ms: u64) -> u64 {
    key_window_ms / 2
}

/// What is known of a key that was admitted.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Known {
    pub fingerprint: u64,
    pub owner: Owner,
    pub admitted: BatchIndex,
    /// The last crank's batch, that batch's hash, and the outcome. The hash of the batch under way
    /// is not known yet, and is given as zero.
    pub ended: Option<(BatchIndex, Hash, Outcome)>,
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

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    /// The latest time, by the keys' clock, from which any of its keys counts its window.
    latest: Time,
    /// The time of its newest UUIDv7. One that was made later is not here, and a page on disk need not be read for it.
    newest_made: Option<Time>,
    items: Stored,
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
}

/// A page's number, high byte first. New pages then come last among a checkpoint's records, and storage
/// need not write the older ones again when it merges.
type PageKey = [u8; 8];

pub(crate) struct Keys {
    window_ms: u64,
    running: HashedTable<KeyDigest, Running>,
    /// Those that ended in the batch under way, and wait for its hash. Empty between batches.
    ended: BTreeMap<KeyDigest, (Running, BatchIndex, Outcome)>,
    pages: Table<PageKey, Page>,
    open: Register<(), OpenPage>,
    /// Derived: from the start of each key's digest to the low half of its page's number.
    index: Index,
    /// Derived: the full pages, in the order in which they expire.
    expiry: BTreeSet<(Time, u64)>,
    /// Derived: no later than the first of those. Every batch asks, and the tree is cold.
    soonest: Time,
    /// Derived: the large outcomes in all pages.
    holdings: Holdings,
    /// Derived: the large results that were sent to other kernels' keys, which the pages note as if they kept them.
    sent: Holdings,
    /// Those of the batch under way. Empty between batches.
    just_sent: BTreeMap<Account, u64>,
    /// Derived.
    volume: Volume,
}

impl Keys {
    pub fn restore(window_ms: u64, saved: &mut Saved) -> Result<Self, Fault> {
        let pages = Table::<PageKey, Page>::restore(Section::KeyPages, saved)?;
        let open = saved.take::<(), OpenPage>(Section::OpenKeyPage)?.remove(&());
        let open = Register::new(Section::OpenKeyPage, (), open);
        let (mut index, mut holdings, mut sent) = (Index::new(), Holdings::new(), Holdings::new());
        let full = pages.range(..).map(|(key, page)| (u64::from_be_bytes(*key), page.items()));
        for (number, items) in full.chain([(open.number, Items(&open.pieces))]) {
            items.tags(&index)?.into_iter().for_each(|tag| index.add(tag, number as u32));
            items.count_large((&mut holdings, &mut sent), Holdings::add)?;
        }
        let mut volume = Volume::default();
        pages.range(..).try_for_each(|(_, page)| page.items().weigh(&mut volume, 1))?;
        Ok(Self {
            window_ms,
            volume,
            running: HashedTable::restore(Section::RunningKeys, saved)?,
            ended: BTreeMap::new(),
            open,
            index,
            holdings,
            sent,
            just_sent: BTreeMap::new(),
            soonest: Time(0),
            expiry: pages
                .range(..)
                .map(|(key, page)| (page.latest, u64::from_be_bytes(*key)))
                .collect(),
            pages,
        })
    }

    /// The batch that admitted a request, if that has not ended.
    pub fn admitted_if_running(&self, digest: KeyDigest) -> Option<BatchIndex> {
        self.running.get(&digest).map(|running| running.admitted)
    }

    pub fn window_ms(&self) -> u64 {
        self.window_ms
    }

    /// Whether keys keep so much for requests like this one that no more may start, unless they add nothing.
    pub fn are_full_for(&self, account: Account, quota: u64) -> bool {
        self.holdings.is_full_for(account, quota)
    }

    /// Whether a principal's keys take so much that it may have no more, whatever their outcomes.
    pub fn are_too_many(&self, owner: Owner, quota: u64) -> bool {
        self.volume.is_full_for(owner, quota)
    }

    /// Whether a running request may end with a large result of this size.
    pub fn have_room_for(&self, account: Account, bytes: u64, quota: u64) -> bool {
        self.holdings.has_room_for(account, bytes, quota)
    }

    /// The same for another kernel's request. A result that is smaller than a page is not counted, since that kernel
    /// may keep one copy for many keys, and so never refuse them.
    pub fn may_send(&self, account: Account, bytes: u64, quota: u64) -> bool {
        bytes < PAGE_BYTES as u64 || self.sent.has_room_for(account, bytes, quota)
    }

    pub fn count_sent(&mut self, account: Account, bytes: u64) {
        if bytes >= PAGE_BYTES as u64 {
            *self.just_sent.entry(account).or_default() += bytes;
        }
    }

    /// When the next batch is due, if keys must go on ageing because someone may be waiting for room.
    pub fn next_due(&self, quota: u64) -> Option<Time> {
        let (clock, Time(moved)) = self.open.clock;
        let is_overdue = || self.expiry.first().is_some_and(|it| self.has_expired(it.0, clock));
        let pause_ms = || if is_overdue() { 0 } else { self.step_ms().max(1) };
        self.are_crowded(quota).then(|| Time(moved.saturating_add(pause_ms())))
    }

    fn are_crowded(&self, quota: u64) -> bool {
        self.holdings.total().max(self.sent.total()) >= quota || self.volume.is_full(quota)
    }

    /// Whether a key that counts its window from the given time may have been forgotten.
    pub fn is_past_window(&self, from: Time, now: Time) -> bool {
        now.0.saturating_sub(from.0) > self.window_ms
    }

    /// What the keys' clock says at a batch time.
    pub fn clock(&self, now: Time) -> Time {
        let (Time(clock), Time(at)) = self.open.clock;
        Time(clock + now.0.saturating_sub(at).min(self.step_ms()))
    }

    /// Has the keys' clock say this at a batch time, for keys that come from [an earlier format](crate::import).
    pub fn set_clock(&mut self, reading: Time, at: Time) {
        self.open.clock = (reading, at);
    }

    /// Whether a key that ended after this reading of the keys' clock may have been forgotten.
    pub fn may_have_forgotten_since(&self, reading: Time, now: Time) -> bool {
        self.has_expired(reading, self.clock(now))
    }

    fn step_ms(&self) -> u64 {
        self.window_ms.div_ceil(STEPS_A_WINDOW)
    }

    /// Both times are by the keys' clock. One step may have been false, so it is not counted.
    fn has_expired(&self, from: Time, clock: Time) -> bool {
        let kept_ms = self.window_ms.saturating_add(delay_max_ms(self.window_ms));
        clock.0.saturating_sub(from.0) > kept_ms.saturating_add(self.step_ms())
    }

    pub fn prefetch(&self, digest: KeyDigest) {
        self.index.prefetch(tag(&self.index, digest));
    }

    pub fn find(&self, digest: KeyDigest, now: Time) -> Result<Option<Known>, Fault> {
        let known = |&Running { fingerprint, owner, admitted, .. }, ended| {
            Ok(Some(Known { fingerprint, owner, admitted, ended }))
        };
        if let Some(running) = self.running.get(&digest) {
            return known(running, None);
        }
        if let Some((running, batch, outcome)) = self.ended.get(&digest) {
            return known(running, Some((*batch, Hash::default(), outcome.clone())));
        }
        // A key is admitted again only once it is past its window, so at most one page answers.
        for low in self.index.get_all(tag(&self.index, digest)) {
            let items = match (self.open.number as u32).wrapping_sub(low) {
                0 => Items(&self.open.pieces),
                age => {
                    let page = self.pages.get(&(self.open.number - u64::from(age)).to_be_bytes());
                    page.expect("the index names only pages that are kept").items()
                }
            };
            if let Some(known) =
                items.find(digest, |from| !self.has_expired(from, self.clock(now)))?
            {
                return Ok(Some(known));
            }
        }
        Ok(None)
    }

    /// The keys of the requests that have not ended.
    pub fn running(&self) -> impl Iterator<Item = KeyDigest> {
        self.running.sorted().map(|(digest, _)| *digest)
    }

    pub fn admit(
        &mut self,
        claim: Claim,
        (account, home): (Account, KeyHome),
        admitted: BatchIndex,
    ) {
        let Claim { digest, fingerprint, made, owner } = claim;
        let running = Running { fingerprint, owner, admitted, made, account, home };
        let earlier = self.running.insert(&digest, running);
        assert!(earlier.is_none(), "a key is admitted only if it is not known");
    }

    /// Gives a running key its outcome, and returns the batch that admitted it.
    pub fn end(
        &mut self,
        digest: KeyDigest,
        batch: BatchIndex,
        outcome: Outcome,
    ) -> Option<BatchIndex> {
        let running = self.running.remove(&digest)?;
        self.prefetch(digest);
        self.ended.insert(digest, (running, batch, outcome));
        Some(running.admitted)
    }

    /// Files the keys that ended in a batch, and drops a few more old pages than that adds, or many if room is short.
    pub fn finish_batch(&mut self, now: Time, hash: Hash, quota: u64) -> Result<(), Fault> {
        let (first_page, clock) = (self.open.number, self.clock(now));
        self.open.clock = (clock, now);
        self.file_sent(clock)?;
        let mut ended = mem::take(&mut self.ended).into_iter().peekable();
        while let Some(&(_, (_, batch, _))) = ended.peek() {
            let (open, mut piece) = (&mut *self.open, Vec::with_capacity(256));
            append(&mut piece, &Item::Batch(batch, clock, hash));
            for (digest, (running, _, outcome)) in ended.by_ref() {
                if open.last_outcome.as_ref() != Some(&outcome) {
                    append(&mut piece, &Item::Outcome(outcome.clone()));
                    if let Some(bytes) = large_bytes(&outcome) {
                        append(&mut piece, &Item::Large(running.account, bytes));
                        self.holdings.add(running.account, bytes);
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
                self.index.add(tag(&self.index, digest), open.number as u32);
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
        let spare = if self.are_crowded(quota) { CROWDED_PAGES_A_BATCH } else { 1 };
        self.expire(clock, spare + 2 * (self.open.number - first_page))
    }

    /// They close the page, as the results themselves would, since the open one never expires.
    fn file_sent(&mut self, clock: Time) -> Result<(), Fault> {
        if self.just_sent.is_empty() {
            return Ok(());
        }
        let (open, mut piece) = (&mut *self.open, Vec::new());
        for (account, bytes) in mem::take(&mut self.just_sent) {
            append(&mut piece, &Item::Sent(account, bytes));
            self.sent.add(account, bytes);
        }
        open.latest = open.latest.max(clock);
        open.bytes += piece.len();
        open.pieces.push(Stored::new(piece));
        self.close_page()
    }

    fn close_page(&mut self) -> Result<(), Fault> {
        let (number, clock) = (self.open.number + 1, self.open.clock);
        let next = OpenPage { number, clock, ..OpenPage::default() };
        let OpenPage { number, latest, newest_made, pieces, bytes, .. } =
            mem::replace(&mut *self.open, next);
        let mut items = Vec::with_capacity(bytes);
        pieces.iter().for_each(Stored::prefetch);
        for piece in pieces {
            items.extend_from_slice(piece.read()?);
        }
        self.expiry.insert((latest, number));
        self.soonest = self.soonest.min(latest);
        let page = Page { latest, newest_made, items: Stored::new(items) };
        page.items().weigh(&mut self.volume, 1)?;
        self.pages.insert(number.to_be_bytes(), page);
        Ok(())
    }

    fn expire(&mut self, clock: Time, pages: u64) -> Result<(), Fault> {
        for _ in 0..pages {
            if !self.has_expired(self.soonest, clock) {
                break;
            }
            let number;
            (self.soonest, number) = self.expiry.first().copied().unwrap_or((Time(u64::MAX), 0));
            if !self.has_expired(self.soonest, clock) {
                break;
            }
            self.expiry.pop_first();
            let page = self.pages.remove(&number.to_be_bytes());
            let page = page.expect("only kept pages are due to expire");
            for tag in page.items().tags(&self.index)? {
                self.index.remove(tag, number as u32);
            }
            page.items().weigh(&mut self.volume, -1)?;
            if self.holdings.total() > 0 || self.sent.total() > 0 {
                page.items().count_large((&mut self.holdings, &mut self.sent), Holdings::remove)?;
            }
        }
        Ok(())
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.pages.scrub(budget, |page| page.items.check())
    }
}

impl Page {
    fn items(&self) -> Items<'_> {
        Items(std::slice::from_ref(&self.items))
    }
}

fn tag(index: &Index, KeyDigest([a, b, c, d, ..]): KeyDigest) -> Tag {
    index.tag(&u32::from_be_bytes([a, b, c, d]))
}

impl Part for Keys {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.running.checkpoint(delta);
        self.pages.checkpoint(delta);
        self.open.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            window_ms,
            running,
            ended,
            pages,
            open,
            index,
            expiry,
            soonest,
            holdings,
            sent,
            just_sent,
            volume,
        } = self;
        running.list(listing);
        pages.list(listing);
        open.list(listing);
        listing.unsaved("Keys::window_ms", || window_ms);
        listing.unsaved("Keys::ended", || ended.len());
        listing.unsaved("Keys::holdings", || holdings.describe());
        listing.unsaved("Keys::sent", || (sent.describe(), just_sent));
        listing.unsaved("Keys::volume", || volume);
        listing.unsaved("Keys::expiry", || expiry);
        listing.unsaved("whether Keys::soonest holds", || expiry.iter().all(|it| it.0 >= *soonest));
        listing.unsaved("the size of Keys::index, and how many keys it finds", || {
            let full = pages.range(..).map(|(key, page)| (u64::from_be_bytes(*key), page.items()));
            let found = full.chain([(open.number, Items(&open.pieces))]).map(|(number, items)| {
                let tags = items.tags(index).unwrap_or_default().into_iter();
                tags.filter(|&tag| index.get_all(tag).any(|it| it == number as u32)).count()
            });
            (index.len(), found.sum::<usize>())
        });
    }
}

#[cfg(test)]
mod tests;
