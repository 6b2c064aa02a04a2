//! This node's [index](crank_index), the threads that keep it, and the way to other nodes' indexes.
//!
//! The driver adds each excerpt to memory. One thread writes what is due, and another, at a lower priority, fills
//! gaps (`backfill`). Neither can stop the node: an index that fails is deleted and built again.

mod backfill;
mod questions;
mod replicas;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, SystemTime};

use crank_index::{Index, StoreError};
use crank_kernel::{KernelId, Sandbox, Time};
use crank_node::NodeId;
use crank_node::excerpt::Excerpt;

use self::backfill::Backfill;
pub use self::questions::{Answer, PageWanted, Question};
pub use self::replicas::Replicas;
use crate::Settings;
use crate::cluster::control::Control;
use crate::crash::catch_panic;
use crate::metrics::Metrics;
use crate::runtime::archives::Histories;
use crate::runtime::inbox::Inbox;
use crate::timeouts::indexer::{EXPIRY_PAUSE, FAILURE_PAUSE, IDLE_PAUSE};

/// The index, as the rest of the node uses it.
pub struct Indexer {
    index: Index,
    me: NodeId,
    inbox: Inbox,
    histories: Histories,
    /// For each kernel, whether it is being hurried for a reader.
    is_hurried: Vec<AtomicBool>,
    bell: SyncSender<()>,
}

/// The thread that writes, before it has started.
pub struct Writer {
    indexer: Arc<Indexer>,
    bell: Receiver<()>,
    feed_retention: Duration,
}

impl Indexer {
    pub fn new(
        settings: &Settings,
        me: NodeId,
        inbox: Inbox,
        histories: Histories,
    ) -> (Arc<Self>, Writer) {
        let (kernels, (ring, bell)) = (settings.kernel.kernels, sync_channel(1));
        let index = Index::new(settings.data_dir.join("index"), kernels);
        let is_hurried = (0..kernels).map(|_| AtomicBool::new(false)).collect();
        let indexer = Arc::new(Self { index, me, inbox, histories, is_hurried, bell: ring });
        (Arc::clone(&indexer), Writer { indexer, bell, feed_retention: settings.feed_retention })
    }

    /// Never waits for the disk.
    pub fn add(&self, kernel: KernelId, excerpt: Arc<Excerpt>) {
        if self.index.add(kernel, excerpt) {
            let _ = self.bell.try_send(());
        }
    }

    fn kernels(&self) -> impl Iterator<Item = KernelId> + use<> {
        (0..self.is_hurried.len() as u32).map(KernelId)
    }

    /// Does some work on the disk, and leaves any failure to the thread that writes.
    fn attempt(&self, work: impl FnOnce(&Index) -> Result<(), StoreError>) {
        if let Err(error) = catch_panic(|| work(&self.index)).map_err(StoreError::Damaged).flatten()
        {
            self.index.note_failure(error);
        }
    }
}

impl Writer {
    /// Starts both threads.
    pub fn start(
        self,
        control: Arc<Control>,
        metrics: Arc<Metrics>,
        (peers, sandbox): (Replicas, Sandbox),
    ) -> io::Result<()> {
        let node = (Arc::clone(&control), Arc::clone(&metrics));
        let backfill = Backfill::new(Arc::clone(&self.indexer), node, peers, sandbox);
        thread::Builder::new().name("index-backfill".to_owned()).spawn(|| backfill.run())?;
        thread::Builder::new()
            .name("index".to_owned())
            .spawn(move || self.run(&control, &metrics))?;
        Ok(())
    }

    fn run(self, control: &Control, metrics: &Metrics) {
        let (indexer, mut last_expiry) = (&self.indexer, std::time::Instant::now());
        loop {
            // The last room is for the log.
            if !metrics.disk_short.load(Relaxed) {
                indexer.attempt(Index::write);
            }
            if last_expiry.elapsed() >= EXPIRY_PAUSE {
                last_expiry = std::time::Instant::now();
                indexer.attempt(|_| indexer.kernels().try_for_each(|it| self.tidy(it, control)));
            }
            if let Ok(Some(failure)) = catch_panic(|| indexer.index.recover()) {
                tracing::warn!("{failure}; what it lacks will be computed again from the history");
                thread::sleep(FAILURE_PAUSE);
            }
            let _ = self.bell.recv_timeout(IDLE_PAUSE);
        }
    }

    fn tidy(&self, kernel: KernelId, control: &Control) -> Result<(), StoreError> {
        let Indexer { index, me, .. } = &*self.indexer;
        if !control.map().group(kernel).is_some_and(|group| group.holds(*me)) {
            return index.forget(kernel);
        }
        // Either clock alone could be wrong.
        let now = index.head(kernel).map_or(Time(0), |(head, _)| head.time).min(wall_time());
        index.expire(kernel, Time(now.0.saturating_sub(self.feed_retention.as_millis() as u64)))
    }
}

/// The time by this node's clock.
pub fn wall_time() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
