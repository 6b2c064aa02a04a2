//! A node's standing among its peers: its identity, and the TLS that every connection to one begins with.
//!
//! Whoever dials the peer port shows a certificate from the authority, or gets no further. It makes the
//! caller one of two things. A *node* may speak to a peer, under the id in its certificate and no other.
//! An *applicant* has the join secret, and is heard only by *issuers*, the seeds that hold the authority's
//! key: it may knock to be given an id, and then ask for a certificate with that id.

mod issuing;
mod lease;
mod renewal;
mod revocation;
mod security;
#[cfg(test)]
mod stale_maps;
mod testimony;
#[cfg(test)]
mod tests;
mod vigil;
mod witness_line;
mod witnesses;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crank_node::NodeId;
use crank_trust::{
    AUTHORITY_KEY_FILE, Authority, Holder, Identity, JoinSecret, Tls, TrustError, now_ms,
};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::lease::Lease;
pub use self::renewal::IDENTITY_FILE;
pub use self::revocation::{Revoked, Triggers};
pub use self::security::Security;
pub use self::testimony::Clocks;
pub use self::vigil::Vigil;
pub use self::witness_line::{Askers, Inquiry};
pub use self::witnesses::Witnesses;
use crate::Settings;
use crate::cluster::control::Control;
use crate::peer::Socket;

const FOREIGN: &str = "that certificate is another cluster's";

/// All that a node of a secure cluster knows of who belongs.
pub struct Trust {
    pub tls: Tls,
    pub secret: JoinSecret,
    secret_path: PathBuf,
    /// Only on an issuer.
    authority: Option<Authority>,
    seeds: Vec<String>,
    hosts: Vec<String>,
    lifetime: Duration,
    /// The id of its cluster, from when the node has joined.
    cluster: OnceLock<u64>,
    /// From when the node runs.
    witnesses: OnceLock<Arc<Witnesses>>,
    expires_s: AtomicU64,
    lifetime_s: AtomicU64,
}

/// Who has dialled the peer port.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Caller {
    /// The cluster has no TLS, so it is whoever it says.
    Unchecked,
    Node(NodeId),
    Applicant,
    /// The authority signed its certificate, but it is only to be told why that is not enough.
    Unwelcome(&'static str),
}

impl Trust {
    /// Reads the join secret, if there is one, and the authority's key if that is beside it.
    pub fn load(
        security: &Security,
        url: &str,
        seeds: Vec<String>,
    ) -> Result<Option<Arc<Self>>, TrustError> {
        let Some(secret_path) = security.join_secret.clone() else { return Ok(None) };
        let secret = JoinSecret::load(&secret_path)?;
        let key_path = secret_path.with_file_name(AUTHORITY_KEY_FILE);
        let folder = key_path.parent().filter(|_| key_path.exists());
        let authority = folder.map(Authority::load).transpose()?;
        if authority.as_ref().is_some_and(|authority| !authority.made(&secret)) {
            return Err(TrustError::File(key_path, "the join secret is another's".to_owned()));
        }
        let trust = Self {
            tls: Tls::new(&secret)?,
            secret,
            secret_path,
            authority,
            seeds,
            hosts: security.hosts_with(url),
            lifetime: security.certificate_lifetime,
            cluster: OnceLock::new(),
            witnesses: OnceLock::new(),
            expires_s: AtomicU64::new(0),
            lifetime_s: AtomicU64::new(0),
        };
        if let Some(authority) = &trust.authority {
            // The founder hears knocks before it has an id itself.
            trust.show(&authority.own_identity(None, &trust.hosts, trust.lifetime)?);
        }
        Ok(Some(Arc::new(trust)))
    }

    /// Whether this node holds the authority's key.
    pub fn is_issuer(&self) -> bool {
        self.authority.is_some()
    }

    /// When the certificate that it shows expires, or its authority's, in seconds since 1970.
    pub fn expires_s(&self) -> u64 {
        self.expires_s.load(Relaxed)
    }

    /// How long that certificate was made to last.
    pub fn lifetime_s(&self) -> u64 {
        self.lifetime_s.load(Relaxed)
    }

    /// The seconds that its certificate has left, if it should have been renewed long ago.
    pub fn overdue_s(&self) -> Option<u64> {
        let left_s = self.expires_s().saturating_sub(now_ms() / 1000);
        (left_s < self.lifetime_s() / 2).then_some(left_s)
    }

    /// From now on it knows which nodes belong, and which tokens are revoked.
    pub fn follow(&self, me: NodeId, control: &Arc<Control>, settings: &Settings) {
        let _ = self.witnesses.set(Arc::new(self.witnesses_of(me, control, settings)));
    }

    /// Witnesses that go by some map, which need not be that of a running node.
    pub fn witnesses_of(
        &self,
        me: NodeId,
        control: &Arc<Control>,
        settings: &Settings,
    ) -> Witnesses {
        Witnesses::new(me, Arc::clone(control), settings.clone(), Arc::clone(&self.tls.as_node))
    }

    /// Whom it asks about its peers and its map.
    ///
    /// # Panics
    /// Before [`follow`](Self::follow).
    pub fn witnesses(&self) -> &Arc<Witnesses> {
        self.witnesses.get().expect("the node has joined")
    }

    /// Dials with the join secret that is in its file now, so that a new one takes no restart.
    fn as_applicant(&self) -> Result<Arc<ClientConfig>, TrustError> {
        match JoinSecret::load(&self.secret_path) {
            Ok(secret) if secret.authority() == self.secret.authority() => {
                Ok(Tls::new(&secret)?.as_applicant)
            }
            _ => Ok(Arc::clone(&self.tls.as_applicant)),
        }
    }

    fn is_foreign(&self, socket: &Socket) -> bool {
        self.cluster.get().is_some_and(|&cluster| !socket.is_of(cluster))
    }

    fn show(&self, identity: &Identity) {
        self.tls.show(identity);
        self.expires_s.store(identity.chain_expires_s(), Relaxed);
        self.lifetime_s.store(identity.lifetime_s(), Relaxed);
        if identity.chain_expires_s() < identity.expires_s() {
            let hours = self.expires_s().saturating_sub(now_ms() / 1000) / 3600;
            tracing::warn!(
                "the authority's own certificate has {hours} hours left; make a new one"
            );
        }
    }

    /// Takes a call on the peer port. Nothing if it was for the issuer, and has been dealt with.
    async fn answer(&self, tcp: TcpStream) -> io::Result<Option<(Socket, Caller)>> {
        let stream = TlsAcceptor::from(Arc::clone(&self.tls.for_peers)).accept(tcp).await?;
        let is_petition = stream.get_ref().1.alpn_protocol() == Some(Tls::PETITION);
        let mut socket = Socket::Tls(Box::new(stream.into()));
        let shown = socket.certificate().expect("the handshake demands one");
        // Read anew, so that a secret is replaced without a restart.
        let is_current =
            || JoinSecret::load(&self.secret_path).is_ok_and(|it| it.is_shown_by(shown));
        let caller = match Holder::of(shown) {
            Some(Holder::Node(_)) if self.is_foreign(&socket) => Caller::Unwelcome(FOREIGN),
            Some(Holder::Node(id)) => Caller::Node(NodeId(id)),
            Some(Holder::Issuer) => Caller::Applicant,
            // So that replacing the secret on the seeds is enough.
            Some(_) if !self.is_issuer() => Caller::Unwelcome("only a seed hears applicants"),
            Some(_) if is_current() => Caller::Applicant,
            Some(_) => Caller::Unwelcome("that join secret has been replaced"),
            None => Caller::Unwelcome("that certificate is not a node's"),
        };
        if is_petition {
            return self.hear(&mut socket, caller).await.map(|()| None);
        }
        Ok(Some((socket, caller)))
    }
}

/// Begins a call that has come to the peer port. Nothing if there is no more to do.
pub async fn answer(trust: Option<&Trust>, tcp: TcpStream) -> io::Result<Option<(Socket, Caller)>> {
    tcp.set_nodelay(true)?;
    match trust {
        Some(trust) => trust.answer(tcp).await,
        None => Ok(Some((Socket::Plain(tcp), Caller::Unchecked))),
    }
}

/// Begins a call to a peer, which must prove to be that node.
pub async fn call(trust: Option<&Trust>, tcp: TcpStream, peer: NodeId) -> io::Result<Socket> {
    call_by_name(trust, tcp, Tls::name_of(Holder::Node(peer.0))).await
}

async fn call_by_name(
    trust: Option<&Trust>,
    tcp: TcpStream,
    name: ServerName<'static>,
) -> io::Result<Socket> {
    let Some(trust) = trust else { return Ok(Socket::Plain(tcp)) };
    let socket = secure(&trust.tls.as_node, tcp, name).await?;
    if trust.is_foreign(&socket) { Err(io::Error::other(FOREIGN)) } else { Ok(socket) }
}

/// Begins a call from a machine that has no id yet. An applicant believes only an issuer. An issuer that
/// has lost its disk listens to any node, since all the seeds may have.
pub async fn apply(trust: Option<&Trust>, tcp: TcpStream) -> io::Result<Socket> {
    match trust {
        None => Ok(Socket::Plain(tcp)),
        Some(it) if it.is_issuer() => secure(&it.tls.as_node, tcp, Tls::name_of_any()).await,
        Some(it) => {
            secure(&it.as_applicant().map_err(io::Error::other)?, tcp, Tls::name_of(Holder::Issuer))
                .await
        }
    }
}

async fn secure(
    shown: &Arc<ClientConfig>,
    tcp: TcpStream,
    required: ServerName<'static>,
) -> io::Result<Socket> {
    let stream = TlsConnector::from(Arc::clone(shown)).connect(required, tcp).await?;
    Ok(Socket::Tls(Box::new(stream.into())))
}

impl Caller {
    /// Whether it may greet as this node.
    pub fn may_be(self, node: NodeId) -> bool {
        self == Self::Unchecked || self == Self::Node(node)
    }

    /// Why it may not knock, if it may not.
    pub fn bar_to_joining(self) -> Option<&'static str> {
        match self {
            Self::Unchecked | Self::Applicant => None,
            // Or a node that was removed could come back as a new one.
            Self::Node(_) => Some("joining takes the join secret"),
            Self::Unwelcome(why) => Some(why),
        }
    }
}
