//! Takes calls on the peer port, until the callers have said who they are.
//!
//! Anybody can call, and a handshake is costly. So the hosts of peers have an entrance of their own, which strangers cannot fill.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::handshake::{self, Greeting, Hello};
use super::{NODE_MAX, PeerError, Peers, Socket, is_removed, within};
use crate::cluster::join::knock;
use crate::cluster::join::locate::{Dialler, NodeName};
use crate::listen::{accept, open_files_max};
use crate::porch::Porch;
use crate::timeouts::peer::{COMPLAINT_PAUSE, HANDSHAKE_LIMIT};

/// Callers at one entrance that have yet to say who they are, or to be told.
const HANDSHAKES_MAX: usize = 4096;

struct Entrance {
    porch: Arc<Porch>,
    /// A caller that has lost its seat has its socket until its task next runs.
    sockets: Arc<Semaphore>,
    runtime: Handle,
}

impl Entrance {
    fn new(runtime: Handle) -> Self {
        let seats = HANDSHAKES_MAX.min(open_files_max() / 16);
        Self { porch: Porch::new(seats), sockets: Arc::new(Semaphore::new(2 * seats)), runtime }
    }
}

impl Peers {
    pub(super) async fn listen(self: Arc<Self>, listener: TcpListener, greetings: [Handle; 2]) {
        let [for_strangers, for_peers] = greetings.map(Entrance::new);
        for (node, member) in self.desk.control.map().nodes() {
            let address = member.profile.peer.parse::<SocketAddr>();
            self.hosts.lock().extend(address.map(|it| (node, it.ip().to_canonical())));
        }
        loop {
            let (tcp, caller) = accept(&listener).await;
            let host = caller.ip().to_canonical();
            let is_known = self.hosts.lock().values().any(|it| *it == host);
            let Entrance { porch, sockets, runtime } =
                if is_known { &for_peers } else { &for_strangers };
            // To wait for room would keep the other entrance's callers waiting too.
            let Ok(socket) = Arc::clone(sockets).try_acquire_owned() else { continue };
            let (peers, mut seat) = (Arc::clone(&self), porch.enter());
            runtime.spawn(async move {
                let greeted = tokio::select! {
                    greeted = peers.greet(tcp) => greeted,
                    () = seat.lost() => Err(PeerError::Silent),
                };
                drop((seat, socket));
                match greeted {
                    Ok(Some((stream, theirs))) => {
                        peers.hosts.lock().insert(theirs.node, host);
                        let (by_lower_id, runtime) =
                            (theirs.node < peers.hello.node, peers.runtime.clone());
                        runtime
                            .spawn(async move { peers.serve(stream, theirs, by_lower_id).await });
                    }
                    Ok(None) => {}
                    Err(error) => peers.complain(caller, &error),
                }
            });
        }
    }

    /// Nothing if the caller only wanted to join, or something of the issuer.
    async fn greet(&self, tcp: TcpStream) -> Result<Option<(Socket, Hello)>, PeerError> {
        let opening = handshake::open(self.trust.as_deref(), tcp);
        let Some((mut stream, greeting)) = within(HANDSHAKE_LIMIT, opening).await? else {
            return Ok(None);
        };
        match greeting {
            Greeting::Knock(knock) => {
                knock::answer(&mut stream, &knock::receive(&self.desk.control, &knock).await).await;
                Ok(None)
            }
            Greeting::Inquiry(inquiry) => {
                within(HANDSHAKE_LIMIT, inquiry.answer(&mut stream, &self.desk.control.map()))
                    .await?;
                Ok(None)
            }
            Greeting::Identify(_) => {
                let name = NodeName::of(&self.desk.control);
                within(HANDSHAKE_LIMIT, handshake::say(&mut stream, &name)).await?;
                Ok(None)
            }
            Greeting::Locate(caller) => {
                let dialler = Dialler { settings: &self.settings, trust: self.trust.as_deref() };
                let location = caller.locate(&self.desk.control, dialler).await;
                within(HANDSHAKE_LIMIT, handshake::say(&mut stream, &location)).await?;
                Ok(None)
            }
            Greeting::Peer(theirs) if theirs.node > NODE_MAX => {
                Err(PeerError::Stranger(format!("no cluster has a node {}", theirs.node)))
            }
            Greeting::Peer(theirs) => {
                let checked = self.check_membership(&stream, &theirs).await;
                let dismisses = is_removed(&self.desk.control.map(), theirs.node);
                if !dismisses {
                    checked?;
                }
                let ours = Hello { dismisses, ..self.hello_to(theirs.node) };
                within(HANDSHAKE_LIMIT, handshake::answer(&mut stream, &ours, &theirs)).await?;
                self.admit(&theirs).await?;
                Ok(Some((stream, theirs)))
            }
        }
    }

    fn complain(&self, caller: SocketAddr, error: &PeerError) {
        self.metrics.peer_connections_refused.add(1);
        // A port scan or a health check hangs up without a word, which is nobody's mistake.
        if matches!(error, PeerError::Io(_)) {
            return;
        }
        let mut last = self.last_complaint.lock();
        if last.is_none_or(|last| last.elapsed() >= COMPLAINT_PAUSE) {
            *last = Some(Instant::now());
            tracing::warn!("turned away {caller} on the peer port: {error}");
        }
    }
}

#[test]
fn peers_are_greeted_while_the_thread_for_strangers_is_busy() {
    let never_runs = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let [two, _three] = super::tests::pair_with(Some(never_runs.handle()));
    two.runtime.block_on(two.asks(3));
}
