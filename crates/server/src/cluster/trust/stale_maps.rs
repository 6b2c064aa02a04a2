//! Tests of a node that has missed a removal, and meets the thief of the removed node's disk before anybody else.

mod bounds;

use std::net::{Shutdown, TcpListener, TcpStream};

use crank_control::{Charter, Fact, Map, Member as Entry, Profile, Standing};
use crank_kernel::{Code, KernelId};
use crank_node::{Intervention, Message};
use crank_trust::{JOIN_SECRET_FILE, NewKey, Role, Terms, now_ms};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::issuing::Petition;
use super::*;
use crate::cluster::control::Incarnation;
use crate::cluster::desk::{Permit, Question, Response};
use crate::peer::Channel;
use crate::peer::tests::Member;

const THIEF: u64 = 4;
const STALE: u64 = 5;
/// Longer than a peer's handshake may take.
const A_WHILE: Duration = Duration::from_secs(4);

/// Five nodes, which all hold the control kernel. Only the stale one is an issuer.
struct Cluster {
    /// Those of the nodes that have not started. They answer nothing, like a paused machine's.
    ports: Vec<Option<TcpListener>>,
    old: Map,
    /// The thief's node was removed, and the admin's token revoked.
    current: Map,
    admin: String,
    folder: TempDir,
}

struct Node {
    member: Member,
    trust: Arc<Trust>,
}

fn terms() -> Terms {
    let (principal, scopes) = ("bob".to_owned(), Vec::new());
    Terms { principal, role: Role::Admin, scopes, lifetime_s: 9999, rate: None }
}

fn removal(map: &Map, node: u64) -> Fact {
    let profile = map.node(NodeId(node)).unwrap().profile.clone();
    Fact::Node(NodeId(node), Entry { profile, standing: Standing::Removed })
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let began = std::time::Instant::now();
    while !condition() {
        assert!(began.elapsed() < 20 * A_WHILE, "it never came to pass");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Cluster {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::create(&folder.path().join("keys")).unwrap();
        let secret = folder.path().join("keys").join(JOIN_SECRET_FILE);
        std::fs::copy(secret, folder.path().join(JOIN_SECRET_FILE)).unwrap();
        let ports = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let profile = |port: &TcpListener| {
            let (url, zone, release) = Default::default();
            Profile { peer: port.local_addr().unwrap().to_string(), url, zone, release, rules: 1 }
        };
        let charter =
            Charter { name: "test".into(), id: 7, kernel: crank_kernel::Settings::new(1) };
        let old = Map::found(charter, ports.iter().map(profile).collect(), 1);
        let (mut current, (admin, _)) = (old.clone(), authority.grant(terms()).unwrap());
        let revocation = Revoked::Principal("bob".into()).fact(&old, now_ms()).unwrap();
        current.apply(old.propose(vec![removal(&old, THIEF), revocation]));
        Self { ports: ports.map(Some).into(), old, current, admin, folder }
    }

    fn start(&mut self, node: u64, map: Map) -> Node {
        let (trust, port) = (self.trust(node), self.ports[node as usize - 1].take().unwrap());
        Node { member: Member::start(NodeId(node), map, port, Some(Arc::clone(&trust))), trust }
    }

    /// Whoever dials that node waits for longer than a round of questions before anything passes.
    fn slow_down(&mut self, node: u64) {
        self.proxy(node, Duration::from_millis(1500));
    }

    /// Delays each call to that node, and counts them.
    fn proxy(&mut self, node: u64, delay: Duration) -> Arc<AtomicU64> {
        let back = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = back.local_addr().unwrap();
        let front = self.ports[node as usize - 1].replace(back).unwrap();
        let carry = move |near: TcpStream| {
            std::thread::sleep(delay);
            let far = TcpStream::connect(address)?;
            let pump = |mut from: &TcpStream, mut to: &TcpStream| {
                let _ = std::io::copy(&mut from, &mut to);
                to.shutdown(Shutdown::Both)
            };
            std::thread::scope(|scope| {
                scope.spawn(|| pump(&near, &far));
                pump(&far, &near)
            })
        };
        let calls = Arc::<AtomicU64>::default();
        let counted = Arc::clone(&calls);
        std::thread::spawn(move || {
            for near in front.incoming().flatten() {
                counted.fetch_add(1, Relaxed);
                std::thread::spawn(move || carry(near));
            }
        });
        calls
    }

    fn trust(&self, node: u64) -> Arc<Trust> {
        let keys = self.folder.path().join("keys");
        let beside = if node == STALE { &keys } else { self.folder.path() };
        let security =
            Security { join_secret: Some(beside.join(JOIN_SECRET_FILE)), ..Security::default() };
        let seeds = vec![self.old.node(NodeId(STALE)).unwrap().profile.peer.clone()];
        let trust = Trust::load(&security, "https://node", seeds).unwrap().unwrap();
        let (authority, key) = (Authority::load(&keys).unwrap(), NewKey::generate().unwrap());
        let identity = match authority.certify(&key.apply(node, Vec::new()), 7, trust.lifetime) {
            _ if node == STALE => authority.own_identity(Some(node), &[], trust.lifetime),
            chain => key.certified(chain.unwrap()),
        };
        trust.show(&identity.unwrap());
        trust
    }

    /// A sixth node holds no replica of the control kernel, and has missed the removal too.
    fn add_sixth(&mut self) {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut profile = self.old.node(NodeId(1)).unwrap().profile.clone();
        profile.peer = port.local_addr().unwrap().to_string();
        self.old.apply(self.old.propose(self.old.admit(&profile).unwrap()));
        self.ports.push(Some(port));
    }

    /// Its map outranks the cluster's, and has all who could contradict it removed.
    fn start_thief(&mut self) -> Node {
        let mut forged = self.old.clone();
        (1..=3).for_each(|node| forged.apply(forged.propose(vec![removal(&forged, node)])));
        self.start(THIEF, forged)
    }
}

impl Node {
    fn map(&self) -> Map {
        Map::clone(&self.trust.witnesses().map())
    }

    /// Whether the other answers a survey, which also tells it the version of this one's map.
    fn is_heard_by(&self, other: u64) -> bool {
        let Member { peers, runtime, .. } = &self.member;
        let question = Question::Status(self.map().version());
        runtime.block_on(peers.ask(NodeId(other), question, A_WHILE)).is_some()
    }

    fn petitions(&self, petition: Petition) -> Result<(), Code> {
        let verdict = self.trust.petition(&self.trust.tls.as_node, &petition);
        self.member.runtime.block_on(verdict).map(drop).map_err(|problem| problem.code)
    }

    fn confirms(&self) -> bool {
        self.member.runtime.block_on(self.trust.witnesses().confirm(None)).is_some()
    }
}

#[test]
fn a_removed_node_is_not_heard_by_one_that_missed_the_removal_however_late_the_others_answer() {
    let mut cluster = Cluster::new();
    let (stale, thief) = (cluster.start(STALE, cluster.old.clone()), cluster.start_thief());
    assert!(!thief.is_heard_by(STALE) && !stale.is_heard_by(THIEF) && !stale.confirms());
    assert_eq!(stale.map(), cluster.old);

    let _others = [1, 2, 3].map(|node| cluster.start(node, cluster.current.clone()));
    assert!((0..50).any(|_| stale.confirms()));
    assert!(!thief.is_heard_by(STALE));
    assert_eq!(stale.map(), cluster.current);
}

#[test]
fn nodes_that_start_together_hear_each_other_though_all_witnesses_are_slow() {
    let mut cluster = Cluster::new();
    (1..=STALE).for_each(|node| cluster.slow_down(node));
    let nodes = [1, 2, 3, 4, STALE].map(|node| cluster.start(node, cluster.old.clone()));
    wait_until(|| nodes[0].is_heard_by(2));
    let token = || Petition::Token { admin: cluster.admin.clone(), terms: terms() };
    wait_until(|| nodes[0].petitions(token()).is_ok());
}

#[test]
fn a_witness_is_not_dialled_anew_for_each_question() {
    let mut cluster = Cluster::new();
    let calls = cluster.proxy(2, Duration::ZERO);
    let nodes = [1, 2, 3, 4, STALE].map(|node| cluster.start(node, cluster.old.clone()));
    (0..50).for_each(|_| wait_until(|| nodes[0].confirms()));
    assert!(calls.load(Relaxed) < 10, "{calls:?} calls");
}

#[test]
fn a_node_takes_only_a_members_word_for_a_read_of_the_map_and_only_if_that_began_in_time() {
    use super::testimony::{Statement, Testimony};
    use crate::absence::Moment;

    let map = Cluster::new().current;
    let (woke, asked) = (Moment::before_suspension(Duration::from_secs(600)), Moment::now());
    let is_current = |reader, behind_s| {
        let mut testimony = Testimony::new(NodeId(6));
        for node in [1, 2, 3, THIEF] {
            let behind = (node == reader).then_some((asked, Duration::from_secs(behind_s)));
            testimony.add(NodeId(node), Statement { behind, ..Statement::default() });
        }
        testimony.is_current_at(&map, woke)
    };
    let cases = [(1, 0), (1, 500), (1, 7_000), (THIEF, 0), (STALE, 0)];
    assert_eq!(
        cases.map(|(reader, behind_s)| is_current(reader, behind_s)),
        [true, true, false, false, false]
    );
}

#[test]
fn a_seed_signs_nothing_on_a_map_that_it_has_not_confirmed() {
    let mut cluster = Cluster::new();
    let (stale, thief) = (cluster.start(STALE, cluster.old.clone()), cluster.start_thief());
    let application = NewKey::generate().unwrap().apply(THIEF, vec!["alpha.example".into()]);
    assert_eq!(thief.petitions(Petition::Certificate(application)), Err(Code::Unavailable));
    let admin = cluster.admin.clone();
    assert_eq!(thief.petitions(Petition::Token { admin, terms: terms() }), Err(Code::Unavailable));
    let granted = stale.member.runtime.block_on(stale.trust.grant(&cluster.admin, terms()));
    assert_eq!(granted.unwrap_err().code, Code::Unavailable);
}

#[test]
fn without_the_control_plane_peers_are_heard_on_one_witness_but_not_believed() {
    let mut cluster = Cluster::new();
    cluster.add_sixth();
    let [stale, _witness] = [STALE, 6].map(|node| cluster.start(node, cluster.old.clone()));
    let mut forged = cluster.old.clone();
    forged.apply(forged.propose(vec![Fact::Note("forged".into(), None)]));
    let thief = cluster.start(THIEF, forged);
    assert!((0..15).any(|_| thief.is_heard_by(STALE)));
    assert!(!stale.member.runtime.block_on(stale.member.peers.believes(NodeId(THIEF))));
    assert_eq!(stale.map(), cluster.old);
}

#[test]
fn what_a_peer_says_of_other_nodes_is_kept_and_passed_on_only_once_it_is_believed() {
    for was_removed in [true, false] {
        let mut cluster = Cluster::new();
        cluster.add_sixth();
        let [stale, witness, teller] =
            [STALE, 6, THIEF].map(|node| cluster.start(node, cluster.old.clone()));
        wait_until(|| witness.is_heard_by(STALE));
        let (known, sixth) = (&stale.member.control.incarnations, &witness.member.control);
        let last = Incarnation { disk: u64::MAX, ..sixth.incarnations.own.clone() };
        teller.member.control.incarnations.learn([(NodeId(6), last.clone())]);
        let hears_sixth = || known.may_hear(NodeId(6), &sixth.incarnations.own);
        wait_until(|| teller.is_heard_by(STALE) && !hears_sixth());
        assert_ne!(known.of(NodeId(6)), Some(last.clone()), "that would end node 6 for good");

        let mut map = cluster.old.clone();
        if was_removed {
            map.apply(map.propose(vec![removal(&map, THIEF)]));
        }
        let _others = [1, 2, 3].map(|node| cluster.start(node, map.clone()));
        match was_removed {
            true => wait_until(hears_sixth),
            false => wait_until(|| known.of(NodeId(6)) == Some(last.clone())),
        }
    }
}

#[test]
fn a_process_that_was_a_member_is_not_believed_for_ever_by_one_that_misses_its_expulsion() {
    let mut cluster = Cluster::new();
    let [one, two, three, expelled, stale] =
        [1, 2, 3, THIEF, STALE].map(|node| cluster.start(node, cluster.old.clone()));
    let believes = || stale.member.runtime.block_on(stale.member.peers.believes(NodeId(THIEF)));
    wait_until(|| expelled.is_heard_by(STALE) && believes());
    for other in [&one, &two, &three] {
        other.member.control.learn(cluster.current.since(cluster.old.version()));
    }
    wait_until(|| !believes());
}

#[test]
fn no_news_undoes_a_removal_or_a_revocation() {
    let Cluster { old, mut current, .. } = Cluster::new();
    let revoked = |map: &Map| Revoked::all(map).map(|(_, at_ms)| at_ms).collect::<Vec<_>>();
    let (before, note) = (revoked(&current), format!("{}principal/bob", Map::REVOKED));
    let back = Fact::Node(NodeId(THIEF), old.node(NodeId(THIEF)).unwrap().clone());
    let earlier = Revoked::Principal("bob".into()).fact(&old, 255).unwrap();
    for fact in [back, earlier, Fact::Note(note, None)] {
        current.apply(current.propose(vec![fact]));
        assert_eq!((current.nodes().count(), &revoked(&current)), (4, &before));
    }
}

/// Sends a message of the control kernel, and one of another kernel behind it, from a peer that is heard on one
/// witness. Only that last one may arrive, until a majority of the control kernel has spoken for the peer.
fn counts_only_once_believed(body: Value, detour: Value) {
    let message = |kernel: KernelId| -> Message {
        serde_json::from_value(json!({"kernel": kernel, "body": body, "detour": detour})).unwrap()
    };
    let mut cluster = Cluster::new();
    cluster.add_sixth();
    let [stale, _witness, poser] =
        [STALE, 6, THIEF].map(|node| cluster.start(node, cluster.old.clone()));
    let (of_control, other) = (message(cluster.old.control()), message(KernelId(0)));
    let passes = |messages: &[&Message]| {
        let peers = &poser.member.peers;
        messages.iter().for_each(|&it| _ = peers.send(NodeId(STALE), it.clone()));
        peers.flush(NodeId(STALE), Channel::Urgent);
        stale.member.heard.recv_timeout(A_WHILE).ok()
    };
    wait_until(|| passes(&[&of_control, &other]).inspect(|it| assert_eq!(*it, other)).is_some());

    let _others = [1, 2, 3].map(|node| cluster.start(node, cluster.old.clone()));
    wait_until(|| passes(&[&of_control]).as_ref() == Some(&of_control));
}

fn reply() -> Value {
    let slip = json!({"boot": ([0; 8]), "shard": 0, "operation": 1, "number": 1});
    json!({"Return": {"slip": slip, "response": "NotTaken", "leading": 9}})
}

#[test]
fn a_reply_of_the_control_kernel_counts_only_from_a_peer_that_is_believed() {
    counts_only_once_believed(reply(), Value::Null);
}

/// The next node may believe this one, so it must not lend its name.
#[test]
fn a_reply_of_the_control_kernel_is_passed_on_only_from_a_peer_that_is_believed() {
    let detour = json!({"from": THIEF, "way": {"Through": STALE}, "to": 6, "has_arrived": false});
    counts_only_once_believed(reply(), detour);
}

#[test]
fn a_reply_of_the_control_kernel_counts_only_through_a_relay_that_is_believed() {
    let detour = json!({"from": 1, "way": {"Through": THIEF}, "to": STALE, "has_arrived": true});
    counts_only_once_believed(reply(), detour);
}

#[test]
fn a_replica_of_the_control_kernel_hears_raft_only_from_a_peer_that_has_been_believed() {
    let (stamp, reading) = (json!({"sender": 1, "edition": 0}), json!({"wall": 0, "steady_ms": 0}));
    let speech = json!({"Raft": {"term": 9, "verb": "TakeOver"}});
    let body = json!({"Group": {"stamp": stamp, "reading": reading, "speech": speech}});
    counts_only_once_believed(body, Value::Null);
}

#[test]
fn a_removed_node_is_not_heard_through_a_relay() {
    let question = |from: u64, way: Value| -> Message {
        let body = json!({"WhoLeads": {"since": 0, "pass_on": false, "asked_ms": 0}});
        let detour = json!({"from": from, "way": way, "to": 1, "has_arrived": true});
        serde_json::from_value(json!({"kernel": 0, "body": body, "detour": detour})).unwrap()
    };
    let mut cluster = Cluster::new();
    let [target, _two, _three, relay] =
        [1, 2, 3, STALE].map(|node| cluster.start(node, cluster.current.clone()));
    let written = question(THIEF, json!({"Through": STALE}));
    let passed_on = question(2, json!({"ThroughTwo": [THIEF, STALE]}));
    let misnamed = question(2, json!({"Through": 3}));
    let honest = question(2, json!({"Through": STALE}));
    wait_until(|| {
        let peers = &relay.member.peers;
        for message in [&written, &passed_on, &misnamed, &honest] {
            _ = peers.send(NodeId(1), message.clone());
        }
        peers.flush(NodeId(1), Channel::Urgent);
        target.member.heard.recv_timeout(A_WHILE).inspect(|it| assert_eq!(*it, honest)).is_ok()
    });
}

#[test]
fn an_order_from_a_door_that_has_missed_a_revocation_is_not_carried_out() {
    let mut cluster = Cluster::new();
    let (door, target) = (cluster.start(STALE, cluster.old.clone()), cluster.current.clone());
    let _target = cluster.start(1, target);
    let Member { peers, runtime, .. } = &door.member;
    let order = |map: &Map| {
        let deadline = crate::absence::Deadline::after(100 * A_WHILE);
        let permit = Permit { deadline, revocation: map.last_revocation() };
        let order = Question::Intervene(KernelId(0), Intervention::Repair, Some(permit));
        (0..20).find_map(|_| runtime.block_on(peers.ask(NodeId(1), order.clone(), A_WHILE)))
    };
    let _others = [2, 3].map(|node| cluster.start(node, cluster.current.clone()));
    assert!(matches!(order(&cluster.old), Some(Response::TooLate)));
    assert!(matches!(order(&cluster.current), Some(Response::NotHalted)));
}
