use std::sync::mpsc;

use crank_node::{Config, Node, Now};
use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::connection::{Connection, Queue};
use super::*;
use crate::inbox::Mail;
use crate::{Shape, Threads};

/// Far more than anything here needs. It only keeps a failing test from hanging.
const PATIENCE: Duration = Duration::from_secs(60);

/// The network side of a node, with a runtime of its own so that it can die.
struct Member {
    peers: Arc<Peers>,
    lost: mpsc::Receiver<NodeId>,
    runtime: tokio::runtime::Runtime,
}

fn shape(name: &str) -> Shape {
    let (nodes, kernel) = (vec![NodeId(1), NodeId(2), NodeId(3)], crank_kernel::Settings::new(1));
    Shape { name: name.to_owned(), nodes, replicas: 1, kernel }
}

fn hello(name: &str, node: u64) -> Hello {
    Hello { shape: shape(name), node: NodeId(node), boot: node, channel: Channel::Urgent }
}

/// Nodes 2 and 3 of a cluster whose only replica is on node 1.
fn pair() -> [Member; 2] {
    let listeners = [2, 3].map(|id| (id, std::net::TcpListener::bind("127.0.0.1:0").unwrap()));
    let addresses =
        listeners.iter().map(|(id, it)| (NodeId(*id), it.local_addr().unwrap().to_string()));
    let mut addresses: BTreeMap<_, _> = addresses.collect();
    addresses.insert(NodeId(1), String::new());
    listeners.map(|(id, listener)| Member::start(NodeId(id), addresses.clone(), listener))
}

impl Member {
    fn start(me: NodeId, peers: BTreeMap<NodeId, String>, listener: std::net::TcpListener) -> Self {
        let Shape { name, replicas, kernel, .. } = shape("test");
        let settings = Settings {
            me,
            cluster: name,
            peers,
            urls: BTreeMap::from([(me, format!("url of {me}"))]),
            peer_listen: String::new(),
            http_listen: String::new(),
            data_dir: Default::default(),
            replicas,
            kernel,
            timing: Default::default(),
            limits: Default::default(),
            request_timeout: PATIENCE,
            threads: Threads::default(),
            trial: Default::default(),
            allow_faults: false,
        };
        let (boot, placement) = (rand::random(), settings.shape().placement());
        let shard = crank_node::Shard::whole();
        let config = Config {
            me,
            boot,
            placement,
            shard: shard.clone(),
            timing: settings.timing,
            limits: settings.limits,
        };
        let ((inbox, mail), (lose, lost)) = (Inbox::new(shard.shards), mpsc::channel());
        std::thread::spawn(move || {
            let now = Now { steady: Default::default(), wall: Default::default() };
            let node = Node::new(config, BTreeMap::new(), now);
            for letter in &mail[0] {
                match letter {
                    Mail::Inspect(look, _) => look(&node),
                    Mail::Event(Event::PeerLost(peer)) => drop(lose.send(peer)),
                    _ => {}
                }
            }
        });

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.unwrap();
        let peers = runtime.block_on(async {
            listener.set_nonblocking(true).unwrap();
            let listener = TcpListener::from_std(listener).unwrap();
            let desk = Arc::new(Desk::new(&settings, inbox.clone()));
            Peers::start(&settings, boot, listener, inbox, desk, Arc::default())
        });
        Self { peers, lost, runtime }
    }

    async fn asks(&self, other: u64) {
        match self.peers.ask(NodeId(other), Question::Status, PATIENCE).await {
            Some(Response::Status(status)) => assert_eq!(status.url, format!("url of {other}")),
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
    (Connection::new(writing, Queue::default()), reading)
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
fn garbage_costs_only_its_own_connection() {
    let [two, three] = pair();
    two.runtime.block_on(async {
        two.asks(3).await;
        for garbage in
            [&b"GET / HTTP/1.1\r\n\r\n"[..], b"crank\0\x01\0aaaabbbbccccdddd", b"crank\0\x09\0"]
        {
            let mut socket =
                TcpStream::connect(&two.peers.peers[&NodeId(3)].address).await.unwrap();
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
        [(hello("other", 2), "other (nodes 1-3, replicas 1)"), (hello("test", 1), "node 1 too")]
    {
        let ((mut near, mut far), caller) = (sockets().await, hello("test", 1));
        let call = handshake::call(&mut near, &caller, NodeId(2));
        let (call, answer) = tokio::join!(call, handshake::answer(&mut far, &called));
        for error in [call.unwrap_err(), answer.unwrap_err()] {
            assert!(error.to_string().contains(why), "{error}");
        }
    }
}

#[tokio::test]
async fn a_call_to_the_wrong_node_is_never_taken_for_a_connection() {
    let ((mut near, mut far), called) = (sockets().await, hello("test", 3));
    let call = async move { handshake::call(&mut near, &hello("test", 1), NodeId(2)).await };
    let (call, answer) = tokio::join!(call, handshake::answer(&mut far, &called));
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

#[tokio::test]
async fn a_full_queue_drops_frames_and_what_it_took_arrives_in_order() {
    let ((near, near_reading), (far, far_reading)) = {
        let (near, far) = sockets().await;
        (connection(near), connection(far))
    };
    let frame = |id| Frame::Question(id, Question::Status);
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
