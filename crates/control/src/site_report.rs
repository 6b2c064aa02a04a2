//! Which sites may be lost right now.

use crank_kernel::KernelId;
use crank_node::NodeId;
use serde::Serialize;

use crate::role::Role;
use crate::{Lack, Map, Remainder, Site, Sites, Survey};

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
        let has_standbys = sites.have_standbys();
        let report = |(rank, site): (usize, &Site)| {
            let is_here = |node: &NodeId| sites.rank(*node) == Some(rank);
            let count = |nodes: &[NodeId]| nodes.iter().filter(|node| is_here(node)).count();
            let standbys = |size| sites.seats_of(Role::Standby, size)[rank];
            let leads = |&node: &NodeId| {
                let replicas = survey.nodes.get(&node).into_iter().flatten();
                replicas.filter(|(kernel, it)| it.leads && **kernel != self.control()).count()
            };
            let moves = self.groups().map(|(kernel, group)| {
                let others = Role::Standby.group(self, kernel);
                let under_way = [group, &others].map(|it| count(&it.joining) + count(&it.leaving));
                count(&group.wanted).abs_diff(sites.seats(group.size)[rank])
                    + count(&others.wanted).abs_diff(standbys(group.size))
                    + under_way.iter().sum::<usize>()
            });
            let size = self.group(KernelId(0)).map_or(0, |group| group.size);
            let of_kernels = self.need_of(survey, site, has_standbys && !site.is_standby);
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

    /// Why the kernels need a site, if they do. Only the first kind of reason is given.
    fn need_of(&self, survey: &Survey, site: &Site, takes_promotion: bool) -> Option<String> {
        let remainder = match takes_promotion {
            true => Remainder::promoted(survey, &site.nodes),
            false => Remainder::of_voters(survey, &site.nodes),
        };
        let bound = self.site_policy().max_lag_ms;
        let lack = |kernel| {
            let is_control = kernel == self.control();
            let is_bound =
                survey.members.get(&kernel).is_some_and(|it| it.standbys.max_lag_ms == bound);
            // A promotion might then lose more than the policy allows.
            let is_unbound = takes_promotion && !is_control && !is_bound;
            is_unbound.then_some(Lack::Majority).or_else(|| remainder.lack(kernel, is_control))
        };
        let first = self.groups().find_map(|(kernel, _)| lack(kernel))?;
        let kernels = self.name_kernels(|kernel| lack(kernel).as_ref() == Some(&first))?;
        Some(match first {
            Lack::Majority | Lack::History if takes_promotion => {
                format!("the standbys of {kernels} are not ready")
            }
            lack => format!("{kernels} {lack}"),
        })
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
