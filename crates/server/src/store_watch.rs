//! What a node learns from the shared store when none of its peers can tell it.
//!
//! Replaced disks that are a majority by themselves hear no witness. So each node keeps looking there for two things:
//! whether it is [the node's holder](Residence), and whether an operator has reopened one of its kernels without it.
//! A store that is away holds up no request for long, since a healthy cluster must do without it.

use std::collections::BTreeSet;
use std::sync::{Arc, Once, mpsc};
use std::time::Instant;

use crank_kernel::KernelId;
use crank_node::{Event, Node, NodeId};
use crank_storage::{
    Moment, Residence, Resident, SharedStore, Stage, StoreError, Tenure, UNANSWERED_LOOKS,
};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::StartError;
use crate::cluster::control::{Control, Incarnation};
use crate::custody::Stores;
use crate::fence::{exit, exit_if_raised};
use crate::runtime::inbox::Inbox;
use crate::snapshot_notes::Archived;
use crate::timeouts::custody::ROUND;
use crate::timeouts::fence::LOOK_PATIENCE;

/// Of how many other nodes a process reads the records before it becomes the holder.
const FELLOWS_MAX: usize = 4;

pub struct StoreWatch {
    me: NodeId,
    place: Arc<Place>,
    /// Where the store lay before it was moved. That is where the folders look that were left behind with it.
    /// And an export names the place that it had then, so a fence may be raised there.
    former: Vec<Arc<Place>>,
    /// Whether it has come from another address, and is not known to have served at this one.
    is_moving: bool,
    /// Lets each shard begin to serve.
    arrival: Once,
    /// Locked by whoever ends the process because it has not.
    has_served: Mutex<bool>,
    fellows: Mutex<Vec<(NodeId, u64)>>,
    /// What the store last said, or why it says nothing.
    tenure: Mutex<Result<Tenure, StoreError>>,
    snapshots: Mutex<Archived>,
}

/// This process's claim at one of the store's places.
struct Place {
    store: SharedStore,
    residence: Mutex<Residence>,
    /// The same as it began, for a glance that must not wait for a look.
    unasked: Residence,
    /// Whether it asked there as it started, and waited for the answer.
    has_waited: Mutex<bool>,
}

impl StoreWatch {
    /// Nothing if there is no store. `previous` is the last start of this node's folder.
    pub fn new(
        (store, former): Stores,
        me: NodeId,
        (own, previous): (&Incarnation, &Incarnation),
    ) -> Option<Self> {
        let place = |store: SharedStore| {
            let Incarnation { disk, start, boot, address, .. } = own.clone();
            let own = Resident { disk, start, boot, address };
            let unasked = Residence::new(store.clone(), me, own, previous.start);
            let residence = Mutex::new(unasked.clone());
            Arc::new(Place { store, residence, unasked, has_waited: Mutex::new(false) })
        };
        Some(Self {
            me,
            snapshots: Mutex::default(),
            place: place(store?),
            former: former.into_iter().map(place).collect(),
            is_moving: previous.address != own.address,
            arrival: Once::new(),
            has_served: Mutex::new(false),
            fellows: Mutex::default(),
            tenure: Mutex::new(Ok(Tenure::Waits)),
        })
    }

    /// The store and its former places. They share with this what they learn of the store's id.
    pub fn stores(&self) -> Stores {
        (Some(self.place.store.clone()), self.former.iter().map(|it| it.store.clone()).collect())
    }

    /// For a process that is starting. If it moves, the node's last address gets its time to answer.
    pub async fn ask_for_original(&mut self) -> Result<(), StartError> {
        // If only the store shows that it moves, the former places are asked one look later.
        let looks = UNANSWERED_LOOKS + u32::from(!self.is_moving);
        for _ in 0..looks {
            if !self.waits_to_move().await? {
                break;
            }
            self.is_moving = true;
            sleep(ROUND).await;
        }
        Ok(())
    }

    /// Follows that, once the members have allowed the start too.
    pub async fn ask_again(&self) -> Result<(), StartError> {
        if self.is_moving { self.waits_to_move().await.map(drop) } else { Ok(()) }
    }

    async fn waits_to_move(&self) -> Result<bool, StartError> {
        let former = self.former.iter().filter(|_| self.is_moving);
        let looks =
            Vec::from_iter(former.chain([&self.place]).cloned().map(|place| {
                timeout(LOOK_PATIENCE, spawn_blocking(move || place.look_at_start()))
            }));
        let tenures =
            Vec::from_iter(join_all(looks).await.into_iter().flatten().flatten().flatten());
        match tenures.iter().find_map(|it| self.why_refused(it)) {
            Some(why) => Err(StartError::Dismissed(why)),
            None => Ok(tenures.contains(&Tenure::WaitsToMove)),
        }
    }

    /// Call it before a node's effects are carried out. So a move is recorded before its first call is confirmed, and no sooner.
    pub fn before_effects(self: &Arc<Self>, node: &Node) {
        let mut kernels = (0..self.place.store.settings().kernels).map(KernelId);
        if !self.arrival.is_completed() && kernels.any(|it| node.leader(it).is_some()) {
            self.arrival.call_once(|| self.arrive());
        }
    }

    fn arrive(self: &Arc<Self>) {
        let (done, looked) = mpsc::channel::<()>();
        let former = self.former.iter().filter(|it| *it.has_waited.lock());
        for place in former.chain([&self.place]) {
            let (this, place, done) = (Arc::clone(self), Arc::clone(place), done.clone());
            spawn(move || {
                this.look(&place, Stage::Serves);
                drop(done);
            });
        }
        drop(done);
        if self.is_moving {
            // This ends once every thread has.
            let _ = looked.recv_timeout(LOOK_PATIENCE);
        }
        *self.has_served.lock() = true;
    }

    /// For a process that runs.
    pub async fn keep_looking(self: Arc<Self>, inbox: Inbox, control: Arc<Control>) {
        loop {
            let (replicas, reaches) = (inbox.status().await, inbox.reaches().await);
            let kernels = self.place.store.settings().kernels;
            let replicas = Vec::from_iter(replicas.into_iter().filter(|it| it.kernel.0 < kernels));
            let serves = replicas.iter().any(|it| it.leader.is_some());
            let voters = BTreeSet::from_iter(replicas.into_iter().flat_map(|it| it.voters));
            *self.fellows.lock() = (voters.into_iter().filter(|&node| node != self.me))
                .filter_map(|node| Some((node, control.incarnations.of(node)?.boot)))
                .take(FELLOWS_MAX)
                .collect();
            let (this, inbox, map) = (Arc::clone(&self), inbox.clone(), control.map());
            let round = spawn_blocking(move || {
                this.look(&this.place, if serves { Stage::Serves } else { Stage::Runs });
                let _ = this.compare_eras(&reaches, &inbox);
                // A few nodes are enough, and those of the first kernel archive anyway.
                let is_chosen = map.group(KernelId(0)).is_some_and(|it| it.holds(this.me));
                if is_chosen && this.permission() == Some(Ok(())) {
                    let _ = this.snapshots.lock().complete(&map, &this.place.store.root());
                }
            });
            let _ = round.await;
            sleep(ROUND).await;
        }
    }

    /// Whether this process may write history to the store. Nothing, while that is open and nothing is amiss.
    pub fn permission(&self) -> Option<Result<(), StoreError>> {
        match self.tenure.lock().clone() {
            Ok(Tenure::Holds) => Some(Ok(())),
            Ok(tenure) => self.why_disputed(&tenure).map(|why| Err(StoreError::Failed(why))),
            Err(error) => Some(Err(error)),
        }
    }

    fn why_disputed(&self, tenure: &Tenure) -> Option<String> {
        match tenure {
            Tenure::RunsAt(address) => Some(format!(
                "another process runs as node {}, at {address}; stop whichever is the copy, and if \
                 that is the other, restart this one",
                self.me
            )),
            Tenure::WaitsFor(node) => Some(format!(
                "two processes have run as node {node}; stop whichever cluster is the copy, and if \
                 that is the other, restart node {node}"
            )),
            tenure => self.why_refused(tenure),
        }
    }

    fn look(&self, place: &Arc<Place>, stage: Stage) {
        let (mut residence, fellows) = (place.residence.lock(), self.fellows.lock().clone());
        // A new cluster's store may have yet to be claimed.
        let is_claimed = place.store.id().is_some();
        // One that has lost its leaders since may have the only copy of what they confirmed.
        let stage = if *self.has_served.lock() { Stage::Serves } else { stage };
        let tenure = residence.look(stage, &fellows);
        tenure.iter().for_each(|it| self.exit_if_refused(it));
        let mut last = self.tenure.lock();
        // A failure changes no verdict.
        let is_open = matches!(*last, Ok(Tenure::Waits | Tenure::WaitsToMove) | Err(_));
        if Arc::ptr_eq(place, &self.place) && (tenure.is_ok() || is_open && is_claimed) {
            let news = tenure.as_ref().ok().filter(|_| *last != tenure);
            if let Some(why) = news.and_then(|it| self.why_disputed(it)) {
                tracing::error!("this process archives nothing: {why}");
            }
            *last = tenure;
        }
    }

    /// A move can be given up until it has served. Any other process stops only if its folder was left behind.
    fn exit_if_refused(&self, tenure: &Tenure) {
        let has_served = self.has_served.lock();
        if let Some(why) = self.why_refused(tenure)
            && (matches!(tenure, Tenure::LeftFor(_)) || self.is_moving && !*has_served)
        {
            exit(&why);
        }
    }

    fn why_refused(&self, tenure: &Tenure) -> Option<String> {
        let node = self.me;
        let since = |what: &str, address: &str| {
            format!(
                "node {node} has {what} {address}, as the shared store shows, since this folder was copied \
                 or left behind; to move it, copy the folder that it has there; if that is lost or will never \
                 run again, delete the file `nodes/{node}` in the store"
            )
        };
        match tenure {
            Tenure::Holds | Tenure::Waits | Tenure::WaitsToMove | Tenure::WaitsFor(_) => None,
            Tenure::LeftFor(address) => Some(since("moved to", address)),
            Tenure::Outdated(address) => Some(since("served at", address)),
            Tenure::RunsAt(address) => Some(format!(
                "node {node} still runs at {address}, and has answered through the shared store; to \
                 move the node, stop it there first, and then copy its folder"
            )),
        }
    }

    fn compare_eras(
        &self,
        reaches: &[(KernelId, Moment)],
        inbox: &Inbox,
    ) -> Result<(), StoreError> {
        let reopenings = self.place.store.reopenings()?;
        for &(kernel, own) in reaches {
            let stored = reopenings.get(&kernel).copied().unwrap_or_default();
            if own.0 < stored.0 {
                inbox.report(kernel, Event::Reopened(kernel, stored));
            } else if own.0 > stored.0 {
                self.note_reopening(kernel, own)?;
            }
        }
        Ok(())
    }

    /// A known copy must not stop its original. Any other process notes it at once, even before it holds, since replaced disks may serve.
    fn note_reopening(&self, kernel: KernelId, reached: Moment) -> Result<(), StoreError> {
        if matches!(*self.tenure.lock(), Ok(Tenure::RunsAt(_) | Tenure::WaitsFor(_))) {
            return Ok(());
        }
        self.place.store.note_reopening(kernel, reached)
    }

    /// Looks once, also for [a fence](crate::fence), for a node that has been frozen and has yet to answer anybody.
    /// Returns what that must hear first.
    pub fn look_on_waking(self: Arc<Self>) -> impl Iterator<Item = Event> {
        let ((done, looked), deadline) = (mpsc::channel(), Instant::now() + LOOK_PATIENCE);
        for place in self.former.iter().chain([&self.place]).cloned() {
            let done = done.clone();
            spawn(move || {
                exit_if_raised(&place.store);
                drop(done);
            });
        }
        spawn(move || {
            self.place
                .unasked
                .clone()
                .glance()
                .iter()
                .flatten()
                .for_each(|it| self.exit_if_refused(it));
            let _ = done.send(self.place.store.reopenings().unwrap_or_default());
        });
        // This ends once every thread has.
        let next = || looked.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let reopenings = std::iter::from_fn(next).last().unwrap_or_default();
        reopenings.into_iter().map(|(kernel, reached)| Event::Reopened(kernel, reached))
    }
}

impl Place {
    fn look_at_start(&self) -> Result<Tenure, StoreError> {
        let tenure = self.residence.lock().look(Stage::Starts, &[]);
        *self.has_waited.lock() |= tenure == Ok(Tenure::WaitsToMove);
        tenure
    }
}

fn spawn(look: impl FnOnce() + Send + 'static) {
    let _ = std::thread::Builder::new().name("fence".to_owned()).spawn(look);
}

#[test]
fn a_node_that_wakes_looks_for_a_fence_at_the_stores_former_places_too() {
    use crank_storage::{MemoryStore, ObjectStore};
    use std::sync::Arc;

    // The fence is a pipe, which can be opened for writing only once somebody reads it.
    let folder = tempfile::tempdir().unwrap();
    let fence = folder.path().join("superseded");
    assert!(std::process::Command::new("mkfifo").arg(&fence).status().unwrap().success());
    let settings = crank_kernel::Settings::new(1);
    let store = SharedStore::new(Arc::new(MemoryStore::default()), "test".into(), settings);
    let former = store.at(Arc::new(ObjectStore::open(folder.path().to_str().unwrap()).unwrap()));
    let own = Incarnation::default();
    let watch = StoreWatch::new((Some(store), vec![former]), NodeId(1), (&own, &own)).unwrap();
    let (opened, is_read) = mpsc::channel();
    std::thread::spawn(move || opened.send(std::fs::File::create(fence).is_ok()));
    assert_eq!(Arc::new(watch).look_on_waking().count(), 0);
    assert_eq!(is_read.recv_timeout(60 * LOOK_PATIENCE), Ok(true));
}

/// Two starts of one folder at one address, of which the first is the holder.
#[cfg(test)]
fn holder_and_newcomer() -> [Arc<StoreWatch>; 2] {
    let memory = Arc::new(crank_storage::MemoryStore::default());
    let store = SharedStore::new(memory, "test".into(), crank_kernel::Settings::new(1));
    store.claim().unwrap();
    let [holder, newcomer] = [1, 2].map(|start| {
        let own = Incarnation { start, boot: start, ..Incarnation::default() };
        let stores = (Some(store.clone()), Vec::new());
        Arc::new(StoreWatch::new(stores, NodeId(1), (&own, &own)).unwrap())
    });
    holder.look(&holder.place, Stage::Serves);
    assert_eq!(holder.permission(), Some(Ok(())));
    [holder, newcomer]
}

#[test]
fn a_process_that_has_served_becomes_the_holder_though_it_has_no_leader_now() {
    let [_, survivor] = holder_and_newcomer();
    let look_without_leader = || {
        (0..=UNANSWERED_LOOKS).for_each(|_| survivor.look(&survivor.place, Stage::Runs));
        survivor.permission()
    };
    assert_eq!(look_without_leader(), None);
    *survivor.has_served.lock() = true;
    assert_eq!(look_without_leader(), Some(Ok(())));
}

#[test]
fn a_copy_that_was_answered_notes_no_reopening() {
    let [holder, copy] = holder_and_newcomer();
    [&copy, &holder, &copy].iter().for_each(|it| it.look(&it.place, Stage::Serves));
    let reached = (crank_kernel::Era(1), crank_kernel::BatchIndex(1));
    for (watch, noted) in [(copy, 0), (holder, 1)] {
        watch.note_reopening(KernelId(0), reached).unwrap();
        assert_eq!(watch.place.store.reopenings().unwrap().len(), noted);
    }
}
