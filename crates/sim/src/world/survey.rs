//! How the cluster stands as a whole, once the faults are over.

use crank_control::Survey;
use crank_kernel::KernelId;
use crank_node::archive::Recorded;
use crank_node::{NodeId, ReplicaStatus};
use crank_storage::Store;
use crank_storage::segment::{self, Segment};

use super::{Room, World};
use crate::judge::Replay;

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
    #[cfg(test)]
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

    /// Whether the true log may be short of work that a kernel has done, since it was reopened.
    pub(crate) fn has_lost_batches(&self) -> bool {
        self.judge.adjourned
    }

    /// Panics unless every replica can produce the whole of the true log.
    pub(crate) fn assert_histories(&self, replays: &[Replay]) {
        for (kernel, replay) in self.shape.placement.kernels().zip(replays) {
            for node in &self.holders(kernel) {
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
        let group = self.holders(kernel).into_iter();
        group.filter_map(|node| Some((node, self.status(node, kernel)?))).collect()
    }

    /// What the control plane would be told, by a node that reaches all that are up.
    pub(crate) fn survey(&self) -> Survey {
        let up = Vec::from_iter(self.shape.node_ids().filter(|&node| self.is_up(node)));
        let answers =
            Vec::from_iter(up.iter().map(|&node| (node, self.machines[&node].statuses())));
        Survey {
            short_of_room: up
                .into_iter()
                .filter(|it| self.machines[it].room != Room::Plenty)
                .collect(),
            unreached: self.network.cut_links().collect(),
            ..Survey::of_replicas(answers.iter().map(|(node, all)| (*node, &**all)), |_, _| 0)
        }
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
