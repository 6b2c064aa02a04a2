//! How the cluster stands as a whole, once the faults are over.

use crank_kernel::{BatchIndex, KernelId};
use crank_node::archive::Recorded;
use crank_node::{NodeId, ReplicaStatus};
use crank_storage::Store;
use crank_storage::segment::{self, Segment};

use super::World;
use crate::judge::{Replay, Survivors};

impl World {
    /// Replays the true logs, and panics if anyone was told anything else.
    pub(crate) fn audit(&mut self) -> Vec<Replay> {
        self.judge.audit(&self.app, &self.shape, &mut self.probes)
    }

    /// Whether every replica serves the same state, and has sound files if it has peers to mend them.
    pub(crate) fn has_recovered(&self) -> bool {
        let agrees = |kernel| {
            let statuses = self.statuses(kernel);
            self.is_placed(kernel)
                && self.is_cleared(kernel)
                && statuses.iter().all(|(node, status)| {
                    status.batch == self.judge.frontier(kernel)
                        && status.history >= status.checkpoint
                        && self.has_intact_tail(*node, kernel)
                        && (statuses.len() == 1
                            || self.machines[node].stores[&kernel]
                                .folder()
                                .files
                                .rotten()
                                .is_empty())
                })
        };
        self.shape.placement.kernels().all(agrees)
    }

    /// Whether the replicas of each kernel all serve, show the same batch and hash, and have no damaged batch in memory.
    pub(crate) fn agrees(&self) -> bool {
        self.shape.placement.kernels().all(|kernel| {
            let statuses = self.statuses(kernel);
            let view = |(_, status): &(_, ReplicaStatus)| (status.state, status.batch, status.hash);
            self.is_placed(kernel)
                && statuses
                    .iter()
                    .all(|it| view(it) == view(&statuses[0]) && self.has_intact_tail(it.0, kernel))
        })
    }

    /// The last batch of each kernel that some replica holds, knows to be committed, and has the state for.
    pub(crate) fn committed_within_reach(&self) -> Vec<(KernelId, BatchIndex)> {
        let held = |kernel| {
            let statuses = self.shape.node_ids().filter_map(|node| {
                let status = self.status(node, kernel)?;
                let is_loading = status.reason.as_ref().is_some_and(|it| it.contains("loading"));
                (status.members.contains(node) && !is_loading).then_some(status.committed)
            });
            (kernel, statuses.max().unwrap_or_default())
        };
        self.shape.placement.kernels().map(held).collect()
    }

    /// Panics if a vouch has given up any of the true log up to this batch.
    pub(crate) fn assert_kept(&self, kernel: KernelId, through: BatchIndex) {
        let history = self.whole_history(kernel).unwrap_or_default();
        let pairs = history.iter().zip(self.judge.true_log(kernel)).take(through.0 as usize);
        for (Recorded { index, batch, .. }, (_, true_batch)) in pairs {
            assert!(
                batch == true_batch,
                "kernel {kernel} gave up batch {index}, of {through} in reach"
            );
        }
    }

    /// Panics if a kernel has left its first era, which has the terms below 2^24.
    pub(crate) fn assert_none_reopened(&self) {
        for (node, status) in self.shape.placement.kernels().flat_map(|id| self.statuses(id)) {
            assert!(status.term < 1 << 24, "a stray vouch has taken effect on n{node}: {status:?}");
        }
    }

    /// Whether the true log may be short of work that a kernel has done, since it was reopened.
    pub(crate) fn has_lost_batches(&self) -> bool {
        self.judge.adjourned
    }

    /// Whether a wanted replica's log goes on from a checkpoint that none of its group has, and it says so.
    pub(crate) fn is_stranded(&self, kernel: KernelId) -> bool {
        !self.stranded_among(kernel, &self.statuses(kernel)).is_empty()
    }

    /// The replicas, wanted or not, whose logs go on from a checkpoint that no other has, and that say so.
    pub(crate) fn stranded(&self, kernel: KernelId) -> Vec<NodeId> {
        let all = self.shape.node_ids().filter_map(|node| Some((node, self.status(node, kernel)?)));
        self.stranded_among(kernel, &all.collect::<Vec<_>>())
    }

    fn stranded_among(&self, kernel: KernelId, group: &[(NodeId, ReplicaStatus)]) -> Vec<NodeId> {
        let stranded = group.iter().filter(|(node, status)| {
            let log = self.machines[node].log.synced.get(&kernel);
            let first = log.and_then(|log| log.entries.first()).map(|first| first.position.index);
            group.iter().all(|(_, peer)| first > Some(peer.checkpoint.next()))
                && status.reason.as_ref().is_some_and(|it| it.contains("loading a checkpoint"))
        });
        stranded.map(|&(node, _)| node).collect()
    }

    /// Panics unless every replica can produce the whole of the true log.
    pub(crate) fn assert_histories(&self, replays: &[Replay]) {
        for (kernel, replay) in self.shape.placement.kernels().zip(replays) {
            for node in self.shape.placement.group(kernel) {
                let history = self.history(*node, kernel);
                let pairs = history.iter().zip(replay.history());
                let same = pairs.take_while(|(held, true_batch)| held == true_batch).count();
                assert!(
                    same == history.len() && same == replay.history().len(),
                    "promise 2: n{node}'s history of kernel {kernel} has {} batches, of which the \
                     first {same} are among the {} committed",
                    history.len(),
                    replay.batch(),
                );
            }
        }
    }

    /// After a reopening the true log is whatever the replicas hold. Replays each kernel's, if one of
    /// them has all of it, and panics unless the hashes are the same.
    pub(crate) fn assert_histories_replay(&mut self) {
        for kernel in self.shape.placement.kernels() {
            let history = self.whole_history(kernel);
            let mut replay = Replay::new(kernel, &self.app, &self.shape);
            for recorded in history.unwrap_or_default() {
                replay.run(&recorded.batch, self.now, &mut self.probes);
                assert!(
                    replay.history().last() == Some(&recorded),
                    "promise 2: batch {} of kernel {kernel} does not replay after a reopening",
                    recorded.index,
                );
            }
        }
    }

    /// All that survives of a loss, unless some kernel's history has a gap.
    pub(crate) fn survivors(&self) -> Option<Survivors> {
        let mut survivors = Survivors::default();
        for kernel in self.shape.placement.kernels() {
            survivors.add(kernel, &self.whole_history(kernel)?, &self.app, &self.shape);
        }
        Some(survivors)
    }

    fn whole_history(&self, kernel: KernelId) -> Option<Vec<Recorded>> {
        let is_sound =
            |node: &&NodeId| self.machines[node].stores[&kernel].folder().files.rotten().is_empty();
        let sound = self.shape.placement.group(kernel).iter().filter(is_sound);
        let is_whole =
            |history: &Vec<Recorded>| history.iter().zip(1..).all(|(it, n)| it.index.0 == n);
        sound.map(|&node| self.history(node, kernel)).find(is_whole)
    }

    /// Asks as an export would. A replica may not notice a flipped bit until then.
    fn has_intact_tail(&self, node: NodeId, kernel: KernelId) -> bool {
        let process = self.machines[&node].process.as_ref();
        process.is_some_and(|process| process.node.of(kernel).tail(kernel).is_some())
    }

    /// Every batch that a replica can produce.
    fn history(&self, node: NodeId, kernel: KernelId) -> Vec<Recorded> {
        let machine = &self.machines[&node];
        let process = machine.process.as_ref().expect("every node is up in the end");
        let store = &machine.stores[&kernel];
        let mut history = Vec::new();
        for name in store.list(segment::FOLDER).expect("the power is on") {
            let file = store.get(&name).expect("the power is on").expect("it is listed");
            let batches = Segment::decode(kernel, &file)
                .and_then(|found| found.batches_within(self.shape.tuning.segment_bytes));
            history.extend(batches.unwrap_or_else(|damage| panic!("{name}: {damage}")));
        }
        history.extend(process.node.of(kernel).tail(kernel).expect("its memory has been mended"));
        history.sort_by_key(|recorded| recorded.index);
        history.dedup();
        history
    }

    pub(crate) fn statuses(&self, kernel: KernelId) -> Vec<(NodeId, ReplicaStatus)> {
        let group = self.shape.placement.group(kernel).iter();
        group.filter_map(|&node| Some((node, self.status(node, kernel)?))).collect()
    }

    /// Every replica's status, a line each.
    pub(crate) fn describe(&self) -> String {
        let mut text = format!(" (last write at {:.6}):", self.last_write.as_secs_f64());
        for kernel in self.shape.placement.kernels() {
            text += &format!("\n k{kernel} {:?}", self.shape.placement.wanted(kernel));
            for node in self.shape.node_ids() {
                let Some(status) = self.status(node, kernel) else { continue };
                let ReplicaStatus { state, term, batch, committed, checkpoint, history, .. } =
                    status;
                text += &format!(
                    "\n  n{node} k{kernel} {state:?} term {term} leader {} batch {batch} committed \
                     {committed}/{} checkpoint {checkpoint} history {history} rotten {:?} {} ({})",
                    status.leader.map_or(0, |leader| leader.0),
                    self.judge.frontier(kernel),
                    self.machines[&node].stores[&kernel].folder().files.rotten(),
                    status.reason.unwrap_or_default(),
                    status.members,
                );
            }
        }
        text
    }
}
