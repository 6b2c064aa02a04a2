//! What a survey means. Each verdict is given here, so that `crank status`, `crank sites list` and the console cannot disagree.

use std::collections::BTreeSet;
use std::time::Duration;

use crank_control::{Group, Map, SiteReport, is_outage};
use crank_kernel::{KernelId, RULES};
use crank_node::rejoin::REMEDY;
use crank_node::{NodeId, Obstacle, ReplicaState, ReplicaStatus, StuckStream};
use serde::Serialize;

use crate::cluster::control::sightings;
use crate::cluster::survey::Survey;

/// How a kernel is, the gravest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Sealed,
    Shut,
    /// No majority of its replicas answers.
    Lost,
    /// It releases nothing until most of its standbys answer.
    Waiting,
    Halted,
    Leaderless,
    /// It serves, but not all of its replicas do.
    Weak,
    Well,
}

/// Something that is not well.
#[derive(Debug, Serialize)]
pub struct Concern {
    /// Whether something has stopped.
    grave: bool,
    title: String,
    /// What the lists of nodes, sites and kernels do not show, and what mends it.
    details: Vec<String>,
}

/// A site, with the answer to "may it be lost now?".
#[derive(Serialize)]
pub struct JudgedSite {
    #[serde(flatten)]
    report: SiteReport,
    verdict: String,
}

pub struct JudgedKernel<'a> {
    pub id: KernelId,
    pub group: &'a Group,
    pub leader: Option<NodeId>,
    pub standbys: Vec<NodeId>,
    /// With the status of each that has given one.
    pub replicas: Vec<(NodeId, Option<&'a ReplicaStatus>)>,
}

/// A cluster, as of one survey.
pub struct Health<'a> {
    survey: &'a Survey,
    map: &'a Map,
    /// The control kernel is the last.
    pub kernels: Vec<JudgedKernel<'a>>,
    sites: Vec<SiteReport>,
}

impl<'a> JudgedKernel<'a> {
    fn new(survey: &'a Survey, map: &Map, id: KernelId, group: &'a Group) -> Self {
        let has_left = |node| {
            group.leaving.contains(&node)
                && survey.is_up(node)
                && survey.replica(node, id).is_none()
        };
        let mut holders: Vec<_> = group.holders().filter(|&node| !has_left(node)).collect();
        let standbys = map.standbys(id).nodes;
        holders.extend(&standbys);
        let leader = survey.leader(id, &holders);
        // The furthest log that is left may be a former member's, or need the votes of some.
        let nodes = survey.nodes().map(|(node, _)| node).filter(|_| leader.is_none());
        for (node, replica) in nodes.filter_map(|it| Some((it, survey.replica(it, id)?))) {
            holders.extend(replica.voters.iter().chain([&node]));
        }
        let holders = BTreeSet::from_iter(holders).into_iter();
        let replicas = holders.map(|node| (node, survey.replica(node, id))).collect();
        Self { id, group, leader, standbys, replicas }
    }

    pub fn condition(&self) -> Condition {
        let Group { joining, leaving, .. } = self.group;
        let nodes = || self.replicas.iter().map(|it| it.0);
        let voters = || nodes().filter(|it| !self.standbys.contains(it) || leaving.contains(it));
        // Midway through a move, either the old group or the new may be the one that counts.
        let groups = [joining, leaving]
            .map(|apart| Vec::from_iter(voters().filter(|it| !apart.contains(it))));
        let answering = |nodes: &[NodeId]| {
            nodes.iter().filter(|&&it| self.status(it).is_some_and(|it| it.answers)).count()
        };
        let most_answer = |nodes: &[NodeId]| 2 * answering(nodes) > nodes.len();
        let serves =
            |&node: &NodeId| self.status(node).is_some_and(|it| it.state == ReplicaState::Serving);
        let meets = |obstacle| {
            self.leader.is_none() && self.statuses().any(|it| it.obstacle() == Some(obstacle))
        };
        let is_waiting = self.leader.and_then(|it| self.status(it)).is_some_and(|leader| {
            let awaited = leader.members.bounded_standbys();
            awaited.is_some_and(|(nodes, _)| answering(nodes) < leader.members.standbys_needed())
        });
        if meets(Obstacle::Sealed) {
            Condition::Sealed
        } else if meets(Obstacle::Shut) {
            Condition::Shut
        } else if !groups.iter().any(|it| most_answer(it)) {
            Condition::Lost
        } else if is_waiting {
            Condition::Waiting
        } else if self.statuses().any(|it| it.state == ReplicaState::Halted) {
            Condition::Halted
        } else if self.leader.is_none() {
            Condition::Leaderless
        } else if groups.iter().any(|it| it.iter().chain(&self.standbys).all(serves)) {
            Condition::Well
        } else {
            Condition::Weak
        }
    }

    fn status(&self, node: NodeId) -> Option<&'a ReplicaStatus> {
        self.replicas.iter().find(|it| it.0 == node)?.1
    }

    fn statuses(&self) -> impl Iterator<Item = &'a ReplicaStatus> {
        self.replicas.iter().filter_map(|it| it.1)
    }

    /// The nodes that are down, if it waits for them although most of its replicas are there.
    fn awaited_nodes(&self, survey: &Survey) -> Vec<NodeId> {
        let voters =
            Vec::from_iter(self.replicas.iter().filter(|it| !self.standbys.contains(&it.0)));
        let down = Vec::from_iter(voters.iter().map(|it| it.0).filter(|&it| !survey.is_up(it)));
        let says_so =
            voters.iter().filter_map(|it| it.1?.reason.as_ref()).any(|it| it.contains(REMEDY));
        if self.leader.is_none() && 2 * down.len() < voters.len() && says_so {
            down
        } else {
            Vec::new()
        }
    }
}

impl<'a> Health<'a> {
    pub fn of(survey: &'a Survey, map: &'a Map) -> Self {
        let kernels = map.groups().map(|(id, group)| JudgedKernel::new(survey, map, id, group));
        Self {
            survey,
            map,
            kernels: kernels.collect(),
            sites: map.site_reports(&sightings(survey)),
        }
    }

    pub fn sites(&self) -> Vec<JudgedSite> {
        let judge =
            |site: &SiteReport| JudgedSite { report: site.clone(), verdict: self.verdict(site) };
        self.sites.iter().map(judge).collect()
    }

    fn verdict(&self, SiteReport { name, up, lost, standby, needed, .. }: &SiteReport) -> String {
        let needs_promotion = !standby && self.sites.iter().any(|it| it.standby && !it.lost);
        let max_lag_ms = self.map.site_policy().max_lag_ms;
        match needed {
            _ if *lost && *up > 0 => {
                format!("it is LOST, but answers; take it back with: crank sites back {name}")
            }
            _ if *lost => "it is LOST".to_owned(),
            _ if *up == 0 && self.map.is_switching() => {
                format!(
                    "it does not answer, in the midst of a switch; {}",
                    self.way_out_of_switch()
                )
            }
            _ if *up == 0 && needs_promotion => {
                format!(
                    "it is DOWN, or cut off; if it is gone for good: crank recover --dead site:{name}"
                )
            }
            _ if *up == 0 && !sees_most(self.map, self.survey) => {
                "it does not answer, but the node that was asked may be the one that is cut off"
                    .to_owned()
            }
            _ if *up == 0 => format!("it is DOWN; to go on without it: crank sites lost {name}"),
            Some(why) => format!("NO: {why}"),
            None if needs_promotion => match max_lag_ms {
                Some(0) => "yes, by a promotion that loses nothing".to_owned(),
                Some(ms) => format!("yes, by a promotion that loses {ms} ms at most"),
                None => "yes, by a promotion that loses whatever the standbys lack".to_owned(),
            },
            None if *standby && max_lag_ms.is_some() => {
                format!("yes, but requests then wait for: crank sites lost {name}")
            }
            None => "yes".to_owned(),
        }
    }

    /// Only the site that leads every kernel is told to go on alone. Otherwise both are told the same.
    fn way_out_of_switch(&self) -> String {
        let origin = self.map.site_policy().standby;
        let target = self.sites.iter().find(|it| !it.standby);
        let can_go_back = |name: &String| self.map.switch_to(name, &sightings(self.survey)).is_ok();
        match origin.filter(can_go_back).zip(target) {
            Some((origin, SiteReport { name, .. })) => format!(
                "take the switch back with `crank sites switch {origin} --no-wait`, and to go on without site {name}: crank sites lost {name}"
            ),
            None => "neither site can go on alone, so mend the link, or bring the other back. Only if \
                     all machines of one site are gone for good, name that site to `crank recover --dead`; \
                     if most are, name those nodes"
                .to_owned(),
        }
    }

    /// The gravest first. All is well if there are none.
    pub fn concerns(&self) -> Vec<Concern> {
        let (mut concerns, Self { survey, map, kernels, sites }) = (Concerns::default(), self);
        let conditions = Vec::from_iter(kernels.iter().map(JudgedKernel::condition));
        let having = |condition| conditions.iter().filter(|&&it| it == condition).count();
        let statuses = || kernels.iter().flat_map(JudgedKernel::statuses);
        let is_control_lost = conditions.last() == Some(&Condition::Lost);
        let standby = map.site_policy().standby;

        if having(Condition::Sealed) > 0 {
            let words = "the cluster is sealed, and serves nothing until `crank recover` is run again with --accept";
            concerns.add(true, "Sealed", [words.to_owned()]);
        }
        let words = "confirmed requests may be only on lost disks; bring those back, or see what is left with: crank recover --plan";
        concerns.count(true, (having(Condition::Shut), "kernel", "shut"), [words.to_owned()]);
        concerns.count(
            true,
            (having(Condition::Lost) - usize::from(is_control_lost), "kernel", "stopped"),
            [],
        );
        let words = standby.iter().map(|site| match map.is_switching() {
            true => format!("requests wait in the midst of a switch; {}", self.way_out_of_switch()),
            false => format!("requests wait for the standbys in site {site}; bring them back, or go on without them: crank sites lost {site}"),
        });
        concerns.count(true, (having(Condition::Waiting), "kernel", "waiting for standbys"), words);
        if is_control_lost {
            concerns.add(true, "Control stopped", []);
        }
        let halted = statuses().filter(|it| it.state == ReplicaState::Halted).count();
        concerns.count(true, (halted, "replica", "halted"), []);
        concerns.count(false, (having(Condition::Leaderless), "kernel", "electing"), []);

        for SiteReport { name, lost, .. } in sites.iter().filter(|it| it.lost || it.up == 0) {
            concerns.add(false, format!("Site {name} {}", if *lost { "lost" } else { "down" }), []);
        }
        let down = map.nodes().filter(|&(node, _)| !survey.is_up(node)).count();
        let outage = "so many nodes are down that none is healed around; bring them back";
        let outage = is_outage(map, |node| survey.is_up(node)).then(|| outage.to_owned());
        concerns.count(
            false,
            (down, "node", "down"),
            self.awaited_nodes().into_iter().chain(outage),
        );
        if let Some(site) = standby.filter(|name| sites.iter().all(|it| it.name != *name)) {
            let words = format!(
                "all replicas are in one site; start nodes with --site {site}, and they get the standbys"
            );
            concerns.add(false, "No standbys", [words]);
        }
        let cut_off = statuses().filter(|it| it.obstacle() == Some(Obstacle::CutOff)).count();
        concerns.count(false, (cut_off, "replica", "cut off"), []);

        let stuck = Vec::from_iter(statuses().flat_map(
            |ReplicaStatus { kernel, stuck_streams, .. }| {
                stuck_streams.iter().map(move |StuckStream { to, reason }| {
                    format!("messages from kernel {kernel} to kernel {to} are stuck: {reason}")
                })
            },
        ));
        concerns.count(false, (stuck.len(), "stream", "stuck"), stuck);
        let overloaded = |it: &ReplicaStatus| {
            Some(format!("kernel {} is overloaded: {}", it.kernel, it.overload.as_ref()?))
        };
        let overloads = Vec::from_iter(statuses().filter_map(overloaded));
        concerns.count(false, (overloads.len(), "kernel", "overloaded"), overloads);
        if having(Condition::Weak) > 0 {
            concerns.add(false, "Catching up", []);
        }
        let unrenewed = Vec::from_iter(map.nodes().filter_map(|(node, _)| self.unrenewed(node)));
        concerns.count(false, (unrenewed.len(), "certificate", "expiring"), unrenewed);
        if let rules @ ..RULES = map.policy().rules {
            let words = format!(
                "the upgrade is not finished: the kernels run under rules {rules}, which have known \
                 bugs\n  once every node is upgraded, switch with: crank rules {RULES}"
            );
            concerns.add(false, "Upgrade not finished", [words]);
        }
        concerns.0
    }

    fn awaited_nodes(&self) -> Option<String> {
        let awaited =
            BTreeSet::from_iter(self.kernels.iter().flat_map(|it| it.awaited_nodes(self.survey)));
        let nodes = Vec::from_iter(awaited.iter().map(NodeId::to_string)).join(" ");
        (!awaited.is_empty()).then(|| {
            format!(
                "some kernels wait for nodes that are down, though a majority is up\n  start \
                 those, or give up their disks with: crank nodes lost {nodes}"
            )
        })
    }

    fn unrenewed(&self, node: NodeId) -> Option<String> {
        let left =
            humantime::format_duration(Duration::from_secs(self.survey.certificate_left_s(node)?));
        Some(format!(
            "the certificate of node {node} expires in {left}, and no seed with the authority's key has renewed it, or else the authority itself expires then"
        ))
    }
}

/// Whether most of the control kernel's nodes answer. If not, the node that asks may be the one that is cut off.
pub fn sees_most(map: &Map, survey: &Survey) -> bool {
    let voters = map.group(map.control()).map_or(&[][..], |group| &group.wanted);
    2 * voters.iter().filter(|&&node| survey.is_up(node)).count() > voters.len()
}

#[derive(Default)]
struct Concerns(Vec<Concern>);

impl Concerns {
    fn add(
        &mut self,
        grave: bool,
        title: impl Into<String>,
        details: impl IntoIterator<Item = String>,
    ) {
        self.0.push(Concern { grave, title: title.into(), details: Vec::from_iter(details) });
    }

    /// Adds one such as "2 nodes down", unless there are none.
    fn count(
        &mut self,
        grave: bool,
        (count, noun, state): (usize, &str, &str),
        details: impl IntoIterator<Item = String>,
    ) {
        if count > 0 {
            self.add(
                grave,
                format!("{count} {noun}{} {state}", if count > 1 { "s" } else { "" }),
                details,
            );
        }
    }
}
