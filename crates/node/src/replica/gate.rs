//! The gate: nothing that a kernel computes leaves until a majority has computed the same.
//!
//! A batch is run while it is being saved, and released once it is both committed and agreed on.
//! The leader finds the agreement by counting reports; followers take it from the leader's notice.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use crank_kernel::{Answer, BatchIndex, Delta, Hash, Outputs, Transcript};
use xxhash_rust::xxh3::xxh3_64;

use super::executor::Asker;
use crate::excerpt::Excerpt;
use crate::message::Hashes;
use crate::sizes::INDEX_RUN_BYTES;

/// How many released batches' hashes stay in memory, beyond those that are still in the log.
const HASHES_KEPT: u64 = 10_000;

/// A node may have a hundred replicas that all repeat their logs at once.
const OLD_OUTPUT_BYTES_KEPT: usize = 128 << 10;
/// More than an index can have had only in memory when its node stopped.
const OLD_EXCERPT_BYTES_KEPT: usize = INDEX_RUN_BYTES * 3 / 2;

/// Something that waits at the gate.
#[allow(clippy::large_enum_variant, reason = "a box would cost every batch an allocation")]
pub enum Held {
    Outputs(Outputs),
    Answer(Asker, Answer),
    Checkpoint(Delta),
}

impl Held {
    /// Who waits for it, if it is an answer.
    pub fn into_asker(self) -> Option<Asker> {
        match self {
            Self::Answer(asker, _) => Some(asker),
            Self::Outputs(_) | Self::Checkpoint(_) => None,
        }
    }
}

/// Holds what each batch produced until that batch is released.
///
/// Invariants: `chain[0]` is the hash of batch `first`, and `first <= released <= ran()`. `held` is
/// in the order of its batches.
pub struct Gate {
    first: BatchIndex,
    /// Each hash has a checksum, since it may wait here for long before it goes into the history.
    chain: VecDeque<(Hash, u64)>,
    is_damaged: Cell<bool>,
    released: BatchIndex,
    held: VecDeque<(BatchIndex, Held)>,
    answers_held: usize,
    excerpts: VecDeque<Arc<Excerpt>>,
    excerpt_bytes: usize,
}

/// How another replica's hashes compare with ours, where both have one.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// The last batch on which they agree. Each hash covers all before it, so they agree up to there.
    pub same_through: Option<BatchIndex>,
    /// The first on which they do not.
    pub differs_at: Option<BatchIndex>,
}

impl Gate {
    /// A gate for a kernel that was loaded at this batch, which a majority has agreed on.
    pub fn new(batch: BatchIndex, hash: Hash) -> Self {
        let (chain, held) = (VecDeque::from([(hash, xxh3_64(&hash.0))]), VecDeque::new());
        Self {
            first: batch,
            chain,
            is_damaged: Cell::new(false),
            released: batch,
            held,
            answers_held: 0,
            excerpts: VecDeque::new(),
            excerpt_bytes: 0,
        }
    }

    /// The last batch that has come back from the kernel.
    pub fn ran(&self) -> BatchIndex {
        BatchIndex(self.first.0 + self.chain.len() as u64 - 1)
    }

    pub fn released(&self) -> BatchIndex {
        self.released
    }

    pub fn answers_held(&self) -> usize {
        self.answers_held
    }

    /// Our hash of a batch, released or not, unless it has been damaged in memory.
    pub fn hash(&self, batch: BatchIndex) -> Option<Hash> {
        let place = usize::try_from(batch.0.checked_sub(self.first.0)?).ok()?;
        let &(hash, checksum) = self.chain.get(place)?;
        let is_intact = xxh3_64(&hash.0) == checksum;
        self.is_damaged.set(self.is_damaged.get() || !is_intact);
        is_intact.then_some(hash)
    }

    /// Whether a hash that was asked for was damaged.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.get()
    }

    /// As a drill, flips a bit of one of the last few hashes.
    pub fn flip(&mut self, back: usize, bit: usize) {
        let place = self.chain.len().saturating_sub(back + 1);
        self.chain[place].0.0[bit / 8 % size_of::<Hash>()] ^= 1 << (bit % 8);
    }

    /// Our hashes after one batch and up to another, as far as we have them.
    pub fn hashes(&self, after: BatchIndex, through: BatchIndex) -> Hashes {
        let after = after.max(BatchIndex(self.first.0.saturating_sub(1)));
        let hashes = (after.0..through.0).map_while(|before| self.hash(BatchIndex(before + 1)));
        Hashes { after, hashes: hashes.collect() }
    }

    pub fn compare(&self, theirs: &Hashes) -> Comparison {
        let mut comparison = Comparison::default();
        for (batch, hash) in theirs.iter() {
            match self.hash(batch) {
                Some(ours) if ours == hash => comparison.same_through = Some(batch),
                Some(_) => return Comparison { differs_at: Some(batch), ..comparison },
                None => {}
            }
        }
        comparison
    }

    /// Holds the next batch's outputs.
    pub fn hold_batch(&mut self, outputs: Outputs, checkpoint: Option<Delta>) {
        let batch = outputs.batch;
        assert_eq!(batch, self.ran().next());
        self.chain.push_back((outputs.hash, xxh3_64(&outputs.hash.0)));
        self.held.push_back((batch, Held::Outputs(outputs)));
        self.held.extend(checkpoint.map(|delta| (batch, Held::Checkpoint(delta))));
    }

    /// Holds the next batch's excerpt.
    pub fn hold_excerpt(&mut self, excerpt: Arc<Excerpt>) {
        self.excerpt_bytes += excerpt.weight();
        self.excerpts.push_back(excerpt);
    }

    /// The oldest excerpt, if it is of a batch up to one whose outputs have passed.
    pub fn pass_excerpt(&mut self, passed: BatchIndex) -> Option<Arc<Excerpt>> {
        let excerpt = self.excerpts.pop_front_if(|it| it.until().batch <= passed)?;
        self.excerpt_bytes -= excerpt.weight();
        Some(excerpt)
    }

    /// Holds an answer that reflects the last batch.
    pub fn hold_answer(&mut self, asker: Asker, answer: Answer) {
        self.answers_held += 1;
        self.held.push_back((self.ran(), Held::Answer(asker, answer)));
    }

    /// A majority agrees with us up to this batch.
    pub fn release(&mut self, through: BatchIndex) {
        assert!(through <= self.ran());
        self.released = self.released.max(through);
    }

    /// The next thing that may leave, and the batch that it belongs to.
    pub fn pass(&mut self) -> Option<(BatchIndex, Held)> {
        let (batch, held) = self.held.pop_front_if(|(batch, _)| *batch <= self.released)?;
        self.answers_held -= usize::from(matches!(held, Held::Answer(..)));
        Some((batch, held))
    }

    /// Drops all but the latest outputs. It is for batches that were released before a restart, whose outputs
    /// nobody waits for. The latest stay as evidence.
    pub fn drop_old_outputs(&mut self) {
        while self.excerpt_bytes > OLD_EXCERPT_BYTES_KEPT && self.pass_excerpt(self.ran()).is_some()
        {
        }
        let size = |held: &Held| match held {
            Held::Outputs(outputs) => size_of::<Outputs>() + outputs.transcript.0.len(),
            Held::Answer(..) | Held::Checkpoint(_) => 0,
        };
        let mut bytes: usize = self.held.iter().map(|(_, held)| size(held)).sum();
        let ran = self.ran();
        self.held.retain(|(batch, held)| {
            let is_kept = size(held) == 0 || *batch == ran || bytes <= OLD_OUTPUT_BYTES_KEPT;
            bytes -= size(held);
            is_kept
        });
    }

    /// What was hashed for the batches that are held, up to the given one.
    pub fn transcripts(&self, through: BatchIndex) -> Vec<(BatchIndex, Transcript)> {
        let held = self.held.iter().take_while(|(batch, _)| *batch <= through);
        let transcripts = held.filter_map(|(batch, held)| match held {
            Held::Outputs(outputs) => Some((*batch, outputs.transcript.clone())),
            _ => None,
        });
        transcripts.collect()
    }

    /// Drops all that is held, and returns whoever waited for an answer. The hashes stay.
    pub fn abandon(&mut self) -> impl Iterator<Item = Asker> {
        self.answers_held = 0;
        self.held.drain(..).filter_map(|(_, held)| held.into_asker())
    }

    /// Forgets old hashes, but none from this batch on.
    pub fn forget_before(&mut self, needed: BatchIndex) {
        let first = needed.min(BatchIndex(self.released.0.saturating_sub(HASHES_KEPT)));
        if first > self.first {
            self.chain.drain(..(first.0 - self.first.0) as usize);
            self.first = first;
        }
    }
}

#[test]
fn a_replica_that_repeats_its_log_keeps_few_outputs_also_behind_an_answer() {
    let mut gate = Gate::new(BatchIndex(0), Hash::default());
    gate.hold_answer(Asker::Streams { term: 1 }, Answer::Streams(Vec::new()));
    for batch in (1..=200).map(BatchIndex) {
        let transcript = Transcript(vec![0; 50_000]);
        gate.hold_batch(Outputs { batch, transcript, ..Outputs::default() }, None);
        gate.drop_old_outputs();
    }
    let kept = gate.transcripts(gate.ran()).into_iter().map(|(batch, _)| batch.0);
    assert_eq!((Vec::from_iter(kept), gate.answers_held()), (vec![199, 200], 1));
}
