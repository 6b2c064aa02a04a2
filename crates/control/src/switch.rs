//! A switch has every kernel's voters and standbys change places.
//!
//! It begins only while all standbys are ready. A kernel then finishes it as soon as most of them are. Until all kernels
//! have, it can be taken back by a switch the other way, which needs only a majority too.

use crank_kernel::{Code, KernelId, Problem};

use crate::layout::Layout;
use crate::role::Role;
use crate::{Fact, Group, Map, Remainder, Sites, StandbyGroup, Survey};

impl Map {
    /// Whether some kernel's votes may be in either site, or in both.
    pub fn is_switching(&self) -> bool {
        self.groups().any(|(kernel, _)| self.is_kernel_switching(kernel))
    }

    /// Whether one kernel's may.
    pub fn is_kernel_switching(&self, kernel: KernelId) -> bool {
        let leaving = self.group(kernel).map_or(&[][..], |group| &group.leaving);
        !leaving.is_empty() && self.standbys(kernel).nodes.iter().any(|it| leaving.contains(it))
    }

    /// What gives this site the votes, and the other the standbys.
    pub fn switch_to(&self, name: &str, survey: &Survey) -> Result<Vec<Fact>, Problem> {
        self.switch(name, survey).map_err(|why| Problem::new(Code::Conflict, why))
    }

    fn switch(&self, name: &str, survey: &Survey) -> Result<Vec<Fact>, String> {
        let (sites, mut policy) = (Sites::of(self), self.site_policy());
        let site = sites.named(name)?;
        let other = match Vec::from_iter(sites.iter().filter(|it| it.name != name))[..] {
            [other] if other.is_standby => return Ok(vec![policy.into_fact()]),
            _ if site.is_lost => return Err(format!("site {name} is lost; take it back first")),
            [other] if site.is_standby => other,
            _ => {
                return Err(
                    "a switch takes two sites, of which `crank policy --standby` names one".into(),
                );
            }
        };
        policy.standby = Some(other.name.clone());
        let mut layout = Layout::new(self, Role::Voter, |_| true);
        let (is_taken_back, mut facts) = (self.is_switching(), vec![policy.into_fact()]);
        let remainder = Remainder::promoted(survey, &other.nodes);
        for (kernel, group) in self.groups() {
            let standbys = self.standbys(kernel);
            if let Some(why) = self.obstacle(kernel, (survey, &remainder), is_taken_back) {
                return Err(format!("kernel {kernel} {why}; `crank status` says more"));
            }
            let mut wanted = standbys.wanted();
            wanted.sort_by_key(|&node| (!survey.is_ready(node, kernel), layout.leads(node)));
            let joining = wanted.clone();
            let leaving = group.holders().filter(|node| !wanted.contains(node)).collect();
            let (nodes, max_lag_ms) = (group.wanted.clone(), standbys.max_lag_ms);
            facts.push(StandbyGroup { nodes, max_lag_ms, ..Default::default() }.into_fact(kernel));
            layout.edit(kernel, |it| *it = Group { wanted, joining, leaving, ..group.clone() });
        }
        facts.extend(layout.changes());
        Ok(facts)
    }

    /// Why a kernel's standbys cannot have its votes now, if they cannot.
    fn obstacle(
        &self,
        kernel: KernelId,
        (survey, remainder): (&Survey, &Remainder),
        is_taken_back: bool,
    ) -> Option<String> {
        let [voters, standbys] = Role::BOTH.map(|role| role.group(self, kernel));
        let mut unready = standbys.wanted.iter().filter(|&&node| !survey.is_ready(node, kernel));
        if !survey.members.contains_key(&kernel) {
            Some("has no leader, so only `crank recover` could promote its standbys".to_owned())
        } else if is_taken_back {
            let lacks_most = 2 * unready.count() >= standbys.wanted.len();
            lacks_most.then(|| "has too few replicas there that are ready".to_owned())
        } else if voters.is_moving() || standbys.is_moving() || voters.wanted.len() != voters.size {
            Some("is moving".to_owned())
        } else if standbys.wanted.len() != voters.size {
            Some(format!("has {} of its {} standbys", standbys.wanted.len(), voters.size))
        } else if let Some(node) = unready.next() {
            Some(format!("has a standby on node {node} that is not ready"))
        } else {
            let lack = remainder.lack(kernel, kernel == self.control());
            lack.map(|lack| lack.to_string())
        }
    }
}
