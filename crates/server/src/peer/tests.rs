use std::sync::mpsc;

use crank_control::{Charter, Profile, Version};
use crank_kernel::{Optimize, Sandbox};
use crank_node::{Config, Node, Now};
use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::connection::{Connection, Queue};
use super::handshake::Greeting;
use super::*;
use crate::Threads;
use crate::cluster::control::{Control, Incarnation, Incarnations};
use crate::cluster::survey::Surveyor;
use crate::compiler::Compiler;
use crate::runtime::inbox::{Inbox, Mail};

/// Far more than anything here needs. It only keeps a failing test from hanging.
const PATIENCE: Duration = Duration::from_secs(60);

/// The network side of a node, with a runtime of its own so that it can die.
pub struct Member {
    pub peers: Arc<Peers>,
    pub control: Arc<Control>,
    lost: mpsc::Receiver<NodeId>,
    /// The messages that have reached the node.
    pub heard: mpsc::Receiver<Message>,
    /// Stands in for the disk, and saves all at once.
    saving: tokio::task::JoinHandle<()>,
    pub runtime: tokio::runtime::Runtime,
}

fn charter(name: &str) -> Charter {
    Charter { name: name.to_owned(), id: 7, kernel: crank_kernel::Settings::new(1) }
}

fn hello(name: &str, node: u64) -> Hello {
    let (charter, channel, (incarnation, knows)) =
        (charter(name), Channel::Urgent, Default::default());
    let (node, to) = (NodeId(node), NodeId(0));
    Hello {
        generation: Default::default(),
        charter,
        node,
        incarnation,
        to,
        knows,
        secret: 0,
        channel,
        dismisses: false,
    }
}

pub fn settings() -> Settings {
    let Charter { name, kernel, .. } = charter("test");
    let (seeds, advertise, via, url, zone) = Default::default();
    Settings {
        cluster: name,
        seeds,
        founders: 3,
        auto_init: false,
        programs: None,
        advertise,
        via,
        url,
        zone,
        peer_listen: String::new(),
        http_listen: String::new(),
        data_dir: Default::default(),
        replicas: 1,
        kernel,
        timing: Default::default(),
        limits: Default::default(),
        request_timeout: PATIENCE,
        threads: Threads::for_cores(2),
        trial: Default::default(),
        archiving: Default::default(),
        feed_retention: Duration::ZERO,
        is_key_window_chosen: false,
        explaining: Default::default(),
        outbound: crate::Allowed::default(),
        secrets: crate::Secrets::default(),
        otlp: None,
        allow_faults: false,
        security: Default::default(),
    }
}

/// Nodes 2 and 3 of a cluster whose only kernel is on node 1.
pub fn pair() -> [Member; 2] {
    pair_with(None)
}

pub fn pair_with(for_strangers: Option<&Handle>) -> [Member; 2] {
    let listeners = [2, 3].map(|id| (id, std::net::TcpListener::bind("127.0.0.1:0").unwrap()));
    let addresses = listeners.iter().map(|(_, it)| it.local_addr().unwrap().to_string());
    let profile = |peer| {
        let (url, zone, release) = Default::default();
        Profile { peer, url, zone, release, rules: 1 }
    };
    let founders = [String::new()].into_iter().chain(addresses).map(profile);
    let map = Map::found(charter("test"), founders.collect(), 1);
    listeners.map(|(id, listener)| {
        Member::start_with(NodeId(id), map.clone(), (listener, for_strangers), None)
    })
}

/// The called node's side of a handshake.
async fn answer(socket: &mut TcpStream, ours: &Hello) -> Result<(), PeerError> {
    let Greeting::Peer(theirs) = handshake::greeting(socket).await? else { panic!("a knock") };
    handshake::answer(socket, ours, &theirs).await
}

impl Member {
    pub fn start(
        me: NodeId,
        map: Map,
        listener: std::net::TcpListener,
        trust: Option<Arc<Trust>>,
    ) -> Self {
        Self::start_with(me, map, (listener, None), trust)
    }

    fn start_with(
        me: NodeId,
        map: Map,
        (listener, for_strangers): (std::net::TcpListener, Option<&Handle>),
        trust: Option<Arc<Trust>>,
    ) -> Self {
        let seeds = map.nodes().take(1).map(|(_, first)| first.profile.peer.clone()).collect();
        let settings = Settings { seeds, ..settings() };
        let (boot, placement) = (rand::random(), crate::cluster::control::placement(&map));
        let shard = crank_node::Shard::whole();
        let config = Config {
            me,
            boot,
            build: Default::default(),
            placement,
            shard: shard.clone(),
            rules: map.policy().rules,
            timing: settings.timing,
            limits: settings.limits,
        };
        let ((inbox, mail), (lose, lost)) = (Inbox::new(shard.shards), mpsc::channel());
        let (hear, heard) = mpsc::channel();
        std::thread::spawn(move || {
            let now = Now { steady: Default::default(), wall: Default::default() };
            let node = Node::new(config, BTreeMap::new(), now);
            let mut letters = std::collections::VecDeque::new();
            loop {
                match letters.pop_front() {
                    Some(Mail::Inspect(look, _)) => look(&node),
                    Some(Mail::Event(Event::PeerLost(peer))) => drop(lose.send(peer)),
                    Some(Mail::Messages(_, all, _)) => {
                        all.into_iter().for_each(|it| drop(hear.send(it)))
                    }
                    Some(_) => {}
                    None => mail[0].take(PATIENCE, false, &mut letters),
                }
            }
        });

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.unwrap();
        let own = Incarnation::first_at(&listener.local_addr().unwrap().to_string());
        let incarnations = Incarnations::new(me, own, Latest::new(), inbox.clone());
        let control = Arc::new(Control::new(map, incarnations, inbox.clone(), PATIENCE));
        let incarnations = Arc::clone(&control.incarnations);
        let saving = runtime.spawn(async move {
            loop {
                let (edition, latest) = incarnations.since(0);
                incarnations.note_saved(latest);
                incarnations.until_after(edition).await;
            }
        });
        let peers = runtime.block_on(async {
            listener.set_nonblocking(true).unwrap();
            let listener = TcpListener::from_std(listener).unwrap();
            trust.iter().for_each(|trust| trust.follow(me, &control, &settings));
            let surveyor = Arc::new(Surveyor::new(Arc::clone(&control)));
            let compiler = Compiler::new(Sandbox::new(Optimize::None).unwrap());
            let (allow_faults, metrics) = (false, Arc::default());
            let routes = Arc::default();
            let (indexer, _) =
                crate::indexer::Indexer::new(&settings, me, inbox.clone(), Default::default());
            let desk = Desk {
                proofs: Default::default(),
                stand_ins: Arc::default(),
                has_store: false,
                settings: Default::default(),
                me,
                indexer,
                allow_faults,
                inbox,
                compiler,
                control,
                surveyor,
                metrics,
                routes,
            };
            let greetings =
                [for_strangers.cloned().unwrap_or_else(Handle::current), Handle::current()];
            Peers::start(&settings, (listener, greetings, trust), desk, Arc::default())
        });
        Self { control: Arc::clone(&peers.desk.control), peers, lost, heard, saving, runtime }
    }

    pub async fn asks(&self, other: u64) {
        match self.peers.ask(NodeId(other), Question::Status(Version(1)), PATIENCE).await {
            Some(Response::Status(status)) => assert_eq!(status.version, Version(1)),
            other => panic!("{other:?}"),
        }
    }
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    near.set_nodelay(true).unwrap();
    let (far, _) = listener.accept().await.unwrap();
    far.set_nodelay(true).unwrap();
    (near, far)
}

fn connection(socket: TcpStream) -> (Connection, socket::Reading) {
    let (reading, writing) = socket::Socket::Plain(socket).into_split();
    let (inbox, (own, latest)) =
        (Inbox::new(crank_node::Shard::whole().shards).0, Default::default());
    let incarnations = Arc::new(Incarnations::new(NodeId(1), own, latest, inbox));
    (Connection::new(writing, Queue::default(), incarnations), reading)
}

async fn serve_idly(socket: TcpStream) -> PeerError {
    let (connection, reading) = connection(socket);
    connection.serve(reading, |_, _| async {}).await
}

#[test]
fn nothing_is_lost_when_both_ends_dial_at_once() {
    for _ in 0..30 {
        let [two, three] = pair();
        let questions = (0..20).flat_map(|_| [two.asks(3), three.asks(2)]);
        two.runtime.block_on(join_all(questions));
        assert!(two.lost.try_recv().is_err() && three.lost.try_recv().is_err());
    }
}

#[test]
fn a_peer_that_dies_is_reported() {
    let [two, three] = pair();
    two.runtime.block_on(two.asks(3));
    drop(three);
    assert_eq!(two.lost.recv_timeout(PATIENCE), Ok(NodeId(3)));
}

#[test]
fn a_seed_is_called_again_while_an_earlier_call_hangs() {
    let listeners = [1, 2].map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let profiles = listeners.each_ref().map(|it| Profile {
        peer: it.local_addr().unwrap().to_string(),
        rules: 1,
        ..Profile::default()
    });
    let (map, [seed, own]) = (Map::found(charter("test"), profiles.to_vec(), 1), listeners);
    let member = Member::start(NodeId(2), map, own, None);
    let peers = Arc::clone(&member.peers);
    member.runtime.spawn(async move { peers.call_on_seeds(&profiles[1]).await });

    // On a busy machine the earlier call may have been given up by the time that it is looked at.
    let mut calls = seed.incoming().map(Result::unwrap);
    let mut earlier = calls.next().unwrap();
    let overlaps = calls.take(3).any(|later| {
        earlier.set_nonblocking(true).unwrap();
        let ended = std::io::Read::read_to_end(&mut earlier, &mut Vec::new());
        earlier = later;
        ended.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    });
    assert!(overlaps);
}

/// Another machine, with an empty disk, as the same node.
pub fn successor_of(old: &Member) -> Member {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    Member::start(old.peers.hello.node, Map::clone(&old.peers.desk.control.map()), listener, None)
}

#[test]
fn a_process_that_was_replaced_loses_its_connection_and_is_told_why() {
    let [two, old] = pair();
    old.runtime.block_on(old.asks(2));
    let new = successor_of(&old);
    // As when a call to the node's address has reached it.
    two.runtime.block_on(two.peers.admit(&new.peers.hello_to(NodeId(2)))).unwrap();
    new.runtime.block_on(new.asks(2));
    assert_eq!(old.lost.recv_timeout(PATIENCE), Ok(NodeId(2)));
    old.runtime.block_on(async {
        tokio::select! {
            () = old.asks(2) => panic!("it was answered"),
            told = old.peers.desk.control.incarnations.successor() => {
                assert_eq!(told, new.peers.hello.incarnation);
            }
        }
    });
    two.runtime.block_on(two.asks(3));
}

#[test]
fn news_of_an_incarnation_travels_ahead_of_the_next_frame() {
    let [two, three] = pair();
    for start in 0..100 {
        let news = Incarnation { start, ..Incarnation::default() };
        two.peers.desk.control.incarnations.learn([(NodeId(1), news.clone())]);
        two.runtime.block_on(two.asks(3));
        assert_eq!(three.peers.desk.control.incarnations.of(NodeId(1)), Some(news));
    }
}

#[test]
fn a_new_disk_is_not_heard_until_there_is_a_record_of_it() {
    let [mut two, old] = pair();
    two.runtime.block_on(two.asks(3));
    two.saving.abort();
    two.runtime.block_on(&mut two.saving).unwrap_err();
    let new = successor_of(&old);
    let admitted = two.runtime.block_on(two.peers.admit(&new.peers.hello_to(NodeId(2))));
    assert!(matches!(admitted, Err(PeerError::Unrecorded)), "{admitted:?}");
}

#[test]
fn a_crowded_node_closes_an_idle_connection_and_nobody_counts_as_lost() {
    let [two, three] = pair();
    two.runtime.block_on(async {
        two.asks(3).await;
        two.peers.open.fetch_add(CONNECTIONS_KEPT, Relaxed);
        let closed = async {
            while three.peers.open.load(Relaxed) > 0 {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(PATIENCE, closed).await.unwrap();
        two.asks(3).await;
    });
    assert!(two.lost.try_recv().is_err() && three.lost.try_recv().is_err());
}

#[test]
fn garbage_costs_only_its_own_connection() {
    let [two, three] = pair();
    two.runtime.block_on(async {
        two.asks(3).await;
        let map = two.peers.desk.control.map();
        let version = crank_node::PROTOCOL.to_le_bytes();
        let garbled = [&b"crank\0"[..], &version, b"aaaabbbbccccdddd"].concat();
        for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &garbled, b"crank\0\xff\0"] {
            let mut socket =
                TcpStream::connect(&map.node(NodeId(3)).unwrap().profile.peer).await.unwrap();
            socket.write_all(garbage).await.unwrap();
            let _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
        }
        two.asks(3).await;
    });
    assert!(two.lost.try_recv().is_err() && three.lost.try_recv().is_err());
}

#[tokio::test]
async fn strangers_refuse_each_other_and_say_why() {
    for (called, why) in
        [(hello("other", 2), "other (0000000000000007)"), (hello("test", 1), "node 1 too")]
    {
        let ((mut near, mut far), caller) = (sockets().await, hello("test", 1));
        let call = handshake::call(&mut near, &caller, NodeId(2));
        let (call, answer) = tokio::join!(call, answer(&mut far, &called));
        for error in [call.unwrap_err(), answer.unwrap_err()] {
            assert!(error.to_string().contains(why), "{error}");
        }
    }
}

#[tokio::test]
async fn a_node_of_another_version_is_told_ours_and_refused() {
    let (mut near, mut far) = sockets().await;
    near.write_all(b"crank\0\x01\0").await.unwrap();
    let refusal = handshake::greeting(&mut far).await.unwrap_err().to_string();
    assert!(
        refusal.contains("version 1 of") && refusal.contains("it must be upgraded"),
        "{refusal}"
    );
    handshake::hear::<()>(&mut near, 100).await.unwrap();
}

#[tokio::test]
async fn a_call_to_the_wrong_node_is_never_taken_for_a_connection() {
    let ((mut near, mut far), called) = (sockets().await, hello("test", 3));
    let call = async move { handshake::call(&mut near, &hello("test", 1), NodeId(2)).await };
    let (call, answer) = tokio::join!(call, answer(&mut far, &called));
    assert!(call.unwrap_err().to_string().contains("it is node 3"));
    assert!(answer.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_half_open_connection_ends() {
    let (near, _mute) = sockets().await;
    assert!(matches!(timeout(PATIENCE, serve_idly(near)).await, Ok(PeerError::Silent)));
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_lasts() {
    let (near, far) = sockets().await;
    let both = async { tokio::join!(serve_idly(near), serve_idly(far)) };
    assert!(timeout(PATIENCE, both).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_connection_at_rest_pings_seldom_and_lasts() {
    let (near, far) = sockets().await;
    let ((near, near_reading), (far, far_reading)) = (connection(near), connection(far));
    near.allow_rest(9);
    let pings = AtomicU64::new(0);
    let count = |frames: Vec<Frame>, _| {
        pings.fetch_add(frames.len() as u64, Relaxed);
        async {}
    };
    tokio::select! {
        error = near.serve(near_reading, |_, _| async {}) => panic!("{error}"),
        error = far.serve(far_reading, count) => panic!("{error}"),
        () = sleep(Duration::from_secs(100)) => {}
    }
    assert!((8..16).contains(&pings.load(Relaxed)), "{pings:?}");
}

#[tokio::test]
async fn a_frame_that_arrives_slowly_is_reported_before_it_is_whole() {
    let (mut near, far) = sockets().await;
    let ((far, reading), reported) = (connection(far), tokio::sync::Notify::new());
    let mut bytes = bytes::BytesMut::new();
    frame::append(&mut bytes, &vec![0_u8; 10_000]).unwrap();
    let trickle = async {
        for byte in bytes {
            near.write_all(&[byte]).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let receive = |frames: Vec<Frame>, _| {
        assert!(frames.is_empty());
        reported.notify_one();
        async {}
    };
    tokio::select! {
        () = trickle => panic!("it was not reported"),
        error = far.serve(reading, receive) => panic!("{error}"),
        () = reported.notified() => {}
    }
}

#[tokio::test]
async fn a_full_queue_drops_frames_and_what_it_took_arrives_in_order() {
    let ((near, near_reading), (far, far_reading)) = {
        let (near, far) = sockets().await;
        (connection(near), connection(far))
    };
    let frame = |id| Frame::Question(id, Question::Status(Version(1)));
    let taken = (0..u64::MAX).find(|&id| !near.push(&frame(id))).unwrap();

    let (next, all_arrived) = (AtomicU64::new(0), tokio::sync::Notify::new());
    let receive = |frames: Vec<Frame>, _| {
        for frame in frames {
            if let Frame::Question(id, _) = frame {
                assert_eq!(id, next.fetch_add(1, Relaxed));
            }
        }
        if next.load(Relaxed) == taken {
            all_arrived.notify_one();
        }
        async {}
    };
    tokio::select! {
        error = near.serve(near_reading, |_, _| async {}) => panic!("{error}"),
        error = far.serve(far_reading, receive) => panic!("{error}"),
        arrived = timeout(PATIENCE, all_arrived.notified()) => arrived.unwrap(),
    }
    assert!(near.push(&frame(taken)));
}

#[test]
fn an_answer_counts_only_from_the_node_that_was_asked() {
    let [asker, meddler] = pair();
    let (respond, mut response) = oneshot::channel();
    asker.peers.asked.lock().insert((NodeId(1), 7), respond);
    meddler.peers.push(NodeId(2), Channel::Urgent, &Frame::Response(7, Response::Done));
    // This follows it on the same connection.
    meddler.runtime.block_on(meddler.asks(2));
    assert!(response.try_recv().is_err());
}
