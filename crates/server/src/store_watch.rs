//! What a node learns from the shared store when none of its peers can tell it.
//!
//! Replaced disks that are a majority by themselves hear no witness. So each node keeps looking there for two things:
//! whether it has [moved](Residence), and whether an operator has reopened one of its kernels without it.
//! A store that is away holds up nothing for long, since a healthy cluster must do without it.

use std::sync::mpsc;
use std::time::Instant;

use crank_kernel::KernelId;
use crank_node::{Event, NodeId};
use crank_storage::{Moment, Residence, Resident, SharedStore, StoreError, Tenure};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::StartError;
use crate::cluster::control::Incarnation;
use crate::fence::{exit, exit_if_raised};
use crate::runtime::inbox::Inbox;
use crate::timeouts::custody::ROUND;
use crate::timeouts::fence::LOOK_PATIENCE;

/// For how many rounds in a row a process at a new address waits for an answer from the old one, which looks once in each.
const UNANSWERED_ROUNDS: u32 = 5;

#[derive(Clone)]
pub struct StoreWatch {
    store: SharedStore,
    /// Where it lay before it was moved. An export names the place that it had then, so a fence may be raised there.
    former: Vec<SharedStore>,
    me: NodeId,
    own: Resident,
}

type Look = fn(&Residence) -> Result<Tenure, StoreError>;

impl StoreWatch {
    /// Nothing if there is no store. `previous` is the last start of this node's folder.
    pub fn new(
        (store, former): (Option<SharedStore>, Vec<SharedStore>),
        me: NodeId,
        (own, previous): (&Incarnation, &Incarnation),
    ) -> Option<Self> {
        let Incarnation { disk, start, boot, address, .. } = own.clone();
        let moves_from = (previous.address != address).then_some(previous.start);
        Some(Self {
            store: store?,
            former,
            me,
            own: Resident { disk, start, boot, address, moves_from },
        })
    }

    /// For a process that is starting. Says whether the node has run elsewhere, and has had its time to answer.
    pub async fn ask_for_original(&self) -> Result<bool, StartError> {
        for _ in 0..UNANSWERED_ROUNDS {
            if !self.is_unanswered(Residence::ask).await? {
                return Ok(false);
            }
            sleep(ROUND).await;
        }
        Ok(true)
    }

    /// Follows that, once the members have allowed the move too.
    pub async fn record_move(&self) -> Result<(), StartError> {
        self.is_unanswered(Residence::take).await.map(drop)
    }

    /// A store that moves with its nodes leaves a place behind too, and that is where the old folders look.
    async fn is_unanswered(&self, look: Look) -> Result<bool, StartError> {
        let former = self.former.iter().filter(|_| self.own.moves_from.is_some());
        let looks = Vec::from_iter(former.chain([&self.store]).map(|store| {
            let residence = self.residence_at(store);
            timeout(LOOK_PATIENCE, spawn_blocking(move || look(&residence)))
        }));
        let mut is_unanswered = false;
        for tenure in join_all(looks).await.into_iter().flatten().flatten().flatten() {
            match tenure {
                Tenure::Undisputed => {}
                Tenure::Unanswered => is_unanswered = true,
                Tenure::LeftFor(address) => {
                    return Err(StartError::Dismissed(self.why_left(&address)));
                }
                Tenure::RunsAt(address) => {
                    return Err(StartError::Dismissed(format!(
                        "node {} still runs at {address}, and has answered through the shared store; to \
                         move the node, stop it there first, and then copy its folder",
                        self.me
                    )));
                }
            }
        }
        Ok(is_unanswered)
    }

    /// For a process that runs. One that has moved while the store was away asks now.
    ///
    /// If it is answered then, both sides have served, and nothing shows which is the copy. So neither stops the other.
    pub async fn keep_looking(self, inbox: Inbox, control: KernelId) {
        let mut unanswered = self.own.moves_from.map(|_| 0);
        let (mut has_served, mut withdraws) = (false, false);
        loop {
            if !has_served {
                let replicas = inbox.status().await;
                has_served = replicas.iter().any(|it| it.kernel != control && it.leader.is_some());
                if has_served && withdraws {
                    // It has asked already, and its move counts after all.
                    unanswered = unanswered.or(self.own.moves_from.map(|_| UNANSWERED_ROUNDS));
                }
                withdraws = !has_served && (withdraws || replicas.iter().any(|it| it.shut));
            }
            let (this, reaches, inbox) = (self.clone(), inbox.reaches().await, inbox.clone());
            let look: Look = match unanswered {
                Some(UNANSWERED_ROUNDS..) => Residence::take,
                Some(_) => Residence::ask,
                None if withdraws => Residence::withdraw,
                None => Residence::hold,
            };
            let round = spawn_blocking(move || {
                let tenure = this.exit_if_left(look);
                let _ = this.compare_eras(&reaches, &inbox);
                tenure
            });
            unanswered = match round.await.ok().flatten() {
                Some(Tenure::Unanswered) => unanswered.map(|rounds| rounds + 1),
                Some(Tenure::RunsAt(address)) => {
                    tracing::error!(
                        "node {} also runs at {address}; stop whichever is the copy",
                        self.me
                    );
                    None
                }
                Some(_) => None,
                None => unanswered.map(|_| 0),
            };
            sleep(ROUND).await;
        }
    }

    fn exit_if_left(&self, look: Look) -> Option<Tenure> {
        match look(&self.residence_at(&self.store)).ok()? {
            Tenure::LeftFor(address) => exit(&self.why_left(&address)),
            tenure => Some(tenure),
        }
    }

    fn why_left(&self, address: &str) -> String {
        let node = self.me;
        format!(
            "node {node} has moved to {address}, as the shared store shows, since this folder was copied \
             or left behind; to move it, copy the folder that it has there; if that is lost or will never \
             run again, delete the file `nodes/{node}` in the store"
        )
    }

    fn residence_at(&self, store: &SharedStore) -> Residence {
        Residence::new(store.clone(), self.me, self.own.clone())
    }

    fn compare_eras(
        &self,
        reaches: &[(KernelId, Moment)],
        inbox: &Inbox,
    ) -> Result<(), StoreError> {
        let reopenings = self.store.reopenings()?;
        for &(kernel, own) in reaches {
            let stored = reopenings.get(&kernel).copied().unwrap_or_default();
            if own.0 < stored.0 {
                inbox.report(kernel, Event::Reopened(kernel, stored));
            } else if own.0 > stored.0 {
                self.store.note_reopening(kernel, own)?;
            }
        }
        Ok(())
    }

    /// Looks once, also for [a fence](crate::fence), for a node that has been frozen and has yet to answer anybody.
    /// Returns what that must hear first.
    pub fn look_on_waking(self) -> impl Iterator<Item = Event> {
        let ((done, looked), deadline) = (mpsc::channel(), Instant::now() + LOOK_PATIENCE);
        let thread = || std::thread::Builder::new().name("fence".to_owned());
        for store in [self.former.clone(), vec![self.store.clone()]].concat() {
            let done = done.clone();
            let _ = thread().spawn(move || {
                exit_if_raised(&store);
                drop(done);
            });
        }
        let _ = thread().spawn(move || {
            self.exit_if_left(Residence::ask);
            done.send(self.store.reopenings().unwrap_or_default())
        });
        // This ends once every thread has.
        let next = || looked.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let reopenings = std::iter::from_fn(next).last().unwrap_or_default();
        reopenings.into_iter().map(|(kernel, reached)| Event::Reopened(kernel, reached))
    }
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
    assert_eq!(watch.look_on_waking().count(), 0);
    assert_eq!(is_read.recv_timeout(60 * LOOK_PATIENCE), Ok(true));
}
