//! What operators have said about sites, and the checks on it.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{Code, Problem};
use serde::{Deserialize, Serialize};

use crate::{Fact, Group, Map, Sites, check_replicas};

/// The name of the map's note that holds it.
const NOTE: &str = "sites";

/// The default spreads replicas evenly, and has the first node's site lead.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SitePolicy {
    /// How many replicas of each kernel each site has. It holds for the kernels that have as many as these add up to.
    pub replicas: BTreeMap<String, usize>,
    /// Leaders are in the first of these sites that is up.
    pub lead: Vec<String>,
    /// These have no replicas, even if that leaves another site with a majority.
    pub lost: BTreeSet<String>,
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
        let note = postcard::to_allocvec(&after).expect("it is plain data");
        Ok(vec![Fact::Note(NOTE.to_owned(), Some(note.into()))])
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
            if sites.iter().all(|site| after.lost.contains(&site.name)) {
                return Err(format!("{name} is the last site"));
            }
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
