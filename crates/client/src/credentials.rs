//! What a client shows to a node, and what it requires of one.

use std::fmt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use hyper::header::HeaderValue;
use parking_lot::RwLock;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

use crate::TransportError;

/// A token, and whose certificates to trust. By default: no token, and the system's authorities.
///
/// Clones share the token, so [`set_token`](Self::set_token) reaches every client that was given one.
#[derive(Clone, Default)]
pub struct Credentials {
    authorization: Arc<RwLock<Option<HeaderValue>>>,
    /// Counts the tokens. Every request asks whether there is a new one, and threads would contend for the lock.
    edition: Arc<AtomicU64>,
    tls: Arc<OnceLock<TlsConnector>>,
}

/// The flags from which a command makes its [`Credentials`].
#[cfg(feature = "clap")]
#[derive(Clone, Default, clap::Args)]
pub struct CredentialFlags {
    /// A bearer token. Prefer the environment: other users of this machine can see a flag
    #[arg(long, env = "CRANK_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Trust the authority in this PEM file, and not the system's
    #[arg(long, env = "CRANK_CA_CERT", value_name = "FILE")]
    pub ca_cert: Option<std::path::PathBuf>,
}

impl Credentials {
    /// With a PEM file, only the authorities in it are trusted.
    pub fn new(token: Option<&str>, ca_cert: Option<&Path>) -> Result<Self, TransportError> {
        let credentials = Self::default();
        token.map(|token| credentials.set_token(token)).transpose()?;
        if let Some(path) = ca_cert {
            let unfit = |why| TransportError::Malformed(format!("{}: {why}", path.display()));
            let pem = crank_files::read_bytes(path).map_err(|error| unfit(error.to_string()))?;
            let read = CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>();
            let certificates: Vec<_> = read.map_err(|error| unfit(error.to_string()))?;
            if certificates.is_empty() {
                return Err(unfit("it has no certificate".to_owned()));
            }
            credentials.tls.get_or_init(|| trusting(certificates));
        }
        Ok(credentials)
    }

    /// Shows this token from now on. Keep to one principal: keys are remembered for each by itself,
    /// so a retry under another would be a new request.
    pub fn set_token(&self, token: &str) -> Result<(), TransportError> {
        let unfit = |_| TransportError::Malformed("a token is one line of ASCII".to_owned());
        let token = token.trim_start_matches(crank_files::BYTE_ORDER_MARK).trim();
        let mut value = HeaderValue::try_from(format!("Bearer {token}")).map_err(unfit)?;
        value.set_sensitive(true);
        *self.authorization.write() = Some(value);
        self.edition.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Whom it trusts, for a connection to some other kind of server.
    pub fn tls_config(&self) -> &ClientConfig {
        self.tls().config()
    }

    /// While this stays the same, so does the token.
    pub(crate) fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    pub(crate) fn authorization(&self) -> Option<HeaderValue> {
        self.authorization.read().clone()
    }

    pub(crate) fn tls(&self) -> &TlsConnector {
        self.tls.get_or_init(|| trusting(rustls_native_certs::load_native_certs().certs))
    }
}

fn trusting(authorities: Vec<CertificateDer<'static>>) -> TlsConnector {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    #[allow(deprecated, reason = "it has no post-quantum key exchange, and neither has a node")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default's first choice is P-384, which a node would take another round trip to turn down.
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    let config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions();
    let config = config.expect("ring has TLS 1.3").with_root_certificates(roots);
    Arc::new(config.with_no_client_auth()).into()
}

#[cfg(feature = "clap")]
impl CredentialFlags {
    /// Reads the file, if one was named.
    pub fn load(&self) -> Result<Credentials, TransportError> {
        let token = self.token.as_deref().filter(|token| !token.is_empty());
        Credentials::new(token, self.ca_cert.as_deref())
    }

    /// How to reach the cluster at these URLs.
    pub fn config(&self, urls: &str) -> Result<crate::Config, TransportError> {
        Ok(crate::Config::new(urls)?.credentials(&self.load()?))
    }

    /// Hands them on to another program that has these flags.
    pub fn pass_to<'a>(
        &self,
        command: &'a mut std::process::Command,
    ) -> &'a mut std::process::Command {
        command.envs(self.token.iter().map(|token| ("CRANK_TOKEN", token)));
        command.envs(self.ca_cert.iter().map(|path| ("CRANK_CA_CERT", path)))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

#[cfg(feature = "clap")]
impl fmt::Debug for CredentialFlags {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut flags = formatter.debug_struct("CredentialFlags");
        flags.field("ca_cert", &self.ca_cert).finish_non_exhaustive()
    }
}
