//! Keeps a copy of a data folder from displacing a node that still runs.
//!
//! A folder that starts at a new address may have moved, or may be a backup that someone is trying. Peers hear only
//! the later start, so a copy would stop the original. Therefore it first looks for the original: at the address
//! that its map lists, and wherever the seeds and some other members last saw it. The question changes nothing
//! on those that answer.
//!
//! An original that does not answer counts as gone. That is safe, because incarnations bar it if it returns.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_node::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use super::Membership;
use crate::cluster::control::Control;
use crate::cluster::trust::{self, Trust};
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, connect, within};
use crate::{Settings, StartError};

/// How many members are asked where the node is, seeds first.
const INFORMANTS_MAX: usize = 8;
const ANSWER_BYTES_MAX: usize = 4096;

/// A starting node asks where its own number runs.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Locate {
    cluster: u64,
    pub node: NodeId,
}

/// The answer to [`Locate`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
    /// The process that answers is that node.
    Here,
    LastSeenAt(String),
    Unknown,
}

impl Locate {
    /// What a running node says.
    pub fn answer(self, control: &Control) -> Location {
        let (map, incarnations) = (control.map(), &control.incarnations);
        if self.cluster != map.charter().id {
            Location::Unknown
        } else if self.node == incarnations.me {
            Location::Here
        } else {
            incarnations.address(&map, self.node).map_or(Location::Unknown, Location::LastSeenAt)
        }
    }
}

impl Membership {
    /// Fails if this folder is at a new address, and its node still runs at another.
    pub async fn check_original_is_gone(
        &self,
        settings: &Settings,
        (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
    ) -> Result<(), StartError> {
        // Nodes that have swapped addresses ask each other, and must not wait for the answer.
        let hang_up = async {
            loop {
                drop(accept(listener).await);
            }
        };
        let original = tokio::select! {
            biased;
            found = self.find_original(settings, trust.map(Arc::as_ref)) => found,
            never = hang_up => never,
        };
        let Some(address) = original else { return Ok(()) };
        Err(StartError::Dismissed(format!(
            "node {} still runs at {address}, and {} is a copy of its data; to move the node, stop \
             it there first; to try a backup, use a network that cannot reach the live cluster, or \
             give an export to --restore",
            self.me,
            settings.data_dir.display()
        )))
    }

    async fn find_original(&self, settings: &Settings, trust: Option<&Trust>) -> Option<String> {
        let listed = self.map.node(self.me)?.profile.peer.clone();
        if listed == self.profile.peer {
            return None;
        }
        let question = Locate { cluster: self.map.charter().id, node: self.me };
        let ask = async |node, address: &str| {
            let exchange = async {
                let tcp = connect(settings.dial(address)).await?;
                let mut stream = trust::call(trust, tcp, node).await?;
                handshake::say(&mut stream, &Greeting::Locate(question)).await?;
                handshake::hear(&mut stream, ANSWER_BYTES_MAX).await
            };
            within(HANDSHAKE_LIMIT, exchange).await.unwrap_or(Location::Unknown)
        };

        let others = self.map.nodes().filter(|&(node, _)| node != self.me);
        let mut others: Vec<_> = others.map(|(node, it)| (node, &it.profile.peer)).collect();
        others.sort_by_key(|(_, address)| !settings.seeds.contains(address));
        others.truncate(INFORMANTS_MAX);
        let mut addresses = BTreeSet::from([listed]);
        for answer in join_all(others.iter().map(|&(node, address)| ask(node, address))).await {
            if let Location::LastSeenAt(address) = answer {
                addresses.insert(address);
            }
        }
        let answers = join_all(addresses.iter().map(|address| ask(self.me, address))).await;
        addresses.into_iter().zip(answers).find(|(_, it)| *it == Location::Here).map(|it| it.0)
    }
}
