//! One kernel's checkpoints and history on one node.
//!
//! An [`Archive`] is a state machine: an order goes in, reports come out, and all it touches is a
//! [`Store`]. Three rules make it safe to crash between any two of the store's operations:
//!
//! 1. Only what a majority agreed on is ever named on disk. A sealed checkpoint waits in memory.
//! 2. Pieces and segments go first; then one atomic `put` of the manifest keeps the checkpoint.
//! 3. Nothing is believed for being there. Every file is checked whenever it is read.
//!
//! | Module | Does |
//! |---|---|
//! | `opening` | finds out what is on the disk, and erases it |
//! | `keeping` | seals checkpoints, writes them, merges their layers and collects garbage |
//! | `kept_files` | lets the kernel read its keys from the disk |
//! | `loading` | restores the kernel: from the disk, else from a peer, else from the history |
//! | `mending` | scrubs, and fetches what is missing or damaged |
//! | `checking` | reads the whole history once, when its replica is left as the only one |
//! | `rereading` | tries again the segments that the disk could not read |
//! | `joining` | tells history from the segments of a past that was given up |
//! | `serving` | answers the peers who do the same |
//! | `attesting` | signs checkpoints, and gathers the peers' signatures |
//! | `landmarks` | keeps some checkpoints for good |
//! | `halting` | loads nothing for a replica that has halted |
//! | `pruning` | deletes what the shared store holds |

mod attesting;
mod checking;
mod download;
mod halting;
mod history;
mod joining;
mod keeping;
mod kept_files;
mod landmarks;
mod loading;
mod mending;
mod message;
mod opening;
mod pruning;
mod remark;
mod rereading;
mod serving;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Fault, KernelId, Sandbox, Settings};
use crank_node::NodeId;
use crank_node::archive::{Evidence, Halt, Order, Report};

pub use halting::HALT;
pub use remark::Remark;
pub(crate) use rereading::retried_as;

use crate::checkpoint::{Manifest, PieceId};
use crate::segment::Span;
use crate::{Store, StoreError, UNREADABLE, evidence, segment};
use attesting::Attesting;
use history::History;
use keeping::Keeping;
use kept_files::KeptFiles;
use landmarks::Landmarks;
use loading::Loading;
use mending::Mending;
use message::{File, Message};
use opening::Erasure;
use serving::{Lease, Ration};

/// What an archive is told when it starts.
#[derive(Clone)]
pub struct ArchiveConfig {
    /// Its kernel.
    pub kernel: KernelId,
    /// What that was born with.
    pub settings: Settings,
    /// For the kernels that it restores.
    pub sandbox: Sandbox,
    /// Sizes and paces.
    pub tuning: Tuning,
}

/// Sizes and paces. None bears on safety.
#[derive(Debug, Clone, Copy)]
pub struct Tuning {
    /// A piece takes no more records once it is this large. Reading a checkpoint holds one for each layer.
    pub piece_bytes: usize,
    /// The most that a segment may unpack to. Only tests lower it from [`segment::BYTES_MAX`]. It must hold
    /// a node's [`bytes_between_checkpoints`](crank_node::Limits::bytes_between_checkpoints).
    pub segment_bytes: usize,
    /// The most of a file that goes in one message.
    pub chunk_bytes: usize,
    /// How much it sends to peers in a tick, so that a transfer leaves the disk and the network to clients.
    pub supply_bytes_per_tick: usize,
    /// How much the scrub reads in a tick, on average.
    pub scrub_bytes_per_tick: usize,
    /// The most that checkpoints may take up in memory while they wait for a majority, or for room.
    pub sealed_bytes: usize,
    /// One checkpoint in so many is kept for good, or none for 0.
    pub landmark_every: u64,
    /// So many of the latest batches stay on this disk, even if the shared store has them.
    pub local_batches: u64,
}

/// Keeps one kernel's checkpoints and history: an order goes in, and reports come out.
pub struct Archive {
    config: ArchiveConfig,
    store: Arc<dyn Store>,
    /// Whom it fetches from. It answers anyone, since a new member may be ahead of the news of it.
    peers: Vec<NodeId>,
    /// Those of them that are no longer members.
    former: Vec<NodeId>,
    /// Until it is told who they are, to have no peers does not mean that there are none.
    knows_peers: bool,
    /// Only a member has asked every replica when it has asked its peers.
    is_member: bool,
    shared: Option<Arc<dyn Store>>,
    /// Whether the node has no memory left for a copy of the kernel.
    is_memory_full: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether `kept` and `history` have been read from the store.
    opened: bool,
    /// The orders that wait for that, or for their turn.
    orders: VecDeque<Order>,
    /// The folders that the disk failed to list when it was last asked.
    unlisted: BTreeSet<&'static str>,
    /// Whether it was erased and has had no `Load` since, so that nothing is on its way here.
    erasure: Option<Erasure>,
    /// The halt that it was told of since it started.
    halt: Option<Halt>,
    /// The evidence of a divergence, until there is room to write it.
    evidence: Option<Evidence>,
    /// The newest kept checkpoint.
    kept: Manifest,
    /// Those of its pieces that are known to be missing or damaged.
    damaged: BTreeSet<PieceId>,
    files: Arc<KeptFiles>,
    /// The disk could not read the manifest, so `kept` may be older than that.
    is_manifest_unread: bool,
    history: History,
    /// How far it has read its history since it was left alone, until it has read all.
    checked: Option<BatchIndex>,
    /// The disk had no room for the latest note of what the shared store holds.
    is_stored_unsaved: bool,
    /// The segments that the disk could not read.
    unread: BTreeSet<Span>,
    /// The segments that were found damaged, and whose files still have their names.
    rotten: BTreeSet<Span>,
    /// The last `Report::History`, `Lacking` and `Stored`.
    reported: Option<(BatchIndex, Option<BatchIndex>, BatchIndex)>,
    /// The last `Report::Checking`, or what the replica takes it to be.
    reported_checked: Option<BatchIndex>,
    phase: Phase,
    mending: Mending,
    attesting: Attesting,
    landmarks: Landmarks,
    leases: BTreeMap<NodeId, Lease>,
    ration: Ration,
    ticks: u64,
    handled: Handled,
}

enum Phase {
    /// Before the first `Load`, and after `Broken`.
    Idle,
    Loading(Box<Loading>),
    Keeping(Box<Keeping>),
}

/// What came of one order.
#[derive(Debug, Default)]
pub struct Handled {
    /// For the replica, in order.
    pub reports: Vec<Report>,
    /// For the log, the counters and the simulator's probes.
    pub remarks: Vec<Remark>,
    /// How many of the peers' files it has written. This tells a copy that is long from one that hangs.
    pub fetched: u64,
}

/// The archive cannot go on, and the node must stop. Neither damage nor a full disk is such an error.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store failed.
    #[error("the archive's store failed: {0}")]
    Store(#[from] StoreError),
    /// This machine could not load a module.
    #[error(transparent)]
    Machine(Fault),
}

type Result<T = ()> = std::result::Result<T, ArchiveError>;

impl Archive {
    /// An archive that has just started. It first touches the store when it is given an order.
    pub fn new(config: ArchiveConfig, store: Arc<dyn Store>) -> Self {
        Self {
            kept: Manifest::genesis(config.kernel),
            config,
            files: Arc::new(KeptFiles::new(Arc::clone(&store))),
            store,
            peers: Vec::new(),
            former: Vec::new(),
            knows_peers: false,
            is_member: false,
            shared: None,
            is_memory_full: Arc::new(|| false),
            opened: false,
            orders: VecDeque::new(),
            unlisted: BTreeSet::new(),
            erasure: None,
            halt: None,
            evidence: None,
            damaged: BTreeSet::new(),
            is_manifest_unread: false,
            history: History::default(),
            checked: None,
            is_stored_unsaved: false,
            unread: BTreeSet::new(),
            rotten: BTreeSet::new(),
            reported: None,
            reported_checked: None,
            phase: Phase::Idle,
            mending: Mending::default(),
            attesting: Attesting::default(),
            landmarks: Landmarks::default(),
            leases: BTreeMap::new(),
            ration: Ration::default(),
            ticks: 0,
            handled: Handled::default(),
        }
    }

    /// Has it give up a peer's checkpoint as soon as this says so. Nobody knows beforehand whether a kernel fits.
    pub fn watch_memory(&mut self, is_full: impl Fn() -> bool + Send + Sync + 'static) {
        self.is_memory_full = Arc::new(is_full);
    }

    /// Carries out one order. It blocks for as long as the store does.
    pub fn handle(&mut self, order: Order) -> Result<Handled> {
        self.orders.push_back(order);
        // Until it knows its history, it may not write, delete or deny anything.
        while !self.orders.is_empty() && (self.opened || self.open()?) {
            let order = self.orders.pop_front().expect("there is one");
            self.obey(order)?;
        }
        self.orders.retain(|order| !comes_again(order));
        self.report_history();
        Ok(std::mem::take(&mut self.handled))
    }

    /// Whether an order loses nothing by waiting for a few seconds behind the work of a checkpoint.
    pub fn can_put_off(order: &Order) -> bool {
        match order {
            Order::Tick | Order::Stored { .. } | Order::Keep(_) => true,
            Order::Peer(_, bytes) => matches!(Message::decode(bytes), Ok(Message::Signed { .. })),
            _ => false,
        }
    }

    fn obey(&mut self, order: Order) -> Result {
        match order {
            Order::Load { at_least } => {
                self.erasure = None;
                match self.standing_halt()? {
                    Some(halt) => self.report(Report::Halted(halt)),
                    None => self.load(at_least)?,
                }
            }
            Order::Seal { delta, batches } => self.seal(delta, batches),
            Order::Keep(batch) => self.keep(batch)?,
            Order::LookBeyond(batch) => {
                // Each segment was written with a checkpoint, and shows that if the manifest is damaged.
                let recorded = self.history.at_or_after(batch.next()).map(|span| span.last);
                let kept = self.kept.checkpoint.batch.max(recorded.unwrap_or_default());
                if kept > batch && self.standing_halt()?.is_none() {
                    self.report(Report::Beyond(kept));
                }
            }
            Order::Halt(halt) => {
                self.halt = Some(halt);
                self.save_halt()?
            }
            Order::Repair => self.end_halt()?,
            Order::Preserve(evidence) => {
                self.evidence = Some(evidence);
                self.save_evidence()?
            }
            Order::Stored { through, compared } => self.prune(through, &compared)?,
            Order::Peer(peer, bytes) => self.hear(peer, &bytes)?,
            Order::Peers { members, former, is_member } => {
                self.is_member = is_member;
                self.meet(members, former)?
            }
            Order::Erase => self.erase()?,
            Order::Tick if self.erasure == Some(Erasure::LacksRoom) => self.resume_erasure()?,
            Order::Tick => self.tick()?,
        }
        Ok(())
    }

    /// Goes on after a panic, at which its replica drops its kernel. All that the replica says only once, or waits to hear, still stands.
    pub fn restart(&mut self) {
        let is_for_kernel =
            |it: &Order| matches!(it, Order::Load { .. } | Order::Seal { .. } | Order::Keep(_));
        self.orders.retain(|order| !comes_again(order) && !is_for_kernel(order));
        self.handled.reports.retain(|it| matches!(it, Report::Erased | Report::Preserved(_)));
        self.forget();
    }

    /// Forgets what it has read and what it was doing, but not what it was told. A check of the history begins again.
    fn forget(&mut self) {
        let blank = Self::new(self.config.clone(), Arc::clone(&self.store));
        let old = std::mem::replace(self, blank);
        (self.peers, self.former, self.knows_peers) = (old.peers, old.former, old.knows_peers);
        (self.shared, self.attesting) = (old.shared, old.attesting);
        (self.is_member, self.is_memory_full) = (old.is_member, old.is_memory_full);
        (self.orders, self.handled) = (old.orders, old.handled);
        (self.halt, self.evidence) = (old.halt, old.evidence);
        self.checked = old.checked.and(Some(BatchIndex(0)));
        self.reported_checked = old.reported_checked;
    }

    /// Ahead of the order's other reports, so that a replica never knows of a checkpoint without
    /// knowing how the history stands that leads to it.
    fn report_history(&mut self) {
        let (complete, lacking) = (self.history.complete_until(), self.lacking());
        let stored = self.history.stored().through();
        let standing = Some((complete, lacking, stored));
        if matches!(self.phase, Phase::Keeping(_)) && self.reported != standing {
            self.reported = standing;
            let mut reports =
                [Report::Lacking(lacking), Report::History(complete), Report::Stored(stored)];
            // Bad news first and good news last, so that between them a replica never looks better than it is.
            if lacking.is_none() {
                reports.reverse();
            }
            self.handled.reports.splice(..0, reports);
        }
        self.report_check();
    }

    fn hear(&mut self, peer: NodeId, bytes: &[u8]) -> Result {
        match Message::decode(bytes).ok() {
            Some(Message::AskCheckpoint { at_least }) => self.offer(peer, at_least),
            Some(Message::Offer(manifest)) => self.consider(peer, *manifest)?,
            Some(Message::Want { file, offset }) => self.supply(peer, file, offset)?,
            Some(Message::Supply { file, chunk }) => {
                self.receive_for_loading(peer, file, Some(&chunk))?;
                self.receive_for_mending(peer, file, Some(&chunk))?;
            }
            Some(Message::Deny { file, next, lost_before }) => {
                let has_left = self.former.contains(&peer);
                let next = next.filter(|&next| !has_left || file != File::Segment(next));
                self.mending.note_denial(file, next, lost_before);
                self.receive_for_loading(peer, file, None)?;
                self.receive_for_mending(peer, file, None)?;
            }
            Some(Message::Stored(stretch)) => self.skip_stored(stretch)?,
            Some(Message::Signed { batch, signature }) if signature.node == peer => {
                self.attesting.gather(batch, signature);
            }
            Some(Message::Signed { .. }) | None => self.remark(Remark::Garbled(peer)),
        }
        Ok(())
    }

    fn tick(&mut self) -> Result {
        self.ticks += 1;
        self.save_halt()?;
        self.save_evidence()?;
        self.save_stored()?;
        self.renew_ration()?;
        self.tick_loading()?;
        self.save()?;
        self.check()?;
        self.tick_mending()?;
        self.scrub_evidence()?;
        self.expire_leases()
    }

    /// No peer has a copy, so evidence that has rotted can only be reported and removed.
    fn scrub_evidence(&mut self) -> Result {
        const TICKS_BETWEEN: u64 = 8;
        if self.ticks.is_multiple_of(TICKS_BETWEEN)
            && let Some(file) = self.store.get(evidence::FILE)?
            && file != UNREADABLE
            && evidence::decode(&file).is_err()
        {
            self.remark(Remark::Damaged(evidence::FILE.into()));
            self.store.delete(evidence::FILE)?;
        }
        Ok(())
    }

    /// Writes a file, and says whether there was room.
    fn put(&mut self, name: &str, file: Bytes) -> Result<bool> {
        match self.store.put(name, file) {
            Err(StoreError::Full) => {
                self.remark(Remark::DiskFull);
                Ok(false)
            }
            other => Ok(other.map(|()| true)?),
        }
    }

    fn report(&mut self, report: Report) {
        self.handled.reports.push(report);
    }

    fn remark(&mut self, remark: Remark) {
        self.handled.remarks.push(remark);
    }
}

fn comes_again(order: &Order) -> bool {
    matches!(order, Order::Tick | Order::Peer(..) | Order::Stored { .. })
}

impl Handled {
    fn send(&mut self, peer: NodeId, message: &Message) {
        self.reports.push(Report::Send(peer, message.encode()));
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            piece_bytes: 2 << 20,
            segment_bytes: segment::BYTES_MAX,
            chunk_bytes: 512 << 10,
            supply_bytes_per_tick: 32 << 20,
            scrub_bytes_per_tick: 256 << 10,
            sealed_bytes: 512 << 20,
            landmark_every: 1,
            local_batches: 10_000,
        }
    }
}

impl Tuning {
    /// So small that little state makes many pieces and chunks.
    pub fn tiny() -> Self {
        Self { piece_bytes: 4 << 10, chunk_bytes: 1 << 10, landmark_every: 0, ..Self::default() }
    }
}
