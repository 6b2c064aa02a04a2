//! Which sites may be lost right now.

use crank_kernel::KernelId;
use crank_node::{Members, NodeId};
use serde::Serialize;

use crate::{Map, Sighting, Site, Sites, StandbyGroup, Survey};

/// How one site stands, as of one survey.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SiteReport {
    /// What its nodes call it.
    pub name: String,
    /// How many it has.
    pub nodes: usize,
    /// How many of them have answered.
    pub up: usize,
    /// How many replicas of each kernel it is to have.
    pub seats: usize,
    /// How many kernels are led from it, not counting the control kernel.
    pub leads: usize,
    /// How many replicas must move into it or out of it.
    pub moves: usize,
    /// An operator has declared it lost.
    pub lost: bool,
    /// It has standbys, and no voters.
    pub standby: bool,
    /// Why the cluster cannot do without it just now, if it cannot. With standbys, a promotion counts as doing without.
    pub needed: Option<String>,
}

impl Map {
    /// One for each site, in order of preference for leaders.
    pub fn site_reports(&self, survey: &Survey) -> Vec<SiteReport> {
        let sites = Sites::of(self);
        let has_standbys = sites.iter().any(|site| site.is_standby && !site.is_lost);
        let report = |(rank, site): (usize, &Site)| {
            let is_here = |node: &NodeId| sites.rank(*node) == Some(rank);
            let count = |nodes: &[NodeId]| nodes.iter().filter(|node| is_here(node)).count();
            let standbys = |size| if site.is_standby && !site.is_lost { size } else { 0 };
            let leads = |&node: &NodeId| {
                let replicas = survey.nodes.get(&node).into_iter().flatten();
                replicas.filter(|(kernel, it)| it.leads && **kernel != self.control()).count()
            };
            let moves = self.groups().map(|(kernel, group)| {
                let StandbyGroup { nodes, joining, .. } = self.standbys(kernel);
                let under_way = count(&group.joining) + count(&group.leaving) + count(&joining);
                count(&group.wanted).abs_diff(sites.seats(group.size)[rank])
                    + count(&nodes).abs_diff(standbys(group.size))
                    + under_way
            });
            let size = self.group(KernelId(0)).map_or(0, |group| group.size);
            let of_kernels = match has_standbys && !site.is_standby {
                true => self.lack_of_standbys(survey),
                false => self.lack_of_votes(survey, is_here),
            };
            let has_all_keys = !survey.issuers.is_empty() && survey.issuers.iter().all(is_here);
            let of_keys =
                has_all_keys.then(|| "no seed with the authority's key would be left".into());
            SiteReport {
                name: site.name.clone(),
                nodes: site.nodes.len(),
                up: site.nodes.iter().filter(|&&node| survey.is_up(node)).count(),
                seats: sites.seats(size)[rank] + standbys(size),
                leads: site.nodes.iter().map(leads).sum(),
                moves: moves.sum(),
                lost: site.is_lost,
                standby: site.is_standby,
                needed: of_kernels.or(of_keys),
            }
        };
        sites.iter().enumerate().map(report).collect()
    }

    /// What would stop without these nodes.
    fn lack_of_votes(&self, survey: &Survey, is_gone: impl Fn(&NodeId) -> bool) -> Option<String> {
        let has_majority = |kernel: KernelId| {
            let counts = |node| !is_gone(&node) && survey.votes(node, kernel);
            survey.members.get(&kernel).is_some_and(|members| members.is_quorum(counts))
        };
        Some(format!("{} would have no majority", self.name_kernels(|it| !has_majority(it))?))
    }

    /// What a promotion might lose more of than the policy allows.
    fn lack_of_standbys(&self, survey: &Survey) -> Option<String> {
        let bound = self.site_policy().max_lag_ms;
        let are_ready = |kernel: KernelId| {
            survey.members.get(&kernel).is_some_and(|Members { standbys, voters, .. }| {
                let has_history =
                    |&node: &NodeId| survey.of(node, kernel).is_some_and(|it| it.has_history);
                let voters_have_history = voters.iter().any(has_history);
                let is_ready = |it: &Sighting| it.votes && (it.has_history || !voters_have_history);
                let sightings = standbys.nodes.iter().filter_map(|&node| survey.of(node, kernel));
                let ready = sightings.filter(|it| is_ready(it));
                standbys.max_lag_ms == bound && 2 * ready.count() > voters.len()
            })
        };
        let unready = self.name_kernels(|it| it != self.control() && !are_ready(it))?;
        Some(format!("the standbys of {unready} are not ready"))
    }

    fn name_kernels(&self, is_meant: impl Fn(KernelId) -> bool) -> Option<String> {
        let mut meant = self.groups().map(|(kernel, _)| kernel).filter(|&it| is_meant(it));
        Some(match (meant.next()?, meant.count()) {
            (kernel, _) if kernel == self.control() => "the control kernel".to_owned(),
            (kernel, 0) => format!("kernel {kernel}"),
            (kernel, more) => format!("kernel {kernel} and {more} more"),
        })
    }
}
