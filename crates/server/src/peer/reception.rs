//! Takes calls on the peer port, until the callers have said who they are.
//!
//! Anybody can call, and a handshake is costly. So the hosts of peers have an entrance of their own, which strangers cannot fill.
//! A machine that was cloned with its address, on another network, can call under a node's number. So a caller takes a node's place only if
//! the process that has it no longer answers at its address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::handshake::{self, Greeting, Hello};
use super::{NODE_MAX, PeerError, Peers, Socket, is_removed, within};
use crate::cluster::control::Incarnation;
use crate::cluster::join::identify::Process;
use crate::cluster::join::knock;
use crate::listen::{accept, open_files_max};
use crate::porch::Porch;
use crate::succession::give_way;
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
                self.askers.answer(stream, inquiry, &self.desk.control).await?;
                Ok(None)
            }
            Greeting::Identify(_) => {
                within(HANDSHAKE_LIMIT, handshake::say(&mut stream, &self.process())).await?;
                Ok(None)
            }
            Greeting::Runs(caller) => {
                let generations = self.desk.control.generations();
                let runs = caller.cluster == self.hello.charter.id && !generations.is_sealed();
                let answer = runs.then_some(self.hello.generation);
                within(HANDSHAKE_LIMIT, handshake::say(&mut stream, &answer)).await?;
                Ok(None)
            }
            Greeting::Succeeds(notice) => {
                if notice.ends(&self.desk.control.map())
                    && let Some(why) = give_way(&self.desk.control, &notice.new).await
                {
                    self.dismiss(why);
                }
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
                self.check_place_is_free(theirs.node, &theirs.incarnation).await?;
                self.admit(&theirs).await?;
                Ok(Some((stream, theirs)))
            }
        }
    }

    /// Fails if a caller would displace a process that still answers.
    async fn check_place_is_free(
        &self,
        node: crank_node::NodeId,
        theirs: &Incarnation,
    ) -> Result<(), PeerError> {
        let control = &self.desk.control;
        let Some(holder) = control.incarnations.of(node).filter(|it| it < theirs) else {
            return Ok(());
        };
        if self.copies.lock().get(&node) == Some(&theirs.boot) {
            return Err(PeerError::Copy);
        }
        let (own, address) = (self.process(), self.settings.dial(&holder.address));
        let caller = Process { node, boot: theirs.boot, ..own };
        if !caller.has_double_at(address, own, self.trust.as_deref()).await {
            return Ok(());
        }
        // Or it would step in as soon as the node restarts. It is still heard if that address comes to lead to it.
        self.copies.lock().insert(node, theirs.boot);
        Err(PeerError::Copy)
    }

    fn process(&self) -> Process {
        let Hello { charter, node, incarnation, .. } = &self.hello;
        Process { cluster: charter.id, node: *node, boot: incarnation.boot }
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

#[test]
fn a_caller_does_not_displace_a_process_that_answers_and_is_not_believed_of_others() {
    use crank_node::NodeId;

    use super::tests::{pair, successor_of};

    let [two, original] = pair();
    original.runtime.block_on(original.asks(2));
    let (copy, copy_of_two) = (successor_of(&original), successor_of(&two));
    let (ours, theirs) = (&two.peers.hello.incarnation, original.peers.hello.incarnation.clone());
    let is_turned_away = |incarnation: &Incarnation| {
        let knows = Some(copy_of_two.peers.hello.incarnation.clone());
        let hello =
            Hello { incarnation: incarnation.clone(), knows, ..copy.peers.hello_to(NodeId(2)) };
        copy.runtime.block_on(async {
            let mut tcp = TcpStream::connect(&ours.address).await.unwrap();
            handshake::call(&mut tcp, &hello, NodeId(2)).await.unwrap();
            tokio::io::AsyncReadExt::read_u8(&mut tcp).await.unwrap_err();
        });
        assert!(two.control.incarnations.may_hear(NodeId(3), &theirs));
    };
    is_turned_away(&copy.peers.hello.incarnation);
    is_turned_away(&Incarnation::default());
    drop(original);
    is_turned_away(&copy.peers.hello.incarnation);
}
