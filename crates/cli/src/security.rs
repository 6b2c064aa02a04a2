//! The flags of `crank node` that say whom it lets in, and whom its actors may call.

use std::fmt::Display;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use crank_server::{Allowed, Secrets, Security};
use crank_trust::SignOn;

use crate::report::Usage;

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityFlags {
    // Gains TLS and tokens, for 5% more CPU by the medians on a shared machine. Off because it
    // needs an authority's files. Turn it on for any node that listens beyond loopback. See
    // journal/who-is-let-in.md.
    /// Turns on TLS and tokens. `crank authority new` makes the file. A seed also needs the
    /// authority.key beside it
    #[arg(long, env = "CRANK_JOIN_SECRET", value_name = "FILE")]
    join_secret: Option<PathBuf>,
    // Gains a cluster of several machines with no authority, and saves the 5% of CPU that security
    // cost by the medians (journal/who-is-let-in.md). Off because whoever reaches a node can do
    // anything. Turn it on only where all who can reach it are trusted.
    /// Listen beyond loopback with no TLS and no tokens, so that anyone there can do anything
    #[arg(long, env = "CRANK_INSECURE", conflicts_with = "join_secret")]
    insecure: bool,
    /// Other names by which clients know this node, such as a load balancer's
    #[arg(long, env = "CRANK_HOSTS", value_name = "NAME,..", value_delimiter = ',')]
    hosts: Vec<String>,
}

/// Those that `crank dev` has too.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityLimits {
    /// Requests a second from each principal but an admin, unless its token says otherwise [default: 10000]
    #[arg(long, env = "CRANK_PRINCIPAL_RATE", value_name = "N")]
    principal_rate: Option<NonZeroU32>,
    /// Connections from all clients together [default: 65536, or half the limit on open files]
    #[arg(long, env = "CRANK_CONNECTIONS", value_name = "N")]
    connections: Option<NonZeroU32>,
    /// How long the certificates that a seed issues last, such as 12h [default: 30d]
    #[arg(long, env = "CRANK_CERTIFICATE_LIFETIME", value_name = "TIME", value_parser = span)]
    certificate_lifetime: Option<Duration>,
    /// How long a secure node serves without hearing from most of the control kernel's nodes [default: 24h]
    #[arg(long, env = "CRANK_MAP_LEASE", value_name = "TIME", value_parser = span)]
    map_lease: Option<Duration>,
    // Gains calls to the outside; no gain was measured. Off because it needs the servers' names.
    // Set it when an app needs one. See journal/the-world-outside.md.
    /// Servers that actors may call, such as https://api.example.com or shop=http://10.0.0.7:8080. The same on all
    /// nodes [default: none]
    #[arg(
        long,
        env = "CRANK_ALLOW_OUTBOUND",
        value_name = "[APP=]ORIGIN,..",
        value_delimiter = ','
    )]
    allow_outbound: Vec<String>,
    /// A JSON file of API keys that actors' calls name, so that no history has them
    #[arg(long, env = "CRANK_OUTBOUND_SECRETS", value_name = "FILE")]
    outbound_secrets: Option<PathBuf>,
    /// A TOML file that names an OpenID Connect issuer, and maps its tokens' claims to principals, roles and scopes
    #[arg(long, env = "CRANK_SIGN_ON", value_name = "FILE")]
    sign_on: Option<PathBuf>,
}

impl SecurityFlags {
    pub fn with(self, limits: &SecurityLimits) -> Result<Security, Usage> {
        let (Self { join_secret, insecure, hosts }, usual) = (self, Security::default());
        Ok(Security {
            sign_on: limits.sign_on(join_secret.is_some())?,
            join_secret,
            insecure,
            hosts,
            certificate_lifetime: limits.certificate_lifetime.unwrap_or(usual.certificate_lifetime),
            map_lease: limits.map_lease.unwrap_or(usual.map_lease),
            principal_rate: limits.principal_rate.unwrap_or(usual.principal_rate),
            connections: limits.connections.unwrap_or(usual.connections),
        })
    }
}

impl SecurityLimits {
    fn sign_on(&self, is_secure: bool) -> Result<Option<SignOn>, Usage> {
        let Some(file) = &self.sign_on else { return Ok(None) };
        let unfit = |why: &dyn Display| Usage(format!("--sign-on {}: {why}", file.display()));
        if !is_secure {
            return Err(unfit(
                &"this cluster lets everyone in; give it --join-secret, or `crank dev` --secure",
            ));
        }
        let text = crank_files::read_text(file).map_err(|why| unfit(&why))?;
        let mut sign_on: SignOn = text.parse().map_err(|why| unfit(&why))?;
        sign_on.ca_cert = sign_on.ca_cert.map(|path| file.with_file_name("").join(path));
        Ok(Some(sign_on))
    }

    pub fn outbound(&self) -> Result<Allowed, Usage> {
        self.allow_outbound
            .join(",")
            .parse()
            .map_err(|why| Usage(format!("--allow-outbound: {why}")))
    }

    pub fn secrets(&self) -> Result<Secrets, Usage> {
        let Some(file) = &self.outbound_secrets else { return Ok(Secrets::default()) };
        let text = crank_files::read_text(file).map_err(|error| error.to_string());
        text.and_then(|text| text.parse())
            .map_err(|why| Usage(format!("--outbound-secrets {}: {why}", file.display())))
    }

    /// The same, as a node's flags.
    pub fn flags(&self) -> impl Iterator<Item = String> {
        let lifetime = self.certificate_lifetime.map(|lifetime| format!("{}s", lifetime.as_secs()));
        let flags = [
            ("--principal-rate", self.principal_rate.map(|rate| rate.to_string())),
            ("--connections", self.connections.map(|count| count.to_string())),
            ("--certificate-lifetime", lifetime),
            (
                "--sign-on",
                self.sign_on
                    .iter()
                    .flat_map(std::path::absolute)
                    .map(|it| it.display().to_string())
                    .next(),
            ),
            ("--map-lease", self.map_lease.map(|lease| format!("{}s", lease.as_secs()))),
            ("--allow-outbound", Some(self.allow_outbound.join(",")).filter(|it| !it.is_empty())),
            (
                "--outbound-secrets",
                self.outbound_secrets.as_ref().map(|it| it.display().to_string()),
            ),
        ];
        flags.into_iter().filter_map(|(flag, value)| Some([flag.to_owned(), value?])).flatten()
    }
}

/// A length of time, from a second to a hundred years.
pub fn span(text: &str) -> Result<Duration, String> {
    let span = humantime::parse_duration(text).ok();
    let span = span.filter(|span| (1..=36_500 * 86_400).contains(&span.as_secs()));
    span.ok_or_else(|| "write it as 90s, 15m, 12h or 30d".to_owned())
}
