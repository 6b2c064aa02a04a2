//! An operator takes the list of sites at its word, and stops each site that it calls safe.

use std::time::Duration;

use bytes::Bytes;
use crank_control::Remainder;
use crank_kernel::{KernelId, Standbys};
use crank_node::NodeId;

use super::Run;
use crate::probe::Probe;
use crate::shape::ms;

impl Run {
    /// The voters' site comes last, since a promotion ends the generation.
    pub(super) fn drill(&mut self, storm: Duration) {
        let mut sites = self.chance.shuffled(0..self.world.shape.sites);
        sites.sort_by_key(|&site| self.takes_promotion(site));
        for site in sites {
            let nodes = Vec::from_iter(self.world.shape.site(site));
            self.nemesis.leave_harm(&mut self.world);
            let span = self.chance.within(self.world.shape.timing.election * 8);
            self.clients.plan_steady(&self.world, 12, span * 2);
            self.pass(span, |_| false);
            if !self.may_be_lost(&nodes, self.takes_promotion(site)) {
                self.world.probes.reach(Probe::SiteWasNeeded);
            } else if self.takes_promotion(site) {
                self.promote(&nodes, storm);
            } else {
                self.go_on_without(&nodes);
            }
            self.nemesis.relent(&mut self.world);
            self.clients.operator.restore(&self.world);
            self.demand("finish its work after a drill", |run| run.clients.are_done());
            self.demand("come to rest after a drill", Self::is_at_rest);
        }
    }

    fn takes_promotion(&self, site: u64) -> bool {
        let shape = &self.world.shape;
        shape.sites == 2 && shape.site_of(shape.placement.group(KernelId(0))[0]) == site
    }

    /// What the list says.
    fn may_be_lost(&self, nodes: &[NodeId], takes_promotion: bool) -> bool {
        let survey = self.world.survey();
        let remainder = match takes_promotion {
            true => Remainder::promoted(&survey, nodes),
            false => Remainder::of_voters(&survey, nodes),
        };
        self.world.shape.placement.kernels().all(|kernel| remainder.lack(kernel, false).is_none())
    }

    /// Standbys are given up with their site, as `crank sites lost` does, and are built anew afterwards.
    fn go_on_without(&mut self, nodes: &[NodeId]) {
        let before = self.world.shape.placement.clone();
        let wanted = || before.kernels().filter_map(|it| Some((it, before.wanted(it)?.clone())));
        let with_standbys = || wanted().filter(|(_, it)| !it.standbys.nodes.is_empty());
        self.nemesis.stop_for_good(&mut self.world, nodes);
        with_standbys().for_each(|(kernel, it)| self.world.place(kernel, it.members));
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
        self.clients.plan(&self.world, 12, ms(1_500));
        self.demand("work without a site that the list calls safe", |run| run.clients.are_done());
        self.world.probes.reach(Probe::WorkedWithoutSite);
        for (kernel, it) in with_standbys() {
            self.world.place_with_standbys(kernel, it.members, it.standbys);
        }
    }

    /// At a bound of 0, all that any replica has released must survive.
    fn promote(&mut self, voters: &[NodeId], storm: Duration) {
        let (mut owed, world) = (Vec::new(), &mut self.world);
        for kernel in world.shape.placement.kernels() {
            let Standbys { nodes, max_lag_ms } = world.standbys(kernel);
            let batches = world.statuses(kernel).into_iter().map(|(_, it)| it.batch.0 as usize);
            let released = batches.max().filter(|_| max_lag_ms == Some(0)).unwrap_or(0);
            let log = world.judge.true_log(kernel).take(released);
            owed.push(Vec::from_iter(log.map(|(_, batch)| batch.clone())));
            world.place(kernel, nodes[..world.shape.replicas()].to_vec());
        }
        self.nemesis.stop_for_good(&mut self.world, voters);
        self.recover(storm, |histories: &[Vec<Bytes>]| {
            for (kernel, (history, owed)) in histories.iter().zip(&owed).enumerate() {
                assert!(history.starts_with(owed), "a promotion loses batches of kernel {kernel}");
            }
        });
        self.world.probes.reach(Probe::StandbysPromoted);
    }
}
