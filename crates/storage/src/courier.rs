//! Carries one kernel's history from a node's disk to the shared store.
//!
//! Every replica has a [`Courier`], and all do the same: take the next segment, and see that the store
//! holds it. If it does not, the leader's puts it there, and the others wait for that. They step in only
//! when the store has stood still for long, and a conditional write settles any race. So a segment is as
//! a rule sent once, and is never replaced.
//!
//! Each courier reads the store's copy back and compares it with its own before it reports, since its
//! archive will delete on that report. After a restart it begins again with the oldest segment on the disk.
//! It shares nothing with the archive but the files, so a store that is slow or gone holds up nobody.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::archive::{Order, Recorded};

use crate::checkpoint::{Manifest, PieceId, landmark};
use crate::segment::{self, Segment, Span};
use crate::shared::TAIL;
use crate::{ReadError, Reader, SharedStore, Store, StoreError, reader};

/// For how many rounds a follower leaves a segment to the leader.
const PATIENCE_ROUNDS: u32 = 15;

/// After so many rounds without a new segment, the batches since the last are sent as they are.
const TAIL_ROUNDS: u32 = 5;

/// The most segments in a round, so that one kernel's backlog holds up no other.
const SEGMENTS_A_ROUND: usize = 16;

/// One replica's courier. A round is about a second.
pub struct Courier {
    kernel: KernelId,
    /// Of this node's disk alone.
    local: Reader,
    shared: SharedStore,
    /// The kernel's folder there.
    store: Arc<dyn Store>,
    /// The store holds our history up to this batch, which has this digest. None until it is asked.
    stored: Option<(BatchIndex, Hash)>,
    /// The segments on this disk whose copies in the store it has read back.
    compared: BTreeSet<Span>,
    /// The segments here that are not known to be history, and that the store does not have.
    unmatched: BTreeSet<Span>,
    /// Whether the last round found a wrong file in the store. While it does, nothing is deleted.
    has_found_damage: bool,
    /// Rounds since `stored` moved, or since the store last failed.
    still: u32,
    /// Whether the last segment was put there by this courier.
    is_carrying: bool,
    /// The pieces of the last landmark that it sent, which the next mostly shares.
    pieces: BTreeSet<PieceId>,
    tail_end: BatchIndex,
}

/// Why the store is no further. It will be tried again, and meanwhile the disk keeps everything.
#[derive(Debug, thiserror::Error)]
pub enum CourierError {
    /// The store, or the disk, failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A file here is damaged, and has yet to be mended.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The store has something else in a segment's place.
    #[error("its {} is damaged, or of another history; move that file away", .0.name())]
    Occupied(Span),
    /// The store has a segment that overlaps the next one, of batches that were given up in a recovery.
    #[error(
        "its {} is of another history; move away its checkpoints, and then its segments, after batch {}",
        .rival.name(), .stored
    )]
    Forked {
        /// That segment.
        rival: Span,
        /// The last batch that both histories have in the store.
        stored: BatchIndex,
    },
}

type Result<T> = std::result::Result<T, CourierError>;

impl Courier {
    /// A courier for the archive that a reader reads.
    pub fn new(archive: &Reader, shared: SharedStore) -> Self {
        let (kernel, local) = archive.unshared();
        Self {
            kernel,
            local,
            store: shared.kernel(kernel),
            shared,
            stored: None,
            compared: BTreeSet::new(),
            unmatched: BTreeSet::new(),
            has_found_damage: false,
            still: 0,
            is_carrying: false,
            pieces: BTreeSet::new(),
            tail_end: BatchIndex(0),
        }
    }

    /// The store holds every batch up to this one, as this replica has it.
    pub fn stored(&self) -> BatchIndex {
        self.stored.unwrap_or_default().0
    }

    /// Tells the archive how far the store has come, and which segments it may delete.
    pub fn order(&self) -> Order {
        let compared = self.compared.iter().filter(|_| !self.has_found_damage);
        let compared = compared.map(|span| (span.first, span.last)).collect();
        Order::Stored { through: self.stored(), compared }
    }

    /// Does what there is to do, or some of it. `tail` gives the batches since the kept checkpoint.
    pub fn round(&mut self, leads: bool, tail: impl FnOnce() -> Vec<Recorded>) -> Result<()> {
        let result = self.carry(leads, tail);
        self.has_found_damage = matches!(result, Err(CourierError::Occupied(_)));
        if result.is_err() {
            // After an outage the leader gets its head start again.
            (self.still, self.is_carrying) = (0, false);
        }
        result
    }

    fn carry(&mut self, leads: bool, tail: impl FnOnce() -> Vec<Recorded>) -> Result<()> {
        self.still += 1;
        // A segment's landmark is written before the manifest is.
        let kept = self.local.manifest()?.unwrap_or_else(|| Manifest::genesis(self.kernel));
        let (spares, spans) = self.local.spans(kept.checkpoint.batch)?;

        if self.stored.is_none() || self.stored() > kept.checkpoint.batch {
            self.shared.claim()?;
            self.stored = Some(Default::default());
            self.compared.clear();
        }
        self.compared
            .retain(|span| [&spans, &spares].iter().any(|it| it.binary_search(span).is_ok()));
        self.compare_late(&spans, &spares)?;
        for _ in 0..SEGMENTS_A_ROUND {
            let next = self.stored().next();
            let has_moved = match spans.iter().find(|span| span.first == next) {
                Some(&span) => self.deliver(span, leads)?,
                None => next <= kept.checkpoint.batch && self.skip_gap(&spans, &kept)?,
            };
            if !has_moved {
                break;
            }
        }
        if self.stored() == kept.checkpoint.batch {
            self.is_carrying = false;
            if self.still >= TAIL_ROUNDS {
                self.still = 0;
                self.deliver_tail(if leads { tail() } else { Vec::new() })?;
            }
        }
        Ok(())
    }

    /// Compares the segments that came to this disk, from a peer, after the courier had passed their place,
    /// and those before a gap. If the store has another in the place of one of the latter, the store is right.
    fn compare_late(&mut self, spans: &[Span], spares: &[Span]) -> Result<()> {
        let is_late = |span: &&Span| span.last <= self.stored() && !self.compared.contains(span);
        let late: Vec<_> = spans.iter().filter(is_late).take(SEGMENTS_A_ROUND).collect();
        let spares = spares.iter().filter(is_late).filter(|span| !self.unmatched.contains(span));
        for &span in spares.take(SEGMENTS_A_ROUND).collect::<Vec<_>>() {
            if self.digest_of(span)? == Some(self.local.segment(span)?.digest()) {
                self.compared.insert(span);
            } else {
                self.unmatched.insert(span);
            }
        }
        for &span in late {
            if self.holds(span, self.local.segment(span)?.digest())? {
                self.compared.insert(span);
            }
        }
        Ok(())
    }

    /// Passes over batches that are not on this disk, to the nearest point at which we can compare, if
    /// the store has no gap up to there. Says whether it did.
    fn skip_gap(&mut self, spans: &[Span], kept: &Manifest) -> Result<bool> {
        let gap = self.stored().next();
        let mut next = gap;
        for theirs in reader::spans(&*self.store)? {
            if theirs.first != next {
                continue;
            }
            next = theirs.last.next();
            let touches =
                |ours: &&Span| ours.last == theirs.last || ours.first == theirs.last.next();
            let digest = match spans.iter().find(touches) {
                _ if theirs.last == kept.checkpoint.batch => kept.summary.digest,
                Some(&ours) if ours.last == theirs.last => self.local.segment(ours)?.digest(),
                Some(&ours) => self.local.segment(ours)?.before().digest,
                None => continue,
            };
            if self.holds(theirs, digest)? {
                self.stored = Some((theirs.last, digest));
                return Ok(true);
            }
        }
        // The kernel was reopened at an earlier batch, and has cut its segments elsewhere since.
        if spans.iter().any(|span| span.contains(gap)) {
            self.stored = None;
        }
        Ok(false)
    }

    /// Says whether the store now holds a segment.
    fn deliver(&mut self, span: Span, leads: bool) -> Result<bool> {
        let segment = self.local.segment(span)?;
        if self.stored != Some((segment.before().batch, segment.before().digest)) {
            // The kernel was reopened at an earlier batch.
            self.stored = None;
            return Ok(false);
        }
        if self.holds(span, segment.digest())? {
            self.is_carrying = false;
        } else if leads || self.is_carrying || self.still > PATIENCE_ROUNDS {
            self.check_unforked(span)?;
            self.deliver_landmark(span.last)?;
            self.is_carrying = self.store.put_new(&span.name(), segment.encode())?;
            if !self.holds(span, segment.digest())? {
                return Ok(false);
            }
        } else {
            return Ok(false);
        }
        self.compared.insert(span);
        (self.stored, self.still) = (Some((span.last, segment.digest())), 0);
        Ok(true)
    }

    fn holds(&self, span: Span, digest: Hash) -> Result<bool> {
        match self.digest_of(span)? {
            Some(theirs) if theirs != digest => Err(CourierError::Occupied(span)),
            theirs => Ok(theirs.is_some()),
        }
    }

    /// The digest at the end of the store's segment, if it has one. Fails if that is damaged.
    fn digest_of(&self, span: Span) -> Result<Option<Hash>> {
        let Some(file) = self.store.get(&span.name())? else { return Ok(None) };
        let theirs = Segment::decode_as(self.kernel, span, &file);
        Ok(Some(theirs.map_err(|_| CourierError::Occupied(span))?.digest()))
    }

    /// Fails if another segment overlaps this one. Readers go by names, and would mix the two histories.
    fn check_unforked(&self, span: Span) -> Result<()> {
        let stored = self.stored();
        // This sorts before every segment that begins where the span does.
        let before = Span { first: span.first, last: BatchIndex(0) }.name();
        let later = self.store.list_after(segment::FOLDER, &before)?;
        let mut later = later.iter().filter_map(|name| Span::parse(name));
        match later.find(|&other| other != span && other.first <= span.last) {
            Some(rival) => Err(CourierError::Forked { rival, stored }),
            None => Ok(()),
        }
    }

    /// Sends the landmark at a batch, if there is a whole one.
    fn deliver_landmark(&mut self, batch: BatchIndex) -> Result<()> {
        let Some(file) = self.local.file(&landmark::name(batch))? else { return Ok(()) };
        let Ok(manifest) = Manifest::decode(self.kernel, &file) else { return Ok(()) };
        // Another replica may have sent the last one.
        if manifest.pieces().any(|id| !self.pieces.contains(&id))
            && let Some(last) = self.store.get(&landmark::name(self.stored()))?
            && let Ok(last) = Manifest::decode(self.kernel, &last)
        {
            self.pieces.extend(last.pieces());
        }
        for id in manifest.pieces() {
            if !self.pieces.contains(&id) {
                let Some(piece) = self.local.file(&id.name())? else { return Ok(()) };
                self.store.put_new(&id.name(), piece)?;
                self.pieces.insert(id);
            }
        }
        self.store.put_new(&landmark::name(batch), file)?;
        self.pieces = manifest.pieces().collect();
        Ok(())
    }

    fn deliver_tail(&mut self, batches: Vec<Recorded>) -> Result<()> {
        if let Some(tail) = self.local.tail(&batches)?
            && tail.span().first == self.stored().next()
            && tail.span().last != self.tail_end
        {
            self.store.put(TAIL, tail.encode())?;
            self.tail_end = tail.span().last;
        }
        Ok(())
    }
}
