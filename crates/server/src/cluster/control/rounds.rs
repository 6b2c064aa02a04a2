//! What each node does for the map, about once a second.
//!
//! The control kernel's leader is the steward: it surveys the nodes, decides, and amends the map. Every
//! other node only sees that the map describes it rightly, and asks around if nobody has surveyed it.

use std::sync::Arc;

use crank_control::{Decisions, Fact, Map, Profile, Sites, Steward, is_outage};
use crank_node::{Intervention, NodeId};
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Control;
use super::issuers::{seeds, spare_last_issuer};
use crate::cluster::desk::Question;
use crate::cluster::survey::{SQUAD, Survey, Surveyor};
use crate::cluster::trust::Trust;
use crate::metrics::{Census, Metrics};
use crate::peer::Peers;
use crate::timeouts::control_rounds::{BRISK_ROUND, NEGLECT, ROUND, SURVEY_PATIENCE};

/// How many it then asks. News reaches a thousand nodes in a few such rounds.
const GOSSIPS: usize = 3;

/// One node's duties.
pub struct Rounds {
    pub me: NodeId,
    pub profile: Profile,
    pub trust: Option<Arc<Trust>>,
    pub control: Arc<Control>,
    pub surveyor: Arc<Surveyor>,
    pub peers: Arc<Peers>,
    pub metrics: Arc<Metrics>,
}

impl Rounds {
    /// Returns only if this node can no longer be a member, and says why.
    pub async fn run(self) -> String {
        let was_away = Notify::new();
        tokio::select! {
            why = self.keep_profile() => why,
            why = self.peers.dismissal() => why,
            never = self.peers.call_on_seeds(&self.profile) => match never {},
            never = self.keep_informed(&was_away) => never,
            never = self.keep_comparing(&was_away) => never,
            never = self.keep_house() => never,
            never = self.surveyor.links.keep_trying(&self.control, &self.peers) => never,
        }
    }

    /// The node may have a new URL, site, zone or release.
    async fn keep_profile(&self) -> String {
        let renew = |map: &Map| map.renew(self.me, &self.profile);
        let mut maps = self.control.watch();
        loop {
            let map = Arc::clone(&maps.borrow_and_update());
            match renew(&map) {
                Err(problem) => return problem.detail,
                Ok(facts) if facts.is_empty() => _ = maps.changed().await,
                Ok(_) if self.control.amend(renew).await.is_ok() => {}
                Ok(_) => sleep(ROUND).await,
            }
        }
    }

    /// While this node was down or out of reach, the control kernel may have gone on from old disks.
    async fn keep_comparing(&self, was_away: &Notify) -> String {
        loop {
            // Each reads the whole map, so the nodes of a large cluster take turns.
            let further_squads = (self.control.map().nodes().count() / SQUAD) as f64;
            sleep(NEGLECT.mul_f64(1.0 + further_squads * rand::random::<f64>())).await;
            if self.control.compare().await.is_some() {
                was_away.notified().await;
            }
        }
    }

    async fn keep_informed(&self, was_away: &Notify) -> String {
        loop {
            sleep(NEGLECT).await;
            if !self.surveyor.take_was_asked() {
                was_away.notify_one();
                let map = self.control.map();
                let others = map.nodes().map(|(node, _)| node).filter(|&node| node != self.me);
                let asked = others.sample(&mut rand::rng(), GOSSIPS);
                self.surveyor.ask(&self.peers, &asked, SURVEY_PATIENCE).await;
            }
        }
    }

    async fn keep_house(&self) -> String {
        let (started, mut steward) = (Instant::now(), Steward::default());
        let mut maps = self.control.watch();
        loop {
            let map = Arc::clone(&maps.borrow_and_update());
            let kernel = map.control();
            if !map.held_by(self.me).any(|it| it == kernel) {
                *self.metrics.census.lock() = None;
                let _ = maps.changed().await;
                continue;
            }
            if self.control.inbox.inspect(kernel, move |node| node.leader(kernel)).await
                == Some(self.me)
            {
                self.steer(&mut steward, started).await;
            } else {
                steward = Steward::default();
                let census = self.census_without_steward(&map).await;
                *self.metrics.census.lock() = census;
            }
            let is_changing = map.groups().any(|(kernel, group)| {
                group.is_moving() || !group.has_run || !map.standbys(kernel).joining.is_empty()
            });
            if map.nodes().count() > SQUAD {
                sleep(ROUND).await;
            } else {
                let _ =
                    timeout(if is_changing { BRISK_ROUND } else { ROUND }, maps.changed()).await;
            }
        }
    }

    /// The steward may have gone with its site, which is just when an alert must name that site.
    async fn census_without_steward(&self, map: &Map) -> Option<Census> {
        Sites::of(map).iter().nth(1)?;
        let replicas = self.control.inbox.status().await;
        replicas.iter().find(|it| it.kernel == map.control() && it.leader.is_none())?;
        Some(census(map, &self.surveyor.ask_all(&self.peers, SURVEY_PATIENCE).await))
    }

    /// Whatever fails here is simply decided again in the next round.
    async fn steer(&self, steward: &mut Steward, started: Instant) {
        // The survey comes first: it fetches the newest copy of the map, should the registry need one.
        let survey = self.surveyor.ask_all(&self.peers, SURVEY_PATIENCE).await;
        *self.metrics.census.lock() = Some(census(&self.control.map(), &survey));
        let removable = self.removable().await;
        let deadline = Instant::now() + self.control.patience;
        let _amending = self.control.amending.lock().await;
        match self.control.sync(deadline).await {
            Ok(None) => {}
            Ok(Some(owed)) => return drop(self.control.revise(owed, deadline).await),
            Err(_) => return,
        }
        let (map, now) = (self.control.map(), crank_node::Instant(started.elapsed()));
        let Decisions { mut facts, repairs } = steward.decide(&map, &sightings(&survey), now);
        facts.retain(|fact| !matches!(fact, Fact::Node(node, _) if !removable.contains(node)));
        if !facts.is_empty() {
            let _ = self.control.commit(&map, facts, deadline).await;
        }
        let repair = |(node, kernel)| {
            tracing::warn!("kernel {kernel} has halted on node {node}, and is being repaired");
            let question = Question::Intervene(kernel, Intervention::Repair, None);
            self.peers.ask(node, question, SURVEY_PATIENCE)
        };
        join_all(repairs.into_iter().map(repair)).await;
    }

    /// The nodes whose removal may end now. While one drained, the other seeds may have gone.
    async fn removable(&self) -> Vec<NodeId> {
        let map = self.control.map();
        let mut nodes: Vec<_> = map.drained().collect();
        let seeds = seeds(self.trust.as_deref().filter(|_| !nodes.is_empty())).await;
        nodes.retain(|&node| {
            let leaver = seeds.iter().any(|&(seed, _)| seed == node).then_some(node);
            let spared = spare_last_issuer(&map, leaver, &seeds);
            spared.inspect_err(|it| tracing::warn!("a removal waits: {}", it.detail)).is_ok()
        });
        nodes
    }
}

fn census(map: &Map, survey: &Survey) -> Census {
    let nodes_down = map.nodes().filter(|&(node, _)| !survey.is_up(node)).count();
    Census {
        nodes_down,
        sites: map.site_reports(&sightings(survey)),
        is_outage: is_outage(map, |node| survey.is_up(node)),
    }
}

/// What the decisions need of a survey.
pub fn sightings(survey: &Survey) -> crank_control::Survey {
    crank_control::Survey {
        issuers: survey.issuers().collect(),
        short_of_room: survey.short_of_room().collect(),
        unreached: survey.unreached().collect(),
        settings: survey.settings().collect(),
        ..crank_control::Survey::of_replicas(survey.nodes(), |node, it| survey.fetched(node, it))
    }
}
