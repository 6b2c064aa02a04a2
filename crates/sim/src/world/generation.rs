//! The install of a recovery: every machine starts anew on the recovered history, under a judge who takes that history as true.

use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Command, Input, KernelId};
use crank_node::archive::{Order, Recorded, Report};
use crank_node::{Placement, SavedLog, Wanted};
use crank_storage::{Archive, ArchiveConfig, Moment};

use super::network::Network;
use super::{INSPECTION_INTERVAL, Machine, Step, World};
use crate::Death;
use crate::agenda::Agenda;
use crate::judge::Judge;

impl World {
    /// Goes on in the next generation. The last one must have been audited.
    pub(crate) fn install(&mut self, mut histories: Vec<Vec<Bytes>>) {
        self.tell(format_args!("a recovery is installed"));
        self.shape.node_ids().for_each(|node| self.stop(node, Death::PowerLoss));
        // As on real nodes, a restore's batch follows the recovery's.
        let mark = self.chance.between(0..=u32::MAX.into()) as u32;
        let sequel = Batch {
            checkpoint: true,
            inputs: vec![Input::Command(Command::Restored { mark })],
            ..Batch::default()
        };
        histories.iter_mut().for_each(|history| history.push(sequel.encode()));
        let times = self.date(&histories);

        let founders = |kernel| Wanted {
            members: self.shape.placement.group(kernel).to_vec(),
            ..Wanted::default()
        };
        self.shape.placement =
            Placement::new(self.shape.placement.kernels().map(founders).collect());
        let placement = self.shape.placement.clone();
        self.groups =
            placement.kernels().map(|it| (it, vec![placement.group(it).to_vec()])).collect();
        let skipped = self.judge.skipped;
        self.judge = Judge::new(&self.shape);
        self.judge.skipped = skipped;
        self.network = Network::new(self.chance.fork(), &self.shape);
        (self.agenda, self.known_batches) = (Agenda::new(), None);
        self.replies.clear();
        for (&node, machine) in &mut self.machines {
            *machine = Machine::new(node, &self.shape, &mut self.chance);
            machine.clocks.skipped = skipped;
        }
        for (kernel, (history, times)) in placement.kernels().zip(histories.into_iter().zip(times))
        {
            for &node in placement.group(kernel) {
                let (era, batch) = self.restore(&self.machines[&node], kernel, &history);
                self.machine(node).log.synced.insert(
                    kernel,
                    SavedLog::beginning_after(
                        era,
                        batch,
                        crank_kernel::Members::founders(placement.group(kernel)),
                    ),
                );
            }
            self.judge.inherit(kernel, times.into_iter().zip(history));
        }
        self.agenda.add(self.now + INSPECTION_INTERVAL, Step::Inspect);
        self.shape.node_ids().for_each(|node| self.start(node));
    }

    /// When each batch was cut. Those of the redo are cut now, one after another, each after all that it has heard from.
    fn date(&mut self, histories: &[Vec<Bytes>]) -> Vec<Vec<Duration>> {
        let kept = |(kernel, history): (KernelId, &Vec<Bytes>)| {
            let same =
                self.judge.true_log(kernel).zip(history).take_while(|((_, old), new)| old == new);
            Vec::from_iter(same.map(|((at, _), _)| at))
        };
        let mut times = Vec::from_iter(self.shape.placement.kernels().zip(histories).map(kept));
        while times.iter().zip(histories).any(|(times, history)| times.len() < history.len()) {
            let before = self.now;
            for (place, history) in histories.iter().enumerate() {
                let Some(next) = history.get(times[place].len()) else { continue };
                let has_left = |input: &Input| !matches!(input, Input::Packet(it) if it.batch.0 > times[it.from.0 as usize].len() as u64);
                if Batch::decode(next).expect("it has run").inputs.iter().all(has_left) {
                    self.now += Duration::from_micros(1);
                    times[place].push(self.now);
                }
            }
            assert!(
                self.now > before,
                "the recovered history has a packet from a batch that it lacks"
            );
        }
        times
    }

    /// Has a machine's archive keep a history, and a checkpoint at its end.
    fn restore(&self, machine: &Machine, kernel: KernelId, history: &[Bytes]) -> Moment {
        let (settings, sandbox) = (self.shape.settings.clone(), self.app.sandbox.clone());
        let config = ArchiveConfig { kernel, settings, sandbox, tuning: self.shape.tuning };
        machine.stores[&kernel].folder().room = u64::MAX;
        let mut archive = Archive::new(config, machine.stores[&kernel].clone());
        let mut order = |order| archive.handle(order).expect("the disk is sound").reports;
        let loaded =
            order(Order::Load { at_least: BatchIndex(0) }).into_iter().find_map(|report| {
                match report {
                    Report::Loaded { kernel, .. } => Some(kernel),
                    _ => None,
                }
            });
        let (mut running, mut batches) = (loaded.expect("an empty archive loads"), Vec::new());
        for bytes in history {
            let batch = Batch::decode(bytes).expect("it has run");
            let outputs = running.run(&batch).expect("it has run");
            batches.push(Recorded {
                index: outputs.batch,
                batch: bytes.clone(),
                hash: outputs.hash,
            });
            let size: usize = batches.iter().map(|it| it.batch.len()).sum();
            if batch.checkpoint || size as u64 >= self.shape.limits.checkpoint_bytes {
                order(Order::Seal {
                    delta: running.checkpoint(),
                    batches: std::mem::take(&mut batches),
                });
                order(Order::Keep(outputs.batch));
            }
        }
        (running.pressure().era, running.batch())
    }
}
