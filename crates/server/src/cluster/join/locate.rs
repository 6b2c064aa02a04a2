//! How a node that starts finds out where its own number runs. No question changes anything on those that answer.
//!
//! ```text
//! starter ── Locate ───▶ a member ── Identify ──▶ the address at which that member dials the node
//! starter ◀─ Location ──
//! ```

use crank_node::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::roll_call::{Roll, RollCall};
use crate::Settings;
use crate::cluster::control::{Control, Incarnation};
use crate::cluster::trust::{self, Trust};
use crate::peer::handshake::{self, Greeting};
use crate::peer::{PeerError, connect, within};
use crate::timeouts::join_original::IDENTIFY_LIMIT;

const ANSWER_BYTES_MAX: usize = 4096;
/// A roll has up to two addresses for each node.
const ROLL_BYTES_MAX: usize = 4 << 20;

/// A node of a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeName {
    /// The id in its cluster's charter.
    pub cluster: u64,
    pub node: NodeId,
}

/// The answer to [`Greeting::Locate`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
    /// The process that answers is that node.
    Here,
    /// The member has this address for it, and has not called there.
    ListedAt(String),
    Unknown,
    /// The member has just reached it there.
    RunsAt(String),
    /// This is the latest start that the member knows of, and the node does not answer at its address.
    LastSeen(Incarnation),
}

impl NodeName {
    /// That of a running node.
    pub fn of(control: &Control) -> Self {
        Self { cluster: control.map().charter().id, node: control.incarnations.me }
    }

    /// What a running node says of this one.
    pub async fn locate(self, control: &Control, dialler: Dialler<'_>) -> Location {
        let own = Self::of(control);
        if self.cluster != own.cluster {
            return Location::Unknown;
        } else if self == own {
            return Location::Here;
        }
        let Some(latest) = control.incarnations.of(self.node) else {
            let listed = control.incarnations.address(&control.map(), self.node);
            return listed.map_or(Location::Unknown, Location::ListedAt);
        };
        let found = dialler.ask::<Self>(self.node, &latest.address, Greeting::Identify(own));
        match within(IDENTIFY_LIMIT, found).await {
            Ok(found) if found == self => Location::RunsAt(latest.address),
            _ => Location::LastSeen(latest),
        }
    }
}

/// Puts one question on a connection of its own.
#[derive(Clone, Copy)]
pub struct Dialler<'a> {
    pub settings: &'a Settings,
    pub trust: Option<&'a Trust>,
}

impl Dialler<'_> {
    pub async fn ask<T: DeserializeOwned>(
        self,
        node: NodeId,
        address: &str,
        question: Greeting,
    ) -> Result<T, PeerError> {
        let tcp = connect(self.settings.dial(address)).await?;
        let mut stream = trust::call(self.trust, tcp, node).await?;
        handshake::say(&mut stream, &question).await?;
        handshake::hear(&mut stream, ANSWER_BYTES_MAX).await
    }

    /// Asks who is at an address.
    pub async fn call_roll(self, address: &str, call: RollCall) -> Result<Option<Roll>, PeerError> {
        let tcp = connect(self.settings.dial(address)).await?;
        let mut stream = trust::call_any(self.trust, tcp).await?;
        handshake::say(&mut stream, &Greeting::RollCall(call)).await?;
        handshake::hear(&mut stream, ROLL_BYTES_MAX).await
    }
}
