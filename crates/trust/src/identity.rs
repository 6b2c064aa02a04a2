//! A node's key and certificate, and whom a certificate names.
//!
//! Holders are told apart by DNS names under `.crank.invalid`, which no real host can have. Checking
//! that the node which answers is the node that was dialled is then TLS's ordinary check of a name.

use std::path::Path;

use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{GeneralName, X509Certificate};

use crate::TrustError;
use crate::files::{Blocks, PRIVATE_KEY};

pub(crate) const DOMAIN: &str = ".crank.invalid";

/// Whom a certificate names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// A member of the cluster, by its id.
    Node(u64),
    /// A machine that has the join secret.
    Applicant,
    /// A machine that has the authority's key. It is usually a node as well.
    Issuer,
    /// Any node of the cluster with this id. A restored cluster has the old one's authority and its nodes' numbers.
    Member(u64),
}

/// A key, and a certificate for it.
#[derive(Clone)]
pub struct Identity {
    key: Vec<u8>,
    /// Its own certificate, and then the authority's.
    pub(crate) chain: Vec<CertificateDer<'static>>,
}

/// A key that has no certificate yet. It never leaves the machine that made it.
pub struct NewKey(pub(crate) KeyPair);

/// What a node asks an issuer to sign.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Application {
    /// Its id.
    pub node: u64,
    /// The names and addresses by which clients know it.
    pub hosts: Vec<String>,
    pub(crate) public_key: Vec<u8>,
}

/// In every node's certificate, for a caller that knows no ids.
pub(crate) const ANY_NODE: &str = "node.crank.invalid";

impl Holder {
    pub(crate) fn name(self) -> String {
        match self {
            Self::Node(id) => format!("node-{id}{DOMAIN}"),
            Self::Applicant => format!("applicant{DOMAIN}"),
            Self::Issuer => format!("issuer{DOMAIN}"),
            Self::Member(cluster) => format!("cluster-{cluster:x}{DOMAIN}"),
        }
    }

    /// Whether a certificate names this holder, first or not. This does not check who signed it.
    pub fn is_named_in(self, certificate: &CertificateDer<'_>) -> bool {
        let (certificate, name) = (parse(certificate).ok(), self.name());
        let names = certificate.as_ref().and_then(|it| it.subject_alternative_name().ok()?);
        names.is_some_and(|it| it.value.general_names.contains(&GeneralName::DNSName(&name)))
    }

    /// The first that a certificate names. This does not check who signed it.
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = parse(certificate).ok()?;
        let names = &certificate.subject_alternative_name().ok()??.value.general_names;
        let GeneralName::DNSName(name) = names.first()? else { return None };
        match name.strip_suffix(DOMAIN)? {
            "applicant" => Some(Self::Applicant),
            "issuer" => Some(Self::Issuer),
            other => other.strip_prefix("node-")?.parse().ok().map(Self::Node),
        }
    }
}

impl NewKey {
    /// P-256, which browsers also take. The library's default is P-384, with which a handshake takes several times as long.
    pub fn generate() -> Result<Self, TrustError> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?))
    }

    /// Asks for a certificate for it.
    pub fn apply(&self, node: u64, hosts: Vec<String>) -> Application {
        Application { node, hosts, public_key: self.0.subject_public_key_info() }
    }

    /// Pairs it with the chain that an issuer answered with.
    pub fn certified(self, chain: Vec<Vec<u8>>) -> Result<Identity, TrustError> {
        Identity::new(self.0.serialize_der(), chain.into_iter().map(Into::into).collect())
    }
}

impl Identity {
    fn new(key: Vec<u8>, chain: Vec<CertificateDer<'static>>) -> Result<Self, TrustError> {
        let identity = Self { key, chain };
        identity.for_tls()?;
        parse(&identity.chain[0])?;
        Ok(identity)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, TrustError> {
        Blocks::read(path, |blocks| Self::from_blocks(&blocks))
    }

    /// Replaces a file, which only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), TrustError> {
        self.to_blocks().write(path, 0o600)
    }

    /// Whom it names.
    pub fn holder(&self) -> Option<Holder> {
        Holder::of(&self.chain[0])
    }

    /// Whether it was made for a node of this cluster.
    pub fn is_of(&self, cluster: u64) -> bool {
        Holder::Member(cluster).is_named_in(&self.chain[0])
    }

    /// Whether a client that dials this name or address would accept it.
    pub fn covers(&self, host: &str) -> bool {
        let parsed = rustls::server::ParsedCertificate::try_from(&self.chain[0]);
        let check = |(parsed, name)| rustls::client::verify_server_name(&parsed, &name).is_ok();
        parsed.ok().zip(host.try_into().ok()).is_some_and(check)
    }

    /// From when it is refused, in seconds since 1970.
    pub fn expires_s(&self) -> u64 {
        self.validity().1
    }

    /// From when clients refuse it, since it or any certificate that vouches for it has expired.
    pub fn chain_expires_s(&self) -> u64 {
        first_expiry_s(&self.chain)
    }

    /// Whether it is accepted at this time, in seconds since 1970.
    pub fn is_valid_at(&self, now_s: u64) -> bool {
        let (from_s, until_s) = self.validity();
        (from_s..until_s).contains(&now_s)
    }

    /// When a third of its life has passed. The rest is how long all issuers may be away.
    pub fn renew_at_s(&self) -> u64 {
        self.issued_s() + self.lifetime_s() / 3
    }

    /// How long it was made to last.
    pub fn lifetime_s(&self) -> u64 {
        self.expires_s().saturating_sub(self.issued_s())
    }

    fn issued_s(&self) -> u64 {
        self.validity().0 + crate::authority::BACKDATING_S
    }

    fn validity(&self) -> (u64, u64) {
        let certificate = parse(&self.chain[0]).expect("it was parsed when it was made");
        let validity = certificate.validity();
        [validity.not_before, validity.not_after].map(|at| at.timestamp().max(0) as u64).into()
    }

    pub(crate) fn for_tls(&self) -> Result<CertifiedKey, TrustError> {
        let key = PrivatePkcs8KeyDer::from(self.key.clone()).into();
        Ok(CertifiedKey::from_der(self.chain.clone(), key, &crate::tls::provider())?)
    }

    pub(crate) fn from_blocks(blocks: &Blocks) -> Result<Self, TrustError> {
        Self::new(blocks.first(PRIVATE_KEY)?.to_vec(), blocks.certificates()?)
    }

    pub(crate) fn to_blocks(&self) -> Blocks {
        Blocks::default().with(PRIVATE_KEY, &self.key).with_certificates(&self.chain)
    }
}

pub(crate) fn first_expiry_s(chain: &[CertificateDer<'_>]) -> u64 {
    let ends = chain.iter().filter_map(|it| Some(parse(it).ok()?.validity().not_after.timestamp()));
    ends.min().unwrap_or(0).max(0) as u64
}

pub(crate) fn parse<'a>(der: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, TrustError> {
    Ok(x509_parser::parse_x509_certificate(der).map_err(TrustError::unfit)?.1)
}
