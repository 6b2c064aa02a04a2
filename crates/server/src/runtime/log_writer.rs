//! The thread that writes the log.
//!
//! It takes all the writes that have queued up during the last sync, over all kernels, and syncs them
//! as one. The queue is bounded by the node: a leader has only so many batches in flight, and sends a
//! follower only so much that is not yet acknowledged.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use crank_control::Map;
use crank_kernel::{BatchIndex, KernelId};
use crank_node::sizes::LOG_WRITE_BYTES_MAX;
use crank_node::{Event, Write};
use crank_storage::{Log, LogError, Space};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::crash::fail;
use crate::metrics::Metrics;
use crate::runtime::inbox::Inbox;
use crate::runtime::usage::time_sync;
use crate::timeouts::log_writer::{FREEING_PAUSE, SEAL_AFTER, SPACE_PAUSE};

/// Hands work to the log's thread.
#[derive(Clone)]
pub struct LogWriter(mpsc::Sender<Job>);

enum Job {
    Write(Vec<Write>),
    Read(KernelId, BatchIndex),
    Close(oneshot::Sender<()>),
}

struct Writer {
    log: Log,
    space: Space,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    maps: watch::Receiver<Arc<Map>>,
    /// Taken from the queue, and not yet synced.
    pending: Vec<Write>,
    /// When the last write was synced, unless it has been sealed.
    unsealed: Option<Instant>,
    /// What the node was last told.
    full: bool,
}

impl LogWriter {
    /// Starts the thread.
    pub fn start(
        (log, space): (Log, Space),
        maps: watch::Receiver<Arc<Map>>,
        inbox: Inbox,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let (sender, jobs) = mpsc::channel();
        let (pending, unsealed, full) = Default::default();
        let log = log.checking_batches();
        let writer = Writer { log, space, inbox, metrics, maps, pending, unsealed, full };
        let runtime = Handle::current();
        std::thread::Builder::new()
            .name("log".to_owned())
            .spawn(move || writer.run(&jobs, &runtime))?;
        Ok(Self(sender))
    }

    /// Queues writes. After [`close`](Self::close) they are dropped, and so never acknowledged.
    pub fn write(&self, writes: Vec<Write>) {
        let _ = self.0.send(Job::Write(writes));
    }

    /// Has an entry read back for the node.
    pub fn read(&self, kernel: KernelId, index: BatchIndex) {
        let _ = self.0.send(Job::Read(kernel, index));
    }

    /// Closes the log.
    pub async fn close(&self) {
        let (done, closed) = oneshot::channel();
        let _ = self.0.send(Job::Close(done));
        let _ = closed.await;
    }
}

impl Writer {
    fn run(mut self, jobs: &mpsc::Receiver<Job>, runtime: &Handle) {
        let mut freed = Instant::now();
        let (mut short, mut looked) = (self.space.is_short(), Instant::now());
        loop {
            for job in jobs.recv_timeout(SPACE_PAUSE).into_iter().chain(jobs.try_iter()) {
                match job {
                    Job::Write(writes) => self.pending.extend(writes),
                    Job::Read(kernel, index) => {
                        if let Some(entry) = self.log.read(kernel, index) {
                            self.inbox.report(kernel, Event::Read(kernel, entry));
                        }
                    }
                    Job::Close(done) => return self.close(done),
                }
            }
            let stuck = !self.sync();
            if looked.elapsed() >= SPACE_PAUSE {
                (short, looked) = (self.space.is_short(), Instant::now());
            }
            self.report_space(stuck || short);
            if short && freed.elapsed() >= FREEING_PAUSE {
                self.log.free_files();
                freed = Instant::now();
            }
            let inbox = &self.inbox;
            let in_memory =
                |kernel| runtime.block_on(inbox.inspect(kernel, move |node| node.entries(kernel)));
            if let Err(error) = self.log.mend(in_memory) {
                fail(format_args!("the log cannot be written: {error}"));
            }
            if stuck {
                std::thread::sleep(SPACE_PAUSE);
            } else if !short
                && self.unsealed.take_if(|at| at.elapsed() >= SEAL_AFTER).is_some()
                && let Err(error) = self.log.seal()
            {
                fail(format_args!("the log cannot be written: {error}"));
            }
        }
    }

    /// Whether there was room for what is pending.
    fn sync(&mut self) -> bool {
        while !self.pending.is_empty() {
            if !self.sync_first(writes_in_one_sync(&self.pending)) {
                return false;
            }
        }
        true
    }

    fn sync_first(&mut self, count: usize) -> bool {
        let (began, writes) = (Instant::now(), &self.pending[..count]);
        // Where no peer has a write, damage to it must never pass for a torn tail once it is confirmed.
        let map = Arc::clone(&self.maps.borrow());
        let is_lone = writes.iter().any(|write| has_one_voter(&map, write.kernel));
        let written = time_sync(|| self.log.write(writes));
        match written.and_then(|()| if is_lone { self.log.seal() } else { Ok(()) }) {
            Ok(()) => self.metrics.log_syncs.count(began.elapsed(), 1),
            Err(LogError::Full) => return false,
            // After a failed sync the system may drop the pages and report the next one as good.
            Err(error) => fail(format_args!("the log cannot be written: {error}")),
        }
        self.inbox.written(writes);
        self.metrics.log_writes.add(count as u64);
        self.pending.drain(..count);
        self.unsealed = (!is_lone).then(Instant::now);
        true
    }

    fn report_space(&mut self, full: bool) {
        if std::mem::replace(&mut self.full, full) == full {
            return;
        }
        self.metrics.disk_short.store(full, Relaxed);
        if full {
            tracing::error!("the disk is short of room: refusing input until some is freed");
        } else {
            tracing::info!("the disk has room again");
        }
        self.inbox.announce(|| Event::DiskFull(full));
    }

    fn close(self, done: oneshot::Sender<()>) {
        if let Err(error) = self.log.close() {
            tracing::warn!("the log did not close cleanly: {error}");
        }
        let _ = done.send(());
    }
}

fn has_one_voter(map: &Map, kernel: KernelId) -> bool {
    map.group(kernel).is_some_and(|group| group.wanted.len() <= group.joining.len() + 1)
}

/// How many of these go into the next sync. Later writes never make it fewer, as the log requires of a second try.
fn writes_in_one_sync(writes: &[Write]) -> usize {
    let mut bytes = 0;
    let fills = |write: &Write| {
        bytes += write.entries.iter().map(|entry| entry.batch.len()).sum::<usize>();
        bytes >= LOG_WRITE_BYTES_MAX
    };
    writes.iter().position(fills).map_or(writes.len(), |last| last + 1)
}

#[test]
fn a_backlog_of_writes_is_synced_in_parts() {
    let batch = bytes::Bytes::from(vec![0; LOG_WRITE_BYTES_MAX / 16]);
    let entries = vec![crank_node::Entry { position: Default::default(), batch }];
    let (id, label) = Default::default();
    let write = Write { id, kernel: KernelId(0), clear: false, cut: None, entries, label };
    let counts = [1, 16, 200].map(|count| writes_in_one_sync(&vec![write.clone(); count]));
    assert_eq!(counts, [1, 16, 16]);
}
