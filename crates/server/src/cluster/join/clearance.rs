//! A node that starts finds out whether its cluster was given up meanwhile, before any of its replicas runs.
//!
//! Its store knows, and so does a peer that runs. A cluster that has no store hears it only from its successor, which
//! [keeps calling](crate::succession::call_on_predecessors) the old addresses. So its nodes wait for one such call.

use std::sync::Arc;

use crank_control::Map;
use crank_kernel::Generation;
use crank_storage::{SharedStore, Succession};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{spawn_blocking, unconstrained};
use tokio::time::{Instant, sleep};

use super::identify::Process;
use super::membership::Membership;
use crate::cluster::survey::SQUAD;
use crate::cluster::trust::{self, Trust};
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, connect, within};
use crate::succession::dismissal;
use crate::timeouts::join::WARNING_PAUSE;
use crate::timeouts::succession::{ASKING_PAUSE, SUCCESSORS_TURN};
use crate::{Settings, StartError, custody, generations};

/// How many peers are asked at once.
const INFORMANTS_MAX: usize = 8;
/// Callers that have yet to say anything.
const CALLS_MAX: usize = 256;
const ANSWER_BYTES_MAX: usize = 4096;

/// What has become of a node's generation.
enum Fate {
    GoesOn,
    /// The cluster of this name has taken its place. After a recovery, that is its own.
    Ended(String),
}

/// Returns once the node may start, and seals its folder first if its generation has ended.
pub async fn await_clearance(
    settings: &Settings,
    membership: &Membership,
    (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
) -> Result<(), StartError> {
    let (map, trust) = (&membership.map, trust.map(Arc::as_ref));
    if membership.has_just_joined || generations::is_in_recovery(&settings.data_dir) {
        return Ok(());
    }
    let store = custody::shared_store(settings, map)?.filter(|it| it.id().is_some());
    let answer = async {
        tokio::select! {
            biased;
            fate = ask_store(store) => fate,
            fate = ask_peers(settings, membership, trust) => fate,
        }
    };
    let fate = first_of(hear_successor(map, listener, trust), answer).await;
    let Fate::Ended(successor) = fate else { return Ok(()) };
    generations::seal_folder(&settings.data_dir).map_err(StartError::storage)?;
    dismissal(map, &successor).map_or(Ok(()), |why| Err(StartError::Dismissed(why)))
}

/// A successor's call that is waiting comes first. But callers may never cease, as at a seed of a large cluster. They then use up
/// all that the runtime allows a task in one turn, which would leave the answer's timers and sockets unread for ever.
async fn first_of<T>(call: impl Future<Output = T>, answer: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        fate = call => fate,
        fate = unconstrained(answer) => fate,
    }
}

async fn ask_store(store: Option<SharedStore>) -> Fate {
    let Some(store) = store else {
        sleep(SUCCESSORS_TURN).await;
        return Fate::GoesOn;
    };
    let mut warned: Option<Instant> = None;
    loop {
        let file = Succession::at(store.clone());
        match spawn_blocking(move || file.successor()).await.expect("it does not panic") {
            Ok(successor) => return successor.map_or(Fate::GoesOn, |it| Fate::Ended(it.cluster)),
            Err(error) if warned.is_none_or(|at| at.elapsed() >= WARNING_PAUSE) => {
                warned = Some(Instant::now());
                tracing::warn!(
                    "waiting for the shared store or a running peer, to learn whether this cluster was \
                     restored elsewhere ({error}); if it was not, start one node without --archive"
                );
            }
            Err(_) => {}
        }
        sleep(ASKING_PAUSE).await;
    }
}

async fn ask_peers(settings: &Settings, membership: &Membership, trust: Option<&Trust>) -> Fate {
    let Membership { me, map, latest, own, .. } = membership;
    let caller = Process { cluster: map.charter().id, node: *me, boot: own.boot };
    let ask = async |node, address: &str| {
        let question = async {
            let mut stream =
                trust::call(trust, connect(settings.dial(address)).await?, node).await?;
            handshake::say(&mut stream, &Greeting::Runs(caller)).await?;
            handshake::hear::<Option<Generation>>(&mut stream, ANSWER_BYTES_MAX).await
        };
        within(HANDSHAKE_LIMIT, question).await.ok().flatten()
    };
    // After a power cut all nodes ask, and none can answer.
    let squads = map.nodes().count().div_ceil(SQUAD) as u32;
    let mut questions = FuturesUnordered::new();
    loop {
        let others = map.nodes().filter(|(node, _)| node != me);
        for (node, listed) in others.sample(&mut rand::rng(), INFORMANTS_MAX) {
            questions
                .push(ask(node, latest.get(&node).map_or(&listed.profile.peer, |it| &it.address)));
        }
        let mut pause = std::pin::pin!(sleep(ASKING_PAUSE * squads));
        loop {
            tokio::select! {
                () = &mut pause => break,
                Some(answer) = questions.next() => match answer {
                    Some(theirs) if theirs == map.generation() => return Fate::GoesOn,
                    Some(theirs) if theirs.number > map.generation().number => {
                        return Fate::Ended(map.charter().to_string());
                    }
                    _ => {}
                },
            }
        }
    }
}

/// Hangs up on all other callers, who will call again.
async fn hear_successor(map: &Map, listener: &TcpListener, trust: Option<&Trust>) -> Fate {
    let hear = async |tcp: TcpStream| within(HANDSHAKE_LIMIT, handshake::open(trust, tcp)).await;
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            (tcp, _) = accept(listener), if calls.len() < CALLS_MAX => calls.push(hear(tcp)),
            Some(heard) = calls.next() => {
                if let Ok(Some((_, Greeting::Succeeds(notice)))) = heard
                    && notice.ends(map)
                {
                    return Fate::Ended(notice.new);
                }
            }
        }
    }
}

#[tokio::test]
async fn a_node_starts_although_its_callers_never_cease() {
    let callers = async {
        for _ in 0..100_000 {
            tokio::task::consume_budget().await;
        }
        "starved"
    };
    let (send, answer) = tokio::sync::oneshot::channel();
    send.send("answered").unwrap();
    assert_eq!(first_of(callers, async { answer.await.unwrap() }).await, "answered");
}
