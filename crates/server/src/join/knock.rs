//! The join exchange, on a connection of its own to the peer port.
//!
//! ```text
//! newcomer ── Knock ─────▶ any member
//! newcomer ◀─ Reception ── that member
//! ```
//!
//! A node whose address is in the map is welcomed from the member's own copy, so a lost disk can be
//! replaced while the control plane is down. Only a new node needs the map to be amended.

use std::time::Duration;

use crank_control::{Map, Profile};
use crank_kernel::Code;
use crank_node::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;

use crate::Shape;
use crate::control::{Control, Move, Unamended};
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, PeerError, connect, is_removed, within};
use crate::trust::{self, Trust};

/// Longer than a lobby keeps anyone waiting, and than an amendment takes.
const PATIENCE: Duration = Duration::from_secs(30);
/// A map of a thousand nodes takes about a hundred kilobytes.
const RECEPTION_BYTES_MAX: usize = 32 << 20;

/// A node asks to be let in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Knock {
    /// The cluster that it was told to join, or to found.
    pub shape: Shape,
    pub profile: Profile,
    /// Its folder has never belonged to a cluster. Otherwise it has only lost its map.
    pub is_blank: bool,
    /// It is a member already, and only comes to say that it has a new address.
    pub moved: Option<Move>,
}

/// What it is told.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reception {
    /// It is this node of this cluster.
    Welcome(NodeId, Box<Map>),
    /// Its move is noted, and these are all that the member knows of.
    Moves(Vec<Move>),
    /// The other had no cluster when it came, and may have now.
    Again,
    /// It cannot be let in just now.
    Later(String),
    /// It cannot be let in as it is.
    Refused(String),
}

/// The newcomer's side.
pub async fn at(
    address: &str,
    trust: Option<&Trust>,
    knock: &Knock,
) -> Result<Reception, PeerError> {
    let mut stream = within(HANDSHAKE_LIMIT, trust::apply(trust, connect(address).await?)).await?;
    let exchange = async {
        handshake::say(&mut stream, &Greeting::Knock(knock.clone())).await?;
        handshake::hear(&mut stream, RECEPTION_BYTES_MAX).await
    };
    within(PATIENCE, exchange).await
}

/// The other side, once it has heard the knock and made up its mind.
pub async fn answer(stream: &mut (impl AsyncWrite + Unpin), reception: &Reception) {
    // A newcomer that has gone will knock again.
    let _ = within(PATIENCE, handshake::say(stream, reception)).await;
}

/// What a member says to a knock.
pub async fn receive(control: &Control, Knock { shape, profile, moved, .. }: &Knock) -> Reception {
    let mut map = control.map();
    let charter = map.charter();
    if (&shape.name, &shape.kernel) != (&charter.name, &charter.kernel) {
        let theirs =
            Shape { name: charter.name.clone(), kernel: charter.kernel.clone(), ..shape.clone() };
        return Reception::Refused(format!("it belongs to {theirs}, and this node is for {shape}"));
    }
    if let Err(problem) = map.policy().check_rules(profile) {
        return Reception::Refused(problem.detail);
    }
    match moved {
        Some(Move { node, .. }) if is_removed(&map, *node) => {
            return Reception::Refused(format!("node {node} was removed from the cluster"));
        }
        Some(_) => return Reception::Moves(control.moves.exchange(&map, moved.clone())),
        None => {}
    }
    if map.node_at(&profile.peer).is_none() {
        map = match control.amend(|map| map.admit(profile)).await {
            Ok(amended) => amended,
            Err(Unamended::Refused(problem)) if problem.code == Code::Conflict => {
                return Reception::Refused(problem.detail);
            }
            Err(error) => return Reception::Later(error.to_string()),
        };
    }
    match map.node_at(&profile.peer) {
        Some(node) => Reception::Welcome(node, Box::new(Map::clone(&map))),
        None => Reception::Later("it was removed as soon as it was admitted".to_owned()),
    }
}
