//! What the door knows of the deployed apps: enough to tell an actor's kernel from its name.
//!
//! Every kernel holds every app, so any of them can be asked. A type that was once seen is trusted from
//! then on, since no upgrade may move its actors. A type that was not seen may have been deployed
//! through another node a moment ago, so it is called unknown only on the word of a linearizable read
//! that began after the request came. All who wait share one such read, and reads are spaced out, so a
//! flood of misspelled types costs the kernels next to nothing.

use std::sync::Arc;
use std::time::Duration;

use crank_abi::VatRule;
use crank_kernel::{Answer, App, BatchIndex, Code, KernelId, Problem, Query};
use crank_node::rejoin::REMEDY;
use crank_node::{Freshness, NodeId, Operation, Placement, Reply};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Settings;
use crate::runtime::inbox::Inbox;
use crate::timeouts::catalog::{HEDGE, LISTING_PATIENCE, PATIENCE_MAX, SPACING};

/// A node that has yet to open its connections asks only so many kernels besides its own. After a power cut none answers at
/// first, and every node would search for the leaders of all.
const OTHERS_WHILE_COLD: usize = 2;

/// The deployed apps, as last heard.
pub struct Catalog {
    inbox: Inbox,
    /// Every kernel, those with a replica here first.
    sources: Vec<KernelId>,
    sources_while_cold: usize,
    is_cold: Box<dyn Fn() -> bool + Send + Sync>,
    patience: Duration,
    known: RwLock<Arc<Listing>>,
    last_read: tokio::sync::Mutex<Option<Read>>,
}

/// The apps at one moment.
#[derive(Default)]
pub struct Listing {
    pub apps: Vec<App>,
    types: FxHashMap<String, VatRule>,
}

struct Read {
    began: Instant,
    answered: bool,
}

impl Catalog {
    /// A catalog that knows nothing yet.
    pub fn new(
        settings: &Settings,
        (me, placement): (NodeId, &Placement),
        inbox: Inbox,
        is_cold: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let mut sources: Vec<KernelId> = (0..settings.kernel.kernels).map(KernelId).collect();
        // So that not all nodes turn to the same one next.
        sources.rotate_left((me.0 % u64::from(settings.kernel.kernels)) as usize);
        let seat = |&kernel: &_| placement.group(kernel).iter().position(|&id| id == me);
        sources.sort_by_key(|kernel| seat(kernel).unwrap_or(usize::MAX));
        Self {
            inbox,
            sources_while_cold: sources.iter().filter_map(seat).count() + OTHERS_WHILE_COLD,
            sources,
            is_cold: Box::new(is_cold),
            patience: PATIENCE_MAX.min(settings.request_timeout / 4),
            known: RwLock::default(),
            last_read: Default::default(),
        }
    }

    /// What is known, without asking.
    pub fn known(&self) -> Arc<Listing> {
        Arc::clone(&self.known.read())
    }

    /// How a type maps to vats, for a request that came at the given moment.
    pub async fn vats(&self, actor_type: &str, came: Instant) -> Result<VatRule, Problem> {
        if let Some(vats) = self.known().vats(actor_type) {
            return Ok(vats);
        }
        let fresh = self.refresh(came).await;
        if let Some(vats) = self.known().vats(actor_type) {
            return Ok(vats);
        }
        fresh?;
        let name: String = actor_type.chars().take(100).collect();
        let detail =
            format!("no deployed app has the actor type `{name}`; GET /v1/apps lists them");
        Err(Problem::new(Code::UnknownType, detail))
    }

    /// The apps now or, if no kernel says so soon, as last heard. Clients list them to find their
    /// way, and must be able to while kernels are down.
    pub async fn latest(&self) -> Result<Arc<Listing>, Problem> {
        let refresh = self.refresh(Instant::now());
        if self.known().apps.is_empty() {
            match refresh.await {
                Err(problem) if self.known().apps.is_empty() => return Err(problem),
                _ => {}
            }
        } else {
            let _ = timeout(LISTING_PATIENCE, refresh).await;
        }
        Ok(self.known())
    }

    /// Makes what is known at least as recent as `since`.
    pub async fn refresh(&self, since: Instant) -> Result<(), Problem> {
        let mut last_read = self.last_read.lock().await;
        if last_read.as_ref().is_none_or(|read| read.began < since) {
            if let Some(read) = &*last_read {
                sleep_until(read.began + SPACING).await;
            }
            let began = Instant::now();
            *last_read = Some(Read { began, answered: self.read().await });
        }
        if last_read.as_ref().is_some_and(|read| read.answered) {
            return Ok(());
        }
        let detail = format!(
            "no kernel with a majority could say which apps are deployed; try again shortly, or {REMEDY}"
        );
        Err(Problem::new(Code::Unavailable, detail))
    }

    /// Whether a linearizable read was answered.
    async fn read(&self) -> bool {
        if let Some(apps) = self.ask(Freshness::Linearizable, self.patience).await {
            let listing = Listing::new(apps, &self.known());
            *self.known.write() = Arc::new(listing);
            return true;
        }
        // With no majority anywhere, a replica can still answer `min_batch` reads, if they get to it.
        if self.known().apps.is_empty()
            && let Some(apps) = self.ask(Freshness::AtLeast(BatchIndex(0)), HEDGE * 2).await
        {
            *self.known.write() = Arc::new(Listing::new(apps, &Listing::default()));
        }
        false
    }

    /// The first answer from any kernel.
    async fn ask(&self, freshness: Freshness, patience: Duration) -> Option<Vec<App>> {
        let ask =
            |&kernel| self.inbox.perform(kernel, Operation::Read(Query::Apps, freshness), patience);
        let most = if (self.is_cold)() { self.sources_while_cold } else { usize::MAX };
        let (mut sources, mut asked) = (self.sources.iter().take(most), FuturesUnordered::new());
        let mut wave = 1;
        loop {
            asked.extend(sources.by_ref().take(wave).map(ask));
            let answer = async {
                loop {
                    if let Reply::Read(Answer::Apps(apps), _) = asked.next().await? {
                        return Some(apps);
                    }
                }
            };
            if sources.len() == 0 {
                return answer.await;
            }
            if let Ok(Some(apps)) = timeout(HEDGE, answer).await {
                return Some(apps);
            }
            wave *= 2;
        }
    }
}

impl Listing {
    /// Midway through a deploy, one kernel lacks a type that another has, so types are never forgotten.
    fn new(apps: Vec<App>, earlier: &Self) -> Self {
        let mut types = earlier.types.clone();
        let manifests = apps.iter().flat_map(|app| app.others.iter().chain([&app.manifest]));
        types.extend(manifests.flat_map(|manifest| manifest.vat_rules()));
        Self { apps, types }
    }

    /// How a type maps to vats.
    pub fn vats(&self, actor_type: &str) -> Option<VatRule> {
        self.types.get(actor_type).copied()
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_node_whose_kernel_is_silent_does_not_turn_to_all_others() {
    let (me, nodes) = (NodeId(100), Vec::from_iter((1..=320).map(NodeId)));
    let placement = Placement::spread(&nodes, 64, 5);
    let settings =
        Settings { kernel: crank_kernel::Settings::new(64), ..crate::peer::tests::settings() };
    for (is_cold, reads) in [(true, 3), (false, 64)] {
        let (inbox, mail) = Inbox::new(crank_node::Shards::new(&placement, me, 1));
        let catalog = Catalog::new(&settings, (me, &placement), inbox, move || is_cold);
        assert!(timeout(PATIENCE_MAX, catalog.refresh(Instant::now())).await.is_err());
        let mut asked = std::collections::VecDeque::new();
        mail[0].take(Duration::ZERO, false, &mut asked);
        assert_eq!(asked.len(), reads);
    }
}
