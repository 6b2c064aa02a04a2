//! How a node with no map gets one: by joining a cluster, or by founding it.
//!
//! It [knocks](knock) at every seed, and at any member that happens to dial it. A member answers with
//! the map and the node's number. Meanwhile it keeps a [lobby], where it hears the knocks of others.
//!
//! Empty folders do not tell a first start from one without the disks, so founding takes `crank init`. The
//! first seed obeys it only once every seed, and enough nodes in all, have waited in its lobby together for
//! three seconds, and no member has called on any of them. So not even that command founds a second cluster
//! while any seed has its disk, or is merely down, or while a member of the first can reach a seed.

mod address;
pub mod clearance;
pub mod identify;
pub mod knock;
mod lobby;
mod membership;
mod readdress;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crank_control::Map;
use crank_node::NodeId;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{Instant, interval_at, sleep};

pub use self::address::check_newcomer;
use self::knock::{Knock, Purpose, Reception};
pub use self::lobby::Lobby;
pub use self::membership::{Membership, dismissal, profile};
pub use self::readdress::readdress;
use crate::cluster::trust::Trust;
use crate::http::Waiting;
use crate::peer::{PeerError, Socket};
use crate::restoring::note_origin;
use crate::timeouts::join::{PAUSE_MAX, PAUSE_MIN, PROGRESS_PAUSE, STAGGER, WARNING_PAUSE};
use crate::{Settings, StartError, listen};

/// Members that are knocked at besides the seeds.
const CALLERS_MAX: usize = 8;

/// Returns once this node has a number and a map, or every seed has refused it. Says too whether
/// another disk has had that number.
async fn join(
    settings: &Settings,
    ours: Knock,
    (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
    http: &mut Option<TcpSocket>,
) -> Result<(NodeId, Map, bool), StartError> {
    let dialled = settings.seeds.iter().map(|seed| settings.dial(seed));
    let reachable = address::check_reachable(&ours.profile.peer, listener.local_addr()?, dialled);
    if let Some(doubt) = reachable.await.map_err(StartError::Settings)? {
        tracing::warn!("{doubt}");
    }
    if let Some(http) = http {
        let apart = address::check_not_http(&settings.seeds, http.local_addr()?);
        apart.await.map_err(StartError::Settings)?;
    }
    let others = settings.seeds.iter().filter(|seed| **seed != ours.profile.peer);
    let seeds: Vec<_> = others.cloned().collect();
    let lobby = Arc::new(Lobby::new(settings, ours.clone(), trust.cloned()));
    // The port stays closed if no `crank init` is to come, or the node has no certificate to show yet.
    let takes_init = !settings.auto_init && trust.is_none_or(|it| it.is_issuer());
    let http = http.take_if(|_| takes_init).map(listen::open).transpose()?;
    let mut answering = std::pin::pin!(async {
        let Some(http) = http else { return std::future::pending().await };
        let hosts = settings.security.hosts_with(&ours.profile.url);
        Waiting::new(Arc::clone(&lobby), trust.cloned(), hosts).serve(http).await
    });
    let knock_after = async |pause, address: String| {
        sleep(pause).await;
        // A node that a member has called on stops offering to found a cluster.
        let is_blank = ours.is_blank && !lobby.was_called();
        let ours = Knock { is_blank, purpose: Purpose::JoinAt(address.clone()), ..ours.clone() };
        let is_vouched = |answering: &Socket| lobby.vouches_for(answering);
        let reception = tokio::select! {
            said = knock::at(settings.dial(&address), trust.map(Arc::as_ref), &ours, is_vouched) => said,
            () = lobby.until_called(), if ours.is_blank => Ok(Reception::Again),
        };
        (reception, pause, address)
    };
    let turns = (0..).map(|turn| STAGGER * turn).zip(seeds.iter().cloned());
    let mut knocks: FuturesUnordered<_> =
        turns.map(|(pause, seed)| knock_after(pause, seed)).collect();
    // What each last said, and whether that was a refusal.
    let mut heard: BTreeMap<String, (String, bool)> = BTreeMap::new();
    let mut callers = 0;

    let mut founding = std::pin::pin!(lobby.found());
    let mut hosting = std::pin::pin!(Arc::clone(&lobby).host(listener));
    let mut progress = interval_at(Instant::now() + PROGRESS_PAUSE, PROGRESS_PAUSE);
    let (mut told, mut warned) = (String::new(), Instant::now());
    loop {
        tokio::select! {
            never = &mut hosting => match never {},
            never = &mut answering => match never {},
            (map, now_ms) = &mut founding => return Ok((NodeId(1), note_origin(settings, map, now_ms).await?, false)),
            address = lobby.caller(callers) => {
                callers += 1;
                if !seeds.contains(&address) {
                    knocks.push(knock_after(Duration::ZERO, address));
                }
            }
            Some((reception, pause, address)) = knocks.next() => {
                let longer = (pause * 2).clamp(PAUSE_MIN, PAUSE_MAX);
                let (said, is_refusal, pause) = match reception {
                    Ok(Reception::Welcome(node, map, is_known)) => return Ok((node, *map, is_known)),
                    Ok(Reception::Again | Reception::Noted(_) | Reception::Founding) => ("it has no cluster yet".to_owned(), false, Duration::ZERO),
                    Ok(Reception::Later(why)) => (why, false, longer),
                    Ok(Reception::Refused(why) | Reception::Succeeded(why)) | Err(PeerError::Stranger(why)) => (why, true, longer),
                    Err(error) => (error.to_string(), false, longer),
                };
                heard.insert(address.clone(), (said, is_refusal));
                lobby.note_answers(recount(&heard));
                let refuses = |seed| heard.get(seed).is_some_and(|(_, is_refusal)| *is_refusal);
                if is_refusal && !seeds.is_empty() && seeds.iter().all(refuses) {
                    return Err(StartError::Refused(recount(&heard)));
                }
                knocks.push(knock_after(pause, address));
            }
            _ = progress.tick() => {
                // Not at once: a cluster that exists welcomes a node under any name.
                lobby.check_name().map_err(StartError::Settings)?;
                let words = format!("waiting to join: {}", lobby.describe());
                if warned.elapsed() >= WARNING_PAUSE {
                    warned = Instant::now();
                    tracing::warn!("{words}");
                } else if words != told {
                    tracing::info!("{words}");
                }
                told = words;
            }
        }
    }
}

fn recount(heard: &BTreeMap<String, (String, bool)>) -> String {
    heard.iter().map(|(address, (said, _))| format!("\n  {address}: {said}")).collect()
}
