//! The join exchange, on a connection of its own to the peer port.
//!
//! ```text
//! newcomer ── Knock ─────▶ any member
//! newcomer ◀─ Reception ── that member
//! ```
//!
//! A node whose address is in the map is welcomed from the member's own copy, so a lost disk can be
//! replaced while the control plane is down. Only a new node needs the map to be amended.

use crank_control::{Charter, Map, Profile};
use crank_kernel::Code;
use crank_node::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::time::timeout;

use crate::Shape;
use crate::cluster::control::{Control, Incarnation, Unamended};
use crate::cluster::trust::{self, Trust};
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, PeerError, Socket, connect, is_removed, within};
use crate::restoring::predecessors;
use crate::timeouts::join_identify::MAP_PATIENCE;
use crate::timeouts::join_knock::PATIENCE;

/// A map of a thousand nodes takes about a hundred kilobytes.
const RECEPTION_BYTES_MAX: usize = 32 << 20;

/// A node asks to be let in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Knock {
    /// The cluster that it was told to join, or to found.
    pub shape: Shape,
    pub profile: Profile,
    /// Its folder has never belonged to a cluster, and no member has called on it. So it may found one.
    pub is_blank: bool,
    /// It is a member already, and is not to be admitted.
    pub member: Option<Member>,
    pub purpose: Purpose,
    /// Its clock. [`at`] sets it.
    pub clock_ms: u64,
}

/// What a knock is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Purpose {
    /// Nothing beyond the knock itself.
    Visit,
    /// The caller waits to join, and knows the other by this address.
    JoinAt(String),
    /// The caller passes `crank init` on to the first seed.
    Init,
    /// The caller has a member's folder, and asks whether that member was moved.
    Locate,
}

/// A member that calls on a seed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Member {
    /// The id in its cluster's charter.
    pub cluster: u64,
    pub node: NodeId,
}

/// What it is told.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reception {
    /// It is this node of this cluster. The flag says whether another disk has been that node.
    Welcome(NodeId, Box<Map>, bool),
    /// Its call is noted. This is the latest that is known of its node.
    Noted(Option<Incarnation>),
    /// The other had no cluster when it came, and may have now.
    Again,
    /// It cannot be let in just now.
    Later(String),
    /// It cannot be let in as it is.
    Refused(String),
    /// The first seed founds the cluster, as it was asked to.
    Founding,
    /// The caller's cluster was restored as the one of this name.
    Succeeded(String),
}

/// The newcomer's side. A node that lacks the authority's key can welcome it only if `is_vouched` says so.
pub async fn at(
    address: &str,
    trust: Option<&Trust>,
    knock: &Knock,
    is_vouched: impl Fn(&Socket) -> bool,
) -> Result<Reception, PeerError> {
    let mut stream = within(HANDSHAKE_LIMIT, trust::apply(trust, connect(address).await?)).await?;
    let exchange = async {
        let knock = Knock { clock_ms: crank_trust::now_ms(), ..knock.clone() };
        handshake::say(&mut stream, &Greeting::Knock(knock)).await?;
        handshake::hear(&mut stream, RECEPTION_BYTES_MAX).await
    };
    let reception = within(PATIENCE, exchange).await?;
    // Whoever else answers may be a node that was removed.
    let is_doubtful = trust.is_some() && !stream.is_issuers();
    match reception {
        Reception::Noted(_) | Reception::Succeeded(_) if is_doubtful => Ok(Reception::Again),
        Reception::Welcome(..) if is_doubtful && !is_vouched(&stream) => Ok(Reception::Later(
            "it has shown neither the authority's key nor the current join secret".to_owned(),
        )),
        reception => Ok(reception),
    }
}

/// The other side, once it has heard the knock and made up its mind.
pub async fn answer(stream: &mut (impl AsyncWrite + Unpin), reception: &Reception) {
    // A newcomer that has gone will knock again.
    let _ = within(PATIENCE, handshake::say(stream, reception)).await;
}

/// What a member says to a knock.
pub async fn receive(control: &Control, knock: &Knock) -> Reception {
    let Knock { shape, profile, member, purpose, .. } = knock;
    let mut map = control.map();
    let charter = map.charter();
    if let Some(Member { cluster, .. }) = member {
        let theirs = Charter { name: shape.name.clone(), id: *cluster, ..charter.clone() };
        if predecessors(&map).iter().any(|it| it.cluster == theirs.to_string()) {
            return Reception::Succeeded(charter.to_string());
        }
    }
    if (&shape.name, &shape.kernel.for_cluster(&charter.kernel)) != (&charter.name, &charter.kernel)
    {
        let theirs =
            Shape { name: charter.name.clone(), kernel: charter.kernel.clone(), ..shape.clone() };
        return Reception::Refused(format!("it belongs to {theirs}, and this node is for {shape}"));
    }
    if let Err(problem) = map.check_profile(profile) {
        return Reception::Refused(problem.detail);
    }
    let incarnations = &control.incarnations;
    match member {
        Some(Member { cluster, .. }) if *cluster != charter.id => {
            return Reception::Refused(format!("it belongs to {charter}"));
        }
        Some(Member { node, .. }) if is_removed(&map, *node) => {
            return Reception::Refused(format!("node {node} was removed from the cluster"));
        }
        Some(Member { node, .. }) => {
            if matches!(purpose, Purpose::Locate) {
                // The order may be only a moment old.
                let _ = timeout(MAP_PATIENCE, control.latest()).await;
            }
            return Reception::Noted(incarnations.of(*node));
        }
        None => {}
    }
    if incarnations.node_at(&map, &profile.peer).is_none() {
        map = match control.amend(|map| map.admit(profile)).await {
            Ok(amended) => amended,
            Err(Unamended::Refused(problem)) if problem.code == Code::Conflict => {
                return Reception::Refused(problem.detail);
            }
            Err(error) => return Reception::Later(error.to_string()),
        };
    }
    match incarnations.node_at(&map, &profile.peer) {
        Some(node) => {
            Reception::Welcome(node, Box::new(Map::clone(&map)), incarnations.of(node).is_some())
        }
        None => Reception::Later(
            "the node at that address has just left it, or been removed".to_owned(),
        ),
    }
}
