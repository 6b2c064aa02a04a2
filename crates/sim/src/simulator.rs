//! The course of one seed: set up, storm, heal, siege, rest, surge, audit.

mod dead_kernel;
mod drill;

use std::time::Duration;

use bytes::Bytes;
use crank_kernel::Hash;
use crank_node::Reply;

use crate::clients::Clients;
use crate::failure::catch;
use crate::judge::Replay;
use crate::nemesis::Nemesis;
use crate::probe::Probe;
use crate::rollout::{Rollout, assert_one_version};
use crate::shape::ms;
use crate::{App, Chance, Failure, Fault, Faults, Probes, Shape, Tracing, Workload, World};

/// How long a healed cluster gets for each thing that is demanded of it.
const PATIENCE: Duration = Duration::from_secs(60);

/// Beyond that, it gets only this long after each new message on any stream. There are only so many
/// of those, but a flood through a window of two is slow.
const GRACE: Duration = Duration::from_secs(15);

/// A cluster is at rest once nothing has been written anywhere for this long.
const QUIET: Duration = Duration::from_secs(3);

/// A run that takes more steps than this for each node is going round in circles.
const STEPS_PER_NODE_MAX: u64 = 1_000_000;

/// The seeds that may draw [`Fault::OldMajority`]. All others keep the runs that they had before it, which tests and the journal name.
const NEWER_SEEDS: [std::ops::Range<u64>; 2] =
    [86_000_000..1 << 40, 1_799_480_000_000_000..u64::MAX];

/// Runs seeds. Cheap to clone, and usable from many threads at once.
#[derive(Clone)]
pub struct Simulator {
    /// The app that is deployed.
    pub app: App,
    /// Draws a seed's workloads.
    pub workloads: fn(&mut Chance) -> Vec<Box<dyn Workload>>,
    /// The faults that seeds may draw.
    pub allowed: Faults,
    /// The faults that every seed has, whatever it draws.
    pub forced: Faults,
    /// The cluster, unless each seed is to draw its own.
    pub shape: Option<Shape>,
    /// Whether no key ever expires, whatever the cluster.
    pub keeps_keys: bool,
    /// How much is recorded.
    pub tracing: Tracing,
}

/// What came of one seed.
#[derive(Debug, Clone)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The cluster that it built.
    pub shape: Shape,
    /// The faults that it had.
    pub faults: Faults,
    /// What went wrong, if anything did.
    pub failure: Option<Failure>,
    /// The probes that it reached.
    pub probes: Probes,
    /// A hash of its trace, if it was traced.
    pub digest: Hash,
    /// How much time it simulated.
    pub time: Duration,
    /// How many steps it took.
    pub steps: u64,
}

struct Run {
    chance: Chance,
    operator: Chance,
    world: World,
    clients: Clients,
    nemesis: Nemesis,
    /// Whether a recovery has lost calls that set the workloads up, so that later ones may have failed for want of them.
    has_lost_set_up: bool,
}

impl Simulator {
    /// A simulator that draws everything from its seeds, and traces nothing.
    pub fn new(app: App, workloads: fn(&mut Chance) -> Vec<Box<dyn Workload>>) -> Self {
        let (allowed, forced) = (Fault::all(), Faults::new());
        Self {
            app,
            workloads,
            allowed,
            forced,
            shape: None,
            keeps_keys: false,
            tracing: Tracing::Off,
        }
    }

    /// Runs one seed on this thread.
    pub fn run(&self, seed: u64) -> Report {
        let mut chance = Chance::new(seed);
        let mut shaper = chance.fork();
        let mut drawn = Shape::draw(&mut shaper);
        let has_standbys = self.forced.contains(&Fault::Switch);
        let is_in_sites = has_standbys || self.forced.contains(&Fault::Drill);
        if is_in_sites {
            drawn = drawn.draw_sites(has_standbys, &mut shaper);
        }
        let mut shape = self.shape.clone().unwrap_or(drawn);
        if self.keeps_keys {
            shape.keep_keys();
        }
        let mut mixer = chance.fork();
        let mut mix = Fault::mix(&mut mixer);
        if NEWER_SEEDS.iter().any(|it| it.contains(&seed)) && mixer.one_in(10) {
            mix.insert(Fault::OldMajority);
        }
        mix.extend((shape.sites > 1).then_some(Fault::Site));
        // These heed no sites.
        mix.retain(|it| {
            !is_in_sites || ![Fault::Move, Fault::MajorityWipe, Fault::OldMajority].contains(it)
        });
        let faults = &(&mix & &self.allowed) | &self.forced;
        let app = if chance.one_in(50) { self.app.clone() } else { self.app.abridged() };
        let (of_world, of_nemesis) = (chance.fork(), chance.fork());
        let clients = Clients::new(chance.fork(), (self.workloads)(&mut chance.fork()), &faults);
        let mut world = World::new(app, shape.clone(), of_world, self.tracing);
        world.known_batches = faults.contains(&Fault::OldMajority).then(Default::default);
        let nemesis = Nemesis::new(of_nemesis, faults.clone(), &world);
        let mut run = Run {
            chance,
            operator: Chance::new(!seed),
            world,
            clients,
            nemesis,
            has_lost_set_up: false,
        };

        // What goes wrong in the open often began with a false word, so the audit is held either way.
        let aloud = matches!(self.tracing, Tracing::Story | Tracing::Everything);
        let played = catch(aloud, || run.play());
        let message = match (played, catch(aloud, || run.world.audit())) {
            (Ok(()), Ok(replays)) => catch(aloud, || run.conclude(&replays)).err(),
            (Err(message), Ok(_)) | (Ok(()), Err(message)) => Some(message),
            (Err(later), Err(earlier)) => Some(format!("{earlier}\nand then: {later}")),
        };
        let (time, steps, digest) = (run.world.now(), run.world.steps, run.world.trace.digest());
        let failure = message.map(|message| Failure { at: time, message });
        Report { seed, shape, faults, failure, probes: run.world.probes, digest, time, steps }
    }
}

impl Run {
    fn play(&mut self) {
        let storm = self.world.shape.timing.election * self.chance.between(6..=24) as u32;
        let storm = storm + self.nemesis.longest_fault();
        // A call that sets a workload up must not outlive its key.
        if self.chance.one_in(4) && !self.world.shape.forgets_keys() {
            self.nemesis.rage(&mut self.world);
        }
        self.prepare(storm, "install the app", |clients, world| clients.deploy(world, 0));
        self.prepare(storm, "activate the app", |clients, world| clients.deploy(world, 1));
        self.prepare(storm, "set the workloads up", Clients::set_up);

        self.weather(storm);
        if !self.nemesis.shut.is_empty() {
            self.stay_shut();
            self.recover(storm, |_| {});
        }
        self.clients.operator.restore(&self.world);
        self.clients.plan(&self.world, 4, ms(500));
        self.demand("finish the clients' work", |run| run.clients.are_done());
        if self.chance.one_in(2) {
            self.demand("recover", |run| run.world.has_recovered());
            if self.nemesis.besiege(&mut self.world) {
                self.clients.plan(&self.world, 12, ms(1_500));
                if self.chance.one_in(2) && self.nemesis.invite_victim(&mut self.world) {
                    self.pass(ms(700), |_| false);
                }
                if self.nemesis.replace_victims(&mut self.world) {
                    let kernels = self.nemesis.unbesieged(&self.world);
                    let are_placed = |run: &Self| kernels.iter().all(|&id| run.world.is_placed(id));
                    self.demand("replace a minority", are_placed);
                }
                self.demand("work without a minority", |run| run.clients.are_done());
                self.world.probes.reach(Probe::WorkedUnderSiege);
                if self.nemesis.are_victims_gone() && self.chance.one_in(2) {
                    self.pass(self.world.shape.timing.election * 10, |_| false);
                    self.nemesis.restart_under_siege(&mut self.world);
                    self.clients.plan(&self.world, 6, ms(500));
                    self.demand("work after a restart without a minority", |run| {
                        run.clients.are_done()
                    });
                }
                self.nemesis.relent(&mut self.world);
            }
        }
        self.demand("come to rest", Self::is_at_rest);
        if self.chance.one_in(4) {
            self.surge();
        }
        if self.nemesis.has(Fault::Drill) {
            self.drill(storm);
        }
        if self.nemesis.has(Fault::DeadKernel) {
            self.outlast_dead_kernel();
        }
    }

    /// The clients and the operator work through a storm.
    fn weather(&mut self, storm: Duration) {
        if self.nemesis.shut.is_empty() {
            self.nemesis.rage(&mut self.world);
            self.clients.plan(&self.world, self.chance.scale(24..=200), storm);
            if self.world.shape.forgets_keys() || self.chance.one_in(4) {
                self.clients.plan_steady(&self.world, self.chance.between(64..=256) as u32, storm);
            }
            self.clients.operator.plan(&self.world, storm);
            let rollout = Rollout::plan(&mut self.operator, &self.world, storm);
            self.clients.roll_out(&self.world, rollout);
            self.pass(storm, |_| false);
        }
        self.nemesis.relent(&mut self.world);
    }

    /// The operator recovers the cluster, and clients send again what is lost. Another storm follows, and the whole new history is
    /// then judged like any other.
    fn recover(&mut self, storm: Duration, check: impl FnOnce(&[Vec<Bytes>])) {
        self.world.judge.adjourned = true;
        self.clients.abandon();
        self.world.audit();
        let (histories, at_rest) = self.world.recover();
        at_rest.iter().for_each(|it| self.clients.check_recovered(it));
        check(&histories);
        self.world.install(histories);
        self.nemesis = self.nemesis.successor(&self.world);
        let inherited = self.world.audit();

        self.prepare(storm, "install the app again", |clients, world| clients.deploy(world, 0));
        self.prepare(storm, "activate the app again", |clients, world| clients.deploy(world, 1));
        self.has_lost_set_up = self.clients.send_again(&self.world, &inherited, true);
        if !self.clients.has_set_up() {
            self.clients.set_up(&self.world);
        }
        self.clients.operator.restore(&self.world);
        self.demand("set the workloads up again", |run| run.clients.are_done());
        self.clients.operator.stop();
        self.clients.send_again(&self.world, &inherited, false);
        self.weather(storm);
        self.world.probes.reach_if(!self.has_lost_set_up, Probe::JudgedAfterRecovery);
    }

    /// A healthy cluster gets far more at once than its limits let in, while some of its nodes stand still. Once they go
    /// on, the retries and copies that have piled up must not keep it from finishing all of it.
    fn surge(&mut self) {
        let stall = self.world.shape.timing.election * self.chance.between(0..=6) as u32;
        let stalled: Vec<_> =
            self.world.shape.node_ids().filter(|_| self.chance.one_in(2)).collect();
        self.clients.plan_steady(&self.world, self.chance.scale(32..=256) as u32, stall / 2);
        stalled.iter().for_each(|&node| self.world.pause(node, false));
        self.pass(stall, |_| false);
        stalled.iter().for_each(|&node| self.world.resume(node));
        self.demand("finish its work after a surge", |run| run.clients.are_done());
        self.demand("come to rest after a surge", Self::is_at_rest);
        self.world.probes.reach(Probe::WorkedAfterSurge);
    }

    fn is_at_rest(&self) -> bool {
        self.world.now() >= self.world.last_write + QUIET && self.world.has_recovered()
    }

    /// Sees one stage of the set-up through, and calls off a storm that does not let it end.
    fn prepare(&mut self, storm: Duration, what: &str, begin: fn(&mut Clients, &World)) {
        if !self.nemesis.shut.is_empty() {
            return;
        }
        begin(&mut self.clients, &self.world);
        if !self.pass(storm, |run| run.clients.are_done()) {
            self.nemesis.relent(&mut self.world);
            self.demand(what, |run| run.clients.are_done() || !run.nemesis.shut.is_empty());
        }
    }

    /// A kernel that may have lost committed batches must not go on as if it had not.
    fn stay_shut(&mut self) {
        self.clients.operator.stop();
        self.clients.deploy(&self.world, 0);
        self.pass(Duration::from_secs(6), |_| false);
        for (&kernel, &since) in &self.nemesis.shut {
            let Some(since) = since else { continue };
            let cut = self.world.judge.last_cut(kernel);
            assert!(cut <= since, "kernel {kernel} lost most of its disks, yet went on at {cut:?}");
            let nodes = self.world.shape.node_ids();
            let statuses: Vec<_> = nodes.filter_map(|id| self.world.status(id, kernel)).collect();
            let mut reasons = statuses.iter().filter_map(|status| status.reason.as_ref());
            assert!(reasons.any(|reason| reason.contains("shut")), "no reason in {statuses:?}");
            self.world.probes.reach(Probe::KernelStayedShut);
        }
    }

    /// The checks that need a cluster at rest.
    fn conclude(&self, replays: &[Replay]) {
        if self.nemesis.shut.is_empty() {
            self.world.assert_histories(replays);
            replays.iter().for_each(Replay::assert_finished);
            assert_one_version(replays);
            if !self.has_lost_set_up {
                self.clients.check(&self.world, replays);
            }
        }
    }

    fn demand(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let mut time = PATIENCE;
        while !self.pass(time, &done) {
            time = (self.world.judge.last_news + GRACE).saturating_sub(self.world.now());
            assert!(!time.is_zero(), "the healed cluster does not {what}{}", self.world.describe());
        }
    }

    /// Lets time pass until something is so, or for so long at most. True if it is so.
    fn pass(&mut self, most: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.world.now() + most;
        while !done(self) {
            if self.world.now() >= end {
                return false;
            }
            let glance = self.world.now() + ms(100);
            let until = end.min(glance).min(self.clients.due()).min(self.nemesis.due());
            if let Some((ticket, reply)) = self.world.advance(until) {
                let is_release =
                    self.clients.is_rollout(ticket) && matches!(reply, Some(Reply::Done(_)));
                self.clients.hear(&mut self.world, ticket, reply);
                if is_release {
                    self.nemesis.provoke(&mut self.world);
                }
            }
            self.nemesis.act(&mut self.world);
            self.clients.act(&mut self.world);
            let spins = self.world.steps > STEPS_PER_NODE_MAX * self.world.shape.nodes;
            assert!(!spins, "the cluster spins{}", self.world.describe());
        }
        true
    }
}
