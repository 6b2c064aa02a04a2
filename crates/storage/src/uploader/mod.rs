//! Carries one kernel's history from a node's disk to the shared store.
//!
//! Every replica has an [`Uploader`], and all do the same: take the next segment, and see that the store
//! holds it. If it does not, the leader's puts it there, and the others wait for that. They step in only
//! when the store has stood still for long, and a conditional write settles any race. So a segment is as
//! a rule sent once, and is never replaced.
//!
//! Each uploader reads the store's copy back and compares it with its own before it counts it as stored, and
//! again in the round in which it lets its archive delete it. After a restart it begins again with the oldest
//! segment on the disk.
//! It shares nothing with the archive but the files, so a store that is slow or gone holds up nobody.
//!
//! The newest batches cannot wait for all that, so a [`TailSender`] sends those.

mod beside;
mod beyond;
mod former;
mod fresh_start;
mod sender;
mod tail_writer;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use crank_kernel::{BatchIndex, Hash, KernelId, Time};
use crank_node::archive::{Order, Recorded};

use crate::checkpoint::{Manifest, PieceId, landmark};
use crate::segment::{self, Segment, Span};
use crate::{ReadError, Reader, SharedStore, Store, StoreError, Summary, mark, reader, tail};
use beside::Beside;
pub(crate) use beside::FOLDER as BESIDE;
use beyond::Beyond;
use fresh_start::FreshStart;
use sender::SharedProgress;
pub use sender::TailSender;
use tail_writer::TailWriter;

/// For how many rounds a follower leaves a segment to the leader.
const PATIENCE_ROUNDS: u32 = 15;

/// For how many rounds a segment may be missing here and in the store before that is reported, and later ones
/// are sent without it.
const GAP_ROUNDS: u32 = 60;

/// After so many rounds without a new segment, the tail is seen to.
const TAIL_ROUNDS: u32 = 5;

/// The most segments in a round, so that one kernel's backlog holds up no other.
const SEGMENTS_A_ROUND: usize = 16;

/// One replica's uploader. A round is about a second.
pub struct Uploader {
    kernel: KernelId,
    /// Of this node's disk alone.
    local: Reader,
    shared: SharedStore,
    /// Where it lay before.
    former: Vec<SharedStore>,
    /// The kernel's folder in the store.
    store: Arc<dyn Store>,
    /// The store holds our history up to this batch, which has this digest. None until it is asked.
    stored: Option<(BatchIndex, Hash)>,
    /// Whether the store was known by its id when that was found. If not, it may be the wrong place.
    is_identified: bool,
    /// So many of the latest batches stay on this disk.
    local_batches: u64,
    /// The segments that are due to be deleted, and whose copies in the store were read back in the last round.
    compared: Vec<Span>,
    /// The segments here that are not known to be history, and that the store does not have.
    unmatched: BTreeSet<Span>,
    beyond: Beyond,
    fresh_start: FreshStart,
    /// The first batch that the store has lost and this disk has pruned, and how many rounds ago that was found.
    lost: Option<(BatchIndex, u32)>,
    /// Rounds since `stored` moved, or since the store last failed.
    still: u32,
    /// Whether the last segment was put there by this uploader.
    is_carrying: bool,
    /// The pieces of the last landmark that it sent, which the next mostly shares.
    pieces: BTreeSet<PieceId>,
    tail: TailWriter,
    /// Whether the last round left the store with every batch that this replica had.
    is_current: bool,
    /// Whether it has sent a segment since it last saw to the marks.
    has_sent: bool,
    has_compared_tail: bool,
    progress: SharedProgress,
    /// There while the store holds another history.
    beside: Option<Beside>,
}

/// What is wrong with the store. It will be tried again, and meanwhile the disk keeps all that is not stored.
#[derive(Debug, thiserror::Error)]
pub enum UploaderError {
    /// The store, or the disk, failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A file here is damaged, and has yet to be mended.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The store has something else in a segment's place.
    #[error("its {} is damaged, or of another history; move that file away", .0.name())]
    Occupied(Span),
    /// The store's tail has other batches than this replica.
    #[error(
        "its tail is of another history, so this one goes to beside/; stop whichever cluster is \
         the copy, and move away its files"
    )]
    RivalTail,
    /// The store no longer has what it once had.
    #[error(
        "it has lost the segment that begins at batch {0}; put that back, unless a replica does"
    )]
    Lost(BatchIndex),
    /// The next segment is neither here nor in the store, and has long not come.
    #[error(
        "neither it nor this node has batch {0}; later history is stored, but exports end before that"
    )]
    Gap(BatchIndex),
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

type Result<T> = std::result::Result<T, UploaderError>;

impl Uploader {
    /// An uploader for the archive that a reader reads, which keeps so many of the latest batches.
    pub fn new(archive: &Reader, shared: SharedStore, local_batches: u64) -> Self {
        let (kernel, local) = archive.unshared();
        Self {
            kernel,
            local,
            store: shared.kernel(kernel),
            tail: TailWriter::new(kernel, shared.kernel(kernel)),
            shared,
            former: Vec::new(),
            is_current: false,
            has_sent: false,
            has_compared_tail: false,
            stored: None,
            is_identified: false,
            local_batches,
            compared: Vec::new(),
            unmatched: BTreeSet::new(),
            beyond: Beyond::default(),
            fresh_start: FreshStart::default(),
            lost: None,
            still: 0,
            is_carrying: false,
            pieces: BTreeSet::new(),
            progress: SharedProgress::default(),
            beside: None,
        }
    }

    /// What sends the newest batches between its rounds, once it has found where the store's segments end.
    pub fn tail_sender(&self) -> TailSender {
        let writer = TailWriter::new(self.kernel, Arc::clone(&self.store));
        TailSender::new(self.local.clone(), self.progress.clone(), writer)
    }

    /// The store holds every batch up to this one, as this replica has it.
    pub fn stored(&self) -> BatchIndex {
        if self.is_identified { self.reached() } else { BatchIndex(0) }
    }

    fn reached(&self) -> BatchIndex {
        self.stored.unwrap_or_default().0
    }

    /// Whether the last round found segments that may be deleted.
    pub fn has_compared(&self) -> bool {
        !self.compared.is_empty()
    }

    /// Tells the archive how far the store has come, and which segments it may delete. Give it at once.
    pub fn order(&self) -> Order {
        let compared = self.compared.iter().map(|span| (span.first, span.last)).collect();
        Order::Stored { through: self.stored(), compared }
    }

    /// Does what there is to do, or some of it. `tail` gives the batches since the kept checkpoint.
    pub fn round(&mut self, leads: bool, tail: impl FnOnce() -> Vec<Recorded>) -> Result<()> {
        self.compared.clear();
        self.is_current = false;
        if !self.is_identified && self.shared.id().is_some() {
            let anew = Self::new(&self.local, self.shared.clone(), self.local_batches);
            let (former, progress) = (std::mem::take(&mut self.former), self.progress.clone());
            *self = Self { is_identified: true, former, progress, ..anew };
        }
        // A segment's landmark is written before the manifest is.
        let kept = self.local.manifest()?.unwrap_or_else(|| Manifest::genesis(self.kernel));
        let (spares, spans) = self.local.spans(kept.checkpoint.batch)?;
        let batches = LazyCell::new(tail);
        let tail = || Vec::clone(&batches);
        if let Err(error) = self.carry(leads, &kept, &spans, tail) {
            // After an outage the leader gets its head start again.
            (self.still, self.is_carrying) = (0, false);
            if self.is_rivalled(&error) {
                self.progress.lock().base = None;
                let mut beside = self.beside.take().unwrap_or_default();
                let history = (&kept.summary, &spans[..]);
                let sent =
                    if leads { self.carry_beside(&mut beside, history, tail) } else { Ok(()) };
                self.beside = Some(beside);
                sent?;
            }
            return Err(error);
        }
        self.beside = None;
        let next = self.reached().next();
        let is_lacking = next <= kept.checkpoint.batch && !spans.iter().any(|it| it.contains(next));
        let is_held_up = is_lacking && self.still > GAP_ROUNDS;
        let has_gap = self.lost.is_some() || self.fresh_start.is_wanted;
        let mut is_past_gap = has_gap && self.reached() == kept.checkpoint.batch;
        if is_held_up {
            self.carry_beyond(leads, &kept, &spans, &spares)?;
            is_past_gap = self.beyond.sent.iter().any(|it| it.last == kept.checkpoint.batch);
            if is_past_gap && self.still.is_multiple_of(TAIL_ROUNDS) {
                self.carry_tail(leads, &kept, tail)?;
            }
        }
        if is_past_gap && leads {
            self.carry_fresh_start(&kept)?;
        }
        // This comes last, so that the archive deletes just after it.
        self.compared = self.compare_due(&kept, &spans, &spares)?;
        match self.lost {
            Some((batch, _)) => Err(UploaderError::Lost(batch)),
            None if is_held_up => {
                Err(UploaderError::Gap(next.max(self.local.stored()?.through().next())))
            }
            None => Ok(()),
        }
    }

    /// Tells the store that it was up to date when the last round began, if that round found it so. Only a
    /// replica that had a leader then may call this.
    pub fn mark_current(&mut self, began: Time) -> Result<()> {
        // A busy sender would have the mark read in every round.
        let by_sender = self.is_current && std::mem::take(&mut self.progress.lock().has_sent);
        if std::mem::take(&mut self.has_sent) | self.tail.take_has_sent() | by_sender {
            mark::renew(&self.shared.root(), began)?;
        }
        if std::mem::take(&mut self.is_current) {
            mark::follow(&self.shared.root(), &*self.store, began)?;
        }
        Ok(())
    }

    fn carry(
        &mut self,
        leads: bool,
        kept: &Manifest,
        spans: &[Span],
        tail: impl FnOnce() -> Vec<Recorded>,
    ) -> Result<()> {
        self.still += 1;
        let end = (kept.checkpoint.batch, kept.summary.digest);
        if self.stored.is_none_or(|stored| stored.0 >= end.0 && stored != end)
            || self.is_put_back()?
        {
            *self.progress.lock() = Default::default();
            self.shared.confirm()?;
            tail::create(&*self.store, 0)?;
            (self.stored, self.lost) = (Some(Default::default()), None);
            self.unmatched.clear();
            (self.beyond, self.fresh_start, self.pieces) = Default::default();
        }
        for _ in 0..SEGMENTS_A_ROUND {
            let next = self.reached().next();
            let has_moved = match spans.iter().find(|span| span.first == next) {
                Some(&span) => self.deliver(span, leads)?,
                None => next <= kept.checkpoint.batch && self.skip_gap(spans, kept)?,
            };
            if !has_moved {
                break;
            }
        }
        if self.reached() == kept.checkpoint.batch {
            self.is_carrying = false;
            if self.still >= TAIL_ROUNDS || self.beside.is_some() {
                self.still = 0;
                self.is_current = self.carry_tail(leads || self.beside.is_some(), kept, tail)?;
            }
            if self.stored == Some(end) {
                self.note_base(&kept.summary);
            }
        }
        Ok(())
    }

    /// Says whether the store is known to hold all batches since the checkpoint.
    fn carry_tail(
        &mut self,
        leads: bool,
        kept: &Manifest,
        tail: impl FnOnce() -> Vec<Recorded>,
    ) -> Result<bool> {
        // A kernel that was reopened may take no checkpoint for long, and the store would pass for current.
        let is_new = !self.has_compared_tail;
        let (first, later) = if is_new { (tail(), None) } else { (Vec::new(), Some(tail)) };
        self.check_tail_unforked(&first)?;
        let tail = || later.map_or(first, |tail| tail());
        let keeps_up =
            std::mem::take(&mut self.progress.lock().is_current) && self.beside.is_none();
        let is_held = self.tail.turn((leads, keeps_up), &kept.summary, tail)?;
        // What a leader cannot add to the tail may lie beyond a rival's segment.
        self.has_compared_tail &= is_held || !leads;
        Ok(is_held)
    }

    /// Whether an error means that the store holds another history, and not a damaged file.
    fn is_rivalled(&self, error: &UploaderError) -> bool {
        match error {
            UploaderError::Forked { .. } | UploaderError::RivalTail => true,
            UploaderError::Occupied(span) => matches!(self.digest_of(*span), Ok(Some(_))),
            _ => false,
        }
    }

    /// Looks, now and then, whether the store has what it had lost.
    fn is_put_back(&mut self) -> Result<bool> {
        let Some((batch, ref mut rounds)) = self.lost else { return Ok(false) };
        *rounds += 1;
        Ok(rounds.is_multiple_of(PATIENCE_ROUNDS)
            && (self.fetch_left_behind(self.local.stored()?.end())?
                || reader::spans(&*self.store)?.iter().any(|span| span.first == batch)))
    }

    /// Reads back the oldest segments that are due to be deleted here. Gives none if it finds a wrong file.
    /// If the store has another in the place of one that is before a gap, the store is right.
    fn compare_due(
        &mut self,
        kept: &Manifest,
        spans: &[Span],
        spares: &[Span],
    ) -> Result<Vec<Span>> {
        let old = kept.checkpoint.batch.0.saturating_sub(self.local_batches.max(1));
        let is_stored =
            |span: &Span| span.last <= self.reached() || self.beyond.sent.contains(span);
        let is_due = |span: &&Span| {
            self.is_identified
                && span.last.0 <= old
                && is_stored(span)
                && !self.unmatched.contains(span)
        };
        // It may take more than a round sends, or a backlog would never shrink.
        let due = spares.iter().chain(spans).filter(is_due).take(2 * SEGMENTS_A_ROUND);
        let mut compared = Vec::new();
        for span in due.copied().collect::<Vec<_>>() {
            // The archive may have deleted it by now. If it is damaged, the scrub sees to that.
            let Ok(ours) = self.local.segment(span) else { continue };
            match self.digest_of(span)? {
                Some(theirs) if theirs == ours.digest() => compared.push(span),
                // The next round sends it again, or says what is in its way.
                _ if span.last > self.reached() => _ = self.beyond.sent.remove(&span),
                _ if spares.contains(&span) => _ = self.unmatched.insert(span),
                Some(_) => return Err(UploaderError::Occupied(span)),
                None => {
                    // Begin again, and so send it again.
                    self.stored = None;
                    return Err(UploaderError::Lost(span.first));
                }
            }
        }
        if !compared.is_empty() {
            self.shared.confirm_folder(self.kernel)?;
        }
        Ok(compared)
    }

    /// Passes over batches that are not on this disk, to the nearest point at which we can compare, if
    /// the store has no gap up to there, or once had none. Says whether it did.
    fn skip_gap(&mut self, spans: &[Span], kept: &Manifest) -> Result<bool> {
        let (gap, once_stored) = (self.reached().next(), self.local.stored()?.through());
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
        } else if next <= once_stored {
            if self.fetch_left_behind(self.local.stored()?.end())? {
                return Ok(true);
            }
            // To wait would not bring it back, and would leave all later history to the disks.
            let resume = match spans.first() {
                Some(&first) => self.local.segment(first)?.before().clone(),
                None => kept.summary.clone(),
            };
            self.lost = Some((next, 0));
            if (next..=once_stored).contains(&resume.batch) {
                self.stored = Some((resume.batch, resume.digest));
                return Ok(true);
            }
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
            self.shared.confirm_folder(self.kernel)?;
            self.check_unforked(span)?;
            // Once the segment is there, the tail up to its end may be written over.
            let is_tail_ours = self.progress.lock().sent >= span.first;
            if !is_tail_ours && tail::has_rival(&*self.store, self.kernel, &segment)? {
                return Err(UploaderError::RivalTail);
            }
            self.deliver_landmark(span.last)?;
            self.is_carrying = self.store.put_new(&span.name(), segment.encode())?;
            self.has_sent = true;
            if !self.holds(span, segment.digest())? {
                return Ok(false);
            }
        } else {
            // The store's segments end here, and this replica may lead at any moment.
            self.note_base(segment.before());
            return Ok(false);
        }
        (self.stored, self.still) = (Some((span.last, segment.digest())), 0);
        // A busy kernel may have kept its next checkpoint by the end of each round.
        let has_base = self.progress.lock().base.is_some();
        if has_base && let Ok(end) = segment.summary(span.last) {
            self.note_base(&end);
        }
        Ok(true)
    }

    /// Tells the sender where the store's segments end.
    fn note_base(&self, end: &Summary) {
        if self.is_identified {
            self.progress.lock().base = Some(end.clone());
        }
    }

    fn holds(&self, span: Span, digest: Hash) -> Result<bool> {
        match self.digest_of(span)? {
            Some(theirs) if theirs != digest => Err(UploaderError::Occupied(span)),
            theirs => Ok(theirs.is_some()),
        }
    }

    /// The digest at the end of the store's segment, if it has one. Fails if that is damaged.
    fn digest_of(&self, span: Span) -> Result<Option<Hash>> {
        let Some(file) = self.store.get(&span.name())? else { return Ok(None) };
        let theirs = Segment::decode_as(self.kernel, span, &file);
        Ok(Some(theirs.map_err(|_| UploaderError::Occupied(span))?.digest()))
    }

    /// Fails if another segment overlaps this one. Readers go by names, and would mix the two histories.
    fn check_unforked(&self, span: Span) -> Result<()> {
        let stored = self.reached();
        // This sorts before every segment that begins where the span does.
        let before = Span { first: span.first, last: BatchIndex(0) }.name();
        let later = self.store.list_after(segment::FOLDER, &before)?;
        let mut later = later.iter().filter_map(|name| Span::parse(name));
        match later.find(|&other| other != span && other.first <= span.last) {
            Some(rival) => Err(UploaderError::Forked { rival, stored }),
            None => Ok(()),
        }
    }

    /// Fails if the store's next segment has other batches than these, which follow the last checkpoint.
    fn check_tail_unforked(&mut self, tail: &[Recorded]) -> Result<()> {
        let stored = self.reached();
        let spans = if tail.is_empty() { return Ok(()) } else { reader::spans(&*self.store)? };
        for rival in spans.into_iter().filter(|it| it.last > stored) {
            if let Some(ours) = tail.iter().rfind(|it| rival.contains(it.index))
                && let Some(file) = self.store.get(&rival.name())?
                && let Ok(theirs) = Segment::decode_as(self.kernel, rival, &file)
                && theirs.hash(ours.index) != Ok(Some(ours.hash))
            {
                return Err(UploaderError::Forked { rival, stored });
            }
        }
        self.has_compared_tail = true;
        Ok(())
    }

    /// Sends the landmark at a batch, if there is a whole one.
    fn deliver_landmark(&mut self, batch: BatchIndex) -> Result<()> {
        let Some(file) = self.local.file(&landmark::name(batch))? else { return Ok(()) };
        let Ok(manifest) = Manifest::decode(self.kernel, &file) else { return Ok(()) };
        // Another replica may have sent the last one.
        if manifest.pieces().any(|id| !self.pieces.contains(&id))
            && let Some(last) = self.store.get(&landmark::name(self.reached()))?
            && let Ok(last) = Manifest::decode(self.kernel, &last)
        {
            self.pieces.extend(last.pieces());
        }
        send_landmark((&self.local, &*self.store), &manifest, &mut self.pieces).map(drop)
    }
}

/// Makes a checkpoint a landmark in a store that has these pieces already. Says whether all the others were to be had.
fn send_landmark(
    (local, store): (&Reader, &dyn Store),
    manifest: &Manifest,
    sent: &mut BTreeSet<PieceId>,
) -> Result<bool> {
    for id in manifest.pieces() {
        if !sent.contains(&id) {
            let Some(piece) = local.file(&id.name())? else { return Ok(false) };
            store.put_new(&id.name(), piece)?;
            sent.insert(id);
        }
    }
    store.put_new(&landmark::name(manifest.checkpoint.batch), manifest.encode())?;
    *sent = manifest.pieces().collect();
    Ok(true)
}
