//! What a disk does once it knows that another has taken its node's place.
//!
//! It never speaks as that disk again. But an operator may have put it back on purpose, as an older copy
//! or as the last one that holds some batch. So it may take the place anew, on the same terms as an empty
//! disk: the node's address must lead to it. A peer that dials the node and reaches this process proves that.
//! In a secure cluster the caller must be one that a running node would hear, since any node can dial any address.
//! What it holds is still of use, but it can no more speak for the node's past than an empty disk can.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::KernelId;
use crank_node::SavedLog;
use crank_node::Shard;
use crank_storage::Log;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpListener;
use tokio::time::sleep;

use super::locate::Dialler;
use super::{CALLS_MAX, Membership};
use crate::cluster::control::{Control, Incarnation, Incarnations};
use crate::cluster::trust::Trust;
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting, Hello};
use crate::peer::{Channel, HANDSHAKE_LIMIT, within};
use crate::runtime::inbox::Inbox;
use crate::timeouts::join_comeback::ELSEWHERE_PATIENCE;
use crate::timeouts::peer_acquaintance::CALL_PAUSE;
use crate::{Settings, StartError};

impl Membership {
    /// Waits to be dialled in the place of the disk's successor.
    pub(super) async fn come_back(
        &mut self,
        mut successor: Incarnation,
        settings: &Settings,
        (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
    ) -> Result<(), StartError> {
        let (me, address) = (self.me, self.profile.peer.clone());
        tracing::warn!("{}; this one waits for a peer to dial it", describe(me, &successor));
        let witnesses =
            trust.map(|trust| Arc::new(trust.witnesses_of(me, &self.control(settings), settings)));
        let hear = async |tcp| {
            let opened =
                within(HANDSHAKE_LIMIT, handshake::open(trust.map(Arc::as_ref), tcp)).await;
            let Ok(Some((stream, Greeting::Peer(hello)))) = opened else { return None };
            let Some(witnesses) = &witnesses else { return Some(hello) };
            witnesses.admit(hello.node, hello.secret, stream.is_issuers()).await.then_some(hello)
        };
        let (mut calls, mut patience) =
            (FuturesUnordered::new(), std::pin::pin!(sleep(ELSEWHERE_PATIENCE)));
        let mut calling =
            Box::pin(self.call_on_others(Dialler { settings, trust: trust.map(Arc::as_ref) }));
        loop {
            tokio::select! {
                never = &mut calling, if successor.address == address => never,
                (tcp, _) = accept(listener), if calls.len() < CALLS_MAX => {
                    calls.push(hear(tcp));
                }
                Some(call) = calls.next() => {
                    let Some(hello) = call else { continue };
                    if hello.charter == *self.map.charter() && hello.to == me {
                        successor = successor.max(hello.knows.unwrap_or_default());
                        if successor.address == address {
                            break;
                        }
                    }
                }
                () = &mut patience, if successor.address != address => {
                    return Err(dismissal(me, &successor));
                }
            }
        }
        drop(calling);
        tracing::warn!("node {me} is dialled here, so this disk takes its place as a damaged one");
        self.own = successor.replaced(&address);
        self.latest.insert(me, self.own.clone());
        Ok(())
    }

    /// Dials the control kernel's nodes, which may all be waiting for a call too.
    async fn call_on_others(&self, dialler: Dialler<'_>) -> ! {
        let keepers = self.map.group(self.map.control()).map_or(&[][..], |group| &group.wanted);
        let secret = rand::random();
        loop {
            sleep(CALL_PAUSE).await;
            let others = self.view().addresses().filter(|it| it.0 != self.me).collect::<Vec<_>>();
            for (to, address) in others.into_iter().filter(|it| keepers.contains(&it.0)) {
                // It is never confirmed, so a node that runs takes no notice.
                let (charter, incarnation) = (self.map.charter().clone(), self.own.clone());
                let (node, knows, channel) =
                    (self.me, self.latest.get(&to).cloned(), Channel::Urgent);
                let hello = Hello {
                    generation: self.map.generation(),
                    charter,
                    node,
                    incarnation,
                    to,
                    knows,
                    secret,
                    channel,
                    dismisses: false,
                };
                let _ = within(
                    HANDSHAKE_LIMIT,
                    dialler.ask::<Hello>(to, &address, Greeting::Peer(hello)),
                )
                .await;
            }
        }
    }

    /// If the disk has come back, marks its logs as lacking what its successor has promised. Only then is
    /// its return saved, so that no crash can leave it in its place without the marks.
    pub fn complete_comeback(
        &self,
        log: &mut Log,
        saved: &mut BTreeMap<KernelId, SavedLog>,
    ) -> Result<(), StartError> {
        if self.successor.is_none() {
            return Ok(());
        }
        let marks: Vec<_> = saved.iter_mut().filter_map(|(&id, it)| it.mark_damaged(id)).collect();
        log.write(&marks).map_err(StartError::storage)?;
        Ok(self.save()?)
    }

    /// What the disk knows of the cluster, with no node behind it yet.
    fn control(&self, settings: &Settings) -> Arc<Control> {
        let inbox = Inbox::new(Shard::whole().shards).0;
        let known =
            Incarnations::new(self.me, self.own.clone(), self.latest.clone(), inbox.clone());
        Arc::new(Control::new(self.map.clone(), known, inbox, settings.request_timeout))
    }
}

/// Why a process stops, whose successor is at another address.
pub fn dismissal(me: crank_node::NodeId, successor: &Incarnation) -> StartError {
    StartError::Dismissed(format!(
        "{}; empty this data folder to join as a new node, or, if this folder is the one to keep, \
         stop that machine and start this one at its address",
        describe(me, successor)
    ))
}

fn describe(me: crank_node::NodeId, successor: &Incarnation) -> String {
    format!("another disk has taken the place of node {me}, at {}", successor.address)
}

#[tokio::test]
async fn disks_that_all_wait_to_be_dialled_dial_each_other() {
    let (folder, settings) = (tempfile::tempdir().unwrap(), crate::peer::tests::settings());
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ports = [bind().await, bind().await];
    let profiles = ports.each_ref().map(|port| crank_control::Profile {
        peer: port.local_addr().unwrap().to_string(),
        ..Default::default()
    });
    let charter = crank_control::Charter {
        name: "test".into(),
        id: 7,
        kernel: crank_kernel::Settings::new(1),
    };
    let map = crank_control::Map::found(charter, profiles.to_vec(), 1);
    let memo = crank_storage::Claim::new(folder.path()).unwrap().memo();
    let start = async |index: usize| {
        let (me, profile) = (crank_node::NodeId(index as u64 + 1), profiles[index].clone());
        let own = Incarnation::default().replaced(&profile.peer);
        let (successor, previous) = (Some(own.replaced(&profile.peer)), own.clone());
        let (map, memo, latest) = (map.clone(), memo.clone(), Default::default());
        let mut disk = Membership { me, profile, map, own, previous, latest, successor, memo };
        disk.take_place(&settings, (&ports[index], None)).await.unwrap();
    };
    tokio::select! {
        () = start(0) => {}
        () = start(1) => {}
        () = sleep(std::time::Duration::from_secs(60)) => panic!("each waits for the other"),
    }
}
