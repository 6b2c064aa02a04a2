//! What a page of keys holds, and how it is read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::holdings::large_bytes;
use super::{KeyHome, Known, Owner, tag};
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

    /// The batch in which its first key ended.
    pub fn first_batch(&self) -> Option<BatchIndex> {
        match take(self.0.first()?.unchecked())?.0 {
            Item::Batch(batch, ..) => Some(batch),
            _ => None,
        }
    }

    pub fn each_key(&self, mut visit: impl FnMut(KeyDigest)) -> Result<(), Fault> {
        self.each_item(|item| {
            if let Item::Key { digest, .. } = item {
                visit(digest);
            }
        })
    }

    /// The keys' tags, whose part of the index is fetched meanwhile.
    pub fn tags(&self, index: &Index) -> Result<Vec<Tag>, Fault> {
        let mut tags = Vec::with_capacity(256);
        self.each_key(|digest| tags.push(tag(index, digest)))?;
        tags.iter().for_each(|&tag| index.prefetch(tag));
        Ok(tags)
    }

    /// Its size by owner, where each key has an even part. Large outcomes are left out, since they have a quota of their own.
    pub fn weights(&self) -> Result<BTreeMap<Owner, u64>, Fault> {
        let mut bytes = self.0.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let (mut keys, mut owner) = (BTreeMap::<Owner, u64>::new(), Owner::default());
        self.each_item(|item| match item {
            Item::Owner(next) => owner = next,
            Item::Key { .. } => *keys.entry(owner).or_default() += 1,
            Item::Outcome(outcome) => bytes -= large_bytes(&outcome).unwrap_or(0),
            Item::Batch(..) => {}
        })?;
        let all = keys.values().sum::<u64>();
        keys.values_mut().for_each(|count| *count = bytes * *count / all);
        Ok(keys)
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
            Item::Key { digest, fingerprint, batches_run, ahead_ms, .. } => {
                if digest == wanted && is_kept(Time(time + ahead_ms)) {
                    let ended = outcome.clone().map(|outcome| (batch, hash, outcome));
                    let admitted = BatchIndex(batch.0 - batches_run);
                    let filed = Some(Time(time));
                    found = Some(Known { fingerprint, owner, admitted, ended, filed });
                }
            }
        })?;
        Ok(found)
    }
}
