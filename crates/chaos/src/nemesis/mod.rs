//! Does faults to a local cluster, and undoes them.
//!
//! Any number of nodes may be dead, paused or cut off at once. But a replica is made *bad* only when
//! all are good, and then at most a minority of any group, since no more than that is promised.

mod disks;
mod moves;
mod partial;
mod recovery;
mod schedule;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use crank_client::api::ReplicaState::{Halted, Serving};
use crank_harness::{Cluster, Network};
use fastrand::Rng;
use strum::VariantArray;
use tokio::runtime::Handle;

use crate::clients::{Session, Wire};
use crate::record::{Divergence, Entry, Moment, Outage};
pub use partial::lose_some_kernels;
pub use recovery::force_recovery;
use schedule::{Episode, Fault};

/// For a signal to have reached every thread of a process.
const SIGNAL_DELAY: Duration = Duration::from_millis(100);

pub struct Nemesis<'a> {
    cluster: &'a mut Cluster,
    network: &'a Network,
    wire: &'a Wire,
    runtime: &'a Handle,
    began: Instant,
}

/// An episode in progress: what it aims at, and what there is to undo.
struct Scene {
    dice: Rng,
    kernel: u32,
    leader: u64,
    down: Vec<u64>,
    paused: Vec<u64>,
    diverged: Vec<(u64, Moment)>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &'a mut Cluster, network: &'a Network, session: &'a Session) -> Self {
        let (wire, runtime) = (&*session.wire, session.runtime.handle());
        Self { cluster, network, wire, runtime, began: Instant::now() }
    }

    /// Plays episodes for this long, and at least until every fault has had its turn. With `moves`,
    /// each episode that spoils no replica strikes in the middle of one.
    pub fn rage(mut self, seed: u64, length: Duration, moves: bool) -> Result<()> {
        for (number, episode) in schedule::episodes(seed).enumerate() {
            if number >= Fault::VARIANTS.len() && self.began.elapsed() >= length {
                break;
            }
            let played = self.play(episode, moves);
            // If a node has ended, that is the likelier cause of any wait that was in vain.
            self.cluster.check_alive().and(played)?;
        }
        Ok(())
    }

    fn play(
        &mut self,
        Episode { faults, hold, rest, mut dice }: Episode,
        moves: bool,
    ) -> Result<()> {
        // A newcomer is as good as a bad disk until it has its history.
        if faults[0].spoils() || moves {
            self.runtime.block_on(self.wire.mend())?;
        }
        let kernel = dice.u32(..self.wire.groups.lock().len() as u32);
        let leader = self.runtime.block_on(self.wire.leader(kernel))?;
        let (down, paused, diverged) = Default::default();
        let mut scene = Scene { dice, kernel, leader, down, paused, diverged };
        let moving =
            (moves && !faults[0].spoils()).then(|| self.begin_move(&mut scene)).transpose()?;
        for fault in faults {
            self.strike(fault, &mut scene)?;
            sleep(SIGNAL_DELAY + scene.moment());
        }
        let from = self.wire.record.now();
        sleep(hold);
        let sides = self.network.sides(&self.cluster.running());
        let outage = Outage { from, until: self.wire.record.now(), sides };
        self.wire.record.write(&Entry::Outage(outage));
        self.undo(scene)?;
        moving.map_or(Ok(()), |group| self.end_move(kernel, group))?;
        sleep(rest);
        Ok(())
    }

    fn strike(&mut self, fault: Fault, scene: &mut Scene) -> Result<()> {
        let victims = self.aim(fault, scene);
        if victims.is_empty() {
            return Ok(());
        }
        let at = self.announce(&fault.to_string(), &victims, scene.kernel);

        let all = self.cluster.all();
        let ways = all.iter().flat_map(|&from| all.iter().map(move |&to| (from, to)));
        let hit = |node| victims.contains(&node);
        match fault {
            Fault::Kill | Fault::KillLeader | Fault::KillMajority | Fault::KillAll => {
                self.kill(&victims, scene)?;
            }
            Fault::Stop => {
                self.cluster.terminate(&victims)?;
                scene.down.extend(victims);
            }
            Fault::Pause | Fault::PauseLeader => {
                self.cluster.pause(&victims)?;
                scene.paused.extend(victims);
            }
            Fault::IsolateLeader | Fault::Split => {
                self.network.cut(ways.filter(|&(from, to)| hit(from) != hit(to)));
            }
            Fault::Shatter => self.network.cut(ways),
            Fault::Fray => {
                let links = ways.filter(|(from, to)| from < to && scene.dice.bool());
                self.network.cut(links.flat_map(|(from, to)| [(from, to), (to, from)]));
            }
            Fault::MuteLeader => self.network.cut(ways.filter(|&(from, _)| hit(from))),
            Fault::DeafenLeader => self.network.cut(ways.filter(|&(_, to)| hit(to))),
            Fault::Wipe => {
                self.kill(&victims, scene)?;
                victims.iter().try_for_each(|&node| self.cluster.wipe(node))?;
            }
            Fault::OldDisk => victims.iter().try_for_each(|&node| self.roll_back(node, scene))?,
            Fault::Damage => {
                self.kill(&victims, scene)?;
                for node in victims {
                    self.wire.record.write(&Entry::Damaged { node, at });
                    disks::damage(&self.cluster.node(node).data_dir, &mut scene.dice)?;
                }
            }
            Fault::DivergeLeader | Fault::DivergeFollower => self.diverge(&victims, scene)?,
        }
        Ok(())
    }

    /// Tells the record, and whoever is watching, of a fault.
    fn announce(&self, kind: &str, nodes: &[u64], kernel: u32) -> Moment {
        let (at, seconds) = (self.wire.record.now(), self.began.elapsed().as_secs_f64());
        eprintln!("{seconds:7.1} s {kind} {nodes:?} (kernel {kernel})");
        self.wire.record.write(&Entry::Fault { at, kind: kind.to_owned(), nodes: nodes.to_vec() });
        at
    }

    /// Picks a fault's victims from among the nodes that still run.
    fn aim(&self, fault: Fault, scene: &mut Scene) -> Vec<u64> {
        let Scene { dice, leader, kernel, .. } = scene;
        let (mut all, mut group) = (self.cluster.all(), self.wire.group(*kernel));
        dice.shuffle(&mut all);
        dice.shuffle(&mut group);
        let (minority, some) = (dice.usize(1..=group.len() / 2), dice.usize(1..all.len()));
        let followers = group.iter().copied().filter(|node| node != leader);
        let mut victims = match fault {
            Fault::Kill | Fault::Pause | Fault::Stop => all[..minority].to_vec(),
            Fault::KillMajority => group[..=group.len() / 2].to_vec(),
            Fault::KillAll | Fault::Shatter | Fault::Fray => all,
            Fault::Split => all[..some].to_vec(),
            Fault::KillLeader | Fault::PauseLeader => vec![*leader],
            Fault::IsolateLeader | Fault::MuteLeader | Fault::DeafenLeader => vec![*leader],
            Fault::Wipe | Fault::OldDisk | Fault::Damage => group[..minority].to_vec(),
            Fault::DivergeLeader => [*leader].into_iter().chain(followers).take(minority).collect(),
            Fault::DivergeFollower => followers.take(minority).collect(),
        };
        victims.retain(|node| self.cluster.running().contains(node));
        victims
    }

    fn kill(&mut self, nodes: &[u64], scene: &mut Scene) -> Result<()> {
        scene.down.extend(nodes);
        self.cluster.kill(nodes)
    }

    /// Swaps a disk for a copy: one from this very boot, or one kept from many faults ago.
    fn roll_back(&mut self, node: u64, scene: &mut Scene) -> Result<()> {
        let disk = self.cluster.node(node).data_dir.clone();
        let old = disk.with_extension("old");
        if scene.dice.bool() || !old.exists() {
            self.cluster.pause(&[node])?;
            sleep(SIGNAL_DELAY);
            disks::copy(&disk, &old)?;
            self.cluster.resume(&[node])?;
            sleep(Duration::from_millis(scene.dice.u64(200..2_000)));
        }
        self.kill(&[node], scene)?;
        disks::copy(&old, &disk)
    }

    fn diverge(&mut self, nodes: &[u64], scene: &mut Scene) -> Result<()> {
        for &node in nodes {
            scene.diverged.push((node, self.wire.record.now()));
            self.runtime.block_on(self.wire.order(node, scene.kernel, "diverge"))?;
        }
        for &node in nodes {
            self.runtime.block_on(self.wire.await_state(node, scene.kernel, &[Halted]))?;
        }
        // A halt must outlast its process.
        if scene.dice.bool() { self.kill(nodes, scene) } else { Ok(()) }
    }

    /// Brings things back one at a time, and in any order.
    fn undo(&mut self, mut scene: Scene) -> Result<()> {
        let mut absent = [scene.down.clone(), scene.paused.clone()].concat();
        scene.dice.shuffle(&mut absent);
        let heal_before = scene.dice.usize(..=absent.len());
        for turn in 0..=absent.len() {
            if turn == heal_before {
                self.network.heal(scene.dice.bool());
            }
            match absent.get(turn) {
                Some(node) if scene.down.contains(node) => self.cluster.restart(&[*node])?,
                Some(node) => self.cluster.resume(&[*node])?,
                None => break,
            }
            sleep(scene.moment());
        }
        let (wire, kernel) = (self.wire, scene.kernel);
        for (node, from) in scene.diverged {
            self.runtime.block_on(async {
                wire.await_state(node, kernel, &[Halted, Serving]).await?;
                let repaired = wire.record.now();
                wire.order(node, kernel, "repair").await?;
                wire.await_state(node, kernel, &[Serving]).await?;
                let divergence =
                    Divergence { node, kernel, from, repaired, until: wire.record.now() };
                wire.record.write(&Entry::Divergence(divergence));
                anyhow::Ok(())
            })?;
        }
        Ok(())
    }
}

impl Scene {
    /// No time at all, or about as much as an election or a start takes.
    fn moment(&mut self) -> Duration {
        Duration::from_millis(self.dice.u64(..800).saturating_sub(400))
    }
}
