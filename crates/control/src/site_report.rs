//! Which sites may be lost right now.

use crank_kernel::KernelId;
use crank_node::NodeId;
use serde::Serialize;

use crate::{Map, Site, Sites, Survey};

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
    /// Why the cluster cannot do without it just now, if it cannot.
    pub needed: Option<String>,
}

impl Map {
    /// One for each site, in order of preference for leaders.
    pub fn site_reports(&self, survey: &Survey) -> Vec<SiteReport> {
        let sites = Sites::of(self);
        let usual = sites.seats(self.group(KernelId(0)).map_or(0, |group| group.size));
        let report = |(rank, site): (usize, &Site)| {
            let is_here = |node: &NodeId| sites.rank(*node) == Some(rank);
            let leads = |&node: &NodeId| {
                let replicas = survey.nodes.get(&node).into_iter().flatten();
                replicas.filter(|(kernel, it)| it.leads && **kernel != self.control()).count()
            };
            let moves = self.groups().map(|(_, group)| {
                let wanted = group.wanted.iter().filter(|it| is_here(it)).count();
                let under_way = group.joining.iter().chain(&group.leaving).filter(|it| is_here(it));
                wanted.abs_diff(sites.seats(group.size)[rank]) + under_way.count()
            });
            SiteReport {
                name: site.name.clone(),
                nodes: site.nodes.len(),
                up: site.nodes.iter().filter(|&&node| survey.is_up(node)).count(),
                seats: usual[rank],
                leads: site.nodes.iter().map(leads).sum(),
                moves: moves.sum(),
                lost: site.is_lost,
                needed: self.need_of(survey, is_here),
            }
        };
        sites.iter().enumerate().map(report).collect()
    }

    /// What would stop without these nodes.
    fn need_of(&self, survey: &Survey, is_gone: impl Fn(&NodeId) -> bool) -> Option<String> {
        let has_majority = |kernel: KernelId| {
            let counts = |node| !is_gone(&node) && survey.votes(node, kernel);
            survey.members.get(&kernel).is_some_and(|members| members.is_quorum(counts))
        };
        let mut stopped = self.groups().map(|(kernel, _)| kernel).filter(|&it| !has_majority(it));
        match (stopped.next(), stopped.count()) {
            (Some(kernel), _) if kernel == self.control() => {
                Some("the control kernel would have no majority".to_owned())
            }
            (Some(kernel), 0) => Some(format!("kernel {kernel} would have no majority")),
            (Some(kernel), more) => {
                Some(format!("kernel {kernel} and {more} more would have no majority"))
            }
            _ if !survey.issuers.is_empty() && survey.issuers.iter().all(is_gone) => {
                Some("no seed with the authority's key would be left".to_owned())
            }
            _ => None,
        }
    }
}
