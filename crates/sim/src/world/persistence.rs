//! The server's slow threads, the log's and the archives', and the power cuts between their steps.

use crank_kernel::KernelId;
use crank_node::archive::Order;
use crank_node::{Event, NodeId, Usage};

use super::machine::Archivist;
use super::{Chore, Death, Room, World};
use crate::probe::{OUT_OF_REACH, Probe, Site};

impl World {
    pub(super) fn begin_sync(&mut self, node: NodeId) {
        let machine = self.machine(node);
        let (writes, usual) = (machine.log.unsynced.len(), machine.pace.sync);
        let Some(process) = &mut machine.process else { return };
        if writes > 0 && !process.syncing && machine.room != Room::None {
            process.syncing = true;
            let time = self.chance.about(usual);
            self.later(node, time, Chore::Sync(writes));
        }
    }

    pub(super) fn finish_sync(&mut self, node: NodeId, writes: usize) {
        let last = self.machines[&node].log.unsynced[writes - 1].id;
        self.make_durable(node, writes);
        if !self.trips(node, Probe::CrashAfterSync) {
            self.process(node).syncing = false;
            let syncing = self.machines[&node].pace.sync;
            self.post(node, Event::Usage(Usage::of_sync(syncing)));
            self.post(node, Event::Written(last));
            self.begin_sync(node);
        }
    }

    pub(super) fn make_durable(&mut self, node: NodeId, writes: usize) {
        for _ in 0..writes {
            let write = self.machine(node).log.sync_one().expect("no more than are waiting");
            self.judge.synced(node, &write);
        }
    }

    pub(super) fn order(&mut self, node: NodeId, kernel: KernelId, order: Order) {
        let orders = &mut self.archivist(node, kernel).orders;
        orders.push_back(order);
        if orders.len() == 1 {
            self.schedule_archive(node, kernel);
        }
    }

    fn schedule_archive(&mut self, node: NodeId, kernel: KernelId) {
        let usual = self.machines[&node].pace.archive;
        let usual = match self.archivist(node, kernel).orders.front() {
            None => return,
            // These come at their own pace, so an archive that was slow with them would never catch up.
            Some(Order::Tick | Order::Peer(..)) => self.shape.pace.archive / 8,
            Some(_) => usual,
        };
        let time = self.chance.about(usual);
        self.later(node, time, Chore::Archive(kernel));
    }

    pub(super) fn work_archive(&mut self, node: NodeId, kernel: KernelId) {
        let store = self.machines[&node].stores[&kernel].clone();
        let changes = store.folder().changes;
        store.folder().tripwire = self.machines[&node].tripwire;
        store.folder().room = match self.machines[&node].room {
            Room::Plenty => u64::MAX,
            Room::Short => self.chance.between(0..=5),
            Room::None => 0,
        };
        let archivist = self.archivist(node, kernel);
        let order = archivist.orders.pop_front().expect("an archive at work has an order");
        let handled = archivist.archive.handle(order);
        if store.folder().changes != changes {
            self.last_write = self.now;
        }
        let tripwire = store.folder().tripwire.take();
        self.machine(node).tripwire = tripwire;
        if tripwire == Some(0) {
            return self.trip(node, Probe::CrashInArchive);
        }

        let handled = handled.unwrap_or_else(|error| panic!("the archive stops n{node}: {error}"));
        for remark in handled.remarks {
            self.tell(format_args!("n{node} k{kernel} archive: {remark}"));
            assert!(
                self.judge.expects_loss || !OUT_OF_REACH.contains(&remark.name()),
                "n{node} says of kernel {kernel}, with no cause: {remark}"
            );
            self.probes.remark(Site::Archive, remark.name());
        }
        for report in handled.reports {
            self.judge.reported(self.now, node, kernel, &report);
            self.post(node, Event::Archive(kernel, report));
        }
        self.schedule_archive(node, kernel);
    }

    /// Counts a persistence step, and cuts the power if it is the fatal one.
    pub(super) fn trips(&mut self, node: NodeId, step: Probe) -> bool {
        let trips = self.machine(node).trips();
        if trips {
            self.trip(node, step);
        }
        trips
    }

    fn trip(&mut self, node: NodeId, step: Probe) {
        self.tell(format_args!("n{node} trips: {step:?}"));
        self.probes.reach(step);
        self.stop(node, Death::PowerLoss);
    }

    fn archivist(&mut self, node: NodeId, kernel: KernelId) -> &mut Archivist {
        self.process(node).archives.get_mut(&kernel).expect("the node hosts that kernel")
    }
}
