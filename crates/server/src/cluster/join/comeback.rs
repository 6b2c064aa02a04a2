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

use super::{CALLS_MAX, Membership};
use crate::cluster::control::{Control, Incarnation, Incarnations};
use crate::cluster::trust::Trust;
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, within};
use crate::runtime::inbox::Inbox;
use crate::timeouts::join_comeback::ELSEWHERE_PATIENCE;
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
        loop {
            tokio::select! {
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
        tracing::warn!("node {me} is dialled here, so this disk takes its place as a damaged one");
        self.own = successor.replaced(&address);
        self.latest.insert(me, self.own.clone());
        Ok(())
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
