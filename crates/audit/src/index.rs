//! The list of what an export holds. Without it, a history that lacked its end would look complete.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crank_kernel::{BatchIndex, Hash, KernelId, Members, Settings, Time};
use crank_storage::checkpoint::landmark;
use crank_storage::segment::Span;
use crank_storage::{Damage, OtherFormat, Signature, Store, StoreError, Summary, envelope};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{End, Finding};

pub(crate) const INDEX: &str = "index.json";

/// Written last, so an export is whole or not there.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Index {
    pub format: u16,
    pub settings: Settings,
    /// What [`Index::hash_of_cut`] was when the ends were signed.
    pub cut: Text<Hash>,
    /// Every kernel, in order.
    pub kernels: Vec<Listing>,
    /// The control kernel, which only the export of a [conversion](crate::Conversion) has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub control: Option<Listing>,
}

/// One kernel's part of the index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub kernel: KernelId,
    /// The last batch.
    pub batch: BatchIndex,
    /// Its chain hash, unless it is batch 0.
    pub hash: Text<Hash>,
    /// The digest of the history up to it.
    pub digest: Text<Hash>,
    /// The last batch from before an upgrade, or 0.
    #[serde(default)]
    pub seam: BatchIndex,
    /// Whether some batches are lost. There is then a checkpoint at or after the last of those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_gaps: bool,
    /// Who has signed that the export ends there.
    pub endorsements: Vec<Endorsement>,
    /// The hash of each file, by its name in the kernel's folder.
    pub files: BTreeMap<String, Text<Hash>>,
}

/// A replica's signature on a [`Statement::Cut`](crank_storage::Statement).
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Endorsement {
    /// The export leaves out none of the kernel's batches that are older than this.
    pub as_of: Time,
    /// The signature.
    #[serde(with = "text")]
    pub signature: Signature,
}

/// A value that is written as it prints, so that people can read it, and check a hash with `b3sum`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "T: Display + FromStr<Err: Display>")]
pub(crate) struct Text<T>(#[serde(with = "text")] pub T);

/// Why a store cannot be read as an export.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// It has no index.
    #[error(
        "there is no {INDEX}: this is not an export, or it did not finish (to make one from a \
         cluster's shared store, use `crank history export --from`)"
    )]
    Absent,
    /// Its index was changed.
    #[error("{INDEX} is damaged: {0}")]
    Damaged(#[from] Damage),
    /// Its index leaves out some batches.
    #[error(transparent)]
    Incomplete(Finding),
    /// Another build wrote it.
    #[error("the export {0}")]
    Format(OtherFormat),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Index {
    pub fn read(store: &dyn Store) -> Result<Self, IndexError> {
        let file = store.get(INDEX)?.ok_or(IndexError::Absent)?;
        envelope::check_format(&file).map_err(IndexError::Format)?;
        let index: Self = envelope::unwrap_json(&file)?;
        if !index.kernels.iter().map(|listing| listing.kernel.0).eq(0..index.settings.kernels) {
            return Err(Damage::new("it does not list every kernel once").into());
        }
        // A conversion may have accepted a gap, which a replay still reports.
        let check = |listing: &Listing| listing.check(index.control.is_some());
        index.kernels.iter().try_for_each(check).map_err(IndexError::Incomplete)?;
        Ok(index)
    }

    /// Ties the kernels' ends to each other and to the settings.
    pub fn hash_of_cut(&self) -> Hash {
        let ends: Vec<_> = self.kernels.iter().map(|listing| listing.digest).collect();
        Hash::of(&envelope::wrap_json(&(&self.settings, ends)))
    }
}

impl Listing {
    pub fn new(kernel: KernelId, end: &Summary) -> Self {
        let Summary { batch, digest, seam, .. } = *end;
        let (hash, has_gaps, endorsements, files) = Default::default();
        Self { kernel, batch, hash, digest: Text(digest), seam, has_gaps, endorsements, files }
    }

    pub fn end(&self) -> End {
        End { kernel: self.kernel, batch: self.batch, hash: self.hash.0 }
    }

    /// Whether most of these members have signed its end, with whatever keys.
    pub fn is_signed_by(&self, members: &Members) -> bool {
        members.is_majority_of_seats(|node| {
            self.endorsements.iter().any(|it| it.signature.node == node)
        })
    }

    pub fn folder(&self) -> String {
        format!("kernels/{}", self.kernel)
    }

    /// The name in the export of one of the kernel's files.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.folder())
    }

    /// Its segments, in order.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.files.keys().filter_map(|name| Span::parse(name))
    }

    /// The batches before its last segment that it does not hold, in order.
    pub fn gaps(&self) -> Vec<Span> {
        let mut next = BatchIndex(1);
        let gap_before = |span: Span| {
            let first = std::mem::replace(&mut next, span.last.next());
            (first < span.first).then(|| Span { first, last: BatchIndex(span.first.0 - 1) })
        };
        self.spans().filter_map(gap_before).collect()
    }

    /// Its checkpoints, in order.
    pub fn checkpoints(&self) -> impl Iterator<Item = BatchIndex> {
        self.files.keys().filter_map(|name| landmark::parse(name))
    }

    pub fn finding(&self, batch: BatchIndex, name: &str, error: impl ToString) -> Finding {
        match name {
            INDEX => Finding::in_index(self.kernel, batch, error),
            _ => Finding::in_file(self.kernel, batch, name, error),
        }
    }

    /// Its segments hold every batch once, unless it admits to gaps, and each of its checkpoints ends a segment or a gap.
    fn check(&self, may_begin_late: bool) -> Result<(), Finding> {
        let first = self.spans().next().filter(|_| may_begin_late);
        let mut covered = BatchIndex(first.map_or(0, |span| span.first.0 - 1));
        let mut checkpoints = self.checkpoints().peekable();
        for span in self.spans() {
            if span.first <= covered || (span.first > covered.next() && !self.has_gaps) {
                return Err(self.finding(covered.next(), INDEX, "no segment begins at this batch"));
            }
            checkpoints.next_if(|it| self.has_gaps && it.next() == span.first);
            covered = span.last;
            checkpoints.next_if_eq(&covered);
        }
        if covered != self.batch {
            let batch = covered.min(self.batch).next();
            return Err(self.finding(batch, INDEX, "the history does not end where it says"));
        }
        if self.seam > self.batch {
            return Err(self.finding(
                self.batch.next(),
                INDEX,
                "the history ends before its upgrade",
            ));
        }
        let stray = |batch| Err(self.finding(batch, INDEX, "no segment ends at this checkpoint"));
        checkpoints.next().map_or(Ok(()), stray)
    }
}

/// For `#[serde(with)]`: a value as it prints and parses.
pub(crate) mod text {
    use super::{Deserialize, Deserializer, Display, FromStr, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Display, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(value)
    }

    pub fn deserialize<'de, T, D>(input: D) -> Result<T, D::Error>
    where
        T: FromStr<Err: Display>,
        D: Deserializer<'de>,
    {
        String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
    }
}
