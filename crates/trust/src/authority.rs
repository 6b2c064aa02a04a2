//! The keys that sign certificates and tokens.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};
use ring::rand::SystemRandom;
use ring::signature::{Ed25519KeyPair, KeyPair as _};
use rustls::pki_types::{CertificateDer, ServerName};
use time::OffsetDateTime;

use crate::files::{Blocks, PRIVATE_KEY};
use crate::identity::{ANY_NODE, DOMAIN, first_expiry_s, parse};
use crate::{
    Application, Grant, Holder, Identity, JoinSecret, NewKey, Terms, TokenChecker, TrustError,
    now_ms,
};

/// The authority's certificate, for clients.
pub const CA_FILE: &str = "ca.pem";
/// What every node is given.
pub const JOIN_SECRET_FILE: &str = "join.secret";
/// What only the seeds are given, beside the join secret.
pub const AUTHORITY_KEY_FILE: &str = "authority.key";

const TOKEN_KEY: &str = "CRANKWORKS TOKEN KEY";
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(20 * 365 * 86_400);
/// A certificate is valid from a day before it is made, for the sake of clocks that are behind.
pub(crate) const BACKDATING_S: u64 = 86_400;
const HOSTS_MAX: usize = 16;

/// The contents of `authority.key`.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate, and then any that vouch for it.
    chain: Vec<CertificateDer<'static>>,
    /// The key that signs tokens, in PKCS #8.
    token_key: Vec<u8>,
    tokens: TokenChecker,
}

impl Authority {
    /// Makes a new one, and its three files.
    pub fn create(folder: &Path) -> Result<Self, TrustError> {
        let NewKey(key) = NewKey::generate()?;
        // Two authorities of one name would confuse a client that trusts both.
        let digest = ring::digest::digest(&ring::digest::SHA256, key.der_bytes());
        let mark = u32::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes"));
        let mut own = draft(&format!("Crankworks authority {mark:08x}"), &[], AUTHORITY_LIFETIME)?;
        own.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        own.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Self::found(folder, &key.serialize_der(), &[own.self_signed(&key)?.der().clone()])
    }

    /// Makes the three files from an existing certificate authority's certificate and PKCS #8 key.
    pub fn adopt(folder: &Path, certificate: &Path, key: &Path) -> Result<Self, TrustError> {
        let chain = Blocks::read(certificate, |blocks| blocks.certificates())?;
        if first_expiry_s(&chain) <= now_ms() / 1000 {
            return Err(TrustError::in_file(certificate, "a certificate in it has expired"));
        }
        let key = Blocks::read(key, |blocks| match blocks.first(PRIVATE_KEY) {
            Ok(key) => Ok(key.to_vec()),
            Err(_) => Err(TrustError::unfit("not a plain PKCS #8 key; `openssl pkey` makes one")),
        })?;
        Self::found(folder, &key, &chain)
    }

    fn found(folder: &Path, key: &[u8], chain: &[CertificateDer<'_>]) -> Result<Self, TrustError> {
        let path = folder.join(AUTHORITY_KEY_FILE);
        if path.exists() {
            return Err(TrustError::in_file(&path, "it exists, and a cluster may depend on it"));
        }
        let tokens =
            Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).map_err(TrustError::unfit)?;
        let blocks = Blocks::default().with(PRIVATE_KEY, key).with_certificates(chain);
        let blocks = blocks.with(TOKEN_KEY, tokens.as_ref());
        let authority = Self::from_blocks(&blocks)?;

        let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        made.map_err(|error| TrustError::in_file(folder, error))?;
        Blocks::default().with_certificates(chain).write(&folder.join(CA_FILE), 0o644)?;
        authority.replace_join_secret(folder)?;
        // Last, so that an attempt that was cut short can be made again.
        blocks.write(&path, 0o600)?;
        Ok(authority)
    }

    /// Reads the key in a folder.
    pub fn load(folder: &Path) -> Result<Self, TrustError> {
        Blocks::read(&folder.join(AUTHORITY_KEY_FILE), |blocks| Self::from_blocks(&blocks))
    }

    fn from_blocks(blocks: &Blocks) -> Result<Self, TrustError> {
        let (key, chain) = (KeyPair::try_from(blocks.first(PRIVATE_KEY)?)?, blocks.certificates()?);
        let own = parse(&chain[0])?;
        if !own.is_ca() {
            return Err(TrustError::unfit("the certificate is not a certificate authority's"));
        }
        if own.public_key().subject_public_key.data != key.der_bytes() {
            return Err(TrustError::unfit("the key is not that of the first certificate"));
        }
        let token_key = blocks.first(TOKEN_KEY)?.to_vec();
        let pair = Ed25519KeyPair::from_pkcs8(&token_key).map_err(TrustError::unfit)?;
        let tokens = TokenChecker(pair.public_key().as_ref().to_vec());
        Ok(Self { issuer: Issuer::from_ca_cert_der(&chain[0], key)?, chain, token_key, tokens })
    }

    /// Whether a join secret is one of its own.
    pub fn made(&self, secret: &JoinSecret) -> bool {
        self.chain[0] == *secret.authority() && self.tokens.0 == secret.tokens.0
    }

    /// Writes a new join secret. A seed that has it no longer takes the old one.
    pub fn replace_join_secret(&self, folder: &Path) -> Result<(), TrustError> {
        let key = NewKey::generate()?;
        let chain = self.sign(&key.0, &[Holder::Applicant], &[], AUTHORITY_LIFETIME)?;
        let tokens = self.tokens.clone();
        JoinSecret { applicant: key.certified(chain)?, tokens }.save(&folder.join(JOIN_SECRET_FILE))
    }

    /// Signs another node's key. The caller has made sure of who asks.
    pub fn certify(
        &self,
        Application { node, hosts, public_key }: &Application,
        cluster: u64,
        lifetime: Duration,
    ) -> Result<Vec<Vec<u8>>, TrustError> {
        let key = SubjectPublicKeyInfo::from_der(public_key)?;
        self.sign(&key, &[Holder::Node(*node), Holder::Member(cluster)], hosts, lifetime)
    }

    /// An identity for the machine that holds this key, which may have no id yet.
    pub fn own_identity(
        &self,
        node: Option<u64>,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<Identity, TrustError> {
        let key = NewKey::generate()?;
        let holders: Vec<_> = node.map(Holder::Node).into_iter().chain([Holder::Issuer]).collect();
        let chain = self.sign(&key.0, &holders, hosts, lifetime)?;
        key.certified(chain)
    }

    /// Makes a token. Nothing is recorded: the token itself is the only proof that it exists.
    pub fn grant(&self, terms: Terms) -> Result<(String, Grant), TrustError> {
        let now_ms = now_ms();
        self.grant_at(terms, now_ms, now_ms)
    }

    /// The same, by another clock than this machine's. Revocations go by `issued_ms`.
    pub fn grant_at(
        &self,
        terms: Terms,
        now_ms: u64,
        issued_ms: u64,
    ) -> Result<(String, Grant), TrustError> {
        let grant = Grant { issued_ms, ..Grant::new(terms, now_ms)? };
        Ok((grant.sign(&self.token_key)?, grant))
    }

    fn sign(
        &self,
        key: &impl PublicKeyData,
        holders: &[Holder],
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<Vec<Vec<u8>>, TrustError> {
        // Or a node could have itself named as another, by that name or by a wildcard.
        let is_unfit = |host: &&String| {
            let is_reserved = host.trim_end_matches('.').to_ascii_lowercase().ends_with(DOMAIN);
            is_reserved || ServerName::try_from(host.as_str()).is_err()
        };
        if let Some(host) = hosts.iter().find(is_unfit).or(hosts.get(HOSTS_MAX)) {
            return Err(TrustError::unfit(format!("a certificate cannot name the host {host:?}")));
        }
        let mut names: Vec<_> = holders.iter().map(|holder| holder.name()).collect();
        match holders[0] {
            Holder::Node(_) => names.push(ANY_NODE.to_owned()),
            // A seed whose disk was lost is dialled by an id that it no longer knows. It must hear
            // those calls, or it would take the cluster for gone and found another.
            Holder::Issuer => names.push(format!("*{DOMAIN}")),
            Holder::Applicant | Holder::Member(_) => {}
        }
        names.extend_from_slice(hosts);
        let mut leaf = draft(&names[0], &names, lifetime)?;
        leaf.is_ca = IsCa::ExplicitNoCa;
        leaf.use_authority_key_identifier_extension = true;
        leaf.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        leaf.extended_key_usages = match holders {
            [Holder::Applicant] => vec![ClientAuth],
            _ => vec![ClientAuth, ServerAuth],
        };
        let leaf = leaf.signed_by(key, &self.issuer)?;
        Ok([leaf.der()].into_iter().chain(&self.chain).map(|der| der.to_vec()).collect())
    }
}

fn draft(title: &str, names: &[String], life: Duration) -> Result<CertificateParams, TrustError> {
    let mut draft = CertificateParams::new(names)?;
    draft.distinguished_name = DistinguishedName::new();
    draft.distinguished_name.push(DnType::CommonName, title);
    let now = OffsetDateTime::UNIX_EPOCH + Duration::from_millis(now_ms());
    (draft.not_before, draft.not_after) = (now - Duration::from_secs(BACKDATING_S), now + life);
    Ok(draft)
}
