//! What operators have said about sites, and the checks on it.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{Code, Problem};
use serde::{Deserialize, Serialize};

use crate::{Fact, Group, Map, Site, Sites, check_replicas};

/// The name of the map's note that holds it.
const NOTE: &str = "sites";

/// The default spreads replicas evenly, and has the first node's site lead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SitePolicy {
    /// How many replicas of each kernel each site has. It holds for the kernels that have as many as these add up to.
    pub replicas: BTreeMap<String, usize>,
    /// Leaders are in the first of these sites that is up.
    pub lead: Vec<String>,
    /// These have no replicas, even if that leaves another site with a majority.
    pub lost: BTreeSet<String>,
    /// This one has standbys, and no voters.
    pub standby: Option<String>,
    /// The bound on their lag. At 0 they have saved all that is confirmed.
    pub max_lag_ms: Option<u32>,
}

impl Default for SitePolicy {
    fn default() -> Self {
        let (replicas, lead, lost, standby) = Default::default();
        Self { replicas, lead, lost, standby, max_lag_ms: Some(0) }
    }
}

impl SitePolicy {
    /// What puts it in force.
    pub(crate) fn into_fact(self) -> Fact {
        let note = postcard::to_allocvec(&self).expect("it is plain data");
        Fact::Note(NOTE.to_owned(), Some(note.into()))
    }
}

impl Map {
    /// What operators have said about sites.
    pub fn site_policy(&self) -> SitePolicy {
        self.note(NOTE).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    /// What puts another policy in force, or why it cannot be.
    pub fn set_site_policy(&self, change: impl Fn(&mut SitePolicy)) -> Result<Vec<Fact>, Problem> {
        let (before, mut after) = (self.site_policy(), self.site_policy());
        change(&mut after);
        self.check_site_policy(&before, &after).map_err(|it| Problem::new(Code::Conflict, it))?;
        Ok(vec![after.into_fact()])
    }

    /// What gives every kernel as many replicas as these counts add up to, or why the sites cannot have them.
    pub fn resize_for(&self, replicas: &BTreeMap<String, usize>) -> Result<Vec<Fact>, Problem> {
        if replicas.is_empty() {
            return Ok(Vec::new());
        }
        let size = self.check_counts(replicas).map_err(|it| Problem::new(Code::Conflict, it))?;
        let others =
            self.groups().filter(|(kernel, it)| *kernel != self.control() && it.size != size);
        Ok(others.map(|(kernel, it)| Fact::Group(kernel, Group { size, ..it.clone() })).collect())
    }

    fn check_site_policy(&self, before: &SitePolicy, after: &SitePolicy) -> Result<(), String> {
        let sites = Sites::under(self, after);
        for name in after.lead.iter().filter(|_| after.lead != before.lead) {
            sites.named(name)?;
        }
        for name in after.lost.difference(&before.lost) {
            sites.named(name)?;
            if self.is_switching() {
                return Err(format!(
                    "a switch is under way, so site {name} may have votes; `crank sites list` says what to do"
                ));
            }
            let is_left = |site: &Site| {
                !after.lost.contains(&site.name) && after.standby.as_ref() != Some(&site.name)
            };
            if !sites.iter().any(is_left) {
                return Err(format!(
                    "no other site has voters; to go on without {name}, run `crank recover --dead site:{name}`"
                ));
            }
        }
        if let Some(name) = after.standby.as_ref().filter(|_| after.standby != before.standby) {
            sites.named(name)?;
            if Sites::under(self, before).iter().any(|site| site.is_standby) {
                return Err("the other site has the standbys; use `crank sites switch`".to_owned());
            }
            if sites.iter().count() != 2 || sites.iter().any(|site| site.is_lost) {
                return Err(
                    "standbys are for a cluster of two sites, neither of them lost".to_owned()
                );
            }
            let mut others = self.groups().filter(|(kernel, _)| *kernel != self.control());
            others.try_for_each(|(_, group)| sites.check_spread(group.size))?;
        }
        if sites.iter().any(|site| site.is_standby)
            && after.replicas != before.replicas
            && !after.replicas.is_empty()
        {
            return Err(
                "with standbys each site has as many replicas as the other; use `crank replicas`"
                    .to_owned(),
            );
        }
        Ok(())
    }

    fn check_counts(&self, replicas: &BTreeMap<String, usize>) -> Result<usize, String> {
        let sites = Sites::of(self);
        let size = replicas.values().fold(0, |sum: usize, &it| sum.saturating_add(it));
        check_replicas(size, self.active())?;
        for (name, &replicas) in replicas {
            let room = sites.named(name)?.room();
            if replicas > room {
                return Err(format!(
                    "{replicas} replicas need as many nodes, and site {name} has {room}"
                ));
            }
            if 2 * replicas > size && size > 1 && sites.iter().count() > 2 {
                return Err(format!(
                    "site {name} would have a majority: {replicas} of {size} replicas"
                ));
            }
        }
        sites.check_spread(size).map(|()| size)
    }
}
