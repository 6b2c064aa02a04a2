//! What a node is told about whom to let in.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

/// The part of a node's [`Settings`](crate::Settings) that keeps strangers out.
#[derive(Debug, Clone)]
pub struct Security {
    /// With this file, every connection has TLS and every client needs a token. A node that finds the
    /// authority's key beside it issues identities and tokens.
    pub join_secret: Option<PathBuf>,
    /// Whether a node without one may listen beyond loopback.
    pub insecure: bool,
    /// Names by which clients know this node, besides the one in its URL.
    pub hosts: Vec<String>,
    /// How long the certificates that this node issues last.
    pub certificate_lifetime: Duration,
    /// How long this node serves without hearing what was revoked or removed.
    pub map_lease: Duration,
    /// Requests a second from one principal, unless its token says otherwise.
    pub principal_rate: NonZeroU32,
    /// Connections from all clients together.
    pub connections: NonZeroU32,
    /// The OpenID Connect issuer whose tokens are accepted too.
    pub sign_on: Option<crank_trust::SignOn>,
}

impl Default for Security {
    fn default() -> Self {
        Self {
            join_secret: None,
            insecure: false,
            sign_on: None,
            hosts: Vec::new(),
            // Renewed after ten days, which leaves twenty for someone to notice that no issuer is up.
            certificate_lifetime: Duration::from_secs(30 * 86_400),
            // Time enough to recover a control plane.
            map_lease: Duration::from_secs(86_400),
            // A fifteenth of Tidewater's peak.
            principal_rate: NonZeroU32::new(10_000).expect("not zero"),
            // Every one of Tidewater's firms may keep a stream to every node.
            connections: NonZeroU32::new(1 << 16).expect("not zero"),
        }
    }
}

impl Security {
    /// Why this node may not listen there, if it may not.
    pub(crate) fn check_exposure(&self, address: SocketAddr) -> Result<(), String> {
        if self.join_secret.is_some() || self.insecure || address.ip().to_canonical().is_loopback()
        {
            return Ok(());
        }
        Err(format!(
            "anyone who can reach {address} could use this node or pose as a peer; give it \
             --join-secret (`crank authority new` makes one), or say --insecure"
        ))
    }

    pub(crate) fn scheme(&self) -> &'static str {
        if self.join_secret.is_some() { "https" } else { "http" }
    }

    /// Every name of a node that serves clients at this URL.
    pub(crate) fn hosts_with(&self, url: &str) -> Vec<String> {
        let uri = url.parse::<axum::http::Uri>().unwrap_or_default();
        let own = uri.host().map(|host| host.trim_matches(['[', ']']).to_owned());
        let is_here = |host: &&String| host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let here = own.as_ref().filter(is_here).map(|_| "localhost".to_owned());
        own.into_iter().chain(here).chain(self.hosts.iter().cloned()).collect()
    }
}
