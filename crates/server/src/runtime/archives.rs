//! The threads that keep checkpoints and history.
//!
//! Each kernel's archive takes its orders one at a time, on whichever thread is free. After each order
//! it goes to the back of the line, so that one kernel's backlog holds up no other. Orders to
//! seal or keep a checkpoint first pass the [`CheckpointQueue`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use crank_kernel::{KernelId, Memory, Sandbox};
use crank_node::archive::{Order, Report};
use crank_node::sizes::{INPUT_BYTES_MAX, PACKET_INPUT_BYTES_MAX};
use crank_node::{Event, Limits, Placement};
use crank_storage::{Archive, ArchiveConfig, Folder, Handled, Reader, Store};
use parking_lot::Mutex;

use crate::checkpoint_queue::CheckpointQueue;
use crate::crash::{catch_panic, fail};
use crate::custody::Custody;
use crate::metrics::Metrics;
use crate::runtime::inbox::Inbox;
use crate::runtime::pacer::{Budget, cpu_time};
use crate::runtime::pool::Pool;
use crate::{Settings, StartError};

/// With this many orders waiting, those that may be lost are dropped. The replica sends the others
/// only a few at a time.
const ORDERS_MAX: usize = 32;

/// An archive for every kernel, since any may come to this node. One that is given no order costs nothing.
pub struct Archives {
    histories: Histories,
    seats: BTreeMap<KernelId, Arc<Mutex<Seat>>>,
    /// Holds each archive at most once.
    pool: Arc<Pool<Turn>>,
    queue: Arc<Queue>,
}

type Queue = Mutex<CheckpointQueue<Turn>>;

/// The histories of the replicas that are here, for any thread to read.
#[derive(Clone, Default)]
pub struct Histories(Arc<BTreeMap<KernelId, (Reader, AtomicBool)>>);

impl Histories {
    /// A kernel's, if this node has a replica of it.
    pub fn get(&self, kernel: KernelId) -> Option<Reader> {
        let (reader, is_here) = self.0.get(&kernel)?;
        is_here.load(Relaxed).then(|| reader.clone())
    }

    /// Says whether this node has a replica of a kernel.
    pub fn set_is_here(&self, kernel: KernelId, is_here: bool) {
        self.0[&kernel].1.store(is_here, Relaxed);
    }
}

/// Invariant: while the archive is here, no order is.
#[derive(Default)]
struct Seat {
    idle: Option<Box<Archive>>,
    orders: VecDeque<Order>,
    /// The node is stopping, and waits for its last checkpoint.
    is_stopping: bool,
}

/// An archive away from its seat. Owning it is what keeps its orders in order.
struct Turn {
    kernel: KernelId,
    archive: Box<Archive>,
    order: Order,
    seat: Arc<Mutex<Seat>>,
}

impl Archives {
    /// Starts the threads. Also returns a reader of each history, for any thread to use.
    pub fn start(
        settings: &Settings,
        placement: &Placement,
        (folder, custody): (&Folder, &Custody),
        sandbox: &Sandbox,
        inbox: &Inbox,
        metrics: &Arc<Metrics>,
    ) -> Result<(Self, Histories), StartError> {
        check_segment_size(&settings.limits, settings.archiving.tuning.segment_bytes)?;
        let (mut seats, mut readers) = (BTreeMap::new(), BTreeMap::new());
        for kernel in placement.kernels() {
            let store: Arc<dyn Store> = Arc::new(folder.store_on_demand(kernel));
            let config = ArchiveConfig {
                kernel,
                settings: settings.kernel.clone(),
                sandbox: sandbox.clone(),
                tuning: settings.archiving.tuning,
            };
            let ((mut archive, reader), node) =
                (custody.archive(config, store), Arc::clone(metrics));
            archive.watch_memory(move || node.memory.lock().0 == Memory::Full);
            readers.insert(kernel, (reader, AtomicBool::new(false)));
            let idle = Some(Box::new(archive));
            seats.insert(kernel, Arc::new(Mutex::new(Seat { idle, ..Seat::default() })));
        }
        let (inbox, metrics) = (inbox.clone(), Arc::clone(metrics));
        let queue = Arc::new(Mutex::new(CheckpointQueue::new(settings.threads.archives)));
        let shared = Arc::clone(&queue);
        let work = move |turn: Turn, pool: &_| turn.take(pool, &shared, &inbox, &metrics);
        // At a start the kernels have nothing to run until they are loaded, so loads may take their cores.
        let threads = settings.threads.archives.max(settings.threads.runs).min(seats.len());
        let pool = Pool::start("archive", threads, work)?;
        let histories = Histories(Arc::new(readers));
        Ok((Self { histories: histories.clone(), seats, pool, queue }, histories))
    }

    /// Passes on an order. Never blocks.
    pub fn order(&self, kernel: KernelId, order: Order) {
        if matches!(order, Order::Load { .. } | Order::LookBeyond(_) | Order::Erase) {
            self.histories.set_is_here(kernel, !matches!(order, Order::Erase));
        }
        if matches!(order, Order::Seal { .. }) {
            self.queue.lock().note_checkpoint(kernel, Instant::now());
        }
        // Ticks come here too, so the queue moves on even if all that is running has stalled.
        submit(self.take_or_queue(kernel, order), &self.pool, &self.queue);
    }

    /// Has all work done at full speed from now on.
    pub fn hurry(&self) {
        self.seats.values().for_each(|seat| seat.lock().is_stopping = true);
    }

    /// Takes the archive for an order if it is idle, and otherwise leaves the order for it.
    fn take_or_queue(&self, kernel: KernelId, order: Order) -> Option<Turn> {
        let mut seat = self.seats[&kernel].lock();
        if let Some(archive) = seat.idle.take() {
            let seat = Arc::clone(&self.seats[&kernel]);
            return Some(Turn { kernel, archive, order, seat });
        }
        let needless = match order {
            // Ticks that had piled up would come all at once, and pass for seconds without an answer.
            Order::Tick => seat.orders.iter().any(|order| matches!(order, Order::Tick)),
            Order::Peer(..) => seat.orders.len() >= ORDERS_MAX,
            _ => false,
        };
        if !needless {
            seat.orders.push_back(order);
        }
        None
    }
}

/// Hands the threads a new turn, unless it must wait in the queue, and those in the queue that may begin.
fn submit(turn: Option<Turn>, pool: &Pool<Turn>, queue: &Queue) {
    let (mut queue, now) = (queue.lock(), Instant::now());
    match turn {
        Some(turn) if turn.is_for_checkpoint() => queue.push(turn.kernel, now, turn),
        Some(turn) => pool.submit(turn),
        None => {}
    }
    while let Some(turn) = queue.begin(now) {
        pool.submit(turn);
    }
}

impl Seat {
    fn is_awaited(&self) -> bool {
        self.is_stopping || !self.orders.iter().all(Archive::can_put_off)
    }
}

impl Turn {
    fn is_for_checkpoint(&self) -> bool {
        matches!(self.order, Order::Seal { .. } | Order::Keep(_))
    }

    fn take(self, pool: &Pool<Self>, queue: &Arc<Queue>, inbox: &Inbox, metrics: &Arc<Metrics>) {
        let was_queued = self.is_for_checkpoint();
        let Self { kernel, mut archive, order, seat } = self;
        let paced = was_queued.then(|| (queue.lock().budget(kernel, Instant::now()), cpu_time()));
        let budget = paced.map_or(Budget::UNLIMITED, |(budget, _)| budget);
        let (own, node) = (Arc::clone(&seat), Arc::clone(metrics));
        // A checkpoint holds memory until it is written.
        let is_short = move || node.memory.lock().0 != Memory::Enough;
        let is_awaited = move || own.lock().is_awaited() || is_short();
        let handle = || budget.spend(is_awaited, || archive.handle(order));
        let handled = match catch_panic(handle) {
            Ok(Ok(handled)) => handled,
            Ok(Err(error)) => fail(format_args!("kernel {kernel}'s archive: {error}")),
            Err(message) => {
                archive.restart();
                Handled { reports: vec![Report::Panicked(message)], ..Handled::default() }
            }
        };
        if handled.fetched > 0 {
            *metrics.files_fetched.lock().entry(kernel).or_default() += handled.fetched;
        }
        for remark in handled.remarks {
            metrics.remark(kernel, remark.name(), remark.level(), &remark);
        }
        for report in handled.reports {
            inbox.report(kernel, Event::Archive(kernel, report));
        }
        if let Some((_, used)) = paced {
            queue.lock().finish(cpu_time().saturating_sub(used));
        }
        let (mut waiting, mut next) = (seat.lock(), None);
        match waiting.orders.pop_front() {
            Some(order) => next = Some(Self { kernel, archive, order, seat: Arc::clone(&seat) }),
            None => waiting.idle = Some(archive),
        }
        drop(waiting);
        submit(next, pool, queue);
    }
}

/// Fails unless all the batches from one checkpoint to the next are sure to fit in a segment.
fn check_segment_size(limits: &Limits, segment_bytes: usize) -> Result<(), StartError> {
    // A full batch may still take a packet and a client's input.
    let largest_batch = limits.batch_bytes.saturating_add(PACKET_INPUT_BYTES_MAX + INPUT_BYTES_MAX);
    let bytes = limits.bytes_between_checkpoints(largest_batch);
    if bytes > segment_bytes as u64 {
        return Err(StartError::Settings(format!(
            "{bytes} bytes could pass between two checkpoints, and a segment of history holds \
             {segment_bytes}; lower --checkpoint-bytes or --batch-bytes"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use crank_kernel::{BatchIndex, Optimize};
    use crank_node::Shard;
    use crank_storage::{MemoryStore, StoreError, Tuning};

    use super::*;
    use crate::runtime::inbox::Mail;

    /// Panics at the first read.
    #[derive(Default)]
    struct PanicsOnce(MemoryStore, AtomicBool);

    impl Store for PanicsOnce {
        fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
            assert!(self.1.swap(true, Relaxed), "a bug");
            self.0.get(name)
        }

        fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
            self.0.put(name, bytes)
        }

        fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
            self.0.list(folder)
        }

        fn delete(&self, name: &str) -> Result<(), StoreError> {
            self.0.delete(name)
        }
    }

    #[test]
    fn a_panic_in_a_restore_is_reported_and_the_next_restore_works() {
        let (inbox, mail) = Inbox::new(Shard::whole().shards);
        let (kernel, settings) = (KernelId(0), crank_kernel::Settings::new(1));
        let sandbox = Sandbox::new(Optimize::None).unwrap();
        let config = ArchiveConfig { kernel, settings, sandbox, tuning: Tuning::default() };
        let idle = Some(Box::new(Archive::new(config, Arc::new(PanicsOnce::default()))));
        let seat = Arc::new(Mutex::new(Seat { idle, ..Seat::default() }));
        let pool = Pool::start("archive", 0, |_: Turn, _: &_| {}).unwrap();
        let queue = Arc::new(Mutex::new(CheckpointQueue::new(1)));
        let load = || {
            let archive = seat.lock().idle.take().expect("the archive came back");
            let (order, seat) = (Order::Load { at_least: BatchIndex(0) }, Arc::clone(&seat));
            Turn { kernel, archive, order, seat }.take(&pool, &queue, &inbox, &Arc::default());
            let mut letters = VecDeque::new();
            mail[0].take(std::time::Duration::ZERO, false, &mut letters);
            match letters.pop_back() {
                Some(Mail::Event(Event::Archive(_, report))) => format!("{report:?}"),
                _ => panic!("there is no report"),
            }
        };
        assert_eq!(load(), "Panicked(a bug)");
        assert!(load().starts_with("Loaded"));
    }

    #[test]
    fn limits_that_could_overfill_a_segment_are_refused() {
        let fits = |limits| check_segment_size(&limits, crank_storage::segment::BYTES_MAX).is_ok();
        let usual = Limits::default();
        assert!(fits(Limits { checkpoint_bytes: 128 << 20, batches_in_flight: 8, ..usual }));
        assert!(!fits(Limits { checkpoint_bytes: 256 << 20, ..usual }));
        assert!(!fits(Limits { batches_in_flight: u64::MAX, ..usual }));
    }
}
