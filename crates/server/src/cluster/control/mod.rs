//! This node's copy of the cluster map, and the way to change the original.
//!
//! ```text
//!   amend ──▶ the control kernel's registry ──▶ the steward ──survey──▶ every node ──▶ its disk
//! ```
//!
//! Any node amends the map, by compare-and-set. The news then travels with the [survey](crate::cluster::survey):
//! whichever of two nodes has the older copy asks the other for the difference. Reading the map never
//! waits for anything, so a control plane that is down stops only changes.

mod incarnations;
pub mod issuers;
mod rounds;
pub mod vacancies;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crank_control::{Delta, Fact, Group, Map, Sites, StandbyGroup, Version};
use crank_kernel::{Answer, Code, Command, Era, KernelId, Problem, Query, Revision, Standbys};
use crank_node::{Event, Freshness, NodeId, Operation, Placement, Reply, Wanted};
use crank_storage::Memo;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub use self::incarnations::{Incarnation, Incarnations, Latest};
pub use self::rounds::{Rounds, sightings};
use crate::absence::Moment;
use crate::generations::Generations;
use crate::http::Author;
use crate::peer::is_removed;
use crate::runtime::inbox::Inbox;
use crate::timeouts::control::{SAVE_AGAIN_PAUSE, SAVE_PATIENCE};

/// The longest pause between tries at an amendment that another has overtaken.
const RETRY_PAUSE_MS: u64 = 100;

/// The map, as far as this node knows it.
pub struct Control {
    pub incarnations: Arc<Incarnations>,
    /// Set as the server starts.
    pub generations: std::sync::OnceLock<Generations>,
    map: watch::Sender<Arc<Map>>,
    /// The newest that is on the disk, or that the disk would not take in time.
    kept: watch::Sender<Arc<Map>>,
    inbox: Inbox,
    patience: Duration,
    /// This node's amendments would only overtake each other.
    amending: tokio::sync::Mutex<()>,
    /// When the last read for [`latest`](Self::latest) began that was answered.
    last_read: parking_lot::Mutex<Option<(Instant, Moment)>>,
    reading: tokio::sync::Mutex<()>,
}

/// Why the map was not amended, or may not have been.
#[derive(Debug, thiserror::Error)]
pub enum Unamended {
    /// It is as it was.
    #[error("{0}")]
    Refused(Problem),
    /// The control kernel may have saved the change.
    #[error("{0}")]
    Unknown(Problem),
}

impl Control {
    /// The node behind `inbox` must start from the same map.
    pub fn new(map: Map, incarnations: Incarnations, inbox: Inbox, patience: Duration) -> Self {
        let (map, (amending, last_read, reading)) =
            (watch::Sender::new(Arc::new(map)), Default::default());
        let kept = watch::Sender::new(Arc::clone(&map.borrow()));
        Self {
            incarnations: Arc::new(incarnations),
            generations: Default::default(),
            map,
            kept,
            inbox,
            patience,
            amending,
            last_read,
            reading,
        }
    }

    pub fn generations(&self) -> &Generations {
        self.generations.get().expect("the server has started")
    }

    /// The newest map that has reached this node.
    pub fn map(&self) -> Arc<Map> {
        Arc::clone(&self.map.borrow())
    }

    /// A map with every change that was made before this call. All who wait share one read, and hold up no amendment.
    pub async fn latest(&self) -> Result<Arc<Map>, Problem> {
        let asked = Instant::now();
        let late = |_| unavailable("it did not answer in time");
        let _reading = timeout(self.patience, self.reading.lock()).await.map_err(late)?;
        if self.last_read.lock().is_none_or(|(began, _)| began <= asked) {
            let began = (Instant::now(), Moment::now());
            self.sync(asked + self.patience).await?;
            *self.last_read.lock() = Some(began);
        }
        Ok(self.map())
    }

    /// The map has every change that was made before this, by [`latest`](Self::latest).
    pub fn last_read(&self) -> Option<Moment> {
        self.last_read.lock().map(|(_, began)| began)
    }

    /// Whether this node has a replica of the control kernel.
    pub fn is_here(&self) -> bool {
        let map = self.map();
        map.group(map.control()).is_some_and(|group| group.holds(self.incarnations.me))
    }

    /// Tells of each newer one.
    pub fn watch(&self) -> watch::Receiver<Arc<Map>> {
        self.map.subscribe()
    }

    /// Tells of each newer one only once a crash would not take it back, as far as the disk allows.
    pub fn watch_kept(&self) -> watch::Receiver<Arc<Map>> {
        self.kept.subscribe()
    }

    /// Returns once [`watch_kept`](Self::watch_kept) has told of the map as it is now.
    pub async fn until_kept(&self) {
        let version = self.map().version();
        let _ = self.watch_kept().wait_for(|kept| kept.version() >= version).await;
    }

    /// Tells the node of each revocation, once the guard heeds it.
    pub async fn announce_revocations(self: Arc<Self>) {
        let (mut maps, mut told) = (self.watch_kept(), Version::default());
        while let Ok(map) = maps.wait_for(|map| map.last_revocation() > told).await {
            told = map.last_revocation();
            self.inbox.announce(|| Event::Revoked(told.0));
        }
    }

    /// A node that was removed while it still had seats never answers again, so its disk is given up.
    pub async fn announce_expulsions(self: Arc<Self>) {
        let (mut maps, mut told) = (self.watch_kept(), BTreeSet::new());
        loop {
            let map = Arc::clone(&maps.borrow_and_update());
            let holders = map.groups().flat_map(|(_, group)| group.holders());
            for node in holders.filter(|&node| is_removed(&map, node) && told.insert(node)) {
                self.inbox.announce(|| Event::DiskLost(node));
            }
            if maps.changed().await.is_err() {
                return;
            }
        }
    }

    /// Takes in news from the registry or a peer, and tells the node which kernels it concerns.
    pub fn learn(&self, delta: Delta) {
        self.map.send_if_modified(|map| {
            let (known, is_news) = (map.version(), map.is_moved_by(&delta));
            if is_news {
                let rules = map.policy().rules;
                Arc::make_mut(map).apply(delta);
                self.incarnations.learn(vacancies::moves(map));
                if map.policy().rules != rules {
                    self.inbox.announce(|| Event::Rules(map.policy().rules));
                }
                let sites = Sites::of(map);
                for (kernel, _) in map.groups().filter(|(kernel, _)| map.epoch(*kernel) > known.0) {
                    self.inbox.announce(|| Event::Place(kernel, wanted(map, &sites, kernel)));
                }
            }
            is_news
        });
    }

    /// Changes the map as `decide` says, given the very latest. That may be asked several times, also
    /// after its facts were taken, and should then return none. It is asked again if it says `Unavailable`.
    pub async fn amend(
        &self,
        decide: impl Fn(&Map) -> Result<Vec<Fact>, Problem>,
    ) -> Result<Arc<Map>, Unamended> {
        self.amend_for(None, decide).await
    }

    /// The same for an operator's order, given with words that tell it from any other. It is logged as a
    /// directive, so it takes effect once, and never after a later order about the same thing.
    pub async fn amend_for(
        &self,
        order: Option<(&Author, &str)>,
        decide: impl Fn(&Map) -> Result<Vec<Fact>, Problem>,
    ) -> Result<Arc<Map>, Unamended> {
        let (deadline, mut maybe_saved) = (Instant::now() + self.patience, false);
        loop {
            let attempt = async {
                let _amending = self.amending.lock().await;
                if self.sync(deadline).await.map_err(Unamended::Refused)?.is_some() {
                    return Err(Unamended::Refused(unavailable("it is being set up")));
                }
                // The author's own token may be among the news.
                let heeded = self.kept.borrow().last_revocation();
                if self.map().last_revocation() > heeded {
                    self.until_kept().await;
                }
                let map = self.map();
                let facts = match (decide(&map), order) {
                    (Ok(facts), _) => facts,
                    (Err(problem), Some(order))
                        if problem.code == Code::Conflict
                            && self.was_obeyed(order, deadline).await =>
                    {
                        Vec::new()
                    }
                    (Err(problem), _) => return Err(Unamended::Refused(problem)),
                };
                match order {
                    _ if facts.is_empty() => {}
                    Some(order) => {
                        self.direct(order, map.propose(facts).to_revision(), deadline).await?
                    }
                    None => self.commit(&map, facts, deadline).await?,
                }
                Ok(self.map())
            };
            let problem = match attempt.await {
                Ok(map) => return Ok(map),
                Err(Unamended::Refused(problem)) => problem,
                Err(Unamended::Unknown(problem)) => {
                    maybe_saved = true;
                    Problem { code: Code::Unavailable, ..problem }
                }
            };
            let pause = Duration::from_millis(rand::random_range(..RETRY_PAUSE_MS));
            if problem.code != Code::Unavailable || Instant::now() + pause >= deadline {
                return Err(if maybe_saved { Unamended::Unknown } else { Unamended::Refused }(
                    problem,
                ));
            }
            sleep(pause).await;
        }
    }

    /// Writes every newer map to the disk, and with it the incarnations. A map that is not saved is only
    /// an old one at the next start.
    pub async fn keep(self: Arc<Self>, memo: Memo, mut saved: Version) {
        let (mut maps, mut saved_edition) = (self.watch(), 1);
        loop {
            tokio::select! {
                _ = maps.wait_for(|map| map.version() > saved) => {}
                () = self.incarnations.until_after(saved_edition) => {}
            }
            // The map comes first, so that it has no address that the incarnations lack.
            let (map, (edition, latest)) = (self.map(), self.incarnations.since(0));
            let (copy, memo, incarnations) =
                (Arc::clone(&map), memo.clone(), Arc::clone(&self.incarnations));
            let save = move || {
                memo.write(&(incarnations.me, &*copy, &incarnations.own, &latest))?;
                incarnations.note_saved(latest);
                Ok::<_, std::io::Error>(copy.version())
            };
            let mut saving = tokio::task::spawn_blocking(save);
            let outcome = loop {
                match timeout(SAVE_PATIENCE, &mut saving).await {
                    Ok(outcome) => break outcome,
                    // A disk that hangs must not hold up a revocation.
                    Err(_) => drop(self.kept.send_replace(self.map())),
                }
            };
            self.kept.send_if_modified(|kept| {
                let is_newer = kept.version() < map.version();
                is_newer.then(|| *kept = map).is_some()
            });
            match outcome {
                Ok(Ok(version)) => (saved, saved_edition) = (version, edition),
                Ok(Err(error)) => {
                    tracing::warn!("cannot save the cluster map: {error}");
                    sleep(SAVE_AGAIN_PAUSE).await;
                }
                Err(_stopping) => return,
            }
        }
    }

    /// Catches up with the registry. Returns what the registry itself lacks, if anything.
    async fn sync(&self, deadline: Instant) -> Result<Option<Delta>, Problem> {
        let (version, era, news) = self.read(self.map().version(), deadline).await?;
        self.learn(news);
        Ok(self.map().owed_to(version, era))
    }

    /// Compares all of this copy with the registry, and [settles](Map::settle_with) what differs. Nothing if that must wait.
    async fn compare(&self) -> Option<()> {
        let deadline = Instant::now() + self.patience;
        self.sync(deadline).await.ok()?.is_none().then_some(())?;
        let map = self.map();
        let (version, _, all) = self.read(Version::default(), deadline).await.ok()?;
        let facts = (version == map.version()).then(|| map.settle_with(all))?;
        if facts.is_empty() {
            return Some(());
        }
        tracing::warn!("the control kernel has lost changes of the map that this node knows of");
        self.commit(&map, facts, deadline).await.ok()
    }

    /// The registry's version and era, and what it holds beyond a version.
    async fn read(
        &self,
        after: Version,
        deadline: Instant,
    ) -> Result<(Version, Era, Delta), Problem> {
        let query = Query::Registry { after: after.0 };
        match self.perform(Operation::Read(query, Freshness::Linearizable), deadline).await {
            Reply::Read(Answer::Registry { version, era, news }, _) => {
                let unreadable = || unavailable("it holds what this release cannot read");
                Ok((Version(version), era, Delta::from_revision(&news).ok_or_else(unreadable)?))
            }
            Reply::Refused(problem) | Reply::Unknown(problem) => Err(unavailable(problem)),
            _ => Err(unavailable("it gave another answer than was asked for")),
        }
    }

    /// Makes the facts the next version after this map, unless there is one already.
    async fn commit(
        &self,
        map: &Map,
        facts: Vec<Fact>,
        deadline: Instant,
    ) -> Result<(), Unamended> {
        self.revise(map.propose(facts.clone()), deadline).await?;
        facts.iter().for_each(|fact| tracing::info!("the map now says: {fact}"));
        Ok(())
    }

    /// Whether an order is a repeat. A revision that follows no version is done only if its key is spent.
    async fn was_obeyed(&self, order: (&Author, &str), deadline: Instant) -> bool {
        let revision = Revision { after: u64::MAX, values: Vec::new() };
        self.direct(order, revision, deadline).await.is_ok()
    }

    async fn direct(
        &self,
        (author, words): (&Author, &str),
        revision: Revision,
        deadline: Instant,
    ) -> Result<(), Unamended> {
        let revise = Command::Revise(revision);
        let operation = author.directive(words, revise).map_err(Unamended::Refused)?;
        let (control, patience) = (self.map().control(), deadline - Instant::now());
        match self.inbox.perform_for(author.arrival, control, operation, patience).await {
            Reply::Done(_) => tracing::info!("an operator has ordered {words}"),
            Reply::Refused(problem) => {
                let is_final =
                    matches!(problem.code, Code::Overtaken | Code::KeyConflict | Code::KeyExpired);
                return Err(Unamended::Refused(if is_final {
                    problem
                } else {
                    unavailable(problem)
                }));
            }
            Reply::Unknown(problem) => return Err(Unamended::Unknown(unavailable(problem))),
            _ => {
                return Err(Unamended::Unknown(unavailable(
                    "it gave another answer than was asked for",
                )));
            }
        }
        // A repeat is done without its own revision, so only the registry knows what the map now says.
        self.sync(deadline).await.map(drop).map_err(Unamended::Unknown)
    }

    async fn revise(&self, delta: Delta, deadline: Instant) -> Result<(), Unamended> {
        let command = Operation::Command(Command::Revise(delta.to_revision()));
        match self.perform(command, deadline).await {
            Reply::Done(_) => {
                self.learn(delta);
                Ok(())
            }
            Reply::Refused(problem) => Err(Unamended::Refused(unavailable(problem))),
            Reply::Unknown(problem) => Err(Unamended::Unknown(unavailable(problem))),
            _ => Err(Unamended::Unknown(unavailable("it gave another answer than was asked for"))),
        }
    }

    async fn perform(&self, operation: Operation, deadline: Instant) -> Reply {
        self.inbox.perform(self.map().control(), operation, deadline - Instant::now()).await
    }
}

/// What the node needs of a map.
pub fn placement(map: &Map) -> Placement {
    let sites = Sites::of(map);
    Placement::new(map.groups().map(|(kernel, _)| wanted(map, &sites, kernel)).collect())
        .with_control(map.control())
}

fn wanted(map: &Map, sites: &Sites, kernel: KernelId) -> Wanted {
    let Group { wanted, joining, leaving, .. } = map.group(kernel).cloned().unwrap_or_default();
    let StandbyGroup { nodes, max_lag_ms, .. } = map.standbys(kernel);
    let standbys = Standbys { nodes, max_lag_ms };
    let site = |&node: &NodeId| Some((node, sites.rank(node)?));
    let sites = wanted.iter().chain(&leaving).filter_map(site).collect();
    Wanted { epoch: map.epoch(kernel), members: wanted, joining, leaving, standbys, sites }
}

fn unavailable(why: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Unavailable, format!("the control plane cannot change the map now: {why}"))
}

#[tokio::test]
async fn readers_of_the_latest_map_share_one_read_and_hold_up_no_amendment() {
    use futures_util::FutureExt;

    let (inbox, mail) = Inbox::new(crank_node::Shard::whole().shards);
    let (peer, url, zone, release, own, latest) = Default::default();
    let profile = crank_control::Profile { peer, url, zone, release, rules: 1 };
    let kernel = crank_kernel::Settings::new(1);
    let charter = crank_control::Charter { name: "test".into(), id: 7, kernel };
    let incarnations = Incarnations::new(NodeId(1), own, latest, inbox.clone());
    let map = Map::found(charter, vec![profile], 1);
    let control = Control::new(map, incarnations, inbox, Duration::from_secs(600));

    let readers = futures_util::future::join_all((0..10).map(|_| control.latest()));
    let all = futures_util::future::join(readers, control.amend(|_| Ok(Vec::new())));
    assert!(all.now_or_never().is_none(), "nobody answers");
    let mut reads = std::collections::VecDeque::new();
    mail[0].take(Duration::ZERO, false, &mut reads);
    assert_eq!(reads.len(), 2, "one for the readers, and one for the amendment");
}
