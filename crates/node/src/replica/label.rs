//! What a replica saves beside its entries.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Era, FORMAT, KernelId};
use serde::{Deserialize, Serialize};

use super::votes::SavedVotes;
use crate::archive::Halt;
use crate::consensus::Memory;
use crate::id::first_term_of;
use crate::rejoin::Disk;
use crate::{Build, Members, Position, Remnant, SavedLog, Write, WriteId};

/// Most labels are encoded in less.
const ENCODING_BYTES_USUAL: usize = 256;

/// Goes with every write, so it is never out of step with the entries.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Label {
    pub raft: Memory,
    /// The members where the log starts.
    pub members: Arc<Members>,
    /// It has left its group, and its log is only the record of that.
    pub retired: bool,
    /// It has been retired, and no leader has added to that record since.
    pub is_hollow: bool,
    pub disk: Disk,
    pub halt: Option<Halt>,
    pub votes: SavedVotes,
}

impl SavedLog {
    /// The log of a founder whose archive has been restored up to a batch, as have the other founders'.
    pub fn beginning_after(era: Era, batch: BatchIndex, founders: Members) -> Self {
        let label = Label::after((era, batch), founders);
        Self { label: Some(label.encode()), ..Self::default() }
    }

    /// Begins the log of a member whose archive has been converted up to a batch, as have the other members'.
    pub fn first_write(kernel: KernelId, after: (Era, BatchIndex), members: Members) -> Write {
        let label = Label::after(after, members).encode();
        Write { id: WriteId(0), kernel, clear: false, cut: None, entries: Vec::new(), label }
    }

    /// The builds that the log may yet need. It names an earlier one until a checkpoint covers that one's batches,
    /// or another has computed the same.
    pub fn builds(&self) -> impl Iterator<Item = Build> + use<> {
        self.label.as_deref().and_then(Label::decode).unwrap_or_default().votes.builds()
    }

    /// What it has for a forced recovery.
    pub fn into_remnant(self) -> Remnant {
        let label = self.label.as_deref().and_then(Label::decode).unwrap_or_default();
        let named = self.entries.iter().rev().find_map(|it| Batch::members_in(&it.batch));
        Remnant {
            entries: self.entries,
            committed: label.raft.committed,
            members: named.unwrap_or_else(|| Members::clone(&label.members)),
            is_intact: label.disk == Disk::Whole && !label.retired && !self.damaged,
        }
    }

    /// Notes that the log may lack what its node has promised. Returns the write that saves that, if one is needed.
    pub fn mark_damaged(&mut self, kernel: KernelId) -> Option<Write> {
        let whole = Label::decode(self.label.as_ref()?).filter(|it| it.disk == Disk::Whole)?;
        let label = Label { disk: Disk::Damaged, ..whole }.encode();
        self.label = Some(label.clone());
        Some(Write { id: WriteId(0), kernel, clear: false, cut: None, entries: Vec::new(), label })
    }
}

impl Label {
    /// That of an empty log that follows a committed batch.
    fn after((era, batch): (Era, BatchIndex), members: Members) -> Self {
        let base = Position { term: first_term_of(era) + 1, index: batch };
        Self {
            raft: Memory { term: base.term, vote: None, base, committed: batch },
            members: Arc::new(members),
            disk: Disk::Whole,
            ..Self::default()
        }
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(ENCODING_BYTES_USUAL);
        crank_kernel::append_encoded(&mut bytes, &(FORMAT, self));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()
    }
}
