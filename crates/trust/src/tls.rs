//! A node's TLS settings: version 1.3 only, and always with the identity that it has at that moment.

use std::sync::Arc;

use parking_lot::RwLock;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};

use crate::{Holder, Identity, JoinSecret, TrustError};

/// One setting for each kind of connection.
pub struct Tls {
    current: Arc<Current>,
    /// Answers clients, who show no certificate.
    pub for_clients: Arc<ServerConfig>,
    /// Answers on the peer port, only those who show a certificate from the authority.
    pub for_peers: Arc<ServerConfig>,
    /// Dials as this node.
    pub as_node: Arc<ClientConfig>,
    /// Dials with the join secret.
    pub as_applicant: Arc<ClientConfig>,
}

/// What new connections are shown. Those that are open keep what they began with.
#[derive(Debug, Default)]
struct Current(RwLock<Option<Arc<CertifiedKey>>>);

impl Tls {
    /// The protocol that a caller names when it wants something of the issuer, and not of the node.
    pub const PETITION: &[u8] = b"crank-petition";

    /// Until it is given an identity, it can only dial as an applicant.
    pub fn new(secret: &JoinSecret) -> Result<Self, TrustError> {
        // Where the authority is an intermediate, its siblings under the same root are strangers.
        let mut roots = RootCertStore::empty();
        roots.add(secret.authority().clone())?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));
        let current = Arc::new(Current::default());

        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_protocol_versions(&[&TLS13])?;
        let mut for_clients =
            server.clone().with_no_client_auth().with_cert_resolver(current.clone());
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        for_clients.ignore_client_order = true;
        let members = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let members = members.build().map_err(TrustError::unfit)?;
        let mut for_peers =
            server.with_client_cert_verifier(members).with_cert_resolver(current.clone());
        for_peers.alpn_protocols = vec![Self::PETITION.into()];
        // A session that is resumed shows no certificate, and would outlive the one that began it.
        for_peers.send_tls13_tickets = 0;

        let client = ClientConfig::builder_with_provider(provider);
        let client = client.with_protocol_versions(&[&TLS13])?.with_root_certificates(roots);
        let dial_as = |shown: Arc<Current>| {
            let mut config = client.clone().with_client_cert_resolver(shown);
            config.resumption = Resumption::disabled();
            Arc::new(config)
        };
        let applicant = Current(Some(Arc::new(secret.applicant.for_tls()?)).into());
        Ok(Self {
            for_clients: Arc::new(for_clients),
            for_peers: Arc::new(for_peers),
            as_node: dial_as(current.clone()),
            as_applicant: dial_as(Arc::new(applicant)),
            current,
        })
    }

    /// Shows this identity from now on.
    pub fn show(&self, identity: &Identity) {
        let key = identity.for_tls().expect("it was tried when it was made");
        *self.current.0.write() = Some(Arc::new(key));
    }

    /// The name to require where any node or issuer will do.
    pub fn name_of_any() -> ServerName<'static> {
        crate::identity::ANY_NODE.try_into().expect("it is a DNS name")
    }

    /// The name to require of whoever answers.
    pub fn name_of(holder: Holder) -> ServerName<'static> {
        holder.name().try_into().expect("a holder's name is a DNS name")
    }
}

pub(crate) fn provider() -> CryptoProvider {
    #[allow(
        deprecated,
        reason = "it has no post-quantum key exchange: see docs/operations/security.md"
    )]
    let mut provider = ring::default_provider();
    // AES-128 first: four rounds fewer than the default's first choice, on every byte.
    let aes_128 = ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != aes_128);
    // A server that has P-384 chooses it whatever the order, and it is many times slower. TLS 1.3 requires P-256 of every client.
    provider.kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    provider
}

impl ResolvesServerCert for Current {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.read().clone()
    }
}

impl ResolvesClientCert for Current {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.read().clone()
    }

    fn has_certs(&self) -> bool {
        true
    }
}
