//! Idempotency keys, and the outcomes that they stand for.
//!
//! A kernel keeps millions of finished keys and reads almost none of them again. So they are packed
//! into pages in the order in which they ended. A full page never changes: it is one record, written
//! to one checkpoint, and dropped whole. The index holds only 32 bits of each key and its page.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::changes::Register;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::encoding::append;
use crate::stored::Stored;
use crate::table::Table;
use crate::{BatchIndex, Fault, Hash, Key, KeyDigest, Outcome, Request, Time};

/// A page is closed at this size. A repeat reads a whole page, and each batch copies the open one.
/// With its last key it must still fit 4 KiB, or the allocator rounds it up by a quarter.
const PAGE_BYTES: usize = 3968;

/// What a request says about its key.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub digest: KeyDigest,
    /// A hash of the method and argument. Only the key's own caller could gain by a collision.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    /// When a UUIDv7 says that it was made.
    pub made: Option<Time>,
}

impl Claim {
    pub fn of(request: &Request) -> Self {
        let made = match request.key {
            Key::Uuid(uuid) if uuid[6] >> 4 == 7 && uuid[8] >> 6 == 0b10 => {
                Some(Time((u128::from_be_bytes(uuid) >> 80) as u64))
            }
            Key::Uuid(_) | Key::Text(_) => None,
        };
        let fingerprint = xxh3_64_with_seed(&request.argument, xxh3_64(request.method.as_bytes()));
        Self { digest: request.digest(), fingerprint, made }
    }
}

/// What is known of a key that was admitted.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Known {
    pub fingerprint: u64,
    pub admitted: BatchIndex,
    /// The last crank's batch, that batch's hash, and the outcome. The hash of the batch under way
    /// is not known yet, and is given as zero.
    pub ended: Option<(BatchIndex, Hash, Outcome)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Running {
    fingerprint: u64,
    admitted: BatchIndex,
    made: Option<Time>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    /// The latest time from which any of its keys counts its window.
    latest: Time,
    items: Stored,
}

/// A page is a run of these. A batch or an outcome holds for the keys after it, until the next.
#[derive(Serialize, Deserialize)]
enum Item {
    Batch(BatchIndex, Time, Hash),
    Outcome(Outcome),
    Key {
        digest: KeyDigest,
        #[serde(with = "postcard::fixint::le")]
        fingerprint: u64,
        batches_run: u64,
        /// By how much the key's own time is later than its batch's.
        ahead_ms: u64,
    },
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct OpenPage {
    number: u64,
    last_outcome: Option<Outcome>,
}

pub(crate) struct Keys {
    window_ms: u64,
    running: Table<KeyDigest, Running>,
    /// Those that ended in the batch under way, and wait for its hash. Empty between batches.
    ended: BTreeMap<KeyDigest, (Running, BatchIndex, Outcome)>,
    pages: Table<u64, Page>,
    open: Register<(), OpenPage>,
    /// Derived: the start of each key's digest, and the low half of its page's number.
    index: BTreeSet<(u32, u32)>,
    /// Derived: the pages, in the order in which they expire.
    expiry: BTreeSet<(Time, u64)>,
}

impl Keys {
    pub fn restore(window_ms: u64, saved: &mut Saved) -> Result<Self, Fault> {
        let pages = Table::<u64, Page>::restore(Section::KeyPages, saved)?;
        let mut index = Vec::new();
        for (number, page) in pages.range(..) {
            page.each_digest(|digest| index.push((tag(digest), *number as u32)))?;
        }
        let open = saved.take::<(), _>(Section::OpenKeyPage)?.remove(&());
        Ok(Self {
            window_ms,
            running: Table::restore(Section::RunningKeys, saved)?,
            ended: BTreeMap::new(),
            open: Register::new(Section::OpenKeyPage, (), open),
            index: index.into_iter().collect(),
            expiry: pages.range(..).map(|(number, page)| (page.latest, *number)).collect(),
            pages,
        })
    }

    /// Whether a key that counts its window from the given time may have been forgotten.
    pub fn is_past_window(&self, from: Time, now: Time) -> bool {
        now.0.saturating_sub(from.0) > self.window_ms
    }

    pub fn find(&self, digest: KeyDigest, now: Time) -> Result<Option<Known>, Fault> {
        let known = |&Running { fingerprint, admitted, .. }, ended| {
            Ok(Some(Known { fingerprint, admitted, ended }))
        };
        if let Some(running) = self.running.get(&digest) {
            return known(running, None);
        }
        if let Some((running, batch, outcome)) = self.ended.get(&digest) {
            return known(running, Some((*batch, Hash::default(), outcome.clone())));
        }
        let tag = tag(digest);
        for (_, low) in self.index.range((tag, 0)..).take_while(|(other, _)| *other == tag) {
            let number = self.open.number - u64::from((self.open.number as u32).wrapping_sub(*low));
            let page = self.pages.get(&number).expect("the index names only pages that are kept");
            if let Some(known) = page.find(digest, |from| !self.is_past_window(from, now))? {
                return Ok(Some(known));
            }
        }
        Ok(None)
    }

    pub fn admit(&mut self, claim: Claim, admitted: BatchIndex) {
        let Claim { digest, fingerprint, made } = claim;
        let earlier = self.running.insert(digest, Running { fingerprint, admitted, made });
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
        self.ended.insert(digest, (running, batch, outcome));
        Some(running.admitted)
    }

    /// Files the keys that ended in a batch, and drops a few more old pages than that adds.
    pub fn finish_batch(&mut self, now: Time, hash: Hash) -> Result<(), Fault> {
        let first_page = self.open.number;
        let mut ended = mem::take(&mut self.ended).into_iter().peekable();
        while let Some(&(_, (_, batch, _))) = ended.peek() {
            let number = self.open.number;
            let (mut items, mut latest) = (Vec::with_capacity(PAGE_BYTES + 256), now);
            if let Some(page) = self.pages.get(&number) {
                items.extend_from_slice(page.items.read()?);
                latest = latest.max(page.latest);
                self.expiry.remove(&(page.latest, number));
            } else {
                self.open.last_outcome = None;
            }
            append(&mut items, &Item::Batch(batch, now, hash));
            for (digest, (running, _, outcome)) in ended.by_ref() {
                if self.open.last_outcome.as_ref() != Some(&outcome) {
                    append(&mut items, &Item::Outcome(outcome.clone()));
                    self.open.last_outcome = Some(outcome);
                }
                let from = running.made.map_or(now, |made| made.max(now));
                let (batches_run, ahead_ms) = (batch.0 - running.admitted.0, from.0 - now.0);
                let fingerprint = running.fingerprint;
                append(&mut items, &Item::Key { digest, fingerprint, batches_run, ahead_ms });
                latest = latest.max(from);
                self.index.insert((tag(digest), number as u32));
                if items.len() >= PAGE_BYTES {
                    *self.open = OpenPage { number: number + 1, last_outcome: None };
                    break;
                }
            }
            self.expiry.insert((latest, number));
            self.pages.insert(number, Page { latest, items: Stored::new(items) });
        }
        self.expire(now, 1 + 2 * (self.open.number - first_page))
    }

    fn expire(&mut self, now: Time, pages: u64) -> Result<(), Fault> {
        for _ in 0..pages {
            let oldest = self.expiry.first().filter(|(from, _)| self.is_past_window(*from, now));
            let Some(&(_, number)) = oldest else { break };
            self.expiry.pop_first();
            let page = self.pages.remove(&number).expect("only kept pages are due to expire");
            page.each_digest(|digest| _ = self.index.remove(&(tag(digest), number as u32)))?;
        }
        Ok(())
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.pages.scrub(budget, |page| page.items.check())
    }
}

impl Page {
    fn each_item(&self, mut visit: impl FnMut(Item)) -> Result<(), Fault> {
        let mut rest: &[u8] = self.items.read()?;
        while !rest.is_empty() {
            let item;
            (item, rest) = postcard::take_from_bytes(rest)
                .map_err(|_| Fault::Damaged("a page of keys does not decode".into()))?;
            visit(item);
        }
        Ok(())
    }

    fn each_digest(&self, mut visit: impl FnMut(KeyDigest)) -> Result<(), Fault> {
        self.each_item(|item| {
            if let Item::Key { digest, .. } = item {
                visit(digest);
            }
        })
    }

    fn find(
        &self,
        wanted: KeyDigest,
        is_kept: impl Fn(Time) -> bool,
    ) -> Result<Option<Known>, Fault> {
        let (mut batch, mut time, mut hash) = Default::default();
        let (mut outcome, mut found) = (None, None);
        self.each_item(|item| match item {
            Item::Batch(index, at, of) => (batch, time, hash) = (index, at.0, of),
            Item::Outcome(next) => outcome = Some(next),
            Item::Key { digest, fingerprint, batches_run, ahead_ms } => {
                if digest == wanted && is_kept(Time(time + ahead_ms)) {
                    let ended = outcome.clone().map(|outcome| (batch, hash, outcome));
                    let admitted = BatchIndex(batch.0 - batches_run);
                    found = Some(Known { fingerprint, admitted, ended });
                }
            }
        })?;
        Ok(found)
    }
}

fn tag(KeyDigest([a, b, c, d, ..]): KeyDigest) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

impl Part for Keys {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.running.checkpoint(delta);
        self.pages.checkpoint(delta);
        self.open.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.running.list(listing);
        self.pages.list(listing);
        self.open.list(listing);
    }
}

#[cfg(test)]
mod tests;
