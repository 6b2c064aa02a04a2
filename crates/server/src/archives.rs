//! The threads that keep checkpoints and history.
//!
//! Each kernel's archive takes its orders one at a time, on whichever thread is free. After each order
//! it goes to the back of the line, so that one kernel's backlog holds up no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crank_kernel::{KernelId, Sandbox};
use crank_node::archive::Order;
use crank_node::{Event, Placement};
use crank_storage::{Archive, ArchiveConfig, Folder, Reader, Store, Tuning};
use parking_lot::Mutex;

use crate::crash::fail;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::pool::Pool;
use crate::{Settings, StartError};

/// With this many orders waiting, those that may be lost are dropped. The replica sends the others
/// only a few at a time.
const ORDERS_MAX: usize = 32;

/// The archives of all of a node's replicas.
pub struct Archives {
    seats: BTreeMap<KernelId, Arc<Mutex<Seat>>>,
    /// Holds each archive at most once.
    pool: Arc<Pool<Turn>>,
}

/// Invariant: while the archive is here, no order is.
struct Seat {
    idle: Option<Box<Archive>>,
    orders: VecDeque<Order>,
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
        me: crank_node::NodeId,
        placement: &Placement,
        folder: &Folder,
        sandbox: &Sandbox,
        inbox: &Inbox,
        metrics: &Arc<Metrics>,
    ) -> Result<(Self, BTreeMap<KernelId, Reader>), StartError> {
        let (mut seats, mut readers) = (BTreeMap::new(), BTreeMap::new());
        for kernel in placement.hosted_by(me) {
            let store: Arc<dyn Store> =
                Arc::new(folder.store(kernel).map_err(StartError::storage)?);
            readers
                .insert(kernel, Reader::new(kernel, settings.kernel.clone(), Arc::clone(&store)));
            let group = placement.group(kernel).iter().copied();
            let config = ArchiveConfig {
                kernel,
                settings: settings.kernel.clone(),
                sandbox: sandbox.clone(),
                peers: group.filter(|&node| node != me).collect(),
                tuning: Tuning::default(),
            };
            let idle = Some(Box::new(Archive::new(config, store)));
            seats.insert(kernel, Arc::new(Mutex::new(Seat { idle, orders: VecDeque::new() })));
        }
        let (inbox, metrics) = (inbox.clone(), Arc::clone(metrics));
        let work = move |turn: Turn, pool: &_| turn.take(pool, &inbox, &metrics);
        let pool = Pool::start("archive", settings.threads.archives.min(seats.len()), work)?;
        Ok((Self { seats, pool }, readers))
    }

    /// Passes on an order. Never blocks.
    pub fn order(&self, kernel: KernelId, order: Order) {
        let mut seat = self.seats[&kernel].lock();
        if let Some(archive) = seat.idle.take() {
            let seat = Arc::clone(&self.seats[&kernel]);
            return self.pool.submit(Turn { kernel, archive, order, seat });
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
    }
}

impl Turn {
    fn take(self, pool: &Pool<Self>, inbox: &Inbox, metrics: &Metrics) {
        let Self { kernel, mut archive, order, seat } = self;
        let handled = archive
            .handle(order)
            .unwrap_or_else(|error| fail(format_args!("kernel {kernel}'s archive: {error}")));
        for remark in handled.remarks {
            metrics.remark(kernel, remark.name(), remark.level(), &remark);
        }
        for report in handled.reports {
            inbox.report(kernel, Event::Archive(kernel, report));
        }
        let mut waiting = seat.lock();
        match waiting.orders.pop_front() {
            Some(order) => pool.submit(Self { kernel, archive, order, seat: Arc::clone(&seat) }),
            None => waiting.idle = Some(archive),
        }
    }
}
