//! What a node learns from the shared store when none of its peers can tell it.
//!
//! Replaced disks that are a majority by themselves hear no witness. So each node keeps looking there for two things:
//! whether it has [moved](Residence), and whether an operator has reopened one of its kernels without it.
//! A store that is away holds up nothing for long, since a healthy cluster must do without it.

use crank_kernel::KernelId;
use crank_node::{Event, NodeId};
use crank_storage::{Moment, Residence, SharedStore, StoreError, Tenure};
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
    residence: Residence,
}

impl StoreWatch {
    pub fn new(store: SharedStore, me: NodeId, own: &Incarnation) -> Self {
        let residence = Residence::new(store.clone(), me, own.disk, own.address.clone(), own.boot);
        Self { store, residence }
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

    async fn is_unanswered(
        &self,
        look: fn(&Residence) -> Result<Tenure, StoreError>,
    ) -> Result<bool, StartError> {
        let residence = self.residence.clone();
        match timeout(LOOK_PATIENCE, spawn_blocking(move || look(&residence))).await {
            Ok(Ok(Ok(Tenure::Lost(why)))) => Err(StartError::Dismissed(why)),
            looked => Ok(matches!(looked, Ok(Ok(Ok(Tenure::Unanswered))))),
        }
    }

    /// For a process that runs. One that has moved while the store was away asks now.
    pub async fn keep_looking(self, inbox: Inbox) {
        let mut unanswered = 0;
        loop {
            let (this, reaches, inbox) = (self.clone(), inbox.reaches().await, inbox.clone());
            let look =
                if unanswered < UNANSWERED_ROUNDS { Residence::hold } else { Residence::take };
            let round = spawn_blocking(move || {
                let tenure = look(&this.residence).inspect(exit_if_lost);
                let _ = this.compare_eras(&reaches, &inbox);
                tenure
            });
            let is_unanswered = matches!(round.await, Ok(Ok(Tenure::Unanswered)));
            unanswered = if is_unanswered { unanswered + 1 } else { 0 };
            sleep(ROUND).await;
        }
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
        let (done, looked) = std::sync::mpsc::channel();
        let _ = std::thread::Builder::new().name("fence".to_owned()).spawn(move || {
            exit_if_raised(&self.store);
            let _ = self.residence.ask().inspect(exit_if_lost);
            done.send(self.store.reopenings().unwrap_or_default())
        });
        let reopenings = looked.recv_timeout(LOOK_PATIENCE).unwrap_or_default();
        reopenings.into_iter().map(|(kernel, reached)| Event::Reopened(kernel, reached))
    }
}

fn exit_if_lost(tenure: &Tenure) {
    if let Tenure::Lost(why) = tenure {
        exit(why);
    }
}
