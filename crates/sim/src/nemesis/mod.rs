//! Decides what goes wrong, where and when.
//!
//! Weather is set once, for the whole storm. Other faults strike one at a time, at random gaps that
//! are often shorter than the last fault lasts, and each puts its own undoing on the agenda.

mod disks;
mod moves;
mod old_majority;
mod plan;
mod reopening;
mod siege;
mod sites;
mod traces;
mod wounds;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Event, Flip, Intervention, NodeId, ReplicaState, Stop};

use crate::agenda::Agenda;
use crate::shape::ms;
use crate::world::{Room, Weather};
use crate::{Chance, Death, Disk, Fault, Faults, World};
use plan::Move;
use wounds::Wounds;

/// How often the nemesis looks for nodes that have tripped, replicas that have halted and wounds that
/// have healed.
const REVIEW_INTERVAL: Duration = ms(50);
/// Longer than clocks may differ before one is taken to have slept.
const HIBERNATION: Duration = Duration::from_secs(11);

/// The faults that are only ever weather.
const WEATHER: [Fault; 5] =
    [Fault::Loss, Fault::Duplication, Fault::Reordering, Fault::Garbling, Fault::MissedAlarm];

/// The faults that clients and the operator bring about.
const HUMAN: [Fault; 6] = [
    Fault::PausedVat,
    Fault::LowQuota,
    Fault::Remedy,
    Fault::Oversized,
    Fault::Drill,
    Fault::DeadKernel,
];

/// The author of a storm.
pub(crate) struct Nemesis {
    chance: Chance,
    faults: Faults,
    /// The faults that strike, each as many times as this seed favours it.
    arsenal: Vec<Fault>,
    /// The usual time between two strikes.
    gap: Duration,
    raging: bool,
    agenda: Agenda<Move>,
    /// The nodes that are down and have a start on the agenda.
    restarting: BTreeSet<NodeId>,
    /// The boot in which each node was last told to drain.
    drained: BTreeMap<NodeId, u64>,
    wounds: Wounds,
    ambush: Option<old_majority::Ambush>,
    /// Earlier copies of each node's disk.
    copies: BTreeMap<NodeId, Vec<Disk>>,
    /// The victims of the siege, and whether each is wholly out of reach.
    gone: BTreeMap<NodeId, bool>,
    /// The one node whose wall clock may jump.
    bad_clock: NodeId,
    /// The kernels that have lost more than a minority of their disks, and when. There is no time if a
    /// change of members was under way, whose outcome decides whether they have.
    pub shut: BTreeMap<KernelId, Option<Duration>>,
    /// The nodes that were wiped together for that.
    wiped: Vec<NodeId>,
    /// What has struck, and when.
    pub strikes: Vec<(Duration, Fault)>,
}

impl Nemesis {
    pub fn new(mut chance: Chance, faults: Faults, world: &World) -> Self {
        let striking = faults.iter().filter(|it| !WEATHER.contains(it) && !HUMAN.contains(it));
        let arsenal =
            striking.flat_map(|&fault| vec![fault; chance.scale(1..=7) as usize]).collect();
        let election = world.shape.timing.election;
        Self {
            gap: chance.time(election / 6, election * 3),
            bad_clock: chance.pick(world.shape.placement.group(KernelId(0))),
            raging: false,
            ambush: None,
            wiped: Vec::new(),
            agenda: Agenda::new(),
            restarting: BTreeSet::new(),
            drained: BTreeMap::new(),
            wounds: Wounds::default(),
            copies: BTreeMap::new(),
            gone: BTreeMap::new(),
            shut: BTreeMap::new(),
            strikes: Vec::new(),
            arsenal,
            faults,
            chance,
        }
    }

    /// That of the next generation, which loses no majority again.
    pub fn successor(&mut self, world: &World) -> Self {
        let faults = &self.faults - &Faults::from([Fault::MajorityWipe, Fault::OldMajority]);
        Self::new(self.chance.fork(), faults, world)
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    /// Begins the storm, unless it has begun.
    pub fn rage(&mut self, world: &mut World) {
        if std::mem::replace(&mut self.raging, true) {
            return;
        }
        let mut odds = |fault, most_per_mille| {
            let odds = self.chance.scale(2..=most_per_mille) as f64 / 1e3;
            if self.faults.contains(&fault) { odds } else { 0.0 }
        };
        let weather = Weather {
            loss: odds(Fault::Loss, 250),
            duplication: odds(Fault::Duplication, 250),
            reordering: odds(Fault::Reordering, 400),
            garbling: odds(Fault::Garbling, 200),
            echo: odds(Fault::Echo, 200),
            missed_alarm: odds(Fault::MissedAlarm, 1_000),
        };
        world.tell(format_args!("the storm begins: {weather:?}"));
        world.network.weather = weather;
        self.agenda.add(world.now(), Move::Review);
        if !self.arsenal.is_empty() {
            self.agenda.add(world.now() + self.chance.within(self.gap), Move::Strike);
        }
    }

    /// Ends the storm, and undoes all that can be undone. Halted replicas are still repaired.
    pub fn relent(&mut self, world: &mut World) {
        world.tell(format_args!("the storm is over"));
        self.raging = false;
        self.agenda = Agenda::new();
        self.agenda.add(world.now(), Move::Review);
        world.network.heal();
        for node in world.shape.node_ids() {
            world.end_double(node);
            world.machine(node).tripwire = None;
            // One that was draining would take no leadership ever again.
            if self.drained.get(&node) == Some(&world.machines[&node].boots) {
                world.stop(node, Death::Killed);
            }
            self.make(world, Move::Unstick(node));
            for undo in [Move::Start, Move::Resume, Move::Hurry, Move::MakeRoom, Move::Inform] {
                self.make(world, undo(node));
            }
        }
    }

    /// How much longer a storm must be for its faults to run their course.
    pub fn longest_fault(&self) -> Duration {
        if self.faults.contains(&Fault::Hibernation) { HIBERNATION } else { Duration::ZERO }
    }

    /// Something has just happened that a fault could leave half done. Now and then one strikes at once.
    pub fn provoke(&mut self, world: &mut World) {
        if self.raging && !self.arsenal.is_empty() && self.chance.one_in(2) {
            self.strike_any(world);
        }
    }

    pub fn due(&self) -> Duration {
        self.agenda.due()
    }

    /// Does all that is due.
    pub fn act(&mut self, world: &mut World) {
        while let Some((_, next)) = self.agenda.take(world.now()) {
            self.make(world, next);
        }
    }

    fn make(&mut self, world: &mut World, next: Move) {
        match next {
            Move::Strike if !self.raging => {}
            Move::Strike => {
                self.strike_any(world);
                self.agenda.add(world.now() + self.chance.within(self.gap * 2), Move::Strike);
            }
            Move::Review => {
                self.review(world);
                self.agenda.add(world.now() + REVIEW_INTERVAL, Move::Review);
            }
            Move::Start(node) => {
                self.restarting.remove(&node);
                world.start(node);
                if self.raging && self.faults.contains(&Fault::Tripwire) && self.chance.one_in(4) {
                    world.machine(node).tripwire = Some(self.chance.scale(1..=15));
                }
            }
            Move::Kill(node) => self.take_down(world, node, Death::Killed),
            Move::Stop(node, step) => {
                if world.is_up(node)
                    && self.drained.get(&node) == Some(&world.machines[&node].boots)
                {
                    world.post(node, Event::Stop(step));
                }
            }
            Move::Resume(node) => world.resume(node),
            Move::Mend(links) => world.mend(&links),
            Move::Clog(node, until) => {
                world.tell(format_args!("n{node} is clogged until {:.6}", until.as_secs_f64()));
                world.network.clog(node, until);
            }
            Move::Hurry(node) => world.machine(node).pace = world.shape.pace,
            Move::Unstick(node) => world.machine(node).is_archive_stuck = false,
            Move::ChangePlaces(node) => world.change_places(node),
            Move::EndDouble(node) => world.end_double(node),
            Move::Inform(node) => world.inform(node),
            Move::MakeRoom(node) => world.set_room(node, Room::Plenty),
        }
    }

    fn review(&mut self, world: &mut World) {
        self.wounds.review(world);
        self.spring_ambush(world);
        for node in world.shape.node_ids() {
            if !world.is_up(node) && !self.restarting.contains(&node) {
                self.take_down(world, node, Death::PowerLoss);
            }
            if self.raging {
                self.keep_copy(world, node);
            }
            for status in world.machines[&node].statuses() {
                let delay = if self.raging { 30 } else { 3 };
                if status.state == ReplicaState::Halted && self.chance.one_in(delay) {
                    world.intervene(node, status.kernel, Intervention::Repair);
                }
            }
        }
    }

    fn strike_any(&mut self, world: &mut World) {
        let fault = self.chance.pick(&self.arsenal);
        self.strikes.push((world.now(), fault));
        self.strike(world, fault);
    }

    fn strike(&mut self, world: &mut World, fault: Fault) {
        let kernel = KernelId(self.chance.index(world.shape.placement.kernels().len()) as u32);
        let mut group = self.chance.shuffled(world.shape.placement.group(kernel).iter().copied());
        let standbys = world.standbys(kernel).nodes;
        if !standbys.is_empty() && self.chance.one_in(3) {
            group = self.chance.shuffled(standbys);
        }
        let anyone = NodeId(self.chance.between(1..=world.shape.nodes));
        // Leaders are where the harm is.
        let leader = world.leader(kernel).unwrap_or(group[0]);
        let node = self.chance.pick(&[leader, leader, group[0], group[0], anyone]);
        let (now, end) = (world.now(), world.now() + self.spell(world));
        match fault {
            Fault::Loss
            | Fault::Duplication
            | Fault::Reordering
            | Fault::Garbling
            | Fault::MissedAlarm => {
                unreachable!("weather does not strike")
            }
            Fault::PausedVat
            | Fault::LowQuota
            | Fault::Remedy
            | Fault::Oversized
            | Fault::Drill
            | Fault::DeadKernel => {
                unreachable!("people bring these about")
            }
            Fault::Echo => (0..self.chance.scale(1..=40)).for_each(|_| world.echo()),
            Fault::FalseAlarm => {
                world.tell(format_args!("false alarms about n{node}"));
                for peer in world.shape.node_ids().filter(|&peer| peer != node) {
                    if !self.chance.one_in(3) {
                        world.post(peer, Event::PeerLost(node));
                    }
                }
            }
            Fault::Partition | Fault::OneWay | Fault::PartialPartition => {
                let company = self.chance.pick(&[0.0, 0.0, 0.3, 0.5]);
                let inside = world
                    .shape
                    .node_ids()
                    .filter(|&id| id == node || self.chance.odds(company))
                    .collect();
                let links = self.links(world, fault, inside);
                world.cut(&links);
                self.agenda.add(end, Move::Mend(links));
            }
            Fault::Site => {
                let (shape, site) = (&world.shape, world.shape.site_of(node));
                let (inside, next) = (shape.site(site), shape.site((site + 1) % shape.sites));
                let mut links = self.links(world, Fault::Partition, inside.clone());
                match self.chance.index(3) {
                    0 => inside
                        .into_iter()
                        .for_each(|it| self.take_down(world, it, Death::PowerLoss)),
                    1 => links.retain(|(from, to)| next.contains(from) || next.contains(to)),
                    _ => {}
                }
                world.cut(&links);
                self.agenda.add(end, Move::Mend(links));
            }
            Fault::Clog => {
                let half = (end - now) / 2;
                for &member in &group[..=self.chance.index(group.len())] {
                    let until = end - self.chance.within(half);
                    self.agenda.add(now + self.chance.within(half), Move::Clog(member, until));
                }
            }
            Fault::Pause => {
                let suspended = self.chance.one_in(2);
                world.pause(node, suspended);
                // Its peers' connections have backed off meanwhile, so clients reach it first.
                if suspended {
                    let until = end + self.chance.within(world.shape.timing.election);
                    self.make(world, Move::Clog(node, until));
                }
                self.agenda.add(end, Move::Resume(node));
            }
            Fault::Hibernation => {
                let wakes = now + HIBERNATION + self.chance.within(ms(500));
                world.pause(leader, true);
                self.agenda.add(wakes, Move::Resume(leader));
                let others = group.iter().filter(|&&member| member != leader);
                for &member in others.take(group.len() / 2) {
                    world.stop(member, Death::PowerLoss);
                    self.restart(member, wakes + (end - now));
                }
            }
            Fault::Kill => self.take_down(world, node, Death::Killed),
            Fault::PowerLoss => self.take_down(world, node, Death::PowerLoss),
            Fault::Tripwire => world.machine(node).tripwire = Some(self.chance.scale(1..=30)),
            Fault::Blackout => {
                group.iter().for_each(|&member| self.take_down(world, member, Death::PowerLoss));
            }
            Fault::Outage => {
                let end = now + ms(self.chance.between(2_200..=4_000));
                for &member in &group[..=group.len() / 2] {
                    world.stop(member, self.chance.pick(&[Death::Killed, Death::PowerLoss]));
                    self.restart(member, end);
                }
            }
            Fault::Absence => {
                world.shape.node_ids().for_each(|id| self.take_down(world, id, Death::PowerLoss));
                world.skip(Duration::from_secs(60 * self.chance.scale(32..=3_000)));
            }
            Fault::Drain => {
                self.drained.insert(node, world.machines[&node].boots);
                world.tell(format_args!("n{node} drains"));
                world.post(node, Event::Drain);
                // The kill comes before the first step of a clean stop, the second, or neither.
                let steps = (node.0 + world.machines[&node].boots) as usize % 3;
                for (sixteenths, step) in
                    [(1, Stop::Checkpoint), (3, Stop::Close)].into_iter().take(steps)
                {
                    self.agenda.add(now + (end - now) * sixteenths / 16, Move::Stop(node, step));
                }
                self.agenda.add(now + (end - now) / 4, Move::Kill(node));
            }
            Fault::Wipe | Fault::Rollback | Fault::DamagedLog => {
                self.spoil_disk(world, fault, node)
            }
            Fault::TwoMachines => self.replace_living(world, node),
            Fault::Rot => self.rot(world, kernel, group[0]),
            Fault::OldMajority if self.chance.one_in(3) => self.lay_ambush(world, kernel),
            Fault::OldMajority => self.restore_all(world, kernel),
            Fault::MajorityWipe => self.wipe_majority(world, kernel),
            Fault::SlowDisk | Fault::SlowRuns | Fault::SlowArchive => {
                let slow = self.chance.time(ms(20), world.shape.timing.election * 2);
                world.tell(format_args!("n{node} suffers {fault}: {slow:?}"));
                let pace = &mut world.machine(node).pace;
                *match fault {
                    Fault::SlowDisk => &mut pace.sync,
                    Fault::SlowRuns => &mut pace.run,
                    _ => &mut pace.archive,
                } = slow;
                self.agenda.add(end, Move::Hurry(node));
            }
            Fault::StuckArchive => {
                world.tell(format_args!("n{node}'s archives are stuck"));
                world.machine(node).is_archive_stuck = true;
                let time = world.shape.timing.election * self.chance.scale(2..=31) as u32;
                self.agenda.add(now + time, Move::Unstick(node));
            }
            Fault::FullDisk => {
                world.set_room(node, self.chance.pick(&[Room::Short, Room::None]));
                self.agenda.add(end, Move::MakeRoom(node));
            }
            Fault::Switch => self.switch(world, kernel),
            Fault::Move => self.move_kernel(world, kernel),
            Fault::ClockJump if world.least_replicas() >= 3 => {
                let error_ms = self.chance.scale(20..=3_000) as i64 * 60_000;
                world.set_clock(self.bad_clock, error_ms * self.chance.pick(&[-1, -1, 0, 1, 1]));
            }
            Fault::ClockDrift => {
                let percent = self.chance.between(50..=115) as u32;
                world.tell(format_args!("n{node}'s steady clock runs at {percent}%"));
                world.machine(node).clocks.set_rate(now, percent);
            }
            Fault::Diverge
                if group.contains(&node) && self.wounds.may_wound(world, kernel, node) =>
            {
                self.wounds.diverge(world, kernel, node);
                world.intervene(node, kernel, Intervention::Diverge);
            }
            // The disk has an intact copy, so this is no wound.
            Fault::Flip => {
                let (back, in_hash) = (self.chance.scale(1..=40) as u16 - 1, self.chance.one_in(3));
                let flip = Flip { back, in_hash, bit: self.chance.scale(1..=100_000) as u32 };
                world.intervene(node, kernel, Intervention::Flip(flip));
            }
            Fault::ClockJump | Fault::Diverge | Fault::Nothing => {}
        }
    }

    /// The links that a partition around some nodes cuts.
    fn links(
        &mut self,
        world: &World,
        fault: Fault,
        inside: BTreeSet<NodeId>,
    ) -> BTreeSet<(NodeId, NodeId)> {
        let deaf = self.chance.one_in(2);
        let outside = world.shape.node_ids().filter(|node| !inside.contains(node));
        let pairs = outside.flat_map(|far| inside.iter().map(move |&near| (near, far)));
        let links = pairs.flat_map(|(near, far)| match fault {
            Fault::OneWay if deaf => vec![(far, near)],
            Fault::OneWay => vec![(near, far)],
            Fault::PartialPartition if self.chance.one_in(2) => vec![],
            _ => vec![(near, far), (far, near)],
        });
        links.collect()
    }

    fn take_down(&mut self, world: &mut World, node: NodeId, death: Death) {
        world.stop(node, death);
        let end = world.now() + self.spell(world);
        self.restart(node, end);
    }

    fn restart(&mut self, node: NodeId, time: Duration) {
        self.restarting.insert(node);
        self.agenda.add(time, Move::Start(node));
    }

    /// How long a fault lasts: half the time about as long as it takes to notice, or else anything.
    fn spell(&mut self, world: &World) -> Duration {
        let election = world.shape.timing.election;
        let least = if self.chance.one_in(2) { election } else { ms(1) };
        self.chance.time(least, election * 5)
    }
}
