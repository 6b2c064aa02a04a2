//! How a queue is saved and restored.

use std::collections::BTreeMap;

use crank_abi::VatId;

use super::rests::End;
use super::{Clock, LaneQueue, Queue, Rests, VatQueue, VatTurn};
use crate::checkpoint::changes::{Register, Tracked};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Field, Listing, Part, Saved, Section};
use crate::messages::message::{Lane, Message};
use crate::queue::rotation::Turn;
use crate::{Fault, KernelId};

impl Queue {
    /// Every queue of a checkpoint, by the kernel that it is for.
    pub fn restore_all(
        saved: &mut Saved,
        vat_backlog_max: u64,
    ) -> Result<BTreeMap<KernelId, Self>, Fault> {
        let damaged = || Fault::Damaged("the records of a queue do not fit together".into());
        let mut suspended = BTreeMap::<KernelId, Vec<_>>::new();
        for (key, ()) in saved.take::<(KernelId, VatId), ()>(Section::SuspendedVats)? {
            suspended.entry(key.0).or_default().push((key, ()));
        }
        let mut rests = by_kernel::<VatId>(saved, Section::Rests)?;
        let mut lane_rests = by_kernel::<Lane>(saved, Section::LaneRests)?;
        let mut clocks = saved.take::<KernelId, Clock>(Section::Queues)?;
        let kernels: Vec<_> = clocks.keys().chain(suspended.keys()).copied().collect();
        let mut queues = BTreeMap::new();
        for kernel in kernels {
            queues.entry(kernel).or_insert_with(|| Self {
                clock: Register::new(Section::Queues, kernel, clocks.remove(&kernel)),
                suspended: Table::of(
                    Section::SuspendedVats,
                    suspended.remove(&kernel).unwrap_or_default(),
                ),
                rests: Rests::of(Section::Rests, kernel, rests.remove(&kernel).unwrap_or_default()),
                lane_rests: Rests::of(
                    Section::LaneRests,
                    kernel,
                    lane_rests.remove(&kernel).unwrap_or_default(),
                ),
                ..Self::new(kernel, vat_backlog_max)
            });
        }

        for (key @ (kernel, _), sent) in saved.take::<(KernelId, Lane), _>(Section::BlockedLanes)? {
            let queue = queues.entry(kernel).or_insert_with(|| Self::new(kernel, vat_backlog_max));
            queue.blocked.add_saved(key, sent);
        }
        for ((kernel, vat), turn) in saved.take::<(KernelId, VatId), VatTurn>(Section::VatTurns)? {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            queue.vat_places.add(vat, queue.vats.insert(VatQueue::new(Tracked::saved(turn))));
        }
        for ((kernel, lane), turn) in saved.take::<(KernelId, Lane), Turn>(Section::LaneTurns)? {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            let vat = *queue.vat_places.get(&lane.to).ok_or_else(damaged)?;
            let waiting = LaneQueue::new(Tracked::saved(turn));
            let place = queue.lanes.insert(waiting);
            if !queue.lane_rests.contains(lane) && !queue.is_blocked(lane) {
                queue.vats[vat].rotation.join(place, turn);
                if queue.vats[vat].rotation.len() == 1 && queue.gets_turns(lane.to) {
                    queue.rotation.join(vat, queue.vats[vat].turn.turn);
                }
            }
            queue.lane_places.add(lane, place);
        }
        for ((kernel, number), message) in
            saved.take::<(KernelId, u64), Message>(Section::Messages)?
        {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            let lane = *queue.lane_places.get(&message.lane).ok_or_else(damaged)?;
            let vat = *queue.vat_places.get(&message.lane.to).ok_or_else(damaged)?;
            queue.vats[vat].backlog += message.weight();
            queue.lanes[lane].backlog += message.weight();
            queue.len += 1;
            queue.lanes[lane].messages.push_back((number, Tracked::saved(message)));
        }
        for queue in queues.values_mut() {
            let backlogs = || queue.vats.iter().map(|(_, vat)| vat.backlog);
            let empty_lane = queue.lanes.iter().any(|(_, lane)| lane.messages.is_empty());
            if empty_lane || backlogs().any(|backlog| backlog == 0) {
                return Err(damaged());
            }
            queue.spread_backlog = backlogs().map(|backlog| backlog.min(vat_backlog_max)).sum();
        }
        Ok(queues)
    }
}

/// The rests of one section, by the kernel that their queue is for.
type SavedRests<T> = BTreeMap<KernelId, Vec<(T, End)>>;

fn by_kernel<T: Field + Ord>(saved: &mut Saved, section: Section) -> Result<SavedRests<T>, Fault> {
    let mut rests = SavedRests::new();
    for ((kernel, who), end) in saved.take::<(KernelId, T), End>(section)? {
        rests.entry(kernel).or_default().push((who, end));
    }
    Ok(rests)
}

impl Part for Queue {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.adopt_young();
        self.clock.checkpoint(delta);
        self.suspended.checkpoint(delta);
        self.blocked.checkpoint(delta);
        self.rests.checkpoint(delta);
        self.lane_rests.checkpoint(delta);
        self.vat_turns.checkpoint(delta);
        self.lane_turns.checkpoint(delta);
        self.messages.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // What is passed over only tells the next checkpoint what has changed.
        let Self {
            kernel,
            clock,
            rotation,
            vats,
            lanes,
            vat_places,
            lane_places,
            suspended,
            blocked,
            rests,
            lane_rests,
            vat_backlog_max,
            spread_backlog,
            len,
            late_lanes,
            young: _,
            vat_turns: _,
            lane_turns: _,
            messages: _,
        } = self;
        clock.list(listing);
        suspended.list(listing);
        blocked.list(listing);
        rests.list(listing);
        lane_rests.list(listing);
        let (mut vat_at, mut lane_at) = (BTreeMap::new(), BTreeMap::new());
        let mut lane_backlogs = BTreeMap::new();
        let first_lanes = vat_places.unordered(0).filter_map(|&(to, vat)| {
            vats[vat].first_lane.map(|(from, place)| (Lane { to, from }, place))
        });
        for (lane, place) in lane_places.unordered(0).copied().chain(first_lanes) {
            let LaneQueue { turn, messages, backlog } = &lanes[place];
            lane_backlogs.insert(lane, backlog);
            listing.push(Section::LaneTurns, &(kernel, lane), &**turn);
            for (number, message) in messages.iter() {
                listing.push(Section::Messages, &(kernel, number), &**message);
            }
            lane_at.insert(place, lane);
        }
        for (vat, place) in
            vat_places.unordered(0).map(|(vat, at)| (vat, *at)).collect::<BTreeMap<_, _>>()
        {
            let VatQueue { turn, rotation, backlog, first_lane: _ } = &vats[place];
            listing.push(Section::VatTurns, &(kernel, vat), &**turn);
            listing.unsaved("a vat's queue", || (vat, backlog, rotation.order(&lane_at)));
            vat_at.insert(place, vat);
        }
        listing.unsaved("the lanes' backlogs", || (kernel, lane_backlogs));
        listing.unsaved("Queue::rotation", || (kernel, rotation.order(&vat_at)));
        listing.unsaved("a queue's size", || {
            (vats.len(), lanes.len(), len, vat_backlog_max, spread_backlog, late_lanes)
        });
    }
}
