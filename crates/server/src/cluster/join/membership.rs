//! Who a node is: what its folder remembers, or else what a cluster tells it.
//!
//! A folder cannot tell whether it is the node's own, a backup or a clone. So it never guesses:
//!
//! - It starts only at its node's address, and only once a call to that address has reached this process.
//! - That address changes only by an operator's order, which bars the folder at the old one.
//! - If another disk has been the node since, this one may take the place back, as an empty disk could. What it
//!   holds is still of use, but it is marked as damaged until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use crank_control::{Charter, Map, Profile};
use crank_kernel::KernelId;
use crank_node::{NodeId, SavedLog};
use crank_storage::{Claim, Folder, FolderError, Identity, Log, Memo};
use futures_util::future::join_all;
use tokio::net::{TcpListener, TcpSocket};

use super::address::own_address;
use super::identify::Process;
use super::knock::{self, Knock, Member, Purpose, Reception};
use crate::cluster::control::{Incarnation, Latest};
use crate::cluster::trust::Trust;
use crate::peer::within;
use crate::timeouts::join_identify::MOVE_PATIENCE;
use crate::{Settings, StartError};

/// How many members are asked about a move, besides the seeds.
const INFORMANTS_MAX: usize = 8;

/// A node's place in its cluster.
pub struct Membership {
    pub me: NodeId,
    pub profile: Profile,
    pub map: Map,
    /// This start of the node.
    pub own: Incarnation,
    /// The latest start of each node that the disk knows of.
    pub latest: Latest,
    /// Another disk has been the node since this one last ran.
    was_replaced: bool,
    /// Its folder had no map, so it has this one from a member or as a founder.
    pub has_just_joined: bool,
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
        let has_just_joined = Option::is_none(&remembered);
        let (me, map, last, latest): (NodeId, Map, Incarnation, Latest) = match remembered {
            Some(remembered) => remembered,
            None => {
                let (shape, own, purpose) = (settings.shape(), profile.clone(), Purpose::Visit);
                let knock =
                    Knock { shape, profile: own, is_blank, member: None, purpose, clock_ms: 0 };
                let (me, map, is_replacement) = super::join(settings, knock, port, http).await?;
                let first = Incarnation::first_at(&profile.peer);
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
        let mut known = latest.get(&me).unwrap_or(&last).clone();
        let mut membership = Self {
            me,
            profile,
            map,
            own: last.clone(),
            latest,
            was_replaced: false,
            has_just_joined,
            memo,
        };
        if known.address != membership.profile.peer {
            known = known.max(membership.ask_for_move(settings, port.1).await);
        }
        if known.address != membership.profile.peer {
            return Err(dismissal(me, settings, &known));
        }
        membership.was_replaced = known != last && !known.is_vacancy();
        membership.own = if membership.was_replaced { known.replaced() } else { known.restarted() };
        membership.latest.insert(me, membership.own.clone());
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

    /// The latest that the members know of this node. An operator may have moved it while it was stopped.
    async fn ask_for_move(&self, settings: &Settings, trust: Option<&Arc<Trust>>) -> Incarnation {
        let ours = Knock {
            shape: settings.shape(),
            profile: self.profile.clone(),
            is_blank: false,
            member: Some(Member { cluster: self.map.charter().id, node: self.me }),
            purpose: Purpose::Locate,
            clock_ms: 0,
        };
        let others = self.map.nodes().filter(|(node, _)| *node != self.me).take(INFORMANTS_MAX);
        let addresses = others.map(|(node, listed)| {
            self.latest.get(&node).map_or(&listed.profile.peer, |it| &it.address)
        });
        let addresses = addresses.chain(&settings.seeds).filter(|it| **it != self.profile.peer);
        let ask = async |address: &String| {
            let said = knock::at(settings.dial(address), trust.map(Arc::as_ref), &ours, |_| false);
            match within(MOVE_PATIENCE, said).await {
                Ok(Reception::Noted(latest)) => latest,
                _ => None,
            }
        };
        let asked = BTreeSet::from_iter(addresses).into_iter().map(ask);
        join_all(asked).await.into_iter().flatten().max().unwrap_or_default()
    }

    /// Returns once the node's address is known to lead to this process, and saves this start.
    pub async fn take_place(
        &self,
        settings: &Settings,
        (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
    ) -> Result<(), StartError> {
        let own = Process { cluster: self.map.charter().id, node: self.me, boot: self.own.boot };
        own.claim_address(&self.profile.peer, settings, (listener, trust.map(Arc::as_ref))).await?;
        if !self.was_replaced {
            // This also mends a copy that is damaged. It can wait if the disk is full.
            let _ = self.save();
        }
        Ok(())
    }

    /// If the disk was replaced, marks its logs as lacking what its successor has promised. Only then is
    /// its start saved, so that no crash can leave it in its place without the marks.
    pub fn mark_if_replaced(
        &self,
        log: &mut Log,
        saved: &mut BTreeMap<KernelId, SavedLog>,
    ) -> Result<(), StartError> {
        if !self.was_replaced {
            return Ok(());
        }
        tracing::warn!("another disk has been node {}, so this one counts as damaged", self.me);
        let marks: Vec<_> = saved.iter_mut().filter_map(|(&id, it)| it.mark_damaged(id)).collect();
        log.write(&marks).map_err(StartError::storage)?;
        Ok(self.save()?)
    }

    fn save(&self) -> io::Result<()> {
        self.memo.write(&(self.me, &self.map, &self.own, &self.latest))
    }
}

/// Why a process stops, or does not start, whose node has another address.
pub fn dismissal(me: NodeId, settings: &Settings, latest: &Incarnation) -> StartError {
    StartError::Dismissed(format!(
        "the address of node {me} is {}, and {} starts only there; to change that, \
         run `crank nodes move {me} HOST:PORT`, and start the node while a seed is up; an empty \
         folder joins as a new node; to try a backup, give an export to `crank dev --restore`",
        latest.address,
        settings.data_dir.display()
    ))
}
