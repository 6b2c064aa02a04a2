//! Who a node is: what its folder remembers, or else what a cluster tells it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use crank_control::{Charter, Map, Profile};
use crank_node::NodeId;
use crank_storage::{Claim, Folder, FolderError, Identity, Memo};
use tokio::net::{TcpListener, TcpSocket};

use super::address::own_address;
use super::knock::{self, Knock, Member, Purpose};
use crate::cluster::control::{Incarnation, Latest};
use crate::cluster::trust::Trust;
use crate::listen::accept;
use crate::peer::{HANDSHAKE_LIMIT, within};
use crate::{Settings, StartError};

/// A node's place in its cluster.
pub struct Membership {
    pub me: NodeId,
    pub profile: Profile,
    pub map: Map,
    /// This start of the node.
    pub own: Incarnation,
    /// The folder's start before this one.
    pub(crate) previous: Incarnation,
    /// The latest start of each node that the disk knows of.
    pub latest: Latest,
    /// What has taken this disk's place, as far as it knew when it started.
    pub(crate) successor: Option<Incarnation>,
    /// Holds all that.
    pub memo: Memo,
}

/// What this node says of itself, given where it listens.
pub async fn profile(
    settings: &Settings,
    for_peers: SocketAddr,
    for_clients: SocketAddr,
) -> Result<Profile, StartError> {
    for address in [for_peers, for_clients] {
        settings.security.check_exposure(address).map_err(StartError::Settings)?;
    }
    let scheme = settings.security.scheme();
    let peer = match &settings.advertise {
        Some(given) => given.clone(),
        None => own_address(&settings.seeds, for_peers).await?,
    };
    // A node that listens on every address is taken to be known to clients as it is to its peers.
    let url = settings.url.clone().unwrap_or_else(|| match peer.rsplit_once(':') {
        Some((host, _)) if for_clients.ip().is_unspecified() => {
            format!("{scheme}://{host}:{}", for_clients.port())
        }
        _ => format!("{scheme}://{for_clients}"),
    });
    let (zone, release) = (settings.zone.clone(), env!("CARGO_PKG_VERSION").to_owned());
    Ok(Profile { peer, url, zone, release, rules: crank_kernel::RULES })
}

/// Whether the address that a node is moving to leads to another process.
async fn is_taken(
    settings: &Settings,
    ours: &Knock,
    (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
) -> bool {
    let knocked =
        knock::at(settings.dial(&ours.profile.peer), trust.map(Arc::as_ref), ours, |_| false);
    let hang_up = async {
        loop {
            drop(accept(listener).await);
        }
    };
    tokio::select! {
        answer = within(HANDSHAKE_LIMIT * 3, knocked) => answer.is_ok(),
        never = hang_up => never,
    }
}

impl Membership {
    /// Needs nobody's help if the folder has a map, however old. A node that must wait may take `http` meanwhile.
    pub async fn establish(
        settings: &mut Settings,
        profile: Profile,
        claim: Claim,
        port: (&TcpListener, Option<&Arc<Trust>>),
        http: &mut Option<TcpSocket>,
    ) -> Result<(Self, Folder), StartError> {
        let (path, memo, is_blank) = (&settings.data_dir, claim.memo(), claim.is_blank());
        let failed = |error| StartError::storage(FolderError::Io(path.clone(), error));
        let remembered = memo.read().map_err(failed)?;
        let (me, map, last, latest): (NodeId, Map, Incarnation, Latest) = match remembered {
            Some(remembered) => remembered,
            None => {
                let (shape, own, purpose) = (settings.shape(), profile.clone(), Purpose::Visit);
                let knock =
                    Knock { shape, profile: own, is_blank, member: None, purpose, clock_ms: 0 };
                let (me, map, is_replacement) = super::join(settings, knock, port, http).await?;
                let first = Incarnation::default().replaced(&profile.peer);
                (me, map, Incarnation { is_replacement, ..first }, Latest::new())
            }
        };
        let foreign = |why| FolderError::Foreign(path.clone(), format!("cannot be used: {why}"));
        map.renew(me, &profile).map_err(|why| StartError::storage(foreign(why)))?;
        let charter = map.charter().clone();
        let kernel = settings.kernel.for_cluster(&charter.kernel);
        if std::mem::replace(&mut settings.kernel, kernel) != settings.kernel {
            let window_ms = settings.kernel.key_window_ms;
            let kept = format!(
                "this cluster was founded with --key-window-ms {window_ms}, and keeps that"
            );
            if settings.is_key_window_chosen {
                return Err(StartError::Settings(format!("{kept}: no flag can change it")));
            }
            tracing::warn!("{kept}");
        }
        if last.address != profile.peer {
            let member = Some(Member { cluster: charter.id, node: me, incarnation: last.clone() });
            let knock = Knock {
                shape: settings.shape(),
                profile: profile.clone(),
                is_blank: false,
                member,
                purpose: Purpose::Visit,
                clock_ms: 0,
            };
            if is_taken(settings, &knock, port).await {
                let why = format!("it is node {me}'s, and another node runs at {}", profile.peer);
                let error = FolderError::Foreign(path.clone(), format!("cannot be used: {why}"));
                return Err(StartError::storage(error));
            }
        }
        let membership = Self::after(last, me, profile, (map, latest), memo);
        // A founder must never have an identity without the map, which nobody else could give it.
        if is_blank {
            membership.save().map_err(failed)?;
        }
        let told = Charter { name: settings.cluster.clone(), ..charter };
        let identity =
            Identity { cluster: told.to_string(), node: me, settings: settings.kernel.clone() };
        let folder = claim.open(&identity).map_err(StartError::storage)?;
        Ok((membership, folder))
    }

    /// The start that follows the disk's last.
    fn after(
        last: Incarnation,
        me: NodeId,
        profile: Profile,
        (map, mut latest): (Map, Latest),
        memo: Memo,
    ) -> Self {
        let known = latest.get(&me).unwrap_or(&last).clone();
        let (own, successor) = match known == last {
            true => (known.restarted(&profile.peer), None),
            false => (last.clone(), Some(known)),
        };
        latest.insert(me, successor.clone().unwrap_or_else(|| own.clone()));
        Self { me, profile, map, own, previous: last, latest, successor, memo }
    }

    pub(super) fn save(&self) -> io::Result<()> {
        self.memo.write(&(self.me, &self.map, &self.own, &self.latest))
    }
}
