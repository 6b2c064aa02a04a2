use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConnection};
use tempfile::TempDir;

use crate::*;

const DAY: Duration = Duration::from_secs(86_400);

struct Cluster {
    folder: TempDir,
    authority: Authority,
    secret: JoinSecret,
}

impl Cluster {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Authority::create(folder.path()).unwrap();
        let authority = Authority::load(folder.path()).unwrap();
        let secret = JoinSecret::load(&folder.path().join(JOIN_SECRET_FILE)).unwrap();
        Self { folder, authority, secret }
    }

    fn identity(&self, node: u64, host: &str) -> Result<Identity, TrustError> {
        let key = NewKey::generate()?;
        let chain = self.authority.certify(&key.apply(node, vec![host.to_owned()]), 7, 3 * DAY)?;
        key.certified(chain)
    }

    fn showing(&self, identity: &Identity) -> Tls {
        let tls = Tls::new(&self.secret).unwrap();
        tls.show(identity);
        tls
    }

    fn node(&self, node: u64) -> Tls {
        self.showing(&self.identity(node, "10.0.0.1").unwrap())
    }
}

/// Returns whom the called node takes the caller for.
fn dial(from: &Arc<ClientConfig>, to: &Tls, expected: Holder) -> Result<Holder, rustls::Error> {
    Ok(Holder::of(&shake_hands(from, to, expected)?.peer_certificates().unwrap()[0]).unwrap())
}

/// Does that in memory, and returns the called node's end.
fn shake_hands(
    from: &Arc<ClientConfig>,
    to: &Tls,
    expected: Holder,
) -> Result<Connection, rustls::Error> {
    let mut caller = Connection::from(ClientConnection::new(from.clone(), Tls::name_of(expected))?);
    let mut called = Connection::from(ServerConnection::new(to.for_peers.clone())?);
    let pass = |from: &mut Connection, to: &mut Connection| {
        let mut bytes = Vec::new();
        from.write_tls(&mut bytes).unwrap();
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            to.process_new_packets()?;
        }
        Ok::<_, rustls::Error>(())
    };
    while called.is_handshaking() {
        pass(&mut caller, &mut called)?;
        pass(&mut called, &mut caller)?;
    }
    Ok(called)
}

fn terms(principal: &str, role: Role, scopes: &[&str]) -> Terms {
    let scopes = scopes.iter().map(|scope| scope.parse().unwrap()).collect();
    Terms { principal: principal.to_owned(), role, scopes, lifetime_s: 60, rate: None }
}

#[test]
fn each_end_learns_who_the_other_is() {
    let cluster = Cluster::new();
    let (one, two) = (cluster.node(1), cluster.node(2));
    assert_eq!(dial(&one.as_node, &two, Holder::Node(2)), Ok(Holder::Node(1)));
    assert!(dial(&one.as_node, &two, Holder::Node(3)).is_err());
    assert!(dial(&one.as_applicant, &two, Holder::Issuer).is_err());
    let seed = cluster.showing(&cluster.authority.own_identity(Some(3), &[], DAY).unwrap());
    assert_eq!(dial(&one.as_applicant, &seed, Holder::Issuer), Ok(Holder::Applicant));
    assert_eq!(dial(&seed.as_node, &one, Holder::Node(1)), Ok(Holder::Node(3)));
}

#[test]
fn a_handshake_uses_x25519_and_p256_whatever_the_libraries_prefer() {
    let cluster = Cluster::new();
    let called = shake_hands(&cluster.node(1).as_node, &cluster.node(2), Holder::Node(2)).unwrap();
    assert_eq!(called.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
    for certificate in called.peer_certificates().unwrap() {
        let parsed = crate::identity::parse(certificate).unwrap();
        assert_eq!(parsed.public_key().parsed().unwrap().key_size(), 256);
    }
}

#[test]
fn a_stranger_can_neither_call_nor_answer() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    // It knows our authority's certificate, which is no secret.
    let (member, stranger) = (ours.node(1), ours.showing(&theirs.identity(2, "x").unwrap()));
    assert!(dial(&stranger.as_node, &member, Holder::Node(1)).is_err());
    assert!(dial(&member.as_node, &stranger, Holder::Node(2)).is_err());
    let nameless = Tls::new(&ours.secret).unwrap();
    assert!(dial(&nameless.as_node, &member, Holder::Node(1)).is_err());
    assert!(!theirs.authority.made(&ours.secret) && ours.authority.made(&ours.secret));
}

#[test]
fn a_node_cannot_have_itself_named_as_another() {
    let cluster = Cluster::new();
    for host in ["node-2.crank.invalid", "ISSUER.Crank.Invalid.", "*.crank.invalid", "*.com", ""] {
        assert!(cluster.identity(1, host).is_err(), "{host}");
    }
}

#[test]
fn an_identity_is_saved_privately_and_knows_when_to_be_renewed() {
    let cluster = Cluster::new();
    let path = cluster.folder.path().join("identity.pem");
    cluster.identity(7, "::1").unwrap().save(&path).unwrap();
    let identity = Identity::load(&path).unwrap();
    assert_eq!(identity.holder(), Some(Holder::Node(7)));
    assert!(identity.covers("::1") && !identity.covers("localhost"));
    assert_eq!(identity.expires_s() - identity.renew_at_s(), 2 * DAY.as_secs());
    for file in ["identity.pem", JOIN_SECRET_FILE, AUTHORITY_KEY_FILE] {
        let permissions = cluster.folder.path().join(file).metadata().unwrap().permissions();
        assert_eq!(permissions.mode() & 0o077, 0, "{file}");
    }
    assert!(Authority::create(cluster.folder.path()).is_err());
}

#[test]
fn a_token_is_good_only_as_it_was_signed_and_only_here() {
    let cluster = Cluster::new();
    let (token, grant) =
        cluster.authority.grant(terms("firm/f1", Role::Client, &["a/b/c"])).unwrap();
    let checker = cluster.secret.tokens();
    // The program of format 6 takes no other header.
    assert!(token.starts_with(&BASE64.encode(r#"{"alg":"EdDSA","typ":"JWT"}"#)));
    assert_eq!(checker.check(&token), Some(grant));
    assert_eq!(Cluster::new().secret.tokens().check(&token), None);
    for place in 0..token.len() {
        let mut bent = token.clone().into_bytes();
        bent[place] ^= 1;
        assert_eq!(checker.check(str::from_utf8(&bent).unwrap()), None, "{place}");
        assert_eq!(checker.check(&token[..place]), None, "{place}");
    }
    let claims = token.split('.').nth(1).unwrap();
    assert_eq!(checker.check(&format!("{}.{claims}.", BASE64.encode(r#"{"alg":"none"}"#))), None);
}

#[test]
fn terms_that_would_mislead_are_refused() {
    let authority = Cluster::new().authority;
    for terms in [
        terms("", Role::Admin, &[]),
        terms("two\nlines", Role::Admin, &[]),
        terms("firm/f1", Role::Client, &[]),
        terms("audit", Role::Auditor, &["firm/f1/*"]),
        terms("firm/f1", Role::Client, &["firm/f1/*"; 1000]),
        Terms { lifetime_s: u64::MAX, ..terms("admin", Role::Admin, &[]) },
    ] {
        assert!(authority.grant(terms.clone()).is_err(), "{terms:?}");
    }
}

#[test]
fn an_adopted_authority_ends_what_it_signs_and_is_refused_once_it_has_expired() {
    let adopt = |until_s: u64| {
        let (folder, key) = (TempDir::new().unwrap(), rcgen::KeyPair::generate().unwrap());
        let mut own = rcgen::CertificateParams::default();
        own.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        own.not_after = time::OffsetDateTime::UNIX_EPOCH + Duration::from_secs(until_s);
        let (file, chain) = (folder.path().join("own"), [own.self_signed(&key).unwrap().into()]);
        let blocks = files::Blocks::default().with(files::PRIVATE_KEY, &key.serialize_der());
        blocks.with_certificates(&chain).write(&file, 0o600).unwrap();
        Authority::adopt(folder.path(), &file, &file)
    };
    let now_s = now_ms() / 1000;
    let identity = adopt(now_s + 3600).unwrap().own_identity(Some(1), &[], DAY).unwrap();
    assert_eq!(identity.chain_expires_s(), now_s + 3600);
    assert!(adopt(now_s - 1).is_err());
}
