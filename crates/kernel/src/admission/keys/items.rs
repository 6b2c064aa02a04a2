//! What a page of keys holds, and how it is read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::holdings::Holdings;
use super::volume::Volume;
use super::{KeyHome, Known, Owner, tag};
use crate::api::origin::Account;
use crate::api::rules::SMALL_OUTCOME_BYTES;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::take;
use crate::collections::index::{Index, Tag};
use crate::{BatchIndex, Fault, Hash, KeyDigest, Outcome, Time};

/// A page is a run of these. A batch, an outcome or an owner holds for the keys after it, until the next.
#[derive(Serialize, Deserialize)]
pub(super) enum Item {
    Batch(BatchIndex, Time, Hash),
    Outcome(Outcome),
    Owner(Owner),
    Key {
        digest: KeyDigest,
        #[serde(with = "crank_abi::words")]
        fingerprint: u64,
        home: KeyHome,
        batches_run: u64,
        /// By how much the key's own time is later than its batch's.
        ahead_ms: u64,
    },
    /// So many bytes of large results went to another kernel's keys.
    Sent(Account, u64),
    /// The outcome before this has so many bytes, and counts against the first request that had it.
    Large(Account, u64),
}

/// The items of one page, full or open.
pub(super) struct Items<'a>(pub &'a [Stored]);

impl Items<'_> {
    fn each_item(&self, mut visit: impl FnMut(Item)) -> Result<(), Fault> {
        for piece in self.0 {
            let bytes = piece.read()?;
            let mut rest: &[u8] = bytes;
            while !rest.is_empty() {
                let mut item;
                (item, rest) = take(rest)
                    .ok_or_else(|| Fault::Damaged("a page of keys does not decode".into()))?;
                // All repeats share a large result with the page, where it ends its item.
                if let Item::Outcome(Outcome::Returned(result)) = &mut item
                    && result.len() > SMALL_OUTCOME_BYTES
                {
                    let end = bytes.len() - rest.len();
                    *result = Bytes::from_owner(Arc::clone(bytes)).slice(end - result.len()..end);
                }
                visit(item);
            }
        }
        Ok(())
    }

    /// The keys' tags, whose part of the index is fetched meanwhile.
    pub fn tags(&self, index: &Index) -> Result<Vec<Tag>, Fault> {
        let mut tags = Vec::with_capacity(256);
        self.each_item(|item| {
            if let Item::Key { digest, .. } = item {
                tags.push(tag(index, digest));
            }
        })?;
        tags.iter().for_each(|&tag| index.prefetch(tag));
        Ok(tags)
    }

    /// Applies `count` to each large outcome, in `kept` or in `sent`.
    pub fn count_large(
        &self,
        (kept, sent): (&mut Holdings, &mut Holdings),
        count: fn(&mut Holdings, Account, u64),
    ) -> Result<(), Fault> {
        self.each_item(|item| match item {
            Item::Large(account, bytes) => count(kept, account, bytes),
            Item::Sent(account, bytes) => count(sent, account, bytes),
            _ => {}
        })
    }

    /// Adds its keys to their owners' volume, each with an even part of the page, or with a sign of -1 takes them off.
    /// Large outcomes are left out, since they have a quota of their own.
    pub fn weigh(&self, volume: &mut Volume, sign: i64) -> Result<(), Fault> {
        let mut bytes = self.0.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let (mut keys, mut owner) = (BTreeMap::<Owner, u64>::new(), Owner::default());
        self.each_item(|item| match item {
            Item::Owner(next) => owner = next,
            Item::Key { .. } => *keys.entry(owner).or_default() += 1,
            Item::Large(_, large) => bytes -= large,
            _ => {}
        })?;
        let all = keys.values().sum::<u64>();
        for (owner, count) in keys {
            volume.change(owner, sign * (bytes * count / all).cast_signed());
        }
        Ok(())
    }

    pub fn find(
        &self,
        wanted: KeyDigest,
        is_kept: impl Fn(Time) -> bool,
    ) -> Result<Option<Known>, Fault> {
        let (mut batch, mut time, mut hash, mut owner) = Default::default();
        let (mut outcome, mut found) = (None, None);
        self.each_item(|item| match item {
            Item::Batch(index, at, of) => (batch, time, hash) = (index, at.0, of),
            Item::Outcome(next) => outcome = Some(next),
            Item::Owner(next) => owner = next,
            Item::Sent(..) | Item::Large(..) => {}
            Item::Key { digest, fingerprint, batches_run, ahead_ms, .. } => {
                if digest == wanted && is_kept(Time(time + ahead_ms)) {
                    let ended = outcome.clone().map(|outcome| (batch, hash, outcome));
                    let admitted = BatchIndex(batch.0 - batches_run);
                    found = Some(Known { fingerprint, owner, admitted, ended });
                }
            }
        })?;
        Ok(found)
    }
}
