//! What the holder of a good certificate still cannot do.

use bytes::BytesMut;
use crank_control::{Charter, Fact, Map, Member, Profile, Standing};
use crank_kernel::Code;
use crank_node::Shards;
use crank_trust::{JOIN_SECRET_FILE, NewKey, Role, Terms};
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::issuing::Petition;
use super::*;
use crate::Shape;
use crate::cluster::control::{Control, Incarnations, placement};
use crate::cluster::join::knock::{self, Knock, Reception};
use crate::peer::Channel;
use crate::peer::handshake::{self, Greeting, Hello};
use crate::runtime::inbox::Inbox;

const DAY: Duration = Duration::from_secs(86_400);

/// Node 1, which is an issuer, of a cluster that has removed node 3.
struct Seed {
    trust: Arc<Trust>,
    listener: TcpListener,
    map: Map,
    _folder: TempDir,
}

fn profile(node: u64) -> Profile {
    let (url, zone, release) = Default::default();
    Profile { peer: format!("node:{node}"), url, zone, release, rules: 1 }
}

impl Seed {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Authority::create(folder.path()).unwrap();
        let join_secret = Some(folder.path().join(JOIN_SECRET_FILE));
        let security = Security { join_secret, ..Security::default() };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let seeds = vec![listener.local_addr().unwrap().to_string()];
        let trust = Trust::load(&security, "https://seed", seeds).unwrap().unwrap();
        trust.identify(NodeId(1), 7, folder.path()).await;

        let charter =
            Charter { name: String::new(), id: 7, kernel: crank_kernel::Settings::new(1) };
        // It founded the cluster alone, so it needs nobody to confirm its map.
        let mut map = Map::found(charter, vec![profile(1)], 1);
        let member =
            |node, standing| Fact::Node(NodeId(node), Member { profile: profile(node), standing });
        map.apply(map.propose(vec![member(2, Standing::Active), member(3, Standing::Removed)]));
        let shards = Shards::new(&placement(&map), NodeId(1), 1);
        let (inbox, (own, latest)) = (Inbox::new(shards).0, Default::default());
        let incarnations = Incarnations::new(NodeId(1), own, latest, inbox.clone());
        let control = Arc::new(Control::new(map.clone(), incarnations, inbox, DAY));
        trust.follow(NodeId(1), &control, &crate::peer::tests::settings());
        Self { trust, listener, map, _folder: folder }
    }

    fn as_node(&self, node: u64) -> Arc<ClientConfig> {
        self.as_node_of(7, node)
    }

    fn as_node_of(&self, cluster: u64, node: u64) -> Arc<ClientConfig> {
        let (key, tls) = (NewKey::generate().unwrap(), Tls::new(&self.trust.secret).unwrap());
        let chain = self.authority().certify(&key.apply(node, Vec::new()), cluster, DAY).unwrap();
        tls.show(&key.certified(chain).unwrap());
        tls.as_node
    }

    fn authority(&self) -> &Authority {
        self.trust.authority.as_ref().unwrap()
    }

    async fn take_call(&self) -> Option<(Socket, Greeting)> {
        let (tcp, _) = self.listener.accept().await.unwrap();
        handshake::open(Some(&self.trust), tcp).await.ok()?
    }

    async fn dial(&self, shown: &Arc<ClientConfig>, greeting: &Greeting) -> Socket {
        let tcp = TcpStream::connect(&self.trust.seeds[0]).await.unwrap();
        let mut socket = secure(shown, tcp, Tls::name_of(Holder::Node(1))).await.unwrap();
        handshake::say(&mut socket, greeting).await.unwrap();
        socket
    }

    async fn hears(&self, shown: &Arc<ClientConfig>, greeting: &Greeting) -> bool {
        tokio::join!(self.dial(shown, greeting), self.take_call()).1.is_some()
    }

    async fn judges(&self, shown: &ClientConfig, petition: Petition) -> Result<(), Code> {
        let (verdict, _) = tokio::join!(self.trust.petition(shown, &petition), self.take_call());
        verdict.map(drop).map_err(|problem| problem.code)
    }

    fn hello(&self, node: u64) -> Greeting {
        let (charter, node, to) = (self.map.charter().clone(), NodeId(node), NodeId(1));
        let (channel, (incarnation, knows)) = (Channel::Bulk, Default::default());
        Greeting::Peer(Hello {
            generation: Default::default(),
            charter,
            node,
            incarnation,
            to,
            knows,
            secret: 0,
            channel,
            dismisses: false,
        })
    }
}

#[tokio::test]
async fn a_node_speaks_only_as_itself_and_an_applicant_only_knocks() {
    let seed = Seed::new().await;
    let (node, applicant) = (seed.as_node(2), &seed.trust.tls.as_applicant);
    let (name, seeds, kernel) = (String::new(), Vec::new(), crank_kernel::Settings::new(1));
    let shape = Shape { name, seeds, founders: 1, replicas: 1, kernel };
    let knock = Greeting::Knock(Knock {
        shape,
        profile: profile(9),
        is_blank: true,
        member: None,
        purpose: knock::Purpose::Visit,
        clock_ms: 0,
    });
    assert!(seed.hears(&node, &seed.hello(2)).await && seed.hears(applicant, &knock).await);
    assert!(!seed.hears(&node, &seed.hello(3)).await);
    assert!(!seed.hears(&node, &knock).await);
    assert!(!seed.hears(applicant, &seed.hello(2)).await);
}

#[tokio::test]
async fn a_removed_node_is_not_told_of_a_move() {
    let map = Seed::new().await.map;
    let shards = Shards::new(&placement(&map), NodeId(1), 1);
    let (inbox, (own, latest)) = (Inbox::new(shards).0, Default::default());
    let incarnations = Incarnations::new(NodeId(1), own, latest, inbox.clone());
    let control = Control::new(map, incarnations, inbox, DAY);
    let announce = async |node| {
        let (name, seeds, kernel) = (String::new(), Vec::new(), crank_kernel::Settings::new(1));
        let shape = Shape { name, seeds, founders: 1, replicas: 1, kernel };
        let member = Some(knock::Member { cluster: 7, node: NodeId(node) });
        let knock = Knock {
            shape,
            profile: profile(node),
            is_blank: false,
            member,
            purpose: knock::Purpose::Visit,
            clock_ms: 0,
        };
        knock::receive(&control, &knock).await
    };
    assert!(matches!(announce(2).await, Reception::Noted(_)));
    let reception = announce(3).await;
    assert!(matches!(reception, Reception::Refused(_)), "{reception:?}");
}

#[tokio::test]
async fn a_node_renews_only_itself_and_only_while_it_belongs() {
    let seed = Seed::new().await;
    let of = |node| Petition::Certificate(NewKey::generate().unwrap().apply(node, Vec::new()));
    assert_eq!(seed.judges(&seed.as_node(2), of(2)).await, Ok(()));
    assert_eq!(seed.judges(&seed.as_node(2), of(1)).await, Err(Code::Forbidden));
    assert_eq!(seed.judges(&seed.as_node(3), of(3)).await, Err(Code::Unavailable));
    assert_eq!(seed.judges(&seed.trust.tls.as_applicant, of(3)).await, Err(Code::Unavailable));
}

/// A restored cluster has the old one's authority, and gives out the numbers of its removed nodes again.
#[tokio::test]
async fn a_certificate_from_before_a_restore_makes_no_member() {
    let seed = Seed::new().await;
    let old = seed.as_node_of(6, 2);
    assert!(!seed.hears(&old, &seed.hello(2)).await);
    let renewal = Petition::Certificate(NewKey::generate().unwrap().apply(2, Vec::new()));
    assert_eq!(seed.judges(&old, renewal).await, Err(Code::Forbidden));
}

#[tokio::test]
async fn a_removed_node_cannot_have_a_seed_hold_a_long_petition() {
    let seed = Seed::new().await;
    let hosts = vec!["a".repeat(1 << 20)];
    let petition = Petition::Certificate(NewKey::generate().unwrap().apply(3, hosts));
    let shown = seed.as_node(3);
    let (verdict, _) = tokio::join!(seed.trust.petition(&shown, &petition), seed.take_call());
    assert!(verdict.is_err_and(|problem| !problem.detail.contains("has no node")), "it was read");
}

#[tokio::test]
async fn a_node_has_tokens_made_only_for_an_admin() {
    let seed = Seed::new().await;
    let terms = |role| Terms {
        principal: "x".to_owned(),
        role,
        scopes: Vec::new(),
        lifetime_s: 9999,
        rate: None,
    };
    let by = |role| {
        let (admin, _) = seed.authority().grant(terms(role)).unwrap();
        Petition::Token { admin, terms: terms(Role::Admin) }
    };
    assert_eq!(seed.judges(&seed.as_node(2), by(Role::Admin)).await, Ok(()));
    assert_eq!(seed.judges(&seed.as_node(2), by(Role::Operator)).await, Err(Code::Forbidden));
}

/// Far more than the socket holds, in pieces that fit neither TLS's records nor its own stride.
#[tokio::test]
async fn what_is_encrypted_arrives_whole_through_a_socket_that_fills() {
    let seed = Seed::new().await;
    let (shown, hello) = (seed.as_node(2), seed.hello(2));
    let (near, far) = tokio::join!(seed.dial(&shown, &hello), seed.take_call());
    let ((_near, writing), (mut reading, _far)) = (near.into_split(), far.unwrap().0.into_split());
    let sent: Vec<u8> = (0..30_000_000_u32).map(|place| (place % 251) as u8).collect();
    let (mut stalls, mut received) = (0, BytesMut::new());
    let send = async {
        for piece in sent.chunks(1_000_003) {
            let mut piece = BytesMut::from(piece);
            while !writing.try_send(&mut piece).unwrap() {
                stalls += 1;
                writing.writable().await.unwrap();
            }
        }
    };
    let receive = async {
        while received.len() < sent.len() {
            assert!(reading.read_buf(&mut received).await.unwrap() > 0);
        }
    };
    tokio::join!(send, receive);
    assert!(stalls > 0 && received == sent);
}

/// This is expected to fail. See `journal/bugs/token-from-a-fast-clock.md`.
#[tokio::test]
#[should_panic(expected = "the token works on")]
async fn a_revocation_ends_a_token_from_a_fast_clock_that_no_node_has_seen() {
    let (mut seed, now_ms) = (Seed::new().await, crank_trust::now_ms());
    let (principal, signers_ms) = ("ada".to_owned(), now_ms + 300_000);
    let revocation = Revoked::Principal(principal.clone()).fact(&seed.map, now_ms + 1000);
    let terms =
        Terms { principal, role: Role::Admin, scopes: Vec::new(), lifetime_s: 3600, rate: None };
    let (_, grant) = seed.authority().grant_at(terms, signers_ms, signers_ms).unwrap();
    seed.map.apply(seed.map.propose(Vec::from_iter(revocation)));
    assert!(Triggers::of(&grant).are_in(&seed.map), "the token works on");
}
